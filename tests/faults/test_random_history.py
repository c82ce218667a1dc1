"""The checker of harness/testing/random_history, and the table of promises in README.md."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY_DIRECTORY
from harness.testing.random_history.history import (
    Fault,
    History,
    Operation,
    Outage,
    PendingRead,
    Subject,
    find_violations,
)


@pytest.mark.parametrize(
    ("result", "expected_promises"),
    [
        ("overwritten", {"freshness"}),
        ("acknowledged", set()),
        ("concurrent", set()),
        ("after the pin", {"reference_equality"}),
        ("never written", {"reference_equality"}),
    ],
)
def test_read_must_return_an_acknowledged_or_concurrent_write(result, expected_promises):
    history, subject = History(), Subject("dataset", ["overwritten", "acknowledged"], 1)
    read = PendingRead(history, "query", [subject])
    subject.states.append("concurrent")
    subject.acknowledged_index = 2
    read.pin_versions()
    subject.states.append("after the pin")

    read.record_result(result.__eq__)

    assert find_violations(history, 0).keys() == expected_promises


@pytest.mark.parametrize(
    ("second_state", "expected_promises"), [("first", {"bit_identity"}), ("second", set())]
)
def test_equal_states_must_give_equal_bits(second_state, expected_promises):
    history, subject = History(), Subject("dataset", ["first", "second"])
    for state, digest in [("first", "a"), (second_state, "b")]:
        PendingRead(history, "query", [subject]).record_result(state.__eq__, digest)

    assert find_violations(history, 0).keys() == expected_promises


@pytest.mark.parametrize(
    ("outage", "begin", "expected_promises"),
    [
        (Outage.NODES, 15, {"availability"}),
        (Outage.ETCD_QUORUM, 15, set()),
        (Outage.ETCD_QUORUM, 21, {"availability"}),
        (Outage.ETCD_QUORUM, 4, {"availability"}),
    ],
)
def test_write_may_fail_only_while_etcd_has_no_quorum(outage, begin, expected_promises):
    write = Operation("write", Outage.NODES, begin=10, end=20, error="unavailable")
    history = History([write], faults=[Fault("kill", outage, begin, begin + 5)])

    assert find_violations(history, 0).keys() == expected_promises


def test_command_imports_its_clients():
    command = [sys.executable, "-m", "harness.testing.random_history", "--help"]
    environment = {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "python")}

    output = subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY, env=environment, text=True)

    assert "--topology" in output


def test_table_of_promises_names_existing_tests():
    text = Path(__file__).with_name("README.md").read_text()
    references = re.findall(r"`(\w+/test_\w+\.py)(?:::(\w+))?`", text)

    assert len(references) > 20
    for path, name in references:
        assert f"def {name or 'test_'}" in (REPOSITORY_DIRECTORY / "tests" / path).read_text()
