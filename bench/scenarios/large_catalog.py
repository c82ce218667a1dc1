"""Memory and latency with 100,000 datasets and 10,000 users, on nodes of the default size.

The records are copies of a real one, written directly to etcd, so all datasets share their files.
"""

import base64
import re
import secrets
import time

import numpy as np

from bench.catalog_load import CatalogLoad
from bench.common import create_argument_parser, log_progress, measure_seconds, print_figures
from harness.cluster import Cluster, JsonObject, start_cluster, wait_until
from harness.etcd import call_etcd_member

DATASET_PREFIX = b"catalog/data/v1/datasets/"
TEMPLATE_NAME = b"sst-analysis-template"
TRANSACTION_SIZE = 128
IDLE_SECONDS = 10


def read_value(member: JsonObject, key: bytes) -> bytes:
    return base64.b64decode(call_etcd_member(member, "kv/range", key=key)["kvs"][0]["value"])


def put_records(member: JsonObject, records: dict[bytes, bytes]) -> None:
    puts = [{"request_put": {"key": key, "value": value}} for key, value in records.items()]
    for index in range(0, len(puts), TRANSACTION_SIZE):
        response = call_etcd_member(
            member, "kv/txn", success=puts[index : index + TRANSACTION_SIZE]
        )
        assert "error" not in response, response


def fill_catalog(cluster: Cluster, dataset_count: int, user_count: int) -> None:
    member = cluster.get_nodes("metadata")[0]
    cluster.run("generate", TEMPLATE_NAME.decode(), "--days", 2, "--resolution", 10)
    cluster.run("user", "add", "user-00000")
    dataset = read_value(member, DATASET_PREFIX + TEMPLATE_NAME)
    user = read_value(member, b"catalog/users/user-00000")
    names = [b"sst-analysis-%08d" % index for index in range(dataset_count)]
    # Nodes cache a version under its generation, which is field 5 of its record.
    (generation,) = re.findall(rb"\x2a\x18([0-9a-f]{24})", dataset)
    records = {
        DATASET_PREFIX + name: dataset.replace(TEMPLATE_NAME, name).replace(
            generation, secrets.token_hex(12).encode()
        )
        for name in names
    }
    for index in range(1, user_count):
        name = b"user-%05d" % index
        records[b"catalog/users/" + name] = user.replace(b"user-00000", name)
        records[b"catalog/user-ids/v1/" + name] = secrets.token_hex(8).encode()
    put_records(member, records)


def measure_cluster(cluster: Cluster) -> JsonObject:
    load = CatalogLoad(cluster.config_path)

    def measure_median_seconds(function_name: str) -> float:
        def call_function() -> None:
            assert getattr(load, function_name)()

        return float(np.median([measure_seconds(call_function) for _ in range(20)]))

    figures = {
        "write_seconds": measure_median_seconds("write_access_list"),
        "query_seconds": measure_median_seconds("run_small_query"),
        "generate_seconds": measure_seconds(
            lambda: cluster.run("generate", secrets.token_hex(4), "--days", 2, "--resolution", 10)
        ),
    }
    cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(IDLE_SECONDS)
    return figures | {
        "idle_cores": (cluster.get_cpu_seconds() - cpu_seconds) / IDLE_SECONDS,
        "peak_node_mebibytes": max(cluster.get_peak_memory().values()) / 2**20,
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--datasets", type=int, default=100_000, help="number of datasets")
    parser.add_argument("--users", type=int, default=10_000, help="number of users")
    arguments = parser.parse_args()
    with start_cluster(3, 1) as cluster:
        cluster.run("generate", "sst", "--days", 2, "--resolution", 1, "--seed", arguments.seed)
        figures = {"small": measure_cluster(cluster)}
        fill_catalog(cluster, arguments.datasets, arguments.users)
        figures["large"] = measure_cluster(cluster)
        log_progress(str(figures))
        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        # Storage nodes answer queries at once, but are ready only after a check of every version.
        start_time = time.monotonic()
        with cluster.spawn("cluster", "up", "--dir", cluster.directory) as process:
            wait_until(CatalogLoad(cluster.config_path).run_small_query, "a query succeeds")
            first_query_seconds = time.monotonic() - start_time
            process.kill()
        figures["restarted"] = measure_cluster(cluster) | {
            "first_query_seconds": first_query_seconds
        }
        name = f"sst-analysis-{arguments.datasets - 1:08}"
        assert cluster.query({"dataset": name})["sst"].equals(
            cluster.query({"dataset": TEMPLATE_NAME.decode()})["sst"]
        )
    print_figures(figures)


if __name__ == "__main__":
    main()
