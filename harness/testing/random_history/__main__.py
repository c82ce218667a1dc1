"""Runs clients of all features while random faults occur, and checks their history.

It needs root, for partitions. The exit status is 1 after a violation, and the cluster's directory,
with its logs, then stays beside history.json.
"""

import argparse
import collections
import dataclasses
import functools
import itertools
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import start_cluster, wait_until
from harness.faults import enter_network_namespace
from harness.testing.random_history import queries
from harness.testing.random_history.faults import TOPOLOGIES, FaultInjector
from harness.testing.random_history.history import History, Outage, find_violations
from harness.testing.random_history.readers import SAVED_QUERIES, Readers
from harness.testing.random_history.writers import DATASET_SHAPES, DatasetWriter

GATEWAY_COUNT = 3
PROGRESS_TIMEOUT_SECONDS = 180
SETTINGS = {
    "worker_threads": 1,
    "garbage_collection_interval_seconds": 1,
    "repair_delay_seconds": 5,
    "version_retention_seconds": 120,
    # Keeps scans running when faults occur.
    "disk_read_bytes_per_second": 20_000_000,
}


@dataclasses.dataclass
class Client:
    """A thread that calls `functions` in turn. It must make progress up to `tolerated_outage`."""

    tolerated_outage: Outage
    functions: list
    mean_interval_seconds: float = 0.3
    last_completed_begin: float = 0

    def run_functions(self, generator, is_stopping):
        for function in itertools.cycle(self.functions):
            if is_stopping.wait(self.mean_interval_seconds * generator.uniform(0.2, 1.8)):
                return
            begin = time.time()
            function(generator)
            self.last_completed_begin = begin


def list_reading_clients(readers):
    def bind_queries(*checked_queries):
        return [functools.partial(readers.run_query, query) for query in checked_queries]

    refreshes = [functools.partial(readers.refresh_dataset, name) for name in SAVED_QUERIES]
    query_lists = [
        bind_queries(queries.MEAN_QUERY, queries.BROADCAST_QUERY, queries.JOINED_QUERY),
        bind_queries(queries.SST_REGRID_QUERY, queries.MONTHLY_QUERY),
        bind_queries(readers.python_query, queries.BINNING_QUERY, queries.POLAR_QUERY),
        [readers.stream_tagged_version, readers.read_as_guest],
        [readers.resume_query],
    ]
    return [
        *(Client(Outage.ETCD_QUORUM, functions) for functions in query_lists),
        Client(Outage.NODES, [readers.run_detached_job]),
        Client(Outage.NODES, refreshes),
        Client(Outage.NONE, [readers.read_zarr, readers.read_tile]),
    ]


def wait_for_progress(history, clients, outage):
    """Each client that tolerates `outage` must begin and complete a request."""
    begin = time.time()
    with history.record_operation("progress", Outage.ALL_PROCESSES, outage.name):
        for index, client in enumerate(clients):
            wait_until(
                lambda client=client: (
                    client.tolerated_outage < outage or client.last_completed_begin > begin
                ),
                f"client {index} has completed a request during the fault",
                PROGRESS_TIMEOUT_SECONDS,
            )


def run_clients_under_faults(history, clients, injector, seed, duration_seconds):
    generator, is_stopping = random.Random(seed), threading.Event()
    end_time = time.monotonic() + duration_seconds
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [
            executor.submit(client.run_functions, random.Random(f"{seed} {index}"), is_stopping)
            for index, client in enumerate(clients)
        ]
        try:
            while time.monotonic() < end_time and not any(future.done() for future in futures):
                time.sleep(generator.uniform(1, 4))
                with injector.inject_random_fault() as outage:
                    if generator.random() < 0.5:
                        wait_for_progress(history, clients, outage)
                    time.sleep(generator.uniform(1, 8))
        finally:
            is_stopping.set()
    for future in futures:
        future.result()


def destroy_each_disk(cluster, writers, readers, injector, topology, generator):
    """All data must survive a crash of all processes, and the loss of disks right after writes."""
    with injector.fail_nodes([("kill", cluster.get_nodes())], Outage.ALL_PROCESSES):
        pass
    final_queries = [queries.SST_REGRID_QUERY, queries.MODEL_REGRID_QUERY, queries.BINNING_QUERY]
    final_queries += [queries.POLAR_QUERY, readers.python_query]
    node_count = topology.replica_count - 1
    for index in range(topology.storage_count):
        nodes = (cluster.get_nodes("storage") * 2)[index : index + node_count]
        for writer in writers:
            writer.write_next_state(generator)
        with injector.fail_nodes([("empty disk", nodes)]):
            for query in final_queries:
                readers.run_query(query, generator, cache_probability=0)
    readers.fetch_kept_results()
    injector.record_processes()


def record_history(history, options, cluster):
    topology = TOPOLOGIES[options.topology]
    writers = [
        DatasetWriter(cluster, history, name, topology.replica_count) for name in DATASET_SHAPES
    ]
    subjects = {writer.subject.name: writer.subject for writer in writers}
    readers = Readers(cluster, history, subjects, topology.replica_count)
    clients = list_reading_clients(readers)
    for writer in (*writers, readers.grant_writer):
        clients.append(
            Client(Outage.NODES, [writer.write_next_state], writer.mean_interval_seconds)
        )
    injector = FaultInjector(cluster, history, topology, random.Random(f"{options.seed} faults"))
    run_clients_under_faults(history, clients, injector, options.seed, options.seconds)
    destroy_each_disk(cluster, writers, readers, injector, topology, random.Random(options.seed))


def count_events(history):
    counts = collections.Counter(faults=len(history.faults), reads=len(history.reads))
    for operation in history.operations:
        counts[f"{operation.name}: {'failed' if operation.error else 'ok'}"] += 1
        get_statistic = collections.defaultdict(int, operation.statistics).__getitem__
        counts["partitioned and cached"] += (
            get_statistic("partition_count") > 1 and get_statistic("cached_bytes") > 0
        )
        counts["restored checkpoints"] += get_statistic("restored_partial_count") > 0
        counts["reconnected"] += get_statistic("reconnect_count") > 0
        counts["partial refresh"] += (
            0 < get_statistic("computed_step_count") < get_statistic("step_count")
        )
    return dict(sorted(counts.items()))


def parse_options():
    parser = argparse.ArgumentParser(prog="./run history", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="seed of the faults and the requests")
    parser.add_argument("--seconds", type=int, default=300, help="duration of the faults")
    parser.add_argument("--topology", choices=TOPOLOGIES, default="one-node")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--memory-mib", type=int, default=512, help="each node's memory budget")
    parser.add_argument("--directory", type=Path, help="a new output directory")
    return parser.parse_args()


def main():
    options = parse_options()
    # SIGTERM must also stop the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    topology, memory_bytes = TOPOLOGIES[options.topology], options.memory_mib << 20
    directory = options.directory or Path(tempfile.mkdtemp(prefix="nearcut-history-"))
    directory.mkdir(parents=True, exist_ok=not options.directory)
    history = History()
    with (
        enter_network_namespace(),
        start_cluster(
            topology.storage_count,
            GATEWAY_COUNT,
            memory_bytes,
            SETTINGS,
            topology.list_arguments() + ["--tls"] * options.tls,
            kept_directory=directory / "cluster",
            uses_cache=True,
        ) as cluster,
        history.record_operation("run", Outage.ALL_PROCESSES),
    ):
        record_history(history, options, cluster)
    (directory / "history.json").write_text(json.dumps(dataclasses.asdict(history)))
    violations = find_violations(history, memory_bytes)
    if not violations:
        shutil.rmtree(directory / "cluster")
    report = {"directory": str(directory), "counts": count_events(history)}
    report["peak_bytes"] = max(history.peak_bytes_by_node.values(), default=0)
    print(json.dumps(report | {"violations": violations}, indent=1))
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
