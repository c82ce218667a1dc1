"""A reconnected reduction reports its true progress, so clients do not abandon it."""

import pytest

import nearcut
from harness.cluster import start_cluster


@pytest.fixture(scope="module")
def slow_cluster():
    """The mean of spring takes minutes. The last day of winter is another result segment."""
    with start_cluster(arguments=["--threads", 2]) as cluster:
        shape = ["--resolution", 0.5, "--segment-shape", "1,360,720"]
        cluster.run("generate", "scan", "--days", 152, *shape)
        cluster.stop()
        cluster._up_arguments += ["--set", "disk_read_bytes_per_second=35000"]
        cluster.start()
        yield cluster


def make_query(cluster, first_date):
    dataset = nearcut.connect(cluster.config_path).dataset("scan")
    query = dataset.select("sst", time=(first_date, "2020-05"))
    return query.reduce_time(resample="season")


def test_fraction_counts_resumed_segments_once(slow_cluster):
    query = make_query(slow_cluster, "2020-02-29")
    with query.stream() as stream:
        segment_count = stream.read_description().segment_count
        for buffer in stream:
            if complete_segments := buffer.next_cursor.complete_segments:
                break
    complete_count = sum(end - begin for begin, end in complete_segments)
    fractions = []

    def record_fraction(progress):
        fractions.append(progress.completed_fraction)
        if len(fractions) == 6:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        list(query.stream(buffer.cursor, record_fraction))

    assert fractions[-1] < 1.5 * complete_count / segment_count
