"""One-day appends and corrections, in turn, in archives of different lengths, the bytes that they
write, and the main job's time after many corrections.

The timed grid is tiny, so that the time is that of the metadata and the commit.
"""

import tempfile
from pathlib import Path

import numpy as np
import psutil

from bench.common import create_argument_parser, log_progress, print_figures
from bench.corrected_archive import measure_corrected_archive
from bench.scenarios.ingest import get_clock_seconds
from harness.cluster import Cluster, start_cluster
from harness.source_files import write_random_series, write_source_file

COORDINATES = np.arange(20.0)
DAYS_PER_YEAR = 365
MAX_INITIAL_INGEST_COUNT = 30
TIMED_CORRECTION_COUNT = 9
# Ingest refuses a step between daily ones unless the values are instantaneous.
ATTRIBUTES = {"cell_methods": "time: point"}


def ingest_days(
    cluster: Cluster, name: str, days: np.ndarray, error: float | None = None
) -> np.ndarray:
    """Stores each day's number as its values, or updates the days to that plus `error`. Returns the
    wall and CPU seconds of the command."""
    options = ["--update"] if error else ["--append"] if days[0] else []
    values = np.repeat((days + (error or 0)).astype(np.float32), COORDINATES.size**2)
    variables = {"day": (values, ATTRIBUTES)}
    with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
        path = write_source_file(
            Path(directory, "days.nc"), variables, COORDINATES, COORDINATES, days
        )
        start = get_clock_seconds(cluster)
        cluster.run("ingest", name, path, *options)
        return get_clock_seconds(cluster) - start


def measure_appends(cluster: Cluster, year_counts: list[int], append_count: int) -> list[float]:
    """Returns the median seconds of an append to each archive."""
    day_counts = {f"years_{count}": count * DAYS_PER_YEAR for count in year_counts}
    for name, day_count in day_counts.items():
        ingest_count = min(day_count // DAYS_PER_YEAR, MAX_INITIAL_INGEST_COUNT)
        for days in np.array_split(np.arange(day_count), ingest_count):
            ingest_days(cluster, name, days)
    seconds = np.array(
        [
            [
                ingest_days(cluster, name, np.array([day + index]))
                for name, day in day_counts.items()
            ]
            for index in range(append_count)
        ]
    )
    for name, day_count in day_counts.items():
        result = cluster.query({"dataset": name, "box": {"lat": 7, "lon": 7}})
        np.testing.assert_array_equal(result["day"].squeeze(), np.arange(day_count + append_count))
    log_progress(f"mean CPU seconds of client and cluster: {seconds[..., 1].mean(axis=0).round(3)}")
    return list(np.median(seconds[..., 0], axis=0))


def list_file_sizes(cluster: Cluster, pattern: str) -> dict[Path, int]:
    directories = [Path(node["data_dir"]) for node in cluster.get_nodes("storage")]
    try:
        return {path: path.stat().st_size for root in directories for path in root.glob(pattern)}
    except FileNotFoundError:  # A node collected garbage during the listing.
        return list_file_sizes(cluster, pattern)


def measure_correction(cluster: Cluster, name: str, day: float) -> list[float]:
    """Returns the milliseconds of one update, and the bytes of its shards and its metadata."""
    patterns = ("shards/*/*/*/c.*", "blobs/*")
    earlier_sizes = [list_file_sizes(cluster, pattern) for pattern in patterns]
    figures = [1000 * ingest_days(cluster, name, np.array([day]), error=0.25)[0]]
    for pattern, earlier in zip(patterns, earlier_sizes, strict=True):
        sizes = list_file_sizes(cluster, pattern)
        figures.append(sum(size for path, size in sizes.items() if path not in earlier))
    return figures


def measure_corrections(cluster: Cluster, year_counts: list[int], seed: int) -> dict[str, float]:
    """Returns the medians over random days, for replacing a day and for inserting half a day."""
    figures = {}
    for operation, offset in (("replace", 0), ("insert", 0.5)):
        samples = [
            [
                measure_correction(
                    cluster, f"years_{count}", int(fraction * count * DAYS_PER_YEAR) + offset
                )
                for count in year_counts
            ]
            for fraction in np.random.default_rng(seed).random(TIMED_CORRECTION_COUNT)
        ]
        for count, medians in zip(year_counts, np.median(samples, axis=0), strict=True):
            for unit, median in zip(("ms", "shard_bytes", "metadata_bytes"), medians, strict=True):
                figures[f"{operation}_{unit}_{count}_years"] = median
    return figures


def measure_write_amplification(cluster: Cluster, seed: int) -> float:
    """Appends the days of one segment. Returns the disk writes of the storage nodes over the size
    of the shards that remain."""
    nodes = cluster.get_nodes("storage")

    def get_written_bytes() -> int:
        return sum(psutil.Process(node["pid"]).io_counters().write_bytes for node in nodes)

    start_bytes = get_written_bytes()
    with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
        lat, lon = np.arange(-89.75, 90, 0.5), np.arange(0, 360, 0.5)
        paths = write_random_series(
            Path(directory), seed, lat, lon, file_count=64, steps_per_file=1
        )
        cluster.run("ingest", "daily", paths[0])
        for path in paths[1:]:
            cluster.run("ingest", "daily", path, "--append")
    written_bytes = get_written_bytes() - start_bytes
    dataset = cluster.run_json("dataset", "show", "daily")
    (extent,) = dataset["extents"]
    pattern = f"shards/{dataset['uuid']}/{extent['generation']}/*/c.*"
    shards = [path for node in nodes for path in Path(node["data_dir"]).glob(pattern)]
    return written_bytes / sum(path.stat().st_size for path in shards)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument(
        "--years", type=int, nargs="+", default=[1, 30, 300], help="archive lengths"
    )
    parser.add_argument("--appends", type=int, default=64, help="timed appends to each archive")
    parser.add_argument("--corrections", type=int, default=100, help="before the main job")
    arguments = parser.parse_args()
    # With daily appends, each superseded version has expired before the next one.
    settings = {"version_retention_seconds": 0}
    with start_cluster(storage_count=4, compute_count=1, settings=settings) as cluster:
        medians = measure_appends(cluster, arguments.years, arguments.appends)
        corrections = measure_corrections(cluster, arguments.years, arguments.seed)
        amplification = measure_write_amplification(cluster, arguments.seed)
    settings["garbage_collection_interval_seconds"] = 2
    with start_cluster(storage_count=4, compute_count=1, settings=settings) as cluster:
        corrections |= measure_corrected_archive(cluster, arguments.corrections, arguments.seed)
    figures = corrections | {
        f"append_ms_{count}_years": 1000 * median
        for count, median in zip(arguments.years, medians, strict=True)
    }
    print_figures(
        figures | {"append_growth": max(medians) / medians[0], "write_amplification": amplification}
    )


if __name__ == "__main__":
    main()
