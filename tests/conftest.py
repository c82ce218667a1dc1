import uuid

import pytest

from harness.cluster import SAMPLES_DIRECTORY, start_cluster


@pytest.fixture(scope="session")
def cluster():
    """A cluster that tests share. A test that injects faults starts its own."""
    with start_cluster() as running_cluster:
        yield running_cluster
        assert len(running_cluster.get_peak_memory()) == 5, "a node of the shared cluster exited"


@pytest.fixture
def dataset_name():
    return f"dataset_{uuid.uuid4().hex[:12]}"


@pytest.fixture(scope="session")
def samples_directory():
    if not SAMPLES_DIRECTORY.is_dir():
        pytest.skip(f"the sample files are absent: {SAMPLES_DIRECTORY}")
    return SAMPLES_DIRECTORY
