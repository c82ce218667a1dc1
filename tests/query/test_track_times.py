"""A position is matched at the time and place that the caller gave, or the query is refused."""

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.source_files import write_source_file
from harness.testing.marks import expect_bug


@pytest.fixture
def hourly_dataset(cluster, dataset_name, tmp_path):
    """The value of each cell is the number of hours since 2020-03-02."""
    hours = np.arange(48.0)
    variables = {"hour": (np.repeat(hours, 4), {})}
    path = write_source_file(
        tmp_path / "source.nc", variables, [0, 1], [0, 1], hours, "hours since 2020-03-02"
    )
    cluster.run("ingest", dataset_name, path)
    return dataset_name


def query_track(cluster, dataset_name, tmp_path, text):
    """Returns the matched values, or None after an error that names a line."""
    track_path, output_path = tmp_path / "track.csv", tmp_path / "result.nc"
    track_path.write_text(text)
    arguments = ["query", "--dataset", dataset_name, "--track", track_path, "-o", output_path]
    if "': line " in cluster.run(*arguments, check=False).stderr:
        return None
    return xr.load_dataset(output_path, decode_times=False).hour.values.tolist()


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("date,time,lat,lon\n2020-03-02,20,0,0\n2020-03-02,1200,0,0\n", [0, 12]),
        ("date,time,lat,lon\n2020-03-02,0600,0,0\n,0700,0,0\n", [6, 7]),
        ("date,time,lat,lon\n2020-03-02,06:00,0,0\n2020-03-03,,0,0\n", None),
        ("date,hr,min,lat,lon\n2020-03-02,6,10,0,0\n", [6]),
        ("name,time,lat,lon\nA,2020-03-02T06,0,0\nMean position,2020-03-02T06,1,1\n", [6]),
    ],
    ids=["hhmm_without_zeros", "blank_date", "blank_time", "hr_column", "mean_position"],
)
def test_track_row_is_right_or_refused(cluster, hourly_dataset, tmp_path, text, expected):
    assert query_track(cluster, hourly_dataset, tmp_path, text) in (None, expected)


@pytest.mark.parametrize(
    "row",
    [
        "2020-03-02T06,120,0",
        "2020-03-02T06,0,-999",
        "2020-04-31T06,0,0",
        "2020-13-02T06,0,0",
        pytest.param(
            "2020-02-30T06,0,0",
            marks=expect_bug("TP9: only the gateway knows the calendar", "line 4: ", strict=True),
        ),
    ],
)
def test_value_out_of_range_names_its_line(cluster, hourly_dataset, tmp_path, row):
    track_path = tmp_path / "track.csv"
    track_path.write_text(f"time,lat,lon\n2020-03-02T06,0,0\n\n{row}\n")
    arguments = ["--dataset", hourly_dataset, "--track", track_path, "-o", tmp_path / "result.nc"]
    assert "': line 4: " in cluster.run("query", *arguments, check=False).stderr


def test_track_row_control(cluster, hourly_dataset, tmp_path):
    text = "date,time,lat,lon\n2020-03-02,0020,0,0\n2020-03-02,1200,0,0\n"
    assert query_track(cluster, hourly_dataset, tmp_path, text) == [0, 12]


@pytest.mark.parametrize("position_count", [2, 600])
def test_masked_position_is_not_sampled(client, hourly_dataset, position_count):
    degrees = np.ma.masked_where(np.arange(position_count) == 1, np.zeros(position_count))
    query = client.dataset(hourly_dataset).select(time="2020-03-02T06")
    try:
        result = query.points(lat=degrees, lon=degrees).to_xarray()
    except nearcut.InvalidQueryError:
        return
    assert np.isnan(result.hour[0, 1])
