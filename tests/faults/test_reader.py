"""Faults of a storage node that runs tasks."""

import pytest

from harness.disk_faults import create_disk_faults
from harness.testing.scenarios.checker import assert_no_violations
from harness.testing.scenarios.scenario import parametrize_faults, run_scenario


@parametrize_faults
def test_guarantees_hold_when_reader_fails(sources, fault):
    assert_no_violations(run_scenario(sources, "reader", fault))


@pytest.mark.parametrize("mode", ["eio", "blocked"])
def test_guarantees_hold_when_the_disk_of_a_reader_fails(sources, mode):
    with create_disk_faults() as disk_faults:
        violations = run_scenario(
            sources,
            "reader",
            mode,
            lambda _, node: disk_faults.inject_fault(node["data_dir"], mode),
            environment=disk_faults.environment,
        )
    assert_no_violations(violations)
