"""The source profile is proposed, stored with its dataset, and reused."""

import tomllib

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from harness.testing.archives import RAMP, make_series
from harness.testing.ingest import run_with_config

TO_CELSIUS = {"name": "convert_units", "units": "degC"}
WARMING = {"units": "K", "long_name": "diurnal warming"}
STALE_RANGE = {"scale_factor": 0.001, "valid_range": np.int16([-300, 4500])}


def show_profile(archive):
    return archive.cluster.run("dataset", "show", archive.dataset_name, "--profile").stdout


def append_file(archive, path, *options):
    return archive.cluster.run("ingest", archive.dataset_name, path, "--append", *options).stderr


def test_inspection_lists_the_questions_of_all_files_and_loads_nothing(archive, tmp_path):
    source = make_series([0]).rename(v="w").reindex(lon=np.arange(300.0), fill_value=0.5)
    source.w.attrs["flag_values"] = [10, 20]
    archive.write_source(source, "w.nc")
    archive.write_values(np.int16(RAMP * -20000), STALE_RANGE)

    arguments = ["ingest", archive.dataset_name, archive.directory, "--inspect"]
    process = run_with_config(archive.cluster, tmp_path / "absent.toml", *arguments)

    profile = tomllib.loads(process.stdout)
    assert profile["variables"]["v"]["kind"] == "quantity"
    sources = [question["source"] for question in profile["open_questions"]]
    assert sources == [str(archive.directory / name) for name in ("day_0.nc", "w.nc")]
    assert archive.dataset_name not in archive.cluster.run("dataset", "list").stdout


def test_edited_proposal_answers_its_question(archive, client, tmp_path):
    stored = np.int16(RAMP * -20000)
    archive.write_values(stored, STALE_RANGE)
    proposal, path = archive.run_ingest("--inspect").stdout, tmp_path / "profile.toml"
    path.write_text(proposal)
    archive.assert_refused("--valid-range v=ignore", options=["--profile", path])

    path.write_text(proposal.replace("[variables.v]", '[variables.v]\nvalid_range = "ignore"'))

    assert_allclose(archive.load_values("--profile", path), stored * 0.001)
    assert tomllib.loads(show_profile(archive))["variables"]["v"]["valid_range"] == "ignore"
    assert client.dataset(archive.dataset_name).get_profile() == show_profile(archive)


def test_appends_and_updates_reuse_the_options(archive, tmp_path):
    def write_day(day, name, value):
        source = make_series([0], [value]).rename(v=name).drop_vars("time")
        source[name].attrs = {"units": "C", "standard_name": "tmmx"}
        return archive.write_source(source, f"t_0{day}012020.nc")

    write_day(1, "v", -99)
    archive.ingest_files(
        *("--time-pattern", "t_%d%m%Y", "--fill-value", "v=-99", "--units", "v=K"),
        *("--standard-name", "v=air_temperature", "--step-period", "day"),
    )
    append_file(archive, write_day(2, "new", 280), "--rename", "new=v")
    append_file(archive, write_day(3, "new", -99))
    write_day(2, "new", 290)
    archive.ingest_files("--update", "--yes")
    (tmp_path / "profile.toml").write_text(show_profile(archive))
    append_file(archive, write_day(4, "v", 300), "--profile", tmp_path / "profile.toml")

    result = archive.query_values()
    assert_array_equal(result.v.values.ravel(), [np.nan, 290, np.nan, 300])
    assert (result.v.units, result.v.standard_name) == ("K", "air_temperature")
    assert archive.query_time_bounds()[-2:] == ["2020-01-04", "2020-01-05"]


@pytest.mark.parametrize(
    ("option", "name", "stated", "expected"),
    [
        (["--attribute", "v:scale_factor=2"], "scale_factor", [0.5, 3.0], [14, 21]),
        (["--fill-value", "v=-9"], "missing_value", [-1, 7], [7, np.nan]),
    ],
)
def test_stored_correction_does_not_silently_replace_another_value(
    archive, option, name, stated, expected
):
    archive.write_values(np.int16([7]), {name: stated[0]})
    archive.ingest_files(*option)
    archive.write_values(np.int16([7]), {name: stated[1]}, day=1).rename(archive.directory / "b.nc")
    (archive.directory / "day_0.nc").unlink()

    _, file_is_right = archive.list_readings("--append")

    assert_array_equal(archive.load_values("--append", *file_is_right), expected)


CELSIUS = RAMP * 40
WITH_GAP = np.append(CELSIUS[:-1], np.nan)


def pack_values(values, scale=0.01, offset=0.0, sentinel=9000, **attributes):
    stored = np.int16(np.nan_to_num(np.rint((values - offset) / scale), nan=sentinel))
    return stored, {"scale_factor": scale, "add_offset": offset, **attributes}


def mark_gap(sentinel, **attributes):
    return np.float32(np.nan_to_num(WITH_GAP, nan=sentinel)), attributes


RANGE = {"valid_range": np.int16([-300, 4500])}
CONFORMING = pack_values(WITH_GAP, **RANGE)
REPACKED = pack_values(CELSIUS, 0.001, 20.0, **RANGE)
UNPACKED_RANGE = pack_values(CELSIUS, valid_range=np.float32([0, 45]))
UNSCALED = (np.int16(CELSIUS * 100), {})


@pytest.mark.parametrize(
    ("first", "option", "later", "expected"),
    [
        (CONFORMING, "--valid-range v=stored", REPACKED, CELSIUS),
        (UNPACKED_RANGE, "--valid-range v=unpacked", CONFORMING, WITH_GAP),
        (UNPACKED_RANGE, "--valid-range ignore", CONFORMING, WITH_GAP),
        (UNSCALED, "--valid-range v=0:9", mark_gap(99, valid_max=np.float32(50)), WITH_GAP),
        (mark_gap(0, scale_factor=0.1), "--attribute v:scale_factor=", CONFORMING, WITH_GAP),
        (UNSCALED, "--attribute v:scale_factor=0.01", (np.float32(CELSIUS), {}), CELSIUS),
        ((np.int8(CELSIUS), {}), "--attribute v:_Unsigned=true", pack_values(-CELSIUS), -CELSIUS),
        (mark_gap(0), "--attribute v:missing_value=", mark_gap(-9, missing_value=-9.0), WITH_GAP),
        (mark_gap(-9), "--fill-value v=-9", mark_gap(-99, nodata=-99.0), WITH_GAP),
        (mark_gap(-9), "--fill-value v=-9", mark_gap(-2, flag_values=np.float32([-2])), WITH_GAP),
        (
            mark_gap(-9),
            "--fill-value v=-9",
            mark_gap(-2, _FillValue=-2, missing_value=-3.0),
            WITH_GAP,
        ),
    ],
)
def test_stored_correction_asks_about_a_file_of_another_encoding(
    archive, first, option, later, expected
):
    first_path = archive.write_values(*first)
    archive.ingest_files(*option.split())
    first_path.unlink()
    archive.write_values(*later, day=1)

    answer = archive.list_readings("--append")[1]

    assert_allclose(archive.load_values("--append", *answer)[RAMP.size :], expected, atol=0.006)


def test_stored_correction_suits_other_packings_until_it_matters(archive):
    archive.write_values(*REPACKED)
    archive.ingest_files("--valid-range", "v=ignore")
    other_range = np.int16([0, 5000])
    archive.write_values(*pack_values(CELSIUS, 0.002, 21.0, **RANGE), day=1)
    archive.write_values(*pack_values(CELSIUS, valid_range=other_range), day=2)

    assert_allclose(archive.load_values("--append"), np.tile(CELSIUS, 3), atol=0.006)

    archive.write_values(*pack_values(WITH_GAP, valid_range=other_range), day=3)
    archive.assert_refused("--valid-range v=stored", options=["--append"])


@pytest.mark.parametrize("is_appended", [False, True])
@pytest.mark.parametrize("types", [("f4", "f8"), ("f8", "f4")], ids="_".join)
def test_float32_steps_beside_float64_ones_equal_their_decimals(archive, types, is_appended):
    archive.write_values(np.array([0.95, 0.15], types[0]), {})
    if is_appended:
        archive.ingest_files()
    archive.write_values(np.array([0.95, 0.15], types[1]), {}, day=1)
    archive.ingest_files(*["--append"] * is_appended)

    for condition in ("v >= 0.95", "v > 0.15"):
        result = archive.query_values({"name": "mask", "keep": condition})
        assert_array_equal(result.v.notnull().values.ravel(), [True, False] * 2)


def test_update_decides_an_unknown_scale(archive):
    archive.write_values(np.float32([2]), WARMING)
    archive.ingest_files()
    with pytest.raises(RuntimeError, match="--scale v="):
        archive.query_values(TO_CELSIUS)

    assert "profile is not stored" in archive.ingest_files("--append", "--scale", "v=difference")
    archive.ingest_files("--update", "--yes", "--scale", "v=difference")
    archive.write_values(np.float32([3]), WARMING, day=1)
    archive.ingest_files("--append")

    assert_array_equal(archive.query_values(TO_CELSIUS).v.values.ravel(), [2, 3])


def test_direction_is_averaged_only_as_a_quantity(archive):
    archive.write_values(np.float32([350]), {"units": "degrees", "long_name": "wind direction"})
    archive.ingest_files()
    with pytest.raises(RuntimeError, match="direction"):
        archive.query_values({"name": "reduce_time"})
    archive.ingest_files("--kind", "v=quantity")
    assert archive.query_values({"name": "reduce_time"}).v_mean.item() == 350


def test_only_the_owner_changes_the_profile(archive, tmp_path):
    archive.write_values(np.float32([2]), WARMING)
    archive.ingest_files()
    cluster, name = archive.cluster, archive.dataset_name
    cluster.run("user", "add", name, "--roles", "ingest", "-o", tmp_path / "user")
    path = archive.write_values(np.float32([-9]), WARMING, day=1)

    def append_as_user(*options):
        return run_with_config(cluster, tmp_path / "user", "ingest", name, path, *options)

    refusal = append_as_user("--append", "--scale", "v=absolute")
    append = append_as_user("--append", "--fill-value", "v=-9")

    cluster.run("user", "delete", name)
    assert "kind or scale" in refusal.stderr and append.returncode == 0
    assert_array_equal(archive.query_values().v.values.ravel(), [2, np.nan])
    assert "fill_values" not in show_profile(archive)
