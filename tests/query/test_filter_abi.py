"""Both versions of the filter ABI, and the detection of filters that are not deterministic."""

import contextlib

import numpy as np
import psutil
import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.registered_filters import EXAMPLE_SOURCES, register_filter
from harness.testing.analysis import ingest_random_values
from harness.testing.filter_variants import register_variant

DAYS = np.r_[0:30, 40:70]


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    return ingest_random_values(cluster, directory, 1, DAYS, np.arange(9), np.arange(101))


def test_series_filter_in_cpp_matches_numpy(cluster, source):
    register_filter(cluster, EXAMPLE_SOURCES["peak_day"])
    expected = DAYS[source.values.fillna(0).argmax("time")]

    source.assert_matches(
        source.select().filter("peak_day"),
        peak_day=np.where(source.values.count("time"), expected, np.nan),
    )


def test_members_of_version_2_are_not_read_from_version_1(cluster, source):
    statements = "filter.abi_version = 1; filter.along = 1; filter.input_names = (void*)8"
    record = register_variant(cluster, "first_version", ON_LOAD=statements)

    assert "along" not in record["manifest"]
    source.assert_matches(source.select().filter("first_version"), copy=source.values)


@pytest.mark.parametrize(
    ("statements", "message"),
    [
        ("filter.along = 3", "unknown along"),
        ("filter.along = 1; filter.halo = 1", "needs halo=0"),
        ("filter.keeps_axis = 1", "'keeps_axis' needs 'along'"),
        ('filter.name = "apply"', "reserved"),
    ],
)
def test_contradictory_declaration_is_refused(cluster, statements, message):
    with pytest.raises(RuntimeError, match=message):
        register_variant(cluster, "contradictory", ON_LOAD=statements)


AS_REDUCER = "filter.state_count = 1; filter.merge = filter.finalize = copy_block"


@pytest.mark.parametrize(
    ("name", "macros"),
    [
        ("random_cells", {"VALUE": "rand()"}),
        ("random_state", {"VALUE": "rand()", "ON_LOAD": AS_REDUCER}),
        ("random_series", {"VALUE": "rand()", "ON_LOAD": "filter.along = filter.keeps_axis = 1"}),
        ("unwritten_output", {"ON_BLOCK": "return NULL"}),
    ],
)
def test_filter_that_does_not_repeat_a_block_fails(cluster, source, name, macros):
    register_variant(cluster, name, **macros)

    with pytest.raises(nearcut.FilterError, match=f"'{name}' failed: it is not deterministic"):
        source.select().filter(name).to_xarray()


def test_differing_executions_are_not_joined_into_one_result_segment():
    """Each process of the filter repeats its own values, so only the coordinator can tell."""
    with start_cluster(storage_count=2, compute_count=1) as cluster:
        shape = "64,180,360"
        cluster.run("generate", "sst", "--days", 64, "--resolution", 1, "--segment-shape", shape)
        register_variant(cluster, "process_id", VALUE="getpid()")
        query = nearcut.connect(cluster.config_path).dataset("sst").select("sst")

        def kill_filter_processes():
            for node in cluster.get_nodes("storage", "compute"):
                for child in psutil.Process(node["pid"]).children():
                    with contextlib.suppress(psutil.NoSuchProcess):
                        # A fork server has no limit.
                        if child.rlimit(psutil.RLIMIT_AS)[1] != psutil.RLIM_INFINITY:
                            child.kill()

        def run_interrupted_query():
            """Returns None if every segment was complete before its process was killed."""
            value_by_segment = {}
            try:
                for buffer in query.filter("process_id").stream():
                    if not value_by_segment:
                        kill_filter_processes()
                    value = value_by_segment.setdefault(buffer.segment_id, buffer.data.flat[0])
                    assert (buffer.data == value).all()
            except nearcut.FilterError as error:
                return str(error)

        message = wait_until(run_interrupted_query, "a segment is repeated", timeout_seconds=300)

        assert "two executions of result segment" in message
