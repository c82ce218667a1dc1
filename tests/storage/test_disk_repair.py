"""The repair of a failed disk of a node with many disks."""

import json

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.replicas import count_replicas, list_shards, wait_until_replicated

SETTINGS = {"repair_delay_seconds": 1, "garbage_collection_interval_seconds": 1}


def test_files_of_a_failed_disk_go_to_all_other_disks():
    with (
        create_disk_faults() as faults,
        start_cluster(4, 1, settings=SETTINGS, environment=faults.environment) as cluster,
    ):
        node = cluster.get_nodes("storage")[0]
        failed_disk, *other_disks = disks = [
            {"data_dir": node["data_dir"] + suffix} for suffix in ("", "-b", "-c", "-d")
        ]
        inventory_path = cluster.directory / "local_inventory.toml"
        paths = json.dumps([disk["data_dir"] for disk in disks])
        inventory = inventory_path.read_text().replace('["../../data/storage-0"]', paths)
        inventory_path.write_text(inventory)
        cluster.kill_node(node)
        cluster.start()
        cluster.run("generate", "sst", "--days", 24, "--resolution", 5, "--segment-shape", "1,9,12")
        wait_until_replicated(cluster)
        holders = [*disks, *cluster.get_nodes("storage")[1:]]
        wait_until(lambda: set(count_replicas(holders).values()) == {2}, "no moved shard is left")
        lost_shards = list_shards(failed_disk)

        with faults.inject_fault(failed_disk["data_dir"], "eio"):
            wait_until(lambda: lost_shards <= count_replicas(other_disks).keys(), "it is repaired")

        # Each of about 70 segments has a chance of 1 in 3 for each disk.
        assert all(lost_shards & list_shards(disk) for disk in other_disks)
