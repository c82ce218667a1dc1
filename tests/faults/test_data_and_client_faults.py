"""Faults of the catalog, of replica files and of clients, under the workload."""

import contextlib
import json
import os
from pathlib import Path

import pytest
import xarray as xr

import nearcut
from harness.cluster import wait_until
from harness.gateway import list_gateway_clients
from harness.partial_output import wait_until_checkpointed
from harness.reference import assert_bit_identical, assert_matches_reference
from harness.replicas import damage_shards, list_shards
from harness.stream_proxy import start_stream_proxy
from harness.testing.scenarios.checker import assert_no_violations, find_violations
from harness.testing.scenarios.history import QueryRecord, run_recorded_query
from harness.testing.scenarios.workload import make_scan_query, start_workload


def check_workload(workload):
    assert_no_violations(find_violations(workload.history, workload.sources.get_answer))


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("failing_role", ["storage", "compute"])
def test_queries_survive_a_node_failure_while_etcd_has_no_quorum(sources, fault, failing_role):
    with start_workload(sources) as workload:
        cluster = workload.cluster
        with workload.run_clients(), contextlib.ExitStack() as faults:
            for member in cluster.get_nodes("metadata")[1:]:
                if fault == "kill":
                    cluster.kill_node(member)
                else:
                    faults.enter_context(cluster.pause_node(member))
            target_node = workload.run_scans_to_fault_point(
                lambda: cluster.get_nodes(failing_role)[0]
            )
            cluster.kill_node(target_node)
            workload.wait_for_scans()
            workload.read_appended_dataset(gateway_index=1)

            faults.close()
            cluster.start()
            # Writes may fail without a quorum, but must be safe to repeat.
            registration_count = len(workload.history.registrations) + 1
            change_count = len(workload.history.changes) + 1
            ingest_count = len(workload.history.ingests) + 1
            workload.wait_for_ingests(ingest_count + 2)
        del workload.history.ingests[:ingest_count]
        for registration in workload.history.registrations[:registration_count]:
            registration.error = None
        for change in workload.history.changes[:change_count]:
            change.is_error_permitted = True
        workload.record_processes()
    check_workload(workload)


def test_damaged_replicas_are_bypassed_and_repaired(sources):
    with start_workload(sources) as workload, workload.run_clients():
        cluster, node = workload.cluster, workload.cluster.get_nodes("storage")[0]
        paths = [
            Path(node["data_dir"], shard)
            for name in ("tiled", "untiled", "streamed")
            for shard in sorted(list_shards(node, workload.uuids[name]))[::5]
        ]
        contents = {path: path.read_bytes() for path in paths}
        with cluster.pause_node(node):
            damage_shards(paths)
        workload.start_scans()
        workload.wait_for_scans()
        wait_until(
            lambda: all(path.exists() and path.read_bytes() == contents[path] for path in paths),
            "all shards are repaired",
        )
        workload.record_processes()
    check_workload(workload)


def test_query_names_segments_without_a_replica_and_resumes_when_they_return(sources):
    lost_segment_ids = [200, 201, 255]
    with (
        start_workload(sources, {"unreadable_timeout_seconds": 8}) as workload,
        workload.run_clients(),
    ):
        cluster = workload.cluster
        sources.ingest_dataset(cluster, "streamed", "lossy")
        contents = {}
        for segment_id in lost_segment_ids:
            shard = cluster.run_json("dataset", "locate", "lossy", segment_id)["files"][0]
            for node in cluster.get_nodes("storage"):
                if (path := Path(node["data_dir"], shard)).exists():
                    contents[path] = path.read_bytes()
                    os.truncate(path, 10)
        query = make_scan_query("streamed_regrid") | {"dataset": "lossy"}
        workload.start_scans()

        record = run_recorded_query(cluster, QueryRecord("streamed_regrid", query))

        assert isinstance(record.error, nearcut.UnreadableSegmentsError)
        assert record.error.segment_ids == lost_segment_ids
        assert record.error.is_segment_list_complete
        assert "segment 200: time 2020-07-19" in str(record.error)
        assert record.buffers
        for path, content in contents.items():
            path.write_bytes(content)
        workload.history.queries.append(run_recorded_query(cluster, record, gateway_index=1))
        workload.record_processes()
    check_workload(workload)


def test_resume_finishes_the_output_after_client_and_gateway_are_killed(sources, tmp_path):
    query = make_scan_query("streamed_regrid")
    query_path, output_path = tmp_path / "query.json", tmp_path / "output.nc"
    query_path.write_text(json.dumps(query | {"dataset": "download"}))
    with start_workload(sources, {"disk_read_bytes_per_second": 700_000}) as workload:
        cluster = workload.cluster
        sources.ingest_dataset(cluster, "streamed", "download")
        gateway = cluster.get_nodes("compute")[0]
        buffer_count = len(sources.get_answer("streamed_regrid", 1).fault_free_record.buffers)

        with workload.run_clients():
            workload.start_scans()
            with (
                start_stream_proxy(cluster, [("hold", buffer_count // 2)]) as (view, proxy),
                view.spawn("query", query_path, "-o", output_path) as client,
            ):
                try:
                    wait_until(proxy.fault_injected.is_set, "half of the download is complete")
                    wait_until_checkpointed(output_path)
                    job_path = f"/v1/jobs/{proxy.requests[0]['job_id']}"
                    job = list_gateway_clients(cluster)[0].request_json("GET", job_path)
                    assert (job["state"], job["gateway"]) == ("running", gateway["id"])
                finally:
                    client.kill()
            cluster.kill_node(gateway)
            assert not output_path.exists()

            cluster.run("resume", output_path, "--stats", tmp_path / "statistics.json")

        expected = cluster.query(query)
        workload.record_processes([gateway])
    check_workload(workload)
    result = xr.load_dataset(output_path, decode_times=False)
    assert_matches_reference(result, sources.get_answer("streamed_regrid", 1).reference)
    assert_bit_identical(result, expected)
    statistics = json.loads((tmp_path / "statistics.json").read_text())
    assert 0 < statistics["resumed_bytes"] < statistics["result_bytes"]
