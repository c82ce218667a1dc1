"""Slots, queues, per-user limits, cancellation and memory. A stalled client holds its slot."""

import contextlib
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.gateway import GatewayClient, ResultStream, add_user, list_gateway_clients
from harness.testing.marks import expect_bug

LARGE_QUERY = {"dataset": "sst", "variables": ["sst"]}
SMALL_QUERY = {**LARGE_QUERY, "box": {"lat": [0, 5], "lon": [0, 5]}}
MAIN_JOB_FILTERS = [
    {"name": "mask", "keep": "quality_level >= 4"},
    {"name": "regrid", "resolution": 0.5},
    {"name": "reduce_time", "statistics": ["mean", "count"]},
]


def generate_dataset(cluster, day_count=16):
    cluster.run("generate", "sst", "--days", day_count, "--resolution", 0.25)


def is_idle(cluster, keys=("result_bytes", "large_running", "large_queued")):
    nodes = cluster.run_json("cluster", "status")["nodes"]
    return not any(node["query"].get(key) for node in nodes if "query" in node for key in keys)


def get_job_state(gateway, job_id):
    return gateway.request_json("GET", f"/v1/jobs/{job_id}")["state"]


@pytest.fixture(scope="module")
def one_slot_cluster():
    settings = {"query_slots": 1, "query_queue_length": 2, "client_stall_timeout_seconds": 600}
    with start_cluster(storage_count=2, settings=settings) as cluster:
        generate_dataset(cluster)
        yield cluster


@pytest.fixture
def cluster(one_slot_cluster):
    wait_until(lambda: is_idle(one_slot_cluster), "the previous test's jobs have ended")
    return one_slot_cluster


@pytest.fixture
def gateways(cluster):
    return list_gateway_clients(cluster)


@pytest.fixture(scope="module")
def single_query_user(one_slot_cluster):
    return add_user(one_slot_cluster, "single", "--max-running-queries=1")


def test_queries_run_then_queue_then_are_refused(gateways):
    running, first, second = (gateways[0].start_query(LARGE_QUERY) for _ in range(3))
    assert (first.read_queue_position(), second.read_queue_position()) == (1, 2)

    refusal = gateways[0].send_request("POST", "/v1/query", LARGE_QUERY)

    error = json.load(refusal)["error"]
    assert refusal.status == 429
    assert "queue is full (running_count=1, queued_count=2)" in error["message"]
    assert int(refusal.headers["Retry-After"]) == error["retry_after_seconds"] >= 1
    statistics = [stream.read_statistics() for stream in (running, first, second)]
    assert [entry["result_bytes"] for entry in statistics] == [16 * 720 * 1440 * 4] * 3
    assert [entry["queued_seconds"] > 0 for entry in statistics] == [False, True, True]


def test_stalled_client_stops_only_its_own_reads(gateways):
    stalled = gateways[0].start_query(LARGE_QUERY, "stalled")
    stalled.skip_to_frame("buffer")

    assert gateways[0].start_query(SMALL_QUERY).read_statistics()["is_small"]
    complete = gateways[1].start_query(LARGE_QUERY).read_statistics()

    job = gateways[1].request_json("GET", "/v1/jobs/stalled")
    assert job["state"] == "running"
    assert job["statistics"]["read_bytes"] < complete["read_bytes"] / 2


def test_user_limits_apply_across_gateways(cluster):
    gateways = add_user(cluster, "limited", "--max-running-queries=1", "--max-queued-queries=1")
    running = gateways[0].start_query(LARGE_QUERY)
    queued = gateways[1].start_query(LARGE_QUERY)
    assert queued.read_queue_position() == 1

    error = gateways[0].request_json("POST", "/v1/query", LARGE_QUERY)["error"]

    assert "user 'limited' has reached the limit of 1 running and 1 queued" in error["message"]
    running.close()
    assert queued.skip_to_frame("buffer")


def test_user_without_running_query_overtakes_user_with_one_elsewhere(cluster, gateways):
    busy_user, idle_user = add_user(cluster, "busy"), add_user(cluster, "idle")
    holders = [gateways[0].start_query(LARGE_QUERY), busy_user[1].start_query(LARGE_QUERY)]
    earlier = busy_user[0].start_query(LARGE_QUERY, "earlier")
    later = idle_user[0].start_query(LARGE_QUERY)
    assert later.read_queue_position() == 1

    holders[0].close()

    assert later.skip_to_frame("buffer")
    assert get_job_state(busy_user[0], "earlier") == "queued"
    earlier.close()


def test_cancellation_frees_stalled_job_and_refuses_its_reconnection():
    # A shared cluster would still hold the work of other tests' disconnected jobs.
    with start_cluster(storage_count=2, settings={"client_stall_timeout_seconds": 600}) as cluster:
        generate_dataset(cluster)
        gateways = list_gateway_clients(cluster)
        stream = gateways[0].start_query(LARGE_QUERY, "to-cancel")
        stream.skip_to_frame("buffer")
        assert not is_idle(cluster)

        assert gateways[1].request_json("DELETE", "/v1/jobs/to-cancel")["state"] == "cancelled"

        wait_until(lambda: is_idle(cluster), "the slot is free")
        wait_until(lambda: is_idle(cluster, ["work_bytes", "running_work"]), "the work has ended")
        request = {"query": LARGE_QUERY, "job_id": "to-cancel"}
        assert (
            gateways[1].request_json("POST", "/v1/query", request)["error"]["code"] == "cancelled"
        )


@pytest.mark.parametrize(
    "gateway_count",
    [
        2,
        pytest.param(
            1,
            marks=expect_bug(
                "TH2: cancellations are only in the gateways' memory", 'b"was cancelled" in'
            ),
        ),
    ],
)
def test_cancellation_survives_rolling_restart_of_gateways(gateway_count):
    with start_cluster(storage_count=2, compute_count=gateway_count) as cluster:
        generate_dataset(cluster)
        gateways = list_gateway_clients(cluster)
        request = {"query": LARGE_QUERY, "job_id": "to-cancel"}
        with contextlib.closing(gateways[0].start_query(**request)):
            cluster.run("job", "cancel", "to-cancel")

        for gateway, node in zip(gateways, cluster.get_nodes("compute"), strict=True):
            cluster.kill_node(node)
            cluster.start()

            assert b"was cancelled" in gateway.send_request("POST", "/v1/query", request).read(4096)
            assert gateway.start_query(SMALL_QUERY, "other").read_statistics()["job_id"] == "other"


def test_cancelled_command_exits_without_output(cluster, gateways, tmp_path):
    holders = [gateway.start_query(LARGE_QUERY) for gateway in gateways]
    process = cluster.spawn("query", "--dataset", "sst", "-o", tmp_path / "output.nc")
    (job,) = wait_until(
        lambda: [
            job for job in cluster.run_json("job", "list")["jobs"] if job["state"] == "queued"
        ],
        "the query is queued",
    )
    assert "position 1" in cluster.run("job", "list").stdout

    cluster.run("job", "cancel", job["job_id"])

    assert "was cancelled" in process.communicate()[1]
    assert process.returncode != 0
    assert not (tmp_path / "output.nc").exists()
    assert all(holder.skip_to_frame("buffer") for holder in holders)


def test_resumption_of_a_query_that_was_never_accepted_waits_for_the_queue(
    cluster, gateways, tmp_path
):
    holders = [gateway.start_query(LARGE_QUERY) for gateway in gateways for _ in range(3)]
    config_path = tmp_path / "silent.json"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoints = [f"http://127.0.0.1:{listener.getsockname()[1]}"]
        config_path.write_text(json.dumps({"endpoints": endpoints, "token": gateways[0].token}))
        with pytest.MonkeyPatch.context() as patch:
            patch.setitem(cluster.environment, "NEARCUT_CONFIG", str(config_path))
            process = cluster.spawn("query", "--dataset", "sst", "-o", tmp_path / "output.nc")
        with process, listener.accept()[0]:
            process.kill()

    def count_refusals():
        jobs = gateways[0].request_json("GET", "/v1/jobs?finished=100")["jobs"]
        return len({job["job_id"] for job in jobs if job["state"] == "refused"})

    refusal_count = count_refusals()
    process = cluster.spawn("resume", tmp_path / "output.nc")
    wait_until(lambda: count_refusals() > refusal_count, "the resumption is refused")
    for holder in holders:
        holder.close()

    stderr = process.communicate()[1]
    assert process.returncode == 0, stderr


def test_queued_queries_move_to_gateway_with_free_slot(cluster, gateways, tmp_path):
    def count_python_buffers():
        return sum(1 for _ in nearcut.connect(cluster.config_path).query(LARGE_QUERY).stream())

    def run_command():
        return cluster.run("query", "--dataset", "sst", "-o", tmp_path / "output.zarr")

    for run_client in (count_python_buffers, run_command):
        wait_until(lambda: is_idle(cluster), "all slots are free")
        holders = [gateway.start_query(LARGE_QUERY) for gateway in gateways]
        with ThreadPoolExecutor() as executor:
            future = executor.submit(run_client)
            wait_until(lambda: not is_idle(cluster, ["large_queued"]), "the query is queued")
            other_index = cluster.read_query_gauge("large_queued").index(0)

            holders.pop(other_index).close()

            assert future.result()
        assert holders.pop().read_statistics()["queued_seconds"] == 0


def test_users_see_and_cancel_only_their_own_jobs(cluster):
    owner, other = add_user(cluster, "owner"), add_user(cluster, "other")
    stream = owner[0].start_query(LARGE_QUERY, "private")

    assert other[1].request_json("GET", "/v1/jobs")["jobs"] == []
    for method in ("GET", "DELETE"):
        assert other[1].send_request(method, "/v1/jobs/private").status == 404
    other[0].start_query(SMALL_QUERY, "private").read_statistics()

    assert get_job_state(owner[1], "private") == "running"
    assert stream.read_statistics()["job_id"] == "private"


@pytest.mark.parametrize("paused_index", [0, 1])
def test_late_quota_response_keeps_user_limit(cluster, single_query_user, paused_index):
    """One of the two gateways keeps the user's counts."""
    running = single_query_user[paused_index].start_query(LARGE_QUERY)
    running.skip_to_frame("buffer")
    gateway, job_id = single_query_user[1 - paused_index], f"queued-{paused_index}"
    queued = gateway.start_query(LARGE_QUERY, job_id)
    with contextlib.closing(running), contextlib.closing(queued):
        assert queued.read_queue_position() == 1

        with cluster.pause_node(cluster.get_nodes("compute")[paused_index]):
            time.sleep(0.8)

        assert get_job_state(gateway, job_id) == "queued"
        running.close()
        assert queued.skip_to_frame("buffer")


def test_query_is_admitted_while_other_gateway_is_paused(cluster):
    users = [add_user(cluster, f"user{index}") for index in range(4)]
    with cluster.pause_node(cluster.get_nodes("compute")[1]):
        for gateways in users:
            assert gateways[0].start_query(LARGE_QUERY).skip_to_frame("buffer")
        assert len(users[0][0].request_json("GET", "/v1/jobs")["unreachable_gateways"]) == 1


def test_stalled_client_loses_its_reservations():
    settings = {"client_stall_timeout_seconds": 0.5}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        generate_dataset(cluster)
        (gateway,) = list_gateway_clients(cluster)
        stream = gateway.start_query(LARGE_QUERY, "stalled")

        wait_until(lambda: get_job_state(gateway, "stalled") == "disconnected", "the timeout")

        wait_until(lambda: is_idle(cluster), "the reservations are free")
        assert "accepted no data" in gateway.request_json("GET", "/v1/jobs/stalled")["error"]
        stream.close()


def test_last_slot_is_served_while_all_other_clients_are_stalled():
    settings = {"client_stall_timeout_seconds": 600}
    with start_cluster(2, compute_count=1, memory="256MiB", settings=settings) as cluster:
        generate_dataset(cluster)
        stalled = []
        for index in range(19):
            stalled.append(add_user(cluster, f"user{index}")[0].start_query(LARGE_QUERY))
            stalled[-1].skip_to_frame("buffer")

        assert list_gateway_clients(cluster)[0].start_query(LARGE_QUERY).read_statistics()

        assert cluster.read_query_gauge("large_running") == [len(stalled)]


def test_overload_stays_within_memory_budget():
    """Each gateway gets 20 stalled subsets, then 100 main jobs to queue and 10 to refuse."""
    main_job = {**LARGE_QUERY, "box": {"lat": [-20, 20]}, "filters": MAIN_JOB_FILTERS}
    with start_cluster(storage_count=2, compute_count=3, memory="256MiB") as cluster:
        generate_dataset(cluster, day_count=64)
        gateways = list_gateway_clients(cluster)
        holders = [gateway.start_query(LARGE_QUERY) for gateway in gateways * 20]
        assert holders[0].skip_to_frame("buffer")

        def submit_query(gateway):
            try:
                return gateway.start_query(main_job)
            except RuntimeError as error:
                assert "queue is full" in str(error)
                return None

        with ThreadPoolExecutor(64) as executor:
            accepted = list(filter(None, executor.map(submit_query, gateways * 110)))
        assert len(accepted) == 300
        assert all(gateway.start_query(SMALL_QUERY).read_statistics() for gateway in gateways)
        holders.clear()
        with ThreadPoolExecutor(len(accepted)) as executor:
            statistics = list(executor.map(ResultStream.read_statistics, accepted))

        assert len({entry["result_bytes"] for entry in statistics}) == 1
        assert len(cluster.get_peak_memory()) == 5
        cluster.assert_peak_memory_within(256 * 2**20)


def test_planning_stops_when_plan_exceeds_its_pool(cluster, gateways):
    filters = [{"name": "regrid", "resolution": resolution} for resolution in [0.004, 0.005] * 15]
    query = {**LARGE_QUERY, "box": {"lat": [0, 1]}, "filters": filters}

    with ThreadPoolExecutor(8) as executor:
        for response in executor.map(
            lambda _: gateways[0].request_json("POST", "/v1/explain", query), range(8)
        ):
            assert "of plan memory" in response["error"]["message"]

    cluster.assert_peak_memory_within(512 * 2**20)


# Workers fetch a query above 4 KiB from its gateway.
@pytest.mark.parametrize("keep", ["sst > 0", f"sst >{' ' * 4080}0"], ids=["short", "long"])
def test_queries_complete_when_their_plans_exceed_the_plan_pools(keep):
    queries = [
        {
            **LARGE_QUERY,
            "box": {"lat": [0, 0.25], "lon": [index, 300 + index]},
            "filters": [
                {"name": "mask", "keep": keep},
                {"name": "regrid", "resolution": 0.05},
                MAIN_JOB_FILTERS[-1],
            ],
        }
        for index in range(45)
    ]
    with start_cluster(storage_count=3, compute_count=3, memory="80MiB") as cluster:
        cluster.run(
            "generate", "sst", "--days=32", "--resolution=0.25", "--segment-shape=8,180,180"
        )
        gateways = list_gateway_clients(cluster) * 15

        with ThreadPoolExecutor(len(queries)) as executor:
            streams = executor.map(GatewayClient.start_query, gateways, queries)
            statistics = list(executor.map(ResultStream.read_statistics, streams))

        assert {entry["result_bytes"] for entry in statistics} == {5 * 6000 * 8}
        cluster.assert_peak_memory_within(80 * 2**20)


@pytest.mark.opt_in
@expect_bug("LQ3: after a timeout, a gateway counts alone", "statuses == [429, 429]")
def test_late_quota_response_keeps_the_limit_of_queued_queries(cluster):
    """One of the two gateways keeps the user's counts."""
    user = add_user(cluster, "one_queued", "--max-running-queries=1", "--max-queued-queries=1")
    statuses = []
    for paused_index, node in enumerate(cluster.get_nodes("compute")):
        wait_until(lambda: is_idle(cluster), "the user has no query")
        with contextlib.ExitStack() as streams:
            running, queued = (
                streams.enter_context(
                    contextlib.closing(user[paused_index].start_query(LARGE_QUERY))
                )
                for _ in range(2)
            )
            running.skip_to_frame("buffer")
            queued.read_queue_position()
            with cluster.pause_node(node):
                response = user[1 - paused_index].send_request("POST", "/v1/query", LARGE_QUERY)
                statuses.append(streams.enter_context(contextlib.closing(response)).status)

    assert statuses == [429, 429]
