"""Ordinary inputs that resemble those which are refused or corrected keep their results."""

import netCDF4
import numpy as np
import pytest

import nearcut
from harness.source_files import write_source_file
from harness.testing.constant_fields import ingest_fields, make_derive, run_chain

KELVIN = {"units": "K"}
TO_CELSIUS = {"name": "convert_units", "units": "degC"}


def subtract_correction(cluster, name, conversion):
    observed = ingest_fields(cluster, {"sst": (300.0, KELVIN)})
    model = ingest_fields(cluster, {name: (0.5, KELVIN)})
    correction = make_derive("sst", f"sst - {model}:{name}")
    return run_chain(cluster, observed, conversion, correction)["sst"]


@pytest.mark.parametrize(
    ("name", "parameters"), [("cool_skin", {}), ("sses_bias", {"difference": False})]
)
def test_correction_of_second_dataset_gets_no_offset(cluster, name, parameters):
    try:
        corrected = subtract_correction(cluster, name, TO_CELSIUS | parameters)
    except nearcut.InvalidQueryError:
        return
    np.testing.assert_allclose(corrected, 26.35)


def test_correction_of_second_dataset_control(cluster):
    conversion = TO_CELSIUS | {"variables": ["sst"]}
    np.testing.assert_allclose(subtract_correction(cluster, "cool_skin", conversion), 26.35)


def read_analysis_dates(cluster, dataset_name, path, standard_name):
    write_source_file(path, {"sst": (np.full((2, 1, 1), 300.0), KELVIN)}, [0], [0], [0, 1])
    with netCDF4.Dataset(path, "a") as file:
        file["time"].standard_name = standard_name
        variable = file.createVariable("processing_time", "f8", ("time",))
        variable.setncatts({"units": "days since 2024-05-05", "long_name": "time of processing"})
        variable[:] = [0, 1]
    cluster.run("ingest", dataset_name, path)
    return run_chain(cluster, dataset_name)["time"].values.astype("M8[D]").astype(str).tolist()


def test_processing_time_does_not_date_an_analysis(cluster, dataset_name, tmp_path):
    dates = read_analysis_dates(cluster, dataset_name, tmp_path / "a.nc", "forecast_reference_time")
    assert dates == ["2020-01-01", "2020-01-02"]


def test_processing_time_control(cluster, dataset_name, tmp_path):
    dates = read_analysis_dates(cluster, dataset_name, tmp_path / "a.nc", "time")
    assert dates == ["2020-01-01", "2020-01-02"]


def list_mean_names(cluster, dataset_name, path, *options):
    flags = {"flag_values": np.array([251, 254], "u1"), "flag_meanings": "pole land"}
    fraction = {"scale_factor": 0.01, "units": "1", "standard_name": "sea_ice_area_fraction"}
    variables = {
        "sst": (np.full(2, 300.0), KELVIN),
        "ice": (np.array([50, 254], "u1"), fraction | flags),
    }
    cluster.run("ingest", dataset_name, write_source_file(path, variables, [0], [0, 1]), *options)
    return set(run_chain(cluster, dataset_name, {"name": "reduce_time"}).data_vars)


def test_fraction_with_stated_fill_values_is_averaged(cluster, dataset_name, tmp_path):
    options = ("--fill-value", "ice=251,254")
    assert "ice_mean" in list_mean_names(cluster, dataset_name, tmp_path / "a.nc", *options)


def test_fraction_control(cluster, dataset_name, tmp_path):
    assert "ice_mean" in list_mean_names(cluster, dataset_name, tmp_path / "a.nc")


def compute_offshore_anomaly(cluster, attributes):
    dataset = ingest_fields(cluster, {"sst": (300.0, KELVIN), "wind": (10.0, attributes)})
    filters = [{"name": "anomaly", "variables": ["sst"]}, {"name": "mask", "keep": "wind < 90"}]
    return run_chain(cluster, dataset, *filters, variables=["sst"])["sst_anomaly"]


def test_anomaly_may_pass_on_a_direction(cluster):
    attributes = {"units": "degree", "standard_name": "wind_from_direction"}
    np.testing.assert_array_equal(compute_offshore_anomaly(cluster, attributes), 0)


def test_anomaly_control(cluster):
    np.testing.assert_array_equal(compute_offshore_anomaly(cluster, {"units": "degree"}), 0)


def read_median_type(cluster, long_name):
    attributes = {"units": "days since 2020-01-01", "long_name": long_name}
    dataset = ingest_fields(cluster, {"onset": (100.0, attributes)})
    result = run_chain(cluster, dataset, {"name": "reduce_time", "statistics": ["median"]})
    return result["onset_median"].dtype.kind


def test_median_of_dates_keeps_its_epoch(cluster):
    assert read_median_type(cluster, "date of the maximum SST anomaly") == "M"


def test_median_of_dates_control(cluster):
    assert read_median_type(cluster, "date of the maximum SST") == "M"


def subtract_noon_labels(cluster, days):
    midnight = ingest_fields(cluster, {"ice": (1.0, {})}, time=days)
    noon = ingest_fields(cluster, {"ice": (1.0, {})}, time=days + 0.5)
    return run_chain(cluster, midnight, {"name": "difference", "other": f"{noon}:ice"})


def test_alternate_days_of_daily_series_match(cluster):
    result = subtract_noon_labels(cluster, np.r_[0:30:2, 30:60].astype(float))
    np.testing.assert_array_equal(result["ice_difference"], 0)


def test_alternate_days_control(cluster):
    result = subtract_noon_labels(cluster, np.arange(60.0))
    np.testing.assert_array_equal(result["ice_difference"], 0)


@pytest.mark.parametrize(
    "units",
    [
        "seconds since start of day",
        "hours since 00:00 UTC",
        "days since 1 January",
        "hours since 0600 local time",
    ],
)
def test_units_without_a_date_are_not_decoded(cluster, units):
    dataset = ingest_fields(cluster, {"overpass": (60.0, {"units": units})})
    result = run_chain(cluster, dataset)
    assert result["time"].dtype.kind == "M" and result["overpass"].units == units
    np.testing.assert_array_equal(result["overpass"], 60)


@pytest.mark.parametrize("date", ["1981/01/01 00:00:00", "1 Jan 1981", "1981.01.01"])
def test_units_with_a_non_iso_date_are_decoded(cluster, date):
    dataset = ingest_fields(cluster, {"overpass": (60.0, {"units": f"seconds since {date}"})})
    result = run_chain(cluster, dataset)["overpass"]
    assert result.dtype.kind == "M" and (result == np.datetime64("1981-01-01T00:01")).all()
