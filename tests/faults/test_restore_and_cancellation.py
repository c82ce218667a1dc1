"""What nodes keep and free after a catalog restore and after a cancellation."""

import shutil
from pathlib import Path

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.faults import get_node_status
from harness.gateway import list_gateway_clients
from harness.replicas import count_replicas, wait_until_stored_twice

from .workload import APPENDED_QUERY, make_scan_query, start_workload


def test_restore_of_an_old_backup_keeps_newer_files_and_refuses_their_cursors(sources, tmp_path):
    with start_cluster(2, 1, settings={"garbage_collection_interval_seconds": 1}) as cluster:
        nodes = cluster.get_nodes("storage")
        config = ["--config", nodes[0]["config_path"]]
        cluster.run("ingest", "appended", sources.appended_paths[0], "--segment-shape", "4,6,6")
        cluster.run("catalog", "backup", tmp_path / "backup", *config)
        old_shards = set(count_replicas(nodes))
        cluster.run("ingest", "appended", sources.appended_paths[1], "--append")
        cluster.run("ingest", "newer", sources.appended_paths[0])
        shards = set(count_replicas(nodes))
        with nearcut.connect(cluster.config_path) as client:
            first_buffer, *_ = client.query(APPENDED_QUERY).stream()
        cluster.stop()
        for member in cluster.get_nodes("metadata"):
            shutil.rmtree(member["data_dir"])
        with pytest.raises(RuntimeError, match="etcd does not hold the catalog"):
            cluster.start()

        cluster.run("catalog", "restore", tmp_path / "backup", *config)
        cluster.start()

        wait_until(
            lambda: all("is suspended" in Path(node["log_path"]).read_text() for node in nodes),
            "each node has skipped a garbage collection",
        )
        assert count_replicas(nodes) == dict.fromkeys(shards, 2)
        cluster.run("ingest", "appended", sources.appended_paths[2], "--append")
        with (
            nearcut.connect(cluster.config_path) as client,
            pytest.raises(nearcut.FailedPreconditionError, match="another computation"),
        ):
            list(client.query(APPENDED_QUERY).stream(first_buffer.cursor))
        new_shards = set(count_replicas(nodes)) - shards
        cluster.run("catalog", "resume-gc", *config)
        wait_until_stored_twice(nodes, old_shards | new_shards)


def test_cancellation_frees_the_work_of_a_disconnected_job_and_of_no_other(sources):
    with start_workload(sources, {"disk_read_bytes_per_second": 250_000}) as workload:
        cluster = workload.cluster
        gateway, other_gateway, _ = list_gateway_clients(cluster)

        def get_job_count():
            return max(
                get_node_status(cluster, node)["query"]["participating_jobs"]
                for node in cluster.get_nodes("storage")
            )

        def start_and_disconnect(job_id):
            def get_job():
                return gateway.request_json("GET", f"/v1/jobs/{job_id}")

            stream = gateway.start_query(make_scan_query("tiled_mean"), job_id)
            wait_until(lambda: get_job()["completed_fraction"] > 0, "a task has finished")
            stream.close()
            wait_until(lambda: get_job()["state"] == "disconnected", "the job is disconnected")

        # If the work were only left to expire, that of "job-kept" would expire first.
        start_and_disconnect("job-kept")
        start_and_disconnect("job")
        assert get_job_count() == 2

        assert other_gateway.request_json("DELETE", "/v1/jobs/job")["state"] == "cancelled"

        wait_until(lambda: get_job_count() == 1, "the nodes keep one job")
        statistics = gateway.start_query(
            make_scan_query("tiled_mean"), "job-kept"
        ).read_statistics()
        assert statistics["restored_partial_count"] > 0
