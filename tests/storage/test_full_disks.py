"""Full disks are reported, and neither freeing nor adding space needs free space."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import add_data_directory, create_disk_faults
from harness.replicas import (
    count_replicas,
    get_node_states,
    list_shards,
    wait_until_replicated,
    wait_until_stored_twice,
)
from harness.testing.catalog_faults import empty_etcd, run_catalog_command
from harness.testing.detached_jobs import (
    add_user_view,
    assert_same_result,
    hold_slot,
    submit_job,
    wait_for_job,
    write_query,
    write_result,
)
from harness.testing.marks import expect_bug
from harness.testing.small_clusters import ingest_empty_dataset

DISK_BYTES = 4 << 20


@contextlib.contextmanager
def start_cluster_with_small_disks(
    directory, storage_count, small_disk_count=None, **cluster_options
):
    with contextlib.ExitStack() as cleanup:
        for index in range(small_disk_count or storage_count):
            disk = directory / "data" / f"storage-{index}"
            disk.mkdir(parents=True)
            options = f"size={DISK_BYTES},mode=700"
            if subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk]).returncode:
                pytest.skip("mounting a small file system needs privileges")
            cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=False)
        settings = {"garbage_collection_interval_seconds": 1, "repair_delay_seconds": 3}
        # Small disks get as many groups as large ones.
        settings["disk_capacity"] = "1TiB"
        yield cleanup.enter_context(
            start_cluster(
                storage_count, 1, settings=settings, kept_directory=directory, **cluster_options
            )
        )


def generate_dataset(cluster, name, day_count=4):
    options = ["--days", day_count, "--resolution", 4, "--segment-shape", "1,15,15"]
    cluster.run("generate", name, *options)


def fill_disk(cluster, node):
    with cluster.pause_node(node), pytest.raises(OSError, match="No space left"):
        Path(node["data_dir"], "other-data").write_bytes(bytes(DISK_BYTES))


def test_a_purge_frees_disks_without_any_free_block(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 2) as cluster:
        generate_dataset(cluster, "sst")
        nodes = cluster.get_nodes("storage")
        for node in nodes:
            fill_disk(cluster, node)

        cluster.run("dataset", "delete", "sst", "--purge")

        wait_until(lambda: not any(map(list_shards, nodes)), "the shards are collected")


@pytest.mark.parametrize("full_disk_count", [1, 2])
def test_a_detached_job_waits_for_space(tmp_path, full_disk_count):
    query = {"dataset": "sst", "filters": [{"name": "reduce_space", "statistics": ["count"]}]}
    with start_cluster_with_small_disks(tmp_path, 2) as cluster:
        ingest_empty_dataset(cluster, "sst", 80)
        expected = write_result(cluster, "query", write_query(cluster, query))
        user, (gateway,) = add_user_view(cluster, "ada", "--max-running-queries", 1)
        full_nodes = cluster.get_nodes("storage")[:full_disk_count]
        with hold_slot(gateway, "sst"):
            job_id = submit_job(user, query)
            wait_for_job(user, job_id, lambda job: job["queue_position"], "the job is queued")
            for node in full_nodes:
                fill_disk(cluster, node)

        job = wait_for_job(
            user, job_id, lambda job: "space" in str(job["waiting_reason"]), "it waits"
        )

        assert job["result"] is None
        for node in full_nodes:
            Path(node["data_dir"], "other-data").unlink()
        assert_same_result(write_result(user, "job", "fetch", job_id), expected)


def test_a_repair_avoids_a_full_node(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 4, small_disk_count=1) as cluster:
        generate_dataset(cluster, "sst")
        *nodes, lost_node = cluster.get_nodes("storage")
        shards = set(count_replicas([*nodes, lost_node]))
        fill_disk(cluster, nodes[0])

        cluster.kill_node(lost_node)

        wait_until_stored_twice(nodes, shards)
        wait_until_replicated(cluster)


def test_a_restarted_node_fills_no_bare_mount_point(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 3, small_disk_count=1) as cluster:
        generate_dataset(cluster, "sst")
        node = cluster.get_nodes("storage")[0]
        subprocess.run(["umount", "--lazy", node["data_dir"]], check=True)
        log_path = Path(node["log_path"])
        wait_until(Path(node["data_dir"], "not-mounted").exists, "the node has noticed it")
        cluster.kill_node(node)

        with pytest.raises(RuntimeError):
            cluster.start()

        assert "is not mounted" in log_path.read_text()
        assert not list_shards(node)


def test_a_node_fills_no_disk_that_was_unmounted_while_it_was_stopped(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 3, small_disk_count=1) as cluster:
        generate_dataset(cluster, "sst")
        add_data_directory(cluster, cluster.get_nodes("storage")[0])
        node = cluster.get_nodes("storage")[0]
        cluster.kill_node(node)
        subprocess.run(["umount", "--lazy", node["data_dir"]], check=True)

        cluster.start()

        def is_unmounted_disk_reported():
            return "not mounted" in cluster.run("cluster", "status", "--json", check=False).stdout

        wait_until_replicated(cluster)
        assert not list_shards(node)
        wait_until(is_unmounted_disk_reported, "the status names the disk")

        cluster.kill_node(cluster.get_nodes("storage")[0])
        Path(node["data_dir"], "not-mounted").unlink()
        cluster.start()
        wait_until(lambda: get_node_states(cluster)[node["id"]] == "complete", "the node is back")
        generate_dataset(cluster, "new")
        assert list_shards(node)


@pytest.mark.parametrize("storage_count", [2, 3])
def test_a_node_with_too_small_remaining_disks_collects_garbage(tmp_path, storage_count):
    """With two nodes, it cannot give its groups away, and uses the space that a purge frees."""
    with (
        create_disk_faults() as faults,
        start_cluster_with_small_disks(
            tmp_path, storage_count, small_disk_count=1, environment=faults.environment
        ) as cluster,
    ):
        large_directory = add_data_directory(cluster, cluster.get_nodes("storage")[0])
        node = cluster.get_nodes("storage")[0]
        cluster.run(
            "generate", "sst", "--days", 96, "--resolution", 0.5, "--segment-shape", "1,360,720"
        )
        failed_state = "failed" if storage_count == 2 else "excluded"

        def wait_for_state(expected):
            wait_until(lambda: get_node_states(cluster)[node["id"]] == expected, expected)

        with faults.inject_fault(large_directory, "eio"):
            wait_for_state(failed_state)
            cluster.run("dataset", "delete", "sst", "--purge")

            wait_until(lambda: not list_shards(node), "the shards are collected")
            if storage_count == 2:
                wait_for_state("complete")


def test_a_purge_frees_disks_that_a_repair_has_filled(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 3) as cluster:
        *nodes, lost_node = cluster.get_nodes("storage")
        names = []
        while shutil.disk_usage(lost_node["data_dir"]).used < 0.72 * DISK_BYTES:
            names.append(f"sst-{len(names)}")
            # A day takes about 7% of each disk, so the last one cannot fill any.
            generate_dataset(cluster, names[-1], day_count=1)

        def are_full_disks_reported():
            status = cluster.run("cluster", "status", "--json", check=False).stdout
            return all(f"node '{node['id']}' are full" in status for node in nodes)

        cluster.kill_node(lost_node)
        wait_until(are_full_disks_reported, "the status names both full nodes")
        for name in names:
            cluster.run("dataset", "delete", name, "--purge")

        wait_until(lambda: not any(map(list_shards, nodes)), "the shards are collected")
        generate_dataset(cluster, "new")


def test_a_node_whose_first_disk_is_full_writes_to_an_added_disk(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 2) as cluster:
        generate_dataset(cluster, "first")
        for node in cluster.get_nodes("storage"):
            fill_disk(cluster, node)
            second_directory = add_data_directory(cluster, node)

        generate_dataset(cluster, "second")

        assert list(second_directory.glob("blobs/*"))


def test_node_with_a_full_disk_adopts_a_restored_catalog(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 3, small_disk_count=1) as cluster:
        config = ["--config", cluster.get_nodes("compute")[0]["config_path"]]
        generate_dataset(cluster, "sst")
        cluster.run("catalog", "backup", tmp_path / "backup", *config)
        fill_disk(cluster, cluster.get_nodes("storage")[0])
        empty_etcd(cluster)

        cluster.run("catalog", "restore", tmp_path / "backup", *config)
        cluster.start()

        assert "sst" in cluster.run("dataset", "list").stdout


@pytest.mark.opt_in
@expect_bug("TM9: the node cannot save the discarded catalog", "cluster.start()")
def test_node_with_a_full_disk_adopts_a_catalog_that_discards_its_writes(tmp_path):
    with start_cluster_with_small_disks(tmp_path, 3, small_disk_count=1) as cluster:
        generate_dataset(cluster, "sst")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        cluster.run("user", "add", "discarded", "-o", tmp_path / "user")
        fill_disk(cluster, cluster.get_nodes("storage")[0])
        empty_etcd(cluster)
        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)

        run_catalog_command(cluster, "restore", tmp_path / "backup", "--discard-newer-writes")
        cluster.start()

        assert "sst" in cluster.run("dataset", "list").stdout
