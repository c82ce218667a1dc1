"""Bytes on shaped links, their measured rates, and the users' shares of them."""

import math
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import nearcut
from bench.chains import place_filters, remove_time_reduction
from bench.common import make_main_job
from bench.load import run_query
from bench.scenarios.placement import CHANGING_DAY_COUNT, ingest_changing_dataset
from bench.users import add_user, add_users, connect_user
from harness.cluster import IS_SANITIZER_BUILD, wait_until
from harness.deployment import CLIENT_ADDRESS, STORAGE_ADDRESS, start_networked_cluster
from harness.network import can_create_namespaces
from harness.testing.marks import expect_bug


@pytest.fixture(scope="module")
def cluster():
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    settings = [{"worker_threads": 1}] * 2
    with start_networked_cluster(settings, settings) as cluster:
        cluster.run(
            "generate", "sst", "--days=50", "--resolution=0.25", "--segment-shape=10,360,360"
        )
        yield cluster


@pytest.fixture(autouse=True)
def reset_link_rates(cluster):
    cluster.get_host(STORAGE_ADDRESS).limit_link(1e9)
    cluster.get_host(CLIENT_ADDRESS).limit_link(1e10)


def run_placements(cluster, query):
    """Returns the link bytes when placed automatically, on storage and on compute nodes."""
    storage_host, client = cluster.get_host(STORAGE_ADDRESS), nearcut.connect(cluster.config_path)
    expected_digest = run_query(client, query).digest
    link_bytes = []
    for cut_index in (None, len(query["filters"]), 0):
        start_bytes = storage_host.read_link_bytes()
        assert run_query(client, place_filters(query, cut_index)).digest == expected_digest
        link_bytes.append(storage_host.read_link_bytes() - start_bytes)
    if IS_SANITIZER_BUILD:
        pytest.skip("the results match, but under a sanitizer the link is not the bottleneck")
    return link_bytes


def test_only_result_of_reducing_chain_crosses_link(cluster, monkeypatch):
    monkeypatch.setenv("NEARCUT_RESULT_COMPRESSION", "always")
    query = make_main_job(range(50))
    statistics = run_query(nearcut.connect(cluster.config_path), query).statistics

    automatic, _, on_compute = run_placements(cluster, query)

    assert statistics["result_bytes"] == 360 * 720 * (8 + 4)
    assert statistics["transferred_bytes"] < automatic < 1.25 * statistics["transferred_bytes"]
    assert on_compute > 10 * automatic


def test_chain_whose_result_is_smaller_only_when_compressed_runs_on_storage(cluster):
    query = remove_time_reduction(make_main_job(range(20), resolution=0.4))

    automatic, on_storage, on_compute = run_placements(cluster, query)

    assert automatic < 1.25 * on_storage < on_compute < 20 * 450 * 900 * 4


def test_expanding_chain_runs_behind_link(cluster, monkeypatch):
    monkeypatch.setenv("NEARCUT_RESULT_COMPRESSION", "never")
    query = remove_time_reduction(make_main_job(range(10), resolution=0.2))

    automatic, on_storage, on_compute = run_placements(cluster, query)

    assert automatic < 1.5 * on_compute
    assert on_storage > 3 * automatic


def test_placement_follows_ratio_that_changes_during_query(cluster, monkeypatch):
    monkeypatch.setenv("NEARCUT_RESULT_COMPRESSION", "never")
    ingest_changing_dataset(cluster, seed=1)
    query = make_main_job(range(CHANGING_DAY_COUNT), resolution=1, dataset="changing")

    automatic, on_storage, on_compute = run_placements(cluster, remove_time_reduction(query))

    assert automatic < 0.75 * min(on_storage, on_compute)


def test_explanation_uses_measured_link_rates(cluster):
    client = connect_user(add_user(cluster, "explaining-user"), gateway_index=0)
    query = make_main_job(range(50)) | {"filters": [], "dtype": "float32"}
    link_bound_query = place_filters(make_main_job(range(10), resolution=2), cut_index=0)
    client_bound_query = query | {"box": make_main_job(range(1))["box"]}

    def measure_link(address, name, loading_query):
        """Returns the explanation once it has the link's rate of 5 MB/s."""

        def load_and_explain():
            run_query(client, loading_query)
            explanation = client.query(query).explain()
            (link,) = [entry for entry in explanation["resources"] if entry["name"] == name]
            return 2.5e6 < (link["measured_bytes_per_second"] or 0) < 7.5e6 and explanation

        cluster.get_host(address).limit_link(40e6)
        try:
            return wait_until(load_and_explain, f"the rate of {name} is measured")
        finally:
            cluster.get_host(address).limit_link(1e9)

    assert measure_link(STORAGE_ADDRESS, "link", link_bound_query)["bottleneck"] == "link"
    if IS_SANITIZER_BUILD:
        pytest.skip("under a sanitizer, the gateway may be too slow to saturate the client link")
    explanation = measure_link(CLIENT_ADDRESS, "client_link", client_bound_query)
    assert explanation["bottleneck"] == "client_link"


def test_bursts_of_slow_query_do_not_count_as_rate_of_client_link(cluster):
    client = connect_user(add_user(cluster, "burst-user"), gateway_index=0)
    query = make_main_job(range(4))
    query = place_filters(query | {"filters": query["filters"][:1]}, cut_index=1)
    cluster.get_host(STORAGE_ADDRESS).limit_link(40e6)
    cluster.get_host(CLIENT_ADDRESS).limit_link(200e6)

    run_query(client, query)

    resources = client.query(query).explain()["resources"]
    (link,) = [entry for entry in resources if entry["name"] == "client_link"]
    assert link["measured_bytes_per_second"] in (None, pytest.approx(25e6, rel=0.4))


def test_user_with_six_queries_gets_one_share_of_client_link(cluster):
    frequent_user, other_user = add_users(cluster, 2)
    users = [other_user] + [frequent_user] * 6
    query = remove_time_reduction(make_main_job(range(50)))
    received_bytes = [0] * len(users)

    def download_result(index):
        stream = connect_user(users[index], index).query(query).stream()
        for buffer in stream:
            received_bytes[index] += buffer.data.nbytes
            if received_bytes[0] > 15e6:
                break
        stream.close()

    cluster.get_host(CLIENT_ADDRESS).limit_link(40e6)
    with ThreadPoolExecutor(len(users)) as executor:
        list(executor.map(download_result, range(len(users))))

    # TCP alone gives a ratio of 6, which still applies while the limits converge.
    assert 0.4 < sum(received_bytes[1:]) / received_bytes[0] < 2.5


def measure_storage_link_shares(cluster, downloads, bits_per_second, timeout_seconds=math.inf):
    """Repeats each (user, day_count) of `downloads` until the first has received 100 MB.

    Returns the bytes of the others relative to those, and the link's utilization.
    """
    storage_host = cluster.get_host(STORAGE_ADDRESS)
    storage_host.limit_link(bits_per_second)
    start_bytes, start_time = storage_host.read_link_bytes(), time.monotonic()
    received_bytes = [0] * len(downloads)

    def is_measuring():
        return received_bytes[0] < 100e6 and time.monotonic() - start_time < timeout_seconds

    def download_results(index):
        user, day_count = downloads[index]
        query = remove_time_reduction(make_main_job(range(day_count)))
        while is_measuring():
            for buffer in connect_user(user, index).query(query).stream():
                received_bytes[index] += buffer.data.nbytes if is_measuring() else 0
        return 8 * (storage_host.read_link_bytes() - start_bytes) / (time.monotonic() - start_time)

    with ThreadPoolExecutor(len(downloads)) as executor:
        link_rates = list(executor.map(download_results, range(len(downloads))))
    return sum(received_bytes[1:]) / max(received_bytes[0], 1), link_rates[0] / bits_per_second


def test_user_with_small_and_large_queries_gets_one_share_of_storage_link(cluster):
    frequent_user, other_user = add_user(cluster, "frequent-user"), add_user(cluster, "other-user")
    # Queries of 8 days are small.
    downloads = [(other_user, 50)] + [(frequent_user, 8)] * 4 + [(frequent_user, 20)] * 2

    # Only a saturated link is divided. On a busy machine, the processors limit a faster one.
    for bits_per_second in (100e6, 40e6, 20e6, 10e6):
        ratio, utilization = measure_storage_link_shares(cluster, downloads, bits_per_second)
        if IS_SANITIZER_BUILD:
            pytest.skip("the queries completed, but with a sanitizer the link is no bottleneck")
        if utilization > 0.93:
            break

    assert 0.5 < ratio < 2, f"{bits_per_second=}, {utilization=}"


@expect_bug(
    "K23: many small queries get several shares of a very slow link",
    "assert ratio < 2",
    run=os.environ.get("NEARCUT_RUN_KNOWN_BUGS") == "1",
)
def test_user_with_many_one_day_queries_gets_one_share_of_storage_link(cluster):
    downloads = [(add_user(cluster, "scan-user"), 50)] + [(add_user(cluster, "daily-user"), 1)] * 12

    ratio, utilization = measure_storage_link_shares(cluster, downloads, 8e6, timeout_seconds=25)

    assert ratio < 2, f"{utilization=}"


def test_statistics_list_tasks_of_each_copy(cluster):
    query = place_filters(make_main_job(range(10)), cut_index=2, copies=1)

    statistics = run_query(nearcut.connect(cluster.config_path), query).statistics

    assert (
        sum(copy["task_count"] for copy in statistics["copies"])
        == statistics["task_counts_by_cut"][2]
        > 0
    )
    assert all(copy["cpu_seconds"] > 0 for copy in statistics["copies"])
