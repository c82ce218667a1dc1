"""A large result is partitioned by default, and each buffer arrives once when a gateway fails."""

import contextlib
import itertools
import json
import threading
import zlib

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.stream_proxy import start_stream_proxy
from harness.testing.detached_jobs import get_digest

QUERY = {"dataset": "sst", "variables": ["sst"]}


@pytest.fixture(scope="module")
def large_cluster():
    """The result of QUERY has 285 MiB."""
    with start_cluster(compute_count=3) as cluster:
        cluster.run(
            "generate", "sst", "--days", 72, "--resolution", 0.25, "--segment-shape", "24,180,360"
        )
        yield cluster


@pytest.fixture
def cluster(large_cluster):
    large_cluster.start()
    large_cluster.wait_until_healthy()
    return large_cluster


@pytest.fixture(scope="module")
def expected_digests(large_cluster):
    stream = nearcut.connect(large_cluster.config_path).query(QUERY).stream(connections=1)
    return sorted(map(get_digest, stream))


def download_checksum(cluster, path, *options):
    arguments = ("--dataset", "sst", "--variables", "sst", "--stats", "/dev/stdout", *options)
    statistics = json.loads(cluster.run("query", "-o", path, *arguments).stdout)
    return zlib.crc32(path.read_bytes()), statistics


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("has_slot", [True, False])
def test_python_survives_a_gateway_that_fails_at_70_percent(
    cluster, expected_digests, fault, has_slot
):
    stream = nearcut.connect(cluster.config_path).query(QUERY).stream()
    digests = list(map(get_digest, itertools.islice(stream, len(expected_digests) * 7 // 10)))
    slot_node_id = cluster.run_json("job", "show", stream.job_id)["gateway"]
    node = next(
        node for node in cluster.get_nodes("compute") if (node["id"] == slot_node_id) == has_slot
    )

    with contextlib.ExitStack() as cleanup:
        cluster.kill_node(node) if fault == "kill" else cleanup.enter_context(
            cluster.pause_node(node)
        )
        digests += map(get_digest, stream)

    assert sorted(digests) == expected_digests
    assert stream.statistics["partition_count"] > 1
    assert stream.statistics["transferred_bytes"] < 1.01 * stream.statistics["result_bytes"]


def test_command_line_survives_the_gateway_of_its_slot(cluster, tmp_path):
    expected_checksum, _ = download_checksum(cluster, tmp_path / "result.nc", "--connections", 1)
    is_killed = threading.Event()
    faults = itertools.takewhile(lambda _: not is_killed.is_set(), itertools.repeat(("hold", 0)))
    with contextlib.ExitStack() as cleanup:
        views, proxies = zip(
            *(
                cleanup.enter_context(start_stream_proxy(cluster, faults, index))
                for index in range(3)
            ),
            strict=True,
        )
        config = views[0].read_config()
        config["endpoints"] = [view.read_config()["endpoints"][0] for view in views]
        views[0].config_path.write_text(json.dumps(config))

        def kill_gateway():
            wait_until(
                lambda: all(proxy.fault_injected.is_set() for proxy in proxies),
                "all gateways deliver",
            )
            job = cluster.run_json("job", "list")["jobs"][0]
            cluster.kill_node(
                next(node for node in cluster.get_nodes() if node["id"] == job["gateway"])
            )
            is_killed.set()
            for proxy in proxies:
                proxy.stopped.set()

        thread = threading.Thread(target=kill_gateway)
        thread.start()
        checksum, statistics = download_checksum(views[0], tmp_path / "result.nc")
        thread.join()

    assert checksum == expected_checksum
    assert statistics["reconnect_count"] > 0


def test_connection_that_delivers_only_heartbeats_is_replaced(cluster, expected_digests, tmp_path):
    expected_checksum, _ = download_checksum(cluster, tmp_path / "result.nc", "--connections", 1)
    faults = [("close", 0), ("hold", 3)]
    with start_stream_proxy(cluster, faults) as (view, _):
        checksum, statistics = download_checksum(view, tmp_path / "result.nc")
    with start_stream_proxy(cluster, faults) as (view, _):
        stream = nearcut.connect(view.config_path).query(QUERY).stream()
        digests = sorted(map(get_digest, stream))

    assert (checksum, digests) == (expected_checksum, expected_digests)
    assert min(statistics["reconnect_count"], stream.statistics["reconnect_count"]) > 0
