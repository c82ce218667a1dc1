"""Options, output and the main job, shared by all benchmarks."""

import argparse
import datetime
import json
import os
import statistics
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, JsonObject

CORE_COUNT = len(os.sched_getaffinity(0))
FIRST_DATE = datetime.date(2020, 1, 1)
# One day of the 0.1-degree dataset: int16 `sst` and int8 `quality_level`.
BYTES_PER_DAY = 1800 * 3600 * 3


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=1, help="seed of the data and the queries")
    return parser


def log_progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def print_figures(figures: JsonObject) -> None:
    rounded = json.loads(json.dumps(figures), parse_float=lambda text: float(f"{float(text):.4g}"))
    print(json.dumps(rounded | {"core_count": CORE_COUNT}))


def generate_dataset(
    cluster: Cluster,
    day_count: int,
    seed: int,
    resolution: float = 0.1,
    segment_shape: str | None = None,
    name: str = "sst",
) -> None:
    log_progress(f"Generating {day_count} days at {resolution} degrees")
    options = ["--days", day_count, "--resolution", resolution, "--seed", seed]
    cluster.run(
        "generate", name, *options, *(["--segment-shape", segment_shape] if segment_shape else [])
    )


def make_main_job(
    days: range,
    lat: Sequence[float] = (-90, 90),
    lon: Sequence[float] = (-180, 180),
    min_quality: int = 4,
    resolution: float = 0.5,
    dataset: str = "sst",
) -> JsonObject:
    dates = [str(FIRST_DATE + datetime.timedelta(day)) for day in (days[0], days[-1])]
    return {
        "dataset": dataset,
        "variables": ["sst"],
        "box": {"time": dates, "lat": list(lat), "lon": list(lon)},
        "filters": [
            {"name": "decode"},
            {"name": "mask", "keep": f"quality_level >= {min_quality}"},
            {"name": "regrid", "method": "conservative", "resolution": resolution},
            {"name": "reduce_time", "statistics": ["mean", "count"]},
        ],
        "dtype": "float64",
    }


def get_day_slice(query: JsonObject) -> slice:
    """Returns the time indices that a query of make_main_job selects."""
    first, last = (
        (datetime.date.fromisoformat(date) - FIRST_DATE).days for date in query["box"]["time"]
    )
    return slice(first, last + 1)


def get_min_quality(query: JsonObject) -> int:
    """Returns the threshold of the mask in a query of make_main_job."""
    (mask,) = (step for step in query["filters"] if step["name"] == "mask")
    return int(mask["keep"].split()[-1])


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def time_runs(compute: Callable[[], Any]) -> tuple[float, Any]:
    """Returns the median seconds of five runs, or of those that start within 2 s, and a result."""
    seconds: list[float] = []
    while len(seconds) < 5 and sum(seconds) < 2:
        start = time.perf_counter()
        result = compute()
        seconds.append(time.perf_counter() - start)
    return statistics.median(seconds), result


def list_shard_files(cluster: Cluster) -> list[Path]:
    """Returns both replicas of every shard."""
    return sorted(cluster.directory.glob("data/*/shards/*/*/*/c.*"))


def evict_page_cache(paths: list[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
