"""Concurrent queries with a registered reducer must not restart its process for every task."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.testing.filter_variants import make_query, register_variant
from harness.testing.marks import expect_bug
from harness.testing.small_clusters import generate_dataset, start_small_cluster

pytestmark = pytest.mark.opt_in


def measure_cpu_seconds(memory, concurrent_count):
    """Returns the CPU time of the nodes for 2 queries of 3,600 small segments each."""
    functions = "filter.process = filter.merge = filter.finalize = copy_block"
    with start_small_cluster(3, 1, memory=memory) as cluster:
        generate_dataset(cluster, "sst", 50, 2, "1,15,30")
        register_variant(cluster, "last", ON_LOAD=f"filter.state_count = 1; {functions}")
        initial_seconds = cluster.get_cpu_seconds()
        with ThreadPoolExecutor(concurrent_count) as executor:
            list(
                executor.map(
                    cluster.query,
                    [make_query("last") | {"box": {"lon": [lon, 359]}} for lon in (0, 2)],
                )
            )
        return cluster.get_cpu_seconds() - initial_seconds


@expect_bug("LQ4: the filter pool holds too few idle processes", "assert measure_cpu_seconds(")
def test_small_nodes_reuse_filter_processes():
    assert measure_cpu_seconds("192MiB", 2) < 2 * measure_cpu_seconds("1GiB", 1)
