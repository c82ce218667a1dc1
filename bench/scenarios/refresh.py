"""`dataset refresh` of ten years of monthly means, against the run that first saved them.

The input gets one new day, one corrected day, and loses five days. Each refreshed dataset is
compared with a new run bit for bit. Written bytes are those that the storage nodes' processes
write, which includes temporary files and the catalog, so the directory must be on a disk.
"""

import argparse
import re
from collections.abc import Callable
from pathlib import Path

import numpy as np

import nearcut
from bench.common import create_argument_parser, log_progress, measure_seconds, print_figures
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.source_files import write_source_file

DAY_COUNT = 3653
DAYS_PER_FILE = 256
QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [
        {"name": "mask", "keep": "quality_level >= 4"},
        {"name": "reduce_time", "statistics": ["mean"], "resample": "month"},
    ],
    "cache": False,
}


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--resolution", type=float, default=1)
    return parser.parse_args()


def write_days(directory: Path, days: range, resolution: float, seed: int) -> Path:
    lat = np.arange(-90 + resolution / 2, 90, resolution)
    lon = np.arange(resolution / 2, 360, resolution)
    generator, shape = np.random.default_rng([seed, days[0]]), (len(days), lat.size, lon.size)
    variables: dict[str, tuple[np.ndarray, JsonObject]] = {
        "sst": (generator.integers(0, 3000, shape, np.int16), {"scale_factor": 0.01}),
        "quality_level": (generator.integers(2, 6, shape, np.int8), {}),
    }
    return write_source_file(directory / f"{days[0]}-{seed}.nc", variables, lat, lon, days)


def count_written_bytes(cluster: Cluster) -> int:
    texts = [Path(f"/proc/{node['pid']}/io").read_text() for node in cluster.get_nodes("storage")]
    return sum(int(re.findall(r"^write_bytes: (\d+)", text, re.MULTILINE)[0]) for text in texts)


def measure_job(cluster: Cluster, client: nearcut.Client, run_job: Callable[[], str]) -> JsonObject:
    """`run_job` returns the job's id."""
    written_bytes = count_written_bytes(cluster)
    job_ids = []
    seconds = measure_seconds(lambda: job_ids.append(run_job()))
    figures = {
        "seconds": seconds,
        "written_bytes": count_written_bytes(cluster) - written_bytes,
        "read_bytes": client.job(job_ids[0]).describe()["statistics"]["read_bytes"],
    }
    actual, expected = (client.query(query).to_xarray() for query in ({"dataset": "means"}, QUERY))
    for name, variable in expected.variables.items():
        if actual[name].values.tobytes() != variable.values.tobytes():
            raise RuntimeError(f"variable '{name}' of the saved dataset differs from a new run")
    log_progress(str(figures))
    return figures


def main() -> None:
    arguments = parse_arguments()
    with start_cluster(4, 3) as cluster, nearcut.connect(cluster.config_path) as client:

        def ingest_days(days: range, seed: int, *options: str) -> None:
            paths = [
                write_days(
                    cluster.directory, days[start:][:DAYS_PER_FILE], arguments.resolution, seed
                )
                for start in range(0, len(days), DAYS_PER_FILE)
            ]
            cluster.run("ingest", "sst", *paths, *options)
            for path in paths:
                path.unlink()

        def save_means() -> str:
            return str(
                client.query(QUERY).submit_job(save_as="means").wait_until_finished()["job_id"]
            )

        def refresh_means() -> str:
            return str(client.dataset("means").refresh()["job_id"])

        ingest_days(range(DAY_COUNT - 1), arguments.seed)
        first_run = measure_job(cluster, client, save_means)
        changes: dict[str, Callable[[], object]] = {
            "new_day": lambda: ingest_days(range(DAY_COUNT - 1, DAY_COUNT), 0, "--append"),
            "correction": lambda: ingest_days(range(1000, 1001), 0, "--update"),
            "removal": lambda: client.dataset("sst").remove_steps(("2021-03-05", "2021-03-09")),
        }
        refreshes = {}
        for name, change in changes.items():
            change()
            refreshes[name] = measure_job(cluster, client, refresh_means)
    fractions = {
        f"{key}_fraction": max(figures[key] for figures in refreshes.values()) / first_run[key]
        for key in first_run
    }
    print_figures(fractions | {"first_run": first_run} | refreshes)


if __name__ == "__main__":
    main()
