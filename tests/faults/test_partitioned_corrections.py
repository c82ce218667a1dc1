"""A node that rewrites corrected segments cannot reach the holders of the uploaded steps."""

from ingest_support import assert_dataset_equals, make_source, write_netcdf

from harness.cluster import start_cluster
from harness.faults import enter_network_namespace, partition_node

from .scenario import requires_partitions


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
