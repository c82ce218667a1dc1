"""Faults of a compute node that runs transparent copies."""

from harness.testing.scenarios.checker import assert_no_violations
from harness.testing.scenarios.scenario import parametrize_faults, run_scenario


@parametrize_faults
def test_guarantees_hold_when_copy_fails(sources, fault):
    assert_no_violations(run_scenario(sources, "copy", fault))
