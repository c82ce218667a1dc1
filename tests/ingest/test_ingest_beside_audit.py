"""An ingest must not inherit the failure of a load that began before its metadata was stored."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from harness.cluster import start_cluster
from harness.disk_faults import create_disk_faults
from harness.faults import enter_network_namespace, partition_node
from harness.source_files import write_random_series
from harness.testing.small_clusters import requires_namespaces


@requires_namespaces
def test_ingests_succeed_beside_audits(tmp_path):
    """A silent gateway extends an audit's search for a blob to 2 s, as many nodes do under load."""
    lat, lon = np.arange(-85, 90, 10), np.arange(0, 360, 10)
    (path,) = write_random_series(tmp_path, 5, lat, lon, file_count=1, steps_per_file=2)
    with (
        enter_network_namespace(),
        create_disk_faults() as faults,
        start_cluster(
            storage_count=6,
            arguments=["--threads", 1],
            environment=faults.environment,
        ) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        storage_nodes = cluster.get_nodes("storage")
        for node in storage_nodes:
            # The sync time of a busy hard disk.
            cleanup.enter_context(faults.inject_fault(node["data_dir"], "slow_syncs", 0.2))
        gateway = cluster.get_nodes("compute")[1]
        cleanup.enter_context(partition_node(cluster, gateway, storage_nodes))
        config_path = tmp_path / "client.json"
        config_path.touch(0o600)
        config = cluster.read_config()
        config_path.write_text(
            f'{{"endpoints": ["{config["endpoints"][0]}"], "token": "{config["token"]}"}}'
        )
        cluster.environment["NEARCUT_CONFIG"] = str(config_path)

        # Each storage node audits its files every 15 s.
        deadline, errors = time.monotonic() + 50, []

        def run_ingests(index):
            time.sleep(0.37 * index)
            while time.monotonic() < deadline and not errors:
                process = cluster.run("ingest", f"dataset{index}", path, "--replace", check=False)
                if process.returncode != 0:
                    errors.append(process.stderr)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(run_ingests, range(4)))
        assert not errors, errors[0]
