"""The cost of the means of 2,000 regions, in scans of their union."""

import numpy as np

import nearcut
from bench.common import generate_dataset, log_progress, time_runs
from bench.studies.analysis import REGION_EXTENT, draw_regions, make_collection
from harness.cluster import Cluster, JsonObject
from harness.reference import assert_values_match

REGION_COUNT = 2000
# Each dataset has 6.6 GB of `sst`.
DAY_COUNTS_BY_RESOLUTION = {0.1: 512, 0.25: 3200}


def measure_query(cluster: Cluster, query: nearcut.Query) -> np.ndarray:
    """Returns the elapsed seconds and the nodes' CPU seconds of a run."""
    cpu_seconds = []

    def run_query() -> None:
        earlier_seconds = cluster.get_cpu_seconds()
        query.cache(False).to_xarray(progress=False)
        cpu_seconds.append(cluster.get_cpu_seconds() - earlier_seconds)

    return np.array([time_runs(run_query)[0], np.median(cpu_seconds)])


def measure_region_cost(cluster: Cluster, client: nearcut.Client, seed: int) -> JsonObject:
    figures: JsonObject = {}
    for resolution, day_count in DAY_COUNTS_BY_RESOLUTION.items():
        generate_dataset(cluster, day_count, seed, resolution)
        sst = client.dataset("sst").select("sst").astype("float64")
        scan = measure_query(
            cluster, sst.polygon(REGION_EXTENT, long_edges="straight").reduce_space()
        )
        for overlap in (1, 4):
            regions = draw_regions(REGION_COUNT, seed, overlap)
            query = sst.reduce_regions(make_collection(regions), label="name")
            ratios = measure_query(cluster, query) / scan
            means = query.to_xarray(progress=False).sst_mean.values
            for index in range(0, REGION_COUNT, 97):
                expected = sst.polygon(regions[index]).reduce_space().to_xarray(progress=False)
                assert_values_match(means[:, index], expected.sst_mean.values, 310)
            name = f"{resolution} degrees, overlap {overlap}"
            log_progress(f"{name}: {ratios.round(2)} times the scan's {scan.round(3)} s and CPU s")
            figures[name] = {"time_ratio": ratios[0], "cpu_ratio": ratios[1]}
        cluster.run("dataset", "delete", "sst", "--purge", "--yes")
    ratio = max(entry["cpu_ratio"] for entry in figures.values())
    return {"regions": figures, "max_region_scans": ratio}
