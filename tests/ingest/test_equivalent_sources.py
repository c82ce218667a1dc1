"""One field, written in many ways, gives one result of the main job."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

from harness.source_files import write_source_file
from harness.testing.xarray_main_job import compute_main_job

SPACING = 0.1
FIRST_ROW, ROW_COUNT, COLUMN_COUNT, DAY_COUNT = 890, 30, 3600, 6
COORDINATE_FORMULAS = [
    lambda first, count: np.round(first + SPACING * np.arange(count), 2),
    lambda first, count: np.arange(first, first + SPACING * (count - 0.5), SPACING),
    lambda first, count: first - SPACING / 2 + SPACING * (np.arange(count) + 0.5),
    lambda first, count: np.linspace(first, first + SPACING * (count - 1), count, dtype="f4"),
    lambda first, count: np.float32(first + SPACING * np.arange(count)).astype(float),
    lambda first, count: np.float32(first) + np.float32(SPACING) * np.arange(count, dtype="f4"),
]
# Each converts days since 2020-01-29.
TIME_ENCODINGS = [
    ("days since 2020-01-29", lambda days: days),
    ("days since 2020-1-29 00:00:00", lambda days: days - 40e-6 / 86400),
    ("hours since 1800-01-01", lambda days: np.float32((days + 80381) * 24)),
    ("seconds since 1981-01-01", lambda days: np.float32((days + 14272) * 86400)),
    ("days since -4713-01-01 12:00:00", lambda days: np.nextafter(days + 2458877.5, 0)),
]
UNIT_SPELLINGS = ["K", "kelvin", "Kelvin", "degK", "degrees K"]
# The type, scale, offset, stored value of missing cells, and attributes that declare it. Every
# scale is a power of two, so that each encoding holds the field exactly.
VALUE_ENCODINGS = [
    ("f4", 1, 0, np.nan, {}),
    ("f4", 1, 0, netCDF4.default_fillvals["f4"], {"_FillValue": np.float32(np.nan)}),
    ("f8", 1, 0, 1e20, {"missing_value": np.float32(1e20)}),
    ("f4", 1, 0, -999, {"valid_range": [200, 350]}),
    ("i2", 1 / 64, 273, -32768, {"_FillValue": np.int16(-32768)}),
    ("i2", 1 / 8, 0, 9000, {"flag_values": np.int16([9000, 9001]), "flag_meanings": "cloud land"}),
    ("i2", 1 / 128, 0, -1, {"_Unsigned": "true", "_FillValue": np.int16(-1)}),
    ("i1", 1 / 8, 275, 255, {"valid_range": np.int16([0, 250])}),
]


@pytest.fixture(scope="module")
def field():
    """Clouds fill whole target cells, so an overlap of rounding size would make one valid."""
    generator = np.random.default_rng(0)
    shape = (DAY_COUNT, ROW_COUNT, COLUMN_COUNT)
    is_cloudy = generator.random((DAY_COUNT, ROW_COUNT // 5, COLUMN_COUNT // 5)) < 0.6
    is_missing = is_cloudy.repeat(5, 1).repeat(5, 2) | (generator.random(shape) < 0.1)
    dimensions = ("time", "lat", "lon")
    return xr.Dataset(
        {
            "sst": (
                dimensions,
                np.where(is_missing, np.nan, 275 + generator.integers(0, 240, shape) / 8),
            ),
            "quality_level": (dimensions, generator.integers(2, 6, shape, np.int8)),
        },
        {
            "time": xr.date_range("2020-01-29", periods=DAY_COUNT),
            "lat": COORDINATE_FORMULAS[0](-0.95, ROW_COUNT),
            "lon": COORDINATE_FORMULAS[0](-179.95, COLUMN_COUNT),
        },
    )


def write_random_encoding(path, field, days, generator):
    def choose_element(choices):
        return choices[generator.integers(len(choices))]

    first_longitude, shift = choose_element([(-179.95, 0), (0.05, COLUMN_COUNT // 2)])
    rows = slice(None, None, choose_element([1, -1]))
    part = field.isel(time=days, lat=rows).roll(lon=shift)
    dtype, scale, offset, fill_value, attributes = choose_element(VALUE_ENCODINGS)
    stored = ((part.sst - offset) / scale).fillna(fill_value).values
    attributes = {**attributes, "units": choose_element(UNIT_SPELLINGS)}
    if scale != 1:
        attributes |= {"scale_factor": scale, "add_offset": float(offset)}
        stored = stored.astype(int)
    time_units, encode_days = choose_element(TIME_ENCODINGS)
    return write_source_file(
        path,
        {
            "sst": (stored.astype(dtype), attributes),
            "quality_level": (part.quality_level.values, {}),
        },
        choose_element(COORDINATE_FORMULAS)(-89.95, 1800)[FIRST_ROW : FIRST_ROW + ROW_COUNT][rows],
        choose_element(COORDINATE_FORMULAS)(first_longitude, COLUMN_COUNT),
        encode_days(days),
        time_units,
    )


@pytest.mark.parametrize("seed", range(24))
def test_main_job_does_not_depend_on_how_the_field_was_written(
    cluster, dataset_name, tmp_path, field, seed
):
    generator = np.random.default_rng(seed)
    for days in np.array_split(np.arange(DAY_COUNT), 1 + seed % 3):
        write_random_encoding(tmp_path / f"{days[0]}.nc", field, days, generator)
    cluster.run("ingest", dataset_name, tmp_path)

    # The second box has its bounds on cell centres, and crosses the seam of 0 to 360.
    for lat, lon, target_lat, target_lon in [
        ([-0.5, 1.5], [-180, 180], np.arange(-0.25, 1.5, 0.5), np.arange(-179.75, 180, 0.5)),
        ([0.05, 0.95], [-20.05, 10.05], [0.25, 0.75], np.arange(-20.25, 10.5, 0.5)),
    ]:
        box = {"time": ["2020-01-30", "2020-02-01"], "lat": lat, "lon": lon}
        filters = [
            {"name": "mask", "keep": "quality_level >= 4"},
            {"name": "regrid", "method": "conservative", "resolution": 0.5},
            {"name": "reduce_time", "statistics": ["mean", "count"]},
        ]
        result = cluster.query(
            {
                "dataset": dataset_name,
                "variables": ["sst"],
                "box": box,
                "filters": filters,
                "dtype": "float64",
            }
        )

        selected = field.sel({name: slice(*bounds) for name, bounds in box.items()})
        mean, count = compute_main_job(
            selected.sst.where(selected.quality_level >= 4), target_lat, target_lon, 0.5
        )
        assert 0 < mean.count() < mean.size
        assert_array_equal(result.lat, target_lat)
        assert_array_equal(result.lon, target_lon)
        assert_array_equal(result.sst_count, count)
        assert_allclose(result.sst_mean, mean, rtol=0, atol=0.02)
