"""Positions beyond the limit of one request, and the other columns of a file of positions."""

import csv
import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import nearcut
from harness.cluster import SAMPLES_DIRECTORY

POINT_COUNT = 230_000
TUNA_TRACK = SAMPLES_DIRECTORY.with_name("grid-samples") / "tuna_track.csv"


@pytest.fixture(scope="module")
def query(cluster, tiled_dataset):
    return nearcut.connect(cluster.config_path).dataset(tiled_dataset).select("sst")


@pytest.fixture(scope="module")
def track():
    """The earliest positions, which fill a batch, precede the dataset."""
    generator = np.random.default_rng(1)
    seconds = generator.integers(-40 * 86400, 39 * 86400, POINT_COUNT)
    return {
        "time": np.datetime64("2020-01-01", "s") + seconds,
        "lat": generator.uniform(-60, 60, POINT_COUNT).round(3),
        "lon": generator.uniform(-170, 170, POINT_COUNT).round(3),
    }


def interpolate_in_parts(query, positions):
    """Joins requests that each are within the limit."""
    method = query.track if "time" in positions else query.points
    parts = [
        method(**{key: values[points] for key, values in positions.items()}, method="linear")
        for points in np.array_split(np.arange(POINT_COUNT), 3)
    ]
    joined = xr.concat([part.to_xarray()[["sst"]] for part in parts], "point")
    assert 0.1 < joined.sst.notnull().mean() < 0.9
    return joined.assign_coords(point=np.arange(POINT_COUNT, dtype=float))


@pytest.mark.parametrize("axes", [("time", "lat", "lon"), ("lat", "lon")])
def test_batches_are_joined_in_the_given_order(cluster, query, track, tmp_path, axes):
    positions = {axis: track[axis] for axis in axes}
    if "time" not in axes:
        query = query.stride(time=15)
    expected = interpolate_in_parts(query, positions)
    whole = (query.track if "time" in axes else query.points)(**positions, method="linear")
    (path := tmp_path / "query.json").write_text(json.dumps(whole.to_dict()))

    whole.to_netcdf(tmp_path / "python.nc")
    whole.to_zarr(tmp_path / "python.zarr")
    cluster.run("query", path, "-o", tmp_path / "command.nc")

    outputs = [
        xr.load_dataset(tmp_path / name) for name in ("python.nc", "python.zarr", "command.nc")
    ]
    for result in (whole.to_xarray(), *outputs):
        xr.testing.assert_equal(result.sst, expected.sst)


def test_long_csv_file_keeps_its_rows(cluster, query, tiled_dataset, track, tmp_path):
    pd.DataFrame(track | {"id": np.arange(POINT_COUNT) * 3}).to_csv(tmp_path / "a.csv", index=False)

    cluster.run(
        *("query", "--dataset", tiled_dataset, "--variables", "sst", "-o", tmp_path / "b.csv"),
        *("--track", tmp_path / "a.csv", "--track-method", "linear"),
    )

    table = pd.read_csv(tmp_path / "b.csv")
    np.testing.assert_array_equal(table.id, table.point * 3)
    np.testing.assert_array_equal(table.track_lat, track["lat"])
    np.testing.assert_array_equal(table.sst.astype("f4"), interpolate_in_parts(query, track).sst)


def test_batches_fail_as_one_query_would(cluster, query, track, tmp_path):
    for failing, message in [
        (query.track(**track | {"time": track["time"] - 99 * 86400}), "empty selection"),
        (query.track(**track, window=2), "odd number"),
    ]:
        (path := tmp_path / "query.json").write_text(json.dumps(failing.to_dict()))
        with pytest.raises(nearcut.InvalidQueryError, match=message):
            failing.to_xarray()
        with pytest.raises(RuntimeError, match=message):
            cluster.run("query", path, "-o", tmp_path / "a.nc")
        assert not list(tmp_path.glob("a.nc*"))


def test_other_columns_follow_the_results_as_text(cluster, tiled_dataset, tmp_path):
    (path := tmp_path / "a.csv").write_text(
        'Station;Lat;lon;sst;Note\n=1+1;-2,5;-140;-1.5;"calm; ""clear"""\nB;3;-150;;\nTotal;;;;\n'
    )

    cluster.run(
        *(
            "query",
            "--dataset",
            tiled_dataset,
            "--variables",
            "sst",
            "--time",
            "2020-01-01:2020-01-02",
        ),
        *("--points", path, "--track-window", 3, "--track-statistics", "count,median"),
        *("-o", tmp_path / "b.csv"),
    )

    header, *rows = csv.reader((tmp_path / "b.csv").open())
    assert header[-7:] == [
        "sst_count",
        "sst_median",
        "Station",
        "Lat",
        "track_lon",
        "sst",
        "Note",
    ]
    expected = [["'=1+1", "-2,5", "-140", "-1.5", 'calm; "clear"'], ["B", "3", "-150", "", ""]]
    assert [row[-5:] for row in rows] == 2 * expected


def test_track_of_a_tag_is_read_with_its_headings(cluster, client, dataset_name, tmp_path):
    if not TUNA_TRACK.exists():
        pytest.skip(f"{TUNA_TRACK} is absent")
    cluster.run("generate", dataset_name, "--days", 1200, "--resolution", 10)
    source = pd.read_csv(TUNA_TRACK, skiprows=5)

    cluster.run(
        *("query", "--dataset", dataset_name, "--variables", "sst", "--track", TUNA_TRACK),
        *("--track-columns", "time=Date,lat=Most Likely Latitude,lon=Most Likely Longitude"),
        *("--track-method", "linear", "-o", tmp_path / "a.csv"),
    )

    table = pd.read_csv(tmp_path / "a.csv")
    pd.testing.assert_frame_equal(table[source.columns], source)
    positions = {
        "time": pd.to_datetime(source.Date, format="%d-%b-%Y %H:%M:%S"),
        "lat": source["Most Likely Latitude"],
        "lon": source["Most Likely Longitude"],
    }
    sst = client.dataset(dataset_name).select("sst").astype("float64").to_xarray().sst
    expected = sst.interp({key: ("point", values.values) for key, values in positions.items()})
    assert expected.count() > 100
    # At midnight, xarray also needs a valid value on the day before.
    is_compared = expected.notnull().values | (positions["time"] != positions["time"].dt.floor("D"))
    np.testing.assert_allclose(table.sst[is_compared], expected[is_compared.values], rtol=1e-7)
