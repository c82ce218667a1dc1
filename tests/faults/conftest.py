import pytest

from harness.testing.scenarios.workload import Sources


@pytest.fixture(scope="session")
def sources(tmp_path_factory):
    return Sources(tmp_path_factory.mktemp("scanned"), tmp_path_factory.mktemp("appended"))
