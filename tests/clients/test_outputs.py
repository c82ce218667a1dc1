"""The output formats and the arguments of `nearcut query`."""

import json
import subprocess

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from PIL import Image

from harness.cf_checker import list_cf_findings
from harness.cluster import NEARCUT_BINARY, exceeds_memory_limit
from harness.source_files import write_source_file

MAIN_JOB_FLAGS = ["--mask", "quality_level >= 4", "--regrid", 5, "--reduce-time", "mean,count"]
QUERY_FLAGS = {
    "subset": ["--variables", "sst,quality_level", "--lat=-31:47", "--lon=100:-20"],
    "main_job": ["--variables", "sst", *MAIN_JOB_FLAGS],
}


@pytest.fixture
def write_output(cluster, tiled_dataset, tmp_path):
    def run_query(name, *flags, dataset=tiled_dataset):
        cluster.run("query", "--dataset", dataset, *flags, "-o", tmp_path / name)
        return tmp_path / name

    return run_query


@pytest.fixture(params=QUERY_FLAGS)
def flags(request):
    return QUERY_FLAGS[request.param]


def load_query(client, path):
    return client.query(json.loads(xr.load_dataset(path).attrs["nearcut_query"]))


@pytest.mark.filterwarnings("error")
def test_all_array_outputs_hold_the_same_dataset(write_output, flags, client, tmp_path):
    expected = xr.load_dataset(write_output("cli.nc", *flags))
    query = load_query(client, tmp_path / "cli.nc")
    write_output("cli.zarr", *flags)
    query.to_netcdf(tmp_path / "python.nc")
    query.to_zarr(tmp_path / "python.zarr")

    results = [
        xr.load_dataset(tmp_path / name) for name in ("cli.zarr", "python.nc", "python.zarr")
    ]
    for result in (*results, query.to_xarray()):
        xr.testing.assert_identical(result, expected)
        assert result.dtypes == expected.dtypes


def test_netcdf_passes_the_cf_checker_and_opens_in_cdo(write_output, flags, client, tmp_path):
    paths = [write_output("cli.nc", *flags), tmp_path / "python.nc"]
    load_query(client, paths[0]).to_netcdf(paths[1])

    assert [list_cf_findings(path) for path in paths] == [[], []]
    expected = xr.load_dataset(paths[0])
    name = "sst" if "sst" in expected else "sst_mean"
    command = ["cdo", "-s", "outputf,%.9g", "-timmax", "-fldmax", f"-selname,{name}", paths[0]]
    cdo = subprocess.run(command, capture_output=True, text=True, check=True)
    assert np.float32(cdo.stdout) == expected[name].max()
    # CDO warns about every scalar time coordinate, but reads it.
    assert [line for line in cdo.stderr.splitlines() if "time can't be assigned" not in line] == []


def test_source_attributes_are_made_to_conform(cluster, dataset_name, write_output, tmp_path):
    methods = "month: year: mean area: mean where sea (interval: 1 km)"
    attributes = {"units": "K", "Model scenario": "A1B", "cell_methods": methods}
    variables = {"sst": (np.ones(4, np.float32), attributes)}
    cluster.run(
        "ingest", dataset_name, write_source_file(tmp_path / "a.nc", variables, [0, 1], [0, 1])
    )

    path = write_output("out.nc", dataset=dataset_name)

    assert list_cf_findings(path) == []
    sst = xr.load_dataset(path).sst
    assert sst.cell_methods == "area: mean where sea (interval: 1 km)"
    assert (sst.Model_scenario, sst.original_cell_methods) == ("A1B", methods)


def test_reduced_time_is_a_scalar_coordinate_with_bounds(write_output):
    times = xr.load_dataset(write_output("subset.nc", "--lat", 1, "--lon", 1)).time.values

    result = xr.load_dataset(write_output("mean.nc", "--time-mean"))

    assert result.sst_mean.dims == ("lat", "lon")
    assert "time: mean" in result.sst_mean.cell_methods
    assert result.time_bnds[0] <= times[0] < result.time < times[-1] <= result.time_bnds[1]
    assert result.attrs["nearcut_dataset_version"] == 1


def test_csv_holds_the_netcdf_values(write_output, flags):
    dataset = xr.load_dataset(write_output("out.nc", *flags), drop_variables="crs")
    dataset = dataset.drop_dims("bnds").reset_coords(drop=True)
    expected = dataset.to_dataframe(next(iter(dataset.values())).dims).reset_index()

    table = pd.read_csv(write_output("out.csv", *flags))

    pd.testing.assert_frame_equal(table.astype(expected.dtypes), expected, check_exact=True)


def test_p9_outputs_are_not_repacked(cluster, dataset_name, write_output, tmp_path):
    paths = [
        write_source_file(
            tmp_path / f"day_{day}.nc",
            {"sst": (np.full(4, 4000, np.int16), {"scale_factor": scale, "add_offset": 0.0})},
            lat=[0, 1],
            lon=[0, 1],
            time=[day],
        )
        for day, scale in enumerate([0.001, 0.01])
    ]
    cluster.run("ingest", dataset_name, *paths)

    for name, load in (
        ("a.nc", xr.load_dataset),
        ("a.zarr", xr.load_dataset),
        ("a.csv", pd.read_csv),
    ):
        values = load(write_output(name, dataset=dataset_name))["sst"].values
        assert values.ravel().tolist() == [4.0] * 4 + [40.0] * 4


def test_map_has_north_at_the_top_and_missing_cells_in_grey(
    cluster, dataset_name, write_output, tmp_path
):
    variables = {"sst": (np.array([1, np.nan, 2, 3], np.float32), {})}
    cluster.run(
        "ingest", dataset_name, write_source_file(tmp_path / "a.nc", variables, [0, 1], [0, 1])
    )

    with Image.open(write_output("map.png", dataset=dataset_name)) as image:
        south_west, south_east, north_west, north_east = (
            image.getpixel((image.width * column // 3, image.height * row // 3))
            for row in (2, 1)
            for column in (1, 2)
        )

    assert south_east == (200, 200, 200)
    assert sum(south_west) < sum(north_west) < sum(north_east)


@pytest.mark.parametrize("plot_flags", [["--lat", 1], ["--lon", 181], ["--lat", 1, "--lon", 181]])
def test_series_and_hovmoller_diagrams_are_drawn(write_output, plot_flags):
    with Image.open(write_output("plot.PNG", "--variables", "quality_level", *plot_flags)) as image:
        is_coloured = np.ptp(np.asarray(image), axis=2) > 50

    assert is_coloured.sum() > 1000


def test_flags_state_the_same_query_as_a_file(cluster, write_output, tiled_dataset, tmp_path):
    query = {
        "dataset": tiled_dataset,
        "box": {
            "time": ["2020-01-02T06:00", "2020-01-09 18:30:00"],
            "lat": [-5, 5],
            "lon": [-170, -120],
        },
        "filters": [
            {"name": "reduce_time", "statistics": ["mean"]},
            {"name": "stride", "lon": 2},
            {"name": "regrid", "method": "conservative", "resolution": 2.5},
        ],
        "dtype": "float64",
        "version": 1,
    }
    (tmp_path / "query.json").write_text(json.dumps(query, indent=2), "utf-8-sig", newline="\r\n")
    cluster.run("query", tmp_path / "query.json", "-o", tmp_path / "file.nc")
    box_flags = ["--time", ":".join(query["box"]["time"]), "--lat", "-5:+5", "--lon=-170:-120"]
    filter_flags = ["--time-mean", "--filter", json.dumps(query["filters"][1]), "--regrid", 2.5]

    result = xr.load_dataset(
        write_output(
            "flags.nc", *box_flags, *filter_flags, "--dtype=float64", "--dataset-version=1"
        )
    )

    assert json.loads(result.attrs["nearcut_query"]) == query
    xr.testing.assert_equal(result, xr.load_dataset(tmp_path / "file.nc"))


@pytest.mark.parametrize(
    ("name", "bad_flags", "message"),
    [
        ("out.txt", [], r"\.nc, \.zarr"),
        ("absent/out.nc", [], "No such file"),
        ("out.nc", ["--stats", "/absent/stats.json"], "stats.json"),
        ("out.nc", ["--lat", "5N:10N"], "--lat.*not a number"),
        ("out.nc", ["--variables", "salinity"], "salinity"),
        ("out.zarr", ["--time", "1990"], "extent"),
        ("out.nc", ["query.json"], "cannot be combined"),
        ("out.png", [], "time=40, lat=90, lon=180"),
    ],
)
def test_refused_query_names_the_cause_and_leaves_nothing(
    write_output, tmp_path, name, bad_flags, message
):
    with pytest.raises(RuntimeError, match=f"exited with.*{message}"):
        write_output(name, *bad_flags)

    assert list(tmp_path.iterdir()) == []


def test_zarr_replaces_only_a_zarr_store(write_output, client, tiled_dataset, tmp_path):
    query = client.dataset(tiled_dataset).select("sst", lat=1)
    path = write_output("out.zarr", "--variables", "quality_level", "--lat", 1)
    query.to_zarr(path)
    assert not (path / "quality_level").exists()
    write_output("out.zarr", "--variables", "sst", "--time-mean")
    assert not (path / "sst").exists()

    (path / ".zgroup").unlink()
    with pytest.raises(RuntimeError, match="not a Zarr store"):
        write_output("out.zarr")
    with pytest.raises(FileExistsError, match="not a Zarr store"):
        query.to_zarr(path)
    assert (path / "sst_mean").exists()
    assert list(tmp_path.iterdir()) == [path]


def test_png_memory_does_not_grow_with_the_panel_count(cluster, dataset_name, tmp_path):
    variables = {f"band{index}": (np.arange(4.0), {}) for index in range(16)}
    cluster.run(
        "ingest", dataset_name, write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 2])
    )

    def measure_peak_kib(*flags):
        query = [NEARCUT_BINARY, "query", "--dataset", dataset_name, "-o", tmp_path / "out.png"]
        command = ["/usr/bin/time", "--format=%M", "--output", tmp_path / "peak", *query, *flags]
        subprocess.run(command, env=cluster.environment, check=True)
        return int((tmp_path / "peak").read_text())

    limit_kib = measure_peak_kib("--variables", "band0") + 16 * 1024 - 1
    assert not exceeds_memory_limit(1024 * measure_peak_kib(), 1024 * limit_kib)


def test_plot_has_no_values_in_longitude_gap(cluster, dataset_name, tmp_path):
    """The map spans 180 W to 180 E, and the dataset 100 E to 100 W."""
    lon, plot_path = np.arange(100.5, 260), tmp_path / "result.png"
    path = write_source_file(tmp_path / "a.nc", {"field": (np.tile(lon, 2), {})}, [0, 1], lon)
    cluster.run("ingest", dataset_name, path)

    cluster.run("query", "--dataset", dataset_name, "--lon=-180:180", "-o", plot_path)

    # This pixel is at 30 W.
    color = Image.open(plot_path).convert("RGB").getpixel((516, 150))
    assert max(color) - min(color) < 16, f"{color=} is not grey"


@pytest.mark.parametrize(
    ("days", "flags", "expected_fraction"),
    [
        (np.r_[0:10, 30:40], [], 0.5),
        (np.r_[0:10, 20, 30:40], [], 19 / 40),
        (np.r_[0:40], ["--filter", '{"name": "stride", "time": 5}'], 0),
        (np.r_[0:59, 335:366], ["--filter", '{"name": "reduce_time", "group_by": "month"}'], 0.75),
    ],
    ids=["gap", "isolated_step", "stride", "months"],
)
def test_plot_has_no_values_in_time_gap(
    cluster, dataset_name, write_output, tmp_path, days, flags, expected_fraction
):
    variables = {"field": (np.tile([1.0, 2], days.size), {})}
    path = write_source_file(tmp_path / "a.nc", variables, [0], [0, 1], days)
    cluster.run("ingest", dataset_name, path)

    plot_path = write_output("result.png", *flags, dataset=dataset_name)

    # These rows are the plot area.
    column = np.asarray(Image.open(plot_path).convert("RGB"))[66:666, 300]
    assert (np.ptp(column, axis=1) < 16).mean() == pytest.approx(expected_fraction, abs=0.01)
