"""A detached job ends with the attached query's result, whatever fails and whenever."""

import contextlib
import os
from pathlib import Path

import pytest

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.faults import (
    enter_network_namespace,
    find_etcd_leader,
    kill_and_restart_node,
    partition_node,
)
from harness.replicas import count_replicas, list_shards, wait_until_replicated
from harness.testing.catalog_faults import empty_etcd, run_catalog_command
from harness.testing.detached_jobs import (
    add_user_view,
    assert_same_result,
    hold_slot,
    list_cell_logs,
    show_job,
    submit_job,
    wait_for_job,
    write_query,
    write_result,
)
from harness.testing.small_clusters import requires_namespaces

# The box begins inside the stored tiles, so result segments and shards have different edges.
QUERY = {"dataset": "sst", "variables": ["sst"], "box": {"lat": [-70, 63], "lon": [7, -22]}}
SETTINGS = {
    "user_running_queries": 1,
    "client_stall_timeout_seconds": 600,
    "unreadable_timeout_seconds": 1,
    "repair_delay_seconds": 3600,
    "garbage_collection_interval_seconds": 1,
}
FAULTS = {
    "kill": kill_and_restart_node,
    "pause": lambda cluster, node: cluster.pause_node(node),
    "cut off": partition_node,
}


class Jobs:
    """A cluster with the input of QUERY, and the result of running it attached."""

    def __init__(self, cluster, disk_faults=None):
        self.cluster, self.disk_faults = cluster, disk_faults
        cluster.run(
            "generate", "sst", "--days", 24, "--resolution", 0.25, "--segment-shape", "4,120,240"
        )
        self.expected = write_result(cluster, "query", write_query(cluster, QUERY))
        self.user, self.user_gateways = add_user_view(cluster, "ada")

    def wait_until_running(self, job_id):
        """Returns the job once it has stored a part of its result, or all."""
        return wait_for_job(
            self.cluster, job_id, lambda job: job["completed_fraction"] > 0.3, "the job runs"
        )

    def assert_result(self, job_id):
        wait_for_job(self.cluster, job_id, lambda job: job["error"] or job["result"], "it ends")
        assert_same_result(write_result(self.cluster, "job", "fetch", job_id), self.expected)

    def find_node(self, role, job):
        owner_id = job["gateway"] or self.cluster.get_nodes("compute")[0]["id"]
        if role == "etcd":
            return wait_until(lambda: find_etcd_leader(self.cluster), "etcd has a leader")
        if role == "storage":
            return self.cluster.get_nodes("storage")[0]
        gateways = self.cluster.get_nodes("compute")
        return next(node for node in gateways if (node["id"] == owner_id) == (role == "owner"))

    @contextlib.contextmanager
    def hold_job(self, step):
        """Submits QUERY, and yields the job at `step`. Only a running job continues meanwhile."""
        with contextlib.ExitStack() as cleanup:
            if step == "queued":
                yield self._submit_queued_job(cleanup)
                return
            if step == "writing":
                directory = Path(self.cluster.get_nodes("storage")[1]["data_dir"], "shards")
                cleanup.enter_context(self.disk_faults.inject_fault(directory, "blocked_syncs"))
            job_id = submit_job(self.user, QUERY, "--connections", 2)
            if step == "running":
                yield self.wait_until_running(job_id)
                return
            yield wait_for_job(
                self.cluster, job_id, lambda job: job["completed_fraction"] == 1, "the job writes"
            )

    def _submit_queued_job(self, cleanup):
        """A node that stalls for a second ends the query that holds the slot."""
        for _ in range(3):
            stream = cleanup.enter_context(hold_slot(self.user_gateways[0], "sst"))
            job_id = submit_job(self.user, QUERY, "--connections", 2)
            job = wait_for_job(
                self.cluster, job_id, lambda job: job["queue_position"] or job["result"], "it waits"
            )
            if job["queue_position"]:
                return job
            # The job ran, which is right only if the query that held the slot has failed.
            with pytest.raises(RuntimeError, match="expected a manifest frame"):
                stream.read_statistics()
            cleanup.close()
        raise AssertionError("three queries that held the user's only slot have failed")


@pytest.fixture(scope="module")
def shared_jobs():
    with (
        enter_network_namespace(),
        create_disk_faults() as faults,
        start_cluster(
            4,
            3,
            # A job then takes a few seconds.
            settings=SETTINGS | {"worker_cpu_percent": 5},
            arguments=["--threads", 1],
            environment=faults.environment,
        ) as cluster,
    ):
        yield Jobs(cluster, faults)


@pytest.fixture
def jobs(shared_jobs):
    shared_jobs.cluster.start()
    shared_jobs.cluster.wait_until_healthy()
    wait_until_replicated(shared_jobs.cluster)
    return shared_jobs


def list_fault_cases():
    """Returns each pair of step and role with one fault, or with all for NEARCUT_ALL_JOB_FAULTS."""
    steps, roles = ("queued", "running", "writing"), ("owner", "gateway", "storage", "etcd")
    return [
        (step, role, fault)
        for step_index, step in enumerate(steps)
        for role_index, role in enumerate(roles)
        for fault_index, fault in enumerate(FAULTS)
        if "NEARCUT_ALL_JOB_FAULTS" in os.environ or (step_index + role_index) % 3 == fault_index
    ]


@requires_namespaces
@pytest.mark.parametrize(("step", "role", "fault"), list_fault_cases())
def test_job_completes_while_a_node_has_failed(jobs, step, role, fault):
    with contextlib.ExitStack() as cleanup:
        with jobs.hold_job(step) as job:
            cleanup.enter_context(FAULTS[fault](jobs.cluster, jobs.find_node(role, job)))

        jobs.assert_result(job["job_id"])


@requires_namespaces
def test_two_owners_commit_one_version(jobs):
    job_id = submit_job(jobs.cluster, QUERY, "--save-as", "twice", "--replace")
    owner = jobs.find_node("owner", jobs.wait_until_running(job_id))
    others = [node for node in jobs.cluster.get_nodes("compute") if node != owner]

    with partition_node(jobs.cluster, owner, others):
        jobs.cluster.run("job", "wait", job_id)

    assert jobs.cluster.run_json("dataset", "show", "twice")["version"] == 1
    assert_same_result(
        write_result(jobs.cluster, "job", "fetch", job_id), jobs.expected, has_attributes=False
    )


@requires_namespaces
def test_another_gateway_takes_over_from_an_owner_that_reaches_no_storage_node(jobs):
    with contextlib.ExitStack() as cleanup:
        with jobs.hold_job("queued") as job:
            owner = jobs.find_node("owner", job)
            cleanup.enter_context(
                partition_node(jobs.cluster, owner, jobs.cluster.get_nodes("storage"))
            )

        wait_for_job(jobs.cluster, job["job_id"], lambda job: job["result"], "the job completes")

    jobs.assert_result(job["job_id"])


@requires_namespaces
@pytest.mark.parametrize("loses_unsynced_data", [False, True])
def test_job_continues_after_every_process_is_killed(jobs, loses_unsynced_data):
    cluster = jobs.cluster
    job_id = submit_job(cluster, QUERY)
    jobs.wait_until_running(job_id)

    for node in cluster.get_nodes():
        cluster.kill_node(node)
    for index, path in enumerate(list_cell_logs(cluster) if loses_unsynced_data else []):
        contents = path.read_bytes()
        middle = len(contents) // 2
        damaged = [contents[:middle], contents[:middle] + bytes(4096) + contents[middle + 4096 :]]
        path.write_bytes(damaged[index % 2])
    cluster.start()

    jobs.assert_result(job_id)
    wait_until(lambda: not list_cell_logs(cluster), "the logs of cells are deleted")


@requires_namespaces
def test_job_waits_for_unreadable_segments_and_shows_no_partial_result(jobs):
    cluster = jobs.cluster
    nodes = cluster.get_nodes("storage")
    uuid = cluster.run_json("dataset", "show", "sst")["uuid"]
    partner = next(
        node for node in nodes[1:] if list_shards(node, uuid) & list_shards(nodes[0], uuid)
    )
    with hold_slot(jobs.user_gateways[0], "sst"):
        job_id = submit_job(jobs.user, QUERY, "--save-as", "waiting")
        wait_for_job(cluster, job_id, lambda job: job["queue_position"], "the job is queued")
        cluster.kill_node(nodes[0])
        cluster.kill_node(partner)

    phrases = ("do not answer", nodes[0]["id"], partner["id"])
    job = wait_for_job(
        cluster,
        job_id,
        lambda job: all(phrase in (job["waiting_reason"] or "") for phrase in phrases),
        "it waits for both nodes",
    )

    assert job["state"] == "waiting"
    assert job["completed_fraction"] < 1
    assert "unknown dataset" in cluster.run("dataset", "show", "ada.waiting", check=False).stderr
    cluster.start()
    assert_same_result(
        write_result(cluster, "job", "fetch", job_id), jobs.expected, has_attributes=False
    )


def test_backup_has_finished_and_unfinished_jobs(tmp_path):
    with start_cluster(2, 1, settings=SETTINGS) as cluster:
        jobs = Jobs(cluster)
        finished_id = submit_job(cluster, QUERY)
        cluster.run("job", "wait", finished_id)
        with jobs.hold_job("queued") as job:
            run_catalog_command(cluster, "backup", tmp_path / "backup")
            empty_etcd(cluster)

        run_catalog_command(cluster, "restore", tmp_path / "backup", "--discard-newer-writes")
        cluster.start()

        assert show_job(cluster, finished_id)["query"] == QUERY
        jobs.assert_result(finished_id)
        jobs.assert_result(job["job_id"])
        # An attempt that the restore interrupted may leave shards of no dataset on one node.
        for name in ("sst", f"job.{finished_id}", f"job.{job['job_id']}"):
            uuid = cluster.run_json("dataset", "show", name)["uuid"]
            first, second = (list_shards(node, uuid) for node in cluster.get_nodes("storage"))
            assert first and first == second
        run_catalog_command(cluster, "resume-gc")
        wait_until(
            lambda: set(count_replicas(cluster.get_nodes("storage")).values()) == {2},
            "those shards are collected",
        )
