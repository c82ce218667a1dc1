"""The queries of 40 users share one 1 Gb/s client link, which is the bottleneck.

First each user runs one query at a time. Then some users run several, spread over the gateways.
Last, that load runs with the link between storage and compute nodes as the bottleneck instead.
"""

import argparse
import itertools
import random
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass, field

import nearcut
from bench.chains import ChainReference, remove_time_reduction
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.load import sleep_until
from bench.users import (
    CLIENT_PROCESS_COUNT,
    add_users,
    compute_fairness_index,
    connect_user,
    start_client_processes,
)
from bench.verification import compute_digest
from harness.cluster import JsonObject
from harness.deployment import CLIENT_ADDRESS, STORAGE_ADDRESS, start_networked_cluster
from harness.network import Host
from nearcut.config import ClientConfig

USER_COUNT = 40
# The concurrent queries of each user.
QUERY_COUNTS_BY_PHASE = {"even": [1] * USER_COUNT, "uneven": [12, 6, 3] + [1] * (USER_COUNT - 3)}
LINK_BITS_PER_SECOND = 1e9
STORAGE_LINK_BITS_PER_SECOND = 4e8
DAY_COUNT = 64
# One day of the result has 1 MB.
QUERY_DAY_COUNTS = (2, 3, 4, 6, 8, 12, 16, 24, 32, 64)
WARM_UP_SECONDS = 2
MEMORY_MEBIBYTES = 256


@dataclass
class Download:
    """A connection that runs one query after another, and counts the measured bytes."""

    user_index: int
    client: nearcut.Client
    queries: list[JsonObject]
    start_time: float
    end_time: float
    result_bytes: int = 0
    answers: list[tuple[JsonObject, int]] = field(default_factory=list)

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


def run_phase(
    pool: Executor,
    client_host: Host,
    users: list[ClientConfig],
    query_counts: list[int],
    options: argparse.Namespace,
) -> tuple[list[Download], JsonObject]:
    queries = [remove_time_reduction(make_main_job(range(count))) for count in QUERY_DAY_COUNTS]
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
    futures = [
        pool.submit(run_downloads, downloads[index::CLIENT_PROCESS_COUNT])
        for index in range(CLIENT_PROCESS_COUNT)
    ]
    sleep_until(start_time)
    start_link_bytes = client_host.read_link_bytes()
    sleep_until(start_time + options.seconds)
    link_bytes = client_host.read_link_bytes() - start_link_bytes
    downloads = [download for future in futures for download in future.result()]

    shares = [0] * len(users)
    for download in downloads:
        shares[download.user_index] += download.result_bytes
    return downloads, {
        "link_utilization": sum(shares) / (LINK_BITS_PER_SECOND / 8 * options.seconds),
        "fairness_index": compute_fairness_index(shares),
        "link_bytes_over_result_bytes": link_bytes / sum(shares),
        "min_over_mean_share": min(shares) * len(users) / sum(shares),
        "first_user_over_mean_share": shares[0] * len(users) / sum(shares),
        "completed_count": sum(len(download.answers) for download in downloads),
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--seconds", type=int, default=20, help="measured time of each phase")
    options = parser.parse_args()
    settings = {"memory": f"{MEMORY_MEBIBYTES}MiB", "worker_threads": 2}
    phases, answers = {}, []
    with (
        start_networked_cluster([settings] * 4, [settings] * 3) as cluster,
        start_client_processes() as pool,
    ):
        generate_dataset(cluster, DAY_COUNT, options.seed, 0.25, "16,360,720")
        users = add_users(cluster, USER_COUNT)
        reference = ChainReference(connect_user(users[0]))
        client_host = cluster.get_host(CLIENT_ADDRESS)
        client_host.limit_link(LINK_BITS_PER_SECOND)
        for name, query_counts in QUERY_COUNTS_BY_PHASE.items():
            log_progress(f"Running the {name} load")
            downloads, phases[name] = run_phase(pool, client_host, users, query_counts, options)
            answers += [answer for download in downloads for answer in download.answers]
        log_progress("Running the uneven load behind a slow storage link")
        storage_host = cluster.get_host(STORAGE_ADDRESS)
        storage_host.limit_link(STORAGE_LINK_BITS_PER_SECOND)
        downloads, storage_figures = run_phase(
            pool, client_host, users, QUERY_COUNTS_BY_PHASE["uneven"], options
        )
        answers += [answer for download in downloads for answer in download.answers]
        peak_memory = cluster.get_peak_memory()
        reference.verify_digests(answers)

    print_figures(
        {
            key: min(phase[key] for phase in phases.values())
            for key in ("link_utilization", "fairness_index")
        }
        | {"peak_memory_over_budget": max(peak_memory.values()) / (MEMORY_MEBIBYTES * 2**20)}
        | phases
        | {
            f"storage_link_{key}": storage_figures[key]
            for key in ("fairness_index", "first_user_over_mean_share", "min_over_mean_share")
        }
    )


if __name__ == "__main__":
    main()
