"""Registered filters: values, the catalog, and the confinement of faulty code."""

import contextlib
import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
import xarray as xr

import nearcut
from harness.cluster import (
    NEARCUT_BINARY,
    has_exited,
    start_cluster,
    wait_until,
)
from harness.gateway import add_user, list_gateway_clients
from harness.reference import assert_bit_identical
from harness.registered_filters import EXAMPLE_SOURCES, register_filter
from harness.source_files import write_source_file
from harness.testing.analysis import ingest_random_values
from harness.testing.filter_variants import build_library, make_query, register_variant

LAT, LON = np.arange(-29.5, 30, 0.5), np.arange(0.25, 360, 0.5)
SEGMENT_SHAPE = "2,100,500"
INFINITE_LOOP = "for (volatile int is_running = 1; is_running;) {}"
BLOCKING_READ = f"char byte; read(0, &byte, 1); {INFINITE_LOOP}"


def list_filter_processes(cluster):
    nodes = cluster.get_nodes("storage", "compute")
    return [child for node in nodes for child in psutil.Process(node["pid"]).children()]


def is_confined(process):
    """Returns False for a fork server."""
    return process.rlimit(psutil.RLIMIT_AS)[1] != psutil.RLIM_INFINITY


@pytest.fixture(scope="module")
def source_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("source")


@pytest.fixture(scope="module")
def source(cluster, source_directory):
    for path in EXAMPLE_SOURCES.values():
        register_filter(cluster, path)
    return ingest_random_values(
        cluster, source_directory, 1, np.arange(21), LAT, LON, segment_shape=SEGMENT_SHAPE
    )


@pytest.mark.parametrize("placement", ["storage", "compute"])
def test_front_detector_matches_numpy(source, placement):
    values = source.values
    west, east = values.roll(lon=1), values.roll(lon=-1)
    difference, total = east - west, west + 2 * values + east
    kilometres = 4 * np.radians(1) * 6371
    zonal = (difference.shift(lat=1) + 2 * difference + difference.shift(lat=-1)) / np.cos(
        np.radians(values.lat)
    )
    gradient = np.hypot(zonal, total.shift(lat=1) - total.shift(lat=-1)) / kilometres
    expected = (gradient >= 0.03).where(np.isfinite(gradient + values))
    assert 0.1 < expected.mean() < 0.9

    query = source.select().filter("fronts", threshold=0.03, placement=placement)

    source.assert_matches(query, front=expected)


@pytest.mark.parametrize("placement", ["storage", "compute"])
def test_reducer_matches_numpy(source, placement):
    run = longest = np.zeros(source.values.shape[1:])
    for step in source.values.values:
        run = np.where(step > 289.995, run + 1, 0)
        longest = np.maximum(longest, run)

    query = source.select().filter("warm_spell", threshold=289.995, placement=placement)

    source.assert_matches(query, spell=np.where(source.values.count("time"), longest, np.nan))


def test_halo_is_missing_outside_the_box(cluster, source):
    value = "block->inputs[0][cell - 9 * block->input_stride + 9]"
    register_variant(cluster, "shifted", ON_LOAD="filter.halo = 9", VALUE=value)
    expected = source.values.sel(lon=slice(10, 300)).shift(lat=9, lon=-9)

    source.assert_matches(source.select(lon=(10, 300)).filter("shifted"), copy=expected)


def test_each_step_of_a_batch_has_its_own_packing_and_time(cluster, client, dataset_name, tmp_path):
    stored = np.arange(12, dtype=np.int16).reshape(1, 3, 4)
    for day in range(70):
        variables = {"sst": (stored, {"scale_factor": day + 1.0, "add_offset": -day / 2})}
        write_source_file(tmp_path / f"{day}.nc", variables, range(3), range(4), [day])
    cluster.run("ingest", dataset_name, tmp_path, "--segment-shape", "70,3,4")
    value = "block->inputs[0][cell] + block->time + block->latitudes[row] / 8"
    register_variant(cluster, "dated", VALUE=value)
    query = client.dataset(dataset_name).select("sst").astype("float64")
    sst = query.to_xarray().sst

    expected = sst + sst.time.astype("M8[s]").astype(np.int64) + sst.lat / 8
    np.testing.assert_array_equal(query.filter("dated").to_xarray().sst_copy, expected)


def test_halo_spans_the_batches_of_a_large_time_step(cluster, client, dataset_name):
    cluster.run("generate", dataset_name, "--days", 2, "--resolution", 0.3)
    north, south = (f"block->inputs[0][cell {sign} 3 * block->input_stride]" for sign in "+-")
    register_variant(cluster, "banded", ON_LOAD="filter.halo = 3", VALUE=f"{north} - {south}")
    query = client.dataset(dataset_name).select("sst").astype("float64")
    sst = query.to_xarray().sst

    expected = sst.shift(lat=-3) - sst.shift(lat=3)
    np.testing.assert_array_equal(query.filter("banded").to_xarray().sst_copy, expected)


def test_inputs_are_in_the_order_of_variables_and_infinity_is_missing(cluster, source):
    value = "block->inputs[0][cell] / block->inputs[1][cell]"
    register_variant(cluster, "ratio", ON_LOAD="filter.input_count = 2", VALUE=value)
    query = source.select().filter("derive", variable="zero", expression="sst * 0")

    assert query.filter("ratio", variables=["sst", "zero"]).to_xarray().sst_copy.count() == 0
    zeros = query.filter("ratio", variables=["zero", "sst"]).to_xarray().zero_copy
    np.testing.assert_array_equal(zeros, source.values * 0)


@pytest.mark.parametrize(
    ("name", "parameters"), [("fronts", {}), ("warm_spell", {"threshold": 290})]
)
def test_local_trial_gives_the_bits_of_the_cluster(
    cluster, source, source_directory, tmp_path, name, parameters
):
    command = [NEARCUT_BINARY, "filter", "try", cluster.directory / f"{name}.so"]
    command += ["-i", source_directory, "-o", tmp_path / "a.nc", "--segment-shape", SEGMENT_SHAPE]
    if parameters:
        command += ["--filter", json.dumps({"name": name, **parameters})]

    subprocess.run(command, check=True, env={})

    expected = cluster.query(make_query(name, source.dataset, **parameters))
    assert_bit_identical(xr.load_dataset(tmp_path / "a.nc", decode_times=False), expected)


@pytest.mark.parametrize(
    ("name", "parameters", "message"),
    [
        ("warm_spell", {}, "'threshold' is required"),
        ("fronts", {"treshold": 1}, "treshold.*threshold"),
        ("fronts", {"version": 7}, "has no version 7"),
        ("fronts", {"variables": ["sst", "sst"]}, "input_count=1"),
        ("fronts", {"threshold": -1}, "filter 'fronts' failed: 'threshold' must be positive"),
        ("front", {}, "registered filters: .*fronts"),
    ],
)
def test_invalid_use_names_the_cause(cluster, source, name, parameters, message):
    with pytest.raises(RuntimeError, match=message):
        cluster.query(make_query(name, source.dataset, **parameters))


def test_versions_are_immutable_and_registration_is_idempotent(cluster, tiled_dataset):
    records = [register_variant(cluster, "constant", VALUE=value) for value in (10, 10, 20)]

    assert [record["version"] for record in records] == [1, 1, 2]
    assert cluster.run_json("filter", "show", "Constant")["versions"] == records[1:]
    assert records[2] in cluster.run_json("filter", "list")["filters"]
    assert re.search(r"constant +2 +streaming", cluster.run("filter", "list").stdout)
    assert "<input>_copy" in cluster.run("filter", "show", "constant").stdout
    assert (cluster.query(make_query("constant", tiled_dataset)).sst_copy == 20).all()
    assert (cluster.query(make_query("constant", tiled_dataset, version=1)).sst_copy == 10).all()


def test_registration_needs_its_role_and_a_new_version_needs_the_owner(cluster, tmp_path):
    def register_as(user, roles, value):
        code = build_library(tmp_path, "owned", VALUE=value).read_bytes()
        gateway = add_user(cluster, user, "--roles", roles)[0]
        return gateway.send_request("POST", "/v1/filters", code).status

    assert register_as("filter-reader", "read,ingest", 1) == 403
    assert register_as("filter-owner", "register", 1) == 200
    assert register_as("filter-colleague", "register", 2) == 403


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("filter.abi_version = 3", "abi_version=1 to 2"),
        ('filter.name = "mask"', "reserved"),
        ('filter.name = "a/b"', "lower-case letters"),
        ("filter.halo = 17", "'halo' is 17"),
        ("filter.memory_bytes = 1 << 30", "'memory_bytes' is"),
        ("filter.output_count = 0", "'outputs' must have 1 to 16"),
        ("filter.state_count = 1", "'merge' and 'finalize'"),
        ("filter.outputs = NULL", "filter 'refused.so' failed: terminated by signal"),
        ('fopen(PATH, "w")', "forbidden system call openat"),
    ],
)
def test_faulty_library_is_not_registered(cluster, tmp_path, statement, message):
    (path := tmp_path / "log.txt").write_text("intact")

    with pytest.raises(RuntimeError, match=message):
        register_variant(cluster, "refused", ON_LOAD=statement, PATH=f'"{path}"')

    assert path.read_text() == "intact"
    assert "refused" not in cluster.run("filter", "list").stdout


def test_source_file_is_refused_with_advice(cluster):
    with pytest.raises(RuntimeError, match="compile it with -shared"):
        cluster.run("filter", "register", EXAMPLE_SOURCES["fronts"])


FAULTS = {
    "crash": ("*(volatile int*)0 = 1", "terminated by signal"),
    "assertion": ('fputs("bad row", stderr); abort()', "bad row.*aborted"),
    "early_exit": ("exit(3)", "exited with status 3"),
    "hang": (INFINITE_LOOP, "exceeded the CPU limit"),
    "allocation": (
        'void* volatile data = malloc(2 << 20); if (!data) return "no memory"',
        "no memory",
    ),
    "stray_write": ('write(0, "text", 4)', "malformed reply"),
    "file_read": ('fopen(PATH, "r")', "forbidden system call openat"),
    "file_status": ("struct stat status; stat(PATH, &status)", "forbidden system call"),
    "file_removal": ("unlink(PATH)", "forbidden system call unlink"),
    "network": ("socket(AF_INET, SOCK_STREAM, 0)", "forbidden system call socket"),
    "child_process": ("if (fork() == 0) _exit(0)", "forbidden system call clone"),
}


@pytest.mark.parametrize("name", FAULTS)
def test_fault_fails_only_its_query(cluster, client, tiled_dataset, tmp_path, name):
    statement, message = FAULTS[name]
    (path := tmp_path / "table.txt").write_text("intact")
    register_variant(cluster, name, ON_BLOCK=statement, PATH=f'"{path}"')
    query = client.dataset(tiled_dataset).select(
        "sst", time="2020-01-01", lat=(-9, 0), lon=(-150, -140)
    )

    with pytest.raises(nearcut.FilterError, match=f"filter '{name}' failed: {message}"):
        query.filter(name).to_xarray()

    assert path.read_text() == "intact"
    assert query.to_xarray().sst.size > 0
    assert len(cluster.get_peak_memory()) == 5


def test_crash_in_a_merge_fails_the_query(cluster, source):
    functions = "filter.process = filter.finalize = copy_block; filter.merge = run_statements"
    register_variant(
        cluster, "bad_merge", ON_LOAD=f"filter.state_count = 1; {functions}", ON_BLOCK="abort()"
    )

    with pytest.raises(nearcut.FilterError, match="filter 'bad_merge' failed: aborted"):
        source.select().filter("bad_merge").to_xarray()


def test_filter_has_its_declared_memory_and_inherits_nothing(cluster, source):
    statements = (
        'void* volatile data = malloc(2 << 20); if (!data) return "no memory"; free(data);'
        "if (environ[0]) return environ[0]; struct stat status;"
        'for (int index = 1; index < 256; ++index) if (!fstat(index, &status)) return "descriptor"'
    )
    register_variant(
        cluster, "isolated", ON_LOAD="filter.memory_bytes = 2 << 20", ON_BLOCK=statements
    )

    source.assert_matches(source.select().filter("isolated"), copy=source.values)

    wait_until(lambda: not list_filter_processes(cluster), "idle filter processes have ended")


def test_process_has_no_values_or_static_data_of_earlier_queries(cluster, source):
    """The pool keeps few idle processes, so later ones receive their shared memory."""
    marker = 12345.678
    statements = (
        "static double previous_time = -1;"
        "for (int row = 0; previous_time == -1 && row < block->row_count; ++row)"
        f'if (block->outputs[0][row * block->output_stride] == {marker}) return "stale value";'
        'if (previous_time != -1 && previous_time != block->time) return "stale static data";'
        "previous_time = block->time"
    )
    register_variant(cluster, "marking", ON_BLOCK=statements, VALUE=marker)

    for day in range(1, 21):
        query = source.select(time=f"2020-01-{day:02}").astype("float64").filter("marking")
        assert (query.to_xarray().sst_copy == marker).all()


def test_queries_continue_after_the_fork_server_is_killed(cluster, source):
    def kill_fork_servers():
        source.select().filter("fronts").to_xarray()
        with contextlib.suppress(psutil.NoSuchProcess):
            servers = [child for child in list_filter_processes(cluster) if not is_confined(child)]
            for server in servers:
                server.kill()
            return servers

    servers = wait_until(kill_fork_servers, "a fork server is killed")
    wait_until(lambda: all(has_exited(server.pid) for server in servers), "it has ended")

    assert source.select().filter("fronts", threshold=0.02).to_xarray().sst_front.count() > 0


def test_filter_with_long_calls_overflows_to_compute_nodes():
    """Each call outlasts the interval after which a node preempts the process."""
    statements = "for (volatile int index = 0; index < 100000000; ++index) {}"
    with start_cluster(storage_count=2, compute_count=1, settings={"worker_threads": 1}) as cluster:
        cluster.run(
            "generate", "sst", "--days", 40, "--resolution", 10, "--segment-shape", "1,18,36"
        )
        register_variant(cluster, "slow", ON_BLOCK=statements)

        result, statistics = cluster.query_with_statistics(make_query("slow"))

        np.testing.assert_array_equal(result.sst_copy, cluster.query(make_query("decode")).sst)
        assert statistics["stages"][-1]["compute_work_count"] > 0


@pytest.mark.parametrize("function", ["process", "merge"])
def test_cancellation_ends_a_blocked_filter(cluster, source, function):
    """Without cancellation, the process would stay until its timeout of 30 s."""
    name = f"blocked_{function}"
    functions = "filter.process = filter.merge = filter.finalize = copy_block"
    on_load = f"filter.state_count = 1; {functions}; filter.{function} = run_statements"
    # The size of this allocation identifies a process that has reached the blocking call.
    on_block = f"void* volatile data = malloc(12 << 20); {BLOCKING_READ}"
    register_variant(
        cluster, name, ON_LOAD=f"filter.memory_bytes = 12 << 20; {on_load}", ON_BLOCK=on_block
    )
    gateway = list_gateway_clients(cluster)[0]

    def has_blocked_process():
        with contextlib.suppress(psutil.NoSuchProcess):
            return any(
                child.memory_info().vms > 17 * 2**20 for child in list_filter_processes(cluster)
            )

    with contextlib.closing(gateway.start_query(make_query(name, source.dataset), name)):
        wait_until(has_blocked_process, "a filter process is blocked")
        assert gateway.request_json("DELETE", f"/v1/jobs/{name}")["state"] == "cancelled"

        wait_until(lambda: not list_filter_processes(cluster), "it has ended", timeout_seconds=10)


def test_reservation_covers_the_whole_address_space_of_a_process(cluster, client, source):
    statements = "while (mmap(0, 4096, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {}"
    register_variant(
        cluster,
        "exhaustive",
        ON_LOAD="filter.memory_bytes = 4 << 20",
        ON_BLOCK=statements + BLOCKING_READ,
    )
    query = source.select(time="2020-01-01", lat=0, lon=0.25)
    work_bytes, filtered_work_bytes = (
        chain.explain()["memory"][0]["required_bytes"]
        for chain in (query, query.filter("exhaustive"))
    )
    gateway = list_gateway_clients(cluster)[0]

    def list_reached_limits():
        with contextlib.suppress(psutil.NoSuchProcess):
            return [
                limit
                for child in list_filter_processes(cluster)
                if 0
                <= (limit := child.rlimit(psutil.RLIMIT_AS)[1]) - child.memory_info().vms
                < 4096
            ]

    with contextlib.closing(
        gateway.start_query(query.filter("exhaustive").to_dict(), "exhaustive")
    ):
        limits = wait_until(list_reached_limits, "a process has mapped all that it may")
        gateway.request_json("DELETE", "/v1/jobs/exhaustive")

    assert max(limits) <= filtered_work_bytes - work_bytes


def test_smallest_nodes_register_a_filter():
    with start_cluster(storage_count=2, compute_count=1, memory="64MiB") as cluster:
        assert register_filter(cluster, EXAMPLE_SOURCES["fronts"])["version"] == 1


def test_small_nodes_run_and_merge_a_filter():
    with start_cluster(storage_count=2, compute_count=1, memory="80MiB") as cluster:
        cluster.run("generate", "sst", "--days", 9, "--resolution", 10, "--segment-shape", "1,9,36")

        register_filter(cluster, EXAMPLE_SOURCES["warm_spell"])

        assert cluster.query(make_query("warm_spell", threshold=0)).sst_spell.max() == 9


def test_filter_processes_end_with_their_node():
    with start_cluster(storage_count=2, compute_count=1) as cluster:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        register_variant(cluster, "endless", ON_BLOCK=BLOCKING_READ)
        (query_path := cluster.directory / "query.json").write_text(
            json.dumps(make_query("endless"))
        )
        with (
            cluster.spawn("query", query_path, "-o", cluster.directory / "a.nc") as client,
            contextlib.ExitStack() as cleanup,
        ):
            cleanup.callback(client.kill)
            processes = wait_until(
                lambda: [
                    child
                    for child in list_filter_processes(cluster)
                    if child.status() == psutil.STATUS_SLEEPING and is_confined(child)
                ],
                "a filter process is blocked",
            )

            for node in cluster.get_nodes("storage", "compute"):
                cluster.kill_node(node)

            wait_until(lambda: all(has_exited(child.pid) for child in processes), "it has ended")


def test_stopped_fork_server_is_replaced():
    with start_cluster(storage_count=2, compute_count=1) as cluster:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        register_variant(cluster, "endless", ON_BLOCK=BLOCKING_READ)
        register_variant(cluster, "constant", VALUE=7)
        (query_path := cluster.directory / "query.json").write_text(
            json.dumps(make_query("endless", placement="compute"))
        )
        with (
            cluster.spawn("query", query_path, "-o", cluster.directory / "a.nc") as client,
            contextlib.ExitStack() as cleanup,
        ):
            cleanup.callback(client.kill)
            wait_until(
                lambda: any(map(is_confined, list_filter_processes(cluster))), "a filter runs"
            )
            (server,) = [
                child for child in list_filter_processes(cluster) if not is_confined(child)
            ]
            server.suspend()

            result = cluster.query(make_query("constant", placement="compute"))

            assert (result["sst_copy"] == 7).all()


def test_registration_survives_the_loss_of_any_node_and_queries_need_no_etcd():
    with start_cluster() as cluster:
        cluster.run("generate", "sst", "--days", 8, "--resolution", 10, "--segment-shape", "1,9,9")
        for index in range(len(cluster.get_nodes("storage", "compute"))):
            node = cluster.get_nodes("storage", "compute")[index]
            register_variant(cluster, "durable", VALUE=index)

            cluster.kill_node(node)

            assert (cluster.query(make_query("durable")).sst_copy == index).all()
            cluster.start()

        for node in cluster.get_nodes("metadata"):
            cluster.kill_node(node)
        assert cluster.get_nodes("metadata")
        assert (cluster.query(make_query("durable", version=2)).sst_copy == 1).all()


def test_query_survives_killed_filter_processes(cluster, source):
    register_variant(cluster, "slow_copy", ON_BLOCK="for (volatile int i = 0; i < 1 << 22; ++i) {}")
    query = source.select().filter("slow_copy")

    def kill_processes_during_query():
        """Returns their number, which is 0 if the query ends before one is seen to run."""
        killed_count = 0
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(source.assert_matches, query, copy=source.values)
            while killed_count < 2 and not future.done():
                for process in list_filter_processes(cluster):
                    with contextlib.suppress(psutil.NoSuchProcess):
                        if is_confined(process) and process.status() == psutil.STATUS_RUNNING:
                            process.kill()
                            killed_count += 1
            future.result()
        return killed_count

    wait_until(kill_processes_during_query, "a running filter process was killed")
