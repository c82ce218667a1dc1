"""400 queries of at least 1 GB from 300 users reach 256 MiB nodes at once; a compute node dies."""

import dataclasses
import math
import time
from concurrent.futures import ThreadPoolExecutor, wait

import nearcut
from bench.common import create_argument_parser, generate_dataset, log_progress, print_figures
from bench.load import Outcome, get_answers, run_query, sleep_until
from bench.mixed_workload import MixedWorkload
from bench.users import CLIENT_PROCESS_COUNT, add_users, connect_user, start_client_processes
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject
from harness.deployment import CLIENT_ADDRESS, STORAGE_ADDRESS, start_networked_cluster

QUERY_COUNT = 400
DISTINCT_QUERY_COUNT = 80
USER_COUNT = 300
MIN_QUERY_BYTES = 1e9
DAY_COUNT = 192
# 69 MB.
SEGMENT_SHAPE = "64,600,600"
MEMORY_MEBIBYTES = 256
CLIENT_START_SECONDS = 5
KILL_DELAY_SECONDS = 2
SAMPLE_INTERVAL_SECONDS = 0.25

Request = tuple[nearcut.Client, JsonObject]


@dataclasses.dataclass
class Submission:
    outcome: Outcome
    was_accepted: bool
    decision_seconds: float


def submit_query(client: nearcut.Client, query: JsonObject, arrival_time: float) -> Submission:
    accept_time = math.inf

    def record_progress(progress: nearcut.Progress) -> None:
        nonlocal accept_time
        # A gateway describes the result when it has admitted or queued the query.
        if progress.result_bytes > 0:
            accept_time = min(accept_time, time.monotonic())

    sleep_until(arrival_time)
    outcome = run_query(client, query, arrival_time, record_progress)
    decision_time = min(accept_time, outcome.end_time)
    return Submission(outcome, accept_time < math.inf, decision_time - arrival_time)


def submit_queries(requests: list[Request], arrival_time: float) -> list[Submission]:
    # Loads each client's certificates. The query still opens a new connection.
    for client, query in requests:
        client.dataset(query["dataset"]).describe()
        client.close()
    with ThreadPoolExecutor(len(requests)) as executor:
        futures = [executor.submit(submit_query, *request, arrival_time) for request in requests]
        return [future.result() for future in futures]


def run_overload(cluster: Cluster, requests: list[Request]) -> tuple[list[Submission], JsonObject]:
    with start_client_processes() as pool:
        arrival_time = time.monotonic() + CLIENT_START_SECONDS
        futures = [
            pool.submit(submit_queries, requests[index::CLIENT_PROCESS_COUNT], arrival_time)
            for index in range(CLIENT_PROCESS_COUNT)
        ]
        sleep_until(arrival_time + KILL_DELAY_SECONDS)
        running_counts = [sum(cluster.read_query_gauge("large_running"))]
        peak_memory = cluster.get_peak_memory()
        cluster.kill_node(cluster.get_nodes("compute")[-1])
        while wait(futures, SAMPLE_INTERVAL_SECONDS).not_done:
            running_counts.append(sum(cluster.read_query_gauge("large_running")))
        elapsed_seconds = time.monotonic() - arrival_time
    surviving_peak_memory = cluster.get_peak_memory()
    assert len(surviving_peak_memory) == len(peak_memory) - 1, "a second node has exited"
    peak_memory |= surviving_peak_memory
    return [submission for future in futures for submission in future.result()], {
        "peak_memory_over_budget": max(peak_memory.values()) / (MEMORY_MEBIBYTES * 2**20),
        "peak_running_count": max(running_counts),
        "peak_running_count_after_failure": max(running_counts[1:]),
        "elapsed_seconds": elapsed_seconds,
        "peak_memory_bytes": peak_memory,
    }


def main() -> None:
    seed = create_argument_parser(__doc__).parse_args().seed
    workload = MixedWorkload(seed, DAY_COUNT)
    queries = [workload.draw_query_of_size(MIN_QUERY_BYTES) for _ in range(DISTINCT_QUERY_COUNT)]
    settings = {"memory": f"{MEMORY_MEBIBYTES}MiB", "worker_threads": 2}
    with start_networked_cluster([settings] * 4, [settings] * 3) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed, segment_shape=SEGMENT_SHAPE)
        users = add_users(cluster, USER_COUNT)
        reference = MainJobReference(nearcut.connect(cluster.config_path))
        for address in (STORAGE_ADDRESS, CLIENT_ADDRESS):
            cluster.get_host(address).limit_link(10e9)
        log_progress("Running the queries")
        requests = [
            (connect_user(users[index % USER_COUNT]), queries[index % DISTINCT_QUERY_COUNT])
            for index in range(QUERY_COUNT)
        ]
        submissions, figures = run_overload(cluster, requests)
        accepted = [submission.outcome for submission in submissions if submission.was_accepted]
        assert all(outcome.statistics for outcome in accepted), "an accepted query was refused"
        reference.verify_digests(get_answers(accepted))

    statistics = [outcome.statistics for outcome in accepted]
    decision_seconds = sorted(submission.decision_seconds for submission in submissions)
    print_figures(
        {
            "completed_count": len(accepted),
            "refused_count": QUERY_COUNT - len(accepted),
            "reconnected_count": sum(entry["reconnect_count"] > 0 for entry in statistics),
            "max_decision_seconds": decision_seconds[-1],
            "median_decision_seconds": decision_seconds[QUERY_COUNT // 2],
            "min_selected_bytes": min(entry["selected_bytes"] for entry in statistics),
        }
        | figures
    )


if __name__ == "__main__":
    main()
