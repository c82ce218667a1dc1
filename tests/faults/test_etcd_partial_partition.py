"""A gateway that reaches one etcd member of a quorum completes writes."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import start_cluster
from harness.faults import enter_network_namespace, partition_node
from harness.testing.scenarios.scenario import requires_partitions

WRITER_COUNT = 16


@requires_partitions
def test_partial_partition_fails_no_write():
    with enter_network_namespace(), start_cluster(3, 2) as cluster:

        def generate_dataset(index):
            arguments = ("generate", f"sst{index}", "--days", 2, "--resolution", 10)
            return cluster.run(*arguments, check=False)

        assert generate_dataset("first").returncode == 0
        # All writers use the partitioned gateway.
        config, path = cluster.read_config(), cluster.directory / "client.json"
        path.write_text(json.dumps(config | {"endpoints": config["endpoints"][:1]}))
        cluster.environment["NEARCUT_CONFIG"] = str(path)
        members = cluster.get_nodes("metadata")[:2]
        with (
            partition_node(cluster, cluster.get_nodes("compute")[0], members),
            ThreadPoolExecutor(WRITER_COUNT) as executor,
        ):
            # The watches move to the reachable member after their stall timeout.
            time.sleep(8)
            results = list(executor.map(generate_dataset, range(WRITER_COUNT)))
        errors = [result.stderr for result in results if result.returncode != 0]

        assert errors == []
