"""A result has the same axes and values when it is saved, and when its file is ingested."""

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.gateway import list_gateway_clients
from harness.testing.detached_jobs import assert_same_result, write_query, write_result
from harness.testing.ingest import assert_ingest_refused
from harness.testing.result_kinds import MEAN, POSITIONS, RESULT_KINDS
from nearcut.xarray_backend import NearcutBackend


def write_output(cluster, path, dataset, filters, **members):
    query = {"dataset": dataset, "variables": ["sst"], "filters": filters} | members
    cluster.run("query", write_query(cluster, query), "-o", path)
    return path


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
@pytest.mark.parametrize("kind", RESULT_KINDS)
def test_ingested_output_has_its_axes(cluster, tiled_dataset, dataset_name, tmp_path, kind, suffix):
    filters, dimensions = RESULT_KINDS[kind]
    path = write_output(cluster, tmp_path / f"result{suffix}", tiled_dataset, filters)

    cluster.run("ingest", dataset_name, path)

    assert set(cluster.run_json("dataset", "show", dataset_name)["axes"]) == set(dimensions)
    expected = xr.load_dataset(path, decode_times=False)
    xr.testing.assert_equal(cluster.query({"dataset": dataset_name}), expected)


@pytest.mark.parametrize("kind", RESULT_KINDS)
def test_saved_result_gives_the_outputs_of_its_query(
    cluster, tiled_dataset, dataset_name, tmp_path, kind
):
    filters, dimensions = RESULT_KINDS[kind]
    query = {"dataset": tiled_dataset, "variables": ["sst"], "filters": filters}
    paths = [write_query(cluster, query), write_query(cluster, {"dataset": dataset_name})]

    cluster.run("query", paths[0], "--save-as", dataset_name)

    assert set(cluster.run_json("dataset", "show", dataset_name)["shape"]) == set(dimensions)
    expected, actual = (write_result(cluster, "query", path) for path in paths)
    assert_same_result(actual, expected, has_attributes=False)
    for suffix in ("csv", "png", "zarr"):
        outputs = [tmp_path / f"{index}.{suffix}" for index in range(2)]
        direct, saved = (
            cluster.run("query", path, "-o", output, check=False)
            for path, output in zip(paths, outputs, strict=True)
        )
        assert saved.returncode == direct.returncode, saved.stderr
    assert (tmp_path / "1.csv").read_text() == (tmp_path / "0.csv").read_text()
    xr.testing.assert_equal(*(xr.load_dataset(tmp_path / f"{index}.zarr") for index in range(2)))


@pytest.mark.parametrize("kind", RESULT_KINDS)
def test_saved_result_is_read_by_index(cluster, client, tiled_dataset, dataset_name, kind):
    filters, dimensions = RESULT_KINDS[kind]
    query = client.query({"dataset": tiled_dataset, "variables": ["sst"], "filters": filters})
    query.save_dataset(dataset_name)
    expected = query.to_xarray()
    urls = {
        NearcutBackend: f"nearcut://{dataset_name}",
        "netcdf4": list_gateway_clients(cluster)[0].get_opendap_url(dataset_name),
    }

    for engine, url in urls.items():
        options = {"client": client} if engine is NearcutBackend else {}
        # OPeNDAP has strides only where the filter `stride` has them.
        for cells in (slice(1, None), slice(None, None, 2 if options else 1)):
            indexers = dict.fromkeys(dimensions, cells)
            with xr.open_dataset(url, engine=engine, **options) as dataset:
                for name, variable in expected.isel(indexers).variables.items():
                    np.testing.assert_array_equal(dataset.isel(indexers)[name], variable, name)


def test_box_selects_along_the_axes_of_a_result(client, tiled_dataset, dataset_name):
    query = client.dataset(tiled_dataset).select("sst").filter("points", **POSITIONS)
    query = query.reduce_time("mean", group_by="calendar_day")
    dataset = query.save_dataset(dataset_name)

    actual = dataset.select(calendar_day=(30, 33), point=1).to_xarray()

    xr.testing.assert_equal(actual, query.to_xarray().sel(calendar_day=slice(30, 33), point=[1]))
    with pytest.raises(nearcut.InvalidQueryError, match="descending order"):
        dataset.select(calendar_day=(33, 2)).explain()
    with pytest.raises(nearcut.InvalidQueryError, match="'month', but the dataset has no such"):
        dataset.select(month=1).explain()


def test_filters_on_a_saved_climatology_equal_those_in_its_chain(
    cluster, tiled_dataset, dataset_name
):
    query = {"dataset": tiled_dataset, "variables": ["sst"], "dtype": "float64"}
    climatology = [{"name": "reduce_time", "group_by": "calendar_day"}]
    filters = [
        {"name": "select_steps", "indices": [3, 30, 31]},
        {"name": "regrid", "resolution": 6},
        {"name": "points", **POSITIONS},
    ]
    path = write_query(cluster, query | {"filters": climatology})
    cluster.run("query", path, "--save-as", dataset_name)

    actual = cluster.query({"dataset": dataset_name, "filters": filters})

    xr.testing.assert_allclose(actual, cluster.query(query | {"filters": climatology + filters}))
    assert actual["day"].values.tolist() == [4, 31, 1]


def test_time_means_become_a_series(cluster, tiled_dataset, dataset_name, tmp_path):
    paths = [
        write_output(cluster, tmp_path / f"{month}.nc", tiled_dataset, [MEAN], box={"time": month})
        for month in ("2020-01", "2020-02")
    ]
    expected = cluster.query(
        {"dataset": tiled_dataset, "variables": ["sst"], "filters": [MEAN | {"resample": "month"}]}
    )

    cluster.run("ingest", dataset_name, paths[0])
    cluster.run("ingest", dataset_name, paths[1], "--append")
    cluster.run("ingest", f"{dataset_name}_both", *paths)

    for name in (dataset_name, f"{dataset_name}_both"):
        assert cluster.query({"dataset": name})["sst_mean"].variable.equals(expected["sst_mean"])
    assert "time" not in cluster.query({"dataset": dataset_name, "version": 1}).dims


def test_append_needs_the_same_points(cluster, tiled_dataset, dataset_name, tmp_path):
    def write_points(name, month, **changes):
        filters = [{"name": "points", **POSITIONS, **changes}]
        return write_output(cluster, tmp_path / name, tiled_dataset, filters, box={"time": month})

    cluster.run("ingest", dataset_name, write_points("january.nc", "2020-01"))
    moved = write_points("moved.nc", "2020-02", lat=[12, 40, 3])

    assert_ingest_refused(cluster, dataset_name, [moved, "--append"], "along axis 'point' differ")
    cluster.run("ingest", dataset_name, write_points("february.nc", "2020-02"), "--append")
    assert dict(cluster.query({"dataset": dataset_name}).sizes).items() >= {"time": 40}.items()
