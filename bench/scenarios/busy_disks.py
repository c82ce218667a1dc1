"""Small queries beside 40 main jobs on hard disks, scaled down. Needs root.

Each row runs one open-loop load of `full-size` during its batch, and reports the latencies and how
much longer the batch took than alone. Each starts from a cold page cache, except that 8 s of
other queries of the newest days precede `newest`. In `newest_with_faults`, a storage node and a
gateway stop answering after a third of the load.
"""

import argparse
import contextlib
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from bench.common import (
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    print_figures,
)
from bench.limited_disks import limit_storage_nodes
from bench.scenarios.full_size import (
    HARD_DISK_OPERATIONS_PER_SECOND,
    START_DELAY_SECONDS,
    USER_COUNT,
    LoadRunner,
)
from bench.users import start_client_processes
from harness.cluster import Cluster, JsonObject, start_cluster

STORAGE_NODE_COUNT, GATEWAY_COUNT = 4, 3
DISK_MIB_PER_SECOND = 150
# Each node's page cache holds about a third of what the batch reads there, as at full size.
NODE_MEMORY, HOST_MEMORY_BYTES = "1GiB", 900 * 2**20
# The load of `full-size`, and its queries per second.
ROWS = {
    "maps": ("maps", 30),
    "series": ("series", 20),
    "newest": ("newest", 300),
    "newest_with_faults": ("newest", 300),
}
# The small queries end before the batch, so that none meets idle disks.
OVERLAP_FRACTION = 0.9
WARM_UP_SECONDS = 8
DEFAULT_DAY_COUNT = 1024


@contextlib.contextmanager
def pause_nodes_later(cluster: Cluster, delay_seconds: float) -> Iterator[None]:
    processes = [psutil.Process(cluster.get_nodes(r)[-1]["pid"]) for r in ("storage", "compute")]

    def pause_processes() -> None:
        for process in processes:
            process.suspend()

    timer = threading.Timer(delay_seconds, pause_processes)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()
        for process in processes:
            process.resume()


class RowRunner:
    def __init__(
        self, cluster: Cluster, stack: contextlib.ExitStack, seed: int, user_count: int
    ) -> None:
        self._cluster = cluster
        self._settings = argparse.Namespace(
            seed=seed,
            disk_mib_per_second=DISK_MIB_PER_SECOND,
            profile=False,
            native_client=None,
            cache=False,
        )
        pool = stack.enter_context(start_client_processes())
        self._loads = LoadRunner(cluster, pool, self._settings, user_count)
        disks = stack.enter_context(limit_storage_nodes(cluster, HOST_MEMORY_BYTES))
        disks.set_limits(DISK_MIB_PER_SECOND * 2**20, HARD_DISK_OPERATIONS_PER_SECOND)
        evict_page_cache(list_shard_files(cluster))
        self.batch = self._loads.run_loads(["batch"])["batch"]

    def run_row(self, row: str) -> JsonObject:
        load, self._settings.small_rate = ROWS[row]
        evict_page_cache(list_shard_files(self._cluster))
        if load == "newest":
            # Another duration gives other queries of the same regions.
            self._settings.small_seconds = WARM_UP_SECONDS
            self._loads.run_loads([load])
        self._settings.small_seconds = seconds = OVERLAP_FRACTION * self.batch["seconds"]
        with contextlib.ExitStack() as stack:
            if row == "newest_with_faults":
                delay_seconds = START_DELAY_SECONDS + seconds / 3
                stack.enter_context(pause_nodes_later(self._cluster, delay_seconds))
            figures = self._loads.run_loads(["batch", load])
        small = figures[load]
        return {
            "median_ms": 1000 * small["median_seconds"],
            "p99_ms": 1000 * small["p99_seconds"],
            "max_ms": 1000 * small["seconds"],
            "failed_count": small["failed_count"] + figures["batch"]["failed_count"],
            "hedged_fraction": small["hedged_task_count"] / small["task_count"],
            "batch_loss": figures["batch"]["seconds"] / self.batch["seconds"] - 1,
        }


def measure_busy_disks(
    seed: int,
    day_count: int = DEFAULT_DAY_COUNT,
    rows: Sequence[str] = tuple(ROWS),
    directory: Path | None = None,
    user_count: int = USER_COUNT,
) -> JsonObject:
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            start_cluster(STORAGE_NODE_COUNT, GATEWAY_COUNT, NODE_MEMORY, kept_directory=directory)
        )
        if not list_shard_files(cluster):
            generate_dataset(cluster, day_count, seed, resolution=0.05)
        runner = RowRunner(cluster, stack, seed, user_count)
        batch = runner.batch
        figures = {
            "batch_seconds": batch["seconds"],
            "batch_over_limit": batch["seconds"] / batch["disk_limit_seconds"],
            "batch_median_fraction": batch["median_seconds"] / batch["seconds"],
        }
        for row in rows:
            figures |= {f"{row}_{key}": value for key, value in runner.run_row(row).items()}
        return figures


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=DEFAULT_DAY_COUNT, help="33 MB of disk each")
    parser.add_argument("--rows", nargs="*", choices=ROWS, default=list(ROWS))
    parser.add_argument("--directory", type=Path, help="keeps the cluster and its data")
    arguments = parser.parse_args()
    print_figures(
        measure_busy_disks(arguments.seed, arguments.days, arguments.rows, arguments.directory)
    )


if __name__ == "__main__":
    main()
