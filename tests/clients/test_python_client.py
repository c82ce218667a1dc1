"""The Python package: builder, errors, representations, xarray backend and installation."""

import datetime
import pickle
import re
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.cluster import REPOSITORY_DIRECTORY
from harness.gateway import add_user
from harness.python_package import install_python_client
from nearcut.xarray_backend import NearcutBackend


@pytest.fixture
def dataset(client, tiled_dataset):
    return client.dataset(tiled_dataset)


def open_lazily(client, name, **options):
    return xr.open_dataset(f"nearcut://{name}", engine=NearcutBackend, client=client, **options)


def test_builder_runs_the_main_job(cluster, dataset):
    selection = dataset.select("sst", time=("2020", "2023"), lat=(-5, 5), lon=(-170, -120))
    query = selection.mask("quality_level >= 4").regrid(0.5).reduce_time("mean").astype(float)

    assert "filters" not in selection.to_dict()
    assert query.explain()["result"]["variables"] == [{"name": "sst_mean", "dtype": "float64"}]
    xr.testing.assert_identical(query.to_xarray(decode_times=False), cluster.query(query.to_dict()))


def test_builder_has_a_method_for_every_built_in_filter():
    registry = (REPOSITORY_DIRECTORY / "src/filters/registry.cc").read_text()
    names = set(re.findall(r"define_(\w+)_filter", registry))

    assert names
    assert names - set(dir(nearcut.Query)) == set()


def test_server_accepts_the_parameters_of_the_builder_methods(dataset):
    query = (
        dataset.select("twice", lat=(0, 20))
        .decode(placement="storage")
        .derive("twice", "2 * sst", units="K", long_name="Twice", output=True)
        .convert_units("degC", variables=["twice"], from_units="K", difference=True)
        .stride(time=2, lat=2, lon=3)
        .gradient("twice", outputs="gradient")
        .regrid(grid=dataset.name, method="bilinear", crop=True, min_valid_fraction=0.5)
        .reduce_time(["min", "max"], "count", placement="compute", copies=2)
    )

    assert {"twice_gradient_min", "twice_gradient_count"} <= set(query.to_xarray())


@pytest.mark.parametrize(
    "box",
    [
        {"time": slice(None, datetime.date(2020, 1, 3)), "lat": slice(80, None)},
        {"time": (None, "2020-01-03"), "level": slice(None), "lat": (80, 90), "lon": slice(None)},
        {"time": (2020, np.datetime64("2020-01-03")), "lat": np.array([80, 90], np.float32)},
        {
            "time": np.array(["2020", "2020-01-03T23"], "M8[ns]"),
            "lat": [xr.DataArray(80), np.int8(90)],
        },
    ],
)
def test_select_accepts_the_values_of_common_libraries(dataset, box):
    expected = dataset.select("sst", time=("2020-01-01", "2020-01-03"), lat=(80, 90)).to_xarray()

    xr.testing.assert_equal(dataset.select(["sst"], **box).to_xarray(), expected)


def test_regrid_accepts_a_dataset_of_the_cluster_as_its_grid(client, dataset):
    selection = dataset.select("sst")

    assert selection.regrid(grid=dataset).to_dict() == selection.regrid(grid=dataset.name).to_dict()
    with pytest.raises(nearcut.InvalidQueryError, match="uses the latest"):
        selection.regrid(grid=client.dataset(dataset.name, version=1))
    with pytest.raises(nearcut.InvalidQueryError, match="xarray.*nearcut ingest"):
        selection.regrid(grid=xr.Dataset())


def test_errors_have_specific_types(cluster, client, dataset, tmp_path):
    with pytest.raises(nearcut.InvalidQueryError, match="salinity") as raised:
        dataset.select("salinity").to_xarray()
    assert pickle.loads(pickle.dumps(raised.value)).details["code"] == "invalid_argument"
    with pytest.raises(nearcut.InvalidQueryError, match="JSON"):
        dataset.select(lat=(np.nan, 5))
    with pytest.raises(nearcut.NearcutError, match="limit"):
        dataset.select().mask("sst > 0" + " " * 2**24).explain()
    with pytest.raises((nearcut.NotFoundError, nearcut.InvalidQueryError), match=r"\.\./jobs\?"):
        client.dataset("../jobs?").describe()
    with pytest.raises(nearcut.NotFoundError):
        client.job("absent").cancel()
    with pytest.raises(nearcut.AuthenticationError):
        nearcut.connect(cluster.config_path, token="wrong").dataset("a").select().to_xarray()
    with pytest.raises(nearcut.ConfigurationError, match="absent.json"):
        nearcut.connect(tmp_path / "absent.json")


def test_jobs_are_listed(client, dataset):
    stream = dataset.select("sst", lat=1).stream()

    assert sum(buffer.data.nbytes for buffer in stream) == stream.statistics["result_bytes"]
    assert stream.job_id in [job["job_id"] for job in client.list_jobs()]
    assert client.job(stream.job_id).describe()["dataset"] == dataset.name


def test_progress_bar_appears_only_on_request_outside_a_terminal(dataset, capsys):
    dataset.select("sst").to_xarray()
    assert capsys.readouterr().err == ""
    dataset.select("sst").to_xarray(progress=True)
    assert "100%" in capsys.readouterr().err


def test_representations_escape_text_and_hide_the_token(cluster, client, dataset):
    assert "&lt;script&gt;" in dataset.select().mask("<script>")._repr_html_()
    assert "quality_level" in dataset._repr_html_()
    assert "bottleneck" in dataset.select().explain()._repr_html_()
    assert client.list_datasets()[0]["name"] in client._repr_html_()
    assert cluster.read_config()["token"] not in repr(client) + client._repr_html_()


@pytest.mark.parametrize(
    "indexers",
    [
        {},
        {"time": -1, "lat": 40, "lon": 100},
        {"time": slice(3, 30, 7), "lat": slice(None, None, -3), "lon": slice(170, None)},
        {"time": [39, 0, 0, 1, 20], "lon": [179, 3, 4, 9]},
        {"lat": slice(5, 5)},
        {"lat": xr.Variable("point", [50, 2, 45]), "lon": xr.Variable("point", [7, 100, 8])},
        {
            "time": xr.Variable("point", [-1, 3, 3]),
            "lat": 40,
            "lon": xr.Variable("point", [7, -9, 7]),
        },
        {"lat": xr.Variable(("y", "x"), [[1, 80], [40, 41]]), "lon": xr.Variable("x", [170, 5])},
    ],
)
def test_backend_indexes_like_an_array_in_memory(client, dataset, indexers):
    expected = dataset.select("sst", "quality_level").to_xarray().isel(indexers)

    xr.testing.assert_equal(open_lazily(client, dataset.name).isel(indexers), expected)


def test_backend_reads_only_the_selected_cells(client, dataset):
    lazy_dataset = open_lazily(client, dataset.name)
    earlier_job_ids = {job["job_id"] for job in client.list_jobs()}

    values = lazy_dataset.sst.sel(time="2020-02", lat=slice(-5, 5)).isel(lon=slice(10)).values

    (job,) = [job for job in client.list_jobs() if job["job_id"] not in earlier_job_ids]
    assert job["selected_bytes"] == values.size * np.dtype(np.int16).itemsize


def test_backend_reads_scattered_points_within_the_request_rate_limit(cluster, dataset):
    token = add_user(cluster, "point-reader", "--max-requests-per-second", 2)[0].token
    points = {"time": [1, 20, 39], "lat": [40, 55, 30], "lon": [10, 170, 80]}
    indexers = {name: xr.Variable("point", indices) for name, indices in points.items()}

    with nearcut.connect(cluster.config_path, token=token) as user_client:
        actual = open_lazily(user_client, dataset.name).sst.isel(indexers).load()

    xr.testing.assert_equal(actual, dataset.select("sst").to_xarray().sst.isel(indexers))
    jobs = [job for job in cluster.run_json("job", "list")["jobs"] if job["user"] == "point-reader"]
    # Opening reads one cell of each variable.
    assert sorted(job["selected_bytes"] for job in jobs) == [2, 2, 2, 3]


def test_backend_accepts_the_decoding_options_of_xarray(client, dataset):
    encoded = open_lazily(client, dataset.name, decode_cf=False)

    assert (encoded.time.dtype, encoded.quality_level.dtype) == (np.float64, np.int8)


def test_dataframe_has_one_row_per_cell(dataset):
    query = dataset.select("sst", lat=(0, 4), lon=(-170, -164))

    assert query.to_dataframe().index.names == ["time", "lat", "lon"]
    series = query.reduce_space()
    np.testing.assert_array_equal(series.to_dataframe().sst_mean, series.to_xarray().sst_mean)
    assert len(series.reduce_time().to_dataframe()) == 1


def test_backend_works_with_dask_after_pickling(client, dataset):
    lazy_array = pickle.loads(pickle.dumps(open_lazily(client, dataset.name, chunks={}).sst))

    assert lazy_array.data.chunksize == (16, 50, 64)
    xr.testing.assert_identical(lazy_array.compute(), dataset.select("sst").to_xarray().sst)


@pytest.mark.parametrize(
    "name",
    [
        "a1b_360_day.nc",
        "atlantic_profiles.nc",
        "ghrsst_l3s_daily",
        "tas_noleap_gaussian.nc",
        "trmm_3b42_lon_lat.nc",
        "ostia_monthly.nc",
    ],
)
def test_backend_indexes_real_grids(cluster, client, dataset_name, samples_directory, name):
    cluster.run("ingest", dataset_name, samples_directory / name)
    dataset = client.dataset(dataset_name)
    expected = dataset.select(*dataset.describe()["variables"]).to_xarray()
    indexers = {axis: slice(size // 3, None, 2) for axis, size in expected.sizes.items()}

    xr.testing.assert_equal(
        open_lazily(client, dataset_name).isel(indexers), expected.isel(indexers)
    )


def test_installed_wheel_registers_the_xarray_engine(cluster, tiled_dataset, tmp_path):
    install_python_client(tmp_path)
    script = (
        "import xarray\n"
        f"dataset = xarray.open_dataset('nearcut://{tiled_dataset}', engine='nearcut')\n"
        "print(dataset.sst[0].values.shape)"
    )

    output = subprocess.check_output(
        [sys.executable, "-c", script], cwd=tmp_path, env=cluster.environment
    )

    assert output.strip() == b"(90, 180)"
    assert (tmp_path / "nearcut/py.typed").exists()
