"""The time means of 40 users share one client link, which is the bottleneck.

First each user runs one query at a time. Then some users run several, spread over the gateways.
Last, that load runs with the link between storage and compute nodes as the bottleneck instead.
Another user submits small queries all the while.
"""

import argparse
import itertools
import random
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np

import nearcut
from bench.chains import ChainReference, keep_only_mean
from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.load import get_answers, run_open_loop, run_query, sleep_until
from bench.users import (
    CLIENT_PROCESS_COUNT,
    add_users,
    compute_fairness_index,
    connect_user,
    start_client_processes,
)
from bench.verification import compute_digest
from harness.cluster import SAMPLES_DIRECTORY, Cluster, JsonObject
from harness.deployment import CLIENT_ADDRESS, STORAGE_ADDRESS, start_networked_cluster
from harness.network import Host
from harness.samples import RECTILINEAR_SAMPLES
from nearcut.config import ClientConfig

USER_COUNT = 40
# The concurrent queries of each user.
QUERY_COUNTS_BY_PHASE = {"even": [1] * USER_COUNT, "uneven": [12, 6, 3] + [1] * (USER_COUNT - 3)}
STORAGE_OVER_CLIENT_LINK_RATE = 0.4
DAY_COUNT = 32
# Each result has 16.6 MB.
TARGET_RESOLUTION = 0.125
QUERY_DAY_COUNTS = (5, 7, 8, 10, 14, 16, 31)
SMALL_QUERIES_PER_SECOND = 10
WARM_UP_SECONDS = 3
MEMORY_MEBIBYTES = 512

Answers = list[tuple[JsonObject, int]]


@dataclass
class Download:
    """A connection that runs one query after another, and counts the measured bytes."""

    user_index: int
    client: nearcut.Client
    queries: list[JsonObject]
    start_time: float
    end_time: float
    result_bytes: int = 0
    answers: Answers = field(default_factory=list)

    def run_queries(self) -> "Download":
        queries = itertools.cycle(self.queries)
        while time.monotonic() < self.end_time:
            query = next(queries)
            digest = compute_digest(self._count_bytes(self.client.query(query).stream()))
            self.answers.append((query, digest))
        return self

    def _count_bytes(
        self, buffers: Iterable[nearcut.ResultBuffer]
    ) -> Iterator[nearcut.ResultBuffer]:
        for buffer in buffers:
            if self.start_time <= time.monotonic() < self.end_time:
                self.result_bytes += buffer.data.nbytes
            yield buffer


def run_downloads(downloads: list[Download]) -> list[Download]:
    with ThreadPoolExecutor(len(downloads)) as executor:
        return list(executor.map(Download.run_queries, downloads))


def draw_small_query(generator: random.Random) -> JsonObject:
    first_day, size = generator.randrange(DAY_COUNT - 7), generator.randint(1, 10)
    south, west = generator.randrange(-60, 50), generator.randrange(-180, 170)
    days = range(first_day, generator.randint(first_day + 7, DAY_COUNT))
    return keep_only_mean(make_main_job(days, (south, south + size), (west, west + size)))


def run_phase(
    pool: Executor,
    client_host: Host,
    users: list[ClientConfig],
    query_counts: list[int],
    options: argparse.Namespace,
) -> tuple[Answers, JsonObject]:
    """The last of `users` submits the small queries."""
    queries = [
        keep_only_mean(make_main_job(range(count), resolution=TARGET_RESOLUTION))
        for count in QUERY_DAY_COUNTS
    ]
    generator = random.Random(options.seed)
    user_indices = [index for index, count in enumerate(query_counts) for _ in range(count)]
    start_time = time.monotonic() + WARM_UP_SECONDS
    downloads = [
        Download(
            user_index,
            connect_user(users[user_index], gateway_index),
            generator.sample(queries, len(queries)),
            start_time,
            start_time + options.seconds,
        )
        for gateway_index, user_index in enumerate(user_indices)
    ]
    arrivals = [
        (start_time + index / SMALL_QUERIES_PER_SECOND, draw_small_query(generator))
        for index in range(SMALL_QUERIES_PER_SECOND * options.seconds)
    ]
    small_outcomes = pool.submit(run_open_loop, connect_user(users[-1]), arrivals)
    futures = [
        pool.submit(run_downloads, downloads[index::CLIENT_PROCESS_COUNT])
        for index in range(CLIENT_PROCESS_COUNT)
    ]
    sleep_until(start_time)
    start_link_bytes = client_host.read_byte_counters()[0]
    sleep_until(start_time + options.seconds)
    link_bytes = client_host.read_byte_counters()[0] - start_link_bytes
    downloads = [download for future in futures for download in future.result()]

    shares = [0] * USER_COUNT
    for download in downloads:
        shares[download.user_index] += download.result_bytes
    answers = get_answers(small_outcomes.result())
    assert len(answers) == len(arrivals), "a small query was refused"
    latencies = [outcome.latency_seconds for outcome in small_outcomes.result()]
    capacity_bytes = options.link_gigabits * 1e9 / 8 * options.seconds
    return answers + [answer for download in downloads for answer in download.answers], {
        "result_rate_over_link_rate": sum(shares) / capacity_bytes,
        "link_utilization": link_bytes / capacity_bytes,
        "fairness_index": compute_fairness_index(shares),
        "small_p99_ms": 1000 * np.percentile(latencies, 99),
        "min_over_mean_share": min(shares) * USER_COUNT / sum(shares),
        "first_user_over_mean_share": shares[0] * USER_COUNT / sum(shares),
        "completed_count": sum(len(download.answers) for download in downloads),
    }


def measure_sample_ratios(cluster: Cluster) -> dict[str, float]:
    """Returns the compression ratio of each real sample's time mean, on its own grid."""
    client = nearcut.connect(cluster.config_path)
    ratios = {}
    for index, (sample, (variable, _)) in enumerate(RECTILINEAR_SAMPLES.items()):
        cluster.run("ingest", f"sample{index}", SAMPLES_DIRECTORY / sample, "--variables", variable)
        query = client.dataset(f"sample{index}").select(variable).reduce_time("mean")
        statistics = run_query(client, query.to_dict()).statistics
        ratios[sample] = statistics["result_bytes"] / statistics["transferred_bytes"]
    return ratios


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--seconds", type=int, default=20, help="measured time of each phase")
    parser.add_argument(
        "--link-gigabits", type=float, default=min(1, CORE_COUNT / 16), help="link rate in Gb/s"
    )
    parser.add_argument("--skip-samples", action="store_true", help="omit the real samples")
    options = parser.parse_args()
    settings = {"memory": f"{MEMORY_MEBIBYTES}MiB", "worker_threads": max(2, CORE_COUNT // 4)}
    phases, answers, sample_ratios = {}, [], {}
    with (
        start_networked_cluster([settings] * 4, [settings] * 3) as cluster,
        start_client_processes(CLIENT_PROCESS_COUNT + 1) as pool,
    ):
        generate_dataset(cluster, DAY_COUNT, options.seed, segment_shape="16,450,900")
        users = add_users(cluster, USER_COUNT + 1)
        reference = ChainReference(nearcut.connect(cluster.config_path))
        if SAMPLES_DIRECTORY.is_dir() and not options.skip_samples:
            sample_ratios = measure_sample_ratios(cluster)
        client_host = cluster.get_host(CLIENT_ADDRESS)
        client_host.limit_link(options.link_gigabits * 1e9)
        for name, query_counts in QUERY_COUNTS_BY_PHASE.items():
            log_progress(f"Running the {name} load")
            phase_answers, phases[name] = run_phase(pool, client_host, users, query_counts, options)
            answers += phase_answers
        log_progress("Running the uneven load behind a slow storage link")
        storage_host = cluster.get_host(STORAGE_ADDRESS)
        storage_host.limit_link(STORAGE_OVER_CLIENT_LINK_RATE * options.link_gigabits * 1e9)
        phase_answers, storage_figures = run_phase(
            pool, client_host, users, QUERY_COUNTS_BY_PHASE["uneven"], options
        )
        peak_memory = cluster.get_peak_memory()
        reference.verify_digests(answers + phase_answers)

    print_figures(
        {
            key: min(phase[key] for phase in phases.values())
            for key in ("result_rate_over_link_rate", "link_utilization", "fairness_index")
        }
        | {"small_p99_ms": max(phase["small_p99_ms"] for phase in phases.values())}
        | {"peak_memory_over_budget": max(peak_memory.values()) / (MEMORY_MEBIBYTES * 2**20)}
        | phases
        | {
            f"storage_link_{key}": storage_figures[key]
            for key in ("fairness_index", "first_user_over_mean_share", "min_over_mean_share")
        }
        | {"compression_ratios_by_sample": sample_ratios}
    )


if __name__ == "__main__":
    main()
