"""Chains keep the cells of a polygon, the area of a box, and the neighbours across a seam."""

import netCDF4
import numpy as np
import pytest

from harness.cluster import REPOSITORY_DIRECTORY
from harness.registered_filters import compile_filter
from harness.source_files import write_source_file
from harness.testing.constant_fields import ingest_fields, make_derive, run_chain

TRIANGLE = {
    "name": "polygon",
    "geometry": {"type": "Polygon", "coordinates": [[[0, 0], [19, 0], [0, 19]]]},
}
FILL = make_derive("ice", "where(isnan(ice), 0, ice)")
MEAN = {"name": "reduce_space"}
AREA = {"name": "reduce_space", "statistics": ["area", "sum"]}


@pytest.fixture(scope="module")
def halo_filter(cluster):
    """Adds the valid cells among the two western and the two eastern neighbours."""
    value = "+".join(f"fmax(block->inputs[0][cell + ({step})], 0)" for step in (-2, -1, 1, 2))
    options = ['-DNAME="neighbour_sum"', "-DON_LOAD=filter.halo = 2", f"-DVALUE={value}"]
    source = REPOSITORY_DIRECTORY / "tests/filters/configurable.c"
    library = compile_filter(source, cluster.directory / "neighbour_sum.so", *options)
    cluster.run("filter", "register", library)
    return {"name": "neighbour_sum"}


@pytest.fixture(scope="module")
def ice_dataset(cluster):
    return ingest_fields(cluster, {"ice": (1.0, {})}, time=[0, 1], lat=range(20), lon=range(20))


@pytest.mark.parametrize(
    ("filters", "name", "expected"),
    [
        ([FILL], "ice_mean", 1),
        ([make_derive("one", "1")], "one_count", 210),
        ([{"name": "stride", "lat": 2, "lon": 2}, FILL], "ice_mean", 1),
        ([{"name": "regrid", "resolution": 2}, FILL], "ice_mean", 1),
        ([{"name": "reduce_time", "statistics": ["count"]}], "ice_count_mean", 2),
    ],
)
def test_cells_outside_polygon_stay_missing(cluster, ice_dataset, filters, name, expected):
    reduction = MEAN | {"statistics": ["mean", "count"]}
    result = run_chain(cluster, ice_dataset, TRIANGLE, *filters, reduction)
    np.testing.assert_allclose(result[name], expected)


def test_derive_fills_cells_inside_polygon(cluster, ice_dataset):
    result = run_chain(cluster, ice_dataset, TRIANGLE, {"name": "mask", "keep": "ice > 1"}, FILL)
    assert (result["ice"][0] == 0).sum() == result["ice"][0].count() == 210


def test_registered_filter_fills_no_cell_outside_polygon(cluster, ice_dataset, halo_filter):
    assert run_chain(cluster, ice_dataset, TRIANGLE, halo_filter)["ice_copy"][0].count() == 210


@pytest.fixture(scope="module")
def regional_dataset(cluster):
    lon = np.arange(-6, 36.1, 0.25)
    return ingest_fields(cluster, {"x": (100 + lon**2, {})}, lat=np.arange(8) / 4, lon=lon)


def assert_convention_is_irrelevant(cluster, dataset, stage, name):
    results = [run_chain(cluster, dataset, stage, box={"lon": [w, w + 360]}) for w in (-180, 0)]
    expected, actual = (r[name].assign_coords(lon=r["lon"] % 360).sortby("lon") for r in results)
    np.testing.assert_array_equal(actual["lon"], expected["lon"])
    np.testing.assert_allclose(actual, expected, rtol=1e-11)


@pytest.mark.parametrize("method", ["conservative", "bilinear", "nearest"])
@pytest.mark.parametrize("resolution", [1, 0.125])
def test_regrid_joins_cells_at_seam(cluster, regional_dataset, method, resolution):
    regrid = {"name": "regrid", "resolution": resolution, "method": method}
    assert_convention_is_irrelevant(cluster, regional_dataset, regrid, "x")


def test_gradient_crosses_seam(cluster, regional_dataset):
    assert_convention_is_irrelevant(cluster, regional_dataset, {"name": "gradient"}, "x_gradient")


def test_halo_crosses_seam_but_no_gap(cluster, regional_dataset, halo_filter):
    assert_convention_is_irrelevant(cluster, regional_dataset, halo_filter, "x_copy")


def test_regional_dataset_accepts_any_resolution(cluster, regional_dataset):
    regrid = {"name": "regrid", "resolution": 0.7}
    expected = run_chain(cluster, regional_dataset, AREA)
    result = run_chain(cluster, regional_dataset, regrid, AREA, box={"lon": [0, 360]})
    np.testing.assert_allclose(result["x_sum"], expected["x_sum"], rtol=1e-11)


def test_stride_closes_no_seam_across_gap(cluster, regional_dataset):
    """The box puts the westernmost column last, and the stride drops it."""
    stride = {"name": "stride", "lon": 5}
    expected = run_chain(cluster, regional_dataset, AREA)
    result = run_chain(cluster, regional_dataset, stride, AREA, box={"lon": [-5.8, 354.2]})
    np.testing.assert_allclose(result["x_area"], expected["x_area"], rtol=0.05)


@pytest.fixture(scope="module")
def global_dataset(cluster):
    lat, lon = np.arange(-4, 4, 0.25), np.arange(-180, 180, 0.25)
    values = np.random.default_rng(0).random((lat.size, lon.size))
    return ingest_fields(cluster, {"x": (values, {})}, lat=lat, lon=lon)


@pytest.fixture(scope="module")
def target_dataset(cluster):
    return ingest_fields(cluster, {"x": (1.0, {})}, lat=range(-6, 7, 2), lon=range(0, 360, 2))


def test_nearly_global_box_repeats_no_cell(cluster, global_dataset):
    regrid = {"name": "regrid", "resolution": 1}
    result = run_chain(cluster, global_dataset, regrid, box={"lon": [0.6, 360.3]})
    assert sorted(result["lon"].values % 360) == list(np.arange(360) + 0.5)


@pytest.mark.parametrize(
    ("box", "expected"), [([-170, -165], [190, 192, 194]), ([-3, 3], [0, 2, 358])]
)
def test_crop_keeps_longitudes_of_target(cluster, global_dataset, target_dataset, box, expected):
    regrid = {"name": "regrid", "grid": target_dataset}
    whole, cropped = (
        run_chain(cluster, global_dataset, regrid | {"crop": crop}, box={"lon": box})["x"]
        for crop in (False, True)
    )
    assert cropped["lon"].values.tolist() == expected
    np.testing.assert_array_equal(cropped, whole.sel(lat=cropped["lat"], lon=expected))


@pytest.mark.parametrize("target", ["resolution", "grid", "crop"])
def test_regrid_keeps_area_of_cells_on_box_edges(cluster, global_dataset, target_dataset, target):
    regrid = {"name": "regrid", "grid": target_dataset, "crop": target == "crop"}
    if target == "resolution":
        regrid = {"name": "regrid", "resolution": 1}

    def reduce_box(statistics, *filters):
        box = {"lat": [-1, 3], "lon": [-3, 5]}
        reduction = MEAN | {"statistics": statistics}
        return run_chain(cluster, global_dataset, *filters, reduction, box=box)

    result = reduce_box(["area", "sum", "mean", "count"], regrid)

    for expected in (reduce_box(["area", "sum"]), reduce_box(["mean", "count"], regrid)):
        for name in (name for name in expected.data_vars if name.startswith("x_")):
            np.testing.assert_allclose(result[name], expected[name], rtol=1e-11, err_msg=name)


def test_cyclic_column_with_half_cells_leaves_no_hole(cluster, dataset_name, tmp_path):
    lat, lon = np.arange(-89, 90, 2), np.arange(-180, 181, 2)
    variables = {"x": (np.ones((lat.size, lon.size)), {})}
    path = write_source_file(tmp_path / "cyclic.nc", variables, lat, lon)
    with netCDF4.Dataset(path, "a") as file:
        file.createDimension("bnds", 2)
        bounds = file.createVariable("lon_bnds", "f8", ("lon", "bnds"))
        bounds[:] = np.c_[lon - 1, lon + 1].clip(-180, 180)
        file["lon"].bounds = "lon_bnds"
    cluster.run("ingest", dataset_name, path)

    area = run_chain(cluster, dataset_name, AREA)["x_area"].item()
    assert area == pytest.approx(4 * np.pi * 6371**2)


@pytest.mark.parametrize("box", [[-170.2, -163.7], [-4.2, 4.3]])
@pytest.mark.parametrize("is_cropped", [False, True])
@pytest.mark.parametrize("target", ["resolution", "grid", "crop"])
def test_second_regrid_keeps_box(cluster, global_dataset, target_dataset, box, is_cropped, target):
    """The first target has the other longitude convention, and cells that exceed the box."""
    second = {"grid": global_dataset, "crop": target == "crop"}
    centres = np.arange(-180, 180, 0.25)
    if target == "resolution":
        second, centres = {"resolution": 0.25}, centres + 0.125
    first = {"name": "regrid", "grid": target_dataset, "crop": is_cropped}

    result = run_chain(
        cluster, global_dataset, first, {"name": "regrid"} | second, box={"lon": box}
    )

    margin = 0 if target == "crop" else 0.125
    expected = centres[(centres > box[0] - margin) & (centres < box[1] + margin)]
    valid_lon = result["x"].dropna("lon", how="all")["lon"].values
    np.testing.assert_array_equal(np.sort((valid_lon + 180) % 360 - 180), expected)
    assert target == "grid" or result.sizes["lon"] == expected.size


def test_gradient_reads_no_count_outside_polygon(cluster, ice_dataset):
    count = {"name": "reduce_time", "statistics": ["count"]}
    result = run_chain(cluster, ice_dataset, TRIANGLE, count, {"name": "gradient"})
    assert result["ice_count_gradient"].max() == 0


def test_mean_has_no_correlation_count_outside_polygon(cluster, ice_dataset):
    correlation = {"name": "correlation", "variable": "ice", "other": "twice"}
    filters = [make_derive("twice", "2 * ice"), correlation, MEAN]
    result = run_chain(cluster, ice_dataset, TRIANGLE, *filters)
    np.testing.assert_allclose(result["ice_count_mean"], 2)


@pytest.mark.parametrize("size", [2, 19])
def test_count_after_regrid_covers_the_cells_with_values(cluster, ice_dataset, size):
    geometry = {"type": "Polygon", "coordinates": [[[0, 0], [size, 0], [0, size]]]}
    filters = [
        TRIANGLE | {"geometry": geometry},
        {"name": "regrid", "resolution": 4.5},
        {"name": "reduce_time", "statistics": ["mean", "count"]},
        make_derive("error", "ice_mean / sqrt(ice_count)"),
        MEAN | {"statistics": ["count"]},
    ]
    result = run_chain(cluster, ice_dataset, *filters)
    assert result["ice_count_count"] == result["error_count"] == result["ice_mean_count"] > 0


@pytest.mark.parametrize(
    ("stage", "name"),
    [
        ({"name": "mask", "keep": "ice_count < 9"}, "ice_count"),
        ({"name": "reduce_time"}, "ice_count_mean"),
    ],
)
def test_derive_of_processed_count_fills_no_outside_cell(cluster, ice_dataset, stage, name):
    count = {"name": "reduce_time", "statistics": ["count"], "resample": "month"}
    cloud = make_derive("cloud", f"1 - {name} / 2")
    assert run_chain(cluster, ice_dataset, TRIANGLE, count, stage, cloud)["cloud"].count() == 210


def test_derive_of_stored_count_keeps_border_cells(cluster):
    dataset = ingest_fields(cluster, {"obs_count": (3.0, {})}, lat=range(20), lon=range(20))
    regrid = {"name": "regrid", "resolution": 0.25, "method": "nearest"}
    result = run_chain(cluster, dataset, TRIANGLE, regrid, make_derive("twice", "2 * obs_count"))
    np.testing.assert_array_equal(result["twice"], 2 * result["obs_count"])


def test_crop_omits_gap_of_regional_dataset(cluster, regional_dataset, target_dataset):
    regrid = {"name": "regrid", "grid": target_dataset, "crop": True}
    assert_convention_is_irrelevant(cluster, regional_dataset, regrid, "x")
