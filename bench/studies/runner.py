"""Times each study on both sides, and compares the answers."""

import contextlib
import logging
import os
import re
import tempfile
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from unittest import mock

import numpy as np
import xarray as xr
from dask.distributed import Client

import nearcut
from bench.common import CORE_COUNT, log_progress, time_runs
from bench.studies import analysis, heat_stress, inputs, matchups
from bench.studies.study import Comparison, Study, StudyData
from harness.cluster import Cluster, JsonObject
from harness.reference import assert_values_match

STUDIES: dict[str, Study] = {
    **analysis.STUDIES,
    **heat_stress.STUDIES,
    **inputs.STUDIES,
    **matchups.STUDIES,
}


@contextlib.contextmanager
def start_dask_processes() -> Iterator[Client]:
    # Client sets MALLOC_TRIM_THRESHOLD_ in this process. NumPy warns about every cell on land.
    with (
        mock.patch.dict(os.environ, PYTHONWARNINGS="ignore::RuntimeWarning"),
        Client(
            n_workers=CORE_COUNT,
            threads_per_worker=1,
            memory_limit=None,
            dashboard_address=None,
            set_as_default=False,
            silence_logs=logging.CRITICAL,
        ) as client,
    ):
        yield client


def count_delivered_bytes(cluster: Cluster) -> float:
    config = cluster.read_config()
    byte_count = 0.0
    for endpoint in config["endpoints"]:
        headers = {"Authorization": f"Bearer {config['token']}"}
        request = urllib.request.Request(f"{endpoint}/metrics", headers=headers)
        with urllib.request.urlopen(request) as response:
            text = response.read().decode()
        byte_count += sum(
            map(float, re.findall(r"^nearcut_query_delivered_bytes_total\S* (\S+)", text, re.M))
        )
    return byte_count


def time_peer(comparison: Comparison, processes: Client) -> tuple[float, str, xr.Dataset]:
    """Returns the seconds, the name and the answer of the faster scheduler."""
    timings = []
    for name, options in (
        ("threads", {"scheduler": "threads", "num_workers": CORE_COUNT}),
        ("processes", {"scheduler": processes}),
    ):

        def compute_peer(options: JsonObject = options) -> xr.Dataset:
            return comparison.build_peer().compute(**options)

        # The first run imports modules and compiles, so the faster of two medians counts.
        first_seconds, expected = time_runs(compute_peer)
        seconds = time_runs(compute_peer)[0] if first_seconds < 20 else first_seconds
        timings.append((min(first_seconds, seconds), name, expected))
    return min(timings, key=lambda timing: timing[0])


def compare_study(name: str, data: StudyData, processes: Client) -> JsonObject:
    comparison = STUDIES[name](data)
    query = comparison.query.cache(False)
    earlier_bytes = count_delivered_bytes(data.cluster)
    earlier_cpu_seconds = data.cluster.get_cpu_seconds()
    result = query.to_xarray(progress=False)
    cpu_seconds = data.cluster.get_cpu_seconds() - earlier_cpu_seconds
    delivered_bytes = count_delivered_bytes(data.cluster) - earlier_bytes
    seconds = time_runs(lambda: query.to_xarray(progress=False))[0]
    peer_seconds, scheduler, expected = time_peer(comparison, processes)
    for variable, values in expected.data_vars.items():
        actual = result[variable].values
        assert np.isfinite(actual).any(), f"{name}: {variable} has no valid value"
        assert_values_match(actual, values.values, comparison.input_magnitude, str(variable))
    speedup = peer_seconds / seconds
    log_progress(
        f"{name:24} {seconds:7.3f} s ({cpu_seconds:.2f} CPU s), "
        f"peer {peer_seconds:7.3f} s with {scheduler}, {speedup:5.1f}x"
    )
    return {
        "seconds": seconds,
        "cpu_seconds": cpu_seconds,
        "peer_seconds": peer_seconds,
        "peer_scheduler": scheduler,
        "speedup": speedup,
        "delivered_ratio": delivered_bytes / result[list(expected.data_vars)].nbytes,
    }


def measure_studies(
    cluster: Cluster,
    client: nearcut.Client,
    names: Sequence[str],
    scales: Sequence[float],
    seed: int,
) -> JsonObject:
    figures: JsonObject = {}
    with start_dask_processes() as processes:
        for scale in scales:
            with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
                data = StudyData(cluster, client, Path(directory), scale, seed)
                for name in names:
                    figures[f"{name}@{scale:g}"] = compare_study(name, data, processes)
                data.delete_datasets()
    return {
        "studies": figures,
        "min_study_speedup": min(entry["speedup"] for entry in figures.values()),
        "max_study_delivered_ratio": max(entry["delivered_ratio"] for entry in figures.values()),
    }
