"""Faults of the gateway that coordinates the scans and serves their clients."""

from harness.testing.scenarios.checker import assert_no_violations
from harness.testing.scenarios.scenario import parametrize_faults, run_scenario


@parametrize_faults
def test_guarantees_hold_when_coordinator_fails(sources, fault):
    assert_no_violations(run_scenario(sources, "coordinator", fault))
