import os

import pytest

from .support import start_small_cluster


def pytest_collection_modifyitems(items):
    if os.environ.get("NEARCUT_RUN_KNOWN_BUGS") == "1":
        return
    for item in items:
        if item.get_closest_marker("opt_in"):
            reason = item.get_closest_marker("xfail").kwargs["reason"]
            item.add_marker(pytest.mark.xfail(run=False, reason=reason), append=False)


@pytest.fixture
def private_cluster():
    with start_small_cluster() as running_cluster:
        yield running_cluster
