"""Each field gets its own coordinates, and each file is compared with all earlier ones."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

from harness.testing.archives import make_series
from harness.testing.ingest import TIME_UNITS, make_source

NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}
DAYS = {"units": TIME_UNITS}


def make_field():
    return make_series([0]).squeeze("time", drop=True)


@pytest.mark.parametrize("name", ["geolat", "geolon"])
def test_nominal_axes_of_a_curvilinear_grid_give_way_to_its_positions(archive, name):
    source = make_source()[["wind"]]
    lon, lat = np.meshgrid(source.lon % 360, source.lat)
    source = source.assign_coords(
        geolat=(("lat", "lon"), lat, NORTH), geolon=(("lat", "lon"), lon, EAST)
    )
    archive.write_source(source)
    archive.ingest_files()
    assert archive.query_values().lat.ndim == 1
    source[name].values[-1, -1] += 25
    archive.write_source(source, encoding={name: {"chunksizes": (4, 5)}})
    archive.ingest_files("--replace")
    result = archive.query_values().sortby("y")
    np.testing.assert_array_equal(result[name.removeprefix("geo")], source[name].sortby("lat"))


def test_rotated_grid_with_an_extended_grid_mapping_needs_its_pole(archive):
    mapping = {"grid_mapping_name": "rotated_latitude_longitude"}
    source = make_series([0]).assign(pole=((), 0, mapping))
    source.v.attrs["grid_mapping"], source.lat.attrs["units"] = "pole: lat lon", "degrees"
    archive.write_source(source)
    archive.assert_refused("grid mapping 'pole'", "grid_north_pole_latitude")


def test_file_name_gives_the_time_of_day(archive):
    times = {
        "20200101_0630": "01T06:30:00",
        "20200102.06": "02T06:00:00",
        "20200103-063015": "03T06:30:15",
        "2020-01-04_06:30:15": "04T06:30:15",
        "A2020005.0630.061": "05T06:30:00",
        "20200106.t18z": "06T18:00:00",
        "2020-01-07T06h30m15s": "07T06:30:15",
        "20200108_12km": "08T00:00:00",
        "20200109_12.5km": "09T00:00:00",
        "20200110_0.25": "10T00:00:00",
        "20200111_001": "11T00:00:00",
        "20200112_24h": "12T00:00:00",
        "20200113_0000_20200113_2359": "13T00:00:00",
        "s202001140600_e202001140659": "14T06:00:00",
        "20200115_1800-20200115_2400": "15T18:00:00",
        "20200116T0630_c20200116": "16T06:30:00",
        "20200117_c20200117T2330": "17T00:00:00",
    }
    for name in times:
        archive.write_source(make_field(), f"rain_{name}.nc")
    assert archive.load_times() == [f"2020-01-{time}" for time in times.values()]


def write_groups(archive, **groups):
    for index, (name, source) in enumerate(groups.items()):
        archive.write_source(source, group=name, mode="a" if index else "w")


def test_group_uses_its_auxiliary_latitudes(archive):
    def make_group(latitude):
        coordinates = {"latitude": ("y", [latitude], NORTH), "longitude": ("x", [0.0], EAST)}
        return xr.Dataset({"v": (("y", "x"), [[1.0]])}, coordinates)

    write_groups(archive, a=make_group(70.0), b=make_group(-70.0), c=make_group(70.0))
    archive.assert_refused("--variables")
    for names, latitude in [("b_v", -70), ("a_v,c_v", 70)]:
        archive.ingest_files("--variables", names, "--replace")
        assert archive.query_values().lat.item() == latitude


@pytest.mark.parametrize(
    ("time", "expected"),
    [(((), 182.0, DAYS), "07-01"), (((), 60.0, {**DAYS, "calendar": "noleap"}), "03-02")],
)
def test_group_uses_its_scalar_coordinates(archive, time, expected):
    write_groups(
        archive,
        a=make_field().assign_coords(time=((), 60.0, DAYS), depth=5),
        b=make_field().assign_coords(time=time, depth=50),
    )
    archive.assert_refused("--variables")
    assert archive.load_times("--variables", "b_v") == [f"2020-{expected}T00:00:00"]
    assert archive.query_values().b_v.source_coordinate_depth == "50"


@pytest.mark.parametrize("dimensions", [("lead",), ("start", "lead"), ()])
def test_valid_time_precedes_the_forecast_reference_time(archive, dimensions):
    source = make_field().expand_dims(["start", "lead"])
    source = source.assign_coords(
        start=("start", [0.0], {**DAYS, "standard_name": "forecast_reference_time"}),
        valid=(dimensions, np.full([1] * len(dimensions), 5.0), DAYS),
    )
    archive.write_source(source)
    assert archive.load_times() == ["2020-01-06T00:00:00"]


def test_bounds_may_be_named_by_a_path(archive):
    source = make_series([31], bounds=[[0, 31]])
    source.time.attrs["bounds"] = "/edges"
    archive.write_source(source)
    archive.ingest_files()
    assert archive.query_time_bounds() == ["2020-01-01", "2020-02-01"]


def test_zeroed_time_record_is_refused(archive):
    archive.write_source(make_series([100, 101, 0]))
    archive.assert_refused("the value 0 at index 2")


def test_absolute_times_lose_their_rounding_noise(archive):
    archive.write_source(make_series([20200131.9583], units="day as %Y%m%d.%f"))
    assert archive.load_times() == ["2020-01-31T23:00:00"]


def test_start_time_of_four_digits_is_not_a_year(archive):
    archive.write_source(make_field().assign_attrs(start_time="1200"), "20200131.nc")
    assert archive.load_times() == ["2020-01-31T00:00:00"]


@pytest.mark.parametrize("file_format", ["NETCDF4", "NETCDF3_CLASSIC", "zarr"])
def test_levels_with_other_labels_are_refused(archive, file_format):
    def write_bands(day, labels):
        source = make_series([day]).expand_dims(band=labels)
        if file_format == "zarr":
            source.to_zarr(archive.directory / f"{day}.zarr", zarr_format=2)
        else:
            archive.write_source(source, f"{day}.nc", format=file_format)

    write_bands(1, ["nir", "red"])
    write_bands(2, ["nir", "red"])
    archive.ingest_files()
    write_bands(3, ["red", "nir"])
    archive.assert_refused("its levels have the labels", options=["--append"])


def test_unreadable_level_coordinate_needs_the_override(archive):
    archive.write_source(make_series([0]).expand_dims(depth=np.uint64([500, 10])))
    archive.assert_refused("unsupported type", "--attribute depth:source_labels=")
    archive.ingest_files("--attribute", "depth:source_labels=500 10")
    assert_array_equal(archive.query_values().level, [0, 1])


def test_statistic_of_a_time_dimension_with_another_name_is_compared(archive):
    for day, method in enumerate(["mean", "maximum"]):
        source = make_series([day]).rename(time="date")
        source.v.attrs["cell_methods"] = f"date: {method}"
        archive.write_source(source, f"{day}.nc")
    archive.assert_refused("'time: maximum', expected 'time: mean'")


def test_vertical_coordinates_with_different_names_are_compared(archive):
    archive.write_source(make_series([0]).expand_dims(lev=[5.0]))
    archive.write_source(make_series([1]).assign_coords(depth=1000.0), "b.nc")
    archive.assert_refused("depth=1000, expected 5")


@pytest.mark.parametrize(
    ("name", "texts"),
    [
        ("units", [None, "1", "degC"]),
        ("standard_name", [None, "air_temperature", "sea_water_temperature"]),
        ("cell_methods", [None, "time: mean", "time: maximum"]),
        ("flag_meanings", ["spare", "cloud", "lake"]),
    ],
)
def test_attribute_that_the_first_file_lacks_is_compared(archive, name, texts):
    def write_day(day):
        attributes = {name: texts[day]} if texts[day] else {}
        return archive.write_values(np.int8([1]), {"flag_masks": np.int8(1), **attributes}, day)

    write_day(0)
    archive.ingest_files()
    second_path, third_path = write_day(1), write_day(2)
    for option in ["--replace", "--append"]:
        archive.assert_refused(*texts[1:], options=[option])
    third_path.unlink()
    archive.ingest_files("--append")
    second_path.unlink()
    write_day(2)
    archive.assert_refused(*texts[1:], options=["--append"])


def test_sign_bit_does_not_become_the_flag_of_a_wider_file(archive):
    archive.write_values(
        np.int8([-128]), {"flag_masks": np.int16([1, 128]), "flag_meanings": "land ice"}
    )
    attributes = {"flag_masks": np.int16([1, 128, 256]), "flag_meanings": "land ice glint"}
    archive.write_values(np.int16([256]), attributes, day=1)
    archive.assert_refused("--attribute v:_Unsigned=true")
    assert_array_equal(archive.load_values("--attribute", "v:_Unsigned=true"), [128, 256])


def test_append_does_not_repeat_a_new_surface_variable_on_every_level(archive):
    archive.write_source(make_series([0]).expand_dims(depth=[0.0, 10]))
    archive.ingest_files()
    surface = make_series([1])
    archive.write_source(surface.expand_dims(depth=[0.0, 10]).assign(w=surface.v), "b.nc")
    archive.assert_refused("w(time, lat, lon)", "--variables", options=["--append"])
    archive.ingest_files("--append", "--variables", "v,w")


def test_bounds_of_an_axis_without_units_are_not_curvilinear(archive):
    source = make_source(lat=[0.0, 1, 2])[["wind"]]
    source["lat_bnds"] = (("lat", "side"), np.c_[source.lat, source.lat + 1], NORTH)
    source["lat"].attrs = {"bounds": "lat_bnds"}
    archive.write_source(source)

    archive.ingest_files()

    assert_array_equal(archive.query_values().lat_bnds, source.lat_bnds)
