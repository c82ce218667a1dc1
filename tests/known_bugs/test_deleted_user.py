"""A new user has no rights of a deleted user of the same name."""

import pytest

from harness.cluster import start_cluster
from harness.gateway import add_user
from harness.registered_filters import EXAMPLE_SOURCES, compile_filter

name_reuse = pytest.mark.parametrize("suffix", [""], ids=["same_name"])


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(2, 1) as running_cluster:
        yield running_cluster


@pytest.mark.opt_in
@pytest.mark.xfail(reason="VC4: a new user inherits the filters and jobs of a deleted user")
@name_reuse
def test_new_user_adds_no_version_to_a_filter_of_a_deleted_user(cluster, tmp_path, suffix):
    name = f"author{len(suffix)}"
    source = EXAMPLE_SOURCES["fronts" if suffix else "warm_spell"]
    first_code, second_code = (
        compile_filter(source, tmp_path / "filter.so", option).read_bytes()
        for option in ("-O1", "-O2")
    )
    author = add_user(cluster, name, "--roles", "register")[0]
    assert author.send_request("POST", "/v1/filters", first_code).status == 200
    cluster.run("user", "delete", name)

    new_user = add_user(cluster, name + suffix, "--roles", "register")[0]

    headers = new_user.fetch_write_headers("register")
    assert new_user.send_request("POST", "/v1/filters", second_code, headers).status == 403


@pytest.mark.opt_in
@pytest.mark.xfail(reason="VC4: a new user inherits the filters and jobs of a deleted user")
@name_reuse
def test_new_user_sees_no_job_of_a_deleted_user(cluster, suffix):
    name = dataset = f"reader{len(suffix)}"
    reader = add_user(cluster, name)[0]
    cluster.run("generate", dataset, "--days", 1, "--resolution", 10)
    cluster.run("dataset", "restrict", dataset, name)
    reader.start_query({"dataset": dataset, "variables": ["sst"]}).read_statistics()
    cluster.run("user", "delete", name)

    new_user = add_user(cluster, name + suffix)[0]

    assert new_user.request_json("GET", "/v1/jobs")["jobs"] == []


@pytest.mark.opt_in
@pytest.mark.xfail(reason="VC7: a failed `user delete` changes restrictions")
@pytest.mark.parametrize("should_delete", [True])
def test_failed_deletion_keeps_the_access_of_a_future_user(cluster, should_delete):
    name = dataset = f"future{should_delete:d}"
    cluster.run("generate", dataset, "--days", 1, "--resolution", 10)
    cluster.run("dataset", "restrict", dataset, name)
    if should_delete:
        assert cluster.run("user", "delete", name, check=False).returncode != 0

    assert add_user(cluster, name)[0].send_request("GET", f"/v1/datasets/{dataset}").status == 200
