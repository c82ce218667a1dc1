import os
import uuid

import pytest

import nearcut
from harness.cluster import SAMPLES_DIRECTORY, exit_reports, running_clusters, start_cluster
from harness.testing.manual import Examples
from harness.testing.small_clusters import start_small_cluster

# These have the longest files. Starting them first shortens the tail of a parallel run.
SLOW_DIRECTORIES = {"catalog", "faults", "scheduling", "storage"}
MAX_EXIT_REPORT_COUNT = 3


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.parent.name not in SLOW_DIRECTORIES)
    if os.environ.get("NEARCUT_RUN_KNOWN_BUGS") == "1":
        return
    for item in items:
        if not item.get_closest_marker("opt_in"):
            continue
        if expected_failure := item.get_closest_marker("xfail"):
            reason = expected_failure.kwargs["reason"]
            item.add_marker(pytest.mark.xfail(run=False, reason=reason), append=False)  # noqa: TID251
        else:
            item.add_marker(pytest.mark.skip(reason="the control of a test that is not run"))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_makereport(call):
    """Adds the logs of exited nodes to the exception, whose message the final summary repeats."""
    if call.excinfo is not None:
        for running_cluster in list(running_clusters):
            running_cluster.record_exits()
        for report in exit_reports[:MAX_EXIT_REPORT_COUNT]:
            call.excinfo.value.add_note(report)
    if call.when == "teardown":
        exit_reports.clear()


@pytest.fixture
def private_cluster():
    with start_small_cluster() as running_cluster:
        yield running_cluster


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


@pytest.fixture(scope="session")
def tiled_dataset(cluster):
    """A synthetic dataset of 40 x 90 x 180 cells in 18 segments. Tests must not change it."""
    cluster.run("generate", "tiled", "--days", 40, "--resolution", 2, "--segment-shape", "16,50,64")
    return "tiled"


@pytest.fixture
def examples(request):
    """The blocks of the manual that the test's mark `examples` names. It must use all of them."""
    examples = Examples(*request.node.get_closest_marker("examples").args)
    yield examples
    assert examples.remaining_blocks == [], "the test did not run these blocks"


@pytest.fixture
def client(cluster):
    with nearcut.connect(cluster.config_path) as connected_client:
        yield connected_client
