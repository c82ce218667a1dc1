"""Compares the main job on a corrected dataset and on a fresh ingest of the same files."""

import tempfile
from pathlib import Path

import numpy as np

from bench.common import (
    FIRST_DATE,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    log_progress,
    make_main_job,
)
from harness.cluster import Cluster, wait_until
from harness.replicas import count_replicas
from harness.source_files import write_source_file

DAY_COUNT = 730
RESOLUTION = 0.25
FIELD_COUNT = 8
REPEAT_COUNT = 15
FILL_VALUE = np.int16(-32768)
PACKING = {"scale_factor": 0.01, "add_offset": 273.15, "_FillValue": FILL_VALUE, "units": "K"}


def write_fields(cluster: Cluster, directory: Path, seed: int) -> list[Path]:
    """Writes one file for each of a few generated days."""
    generate_dataset(cluster, FIELD_COUNT, seed, RESOLUTION, name="fields")
    fields = cluster.query({"dataset": "fields"})
    sst = (
        ((fields.sst - PACKING["add_offset"]) / PACKING["scale_factor"]).round().fillna(FILL_VALUE)
    )
    return [
        write_source_file(
            directory / f"field-{index}.nc",
            {
                "sst": (sst.values[index].astype(np.int16), PACKING),
                "quality_level": (fields.quality_level[index].fillna(0).values.astype(np.int8), {}),
            },
            fields.lat,
            fields.lon,
        )
        for index in range(FIELD_COUNT)
    ]


def ingest_both_datasets(
    cluster: Cluster, directory: Path, correction_count: int, seed: int
) -> None:
    """Half of the corrections insert a late day, and half replace a day."""
    generator = np.random.default_rng(seed)
    fields = write_fields(cluster, directory, seed)
    paths = [directory / f"{np.datetime64(FIRST_DATE) + day}.nc" for day in range(DAY_COUNT)]
    for day, path in enumerate(paths):
        path.hardlink_to(fields[day % FIELD_COUNT])
    corrected_days = generator.choice(DAY_COUNT, correction_count, replace=False)
    initial_paths = [path for day, path in enumerate(paths) if day not in corrected_days[::2]]
    options = ["--time-pattern", "%Y-%m-%d"]
    cluster.run("ingest", "corrected", *initial_paths, *options)
    for day in corrected_days:
        paths[day].unlink()
        paths[day].hardlink_to(fields[(day + 1) % FIELD_COUNT])
        cluster.run("ingest", "corrected", paths[day], "--update", *options)
    cluster.run("ingest", "fresh", *paths, *options)


def measure_corrected_archive(
    cluster: Cluster, correction_count: int, seed: int
) -> dict[str, float]:
    """Returns the ratios of the median times, from the page cache and from the disks."""
    with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
        ingest_both_datasets(cluster, Path(directory), correction_count, seed)
    names = ("corrected", "fresh")
    segment_count = sum(
        cluster.run_json("dataset", "show", name)["segment_count"] for name in (*names, "fields")
    )
    wait_until(
        lambda: count_replicas(cluster.get_nodes("storage")).total() == 4 * segment_count,
        "only two replicas of two variables remain of each segment",
    )
    figures = {}
    for state in ("warm", "cold"):
        seconds: dict[str, list[float]] = {name: [] for name in names}
        for _ in range(REPEAT_COUNT):
            means = []
            for name in names:
                if state == "cold":
                    evict_page_cache(list_shard_files(cluster))
                query = make_main_job(range(DAY_COUNT), resolution=1, dataset=name)
                result, statistics = cluster.query_with_statistics(query)
                seconds[name].append(statistics["elapsed_seconds"])
                means.append(result.sst_mean)
            np.testing.assert_allclose(means[0], means[1], rtol=1e-12)
        for name in names:
            quantiles = np.percentile(seconds[name], [0, 50, 100]).round(3)
            log_progress(f"{state} {name}: minimum, median and maximum seconds {quantiles}")
        figures[f"corrected_time_ratio_{state}"] = float(
            np.median(seconds["corrected"]) / np.median(seconds["fresh"])
        )
    return figures
