"""Faults of the node that combines the most partials."""

from harness.testing.scenarios.checker import assert_no_violations
from harness.testing.scenarios.scenario import parametrize_faults, run_scenario


@parametrize_faults
def test_guarantees_hold_when_combiner_fails(sources, fault):
    assert_no_violations(run_scenario(sources, "combiner", fault))
