"""Faults of the leader of etcd."""

from harness.testing.scenarios.checker import assert_no_violations
from harness.testing.scenarios.scenario import parametrize_faults, run_scenario


@parametrize_faults
def test_guarantees_hold_when_etcd_leader_fails(sources, fault):
    assert_no_violations(run_scenario(sources, "etcd_leader", fault))
