"""The web console in Chromium. Screenshots are written to build/screenshots."""

import json
import subprocess
from dataclasses import replace

import cftime
import numpy as np
import pytest
import xarray as xr
from selenium.webdriver import ActionChains, Keys

import nearcut
from harness.browser import start_browser
from harness.cluster import NEARCUT_BINARY, start_cluster, wait_until
from harness.filter_descriptors import read_descriptors
from harness.gateway import add_user, list_gateway_clients
from harness.source_files import write_source_file
from harness.testing.constant_fields import ingest_fields

MAP = "[aria-label=Map]"
RESULT = "[aria-label=Result]"
ESTIMATE = "[aria-label='Estimated cost']"
MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture(scope="module")
def shared_browser():
    with start_browser() as running_browser:
        yield running_browser


@pytest.fixture
def browser(shared_browser):
    yield shared_browser
    assert shared_browser.read_errors() == []


@pytest.fixture(scope="module")
def gateway(cluster):
    return list_gateway_clients(cluster)[1]


def fill_fields(browser, **values):
    for name, value in values.items():
        browser.fill_field(f"[name={name}]", value)


def add_filter(browser, name, **values):
    browser.fill_field("[aria-label='Add a filter']", name)
    fill_fields(browser, **values)


def run_query(browser):
    browser.find_element("button.primary:enabled:not(.sign-in *)").click()


def read_pointer_values(browser, x_offset, y_offset):
    """Returns the caption for an offset in pixels from the centre of the result's plot."""
    frame = browser.find_element(f"{RESULT} :is(.frame, .map:has(.data canvas))")
    browser.driver.execute_script("arguments[0].scrollIntoView({block: 'center'})", frame)
    ActionChains(browser.driver, 0).move_to_element_with_offset(frame, x_offset, y_offset).perform()
    caption = browser.get_texts(f"{RESULT} figcaption")[0]
    return dict(item.split(" ", 1) for item in caption.split(" · "))


def wait_for_map(browser):
    return browser.find_element(f"{MAP} figure[aria-busy=false] .map")


def read_center_pixel(browser, card):
    """Returns the color of the data at the centre of a map."""
    script = """const box = arguments[0].getBoundingClientRect();
        const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
        for (const canvas of arguments[0].querySelectorAll(".data canvas.leaflet-tile-loaded")) {
          const tile = canvas.getBoundingClientRect();
          if (tile.left <= x && x < tile.right && tile.top <= y && y < tile.bottom) {
            const position = [x - tile.x, y - tile.y].map((offset) => offset * 256 / tile.width);
            return [...canvas.getContext("2d").getImageData(...position, 1, 1).data];
          }
        }"""
    surface = browser.find_element(f"{card} .map")
    return wait_until(lambda: browser.driver.execute_script(script, surface), "a tile is drawn")


def run_python_text(browser, cluster, monkeypatch):
    monkeypatch.setenv("NEARCUT_CONFIG", str(cluster.config_path))
    namespace = {}
    exec(browser.get_texts("pre")[0], namespace)
    return namespace["result"]


def test_wrong_and_revoked_tokens_lead_to_the_sign_in_page(
    browser, cluster, gateway, tiled_dataset
):
    browser.open_page(replace(gateway, token="wrong"), "datasets")
    browser.wait_for_text("the token is wrong", "form")
    browser.save_screenshot("sign_in")

    token = add_user(cluster, "console-user")[0].token
    browser.open_page(replace(gateway, token=f' "{token}",'), "datasets")
    browser.wait_for_text("40 time × 90 lat × 180 lon")
    browser.save_screenshot("datasets")

    cluster.run("user", "revoke", "console-user")
    browser.find_element(f"a[href$='/{tiled_dataset}']").click()
    browser.wait_for_text("revoked", "form")


def test_main_job_from_a_dragged_box_equals_its_python_and_shell_text(
    browser, cluster, gateway, tiled_dataset, tmp_path, monkeypatch
):
    browser.open_page(gateway, f"datasets/{tiled_dataset}")
    surface = wait_for_map(browser)
    browser.find_element(f"{MAP} .map-buttons button").click()
    # The world has 1,024 pixels.
    ActionChains(browser.driver).drag_and_drop_by_offset(surface, 256, -144).perform()
    names = ("South", "North", "West", "East")
    bounds = [float(browser.find_element(f"[name={name}]").get_property("value")) for name in names]
    assert bounds == pytest.approx([0, 45, 0, 90], abs=1.5)
    add_filter(browser, "regrid", resolution=4, method="conservative")
    add_filter(browser, "mask", keep="quality_level >= 4")
    browser.find_element("[title='Move up']").click()
    add_filter(browser, "gradient")
    browser.find_element("[title=Remove]").click()
    add_filter(browser, "reduce_time", statistics="mean, count")

    run_query(browser)

    expected = run_python_text(browser, cluster, monkeypatch)
    filters = json.loads(expected.attrs["nearcut_query"])["filters"]
    assert [item["name"] for item in filters] == ["mask", "regrid", "reduce_time"]
    for offsets in [(-220, -110), (-100, 90), (0, 0), (200, 20), (230, 120)]:
        shown = read_pointer_values(browser, *offsets)
        value = expected.sst_mean.sel(lat=float(shown["lat"]), lon=float(shown["lon"]))
        np.testing.assert_allclose(float(shown["sst_mean"].replace("missing", "nan")), value, 1e-5)
    browser.save_screenshot("map")
    browser.fill_field("[aria-label=Language]", "Command line")
    monkeypatch.setenv("PATH", str(NEARCUT_BINARY.parent), prepend=":")
    subprocess.run(["sh", "-c", browser.get_texts("pre")[0]], cwd=tmp_path, check=True)
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "result.nc"), expected)
    urls = browser.driver.execute_script(
        "return performance.getEntriesByType('resource').map(e => e.name)"
    )
    assert urls and all(url.startswith(gateway.url) for url in urls)


def test_one_cell_gives_a_series_and_several_steps_give_a_slider(
    browser, cluster, gateway, tiled_dataset, monkeypatch
):
    browser.open_page(gateway, f"datasets/{tiled_dataset}")
    run_query(browser)
    expected = run_python_text(browser, cluster, monkeypatch).sst
    browser.find_element(f"{RESULT} [type=range]").click()
    time = browser.get_texts(f"{RESULT} .field span")[0].removeprefix("time ")
    assert time.startswith("2020-01-2")
    for x_offset in (330, 200, -100, -350, -200, -400):
        shown = read_pointer_values(browser, x_offset, 30)
        series = expected.sel(lat=float(shown["lat"]), lon=float(shown["lon"]))
        value = float(shown["sst"].replace("missing", "nan"))
        np.testing.assert_allclose(value, series.sel(time=time).item(), 1e-5)

    fill_fields(
        browser, South=shown["lat"], North=shown["lat"], West=shown["lon"], East=shown["lon"]
    )
    run_query(browser)

    browser.find_element(f"{RESULT} .series")
    shown = read_pointer_values(browser, 200, 0)
    assert float(shown["sst"]) == pytest.approx(series.sel(time=shown["time"]).item(), rel=1e-5)
    browser.save_screenshot("series")


def test_named_input_is_part_of_the_query_its_link_and_its_python_text(
    browser, cluster, gateway, tiled_dataset, monkeypatch
):
    browser.open_page(gateway, f"datasets/{tiled_dataset}")
    add_filter(browser, "mask", keep="index:values > 0")
    browser.wait_for_text("index", ESTIMATE)
    fill_fields(browser, inputs='{"index": {"month": [1, 2], "values": [null, 1]}}')
    browser.find_element("button.primary:enabled:not(.sign-in *)")

    browser.driver.refresh()

    browser.wait_for_text("with_inputs", "pre")
    has_values = run_python_text(browser, cluster, monkeypatch).sst.notnull().any(["lat", "lon"])
    assert has_values.values.tolist() == [False] * 31 + [True] * 9


def test_query_survives_a_reload_and_its_result_is_saved(
    browser, cluster, gateway, tiled_dataset, tmp_path, monkeypatch
):
    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    browser.driver.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    browser.open_page(gateway, f"datasets/{tiled_dataset}")
    fill_fields(browser, South=-5, North=5)
    add_filter(browser, "mask", keep="quality_level >= 4")
    add_filter(browser, "reduce_space", statistics="max")
    expected_code = browser.get_texts("pre")[0]

    browser.driver.refresh()
    run_query(browser)
    browser.wait_for_text("Save as NetCDF", RESULT)
    browser.find_elements(f"{RESULT} .row button")[0].click()

    assert browser.get_texts("pre")[0] == expected_code
    path = tmp_path / f"{tiled_dataset}.nc"
    wait_until(lambda: path.exists() and path.stat().st_size > 0, "the file is saved")
    xr.testing.assert_equal(xr.load_dataset(path), run_python_text(browser, cluster, monkeypatch))
    browser.save_screenshot("saved")


@pytest.mark.parametrize(
    ("calendar", "day_count", "expected_labels"),
    [
        ("standard", 1500, ["1971", "1972", "1973", "1974"]),
        ("360_day", 300, ["1970-03", "1970-05", "1970-07", "1970-09", "1970-11"]),
    ],
)
def test_time_ticks_are_the_starts_of_months_or_years(
    browser, gateway, calendar, day_count, expected_labels
):
    variable = {"attributes": {"calendar": calendar}}
    scale = {"variable": variable, "min": 1, "max": day_count * 86400, "length": 760}
    browser.driver.get(gateway.url)

    ticks = browser.driver.execute_script(
        "return import('/console/plot/ticks.js')"
        ".then(m => m.listTicks({...arguments[0], getPosition: Number}, 110))",
        scale,
    )

    assert [tick["label"] for tick in ticks] == expected_labels
    dates = cftime.num2date(
        [tick["position"] for tick in ticks], "seconds since 1970-01-01", calendar
    )
    assert {date.day for date in dates} == {1}


def test_invalid_input_is_explained_and_cannot_run(browser, gateway, tiled_dataset):
    browser.open_page(gateway, f"datasets/{tiled_dataset}")
    fill_fields(browser, South="1,5")
    browser.wait_for_text("South: '1,5' is not a number", ESTIMATE)
    fill_fields(browser, South=" 1.5 ")
    add_filter(browser, "mask", keep="quality > 3")
    browser.wait_for_text("unknown variable 'quality'", ESTIMATE)
    assert not browser.find_element("button.primary").is_enabled()


def test_builder_offers_every_described_filter_and_parameter(browser, gateway):
    browser.open_page(gateway, "datasets")
    catalog = browser.driver.execute_script(
        "return import('/console/explore/filter_catalog.js').then(m => m.BUILTIN_FILTERS)"
    )

    assert {name: set(parameters) for name, parameters in catalog.items()} == {
        descriptor.name: {parameter.name for parameter in descriptor.parameters}
        for descriptor in read_descriptors()
        if descriptor.name != "decode"
    }


@pytest.mark.parametrize(
    "calendar", ["standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"]
)
def test_dates_equal_those_of_cftime(browser, gateway, calendar):
    values = (np.random.default_rng(1).integers(-4e8, 2e8, 300) * 60).tolist()
    browser.driver.get(gateway.url)

    texts = browser.driver.execute_script(
        "return import('/console/calendar.js')"
        ".then(m => arguments[0].map(value => m.formatDateTime(value, arguments[1])))",
        values,
        calendar,
    )

    dates = cftime.num2date(values, "seconds since 1970-01-01", calendar)
    assert texts == [date.strftime("%Y-%m-%d %H:%M") for date in dates]


def test_names_and_attributes_stay_text(browser, cluster, gateway, dataset_name, tmp_path):
    variables = {"sst": (np.arange(4.0), {"long_name": MARKUP, "units": MARKUP})}
    cluster.run(
        "ingest", dataset_name, write_source_file(tmp_path / "a.nc", variables, [0, 1], [0, 1])
    )

    browser.open_page(gateway, f"datasets/{dataset_name}")
    browser.wait_for_text(MARKUP, "td")
    browser.wait_for_text(MARKUP, f"{MAP} .legend")
    browser.open_page(gateway, f"jobs/{MARKUP}")
    browser.wait_for_text(MARKUP, "[role=alert]")

    assert browser.get_texts("main img") == []
    policy = gateway.send_request("GET", "/").headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy


def test_job_page_draws_placement_and_stream_bytes(browser, gateway, tiled_dataset):
    filters = [
        {"name": "mask", "keep": "quality_level >= 4", "placement": "storage"},
        {"name": "regrid", "resolution": 10, "placement": "compute"},
        {"name": "reduce_time"},
    ]
    gateway.start_query({"dataset": tiled_dataset, "filters": filters}, "drawn").read_statistics()

    browser.open_page(gateway, "jobs")
    browser.wait_for_text("drawncompleted", "tr")
    browser.save_screenshot("jobs")
    browser.open_page(gateway, "jobs/drawn")

    browser.find_element(".stage")
    placements = browser.get_texts(".stage title")[1:-1]
    assert placements == [
        "decode: storage",
        "mask: storage",
        "regrid: compute",
        "reduce_time: compute",
    ]
    labels = browser.get_texts(".stream-label")
    assert labels[0] == f"{40 * 90 * 180 * 3 / 2**20:.3} MiB"
    assert labels[-1] == f"{18 * 36 * 4 / 2**10:.3} KiB"
    browser.save_screenshot("job")


def test_queued_query_cancellation_and_node_failures_are_shown(browser):
    settings = {"query_slots": 1, "client_stall_timeout_seconds": 600}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        cluster.run("generate", "sst", "--days", 16, "--resolution", 0.25)
        gateway = list_gateway_clients(cluster)[0]
        stalled_stream = gateway.start_query({"dataset": "sst"})
        browser.open_page(gateway, "datasets/sst")
        run_query(browser)
        browser.wait_for_text("is queued at position 1", RESULT)
        browser.find_element(f"{RESULT} button").click()
        browser.wait_for_text("was cancelled", RESULT)
        assert "cancelled" in [
            job["state"] for job in gateway.request_json("GET", "/v1/jobs")["jobs"]
        ]

        storage_node = cluster.get_nodes("storage")[1]
        cluster.kill_node(storage_node)
        browser.open_page(gateway, "cluster")
        browser.wait_for_text(f"{storage_node['id']}unreachable", "tbody tr:first-child")
        browser.wait_for_text("Large queries / slots1 / 1")
        browser.save_screenshot("cluster")

        browser.open_page(gateway, "datasets/sst")
        run_query(browser)
        browser.wait_for_text("is queued", RESULT)
        cluster.kill_node(cluster.get_nodes("compute")[0])
        browser.wait_for_text("ended before the result was complete", RESULT)
        stalled_stream.close()


def test_cluster_page_stays_compact_with_600_nodes(browser, gateway):
    """The status repeats the nodes of a real response."""
    status = gateway.request_json("GET", "/v1/cluster")
    templates = {node["role"]: node for node in status["nodes"]}
    generator = np.random.default_rng(1)
    status["nodes"] = nodes = [
        templates[role] | {"id": f"{role}-{index}", "resident_bytes": generator.uniform(1e8, 4e8)}
        for role, count in (("storage", 500), ("compute", 100))
        for index in range(count)
    ] + [templates["metadata"]]
    status["is_healthy"] = False
    nodes[317] = {"id": "storage-317", "role": "storage", "state": "unreachable", "reason": MARKUP}
    nodes[542]["resident_bytes"] = 0.97 * nodes[542]["memory_bytes"]
    status["replication"]["nodes"] = [
        {"id": "storage-99", "state": "repairing", "missing_file_count": 1234}
    ]
    browser.open_page(gateway, "datasets")
    browser.wait_for_text("Datasets", "h1")

    browser.driver.execute_script(
        "window.fetch = async () => Response.json(arguments[0]); location.hash = '/cluster'", status
    )

    assert len(browser.find_elements(".node")) == 601
    assert browser.get_texts("td:first-child")[:3] == ["storage-317", "compute-42", "storage-99"]
    assert browser.driver.execute_script("return document.body.scrollHeight") < 1800
    browser.save_screenshot("cluster_600")
    browser.fill_field("[type=search]", "Storage-499")
    assert browser.get_texts("td:first-child") == ["storage-499"]


def test_blank_time_bound_includes_a_last_step_that_is_labelled_at_its_start(
    browser, cluster, gateway, dataset_name, tmp_path, monkeypatch
):
    days = np.arange(4.0)
    variables = {"day": (np.repeat(days + 1, 4), {})}
    path = write_source_file(tmp_path / "days.nc", variables, [0, 1], [0, 1], days)
    source = xr.load_dataset(path, decode_times=False)
    source["time_bnds"] = ("time", "bnds"), np.column_stack([days, days + 1])
    source.time.attrs["bounds"] = "time_bnds"
    source.to_netcdf(path)
    cluster.run("ingest", dataset_name, path)
    browser.open_page(gateway, f"datasets/{dataset_name}")

    fill_fields(browser, From="2020-01-03")
    run_query(browser)

    browser.wait_for_text("Save as NetCDF", RESULT)
    result = run_python_text(browser, cluster, monkeypatch)
    assert result["day"][:, 0, 0].values.tolist() == [3, 4]


@pytest.fixture(scope="module")
def regional_dataset(cluster):
    lon = np.arange(200, 331.0, 10)
    return ingest_fields(cluster, {"x": (lon, {})}, lat=range(15, 76, 10), lon=lon)


def test_blank_bound_ends_at_the_end_of_the_axis(
    browser, cluster, gateway, regional_dataset, monkeypatch
):
    browser.open_page(gateway, f"datasets/{regional_dataset}")
    fill_fields(browser, West=-100)
    result = run_python_text(browser, cluster, monkeypatch)
    assert result["lon"].values.tolist() == list(range(-100, -29, 10))


def test_blank_bound_adds_no_row_to_an_empty_selection(
    cluster, gateway, regional_dataset, monkeypatch
):
    # The refused estimate would be an error in the log of the shared browser.
    with start_browser() as browser:
        browser.open_page(gateway, f"datasets/{regional_dataset}")
        fill_fields(browser, South=80)
        with pytest.raises(nearcut.InvalidQueryError, match="empty selection"):
            run_python_text(browser, cluster, monkeypatch)


@pytest.mark.parametrize(("west", "east", "expected_alpha"), [(220, 300, 255), (300, 220, 0)])
def test_map_has_no_values_in_gap(browser, gateway, regional_dataset, west, east, expected_alpha):
    browser.open_page(gateway, f"datasets/{regional_dataset}")
    fill_fields(browser, West=west, East=east)
    run_query(browser)
    assert read_center_pixel(browser, RESULT)[3] == expected_alpha


def test_detached_job_is_listed_and_its_result_is_shown_and_saved(
    browser, client, gateway, tiled_dataset, tmp_path
):
    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    browser.driver.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    query = client.dataset(tiled_dataset).select("sst").reduce_time("mean")
    job = query.submit_job()
    job.wait_until_finished()

    browser.open_page(gateway, "jobs")
    browser.wait_for_text(f"{job.job_id}completed", "tr")
    browser.open_page(gateway, f"jobs/{job.job_id}")

    expected = query.to_xarray()
    shown = read_pointer_values(browser, 200, 20)
    value = expected.sst_mean.sel(lat=float(shown["lat"]), lon=float(shown["lon"]))
    np.testing.assert_allclose(float(shown["sst_mean"].replace("missing", "nan")), value, 1e-5)
    browser.find_elements(f"{RESULT} .row button")[0].click()
    path = tmp_path / f"job.{job.job_id}.nc"
    wait_until(lambda: path.exists() and path.stat().st_size > 0, "the file is saved")
    xr.testing.assert_equal(xr.load_dataset(path), expected)
    browser.save_screenshot("detached_job")


@pytest.mark.parametrize("chain", [[], [{"name": "reduce_space"}]], ids=["maps", "series"])
def test_saved_climatology_is_selected_by_month(
    browser, client, gateway, tiled_dataset, dataset_name, chain
):
    filters = [*chain, {"name": "reduce_time", "group_by": "month"}]
    query = client.query({"dataset": tiled_dataset, "variables": ["sst"], "filters": filters})
    query.save_dataset(dataset_name)
    browser.open_page(gateway, f"datasets/{dataset_name}")

    browser.fill_field("[name='First month']", 1)
    run_query(browser)

    browser.find_element(f"{RESULT} .series" if chain else f"{RESULT} [type=range]")


def test_link_restores_the_query_and_the_map_without_the_token(
    browser, cluster, gateway, tiled_dataset, dataset_name
):
    browser.open_page(gateway, f"datasets/{tiled_dataset}?view=-21,-121,4")
    fill_fields(browser, From="2020-01-05", South=-30)
    add_filter(browser, "regrid", resolution=4, method="nearest")
    fill_fields(browser, Mask="quality_level >= 0", Minimum=280, Maximum="310" + Keys.ENTER)
    wait_until(lambda: "range=280,310" in browser.driver.current_url, "the link has the limits")
    wait_for_map(browser).click()
    browser.find_element(f"{MAP} .series")
    link, code = browser.driver.current_url, browser.get_texts("pre")[0]
    browser.save_screenshot("dataset_map")

    assert gateway.token not in link
    browser.open_page(add_user(cluster, dataset_name)[1], link.partition("#/")[2])

    wait_for_map(browser)
    assert browser.get_texts("pre")[0] == code and "regrid" in code
    assert browser.get_texts(f"{MAP} output") == ["2020-01-05"]
    box = {"time": "2020-01-05", "lat": -21, "lon": -121}
    value = cluster.query({"dataset": tiled_dataset, "box": box}).sst.item()
    legend = gateway.request_json(
        "GET", f"/tiles/{tiled_dataset}/sst/latest/legend.json?range=280,310"
    )
    expected_color = bytes.fromhex(legend["colors"][round(value - 280)][1:])
    assert read_center_pixel(browser, MAP) == pytest.approx([*expected_color, 255], abs=12)
    browser.find_element(f"{MAP} .series")


def test_skewed_values_start_on_a_logarithmic_scale_and_errors_are_shown(cluster, gateway):
    lon = np.arange(100.0)
    name = ingest_fields(cluster, {"chlor_a": (10 ** (lon / 25 - 2), {})}, lat=[0, 1], lon=lon)
    with start_browser() as browser:
        browser.open_page(gateway, f"datasets/{name}")
        wait_for_map(browser)
        assert browser.find_element("[name=Scale]").get_property("value") == "log"
        assert {"0.1", "1", "10"} <= set(browser.get_texts(".color-bar span"))

        fill_fields(browser, Mask="quality > 3" + Keys.ENTER)
        browser.wait_for_text("unknown variable 'quality'", MAP)
        browser.open_page(gateway, f'datasets/{name}?query={{"version":1}}')
        browser.wait_for_text("has no field for 'version'")


def test_search_narrows_the_list(browser, gateway, tiled_dataset, regional_dataset):
    browser.open_page(gateway, "datasets")
    browser.wait_for_text(regional_dataset, "table")

    fill_fields(browser, North=-10)

    wait_until(lambda: regional_dataset not in browser.get_texts("td a"), "the list is narrowed")
    assert tiled_dataset in browser.get_texts("td a")
    fill_fields(browser, Words="no-such-word")
    browser.wait_for_text("No match.")
