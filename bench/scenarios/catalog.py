"""The catalog and planner on a 4 PB dataset, and the start of a node with 312,500 replicas."""

import time
from pathlib import Path

import nearcut
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    measure_seconds,
    print_figures,
)
from bench.hardware import run_native_benchmark
from bench.load import run_query
from harness.cluster import JsonObject, start_cluster

# 1,250 segments per day.
RESOLUTION = 1.8
SEGMENT_SHAPE = "1,4,4"
DAY_COUNT = 250


def measure_catalog() -> JsonObject:
    log_progress("Appending 30 years of days to the catalog")
    with start_cluster(storage_count=2, compute_count=1) as cluster:
        nodes = cluster.get_nodes("storage", "compute")
        for node in nodes:
            cluster.kill_node(node)
        (figures,) = run_native_benchmark("catalog_benchmark", nodes[0]["config_path"])
        directory = Path(cluster.get_nodes("metadata")[0]["data_dir"])
        for name, pattern in (("etcd_database_bytes", "db"), ("etcd_log_bytes", "*.wal")):
            figures[name] = sum(path.stat().st_size for path in directory.rglob(pattern))
    return {
        key: max(query[key] for query in figures["queries"].values())
        for key in ("plan_ms", "coordinator_memory_bytes")
    } | figures


def measure_node_start(seed: int) -> JsonObject:
    """Each of two storage nodes has a replica of every segment."""
    with start_cluster(storage_count=2, compute_count=1) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed, RESOLUTION, SEGMENT_SHAPE)
        client = nearcut.connect(cluster.config_path)
        query = make_main_job(range(DAY_COUNT), (0, 5), (0, 5), resolution=2 * RESOLUTION)
        expected_digest = run_query(client, query).digest
        nodes = cluster.get_nodes("storage")
        for node in nodes:
            cluster.kill_node(node)
        start_time = time.monotonic()
        with cluster.spawn("node", "--config", nodes[0]["config_path"]) as process:
            try:
                outcome = run_query(client, query, start_time)
            finally:
                process.kill()
        assert outcome.statistics and outcome.digest == expected_digest
        return {
            "node_first_answer_seconds": outcome.latency_seconds,
            "node_ready_seconds": measure_seconds(cluster.start),
        }


def main() -> None:
    seed = create_argument_parser(__doc__).parse_args().seed
    print_figures(measure_catalog() | measure_node_start(seed))


if __name__ == "__main__":
    main()
