"""A gateway reuses the plan of a repeated query only while the catalog gives the same one."""

import pytest

from harness.cluster import start_cluster
from harness.gateway import add_user, list_gateway_clients

QUERY = {"dataset": "sst", "variables": ["sst"]}


@pytest.fixture
def cluster():
    with start_cluster(2, 1) as cluster:
        yield cluster


def generate_days(cluster, day_count):
    cluster.run("generate", "sst", "--days", day_count, "--resolution=10")


def count_result_days(gateway):
    return gateway.start_query(QUERY).read_statistics()["result_bytes"] // (18 * 36 * 4)


def test_repeated_query_sees_each_write(cluster):
    (gateway,) = list_gateway_clients(cluster)
    for day_count in (1, 2, 3):
        generate_days(cluster, day_count)
        assert [count_result_days(gateway) for _ in range(2)] == [day_count] * 2

    cluster.run("dataset", "delete", "sst")

    assert gateway.send_request("POST", "/v1/query", QUERY).status == 404


def test_plan_of_another_user_gives_no_access(cluster):
    (alice,), (bob,) = add_user(cluster, "alice"), add_user(cluster, "bob")
    generate_days(cluster, 1)
    cluster.run("dataset", "restrict", "sst", "alice")

    assert count_result_days(alice) == 1
    assert bob.send_request("POST", "/v1/query", QUERY).status == 403
