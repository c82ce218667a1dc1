"""Submits detached jobs through the command line, and compares their results."""

import contextlib
import copy
import itertools
import json
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import xarray as xr

from harness.cluster import wait_until
from harness.gateway import add_user


def write_query(cluster, query):
    path = cluster.directory / f"query-{uuid.uuid4().hex}.json"
    path.write_text(json.dumps(query))
    return path


def submit_job(cluster, query, *options):
    return cluster.run("query", write_query(cluster, query), "--detach", *options).stdout.strip()


def show_job(cluster, job_id):
    """Waits until a gateway answers."""
    command = ("job", "show", job_id, "--json")
    return json.loads(wait_until(lambda: cluster.run(*command, check=False).stdout, "it is shown"))


def find_gateway(cluster, job_id):
    """A detached job that completed while the test was stalled has none, so any node serves."""

    def find_started_job():
        job = show_job(cluster, job_id)
        return job if job.get("gateway") or job["state"] == "completed" else None

    node_id = wait_until(find_started_job, "the job has started")["gateway"]
    nodes = cluster.get_nodes("compute")
    return next((node for node in nodes if node["id"] == node_id), nodes[0])


def get_digest(buffer):
    return buffer.segment_id, buffer.sequence_number, zlib.crc32(buffer.data)


def read_digests_with_node_loss(cluster, stream, delivered_count, storage_index):
    """Kills the stream's gateway and a storage node after `delivered_count` buffers."""

    def kill_nodes():
        cluster.kill_node(find_gateway(cluster, stream.job_id))
        cluster.kill_node(cluster.get_nodes("storage")[storage_index])

    digests = list(map(get_digest, itertools.islice(stream, delivered_count)))
    with ThreadPoolExecutor() as executor:
        fault = executor.submit(kill_nodes)
        # The request is sent with the first read, so the job may not exist yet.
        if digests:
            fault.result()
        digests += map(get_digest, stream)
        fault.result()
    return digests


def list_jobs(cluster):
    """Waits for a list with the finished detached jobs, which is incomplete while etcd is slow."""

    def read_complete_list():
        job_list = cluster.run_json("job", "list")
        return job_list["has_history"] and job_list

    return wait_until(read_complete_list, "the list of jobs has its history")["jobs"]


def wait_for_job(cluster, job_id, condition, description):
    """Returns the job once it satisfies `condition`."""

    def find_job():
        job = show_job(cluster, job_id)
        return condition(job) and job

    return wait_until(find_job, description)


def write_result(cluster, *arguments):
    """Runs `nearcut` with an output option, and loads that file without decoding."""
    path = cluster.directory / f"result-{uuid.uuid4().hex}.nc"
    cluster.run(*arguments, "-o", path)
    result = xr.load_dataset(path, decode_cf=False)
    path.unlink()
    return result


def assert_same_result(actual, expected, has_attributes=True):
    """A saved dataset has other global attributes than the query's result."""
    (xr.testing.assert_identical if has_attributes else xr.testing.assert_equal)(actual, expected)
    for name, variable in expected.variables.items():
        assert actual[name].values.tobytes() == variable.values.tobytes(), name


def list_cell_logs(cluster):
    return [
        path
        for node in cluster.get_nodes("storage")
        for path in Path(node["data_dir"]).glob("cells/*")
    ]


def add_user_view(cluster, name, *options):
    """Returns `cluster` as a new user's command line sees it, and that user's gateway clients."""
    gateways = add_user(cluster, name, *options)
    view = copy.copy(cluster)
    path = cluster.directory / f"{name}.json"
    path.write_text(json.dumps(cluster.read_config() | {"token": gateways[0].token}))
    view.environment = cluster.environment | {"NEARCUT_CONFIG": str(path)}
    return view, gateways


@contextlib.contextmanager
def hold_slot(gateway, dataset):
    """Keeps a large query of the gateway's user running, by not reading its result."""
    with contextlib.closing(gateway.start_query({"dataset": dataset})) as stream:
        stream.skip_to_frame("buffer")
        yield stream
