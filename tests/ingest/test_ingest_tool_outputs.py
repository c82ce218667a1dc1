"""Sources from CDO and NCO whose bounds and integers have two readings, or resemble such."""

import subprocess

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose

from harness.testing.archives import RAMP, write_cdo_result


@pytest.mark.parametrize("operator", ["ymonsub", "ymonadd"])
def test_combination_of_displaced_climatologies_is_refused(archive, operator):
    write_cdo_result(archive, xr.date_range("2017-01-01", "2020-12-31"), "ymonmean", "../mean.nc")
    path = archive.directory.parent / "mean.nc"
    subprocess.run(["cdo", "-s", operator, path, path, "runoff.nc"], cwd=path.parent, check=True)
    command = ["cdo", "-s", "copy", "runoff.nc", archive.directory / "a.nc"]
    subprocess.run(command, cwd=path.parent, check=True)

    with pytest.raises(RuntimeError, match="If the steps are a climatology"):
        archive.load_values()


def test_unpacked_range_keeps_every_file_signed(archive):
    attributes = {"valid_range": np.float32([0, 50000]), "scale_factor": 0.01, "add_offset": 400.0}
    stored = np.int16([RAMP * 60000 - 30000, RAMP * 10000 - 30000])
    for day, values in enumerate(stored):
        archive.write_values(values, attributes, day)

    assert_allclose(archive.load_values("--valid-range", "v=unpacked"), stored.ravel() * 0.01 + 400)


@pytest.mark.parametrize("valid_max", [50000, 65000])
def test_values_packed_by_ncpdq_stay_signed(archive, valid_max):
    values = np.float32(np.random.default_rng(0).gamma(0.3, 20, 300) + 1)
    path = archive.write_values(values, {"valid_range": np.float32([0, valid_max])})
    subprocess.run(["ncpdq", "-O", path, path], check=True)

    with pytest.raises(RuntimeError, match="signed, pass .* v=unpacked"):
        archive.load_values()
    assert_allclose(archive.load_values("--valid-range", "v=unpacked"), values, atol=0.01)


@pytest.mark.parametrize("options", [["-Oa"], ["-O", "--reorder"]], ids="".join)
def test_reordered_file_keeps_its_range(archive, options):
    attributes = {"valid_range": np.int16([-300, 4500]), "scale_factor": 0.01, "add_offset": 0.0}
    stored = np.int16(RAMP * 5000)
    path = archive.write_values(stored, attributes)
    subprocess.run(["ncpdq", *options, "time,lon,lat", path, path], check=True)

    assert_allclose(archive.load_values(), np.where(stored > 4500, np.nan, stored * 0.01))


def test_range_of_the_whole_type_stays_unsigned(archive):
    attributes = {"valid_range": np.float32([0, 65535]), "scale_factor": 0.002, "add_offset": 0.0}
    stored = np.uint16(RAMP * 20000 + 40000)
    archive.write_values(stored.view(np.int16), attributes)

    assert_allclose(archive.load_values("--valid-range", "unpacked"), stored * 0.002)


def test_anomaly_of_running_means_is_loaded(archive):
    days = xr.date_range("2017-01-01", "2020-12-31")
    write_cdo_result(archive, days, "monmean", "../monthly.nc")
    path = archive.directory.parent / "monthly.nc"
    chain = ["-ymonsub", "-runmean,13", path, "-ymonmean", path, archive.directory / "a.nc"]
    subprocess.run(["cdo", "-s", "-L", "--timestat_date", "last", *chain], check=True)

    assert archive.load_values("--step-period", "bounds").size == 36


def test_remedy_for_a_repacked_integer_range_works(archive):
    values = np.float32(RAMP * 100 + 1)
    path = archive.write_values(values, {"valid_range": np.int32([0, 50000])})
    subprocess.run(["ncpdq", "-O", path, path], check=True)

    options = archive.list_readings()[0]

    assert_allclose(archive.load_values(*options), values, atol=0.01)


def test_unpacked_range_below_the_type_maximum_keeps_bytes_signed(archive):
    attributes = {"valid_range": np.float32([0, 250]), "scale_factor": 0.5, "add_offset": 100.0}
    stored = np.int8(RAMP * 200 - 100)
    archive.write_values(stored, attributes)

    assert_allclose(archive.load_values("--valid-range", "v=unpacked"), stored * 0.5 + 100)
