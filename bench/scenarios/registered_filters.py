"""The rate of whole queries with a registered filter, over that with the same filter built in."""

import statistics
import time

import numpy as np

import nearcut
from bench.common import create_argument_parser, generate_dataset, log_progress, print_figures
from harness.cluster import REPOSITORY_DIRECTORY, Cluster, JsonObject, start_cluster
from harness.reference import assert_values_match, get_magnitude
from harness.registered_filters import register_filter

DATASET = "registered_filter_input"
DAY_COUNT = 1461
RESOLUTION = 0.3
RUN_COUNT = 5


def compare_queries(built_in: nearcut.Query, registered: nearcut.Query, output: str) -> JsonObject:
    """Runs the queries alternately, and compares their variable `output`."""
    seconds: dict[str, list[float]] = {"built_in_seconds": [], "registered_seconds": []}
    for _ in range(RUN_COUNT):
        results = []
        for query, times in zip((built_in, registered), seconds.values(), strict=True):
            start_time = time.perf_counter()
            results.append(query.to_xarray(progress=False)[output].values)
            times.append(time.perf_counter() - start_time)
        expected, actual = results
        assert np.isfinite(expected).any(), f"{output} has no valid value"
        assert_values_match(actual, expected, get_magnitude(expected), output)
    medians = {key: statistics.median(times) for key, times in seconds.items()}
    log_progress(f"{output}: {medians}")
    return medians | {"rate_ratio": medians["built_in_seconds"] / medians["registered_seconds"]}


def measure_registered_filters(
    cluster: Cluster, seed: int, day_count: int = DAY_COUNT
) -> JsonObject:
    for source in REPOSITORY_DIRECTORY.glob("bench/native/registered/*.cc"):
        register_filter(cluster, source)
    generate_dataset(cluster, day_count, seed, RESOLUTION, name=DATASET)
    with nearcut.connect(cluster.config_path) as client:
        sst = client.dataset(DATASET).select("sst").astype("float64")
        figures = {
            "gradient": compare_queries(
                sst.filter("gradient").filter("reduce_time", statistics="mean"),
                sst.filter("registered_gradient").filter("reduce_time", statistics="mean"),
                "sst_gradient_mean",
            ),
            "time_mean": compare_queries(
                sst.filter("reduce_time", statistics="mean"),
                sst.filter("registered_time_mean"),
                "sst_mean",
            ),
        }
    cluster.run("dataset", "delete", DATASET)
    return {
        "min_registered_rate_ratio": min(entry["rate_ratio"] for entry in figures.values()),
        "registered_filters": figures,
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=DAY_COUNT)
    arguments = parser.parse_args()
    with start_cluster(storage_count=4, compute_count=3) as cluster:
        figures = measure_registered_filters(cluster, arguments.seed, arguments.days)
    print_figures(figures)


if __name__ == "__main__":
    main()
