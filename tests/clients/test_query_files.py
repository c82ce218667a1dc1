"""The query flags that read positions and polygons from files."""

import json

import pytest
import xarray as xr

TRACK = {"time": ["2020-01-02 06:00", "2020-01-20 00:00"], "lat": [-1.5, 12], "lon": [200.25, -30]}
TRACK_TEXTS = {
    "plain": "time,lat,lon\n2020-01-02 06:00,-1.5,200.25\n2020-01-20 00:00,12,-30",
    "p46_total_row": (
        "station,time,lat,lon\nA,2020-01-02 06:00,-1.5,200.25\nB,2020-01-20 00:00,12,-30\n"
        "Total,,10.5,170.25\n"
    ),
    "p51_quoted_line_break_and_unicode_minus": (
        '"first\nnote",time,lat,lon\n"see ""x""\n3,4",2020-01-02 06:00,\u22121.5,200.25\n'
        ",2020-01-20\u00a000:00,12\u00a0,\u221230\n"
    ),
    "quotes_inside_fields": (
        'net,time,lat,lon\n5",2020-01-02 06:00,-1.5,200.25\n7",2020-01-20 00:00,12,-30\n'
    ),
    "units_row": "time,lat,lon\nUTC,°N,deg\n2020-01-02 06:00,-1.5,200.25\n2020-01-20 00:00,12,-30",
    "dates_with_midnight": (
        "date,time,lat,lon\n2020-01-02 00:00:00,06:00,-1.5,200.25\n2020-01-20T00:00Z,00:00,12,-30"
    ),
    "dates_with_time_of_day": (
        "date,time,lat,lon\n2020-01-02 06:00,06:00:00,-1.5,200.25\n2020-01-20 00:00,00:00,12,-30"
    ),
    "label_as_ordinary_value": (
        "time,lat,lon,Soak time\n2020-01-02 06:00,-1.5,200.25,average\n"
        "2020-01-20 00:00,12,-30,average"
    ),
    **{
        heading: f"Date,{heading},Lat,Lon\n2020-01-02,06:00,-1.5,200.25\n2020-01-20,00:00,12,-30"
        for heading in ("Time (GMT)", "Time (hh:mm)", "UTC Time", "Time [Z]")
    },
    "hemisphere_columns": (
        "time,lat,N/S,lon,hemisphere\n2020-01-02 06:00,1.5,S,200.25,E\n2020-01-20 00:00,12,n,30,W"
    ),
    "wind_directions_and_utc": (
        "time,tz,lat,lon,wind,min,max\n2020-01-02 06:00,UTC,-1.5,200.25,W,1,2\n"
        "2020-01-20 00:00,GMT,12,-30,NW,1,2"
    ),
    "movebank": (
        "event-id,timestamp,location-long,location-lat,gps:time-to-fix\n"
        "1,2020-01-02 06:00,200.25,-1.5,9\n2,2020-01-20 00:00,-30,12,9"
    ),
    "erddap": (
        "longitude,latitude,time\ndegrees_east,degrees_north,UTC\n"
        "200.25,-1.5,2020-01-02 06:00\n-30,12,2020-01-20 00:00\n"
    ),
    "spreadsheet": (
        "\ufeffCruise 7;;;;\r\nStation;Date;Time (UTC);Latitude [°N];LONG\r\n"
        '"A; ""1""";2020-01-02;06:00;-1,5; 200,25\r\n;;;;\r\nB;2020-01-20;00:00;+12;-30\r\n'
    ),
}


@pytest.fixture
def run_with_file(cluster, tiled_dataset, tmp_path):
    def run_query(flag, text, *options):
        (tmp_path / "input.txt").write_text(text, newline="")
        arguments = ["--dataset", tiled_dataset, flag, tmp_path / "input.txt", *options]
        return cluster.run("query", *arguments, "-o", tmp_path / "out.nc", check=False)

    return run_query


def read_filters(path):
    return json.loads(xr.load_dataset(path).attrs["nearcut_query"])["filters"]


@pytest.mark.parametrize("form", TRACK_TEXTS)
@pytest.mark.parametrize(("name", "keys"), [("track", list(TRACK)), ("points", ["lat", "lon"])])
def test_positions_are_read_from_csv(run_with_file, tmp_path, form, name, keys):
    assert run_with_file(f"--{name}", TRACK_TEXTS[form]).stderr == ""
    expected = {"name": name} | {key: TRACK[key] for key in keys}
    assert read_filters(tmp_path / "out.nc") == [expected]


def test_time_zone_column_is_applied(run_with_file, tmp_path):
    text = "date,time,Time zone,lat,lon\n2020-01-02,06:00,-08:00,1,2\n2020-01-02,23:00,UTC+1,1,2"
    assert run_with_file("--track", text).stderr == ""
    times = read_filters(tmp_path / "out.nc")[0]["time"]
    assert times == ["2020-01-02 06:00-08:00", "2020-01-02 23:00+1"]


def test_option_names_unusual_columns(run_with_file, tmp_path):
    text = "Fix,Y,X,lat\n2020-01-02 06:00,-1.5,200.25,0\n2020-01-20 00:00,12,-30,0"
    assert "--track-columns" in run_with_file("--track", text).stderr
    assert run_with_file("--track", text, "--track-columns", "time=Fix, lat=y,lon=X").stderr == ""
    assert read_filters(tmp_path / "out.nc") == [{"name": "track"} | TRACK]


def test_polygon_is_read_from_geojson(run_with_file, tmp_path):
    geometry = {"type": "Polygon", "coordinates": [[[150, -30], [200, -30], [175, 5]]]}
    assert run_with_file("--polygon", json.dumps(geometry)).stderr == ""
    assert read_filters(tmp_path / "out.nc") == [{"name": "polygon", "geometry": geometry}]


@pytest.mark.parametrize(
    ("flag", "text", "cause"),
    [
        ("--points", "1,2\n", "no line names the columns"),
        ("--points", "lat,Longitude (°W)\n1,2\n", "no line names the columns"),
        ("--points", "lat,lon\n", "no position"),
        ("--points", "lat,lon,latitude\n1,2,3\n", "two columns for 'lat'"),
        ("--points", "lat,lon\n1,5,2,5\n", "line 2: it has 4 fields"),
        ("--points", "lat,lon\n1,2\n\n3\n", "line 4: lon is ''"),
        ("--track", "time,lat,lon\n01/02/2020,1,2\n", "line 2: date '01/02/2020' is ambiguous"),
        ("--points", 'lat,lon,note\n1,2,"see\n3,4\n', "line 2: a quoted field does not end"),
        ("--points", "id,lat,lon\nA,1,2\nSubtotal,1,2\nB,3,4\n", "line 4: it follows a row"),
        ("--track", "time,lat,lon\n43831,1,2\n", "line 2: time '43831' looks like a spreadsheet"),
        ("--track", "date,time,lat,lon\n2020-01-02 05:00,06:00,1,2\n", "line 2: date '2020-01-02"),
        ("--track", "date,Local time,lat,lon\n2020-01-02,0600,1,2\n", "line 1: no position has"),
        ("--track", "date,Uhrzeit,lat,lon\n2020-01-02,06:00,1,2\n", "line 2: no position has"),
        ("--track", "date,lat,lon\n03.03.20,1,2\n", "line 2: date '03.03.20' is ambiguous"),
        ("--points", "lat,lon,id\n1,2,A\n3,4,B\n2,3,Mean\n", "line 4: the row with 'Mean'"),
        ("--points", "lat,NS,lon\n-1,N,2\n", "line 2: lat is -1, and its hemisphere"),
        ("--points", "lat,a,lon\n1,S,2\n3,N,4\n", "'a' may hold the hemisphere of lat"),
        ("--points", "lat_deg,lat_min,lon\n1,30,2\n", "'lat_min' may hold minutes"),
        ("--track", "time,tz,lat,lon\n2020-01-02 06:00,PST,1,2\n", "time zone of '2020-01-02"),
        ("--track", "time,tz,lat,lon\n2020-01-02 06:00,+8,1,2\n", "is '+8'; expected UTC"),
        ("--track", "time,a,lat,lon\n2020-01-02 06:00,CEST,1,2\n", "'CEST' in column 'a'"),
        ("--track", "time,a,lat,lon\n2020-01-02 06:00,p.m.,1,2\n", "'p.m.' in column 'a'"),
        ("--polygon", "POLYGON ((1 2))", "not valid JSON"),
    ],
)
def test_malformed_file_is_refused_with_its_name_and_cause(run_with_file, flag, text, cause):
    process = run_with_file(flag, text)
    assert process.returncode == 1 and "input.txt" in process.stderr and cause in process.stderr
