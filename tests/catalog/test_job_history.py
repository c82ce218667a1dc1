"""The records of detached jobs leave the catalog."""

import base64

from harness.cluster import start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.testing.catalog_faults import read_key
from harness.testing.detached_jobs import show_job, submit_job

# A later value of the field FinishedJobRecord.end_time replaces the earlier one.
END_TIME_IN_1970 = b"\x10\x01"


def list_keys(cluster, job_id):
    member = cluster.get_nodes("metadata")[0]
    response = call_etcd_member(member, "kv/range", key=b"\0", range_end=b"\0", keys_only=True)
    keys = [base64.b64decode(entry["key"]) for entry in response["kvs"]]
    return [key for key in keys if job_id.encode() in key]


def test_expired_job_leaves_no_key_once_its_result_is_gone():
    with start_cluster(2, 1) as cluster:
        cluster.run("generate", "sst", "--days", 2, "--resolution", 10)
        # The last of the sorted ids is pruned last, so the others have then been considered.
        recent_id, stored_id, expired_id = sorted(
            submit_job(cluster, {"dataset": "sst"}) for _ in range(3)
        )
        for job_id in (recent_id, stored_id, expired_id):
            cluster.run("job", "wait", job_id)
        for job_id in (recent_id, expired_id):
            cluster.run("dataset", "delete", f"job.{job_id}", "--purge", "--yes")
        for job_id in (stored_id, expired_id):
            key = f"jobs/v1/history/root/{job_id}".encode()
            value = read_key(cluster, key) + END_TIME_IN_1970
            call_etcd_member(cluster.get_nodes("metadata")[0], "kv/put", key=key, value=value)

        cluster.kill_node(cluster.get_nodes("compute")[0])
        cluster.start()

        wait_until(lambda: not list_keys(cluster, expired_id), "the job's keys are deleted")
        assert "no job has job_id" in cluster.run("job", "wait", expired_id, check=False).stderr
        assert show_job(cluster, recent_id)["state"] == "completed"
        assert show_job(cluster, stored_id)["result"]
