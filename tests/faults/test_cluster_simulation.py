"""Runs the deterministic simulation of whole clusters in tests/cluster_simulation."""

import collections
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import NEARCUT_BINARY
from harness.testing.marks import requires_cluster_simulation

SIMULATION_BINARY = NEARCUT_BINARY.with_name("simulate_cluster")
SEED_COUNT = 200
BURST_SEED_COUNT = 40
MAX_MUTATION_SEED_COUNT = 2000

pytestmark = requires_cluster_simulation


def run_seeds(*arguments):
    process = subprocess.run(
        [SIMULATION_BINARY, *map(str, arguments)], capture_output=True, check=False
    )
    assert process.returncode in (0, 1), process.stderr
    return [json.loads(line) for line in process.stdout.splitlines()]


@pytest.fixture(scope="module")
def reports():
    with ThreadPoolExecutor(max(os.cpu_count() // 8, 1)) as executor:
        return [report for (report,) in executor.map(run_seeds, range(SEED_COUNT))]


def test_seeds_have_no_violation(reports):
    assert [report["seed"] for report in reports] == list(range(SEED_COUNT))
    assert {report["seed"]: report["message"] for report in reports if "violation" in report} == {}


def test_seeds_exercise_the_operations_and_faults(reports):
    event_counts = collections.Counter()
    for report in reports:
        event_counts.update(report.get("event_counts", {}))
    operations = ["replace", "append", "delete", "restore", "rotate token", "remove user", "query"]
    faults = ["repeated request", "power loss", "disk blocked", "disk emptied", "etcd rollback"]

    assert {f"{name}: ok" for name in operations} <= event_counts.keys()
    assert {f"fault: {name}" for name in faults} <= event_counts.keys()
    assert {"set replicas: ok", "second removal", "fault: maintenance"} <= event_counts.keys()
    assert {"queued query", "resumed query", "catalog restore"} <= event_counts.keys()
    assert {"partitioned query", "reconnected partitioned query"} <= event_counts.keys()


def test_bursts_of_failures_fail_no_operation_and_lose_no_write():
    with ThreadPoolExecutor(max(os.cpu_count() // 8, 1)) as executor:
        runs = executor.map(lambda seed: run_seeds(seed, "--bursts"), range(BURST_SEED_COUNT))
        reports = [report for (report,) in runs]
    events = ["two nodes", "rack and node", "one of two racks", "destruction", "new node"]
    events += ["change of the replica count"]

    assert {report["seed"]: report["message"] for report in reports if "violation" in report} == {}
    assert {f"burst: {name}" for name in events} <= {
        name for report in reports for name in report["event_counts"]
    }


def test_followers_lose_their_relays_and_follow_them_again():
    def read_log(seed):
        command = [SIMULATION_BINARY, str(seed), "--verbose"]
        return subprocess.run(command, capture_output=True, text=True, check=False).stderr

    logs = map(read_log, range(SEED_COUNT))

    assert any("following the catalog through the relay" in log for log in logs)


def test_seed_replays_exactly_in_another_process(reports):
    assert run_seeds(5, 5, "--verbose") == reports[5:10]
    assert len({report["trace_hash"] for report in reports[5:10]}) == 5


@pytest.mark.parametrize(
    ("mutation", "expected_violation"),
    [
        ("ignore_write_token", "stale read"),
        ("collect_unknown_files", "lost write"),
        ("ignore_emptied_disk", "falsely healthy"),
        ("trust_one_witness", "stale read"),
    ],
)
def test_simulation_finds_injected_bug(mutation, expected_violation):
    def find_violation(seed):
        return run_seeds(seed, mutation)[0].get("violation")

    executor = ThreadPoolExecutor(os.cpu_count())
    try:
        assert expected_violation in executor.map(find_violation, range(MAX_MUTATION_SEED_COUNT))
    finally:
        executor.shutdown(cancel_futures=True)
