"""Map tiles, against NumPy and through GDAL."""

import io
import json
import os
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import numpy as np
import pytest
import xarray as xr
from PIL import Image

from harness.cluster import start_cluster, wait_until
from harness.gateway import add_user, list_gateway_clients
from harness.testing.gdal import read_raster
from harness.testing.ingest import decode_sources, make_source, write_netcdf
from harness.testing.manual import Shell
from harness.testing.swaths import write_granules
from harness.tiles import (
    assert_tile_shows,
    compute_pixel_means,
    fetch_tile,
    get_pixel_edges,
    get_tile_path,
    locate_tile,
)

LIMITS = (275, 295)
RANGE = "275,295"


@pytest.fixture(scope="module")
def gateway(cluster):
    return list_gateway_clients(cluster)[0]


def ingest_source(cluster, name, directory, source, *options):
    cluster.run("ingest", name, write_netcdf(source, directory / "source.nc"), *options)
    return decode_sources(source)


@pytest.fixture(scope="module")
def small_source(cluster, tmp_path_factory):
    """The decoded values of the dataset `tiles.small`."""
    directory = tmp_path_factory.mktemp("tiles")
    return ingest_source(cluster, "tiles.small", directory, make_source([0, 1, 2, 31]))


@pytest.mark.parametrize(
    "lon",
    [np.arange(0, 360, 0.5), np.arange(-179.5, 180), np.arange(150.1, 215, 2)],
    ids=["from_0", "from_-180", "across_the_antimeridian"],
)
def test_pixels_show_their_cells_at_every_zoom(cluster, gateway, dataset_name, tmp_path, lon):
    source = make_source([0, 1], lat=np.arange(-70.3, 60, 1.5), lon=lon)
    decoded = ingest_source(cluster, dataset_name, tmp_path, source)
    field = decoded.sst.where(decoded.quality >= 2)[0]
    positions = [(0.1, 179.99), (-0.1, -179.99), (58, 170), (80, 20)]
    tiles = {locate_tile(zoom, *position) for zoom in (0, 1, 3, 6, 20) for position in positions}

    for tile in sorted(tiles):
        selection = f"{dataset_name}/sst/2020-01-01"
        actual = fetch_tile(gateway, selection, tile, range=RANGE, mask="quality >= 2")
        assert_tile_shows(actual, compute_pixel_means(field, tile), LIMITS)


def test_coarse_tiles_share_one_job_and_other_gateways_use_the_partial_store():
    with start_cluster(2, 2, uses_cache=True) as cluster:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 0.025)
        filters = [{"name": "regrid", "resolution": 0.25}]
        query = {"dataset": "sst", "variables": ["sst"], "filters": filters, "cache": False}
        field = cluster.query(query).sst[0]
        gateways = add_user(cluster, "ada")

        for gateway in gateways:
            gateway.request_json("GET", "/tiles/sst/sst/latest/legend.json")
            for tile in [(0, 0, 0), (1, 0, 1), (2, 3, 1)]:
                actual = fetch_tile(gateway, "sst/sst/latest", tile, range=RANGE)
                assert_tile_shows(actual, compute_pixel_means(field, tile), LIMITS)

        def list_cached_bytes():
            jobs = gateway.request_json("GET", "/v1/jobs")["jobs"]
            details = [gateway.request_json("GET", f"/v1/jobs/{job['job_id']}") for job in jobs]
            sizes = [(job.get("statistics") or {}).get("cached_bytes", 0) for job in details]
            return any(sizes) and sizes

        assert len(wait_until(list_cached_bytes, "a job has reused work")) < 4


def test_date_of_several_steps_gives_their_mean(gateway, small_source):
    for time, field in {
        "2020-01": small_source.sst[:3].mean("time"),
        "latest": small_source.sst[3],
    }.items():
        actual = fetch_tile(gateway, f"tiles.small/sst/{time}", (0, 0, 0), range=RANGE)
        assert_tile_shows(actual, compute_pixel_means(field, (0, 0, 0)), LIMITS)


def test_default_range_is_that_of_the_legend_in_every_tile(gateway, small_source):
    selection = "tiles.small/wind/2020-01-02"
    tiles = [(2, x, y) for x in range(4) for y in (1, 2)]

    with ThreadPoolExecutor(len(tiles)) as pool:
        images = list(
            pool.map(lambda tile: fetch_tile(gateway, selection, tile, scale="log"), tiles)
        )

    limits = gateway.request_json("GET", f"/tiles/{selection}/legend.json?scale=log")["range"]
    assert 0 < limits[0] < 0.05 and 0.95 < limits[1] <= 1
    for tile, image in zip(tiles, images, strict=True):
        expected = np.log(compute_pixel_means(small_source.wind[1], tile))
        assert_tile_shows(image, expected, np.log(limits))


def test_saved_anomalies_have_diverging_colors_and_are_selected_by_month(
    client, gateway, small_source, dataset_name
):
    query = client.dataset("tiles.small").select("d").derive("d", "sst - 285")
    expected = query.reduce_time("mean", group_by="month")
    expected.save_dataset(dataset_name)
    field = expected.to_xarray().d_mean.sel(month=2)

    legend = gateway.request_json("GET", f"/tiles/{dataset_name}/d_mean/2/legend.json")

    assert legend["range"][0] == -legend["range"][1] and legend["colors"][15] == "#fafaf8"
    assert gateway.request_json("GET", f"/tiles/{dataset_name}/axes.json")["times"] == ["1", "2"]
    actual = fetch_tile(gateway, f"{dataset_name}/d_mean/2", (1, 0, 0))
    assert_tile_shows(actual, compute_pixel_means(field, (1, 0, 0)), legend["range"])


def test_flags_are_sampled_and_not_averaged(cluster, gateway, dataset_name):
    cluster.run("generate", dataset_name, "--days", 1, "--resolution", 0.1)

    actual = fetch_tile(gateway, f"{dataset_name}/quality_level/latest", (0, 0, 0), range="0,5")

    values = np.unique(actual[~np.isnan(actual)]) * 5
    assert len(values) > 2
    np.testing.assert_allclose(values, values.round(), atol=0.02)


def test_curvilinear_cells_are_drawn_at_their_positions(cluster, gateway, dataset_name, tmp_path):
    rows, columns = np.mgrid[:60, :80] / 2
    lat, lon = 20 + rows + columns / 2, 170 + columns - rows / 2
    source = xr.Dataset(
        {"north": (("y", "x"), lat), "east": (("y", "x"), lon)},
        {
            "lat": (("y", "x"), lat, {"units": "degrees_north"}),
            "lon": (("y", "x"), lon, {"units": "degrees_east"}),
        },
    )
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "source.nc"))

    for tile in (locate_tile(zoom, 45.1, 182.6) for zoom in (1, 4, 7, 12)):
        lat_edges, lon_edges = get_pixel_edges(tile)
        lon, lat = np.meshgrid(lon_edges[1:] % 360, lat_edges[:0:-1])
        rows, columns = np.linalg.solve(
            [[1, 0.5], [-0.5, 1]], [lat.ravel() - 20, lon.ravel() - 170]
        )
        margins = np.min([rows, 29.5 - rows, columns, 39.5 - columns], axis=0).reshape(lat.shape)
        for name, expected, origin in (("north", lat, 10), ("east", lon, 150)):
            limits = f"{origin},{origin + 64}"
            image = fetch_tile(gateway, f"{dataset_name}/{name}/latest", tile, range=limits)
            assert np.isnan(image[margins < -1.5]).all() and (margins > 1).any()
            np.testing.assert_allclose(
                (origin + 64 * image)[margins > 1], expected[margins > 1], atol=1
            )
    assert np.isnan(fetch_tile(gateway, f"{dataset_name}/east/latest", (5, 16, 16))).all()


def test_swath_is_drawn_from_its_bins_of_each_day(cluster, gateway, dataset_name, tmp_path):
    cluster.run("ingest", dataset_name, *write_granules(tmp_path, range(10)))
    filters = [{"name": "regrid", "resolution": 0.5}]
    bins = cluster.query({"dataset": dataset_name, "variables": ["sst"], "filters": filters}).sst

    dates = gateway.request_json("GET", f"/tiles/{dataset_name}/axes.json")["times"]

    assert len(dates) == 2
    for date, field in zip([dates[0], "latest"], bins, strict=True):
        for tile in [(0, 0, 0), (3, 2, 3), (3, 6, 4)]:
            actual = fetch_tile(gateway, f"{dataset_name}/sst/{date}", tile, range=RANGE)
            assert_tile_shows(actual, compute_pixel_means(field, tile), LIMITS)


def test_kept_tiles_follow_corrections_and_restrictions(cluster, dataset_name, tmp_path):
    gateway = add_user(cluster, dataset_name)[0]
    tile, fields = (0, 0, 0), []
    for seed, options in enumerate([(), ("--update",)]):
        source = make_source([0], seed)
        fields.append(ingest_source(cluster, dataset_name, tmp_path, source, *options).sst[0])
        for suffix, field in {"": fields[-1], "@1": fields[0]}.items():
            actual = fetch_tile(gateway, f"{dataset_name}{suffix}/sst/latest", tile, range=RANGE)
            assert_tile_shows(actual, compute_pixel_means(field, tile), LIMITS)

    cluster.run("dataset", "restrict", dataset_name, "root")

    with pytest.raises(RuntimeError, match="status 403"):
        fetch_tile(gateway, f"{dataset_name}/sst/latest", tile, range=RANGE)


def test_kept_tile_does_not_reveal_a_restricted_dataset_of_its_mask(
    cluster, gateway, small_source, dataset_name, tmp_path
):
    ingest_source(cluster, dataset_name, tmp_path, make_source([0, 1, 2, 31], seed=1))
    cluster.run("dataset", "restrict", dataset_name, "root")
    arguments = "tiles.small/sst/latest", (0, 0, 0)
    parameters = {"range": RANGE, "mask": f"{dataset_name}:quality > 2"}
    fetch_tile(gateway, *arguments, **parameters)

    with pytest.raises(RuntimeError, match="status 403"):
        fetch_tile(add_user(cluster, dataset_name)[0], *arguments, **parameters)


@pytest.mark.parametrize(
    ("path", "expected_text"),
    [
        ("sst/2021-01-01/0/0/0.png", "time 2020-01-01"),
        ("sst/2020-02-30/0/0/0.png", "2020-02-30"),
        ("ssh/latest/0/0/0.png", "valid variables: sst"),
        ("sst/latest/1/2/0.png", "x=2"),
        ("sst/latest/64/0/0.png", "at most 20"),
        ("sst/latest/0/0/0.jpg", ".png"),
        ("sst/latest/0/0/0.png?range=3,1", "ascending"),
        ("sst/latest/0/0/0.png?range=nan,1", "ascending"),
        ("sst/latest/0/0/0.png?range=0,1&scale=log", "positive"),
        ("sst/latest/0/0/0.png?ranges=0,1", "valid parameters: range"),
        ("sst/latest/0/0/0.png?level=5", "level"),
        ("sst/latest/0/0/0.png?mask=depth>1", "unknown variable 'depth'"),
    ],
)
def test_invalid_request_names_its_cause(gateway, small_source, path, expected_text):
    response = gateway.send_request("GET", f"/tiles/tiles.small/{path}")

    assert response.status == 400
    assert expected_text in json.load(response)["error"]["message"]


@pytest.mark.examples("other-tools", "Map tiles")
def test_gdal_reads_the_tiles_over_tls(examples, tmp_path):
    with start_cluster(2, 1, arguments=["--tls"]) as cluster:
        cluster.run("generate", "sst", "--days", 3, "--resolution", 2)
        cluster.run("user", "add", "ada", "-o", tmp_path / "ada.json")
        config = json.loads((tmp_path / "ada.json").read_text())
        url = config["endpoints"][0]
        script = examples.pop_script("sh").replace("gateway.example.org:7401", urlsplit(url).netloc)
        path = get_tile_path(
            "sst/sst/2020-01-02", (1, 1, 0), range="271,303", mask="quality_level>=4"
        )
        script += (
            f"curl --fail --cacert ada-ca.pem --oauth2-bearer $TOKEN -o tile.png '{url}{path}'"
        )

        Shell(tmp_path, os.environ | {"TOKEN": config["token"]}).run_bash(script)

    expected = np.asarray(
        Image.open(io.BytesIO((tmp_path / "tile.png").read_bytes())).convert("RGBA")
    )
    assert len(np.unique(expected[..., 3])) == 2
    actual = np.moveaxis(read_raster(tmp_path / "map.tif"), 0, -1)
    np.testing.assert_array_equal(actual[:256, 256:], expected)
