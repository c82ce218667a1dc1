"""The checker tells permitted observations of changes from stale ones."""

import pytest

from harness.testing.scenarios.checker import find_violations
from harness.testing.scenarios.history import ChangeRecord, History


@pytest.mark.parametrize(
    ("errors", "observed_state", "expected_guarantees"),
    [
        ([None, None], 1, set()),
        ([None, None], 0, {"freshness"}),
        ([None, "timeout"], 0, {"change_availability"}),
        ([None, "timeout"], 1, {"change_availability"}),
        ([None, "timeout", None], 1, {"change_availability", "freshness"}),
    ],
)
def test_checker_permits_only_states_since_the_last_acknowledged_change(
    errors, observed_state, expected_guarantees
):
    changes = [ChangeRecord("dataset", state, error) for state, error in enumerate(errors)]
    changes[-1].observed_states.append(observed_state)

    assert find_violations(History(changes=changes), None).keys() == expected_guarantees
