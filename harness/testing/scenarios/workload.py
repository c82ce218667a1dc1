"""The datasets and the concurrent clients of the fault tests."""

import collections
import contextlib
import itertools
import json
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from bench.chains import place_filters
from harness.cluster import REPOSITORY_DIRECTORY, has_exited, start_cluster, wait_until
from harness.faults import enter_network_namespace
from harness.network import can_create_namespaces
from harness.reference import compute_reference
from harness.registered_filters import compile_filter
from harness.replicas import list_shards
from harness.source_files import write_random_series, write_source_file
from harness.testing.scenarios.changes import ChangeClient
from harness.testing.scenarios.checker import MEMORY_BUDGET_BYTES, Answer
from harness.testing.scenarios.history import (
    History,
    IngestRecord,
    QueryRecord,
    RegistrationRecord,
    describe_failure,
    run_recorded_query,
)

GATEWAY_COUNT = 3
# The scans together need about 4 s at this rate.
DISK_BYTES_PER_SECOND = 1_400_000
FAULT_FRACTION = 0.6
MAX_SCAN_ROUND_COUNT = 5
APPENDED_SEGMENT_LENGTH = 4
APPEND_INTERVAL_SECONDS = 0.3
READ_INTERVAL_SECONDS = 0.1
REGISTRATION_INTERVAL_SECONDS = 1
CHANGE_INTERVAL_SECONDS = 0.5
# The constant in the compiled filter that each registration replaces.
PLACEHOLDER_VALUE = 1234.56789

REGRID_CHAIN = [
    {"name": "decode"},
    {"name": "mask", "keep": "quality_level >= 2"},
    {"name": "regrid", "method": "conservative", "resolution": 10},
]
MEAN_CHAIN = [*REGRID_CHAIN, {"name": "reduce_time", "statistics": ["mean", "count"]}]
# Target cells straddle the segments of "tiled", so its tasks also read from other nodes.
SEGMENT_SHAPES = {
    "tiled": "2,30,62",
    "untiled": "1,60,120",
    "streamed": "1,60,120",
    "sparse": "1,90,180",
    "appended": f"{APPENDED_SEGMENT_LENGTH},6,6",
}
# Each query has its own dataset, so no read is shared and all read bytes are its own.
SCANS = {
    "tiled_mean": ("tiled", ["sst"], MEAN_CHAIN),
    "single_segment_mean": ("untiled", ["sst"], MEAN_CHAIN),
    "large_single_segment_mean": ("sparse", ["sst"], MEAN_CHAIN),
    "streamed_regrid": ("streamed", ["sst", "quality_level"], REGRID_CHAIN),
}
APPENDED_QUERY = {"dataset": "appended", "variables": ["sst"], "dtype": "float64"}


def make_scan_query(name, cut_index=None):
    """With `cut_index`, that many filters run on storage nodes and the others on compute nodes."""
    dataset, variables, filters = SCANS[name]
    query = {"dataset": dataset, "variables": variables, "filters": filters, "dtype": "float64"}
    return place_filters(query, cut_index)


def write_sparse_source(path):
    """Writes 37 MB of values, which makes a large query, that are stored in only 4 MB."""
    generator = np.random.default_rng(3)
    lat, lon, days = np.arange(-89, 90, 2), np.arange(-179, 180, 2), np.arange(256)
    sst = np.full((days.size, lat.size, lon.size), np.nan)
    quality = np.zeros(sst.shape, np.int8)
    sst[:, 38:48] = generator.normal(290, 5, sst[:, 38:48].shape)
    quality[:, 38:48] = generator.integers(0, 6, sst[:, 38:48].shape)
    return write_source_file(
        path, {"sst": (sst, {}), "quality_level": (quality, {})}, lat, lon, days
    )


def run_fault_free_scan(cluster, name):
    """Returns a run whose `read_bytes` are those of exactly one scan.

    A stalled node is a fault: the statistic then includes hedged tasks, or lacks the reports that
    went to an abandoned gateway or came too late. Two runs without a sign of one must agree.
    """
    records = []

    def repeat_scan():
        record = run_recorded_query(cluster, QueryRecord(name, make_scan_query(name)))
        assert record.error is None
        statistics = record.statistics
        repeated_count = statistics["hedged_task_count"] + statistics["retried_task_count"]
        if len(record.exchanges) == 1 and repeated_count == 0:
            records.append(record)
        return (
            len(records) > 1
            and records[-2].statistics["read_bytes"] == records[-1].statistics["read_bytes"]
        )

    wait_until(repeat_scan, f"two fault-free runs of query '{name}' read equally many bytes")
    return records[-1]


class Sources:
    """The source files, and the expected answer of each query."""

    def __init__(self, scanned_directory, appended_directory):
        lat, lon = np.arange(-88.5, 90, 3), np.arange(-178.5, 180, 3)
        dense_paths = write_random_series(scanned_directory, 1, lat, lon, 4, 64)
        # Version N of the dataset "appended" consists of the first N files.
        self.appended_paths = write_random_series(appended_directory, 2, lat[:12], lon[:24], 200, 1)
        self._paths = dict.fromkeys(SEGMENT_SHAPES, dense_paths) | {
            "sparse": [write_sparse_source(scanned_directory / "sparse.nc")],
            "appended": self.appended_paths[:1],
        }
        self._filter_code = compile_filter(
            REPOSITORY_DIRECTORY / "tests/filters/configurable.c",
            scanned_directory / "constant.so",
            '-DNAME="constant"',
            f"-DVALUE={PLACEHOLDER_VALUE}",
        ).read_bytes()
        self._answers = {}
        self.ingest_options = []
        with start_cluster() as cluster:
            self.ingest_datasets(cluster)
            for name, (dataset, _, _) in SCANS.items():
                record = run_fault_free_scan(cluster, name)
                assert (record.description.segment_count == 1) == ("single_segment" in name)
                assert record.statistics["is_small"] != ("large" in name)
                reference = compute_reference(self._paths[dataset], record.query)
                self._answers[name, 1] = Answer(reference, record)

    def ingest_dataset(self, cluster, dataset, name):
        options = ["--variables", "sst,quality_level", "--segment-shape", SEGMENT_SHAPES[dataset]]
        cluster.run("ingest", name, *self._paths[dataset], *options, *self.ingest_options)

    def ingest_datasets(self, cluster):
        for dataset in SEGMENT_SHAPES:
            self.ingest_dataset(cluster, dataset, dataset)

    def make_filter_code(self, value):
        """Returns a library whose filter "constant" outputs `value` in every cell."""
        return self._filter_code.replace(
            struct.pack("d", PLACEHOLDER_VALUE), struct.pack("d", value)
        )

    def get_answer(self, name, version):
        if (name, version) not in self._answers:
            reference = compute_reference(self.appended_paths[:version], APPENDED_QUERY)
            self._answers[name, version] = Answer(reference)
        return self._answers[name, version]


class Workload:
    """Scans through gateway 0, and loops of appends, small queries, registrations and changes."""

    def __init__(self, cluster, sources):
        self.cluster = cluster
        self.sources = sources
        self.history = History()
        self.scan_records = []
        self.acknowledged_version = 1
        self.uuids = {
            name: cluster.run_json("dataset", "show", name)["uuid"] for name in SEGMENT_SHAPES
        }
        self.change_client = ChangeClient(cluster, sources, self.history)
        self._is_stopping = threading.Event()
        self._disk_lock = threading.Lock()
        self._erased_shards = collections.defaultdict(set)
        self._known_shards = set(self._find_shard_holders())

    @contextlib.contextmanager
    def run_clients(self, has_loops=True):
        loops = (
            self._append_repeatedly,
            self._read_repeatedly,
            self._register_repeatedly,
            self._change_repeatedly,
        )
        self._executor = ThreadPoolExecutor(len(SCANS) + len(loops))
        self._futures = [self._executor.submit(loop) for loop in loops if has_loops]
        try:
            yield
        finally:
            self._is_stopping.set()
            self._executor.shutdown(wait=False)
        for future in self._futures:
            future.result()

    def start_scans(self, cut_index=None):
        self.scan_records = [QueryRecord(name, make_scan_query(name, cut_index)) for name in SCANS]
        self.history.queries += self.scan_records
        for record in self.scan_records:
            self._futures.append(self._executor.submit(run_recorded_query, self.cluster, record))

    def run_scans_to_fault_point(self, find_target_node, cut_index=None):
        """Returns the target node once a scan has reached FAULT_FRACTION and all still run.

        If this thread is scheduled too late for that, new scans start. The others are checked too.
        """
        for _ in range(MAX_SCAN_ROUND_COUNT):
            self.start_scans(cut_index)
            self._wait_for_fraction(FAULT_FRACTION / 2)
            target_node = wait_until(
                lambda: self._has_ended_scan() or find_target_node(), "a node has the role"
            )
            self.record_peak_memory()
            self._wait_for_fraction(FAULT_FRACTION)
            if not self._has_ended_scan():
                return target_node
            self.wait_for_scans()
        errors = [record.error for record in self.scan_records]
        raise AssertionError(f"a scan always ended before the fault: {errors=}")

    def _has_ended_scan(self):
        return any(record.has_ended for record in self.scan_records)

    def _wait_for_fraction(self, fraction):
        wait_until(
            lambda: any(
                record.has_ended or record.completed_fraction >= fraction
                for record in self.scan_records
            ),
            f"a scan has completed_fraction={fraction}",
        )

    def wait_for_progress(self):
        record = min(self.scan_records, key=lambda record: record.completed_fraction)
        fraction = record.completed_fraction + 0.2
        wait_until(
            lambda: record.has_ended or record.completed_fraction >= fraction,
            f"query '{record.name}' has completed_fraction={fraction}",
        )

    def wait_for_scans(self):
        for record in self.scan_records:
            wait_until(lambda record=record: record.has_ended, f"query '{record.name}' has ended")

    def wait_for_ingests(self, count):
        wait_until(lambda: len(self.history.ingests) >= count, f"{count} appends have ended")

    def wait_for_changes(self, count):
        wait_until(lambda: len(self.history.changes) >= count, f"{count} changes have ended")

    def read_appended_dataset(self, gateway_index):
        record = QueryRecord("appended", APPENDED_QUERY, self.acknowledged_version)
        self.history.queries.append(run_recorded_query(self.cluster, record, gateway_index))

    def run_registered_filter(self, registration, gateway_index, is_latest=False):
        if registration.version is not None:
            version = {} if is_latest else {"version": registration.version}
            query = APPENDED_QUERY | {
                "box": {"lat": [-90, -80], "lon": [-180, -170]},
                "filters": [{"name": "constant", **version}],
            }
            record = QueryRecord("constant", query)
            registration.queries.append(run_recorded_query(self.cluster, record, gateway_index))

    def record_peak_memory(self):
        self.history.peak_memory_samples.append(self.cluster.get_peak_memory())

    def record_processes(self, killed_nodes=()):
        self.record_peak_memory()
        for node in self.cluster.get_nodes():
            if node not in killed_nodes and has_exited(node["pid"]):
                self.history.crashed_node_ids.add(node["id"])

    @contextlib.contextmanager
    def record_disk_loss(self, node):
        """Files that the test erases still count as replicas of the append that wrote them."""
        with self._disk_lock:
            self._erased_shards[node["id"]] |= list_shards(node, self.uuids["appended"])
            yield

    def _find_shard_holders(self):
        holders = collections.defaultdict(set)
        with self._disk_lock:
            for node in self.cluster.get_nodes("storage"):
                shards = list_shards(node, self.uuids["appended"])
                for shard in shards | self._erased_shards[node["id"]]:
                    holders[shard].add(node["id"])
        return holders

    def _append_file(self):
        version = self.acknowledged_version + 1
        path = self.sources.appended_paths[version - 1]
        process = self.cluster.run("ingest", "appended", path, "--append", check=False)
        if process.returncode != 0:
            return IngestRecord(version, describe_failure(process), {})
        self.acknowledged_version = version
        holders = self._find_shard_holders()
        new_shards = holders.keys() - self._known_shards
        self._known_shards |= new_shards
        # An append that fills a segment publishes compacted shards. Its uploads are then garbage.
        if version % APPENDED_SEGMENT_LENGTH == 0:
            new_shards = {shard for shard in new_shards if "-compacted/" in str(shard)}
        return IngestRecord(version, None, {shard: holders[shard] for shard in new_shards})

    def _append_repeatedly(self):
        while not self._is_stopping.wait(APPEND_INTERVAL_SECONDS):
            if self.acknowledged_version < len(self.sources.appended_paths):
                self.history.ingests.append(self._append_file())

    def _read_repeatedly(self):
        gateway_indices = itertools.cycle(range(GATEWAY_COUNT))
        while not self._is_stopping.wait(READ_INTERVAL_SECONDS):
            self.read_appended_dataset(next(gateway_indices))

    def _register_filter(self, value):
        path = self.cluster.directory / "constant.so"
        path.write_bytes(self.sources.make_filter_code(value))
        process = self.cluster.run("filter", "register", path, "--json", check=False)
        if process.returncode != 0:
            return RegistrationRecord(value, error=describe_failure(process))
        return RegistrationRecord(value, json.loads(process.stdout)["version"])

    def _register_repeatedly(self):
        registrations = self.history.registrations
        while not self._is_stopping.wait(REGISTRATION_INTERVAL_SECONDS):
            registrations.append(self._register_filter(value=len(registrations) + 1))
            for is_latest in (True, False):
                gateway_index = (len(registrations) + is_latest) % GATEWAY_COUNT
                self.run_registered_filter(registrations[-1], gateway_index, is_latest)

    def _change_repeatedly(self):
        while not self._is_stopping.wait(CHANGE_INTERVAL_SECONDS):
            self.change_client.apply_next_change()


@contextlib.contextmanager
def start_workload(sources, settings=None, storage_count=4, **cluster_options):
    """Starts a cluster with slow disks, if possible in its own network namespace."""
    settings = {"disk_read_bytes_per_second": DISK_BYTES_PER_SECOND, **(settings or {})}
    settings |= {"worker_threads": 1, "garbage_collection_interval_seconds": 1}
    with (
        enter_network_namespace() if can_create_namespaces() else contextlib.nullcontext(),
        start_cluster(
            storage_count, GATEWAY_COUNT, MEMORY_BUDGET_BYTES, settings, **cluster_options
        ) as cluster,
    ):
        sources.ingest_datasets(cluster)
        switch_to_user_token(cluster)
        try:
            yield Workload(cluster, sources)
        finally:
            print_logs(cluster)


def switch_to_user_token(cluster):
    """Unlike the root token, a user's token needs a confirmation from other nodes."""
    options = ["--roles", "admin", "--max-requests-per-second", 100_000]
    config_path = cluster.directory / "user.json"
    cluster.run("user", "add", "workload", *options, "--output", config_path)
    cluster.environment["NEARCUT_CONFIG"] = str(config_path)


def print_logs(cluster):
    """pytest shows this output if the test fails."""
    for node in cluster.get_nodes("storage", "compute"):
        with open(node["log_path"]) as log:
            print(node["id"], *(line for line in log if "completed dataset=appended" not in line))
