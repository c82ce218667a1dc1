"""A gateway that has missed the upgrade fails no write. NEARCUT_RELEASE_BINARY is 2c3af03."""

import contextlib
import os

import pytest
from faults.test_etcd_founding import request_datasets, spawn_node

from harness.cluster import NEARCUT_BINARY, start_cluster, wait_until


@pytest.mark.opt_in
@pytest.mark.xfail(reason="VC5: a gateway that missed the upgrade fails writes")
@pytest.mark.parametrize("is_old_gateway_running", [True])
def test_gateway_of_an_earlier_release_fails_no_ingest(tmp_path, is_old_gateway_running):
    release_binary = os.environ["NEARCUT_RELEASE_BINARY"]
    with start_cluster(3, 2, binary=release_binary) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        cluster.stop()
        old_gateway = cluster.get_nodes("compute")[1]
        cluster.binary = NEARCUT_BINARY
        for node in cluster.get_nodes():
            if node != old_gateway:
                spawn_node(cluster, node, cleanup)
        wait_until(lambda: request_datasets(cluster).status == 200, "the gateway answers")
        cluster.run("generate", "upgraded", "--days", 1, "--resolution", 10)
        if is_old_gateway_running:
            log_path = tmp_path / "node.log"
            cluster.binary = release_binary
            spawn_node(cluster, old_gateway, cleanup, cleanup.enter_context(log_path.open("w")))
            cluster.binary = NEARCUT_BINARY
            wait_until(lambda: "serves at" in log_path.read_text(), "the old gateway has started")

        for index in range(12):
            cluster.run("generate", f"sst{index}", "--days", 1, "--resolution", 10)
