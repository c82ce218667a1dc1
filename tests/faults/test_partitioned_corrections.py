"""A node that rewrites corrected segments cannot reach the holders of the uploaded steps."""

import numpy as np

from harness.cluster import start_cluster
from harness.faults import enter_network_namespace, partition_node
from harness.testing.ingest import assert_dataset_equals, make_source, write_netcdf
from harness.testing.scenarios.scenario import requires_partitions


@requires_partitions
def test_insertion_succeeds_while_a_storage_node_is_cut_from_two_others(tmp_path):
    source, late_days = make_source(range(48)), [5, 22, 41]
    original_path = write_netcdf(source.drop_sel(time=late_days), tmp_path / "original.nc")
    late_path = write_netcdf(source.sel(time=late_days), tmp_path / "late.nc")
    with enter_network_namespace(), start_cluster(4, 1) as cluster:
        cluster.run("ingest", "sst", original_path, "--segment-shape", "4,5,6")
        *peers, node = cluster.get_nodes("storage")

        with partition_node(cluster, node, peers[::2]):
            cluster.run("ingest", "sst", late_path, "--update")

        assert_dataset_equals(cluster, "sst", source)


@requires_partitions
def test_long_rewrite_commits_while_a_storage_node_is_cut_from_the_gateway(tmp_path):
    """The node keeps its lease. Each rewrite outlasts `repair_delay_seconds`, which readmits it."""
    grid = {"lat": np.arange(90.0), "lon": np.arange(180.0)}
    source, correction = (make_source(days, **grid)[["wind"]] for days in (range(64), [63]))
    settings = {"disk_read_bytes_per_second": 700_000, "repair_delay_seconds": 1}
    with enter_network_namespace(), start_cluster(3, 1, settings=settings) as cluster:
        path = write_netcdf(source, tmp_path / "source.nc")
        cluster.run("ingest", "sst", path, "--segment-shape", "64,30,60")

        with partition_node(cluster, cluster.get_nodes("storage")[1], cluster.get_nodes("compute")):
            process = cluster.spawn("ingest", "sst", write_netcdf(correction, path), "--update")
            try:
                stderr = process.communicate(timeout=120)[1]
            finally:
                process.kill()

        assert process.returncode == 0, stderr
        assert_dataset_equals(cluster, "sst", source.isel(time=range(63)), correction)
