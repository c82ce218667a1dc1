"""What nodes keep and free after a cancellation."""

from harness.cluster import wait_until
from harness.faults import get_node_status
from harness.gateway import list_gateway_clients
from harness.testing.scenarios.workload import make_scan_query, start_workload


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
