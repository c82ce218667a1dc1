"""Repair beside a scan, and the repair of one disk, scaled down.

`scan` loses one rack of four, and times the main job during the repair and after it. The storage
nodes share `--cores` processors, because copying costs a small node mostly CPU time. The repair of
another rack, without queries, gives the idle rate.

`disk` loses one of the 12 data directories of a node, which shares its groups with 19 other nodes.
The kernel limits the disks of those. It needs root.
"""

import argparse
import contextlib
import os
import shutil
import statistics
import time
from pathlib import Path

import psutil

import nearcut
from bench.common import (
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    make_main_job,
    print_figures,
)
from bench.limited_disks import limit_storage_nodes
from bench.load import run_query
from harness.cluster import Cluster, JsonObject, start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.replicas import get_replication, wait_until_replicated

SETTINGS = {"repair_delay_seconds": 1}
RACK_COUNT = 4
REPAIR_TIMEOUT_SECONDS = 300
SCAN_COUNT = 3
DISK_COUNT, SOURCE_COUNT = 12, 19
DISK_SEGMENT_SHAPE = "2,200,300"
MIN_COPIED_BYTES = 2**17
HOST_MEMORY_BYTES = 2**30


def pin_processes(nodes: list[JsonObject], core_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))[-core_count:]
    for index, node in enumerate(nodes):
        for thread in psutil.Process(node["pid"]).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, [cores[index % core_count]])


def read_written_bytes(nodes: list[JsonObject]) -> int:
    return sum(psutil.Process(node["pid"]).io_counters().write_bytes for node in nodes)


def lose_rack(cluster: Cluster, rack_index: int) -> list[JsonObject]:
    """Earlier racks must be lost. Returns the remaining nodes once they have begun to copy."""
    nodes = cluster.get_nodes("storage")
    lost_nodes = nodes[rack_index::RACK_COUNT]
    remaining_nodes = [node for index, node in enumerate(nodes) if index % RACK_COUNT > rack_index]
    written_bytes = read_written_bytes(remaining_nodes)
    for node in lost_nodes:
        cluster.kill_node(node)
        shutil.rmtree(node["data_dir"])
    wait_until(
        lambda: read_written_bytes(remaining_nodes) > written_bytes + 2**23, "the repair has begun"
    )
    return remaining_nodes


def wait_until_repaired(cluster: Cluster) -> None:
    def is_repaired() -> bool:
        time.sleep(0.2)
        return get_replication(cluster)["state"] != "degraded"

    wait_until(is_repaired, "the repair has ended", REPAIR_TIMEOUT_SECONDS)


def measure_scan(arguments: argparse.Namespace) -> JsonObject:
    options = ["--racks", RACK_COUNT, "--threads", 1, "--tls"]
    with (
        start_cluster(arguments.storage, 2, "1GiB", SETTINGS, options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        generate_dataset(cluster, arguments.days, arguments.seed)
        pin_processes(cluster.get_nodes("storage"), arguments.cores)
        if arguments.disk_mib_per_second:
            disks = stack.enter_context(limit_storage_nodes(cluster, HOST_MEMORY_BYTES))
            disks.set_limits(arguments.disk_mib_per_second * 2**20, 0)
        client = nearcut.connect(cluster.config_path)
        query = make_main_job(range(arguments.days)) | {"cache": False}
        expected_digest = run_query(client, query).digest

        def time_scan() -> float:
            if arguments.disk_mib_per_second:
                evict_page_cache(list_shard_files(cluster))
            outcome = run_query(client, query)
            assert outcome.digest == expected_digest
            return outcome.latency_seconds

        nodes = lose_rack(cluster, rack_index=0)
        written_bytes, start_time = read_written_bytes(nodes), time.monotonic()
        scan_seconds = time_scan()
        busy_rate = (read_written_bytes(nodes) - written_bytes) / (time.monotonic() - start_time)
        is_overlapped = get_replication(cluster)["state"] == "degraded"
        wait_until_repaired(cluster)
        reference_seconds = statistics.median(time_scan() for _ in range(SCAN_COUNT))

        nodes = lose_rack(cluster, rack_index=1)
        written_bytes, start_time = read_written_bytes(nodes), time.monotonic()
        wait_until_repaired(cluster)
        idle_rate = (read_written_bytes(nodes) - written_bytes) / (time.monotonic() - start_time)
    return {
        "scan_seconds_during_repair": scan_seconds,
        "scan_seconds_after_repair": reference_seconds,
        "scan_slowdown": scan_seconds / reference_seconds,
        "has_repair_outlasted_scan": is_overlapped,
        "busy_repair_mb_per_second": busy_rate / 1e6,
        "idle_repair_mb_per_second": idle_rate / 1e6,
    }


def add_data_directories(cluster: Cluster, node: JsonObject) -> list[Path]:
    """Restarts `node` with DISK_COUNT data directories, and returns them."""
    directories = [Path(node["data_dir"])]
    directories += [Path(f"{node['data_dir']}-{index}") for index in range(1, DISK_COUNT)]
    inventory_path = cluster.directory / "local_inventory.toml"
    entry = f'/data/{node["id"]}"'
    entries = ", ".join([entry, *(f'"{directory}"' for directory in directories[1:])])
    inventory_path.write_text(inventory_path.read_text().replace(entry, entries))
    cluster.kill_node(node)
    cluster.start()
    return directories


def measure_disk(arguments: argparse.Namespace) -> JsonObject:
    disk_rate = (arguments.disk_mib_per_second or 1) * 2**20
    with (
        create_disk_faults() as faults,
        start_cluster(
            SOURCE_COUNT + 1, 1, "1GiB", SETTINGS, ["--threads", 1], faults.environment
        ) as cluster,
    ):
        directories = add_data_directories(cluster, cluster.get_nodes("storage")[0])
        wait_until_replicated(cluster)
        generate_dataset(cluster, arguments.days, arguments.seed, segment_shape=DISK_SEGMENT_SHAPE)
        wait_until_replicated(cluster)

        def list_shards(disks: list[Path]) -> dict[Path, int]:
            return {
                path.relative_to(disk): path.stat().st_size
                for disk in disks
                for path in disk.glob("shards/*/*/*/c.*")
            }

        lost_shards = list_shards(directories[-1:])
        source_bytes = [
            sum(size for path, size in lost_shards.items() if Path(node["data_dir"], path).exists())
            for node in cluster.get_nodes("storage")[1:]
        ]
        evict_page_cache(list_shard_files(cluster))
        with limit_storage_nodes(cluster, HOST_MEMORY_BYTES, first_index=1) as disks:
            disks.set_limits(disk_rate, 0)
            with faults.inject_fault(directories[-1], "eio"):
                wait_until(
                    lambda: disks.read_counters().byte_count > MIN_COPIED_BYTES,
                    "the repair has begun",
                )
                start_time = time.monotonic()

                def is_restored() -> bool:
                    time.sleep(0.1)
                    return all(
                        any((disk / path).exists() for disk in directories[:-1])
                        for path in lost_shards
                    )

                wait_until(is_restored, "the shards are restored", REPAIR_TIMEOUT_SECONDS)
                seconds = time.monotonic() - start_time
    lost_bytes = sum(lost_shards.values())
    return {
        "lost_bytes": lost_bytes,
        "lost_shard_count": len(lost_shards),
        "busiest_source_seconds": max(source_bytes) / disk_rate,
        "repair_seconds": seconds,
        "repair_mb_per_second": lost_bytes / seconds / 1e6,
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("case", choices=["scan", "disk"])
    parser.add_argument("--days", type=int, default=512, help="9 MB of disk each")
    parser.add_argument("--storage", type=int, default=12, help="the nodes of `scan`")
    parser.add_argument("--cores", type=int, default=3, help="of `scan`")
    parser.add_argument(
        "--disk-mib-per-second", type=int, default=0, help="needs root; `disk` defaults to 1"
    )
    arguments = parser.parse_args()
    print_figures((measure_scan if arguments.case == "scan" else measure_disk)(arguments))


if __name__ == "__main__":
    main()
