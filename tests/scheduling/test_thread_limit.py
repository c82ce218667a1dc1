"""Nodes to which the kernel refuses further threads."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

import nearcut
from bench.common import make_main_job
from bench.load import run_query
from harness.cluster import Cluster, has_exited

# RLIMIT_NPROC does not apply to root.
UNPRIVILEGED_PREFIX = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]


@pytest.fixture
def unprivileged_cluster():
    with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
        cluster = Cluster(Path(directory, "cluster"), ["--storage", 2, "--compute", 1], {})
        if os.geteuid() == 0:
            shutil.chown(directory, "nobody")
            cluster.command_prefix = UNPRIVILEGED_PREFIX
            for path in cluster.binary.parent.glob("nearcut*"):
                shutil.copy(path, directory)
            cluster.binary = Path(directory, "nearcut")
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.stop()


def test_storage_nodes_generate_and_answer_without_further_threads(unprivileged_cluster):
    cluster = unprivileged_cluster

    def limit_threads(thread_count):
        for node in cluster.get_nodes("storage"):
            limit = ["prlimit", f"--pid={node['pid']}", f"--nproc={thread_count}:"]
            subprocess.run([*cluster.command_prefix, *limit], check=True)

    client = nearcut.connect(cluster.config_path)
    queries = [make_main_job(range(day_count), resolution=2) for day_count in (4, 48)]

    limit_threads(1)
    cluster.run("generate", "sst", "--days=48", "--resolution=0.5", "--segment-shape=16,120,240")
    outcomes = [run_query(client, query) for query in queries]
    limit_threads(1000)

    assert not any(has_exited(node["pid"]) for node in cluster.get_nodes())
    assert sum(outcome.statistics["retried_task_count"] for outcome in outcomes) > 0
    for outcome in outcomes:
        assert outcome.digest == run_query(client, outcome.query).digest
