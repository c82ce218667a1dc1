"""Who may read and change a saved dataset, how long it stays, and what a user may store."""

import json
import uuid

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.replicas import count_replicas
from harness.testing.catalog_faults import empty_etcd, run_catalog_command
from harness.testing.detached_jobs import add_user_view, write_query
from harness.testing.ingest import assert_dataset_equals, make_source, write_netcdf

CLIMATOLOGY = [{"name": "reduce_time", "group_by": "month"}]
# The result of `sst` over 4 days at 10 degrees.
SUBSET_BYTES = 4 * 18 * 36 * 4


def create_user(cluster, *options):
    name = f"user{uuid.uuid4().hex[:8]}"
    view, gateways = add_user_view(cluster, name, *options)
    view.name, view.gateway = name, gateways[0]
    return view


def save_result(user, input_name, name, *options, filters=(), check=True):
    query = {"dataset": input_name, "variables": ["sst"], "filters": list(filters)}
    return user.run("query", write_query(user, query), "--save-as", name, *options, check=check)


def get_error(user, *arguments):
    process = user.run(*arguments, check=False)
    assert process.returncode != 0
    return process.stderr


def can_read(user, name):
    """Returns the answer on which all routes that show values or metadata agree."""
    requests = [
        ("POST", "/v1/query", {"dataset": name}),
        ("POST", "/v1/query?format=csv", {"dataset": name, "version": 1}),
        ("POST", "/v1/explain", {"dataset": name}),
        ("GET", f"/v1/datasets/{name}?coordinates=true"),
        ("GET", f"/v1/datasets/{name}/segments/0"),
        ("GET", f"/opendap/{name}.dods"),
    ]
    statuses = set()
    for request in requests:
        response = user.gateway.send_request(*request)
        response.read()
        statuses.add(response.status)
    is_listed = name in [dataset["name"] for dataset in user.run_json("dataset", "list")]
    assert statuses == {200 if is_listed else 403}
    return is_listed


def get_usage(user, group, name, *options):
    response = user.run_json("usage", "--by", group, *options)
    rows = [row for row in response["usage"] if row[group] == name]
    return None if response["unreachable_gateways"] or not rows else rows[0]


@pytest.fixture
def source(cluster, dataset_name):
    cluster.run("generate", dataset_name, "--days", 4, "--resolution", 10)
    return dataset_name


def test_only_the_owner_and_grantees_read_a_saved_dataset(cluster, source):
    ada, ben = create_user(cluster), create_user(cluster, "--roles", "read,ingest")
    save_result(ada, source, "mine")
    name = f"{ada.name}.mine"

    assert (can_read(ada, name), can_read(ben, name)) == (True, False)
    assert "restricted" in get_error(ben, "dataset", "grant", name, ben.name)
    assert "unknown user" in get_error(ada, "dataset", "grant", name, "nobody")
    ada.run("dataset", "grant", name, ben.name.upper())
    assert can_read(ben, name)
    for command in (["delete", name], ["grant", name, ben.name], ["revoke", name, ben.name]):
        assert "belongs to user" in get_error(ben, "dataset", *command)
    assert "owns dataset" in get_error(ada, "dataset", "revoke", name, ada.name)
    ada.run("dataset", "revoke", name, ben.name)
    assert (can_read(ada, name), can_read(ben, name)) == (True, False)


def test_access_follows_later_restrictions_of_indirect_inputs(cluster, source):
    ada, ben = create_user(cluster), create_user(cluster)
    first, second = f"{ada.name}.first", f"{ada.name}.second"
    save_result(ada, source, first)
    save_result(ada, first, second, filters=CLIMATOLOGY)

    assert f"computed from dataset '{first}'" in get_error(
        ada, "dataset", "grant", second, ben.name
    )
    for name in (first, second):
        ada.run("dataset", "grant", name, ben.name)
    assert can_read(ben, second)
    cluster.run("dataset", "restrict", source, ada.name)
    assert (can_read(ada, second), can_read(ben, second)) == (True, False)
    cluster.run("dataset", "restrict", source, ben.name)
    assert (can_read(ada, second), can_read(ben, second)) == (False, True)
    assert "restricted" in get_error(ada, "dataset", "refresh", second)
    ada.run("dataset", "delete", first, "--purge")
    assert (can_read(ada, second), can_read(ben, second)) == (False, True)
    ada.run("dataset", "delete", second, "--purge")


def test_replaced_version_of_a_restricted_input_is_not_shared(cluster, source, tiled_dataset):
    ada, ben = create_user(cluster), create_user(cluster)
    name = f"{ada.name}.result"
    cluster.run("dataset", "restrict", source, ada.name)
    save_result(ada, source, name)

    assert "--replace" in save_result(ada, tiled_dataset, name, check=False).stderr
    save_result(ada, tiled_dataset, name, "--replace", filters=CLIMATOLOGY)

    assert f"version 1 of dataset '{name}'" in get_error(ada, "dataset", "grant", name, ben.name)


def test_saved_result_never_replaces_ingested_data(cluster, dataset_name, tmp_path):
    ada = create_user(cluster, "--roles", "read,ingest")
    source = make_source((0, 1))
    ada.run("ingest", dataset_name, write_netcdf(source, tmp_path / "source.nc"))

    for user in (ada, cluster):
        for options in (["--replace"], ["--replace", "--expires", "1s"], []):
            process = save_result(
                user, dataset_name, dataset_name, *options, filters=CLIMATOLOGY, check=False
            )

            assert "is that of ingested data" in process.stderr
    assert_dataset_equals(cluster, dataset_name, source)


@pytest.mark.parametrize("deletion_options", [[], ["--purge"]])
def test_saved_result_never_takes_over_the_access_list_of_ingested_data(
    cluster, dataset_name, tiled_dataset, tmp_path, deletion_options
):
    ada, ben = create_user(cluster, "--roles", "read,ingest"), create_user(cluster)
    ada.run("ingest", dataset_name, write_netcdf(make_source((0, 1)), tmp_path / "source.nc"))
    save_result(ben, dataset_name, "derived")
    ada.run("dataset", "delete", dataset_name, *deletion_options)

    process = save_result(ada, tiled_dataset, dataset_name, filters=CLIMATOLOGY, check=False)

    assert can_read(ben, f"{ben.name}.derived")
    assert "is that of ingested data" in process.stderr


def test_prefix_of_another_user_is_refused(cluster, source):
    ada, ben = create_user(cluster), create_user(cluster, "--roles", "read,ingest")

    assert "reserved for user" in save_result(ben, source, f"{ada.name}.x", check=False).stderr
    save_result(ada, source, source)
    assert cluster.run_json("dataset", "show", source)["provenance"] is None


@pytest.mark.parametrize(
    ("method", "suffix", "body"),
    [
        ("GET", "/versions", None),
        ("DELETE", "", None),
        ("POST", "/restore", {"version": 1}),
        ("PUT", "/tags/paper", {}),
        ("DELETE", "/tags/paper", None),
        ("POST", "/grant", {"users": []}),
        ("POST", "/revoke", {"users": []}),
    ],
)
def test_reader_changes_only_own_saved_datasets(cluster, source, method, suffix, body):
    ada = create_user(cluster)
    save_result(cluster, source, shared_name := f"{source}_shared")
    cluster.run("dataset", "grant", shared_name, ada.name)
    headers = ada.gateway.fetch_write_headers("any")

    for name in (source, shared_name, "absent"):
        response = ada.gateway.send_request(method, f"/v1/datasets/{name}{suffix}", body, headers)

        assert (response.status, b"lacks the role 'ingest'" in response.read()) == (403, True)


def test_transfer_and_user_deletion_move_the_access(cluster, source):
    ada, ben = create_user(cluster), create_user(cluster)
    name = f"{ada.name}.mine"
    save_result(ada, source, name)

    cluster.run("dataset", "transfer", name, ben.name)
    assert (can_read(ada, name), can_read(ben, name)) == (False, True)
    cluster.run("user", "delete", ben.name)
    assert cluster.run_json("dataset", "show", name)["allowed_users"] == ["root"]


def test_provenance_is_shown_and_inherited(cluster, source, tmp_path):
    save_result(cluster, source, f"{source}_a")
    save_result(cluster, f"{source}_a", f"{source}_b", "--expires", "30d", filters=CLIMATOLOGY)

    dataset = cluster.run_json("dataset", "show", f"{source}_b")
    output = cluster.query({"dataset": f"{source}_b"})

    assert dataset["provenance"]["query"]["filters"] == CLIMATOLOGY
    assert dataset["provenance"]["versions"] == {f"dataset/{source}_a": 1}
    assert dataset["expiry_time"] > dataset["commit_time"]
    assert "group_by" in cluster.run("dataset", "show", f"{source}_b").stdout
    entries = map(json.loads, output.attrs["nearcut_source_queries"].splitlines())
    assert [entry["query"]["dataset"] for entry in entries] == [source, f"{source}_a"]


def test_only_a_refresh_changes_the_steps_of_a_saved_dataset(cluster, dataset_name, tmp_path):
    cluster.run("ingest", dataset_name, write_netcdf(make_source((0, 1)), tmp_path / "old.nc"))
    save_result(cluster, dataset_name, name := f"{dataset_name}_saved")
    path = write_netcdf(make_source((2,)), tmp_path / "new.nc")

    for command in (
        ["ingest", name, path, "--append"],
        ["dataset", "remove-steps", name, "--time", "2020-01-01"],
    ):
        assert "is a saved result" in get_error(cluster, *command)
    assert "no saved result" in get_error(cluster, "dataset", "refresh", dataset_name)


def test_python_grants_revokes_and_reads_the_usage(cluster, client, source):
    ada = create_user(cluster)
    dataset = client.dataset(source).select("sst").save_dataset(f"{source}_saved")

    assert dataset.grant_access(ada.name) == ["root", ada.name]
    assert can_read(ada, dataset.name)
    assert dataset.revoke_access(ada.name) == ["root"]
    assert not dataset.refresh()["is_changed"]
    rows = {row["dataset"]: row for row in client.get_usage(by="dataset")}
    assert rows[dataset.name]["stored_bytes"] == SUBSET_BYTES
    with pytest.raises(nearcut.InvalidQueryError, match="kept by month"):
        client.get_usage(time="2027-01-01")


def test_quota_refuses_a_job_before_it_runs(cluster, source):
    ada = create_user(cluster, "--max-stored-bytes", 2 * SUBSET_BYTES - 1)
    query_path = write_query(ada, {"dataset": source, "variables": ["sst"]})
    save_result(ada, source, "first")

    for options in (["--save-as", "second"], ["--detach"]):
        assert "quota max_stored_bytes=20.2 KiB" in get_error(ada, "query", query_path, *options)
    assert len(ada.run_json("job", "list")["jobs"]) <= 1
    save_result(ada, source, "first", "--replace")
    ada.run("dataset", "delete", f"{ada.name}.first")
    save_result(ada, source, "second")
    assert "--purge" in save_result(ada, source, "second", "--replace", check=False).stderr
    ada.run("dataset", "delete", f"{ada.name}.first", "--purge")
    cluster.run("user", "update", ada.name, "--max-stored-bytes", "1MiB")
    save_result(ada, source, "third")
    usage = wait_until(lambda: get_usage(ada, "user", ada.name), "all gateways answer")
    assert (usage["stored_bytes"], usage["max_stored_bytes"]) == (2 * SUBSET_BYTES, 1 << 20)


def test_concurrent_jobs_do_not_exceed_the_quota(cluster, source):
    ada = create_user(cluster, "--max-stored-bytes", 2 * SUBSET_BYTES)
    path = write_query(ada, {"dataset": source, "variables": ["sst"]})

    processes = [ada.spawn("query", path, "--save-as", f"copy{index}") for index in range(6)]

    errors = [process.communicate()[1] for process in processes]
    assert sum(process.returncode == 0 for process in processes) == 2
    assert sum("exceeds the quota" in error for error in errors) == 4


def test_quota_applies_to_ingests_only_if_it_is_set(cluster, dataset_name, tmp_path):
    ada = create_user(cluster, "--roles", "ingest")
    ada.run("ingest", dataset_name, write_netcdf(make_source((0, 1)), tmp_path / "old.nc"))
    assert ada.run_json("usage")["usage"][0]["max_stored_bytes"] is None
    cluster.run("user", "update", ada.name, "--max-stored-bytes", 0)

    path = write_netcdf(make_source((2,)), tmp_path / "new.nc")

    assert f"of user '{ada.name}'" in get_error(cluster, "ingest", dataset_name, path, "--append")
    ada.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-01")


def test_expiry_frees_the_files_unless_the_version_has_a_tag():
    with start_cluster(settings={"garbage_collection_interval_seconds": 1}) as cluster:
        cluster.run("generate", "sst", "--days", 4, "--resolution", 10)
        save_result(cluster, "sst", "tagged", "--expires", "1h")
        cluster.run("dataset", "tag", "tagged", "paper")
        shards = set(count_replicas(cluster.get_nodes("storage")))

        save_result(cluster, "sst", "brief", "--expires", "1s")

        wait_until(
            lambda: set(count_replicas(cluster.get_nodes("storage"))) == shards,
            "its files are gone",
        )
        assert [dataset["name"] for dataset in cluster.run_json("dataset", "list")] == [
            "sst",
            "tagged",
        ]
        assert cluster.run_json("dataset", "show", "tagged")["expiry_time"] is None


def test_usage_and_saved_datasets_survive_crashes_and_a_catalog_restore(tmp_path):
    with start_cluster(settings={"user_stored_bytes": "1GiB"}) as cluster:
        cluster.run("generate", "sst", "--days", 4, "--resolution", 10)
        ada, ben = create_user(cluster), create_user(cluster)
        save_result(ada, "sst", "mine")
        for gateway in list_gateway_clients(cluster):
            gateway.start_query({"dataset": "sst", "variables": ["sst"]}).read_statistics()

        def get_root_usage():
            usage = get_usage(cluster, "user", "root")
            return usage and usage["query_count"] >= 2 and usage

        usage = wait_until(get_root_usage, "both queries are counted")
        assert (usage["query_count"], usage["selected_bytes"]) == (2, SUBSET_BYTES)
        assert usage["delivered_bytes"] == 2 * SUBSET_BYTES
        assert usage["read_bytes"] > 0
        assert [row["user"] for row in ben.run_json("usage")["usage"]] == [ben.name]
        assert ben.run_json("usage")["usage"][0]["max_stored_bytes"] == 1 << 30
        assert cluster.run_json("usage", "--time", "1999:2001-06")["usage"][0]["read_bytes"] == 0

        run_catalog_command(cluster, "backup", tmp_path / "backup")
        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        cluster.start()
        assert wait_until(get_root_usage, "all gateways answer") == usage
        empty_etcd(cluster)
        run_catalog_command(cluster, "restore", tmp_path / "backup")
        cluster.start()

        assert wait_until(get_root_usage, "all gateways answer") == usage
        assert (can_read(ada, f"{ada.name}.mine"), can_read(ben, f"{ada.name}.mine")) == (
            True,
            False,
        )
