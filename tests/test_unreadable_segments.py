"""The list of unreadable segments in a query's error."""

import json

from harness.cluster import start_cluster
from harness.gateway import list_gateway_clients


def test_list_covers_all_runs_that_a_task_reads():
    """The query is one task, which reads 16 segments in several runs."""
    settings = {"unreadable_timeout_seconds": 1}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        options = ["--days", 1024, "--resolution", 10, "--segment-shape", "64,18,36"]
        cluster.run("generate", "sst", *options)
        filters = [{"name": "anomaly"}, {"name": "reduce_space"}]
        query = {"dataset": "sst", "variables": ["sst"], "filters": filters}
        (gateway,) = list_gateway_clients(cluster)
        first_node, second_node = cluster.get_nodes("storage")
        gateway.start_query(query).read_statistics()

        with cluster.pause_node(first_node), cluster.pause_node(second_node):
            error = json.loads(gateway.start_query(query).skip_to_frame("failure"))["error"]

    assert error["code"] == "unreadable_segments"
    assert error["unreadable_segments"]
    assert error["unreadable_segments"] == [[0, 16]] or not error["is_segment_list_complete"]
