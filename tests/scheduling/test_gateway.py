"""Explanations, statistics, cursors, plan distribution, and whole files for curl."""

import csv
import json
import subprocess
from pathlib import Path

import pytest
import xarray as xr

from harness.cluster import start_cluster
from harness.gateway import ResultStream, list_gateway_clients
from harness.replicas import list_shards

MAIN_JOB = {
    "dataset": "gateway",
    "variables": ["sst"],
    "filters": [
        {"name": "mask", "keep": "quality_level >= 4"},
        {"name": "regrid", "resolution": 5},
        {"name": "reduce_time", "statistics": ["mean"]},
    ],
}
CELL_COUNT = 40 * 180 * 360


def generate_dataset(cluster):
    cluster.run("generate", "gateway", "--days=40", "--resolution=1", "--segment-shape=8,90,90")


@pytest.fixture(scope="session")
def gateway(cluster):
    generate_dataset(cluster)
    return list_gateway_clients(cluster)[0]


def run_curl(gateway, query, format_name, output_path):
    arguments = ["--silent", "--fail-with-body", "--noproxy", "*", "--dump-header", "-"]
    arguments += ["--oauth2-bearer", gateway.token, "--data", json.dumps(query), "-o", output_path]
    url = f"{gateway.url}/v1/query?format={format_name}"
    return subprocess.run(["curl", *arguments, url], capture_output=True, text=True, check=False)


def make_cursor(gateway, query):
    """Returns the cursor of a client that has received only the description."""
    plan = gateway.request_json("POST", "/v1/explain", query)
    return {
        "version": 1,
        "computation_id": plan["computation_id"],
        "pinned_versions": {"dataset/gateway": plan["dataset_version"]},
        "complete_segments": [],
        "partial_segments": [],
        "result_bytes": 0,
    }


def test_explanation_matches_statistics(cluster, gateway):
    plan = gateway.request_json("POST", "/v1/explain", MAIN_JOB)
    _, statistics = cluster.query_with_statistics(MAIN_JOB)

    assert plan["selected_bytes"] == statistics["selected_bytes"] == 3 * CELL_COUNT
    assert plan["segment_count"] == statistics["segment_count"] == 5 * 2 * 4
    assert plan["result_bytes"] == statistics["result_bytes"] == 36 * 72 * 4
    assert plan["fits_in_memory"]
    assert plan["bottleneck"] == max(plan["resources"], key=lambda entry: entry["seconds"])["name"]
    assert [stage["name"] for stage in plan["stages"]] == [
        "decode",
        "mask",
        "regrid",
        "reduce_time",
    ]
    job = cluster.run_json("job", "show", statistics["job_id"])
    assert (job["state"], job["query"]) == ("completed", MAIN_JOB)
    assert job["statistics"]["stages"] == statistics["stages"]
    for estimate, actual in zip(plan["stages"], statistics["stages"], strict=True):
        assert actual["input_bytes"] >= estimate["input_bytes"] > 0
        assert actual["busy_seconds"] > 0
    assert "reduce_time" in cluster.run("job", "show", statistics["job_id"]).stdout


def test_explanation_and_statistics_show_manual_placement(gateway):
    mask, regrid, reduce_time = MAIN_JOB["filters"]
    filters = [{**mask, "placement": "storage"}, {**regrid, "placement": "compute"}, reduce_time]
    query = {**MAIN_JOB, "filters": filters}

    plan = gateway.request_json("POST", "/v1/explain", query)
    statistics = gateway.start_query(query).read_statistics()

    for report in (plan, statistics):
        placements = [stage["placement"] for stage in report["stages"]]
        assert placements == ["storage", "storage", "compute", "compute"]


@pytest.mark.usefixtures("gateway")
def test_explain_command_prints_plan_or_cause(cluster):
    text = cluster.run("explain", "--dataset=gateway", "--regrid=5", "--time-mean").stdout
    assert "lat 36, lon 72" in text and "Bottleneck" in text

    failure = cluster.run("explain", "--dataset=absent", check=False)
    assert failure.returncode != 0 and "absent" in failure.stderr


def test_workers_fetch_long_query_text(cluster, gateway):
    padded_mask = {"name": "mask", "keep": "quality_level >= 4" + " " * 900}
    long_query = {**MAIN_JOB, "filters": [padded_mask] * 5 + MAIN_JOB["filters"]}

    xr.testing.assert_equal(cluster.query(long_query), cluster.query(MAIN_JOB))


def test_cursor_of_other_query_is_refused(gateway):
    request = {"query": {**MAIN_JOB, "dtype": "float64"}, "cursor": make_cursor(gateway, MAIN_JOB)}

    with pytest.raises(RuntimeError, match="belongs to another computation"):
        ResultStream(gateway.send_request("POST", "/v1/query", request)).read_statistics()


def test_curl_fetches_netcdf_csv_and_png(cluster, gateway, tmp_path):
    expected = cluster.query(MAIN_JOB)

    for format_name in ("netcdf", "csv", "PNG"):
        path = tmp_path / format_name
        process = run_curl(gateway, MAIN_JOB, format_name, path)
        assert process.returncode == 0, path.read_text()
        assert f"Content-Length: {path.stat().st_size}\n" in process.stdout

    xr.testing.assert_equal(xr.load_dataset(tmp_path / "netcdf", decode_times=False), expected)
    rows = csv.DictReader((tmp_path / "csv").read_text().splitlines())
    values = [float(row["sst_mean"] or "nan") for row in rows]
    assert values == pytest.approx(expected["sst_mean"].values.ravel(), nan_ok=True)
    assert (tmp_path / "PNG").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize(
    ("format_name", "message"),
    [("csv", "above the limit of 4"), ("zarr", "valid formats: netcdf, csv, png"), ("png", "PNG")],
)
def test_curl_fails_for_result_that_format_cannot_hold(gateway, tmp_path, format_name, message):
    process = run_curl(gateway, {"dataset": "gateway"}, format_name, tmp_path / "output")

    assert process.returncode != 0
    assert message in json.loads((tmp_path / "output").read_text())["error"]["message"]


def test_query_that_can_never_fit_is_refused_with_both_numbers():
    with start_cluster(storage_count=2, compute_count=1, memory="64MiB") as cluster:
        cluster.run("generate", "gateway", "--days=1", "--resolution=10")
        query = {"dataset": "gateway", "filters": [{"name": "regrid", "resolution": 0.01}]}

        with pytest.raises(RuntimeError, match=r"never fit.*required_bytes=\d+.*limit_bytes=\d+"):
            cluster.query(query)


def test_other_gateway_resumes_query_without_etcd():
    with start_cluster(storage_count=2) as cluster:
        generate_dataset(cluster)
        first, second = list_gateway_clients(cluster)
        request = {"query": MAIN_JOB, "job_id": "resumed", "cursor": make_cursor(first, MAIN_JOB)}
        for node in cluster.get_nodes("metadata"):
            cluster.kill_node(node)
        cluster.kill_node(cluster.get_nodes("compute")[0])

        stream = ResultStream(second.send_request("POST", "/v1/query", request))

        assert stream.read_statistics()["result_bytes"] == 36 * 72 * 4


def test_failure_lists_every_unreadable_segment_with_coordinates():
    settings = {"unreadable_timeout_seconds": 1}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        generate_dataset(cluster)
        for node in cluster.get_nodes("storage"):
            for shard in list_shards(node):
                if shard.name.endswith(".1.2"):
                    Path(node["data_dir"], shard).unlink()

        stream = list_gateway_clients(cluster)[0].start_query(MAIN_JOB)

        error = json.loads(stream.skip_to_frame("failure"))["error"]
        assert error["code"] == "unreadable_segments"
        assert error["unreadable_segments"] == [[index, index + 1] for index in range(6, 40, 8)]
        assert error["is_segment_list_complete"]
        assert "(ids 6, 14, 22, 30, 38); segment 6: time 2020-01-01" in error["message"]
        assert "lat 0.5 to 89.5" in error["message"]


@pytest.mark.parametrize(
    "target", ["query?Format=csv", "query?format=csv&version=7", "explain?%ff"]
)
def test_unknown_url_parameter_is_refused(gateway, target):
    response = gateway.send_request("POST", f"/v1/{target}", MAIN_JOB)
    assert response.status == 400 and b"unknown URL parameter" in response.read()
