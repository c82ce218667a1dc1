"""With the partial store on, faults and corrections under the workload change no answer."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.cluster import wait_until
from harness.reference import compute_reference
from harness.replicas import wait_until_replicated
from harness.source_files import write_random_series
from harness.testing.scenarios.checker import (
    Answer,
    assert_no_violations,
    find_violations,
    list_buffer_frames,
)
from harness.testing.scenarios.history import QueryRecord, run_recorded_query
from harness.testing.scenarios.scenario import (
    FAULTS,
    read_after_second_failure,
    requires_partitions,
    save_stale_disks,
)
from harness.testing.scenarios.workload import (
    DISK_BYTES_PER_SECOND,
    GATEWAY_COUNT,
    MEAN_CHAIN,
    READ_INTERVAL_SECONDS,
    start_workload,
)

QUERY = {"dataset": "corrected", "variables": ["sst"], "filters": MEAN_CHAIN, "dtype": "float64"}


class CorrectedDataset:
    """Each correction replaces the steps of one file, so the entries of the others stay valid."""

    def __init__(self, workload, directory):
        self._workload, self._cluster = workload, workload.cluster
        lat, lon = np.arange(-88.5, 90, 3), np.arange(-178.5, 180, 3)
        series = []
        for seed in (11, 12):
            (directory / str(seed)).mkdir()
            series.append(write_random_series(directory / str(seed), seed, lat, lon, 4, 64))
        self._original_paths, self._corrected_paths = series
        self._answers = {}
        self.version = 1
        options = ["--variables", "sst,quality_level", "--segment-shape", "8,60,120"]
        self._cluster.run("ingest", "corrected", *self._original_paths, *options)

    def correct_next_file(self):
        path = self._corrected_paths[self.version - 1]
        self._cluster.run("ingest", "corrected", path, "--update", "--yes")
        self.version += 1

    def run_query(self, gateway_index=0):
        record = QueryRecord("corrected", QUERY, self.version)
        self._workload.history.queries.append(record)
        return run_recorded_query(self._cluster, record, gateway_index)

    def query_repeatedly(self, is_stopping):
        while not is_stopping.wait(READ_INTERVAL_SECONDS):
            self.run_query(len(self._workload.history.queries) % GATEWAY_COUNT)

    def wait_until_cached(self):
        wait_until(
            lambda: (self.run_query().statistics or {}).get("cached_bytes"), "entries are reused"
        )

    def get_answer(self, name, version):
        if name != "corrected":
            return self._workload.sources.get_answer(name, version)
        if version not in self._answers:
            paths = self._corrected_paths[: version - 1] + self._original_paths[version - 1 :]
            self._answers[version] = Answer(compute_reference(paths, QUERY))
        return self._answers[version]

    def assert_bits_equal_those_without_cache(self):
        records = [item for item in self._workload.history.queries if item.name == "corrected"]
        for version in range(1, self.version + 1):
            fresh = QueryRecord("fresh", QUERY | {"version": version, "cache": False})
            expected = set(list_buffer_frames(run_recorded_query(self._cluster, fresh).exchanges))
            are_equal = {
                set(list_buffer_frames(record.exchanges)) == expected
                for record in records
                if record.description.dataset["version"] == version
            }
            assert are_equal == {True}, f"{version=}"


@pytest.mark.parametrize(
    "faults",
    [
        ("kill", "restart_with_stale_disk", "pause_and_wake"),
        pytest.param(
            ("partition", "restart_with_empty_disk", "partition_from_odd_peers"),
            marks=requires_partitions,
        ),
    ],
    ids="-".join,
)
def test_reused_work_stays_right_through_faults_and_corrections(sources, tmp_path, faults):
    is_stopping = threading.Event()
    settings = {"disk_read_bytes_per_second": 6 * DISK_BYTES_PER_SECOND}
    with (
        start_workload(sources, settings, uses_cache=True) as workload,
        ThreadPoolExecutor() as executor,
    ):
        cluster, dataset = workload.cluster, CorrectedDataset(workload, tmp_path)
        dataset.wait_until_cached()
        # A node writes its entries when it stops, so the stale disks have those of version 1.
        cluster.stop()
        cluster.start()
        save_stale_disks(cluster)
        with workload.run_clients():
            queries = executor.submit(dataset.query_repeatedly, is_stopping)
            try:
                for index, fault in enumerate(faults):
                    node = cluster.get_nodes("storage")[index]
                    workload.start_scans()
                    with FAULTS[fault](workload, node):
                        dataset.correct_next_file()
                        dataset.wait_until_cached()
                        workload.wait_for_scans()
                    workload.record_processes([node] if fault == "kill" else [])
                    cluster.start()
                    wait_until_replicated(cluster)
                    dataset.wait_until_cached()
            finally:
                is_stopping.set()
            queries.result()
        read_after_second_failure(workload, node)
        dataset.run_query()

        assert_no_violations(find_violations(workload.history, dataset.get_answer))
        dataset.assert_bits_equal_those_without_cache()
