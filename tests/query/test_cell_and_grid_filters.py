"""Compares the per-cell, selection and interpolation filters with NumPy and xarray."""

import numpy as np
import pytest
import xarray as xr

from harness.reference import assert_bit_identical, assert_values_match, read_field
from harness.source_files import write_random_series, write_source_file

DATASET = "cell_filters"
LAT = np.arange(-88.5, 90, 3)
LON = np.arange(1.5, 360, 3)


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    """The decoded values of a global dataset with many small segments."""
    paths = write_random_series(tmp_path_factory.mktemp(DATASET), 5, LAT, LON, 2, 6)
    cluster.run("ingest", DATASET, *paths, "--segment-shape", "5,17,47")
    names = ["sst", "wind", "quality_level"]
    field = read_field(paths, names, {"variables": names})
    variables = {name: (("time", "lat", "lon"), field.variables[name]) for name in names}
    return xr.Dataset(variables, {"lat": LAT, "lon": LON})


def run_filters(cluster, variables, filters, dataset=DATASET, **box):
    """Also checks that running the filters on compute nodes gives the same bits."""
    query = {"dataset": dataset, "variables": variables, "box": box, "dtype": "float64"}
    storage_result, compute_result = (
        cluster.query({**query, "filters": [{**step, "placement": host} for step in filters]})
        for host in ("storage", "compute")
    )
    assert_bit_identical(compute_result, storage_result)
    return storage_result


def assert_close(actual, expected):
    assert np.isfinite(expected).any()
    assert_values_match(np.asarray(actual, np.float64), np.asarray(expected), 0)


def ingest_plane(cluster, directory, name, values, lat, lon):
    variables = {"value": (np.broadcast_to(np.float32(values), (len(lat), len(lon))), {})}
    cluster.run("ingest", name, write_source_file(directory / f"{name}.nc", variables, lat, lon))


@pytest.mark.parametrize(
    "expression",
    [
        "hypot(sst - 273.15, wind) ** 1.5 / 3",
        "where(quality_level >= 3, log10(wind), exp(-wind)) * cos(radians(sst))",
        "quality_level * 7 // 2 % -3",
        "(sst > 290) & (wind < 8)",
    ],
)
def test_derive_matches_numpy(cluster, source, expression):
    step = {"name": "derive", "variable": "result", "expression": expression, "units": "1"}

    result = run_filters(cluster, ["result"], [step])

    operands = {name: source[name].values for name in source if name in expression}
    is_valid = np.isfinite(list(operands.values())).all(axis=0)
    assert_close(result.result, np.where(is_valid, eval(expression, vars(np), operands), np.nan))
    assert not set(result) & set(source)


def test_derived_variable_can_feed_a_mask_without_being_an_output(cluster, source):
    filters = [
        {"name": "derive", "variable": "stress", "expression": "wind ** 2", "output": False},
        {"name": "mask", "keep": "stress > 50"},
    ]

    result = run_filters(cluster, ["sst"], filters)

    assert_close(result.sst, source.sst.where(source.wind**2 > 50))
    assert "stress" not in result


def test_convert_units_applies_the_offset_to_means_but_not_deviations(cluster, source):
    filters = [
        {"name": "reduce_time", "statistics": ["mean", "std", "count"]},
        {"name": "convert_units", "units": "degF"},
    ]

    result = run_filters(cluster, ["sst"], filters)

    fahrenheit = np.ma.masked_invalid(source.sst.values * 1.8 - 459.67)
    assert_close(result.sst_mean, fahrenheit.mean(axis=0).filled(np.nan))
    assert_close(result.sst_std, fahrenheit.std(axis=0).filled(np.nan))
    assert_close(result.sst_count, fahrenheit.count(axis=0))
    assert result.sst_mean.units == "degF"


@pytest.mark.parametrize("lon", [[0, 360], [100, 250]])
def test_gradient_matches_numpy_across_segments_and_the_seam(cluster, source, lon):
    result = run_filters(cluster, ["sst"], [{"name": "gradient", "outputs": "both"}], lon=lon)

    sst = source.sst.sel(lon=slice(*lon)).values
    meridional, zonal = np.gradient(sst, axis=(1, 2))
    if lon == [0, 360]:
        zonal = (np.roll(sst, -1, axis=2) - np.roll(sst, 1, axis=2)) / 2
    per_cell = np.hypot(meridional, zonal / np.cos(np.radians(LAT))[:, None])
    assert_close(
        result.sst_gradient, np.where(np.isnan(sst), np.nan, per_cell / np.radians(3) / 6371)
    )
    assert_close(result.sst, sst)


@pytest.mark.parametrize("lon", [[0, 360], [100, 250]])
def test_gradient_components_need_only_their_own_neighbours(cluster, source, lon):
    step = {"name": "gradient", "outputs": "components"}

    result = run_filters(cluster, ["sst"], [step], lon=lon)

    sst = source.sst.sel(lon=slice(*lon)).values
    north, east = np.gradient(sst, axis=(1, 2))
    if lon == [0, 360]:
        east = (np.roll(sst, -1, axis=2) - np.roll(sst, 1, axis=2)) / 2
    scale = np.where(np.isnan(sst), np.nan, 1 / np.radians(3) / 6371)
    assert_close(result.sst_gradient_east, east * scale / np.cos(np.radians(LAT))[:, None])
    assert_close(result.sst_gradient_north, north * scale)
    assert not {"sst", "sst_gradient"} & set(result)


def test_components_of_a_variable_that_is_no_output_only_feed_later_filters(cluster, source):
    filters = [
        {"name": "gradient", "variables": ["sst"], "outputs": "components"},
        {
            "name": "derive",
            "variable": "shear",
            "expression": "sst_gradient_east - sst_gradient_north",
        },
    ]

    result = run_filters(cluster, ["shear"], filters)

    assert {name for name in result if name.startswith("s")} == {"shear"}


def test_stride_matches_slicing(cluster, source):
    step = {"name": "stride", "time": 4, "lat": 7, "lon": 11}

    result = run_filters(cluster, ["sst", "quality_level"], [step], lat=[-50, 90])
    reduced = run_filters(cluster, ["sst"], [step, {"name": "reduce_time"}], lat=[-50, 90])

    expected = source.sel(lat=slice(-50, 90)).thin(time=4, lat=7, lon=11)
    for name in ("sst", "quality_level", "lat", "lon"):
        assert_close(result[name], expected[name])
    assert_close(reduced.sst_mean, expected.sst.mean("time"))


@pytest.mark.parametrize("resolution", [1.6, 7.2])
@pytest.mark.parametrize("method", ["bilinear", "nearest"])
def test_interpolation_matches_xarray(cluster, source, method, resolution):
    step = {"name": "regrid", "method": method, "resolution": resolution}

    result = run_filters(cluster, ["sst"], [step])

    copies = [source.sst.assign_coords(lon=LON + shift) for shift in (-360, 0, 360)]
    cyclic = xr.concat(copies, "lon")
    if method == "bilinear":
        expected = cyclic.interp(lat=result.lat, lon=result.lon)
    else:
        expected = cyclic.sel(lat=result.lat + 1e-9, lon=result.lon + 1e-9, method="nearest")
    assert_close(result.sst, expected)


@pytest.mark.parametrize("method", ["conservative", "bilinear", "nearest"])
def test_grid_of_another_dataset_in_the_other_longitude_convention(
    cluster, source, dataset_name, tmp_path, method
):
    lat, lon = np.arange(-87.5, 90, 5), np.arange(-177.5, 180, 5)
    ingest_plane(cluster, tmp_path, dataset_name, 0, lat, lon)
    step = {"name": "regrid", "method": method}

    for box in ({}, {"lat": [-20, 40], "lon": [125, -75]}):
        result = run_filters(cluster, ["sst"], [{**step, "grid": dataset_name}], **box)

        regular = run_filters(cluster, ["sst"], [{**step, "resolution": 5}], **box).sst
        regular["lon"] = (regular.lon + 180) % 360 - 180
        assert_close(result.sst, regular.reindex(lat=lat, lon=lon))


def test_p13_target_cells_outside_the_source_are_missing(cluster, dataset_name, tmp_path):
    ingest_plane(cluster, tmp_path, dataset_name, 290, [0, 1], np.arange(0.5, 10))
    ingest_plane(cluster, tmp_path, f"{dataset_name}_grid", 0, [0, 1], [5, 15])
    step = {"name": "regrid", "grid": f"{dataset_name}_grid"}

    for method in ("conservative", "bilinear", "nearest"):
        result = run_filters(cluster, ["value"], [{**step, "method": method}], dataset_name)

        assert_close(result.value[0, 0], [290, np.nan])


@pytest.mark.parametrize(
    ("lon", "expected"), [([45, 135, 225, 315], [2.5, 2]), ([45, 135, 225], [np.nan, 2])]
)
def test_p14_bilinear_wraps_only_on_a_global_grid(cluster, dataset_name, tmp_path, lon, expected):
    ingest_plane(cluster, tmp_path, dataset_name, 1 + np.arange(len(lon)), [0, 1], lon)
    ingest_plane(cluster, tmp_path, f"{dataset_name}_grid", 0, [0, 1], [0, 135])
    step = {"name": "regrid", "method": "bilinear", "grid": f"{dataset_name}_grid"}

    assert_close(run_filters(cluster, ["value"], [step], dataset_name).value[0, 0], expected)


def test_cf_flags_by_name_on_a_ghrsst_file(cluster, dataset_name, samples_directory):
    path = samples_directory / "ghrsst_l3s_daily" / "srs-2.nc"
    cluster.run("ingest", dataset_name, path)
    keep = "flag(quality_level, 'low_quality') and not flag(l2p_flags, 'land')"

    result = run_filters(cluster, ["l2p_flags"], [{"name": "mask", "keep": keep}], dataset_name)

    file = xr.load_dataset(path, decode_timedelta=False).sortby("lat")
    expected = file.l2p_flags.where((file.quality_level == 3) & (file.l2p_flags // 2 % 2 == 0))
    assert expected.count() < file.l2p_flags.count()
    assert_close(result.l2p_flags, expected)


def test_levels_selects_the_nearest_depths(cluster, dataset_name, samples_directory):
    path = samples_directory / "atlantic_profiles.nc"
    cluster.run("ingest", dataset_name, path)
    step = {"name": "levels", "values": [1000, 0, 203], "method": "nearest"}

    result = run_filters(cluster, ["salinity"], [step], dataset_name, lon=[320, 359])

    salinity = xr.load_dataset(path).salinity.sortby("lat").sel(lon=slice(320, 359))
    expected = salinity.sel(depth=[0, 203, 1000], method="nearest")
    assert_close(result.level, expected.depth)
    assert_close(result.salinity.squeeze(), expected)
