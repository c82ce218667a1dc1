"""The rate of whole queries with a registered filter, over that with the same filter built in."""

import contextlib
import math
import time

import numpy as np
import psutil

import nearcut
from bench.chains import ChainReference
from bench.common import create_argument_parser, generate_dataset, log_progress, print_figures
from bench.load import get_answers, run_closed_loops
from bench.mixed_workload import MixedWorkload
from bench.users import CLIENT_PROCESS_COUNT, start_client_processes
from harness.cluster import REPOSITORY_DIRECTORY, Cluster, JsonObject, start_cluster
from harness.reference import assert_values_match, get_magnitude
from harness.registered_filters import register_filter

DATASET = "registered_filter_input"
CONCURRENT_DATASET = "registered_filter_main_job"
DAY_COUNT = 1461
RESOLUTION = 0.3
RUN_COUNT = 11
CLIENT_COUNT = 40
QUERIES_PER_CLIENT = 6
CONCURRENT_DAY_COUNT = 256
CONCURRENT_RUN_COUNT = 3
BUILT_IN_TIME_MEAN: JsonObject = {"name": "reduce_time", "statistics": ["mean"]}
REGISTERED_TIME_MEAN: JsonObject = {"name": "registered_time_mean"}


def replace_last_filter(query: JsonObject, step: JsonObject) -> JsonObject:
    return query | {"filters": [*query["filters"][:-1], step]}


class TimeMeanReference(ChainReference):
    def compute_answer(self, query: JsonObject) -> dict[str, np.ndarray]:
        return super().compute_answer(replace_last_filter(query, BUILT_IN_TIME_MEAN))


def get_inclusive_cpu_seconds(cluster: Cluster) -> float:
    """Returns the CPU time of the nodes and their filter processes."""
    cpu_seconds = cluster.get_cpu_seconds()
    node_process_ids = {node["pid"] for node in cluster.get_nodes()}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.ppid() in node_process_ids:
                cpu_seconds += sum(process.cpu_times()[:2])
    return cpu_seconds


def compare_queries(
    cluster: Cluster, built_in: nearcut.Query, registered: nearcut.Query, output: str
) -> JsonObject:
    """Runs the queries alternately, and compares their variable `output`."""
    seconds, cpu_seconds = np.zeros((2, 2, RUN_COUNT))
    for run_index in range(RUN_COUNT):
        results = []
        for index, query in enumerate((built_in, registered)):
            start_cpu_seconds, start_time = get_inclusive_cpu_seconds(cluster), time.perf_counter()
            results.append(query.to_xarray(progress=False)[output].values)
            seconds[index, run_index] = time.perf_counter() - start_time
            cpu_seconds[index, run_index] = get_inclusive_cpu_seconds(cluster) - start_cpu_seconds
        expected, actual = results
        assert np.isfinite(expected).any(), f"{output} has no valid value"
        assert_values_match(actual, expected, get_magnitude(expected), output)
    return summarize_runs(output, seconds, cpu_seconds)


def summarize_runs(name: str, seconds: np.ndarray, cpu_seconds: np.ndarray) -> JsonObject:
    """Row 0 of each array has the runs of the built-in filter, and row 1 the others."""
    built_in_seconds, registered_seconds = np.median(seconds, axis=1)
    built_in_cpu_seconds, registered_cpu_seconds = np.median(cpu_seconds, axis=1)
    log_progress(
        f"{name}: {built_in_seconds:.3f} s built in, {registered_seconds:.3f} s registered"
    )
    return {
        "built_in_seconds": built_in_seconds,
        "registered_seconds": registered_seconds,
        "built_in_cpu_seconds": built_in_cpu_seconds,
        "registered_cpu_seconds": registered_cpu_seconds,
        "rate_ratio": built_in_seconds / registered_seconds,
    }


def compare_concurrent_queries(cluster: Cluster, workload: MixedWorkload) -> JsonObject:
    """Runs the large queries of `mixed` from 40 clients, ending with either time mean."""
    queries = workload.draw_large_queries(CLIENT_COUNT * QUERIES_PER_CLIENT)
    seconds, cpu_seconds = np.zeros((2, 2, CONCURRENT_RUN_COUNT))
    outcomes = []
    with start_client_processes() as pool:
        for run_index in range(CONCURRENT_RUN_COUNT):
            for index, step in enumerate((BUILT_IN_TIME_MEAN, REGISTERED_TIME_MEAN)):
                variants = [
                    replace_last_filter(query, step) | {"dataset": CONCURRENT_DATASET}
                    for query in queries
                ]
                loops = [
                    (nearcut.connect(cluster.config_path), variants[first::CLIENT_COUNT])
                    for first in range(CLIENT_COUNT)
                ]
                start_cpu_seconds, start_time = get_inclusive_cpu_seconds(cluster), time.monotonic()
                futures = [
                    pool.submit(
                        run_closed_loops, loops[first::CLIENT_PROCESS_COUNT], start_time, math.inf
                    )
                    for first in range(CLIENT_PROCESS_COUNT)
                ]
                outcomes += [outcome for future in futures for outcome in future.result()]
                seconds[index, run_index] = time.monotonic() - start_time
                cpu_seconds[index, run_index] = (
                    get_inclusive_cpu_seconds(cluster) - start_cpu_seconds
                )
    assert all(outcome.statistics for outcome in outcomes), "a query was refused"
    reference = TimeMeanReference(nearcut.connect(cluster.config_path), CONCURRENT_DATASET)
    reference.verify_digests(get_answers(outcomes))
    return summarize_runs(f"{CLIENT_COUNT} main jobs", seconds, cpu_seconds)


def compare_python_filters(cluster: Cluster, sst: nearcut.Query) -> JsonObject:
    """Compares functions of one cell with their C++ forms, which count as built in."""

    @nearcut.define_filter(outputs="sst_excess")
    def compute_excess(sst: float) -> float:
        return 1.5 * (0.0 if sst < 300 else sst - 300)

    @nearcut.define_filter(outputs="sst_growth")
    def compute_growth(sst: float) -> float:
        return math.exp(0.0633 * (sst - 273.15))

    return {
        name: compare_queries(
            cluster,
            sst.filter(f"registered_{name}").reduce_time("mean"),
            sst.apply(function).reduce_time("mean"),
            f"sst_{name}_mean",
        )
        for name, function in (("excess", compute_excess), ("growth", compute_growth))
    }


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
                cluster,
                sst.filter("gradient").filter("reduce_time", statistics="mean"),
                sst.filter("registered_gradient").filter("reduce_time", statistics="mean"),
                "sst_gradient_mean",
            ),
            "time_mean": compare_queries(
                cluster,
                sst.filter("reduce_time", statistics="mean"),
                sst.filter("registered_time_mean"),
                "sst_mean",
            ),
        }
        python_figures = compare_python_filters(cluster, sst)
    cluster.run("dataset", "delete", DATASET)
    concurrent_day_count = math.ceil(CONCURRENT_DAY_COUNT * day_count / DAY_COUNT)
    generate_dataset(cluster, concurrent_day_count, seed, name=CONCURRENT_DATASET)
    figures["concurrent_main_job"] = compare_concurrent_queries(
        cluster, MixedWorkload(seed, concurrent_day_count)
    )
    cluster.run("dataset", "delete", CONCURRENT_DATASET)
    return {
        "min_registered_rate_ratio": min(entry["rate_ratio"] for entry in figures.values()),
        "registered_filters": figures,
        "min_python_rate_ratio": min(entry["rate_ratio"] for entry in python_figures.values()),
        "python_filters": python_figures,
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
