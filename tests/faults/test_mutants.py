"""The checker detects the bugs of mutations.cc."""

import pytest

from harness.testing.scenarios.scenario import run_scenario
from harness.testing.scenarios.sync_hooks import MUTANT_BINARY


@pytest.mark.parametrize(
    ("mutation", "expected_guarantees"),
    [
        ("count_partial_twice", {"reference_equality", "bit_identity"}),
        ("drop_buffer", {"exactly_once"}),
        ("omit_second_replica", {"durability"}),
    ],
)
def test_checker_detects_injected_bug(sources, mutation, expected_guarantees):
    violations = run_scenario(
        sources,
        "coordinator",
        "kill",
        settings={"unreadable_timeout_seconds": 1},
        binary=MUTANT_BINARY,
        environment={"NEARCUT_MUTATION": mutation},
    )

    assert expected_guarantees <= violations.keys()
