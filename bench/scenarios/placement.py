"""40 queries over a 1 Gb/s link from storage to compute, with automatic and manual placement."""

import dataclasses
import math
import random
import statistics
import time
from concurrent.futures import Executor

import numpy as np

from bench.chains import (
    REGISTERED_HEAVY_FILTER,
    ChainReference,
    add_heavy_filter,
    place_filters,
    remove_time_reduction,
)
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.load import Outcome, run_closed_loops
from bench.users import CLIENT_PROCESS_COUNT, add_users, connect_user, start_client_processes
from harness.cluster import REPOSITORY_DIRECTORY, Cluster, JsonObject
from harness.deployment import STORAGE_ADDRESS, start_networked_cluster
from harness.network import Host
from harness.registered_filters import register_filter
from harness.source_files import write_source_file
from nearcut.config import ClientConfig

QUERY_COUNT = 40
CHAIN_NAMES = ("reducing", "expanding", "cpu_heavy", "registered_heavy", "changing")
REPEAT_COUNT = 3
DAY_COUNT = 192
SEGMENT_DAYS = 12
CHANGING_DAY_COUNT = 48
STORAGE_SETTINGS = {"worker_threads": 1, "worker_cpu_percent": 25}
COMPUTE_SETTINGS = {"worker_threads": 2}


def draw_query(chain_name: str, generator: random.Random) -> JsonObject:
    def draw_days(day_count: int) -> range:
        first_day = generator.randrange(0, DAY_COUNT - day_count + 1, SEGMENT_DAYS)
        return range(first_day, first_day + day_count)

    if chain_name == "reducing":
        return make_main_job(draw_days(50), resolution=1)
    if chain_name == "expanding":
        return remove_time_reduction(make_main_job(draw_days(12), resolution=0.24))
    if chain_name == "cpu_heavy":
        return add_heavy_filter(make_main_job(draw_days(12), resolution=2))
    if chain_name == "registered_heavy":
        return add_heavy_filter(
            make_main_job(draw_days(12), lat=(-30, 30), resolution=2), REGISTERED_HEAVY_FILTER
        )
    days = range(CHANGING_DAY_COUNT)
    return remove_time_reduction(make_main_job(days, resolution=1, dataset="changing"))


def ingest_changing_dataset(cluster: Cluster, seed: int) -> None:
    """The stored chunks are smaller than the chain's result at first, and larger after halfway."""
    shape = (CHANGING_DAY_COUNT, 360, 720)
    sst = np.random.default_rng(seed).integers(0, 16000, shape, np.int16)
    sst[: CHANGING_DAY_COUNT // 2] = sst[: CHANGING_DAY_COUNT // 2, :, :1]
    path = write_source_file(
        cluster.directory / "changing.nc",
        {
            "sst": (sst, {"scale_factor": 0.01, "add_offset": 270.0}),
            "quality_level": (np.full(shape, 5, np.int8), {}),
        },
        lat=np.arange(-89.75, 90, 0.5),
        lon=np.arange(-179.75, 180, 0.5),
        time=np.arange(CHANGING_DAY_COUNT) + 0.5,
    )
    cluster.run("ingest", "changing", path, "--segment-shape", "3,180,360")


@dataclasses.dataclass
class Batch:
    outcomes: list[Outcome]
    elapsed_seconds: float
    link_bytes: int


@dataclasses.dataclass
class BatchRunner:
    users: list[ClientConfig]
    pool: Executor
    storage_host: Host

    def run_batch(self, queries: list[JsonObject], cut_index: int | None) -> Batch:
        """Each user submits one query, all at the same time."""
        loops = [
            (connect_user(user, index), [place_filters(query, cut_index)])
            for index, (user, query) in enumerate(zip(self.users, queries, strict=True))
        ]
        start_link_bytes = self.storage_host.read_link_bytes()
        start_time = time.monotonic() + 0.1
        futures = [
            self.pool.submit(
                run_closed_loops, loops[index::CLIENT_PROCESS_COUNT], start_time, math.inf
            )
            for index in range(CLIENT_PROCESS_COUNT)
        ]
        outcomes = [outcome for future in futures for outcome in future.result()]
        assert all(outcome.statistics for outcome in outcomes), "a query was refused"
        elapsed_seconds = max(outcome.end_time for outcome in outcomes) - start_time
        link_bytes = self.storage_host.read_link_bytes() - start_link_bytes
        task_counts = np.sum([outcome.statistics["task_counts_by_cut"] for outcome in outcomes], 0)
        log_progress(f"{cut_index=} {elapsed_seconds=:.2f} {link_bytes=:,} tasks={task_counts}")
        return Batch(outcomes, elapsed_seconds, link_bytes)


def measure_chain(runner: BatchRunner, queries: list[JsonObject]) -> JsonObject:
    """Runs each manual placement once, then alternates the best one with the automatic one."""
    filter_count = len(queries[0]["filters"])
    # A cut between decode and regrid moves at least the uncompressed input, so one stands for all.
    manual = {cut: runner.run_batch(queries, cut) for cut in {0, 2, filter_count - 1, filter_count}}
    manual_seconds = {cut: batch.elapsed_seconds for cut, batch in manual.items()}
    best_cut = min(manual, key=manual_seconds.__getitem__)
    batches = [runner.run_batch(queries, cut) for cut in [None, best_cut] * REPEAT_COUNT]
    automatic, best = batches[0::2], batches[1::2]

    ChainReference(connect_user(runner.users[0]), queries[0]["dataset"]).verify_digests(
        (place_filters(outcome.query, best_cut), outcome.digest)
        for batch in [*manual.values(), *batches]
        for outcome in batch.outcomes
    )
    automatic_seconds = [batch.elapsed_seconds for batch in automatic]
    best_seconds = statistics.median(batch.elapsed_seconds for batch in best)
    # With a cut at 0, the stored chunks of the whole input are a stream of the chain.
    minimum_bytes = sum(
        min(outcome.statistics["read_bytes"], outcome.statistics["result_bytes"])
        for outcome in manual[0].outcomes
    )
    latencies = [outcome.latency_seconds for batch in automatic for outcome in batch.outcomes]
    return {
        "auto_over_best_manual": statistics.median(automatic_seconds) / best_seconds,
        "worst_manual_over_auto": max(manual_seconds.values())
        / statistics.median(automatic_seconds),
        "link_bytes_over_minimum": max(batch.link_bytes for batch in automatic) / minimum_bytes,
        "slowest_over_median_query": max(latencies) / statistics.median(latencies),
        "auto_seconds": automatic_seconds,
        "manual_seconds_by_cut": manual_seconds | {best_cut: best_seconds},
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--chains", nargs="+", choices=CHAIN_NAMES, default=CHAIN_NAMES)
    parser.add_argument("--link-gigabits", type=float, default=1, help="link rate in Gb/s")
    arguments = parser.parse_args()
    chains = {}
    with (
        start_networked_cluster([STORAGE_SETTINGS] * 4, [COMPUTE_SETTINGS] * 3) as cluster,
        start_client_processes() as pool,
    ):
        generate_dataset(cluster, DAY_COUNT, arguments.seed, 0.25, f"{SEGMENT_DAYS},240,360")
        ingest_changing_dataset(cluster, arguments.seed)
        register_filter(cluster, REPOSITORY_DIRECTORY / "bench/native/registered/heavy.cc")
        runner = BatchRunner(
            add_users(cluster, QUERY_COUNT), pool, cluster.get_host(STORAGE_ADDRESS)
        )
        runner.storage_host.limit_link(arguments.link_gigabits * 1e9)
        for name in arguments.chains:
            log_progress(f"Running the {name} chain")
            generator = random.Random(arguments.seed)
            chains[name] = measure_chain(
                runner, [draw_query(name, generator) for _ in range(QUERY_COUNT)]
            )
        figures = {"peak_memory_bytes": max(cluster.get_peak_memory().values())}

    for key in ("auto_over_best_manual", "worst_manual_over_auto", "slowest_over_median_query"):
        figures[key] = max(chain[key] for chain in chains.values())
    if "reducing" in chains:
        figures["link_bytes_over_minimum"] = chains["reducing"]["link_bytes_over_minimum"]
    print_figures(figures | {"chains": chains})


if __name__ == "__main__":
    main()
