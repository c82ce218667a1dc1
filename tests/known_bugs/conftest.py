import os

import pytest

from .support import start_small_cluster


def pytest_collection_modifyitems(items):
    if os.environ.get("NEARCUT_RUN_KNOWN_BUGS") == "1":
        return
    for item in items:
        if not item.get_closest_marker("opt_in"):
            continue
        if expected_failure := item.get_closest_marker("xfail"):
            reason = expected_failure.kwargs["reason"]
            item.add_marker(pytest.mark.xfail(run=False, reason=reason), append=False)
        else:
            item.add_marker(pytest.mark.skip(reason="the control of a test that is not run"))


@pytest.fixture
def private_cluster():
    with start_small_cluster() as running_cluster:
        yield running_cluster
