"""The values of a named input do not depend on the box that it inherits."""

import numpy as np
import pytest
import xarray as xr

from harness.cluster import SAMPLES_DIRECTORY
from harness.testing.analysis import ingest_random_values

GRID_SAMPLES = SAMPLES_DIRECTORY.parent / "grid-samples"
DAYS = np.arange(10, 500) + 0.5
# Latitudes and longitudes. No other grid has the edges or the longitude convention of "main".
GRIDS = {
    "main": (np.arange(-88, 90, 4), np.arange(2, 360, 4)),
    "finer": (np.arange(-89.25, 90, 1.5), np.arange(-179.25, 180, 1.5)),
    "coarser": (np.arange(-85, 90, 10), np.arange(-175, 180, 10)),
}
BOXES = [
    {"lat": (1.9, 22.1), "lon": (41.9, 66.1)},
    {"lat": (-90, -67.9), "lon": (169.9, -165.9)},
    {"lat": (4, 8), "lon": (349.9, 10.1)},
]


@pytest.fixture(scope="module")
def sources(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("areas")
    return {
        name: ingest_random_values(cluster, directory, seed, [0.5, 1.5], lat, lon)
        for seed, (name, (lat, lon)) in enumerate(GRIDS.items())
    }


@pytest.fixture(scope="module")
def daily(cluster, tmp_path_factory):
    return ingest_random_values(cluster, tmp_path_factory.mktemp("days"), 5, DAYS, [0, 4], [0, 4])


def read_joined_values(query, named_input, variable):
    return query.with_inputs(x=named_input).derive("joined", f"x:{variable}").to_xarray().joined


def assert_equals_unbounded_input(query, named_input, variable="sst", expected_input=None):
    """`expected_input` replaces `named_input` as the query that runs without a box."""
    actual = read_joined_values(query, named_input, variable)
    whole = (expected_input or named_input).to_xarray()[variable]
    whole = whole.assign_coords(lon=whole.lon % 360).sortby("lon")
    expected = whole.sel(lat=actual.lat, lon=actual.lon % 360, method="nearest", tolerance=1e-4)
    expected = expected.sel(time=actual.time) if whole.sizes["time"] > 1 else expected

    assert np.isfinite(expected).any()
    np.testing.assert_allclose(actual, expected, rtol=1e-11, atol=1e-11)


@pytest.mark.parametrize("method", ["conservative", "bilinear", "nearest"])
@pytest.mark.parametrize("name", ["finer", "coarser"])
def test_regridded_input_has_whole_outer_cells(sources, name, method):
    main, other = sources["main"], sources[name].select()

    for box in BOXES:
        query = main.select(**box)
        assert_equals_unbounded_input(query, other.regrid(grid=main.dataset, method=method))
        assert_equals_unbounded_input(query.regrid(12), other.regrid(12, method=method))
        assert_equals_unbounded_input(query.regrid(2), other.regrid(2, method=method))


@pytest.mark.parametrize("box", BOXES)
def test_chained_filters_of_an_input_have_their_neighbours(sources, box):
    main, finer = sources["main"], sources["finer"].select()
    query = main.select(**box)

    for named_input, variable in (
        (main.select().gradient(), "sst_gradient"),
        (finer.gradient().regrid(grid=main.dataset), "sst_gradient"),
        (finer.regrid(grid=main.dataset, crop=True).gradient(), "sst_gradient"),
        (finer.regrid(9).regrid(grid=main.dataset, method="bilinear", min_valid_fraction=0), "sst"),
        (finer.stride(lat=2, lon=3).regrid(grid=main.dataset), "sst"),
    ):
        assert_equals_unbounded_input(query, named_input, variable)


def test_own_box_of_an_input_is_not_widened(sources):
    main = sources["main"]
    named_input = sources["finer"].select(**BOXES[0]).regrid(grid=main.dataset)

    assert_equals_unbounded_input(main.select(**BOXES[0]), named_input)


def test_stride_of_an_input_starts_at_the_box_of_the_query(sources):
    main = sources["main"]
    query = main.select(**BOXES[0]).stride(lat=2, lon=3)

    actual = read_joined_values(query, main.select().stride(lat=2, lon=3), "sst")

    np.testing.assert_array_equal(actual, query.to_xarray().sst)


@pytest.mark.parametrize("period", ["month", "season", "8 days"])
def test_resampled_input_has_whole_outer_periods(daily, dataset_name, period):
    means = daily.select().reduce_time(resample=period)
    box = {"time": ("2020-04-10", "2020-10-20")}
    saved = means.save_dataset(dataset_name).select(**box).astype("float64")

    for query in (saved, daily.select(**box).reduce_time(resample=period)):
        for named_input in (
            means,
            means.rolling_mean(3, center=False, min_count=1),
            daily.select().rolling_mean(9, min_count=1).reduce_time(resample=period),
        ):
            assert_equals_unbounded_input(query, named_input, "sst_mean")


@pytest.mark.parametrize(
    "time", [("2020-06-10", "2020-08-20"), "2020-06-10", "2020-01", ("2021-05-01", "")]
)
def test_windows_of_an_input_reach_beyond_the_box(daily, time):
    for center in (True, False):
        named_input = daily.select().rolling_mean(30, center=center, min_count=5)
        assert_equals_unbounded_input(daily.select(time=time), named_input)


@pytest.mark.parametrize("time", [("2020-06-10", "2020-08-20"), ("2020", "2020-03")])
def test_default_baseline_of_an_input_stays_the_period_of_the_query(daily, time):
    def smooth_anomalies(**baseline):
        return daily.select().anomaly(group_by="none", **baseline).rolling_mean(30, min_count=5)

    assert_equals_unbounded_input(
        daily.select(time=time), smooth_anomalies(), "sst_anomaly", smooth_anomalies(baseline=time)
    )


def test_heatwave_of_an_input_may_begin_before_the_box(daily):
    heatwaves = daily.select().marine_heatwave(percentile=50, baseline=("2020-02", "2020-12"))

    for time in ("2021-02-01", ("2021-03-01", "2021-03-03")):
        assert_equals_unbounded_input(daily.select(time=time), heatwaves, "sst_heatwave")


@pytest.mark.skipif(not GRID_SAMPLES.is_dir(), reason="the sample files are absent")
@pytest.mark.parametrize("method", ["conservative", "nearest"])
def test_projected_input_has_whole_outer_cells(cluster, client, dataset_name, method):
    name = "cdr_seaice_conc"
    path = GRID_SAMPLES / "seaice_cdr_v4_north_20211231.nc"
    cluster.run("ingest", dataset_name, path, "--variables", name, "--grid-mapping", "text")
    ice = client.dataset(dataset_name).select(name).astype("float64")
    regular = ice.regrid(0.5).save_dataset(f"{dataset_name}_regular")

    for box in (
        {"lat": (70.2, 80.3), "lon": (170.2, 200.3)},
        {"lat": (76.2, 90), "lon": (-10.3, 20.3)},
        {"lat": (74.2, 78.3)},
    ):
        query = regular.select(**box).astype("float64")
        for target in ({"grid": regular}, {"resolution": 0.5}):
            assert_equals_unbounded_input(query, ice.regrid(method=method, **target), name)


@pytest.mark.skipif(not GRID_SAMPLES.is_dir(), reason="the sample files are absent")
def test_swath_input_has_all_pixels_of_the_outer_cells(cluster, client, dataset_name):
    name = "sea_surface_temperature"
    cluster.run("ingest", dataset_name, GRID_SAMPLES / "l2p_amsr2.nc")
    binned = client.dataset(dataset_name).select(name).astype("float64").regrid(1)
    saved = binned.save_dataset(f"{dataset_name}_binned")
    whole = binned.to_xarray()[name]
    centre = float(whole.lat[whole.count(["time", "lon"]).values.argmax()])

    query = saved.select(lat=(centre - 2.1, centre + 0.1)).astype("float64")

    xr.testing.assert_allclose(
        read_joined_values(query, binned, name), whole.sel(lat=slice(centre - 2.1, centre + 0.1))
    )
