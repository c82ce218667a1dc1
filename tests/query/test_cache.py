"""Reuse of work between jobs, through each interface."""

import json


def test_each_interface_disables_the_cache(cluster, client, tiled_dataset, tmp_path):
    query = client.dataset(tiled_dataset).select("sst").regrid(resolution=30).reduce_time()
    query_path = tmp_path / "query.json"
    query_path.write_text(json.dumps(query.to_dict()))

    explanation = cluster.run_json("explain", query_path, "--no-cache")

    assert query.cache(False).to_dict()["cache"] is False
    assert query.cache(False).to_xarray().equals(query.to_xarray())
    assert explanation["computation_id"] == query.explain()["computation_id"]
