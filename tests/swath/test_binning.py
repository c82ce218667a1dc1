import json

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.swaths import read_pixels, write_granule
from harness.testing.ingest import make_source, write_netcdf
from harness.testing.swaths import (
    assert_binned,
    make_binning_query,
    make_numbered_granule,
    select_pixels,
)

CLEAR_SKY = {"name": "mask", "keep": "quality_level >= 4"}
REGRID = {"name": "regrid", "resolution": 2}


def get_seconds(text):
    return (np.datetime64(text) - np.datetime64("1970-01-01")) / np.timedelta64(1, "s")


def test_pixels_are_binned_by_their_own_day(cluster, orbits):
    result = cluster.query(make_binning_query(orbits.name, leading_filters=[CLEAR_SKY]))
    assert result.sst.shape == (2, 90, 180)
    assert result.sst.attrs["units"] == "K"
    assert_binned(result, select_pixels(orbits.pixels, orbits.pixels["quality_level"] >= 4))


@pytest.mark.parametrize(("period", "step_count"), [("hour", 6), ("month", 1), ("all", 1)])
def test_period_sets_the_time_steps(cluster, orbits, period, step_count):
    result = cluster.query(make_binning_query(orbits.name, period=period))
    assert result.sizes["time"] == step_count
    assert_binned(result, orbits.pixels)


@pytest.mark.parametrize("lon", [[150, -140], [-210, -140], [150.3, 220.7], [0, 360], [-30, 100]])
@pytest.mark.parametrize("resolution", [0.1, 2.5])
def test_box_selects_pixels(cluster, orbits, lon, resolution):
    box = {"lon": lon, "lat": [-70.4, 61.3], "time": ["2020-01-01T23:30", "2020-01-02T02:14"]}
    result = cluster.query(make_binning_query(orbits.name, box=box, resolution=resolution))
    pixels = orbits.pixels
    is_inside = (pixels["lon"] - lon[0]) % 360 <= ((lon[1] - lon[0]) % 360 or 360)
    is_inside &= (pixels["lat"] >= -70.4) & (pixels["lat"] <= 61.3)
    is_inside &= pixels["time"] >= get_seconds("2020-01-01T23:30")
    is_inside &= pixels["time"] < get_seconds("2020-01-02T02:15")
    assert_binned(result, select_pixels(pixels, is_inside))


def test_box_changes_no_bit_and_reads_only_its_tiles(cluster, orbits):
    query = make_binning_query(orbits.name) | {"cache": False}
    whole, whole_statistics = cluster.query_with_statistics(query)
    part, statistics = cluster.query_with_statistics(
        query | {"box": {"lat": [10, 50], "lon": [-170, -100]}}
    )
    assert part.sst_count.sum() > 0
    xr.testing.assert_equal(part.sst, whole.sst.sel(lat=part.lat, lon=part.lon))
    assert statistics["selected_bytes"] < whole_statistics["selected_bytes"] / 6


@pytest.mark.parametrize("dtype", ["f4", "f8", "i4"])
def test_pixel_on_an_edge_belongs_to_the_northern_and_eastern_cell(
    cluster, dataset_name, tmp_path, dtype
):
    tenths = np.arange(-900, 901)
    lat, lon = tenths, 2 * tenths[::-1]
    scale = {"scale_factor": 1e-5} if dtype == "i4" else {}
    lat, lon = [(each * 10000 if scale else each / 10).astype(dtype) for each in (lat, lon)]
    track = xr.Dataset(
        {
            "lat": ("time", lat, {"units": "degrees_north"} | scale),
            "lon": ("time", lon, {"units": "degrees_east"} | scale),
            "sst": ("time", tenths.astype("f4")),
        },
        {"time": ("time", tenths + 1000, {"units": "seconds since 2020-01-01"})},
    )
    cluster.run("ingest", dataset_name, write_granule(track, tmp_path / "track.nc"))
    sst = cluster.query(make_binning_query(dataset_name, resolution=0.1)).sst.values[0]
    assert np.isfinite(sst).sum() == len(tenths)
    rows, columns = np.minimum(tenths + 900, 1799), (1800 - 2 * tenths) % 3600
    np.testing.assert_array_equal(sst[rows, columns], tenths)


def test_derived_variable_is_binned(cluster, orbits):
    derive = {"name": "derive", "variable": "product", "expression": "(sst - 273) * lat"}
    result = cluster.query(make_binning_query(orbits.name, "product", [derive]))
    product = (orbits.pixels["sst"] - 273) * orbits.pixels["lat"]
    _, counts = result.product, result.product_count
    assert counts.sum() == np.isfinite(product).sum()
    total = (result.product * counts).sum()
    np.testing.assert_allclose(total, np.nansum(product), rtol=1e-6)


def test_target_may_be_an_uneven_grid(cluster, orbits, dataset_name, tmp_path):
    source = make_source(lat=[-60.0, -41, -7, 3, 50], lon=[100.0, 131, 170, 200, 260])
    edges = ["--cell-edges", "lat=midpoints,lon=midpoints"]
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "grid.nc"), *edges)
    result = cluster.query(make_binning_query(orbits.name, grid=dataset_name))
    assert result.sst.shape == (2, 5, 5)
    assert_binned(result, orbits.pixels, has_all_pixels=False)


@pytest.mark.parametrize(
    "later_filter",
    [
        {"name": "reduce_time", "statistics": ["mean", "std", "count"]},
        {"name": "reduce_space"},
        {"name": "gradient"},
        {"name": "anomaly", "group_by": "none", "baseline": ["2020-01-01", "2020-01-01"]},
        {"name": "regrid", "resolution": 6},
    ],
    ids=lambda each: each["name"],
)
def test_later_filters_see_an_ordinary_grid(cluster, orbits, dataset_name, tmp_path, later_filter):
    binning = {"name": "regrid", "resolution": 2}
    query = {"dataset": orbits.name, "variables": ["sst"], "dtype": "float64"}
    (tmp_path / "query.json").write_text(json.dumps(query | {"filters": [binning]}))
    cluster.run("query", tmp_path / "query.json", "--save-as", dataset_name)
    if later_filter["name"] == "anomaly":
        query["box"] = {"time": ["2020-01-02", "2020-01-02"], "lat": [-90, 90]}
    result = cluster.query(query | {"filters": [binning, later_filter]})
    expected = cluster.query(query | {"dataset": dataset_name, "filters": [later_filter]})
    assert any(np.isfinite(result[name]).any() for name in result if name.startswith("sst"))
    xr.testing.assert_allclose(result, expected, rtol=1e-12)


@pytest.mark.parametrize("placement", ["storage", "compute"])
def test_placement_changes_no_bit(cluster, orbits, placement):
    query = make_binning_query(orbits.name, leading_filters=[CLEAR_SKY])
    expected = cluster.query(query)
    query["filters"][-1]["placement"] = placement
    xr.testing.assert_equal(cluster.query(query), expected)


@pytest.mark.parametrize(
    ("query", "message"),
    [
        ({"filters": [{"name": "reduce_time"}]}, "put 'regrid' before it"),
        ({"filters": [{"name": "regrid", "resolution": 1, "method": "nearest"}]}, "no other"),
        ({"box": {"time": ["2021", "2022"]}}, "overlaps no granule"),
        ({"filters": [{"name": "mask", "keep": "month == 1"}, REGRID]}, "nor such a coordinate"),
        ({"box": {"level": [0, 1]}}, "only time, lat and lon"),
    ],
)
def test_unsuitable_query_is_refused(client, orbits, query, message):
    with pytest.raises(nearcut.NearcutError, match=message):
        client.query(make_binning_query(orbits.name) | query).to_xarray()


def test_times_per_scan_line_and_transposed_variables(cluster, dataset_name, tmp_path):
    granule = make_numbered_granule(2).squeeze("time")
    minutes = (granule.time.item() + granule.sst_dtime[:, 0].values.astype("f8")) / 60
    granule = granule.drop_vars(["sst_dtime", "time"]).drop_attrs(deep=False)
    granule["time"] = ("nj", minutes, {"units": "minutes since 2020-01-01"})
    granule["sst"] = granule.sst.transpose()
    path = write_granule(granule, tmp_path / "granule.nc")
    cluster.run("ingest", dataset_name, path)
    result = cluster.query(make_binning_query(dataset_name))
    assert result.sizes["time"] == 2
    assert_binned(result, read_pixels([path], ["sst"]))
