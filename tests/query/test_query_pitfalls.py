"""Queries that must give the number that the scientist meant, or be refused with the remedy."""

import uuid

import netCDF4
import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.reference import assert_matches_reference, compute_reference
from harness.source_files import write_source_file

MONTH_EDGES = np.arange("2019-01", "2022-02", dtype="M8[M]").astype("M8[D]")
MONTH_EDGE_DAYS = (MONTH_EDGES - np.datetime64("2020-01-01")).astype(float)
NOISY_LONGITUDES = {
    "arange": np.arange(-179.95, 180, 0.1),
    "product": -180 + 0.1 * (np.arange(3600) + 0.5),
    "float32": np.linspace(-179.95, 179.95, 3600, dtype="f4"),
    "widened": np.linspace(-179.95, 179.95, 3600, dtype="f4").astype("f8"),
}


@pytest.fixture
def ingest(cluster, client, tmp_path):
    """Ingests variables given as (values, attributes), with values broadcast to the grid."""

    def ingest_variables(lat=(0.5,), lon=(0.5,), time=(0,), bounds=None, attributes=None, **arrays):
        name = f"pitfall_{uuid.uuid4().hex[:12]}"
        shape = (len(time), len(lat), len(lon))
        variables = {
            key: (np.broadcast_to(values, shape), metadata)
            for key, (values, metadata) in arrays.items()
        }
        path = write_source_file(tmp_path / f"{name}.nc", variables, lat, lon, time)
        with netCDF4.Dataset(path, "a") as file:
            file.setncatts(attributes or {})
            if bounds is not None:
                file.createDimension("bnds", 2)
                file.createVariable("time_bnds", "f8", ("time", "bnds"))[:] = bounds
                file["time"].bounds = "time_bnds"
        cluster.run("ingest", name, path, "--segment-shape", "16,512,512")
        return client.dataset(name)

    return ingest_variables


@pytest.fixture
def ingest_sample(cluster, client, samples_directory, dataset_name):
    def ingest_file(file_name):
        cluster.run("ingest", dataset_name, samples_directory / file_name)
        return client.dataset(dataset_name)

    return ingest_file


def make_series(values, **attributes):
    return np.asarray(values, float).reshape(-1, 1, 1), {"units": "K"} | attributes


def get_values(query, name):
    return query.to_xarray(decode_timedelta=False)[name].values.ravel()


def assert_values(query, name, expected):
    np.testing.assert_allclose(get_values(query, name), np.asarray(expected, float), rtol=1e-6)


def assert_refused(query, pattern):
    with pytest.raises(nearcut.InvalidQueryError, match=pattern):
        query.explain()


@pytest.mark.parametrize("arithmetic", NOISY_LONGITUDES)
def test_p21_rounding_noise_does_not_fill_cloudy_cells(ingest, arithmetic):
    values = np.where(np.arange(3600) // 5 % 2 == 0, 290, np.nan)
    lat = np.arange(0.05, 0.5, 0.1)
    dataset = ingest(lat=lat, lon=NOISY_LONGITUDES[arithmetic], sst=(values, {}))

    for options in ({}, {"min_valid_fraction": 1}):
        assert_values(dataset.select().regrid(0.5, **options), "sst", [290, np.nan] * 360)
    for method in ("conservative", "bilinear", "nearest"):
        assert_values(dataset.select().regrid(0.1, method=method), "sst", np.tile(values, 5))
    assert get_values(dataset.select(lat=0.05, lon=(179.05, -179.05)), "sst").size == 20


@pytest.mark.parametrize("arithmetic", NOISY_LONGITUDES)
def test_rounding_noise_does_not_decide_a_fraction_at_its_threshold(ingest, arithmetic):
    values = np.where(np.arange(3600) % 2 == 0, 290, np.nan)
    lat = np.linspace(60.05, 60.95, 10).astype(NOISY_LONGITUDES[arithmetic].dtype)
    box = ingest(lat=lat, lon=NOISY_LONGITUDES[arithmetic], sst=(values, {})).select()

    for method in ("conservative", "bilinear"):
        for fraction, expected in ((0.5, 290), (0.502, np.nan)):
            query = box.regrid(0.2, method=method, min_valid_fraction=fraction)
            assert_values(query, "sst", [expected] * 9000)
    assert_values(box.regrid(0.5, min_valid_fraction=0.6), "sst", [290, np.nan] * 720)
    assert_values(box.regrid(0.5, min_valid_fraction=0.4), "sst", [290] * 1440)


@pytest.mark.parametrize("stored_type", ["f4", "f8"])
def test_p22_rounding_noise_does_not_change_selections(ingest, stored_type):
    lat = np.float32(-89.95) + np.float32(0.1) * np.arange(1800, dtype="f4")
    dataset = ingest(lat=lat.astype(stored_type), row=(np.arange(1800.0)[:, None], {}))
    ring = [[0, 0.05], [1, 0.05], [1, 0.95], [0, 0.95]]
    edges = np.arange(10) / 10

    for query in (
        dataset.select(lat=(0.05, 0.95)),
        dataset.select().polygon({"type": "Polygon", "coordinates": [ring]}),
        dataset.select().points(lat=edges, lon=[0.5] * 10),
    ):
        assert_values(query, "row", range(900, 910))


def test_p23_no_target_cell_lies_outside_the_box(ingest):
    lat, lon = np.arange(-60, 61) / 10, np.arange(-1800, 1800) / 10
    dataset = ingest(lat=lat, lon=lon, sst=(np.float32(1), {}))
    target = ingest(lat=np.arange(-5.75, 6, 0.5), lon=np.arange(0.25, 360, 0.5), sst=(1.0, {}))
    box = dataset.select(lat=(-5, 5), lon=(-170, -120))

    for query in (
        box.regrid(0.5),
        box.regrid(0.5, method="nearest"),
        box.stride(lat=2, lon=2).regrid(0.5),
        box.regrid(3).regrid(0.5),
        box.regrid(grid=target.name, crop=True),
        dataset.select(lat=(5, -5), lon=(160, -150)).regrid(0.5),
    ):
        assert query.to_xarray()["sst"].shape == (1, 20, 100)
    assert box.regrid(grid=target.name).to_xarray()["sst"].count() == 20 * 100
    equator = dataset.select(lat=0, lon=(0, 360)).regrid(0.05).to_xarray()
    assert equator["sst"].shape == (1, 2, 7200)
    assert equator["lon"][0] == pytest.approx(0.025)


def test_p24_masking_sea_ice_keeps_the_open_ocean(ingest_sample):
    sst = ingest_sample("oisst_l4_20050101.nc").select("analysed_sst")

    for keep in (
        "not (sea_ice_fraction > 0.15)",
        "isnan(sea_ice_fraction) or sea_ice_fraction <= 0.15",
    ):
        assert sst.mask(keep).to_xarray()["analysed_sst"].count() == 562_068


def test_no_flag_is_set_in_a_missing_cell(ingest):
    attributes = {
        "_FillValue": np.int8(-1),
        "flag_masks": np.int8([1, 2]),
        "flag_meanings": "land ice",
    }
    dataset = ingest(lon=range(3), sst=(1.0, {}), flags=(np.int8([1, 2, -1]), attributes))

    assert_values(dataset.select("sst").mask("flag(flags, 'ice')"), "sst", [np.nan, 1, np.nan])
    assert_values(dataset.select("sst").mask("not flag(flags, 'ice')"), "sst", [1, np.nan, 1])


def generate_condition(generator, depth):
    if depth > 0 and generator.random() < 0.7:
        form = generator.choice(["({} and {})", "({} and {})", "({} or {})", "not ({})"])
        return form.format(*(generate_condition(generator, depth - 1) for _ in range(2)))
    operands = ["level", "level", "level", "ice", "ice", "wind", "level & 2", "level + wind"]
    operand = generator.choice(
        [*operands, "where(ice > 1, wind, level)", "(level or wind)", "(ice and level)"]
    )
    if generator.random() < 0.15:
        return f"isnan({operand})"
    return (
        f"{operand} {generator.choice(['<', '<=', '>', '>=', '==', '!='])} {generator.integers(5)}"
    )


def test_skipped_chunks_and_bit_planes_agree_with_nan_operands(
    cluster, client, dataset_name, tmp_path
):
    """Each chunk of each operand is wholly missing, constant, narrow in range or mixed."""
    generator = np.random.default_rng(14)
    shape, block_shape = (4, 32, 192), (2, 8, 64)

    def draw_per_block(choices):
        return np.kron(generator.choice(choices, (2, 4, 3)), np.ones(block_shape))

    def generate_operand(dtype, fill_value, **attributes):
        values = draw_per_block(5) + generator.integers(0, draw_per_block([1, 2, 5]))
        is_missing = generator.random(shape) < draw_per_block([0, 0.3, 1])
        return np.where(is_missing, fill_value, values % 6).astype(dtype), {
            "_FillValue": dtype(fill_value)
        } | attributes

    variables = {
        "sst": (generator.random(shape), {}),
        "level": generate_operand(np.int8, -128),
        "ice": generate_operand(np.uint8, 3, scale_factor=0.5),
        "wind": generate_operand(np.float32, np.nan),
    }
    path = write_source_file(tmp_path / "in.nc", variables, range(32), range(192), range(4))
    cluster.run("ingest", dataset_name, path, "--segment-shape", "2,8,64")
    chains = [["ice > 0 and not level == 3", "level >= 2"]]
    chains += [[generate_condition(generator, 2) for _ in range(1 + n % 2)] for n in range(120)]

    for conditions in chains:
        filters = [{"name": "mask", "keep": keep} for keep in conditions]
        query = {"dataset": dataset_name, "variables": ["sst"], "filters": filters}
        print(conditions)
        assert_matches_reference(client.query(query).to_xarray(), compute_reference([path], query))


def test_p25_flags_are_averaged_only_on_request(client, tiled_dataset):
    dataset = client.dataset(tiled_dataset)
    box, keep = dataset.select(lat=(0, 8), lon=(0, 8)), "quality_level >= 4"

    assert_refused(box.regrid(4).mask(keep), "put 'mask' before 'regrid'")
    assert_refused(box.rolling_mean(3).mask(keep), "put 'mask' before 'rolling_mean'")
    assert_refused(box.reduce_time().mask(keep), "put 'mask' before 'reduce_time'")
    assert_refused(
        box.reduce_time("mean", "max").mask("quality_level_mean > 4"), "put 'mask' before"
    )
    assert_refused(box.regrid(4).derive("is_clear", keep), "put 'derive' before 'regrid'")
    box.regrid(4, method="nearest").mask(keep).explain()
    box.reduce_time("mean", "max").mask("quality_level_max >= 4").explain()
    box.derive("clear_fraction", keep).regrid(4).mask("clear_fraction > 0.5").explain()
    assert "quality_level_mean" not in box.regrid(4).reduce_time().to_xarray()
    assert "quality_level_max" in box.reduce_time("max").to_xarray()
    assert "quality_level_mean" in dataset.select("quality_level").reduce_time().to_xarray()


def test_integer_quantities_are_not_flags(ingest):
    dataset = ingest(
        lon=(0.5, 1.5),
        elevation=(np.int16([-30, -10]), {"units": "m"}),
        nobs=(np.int8([1, 2]), {}),
        l2p_flags=(np.int16(4), {}),
    )

    result = dataset.select().regrid(2).mask("elevation < 0").to_xarray()

    assert result["nobs"].item() == 1.5
    assert "l2p_flags" not in result


def test_directions_are_averaged_only_as_components(ingest):
    direction = make_series([350, 10], units="degree", standard_name="wind_from_direction")
    dataset = ingest(time=range(2), direction=direction)

    assert_refused(dataset.select().reduce_time(), "sine and cosine")
    north = dataset.select("north").derive("north", "cos(radians(direction))")
    assert_values(north.reduce_time(), "north_mean", [np.cos(np.radians(10))])


def test_p26_absent_steps_count_towards_the_valid_fraction(ingest):
    days = np.r_[121:154, 182:213]  # May, 1 and 2 June, and July.
    dataset = ingest(time=days, sst=make_series(np.ones(days.size)))

    def assert_means(time, expected, **options):
        query = dataset.select(time=time).reduce_time(min_valid_fraction=0.9, **options)
        assert_values(query, "sst_mean", expected)

    for options in ({"resample": "month"}, {"group_by": "month", "weights": "duration"}):
        assert_means(None, [1, np.nan, 1], **options)
    assert_means("2020-06", [np.nan])
    assert_means(None, [np.nan])
    assert_means(None, [np.nan, np.nan], resample="season")
    assert_means(("2020-05-20", "2020-06-02"), [1, 1], resample="month")


@pytest.mark.parametrize("label_offset", [0, 14, 27])
def test_absent_months_count_towards_the_valid_fraction(ingest, label_offset):
    days = np.delete(MONTH_EDGE_DAYS[:-1], [11, 12, 35]) + label_offset
    series = ingest(time=days, sst=make_series(np.ones(days.size))).select()

    for fraction, expected in ((11 / 12, 1), (0.92, np.nan)):
        query = series.reduce_time(resample="year", min_valid_fraction=fraction)
        assert_values(query, "sst_mean", [expected] * 3)


def test_p26_rolling_window_counts_absent_steps(ingest):
    generator = np.random.default_rng(26)
    values = np.where(generator.random(300) < 0.8, generator.random(300), np.nan)
    values[100:128] = np.nan
    steps = np.flatnonzero(~np.isnan(values))
    series = ingest(time=steps / 4, sst=make_series(values[steps])).select()

    for window, center, min_count in ((5, True, 5), (4, True, 1), (7, False, 2), (40, True, 1)):
        rolling = xr.DataArray(values, dims="time").rolling(
            time=window, center=center, min_periods=min_count
        )
        query = series.rolling_mean(window, center=center, min_count=min_count)
        assert_values(query, "sst", rolling.mean()[steps])
    assert_values(series.reduce_time("sum", weights="duration"), "sst_sum", [np.nansum(values) / 4])


@pytest.mark.parametrize(
    "days",
    [
        pytest.param(np.r_[0:366:8, 366:731:8], id="8_day_composites"),
        pytest.param((MONTH_EDGE_DAYS[:, None] + [0, 10, 20]).ravel(), id="dekads"),
        pytest.param(np.arange(60) + 0.5 + 0.1 * np.sin(np.arange(60) ** 2), id="overpass_times"),
        pytest.param(np.array([0, 3, 10, 11.5, 40, 57]), id="irregular"),
    ],
)
def test_uneven_steps_are_not_gaps(ingest, days):
    series = ingest(time=days, sst=make_series(np.ones(days.size))).select()

    assert_values(series.reduce_time(min_valid_fraction=1), "sst_mean", [1])
    assert np.isnan(get_values(series.rolling_mean(3), "sst")).sum() == 2


def test_p27_time_noise_changes_no_period_or_selection(ingest):
    dataset = ingest(time=np.arange(29, 33) - 40e-6 / 86400, sst=make_series([1, 3, 20, 40]))

    assert_values(dataset.select().reduce_time(resample="month"), "sst_mean", [2, 30])
    assert_values(dataset.select().anomaly(), "sst_anomaly", [-1, 1, -10, 10])
    assert_values(dataset.select(time="2020-02"), "sst", [20, 40])


def test_p29_box_selects_steps_by_the_midpoint_of_their_bounds(cluster, ingest):
    bounds = np.c_[MONTH_EDGE_DAYS[:-1], MONTH_EDGE_DAYS[1:]]
    at_start, at_end = (
        ingest(time=labels, bounds=bounds, sst=make_series(range(36))) for labels in bounds.T
    )

    for dataset in (at_start, at_end):
        assert_values(dataset.select(time="2020"), "sst", range(12, 24))
        assert_values(
            dataset.select(time="2021").anomaly(baseline="2019"), "sst_anomaly", [24] * 12
        )
        assert_refused(dataset.select(time="2022"), "empty selection")
    assert_values(at_start.select(time="2020-01-01"), "sst", [12])
    labels = ("2020-01-01T00:00:00", "2020-03-01T00:00:00")
    assert_values(at_end.select(time=labels), "sst", [11, 12, 13])
    assert_values(at_start.select(time=labels).anomaly(baseline="2019"), "sst_anomaly", [12] * 3)
    assert_values(
        at_start.select(time="2020").difference(f"{at_end.name}:sst"), "sst_difference", [0] * 12
    )


def test_p41_units_as_people_spell_them(ingest):
    dataset = ingest(
        a=make_series(20, units="degrees Celsius"),
        b=make_series(20, units="degrees C"),
        c=make_series(293.15, units="degrees K"),
        old=make_series(35.5, units="1e-3", standard_name="sea_water_salinity"),
        new=make_series(35, units="1", standard_name="sea_water_practical_salinity"),
    )

    for name in "abc":
        assert_values(dataset.select(name).convert_units("K"), name, [293.15])
    assert_values(dataset.select("old").difference("new"), "old_difference", [0.5])


def test_p42_temperature_differences_get_no_offset(ingest):
    differences = {
        "sses_bias": {},
        "anom": {},
        "sstAnom": {"standard_name": "sea_surface_temperature"},
        "analysis_error": {},
        "dt_analysis": {"long_name": "deviation from last SST analysis"},
        "a": {"standard_name": "sea_water_temperature standard_error"},
        "b": {"cell_methods": "time: range"},
        "c": {"units_metadata": "temperature: difference"},
    }
    temperatures = {
        "sst": {},
        "d": {"long_name": "bias-corrected SST of the extended range forecast"},
        "anomaly_source": {"units_metadata": "temperature: on_scale"},
    }
    variables = differences | temperatures | {"e": {"long_name": "SST after bias correction"}}
    # Only `units_metadata` makes 2 K an absolute temperature.
    variables["cold_sst"] = {"standard_name": "sea_surface_temperature"}
    values = {name: 300 if name in ("sst", "d", "e") else 2 for name in variables}
    dataset = ingest(**{name: make_series(values[name], **variables[name]) for name in variables})

    result = dataset.select(*differences, *temperatures).convert_units("degC").to_xarray()
    for name in differences | temperatures:
        expected = 2 if name in differences else values[name] - 273.15
        assert result[name].item() == pytest.approx(expected), name
    for name in ("e", "cold_sst"):
        query = dataset.select(name).convert_units("degC")
        assert_refused(query, "set 'difference' to true or false")
    assert_values(dataset.select("e").convert_units("degC", difference=False), "e", [26.85])
    for expression, expected in (
        ("sst - sses_bias", 24.85),
        ("(sst + d) / 2", 26.85),
        ("abs(sst - d) + anom", 2),
    ):
        query = dataset.select("x").derive("x", expression, units="K")
        assert_values(query.convert_units("degC"), "x", [expected])
    sst = dataset.select("sst")
    assert_values(sst.difference("sses_bias").convert_units("degC"), "sst_difference", [24.85])
    assert_refused(
        sst.reduce_time("sum", weights="duration").convert_units("degC day"), "must precede the sum"
    )
    degree_days = dataset.select("anom").reduce_time("sum", weights="duration")
    assert_values(degree_days.convert_units("degC day"), "anom_sum", [2])
    spread = sst.reduce_time("std", "var").to_xarray()
    assert (
        spread["sst_std"].units_metadata
        == spread["sst_var"].units_metadata
        == "temperature: difference"
    )


def test_p43_baseline_must_lie_within_the_data(ingest_sample):
    series = ingest_sample("ostia_monthly.nc").select()

    for baseline in ((1991, 2020), (2007, 2011), ("2006-03", "2009")):
        assert_refused(series.anomaly(baseline=baseline), "extent is time 2006-04.* to 2010-09")
    for baseline in ((2006, 2010), ("2006-04-01", "2010-09-30"), (None, 2008)):
        series.anomaly(baseline=baseline).explain()


def test_p44_regrid_conserves_sea_ice_extent(ingest_sample):
    ice = ingest_sample("glorys_sea_ice.zarr").select().mask("siconc >= 0.15")
    expected = ice.reduce_space("area", "sum").to_xarray()

    assert expected["siconc_area"].item() == pytest.approx(2.48e6, rel=0.005)
    for name in ("siconc_area", "siconc_sum"):
        assert get_values(ice.regrid(1).reduce_space("area", "sum"), name) == pytest.approx(
            expected[name].values, rel=1e-4
        )
    assert_refused(ice.regrid(1).reduce_time().reduce_space("area"), "remove 'regrid'")


def test_partly_missing_cells_do_not_count_whole_after_a_time_reduction(ingest):
    values = np.array([290, 290, 290, np.nan])
    box = ingest(lat=(0.5, 1.5), lon=np.arange(4) + 0.5, time=(0, 1), sst=(values, {})).select()
    area = get_values(box.reduce_time().reduce_space("area"), "sst_mean_area")

    for statistic in ("area", "sum"):
        assert_refused(box.regrid(2).reduce_time().reduce_space(statistic), "remove 'regrid'")
    assert_values(box.reduce_time().regrid(2).reduce_space("area"), "sst_mean_area", area)
    whole_cells = box.regrid(2, min_valid_fraction=1).reduce_time()
    assert_values(whole_cells.reduce_space("area"), "sst_mean_area", area * 2 / 3)
    assert_values(box.regrid(2).reduce_time().reduce_space("mean"), "sst_mean_mean", [290])


@pytest.mark.parametrize("axes", [["lat", "lon"], ["lat"], ["lon"]])
def test_regrid_conserves_integrals_at_coasts_and_box_edges(client, tiled_dataset, axes):
    box = client.dataset(tiled_dataset).select(
        "sst", time="2020-01-02", lat=(-33, 47), lon=(101, -63)
    )
    regridded = box.astype("float64").regrid(15)
    expected = box.astype("float64").reduce_space("area", "sum").to_xarray()

    result = regridded.reduce_space("area", "sum", "mean", axes=axes).to_xarray()

    for name in ("sst_area", "sst_sum"):
        assert result[name].sum().item() == pytest.approx(expected[name].item(), rel=1e-11)
    assert_values(regridded.reduce_space(axes=axes), "sst_mean", result["sst_mean"].values.ravel())


def test_p45_clouds_do_not_end_a_heatwave(ingest):
    values = np.full((731, 1, 8), 290.0)
    values[500:560] = 295
    values[500:560][np.random.default_rng(45).random((60, 1, 8)).argsort(axis=0) < 30] = np.nan
    values[[600, 601, 602, 640, 641]], values[603:640] = 295, np.nan
    dataset = ingest(time=range(731), lon=range(8), sst=(values, {}))

    query = dataset.select(time=2021).marine_heatwave(baseline=2020).reduce_time("sum")

    assert_values(query, "sst_heatwave_sum", [30] * 8)


def test_p47_outputs_keep_the_provenance_of_their_sources(ingest):
    provenance = {"license": "CC BY 4.0", "references": "Müller (2020)", "product_version": "2.1"}
    dataset = ingest(
        sst=make_series(1), attributes=provenance | {"title": "SST", "geospatial_lat_max": 90.0}
    )
    other = ingest(sst=make_series(2), attributes={"license": "CC0"})

    attributes = dataset.select().regrid(1).reduce_time().to_xarray().attrs

    assert (provenance | {"source_title": "SST"}).items() <= attributes.items()
    assert "geospatial_lat_max" not in attributes
    assert dataset.select().difference(f"{other.name}:sst").to_xarray().license == "CC BY 4.0\nCC0"


def test_misspelled_variable_lists_the_valid_ones(client, tiled_dataset):
    masked = client.dataset(tiled_dataset).select("sts").mask("quality_level >= 4")

    for query in (masked, masked.regrid(4).reduce_time(), masked.marine_heatwave()):
        assert_refused(query, "unknown variable 'sts'.*valid variables: sst, quality_level")


def test_derive_copies_a_variable_of_another_dataset(ingest):
    dataset, other = ingest(sst=make_series(1)), ingest(wind=make_series(7))
    reference = f"{other.name}:wind"

    assert_values(dataset.select("copy").derive("copy", reference), "copy", [7])
    assert_values(
        dataset.select("copy").mask(f"{reference} > 6").derive("copy", reference), "copy", [7]
    )
