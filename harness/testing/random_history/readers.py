"""The clients that read. Each method records one request, and compares its result with NumPy."""

import collections
import contextlib
import hashlib
import json
import ssl
import tempfile
import time
from pathlib import Path

import numpy as np
import xarray as xr

import nearcut
from harness.cluster import wait_until
from harness.gateway import list_gateway_clients
from harness.partial_output import read_saved_cursor
from harness.testing.detached_jobs import add_user_view, get_digest
from harness.testing.random_history import queries, sources
from harness.testing.random_history.history import Outage, PendingRead, Subject
from harness.testing.random_history.writers import GrantWriter
from harness.tiles import assert_tile_shows, compute_pixel_means, fetch_tile

STATISTIC_NAMES = ("partition_count", "cached_bytes", "restored_partial_count", "reconnect_count")
# The saved datasets, each with its query.
SAVED_QUERIES = {"saved_means": queries.MONTHLY_QUERY, "saved_days": queries.BINNING_QUERY}
REPLACED_DATASET_NAME = "replaced"
STREAM_QUERY = {"dataset": "sst", "version": "first", "box": {"time": ["2020-01-01", "2020-01-20"]}}
TILE_RANGE = (0, 26)
JOB_TIMEOUT_SECONDS = 600
MAX_RESUME_COUNT = 20


def compute_digest(result):
    names = sorted(name for name in result.data_vars if not name.endswith("_bnds"))
    return hashlib.sha256(b"".join(result[name].values.tobytes() for name in names)).hexdigest()


def is_ordered(digests):
    """Returns whether each result segment's buffers have consecutive sequence numbers."""
    counts = collections.Counter()
    for segment_id, sequence_number, _ in digests:
        if sequence_number != counts[segment_id]:
            return False
        counts[segment_id] += 1
    return True


class Readers:
    def __init__(self, cluster, history, subjects, replica_count):
        self._cluster, self._history, self._subjects = cluster, history, subjects
        self._replica_count = replica_count
        self._client = client = nearcut.connect(cluster.config_path)
        self._gateways = list_gateway_clients(cluster)
        self._kept_jobs = []
        self._scan_seconds = 1.0
        self.python_query = queries.make_python_query(client)
        for name, query in (SAVED_QUERIES | {REPLACED_DATASET_NAME: queries.MEAN_QUERY}).items():
            client.query(query.document).save_dataset(name)
            cluster.run("dataset", "set-replicas", name, replica_count, "--wait")
        cluster.run("dataset", "tag", "sst", "first")
        self._tagged_subject = Subject("tag", [sorted(self._read_digests(connections=1))])
        view, _ = add_user_view(cluster, "guest")
        self._guest_client = nearcut.connect(view.environment["NEARCUT_CONFIG"])
        self.grant_writer = GrantWriter(cluster, history, "saved_means", "guest")

    def _begin_read(self, query):
        subjects = [self._subjects[name] for name in query.dataset_names]
        return PendingRead(self._history, query.name, subjects)

    def _record_query(self, name, request):
        return self._history.record_operation(name, Outage.ETCD_QUORUM, request)

    @staticmethod
    def _finish_read(read, query, result):
        read.record_result(lambda *states: query.is_match(result, *states), compute_digest(result))

    @contextlib.contextmanager
    def _prepare_command(self, document):
        """Yields the paths of the query file, the output and the statistics."""
        with tempfile.TemporaryDirectory(dir=self._cluster.directory) as directory:
            paths = [Path(directory, name) for name in ("query.json", "result.nc", "stats.json")]
            paths[0].write_text(json.dumps(document))
            yield paths

    @staticmethod
    def _load_output(operation, output_path, statistics_path):
        # The resumption of a complete output writes no statistics.
        if statistics_path.exists() and (text := statistics_path.read_text()):
            operation.statistics = {name: json.loads(text)[name] for name in STATISTIC_NAMES}
        with sources.HDF5_LOCK:
            return xr.load_dataset(output_path, decode_times=False)

    def _fetch_result(self, operation, document, generator):
        """Draws the client and the number of connections."""
        connections = generator.choice([1, 2, 3])
        if generator.random() < 0.5:
            query = self._client.query(document)
            return query.to_xarray(connections=connections, decode_times=False)
        with self._prepare_command(document) as (query_path, output_path, statistics_path):
            options = ["--stats", statistics_path, "--connections", connections]
            self._cluster.run("query", query_path, "-o", output_path, *options)
            return self._load_output(operation, output_path, statistics_path)

    def run_query(self, query, generator, cache_probability=0.8):
        request = {"cache": generator.random() < cache_probability}
        read = self._begin_read(query)
        with self._record_query(query.name, request) as operation:
            result = self._fetch_result(operation, query.document | request, generator)
        if not operation.error:
            self._finish_read(read, query, result)

    def resume_query(self, generator):
        """Kills the command line during a scan, and resumes its output some seconds later."""
        query = generator.choice([queries.MEAN_QUERY, queries.JOINED_QUERY])
        read = self._begin_read(query)
        with self._prepare_command(query.document | {"cache": False}) as paths:
            query_path, output_path, statistics_path = paths
            options = ["--stats", statistics_path, "--connections", generator.choice([1, 2])]
            with self._record_query("interrupted query", query.name) as operation:
                arguments = ["query", query_path, "-o", output_path, *options]
                self._interrupt_query(arguments, output_path, read, generator)
            if operation.error and not self._has_cursor(output_path):
                return
            for _ in range(MAX_RESUME_COUNT):
                time.sleep(generator.uniform(0, 5))
                with self._record_query("resume", query.name) as operation:
                    self._cluster.run("resume", output_path, *options)
                    result = self._load_output(operation, output_path, statistics_path)
                if not operation.error:
                    self._finish_read(read, query, result)
                    return

    def _interrupt_query(self, arguments, output_path, read, generator):
        with self._cluster.spawn(*arguments) as process:
            try:
                wait_until(
                    lambda: process.poll() is not None or self._has_cursor(output_path),
                    "the query is accepted",
                )
                read.pin_versions()
                time.sleep(generator.uniform(0, self._scan_seconds))
            finally:
                process.kill()
            _, message = process.communicate()
        if process.returncode > 0:
            raise RuntimeError(message)
        # The delay of the kill converges to the duration of the scan.
        self._scan_seconds *= 1.2 if process.returncode else 0.6

    @staticmethod
    def _has_cursor(output_path):
        with contextlib.suppress(FileNotFoundError):
            return read_saved_cursor(output_path)
        return False

    def run_detached_job(self, generator):
        """An unnamed result has two replicas, so it is not used where two disks are lost."""
        query = generator.choice(
            [queries.JOINED_QUERY, queries.SST_REGRID_QUERY, queries.BINNING_QUERY]
        )
        is_named = self._replica_count > 2 or generator.random() < 0.3
        options = {"save_as": REPLACED_DATASET_NAME, "replace": True} if is_named else {}
        options["connections"] = generator.choice([1, 2])
        read = self._begin_read(query)
        with self._history.record_operation("submit job", Outage.NODES, options) as operation:
            job = self._client.query(query.document).submit_job(**options)
        if operation.error:
            return
        read.pin_versions()
        with self._history.record_operation("job", Outage.ALL_PROCESSES, job.job_id) as operation:
            job.wait_until_finished(timeout_seconds=JOB_TIMEOUT_SECONDS)
        if operation.error:
            return
        with self._record_query("fetch job", job.job_id) as operation:
            if is_named:
                document = {"dataset": REPLACED_DATASET_NAME}
                result = self._fetch_result(operation, document, generator)
            else:
                # The job's record is only in etcd.
                operation.tolerated_outage = Outage.NODES
                result = job.to_xarray(decode_times=False)
                self._kept_jobs.append((job, compute_digest(result)))
        if not operation.error:
            self._finish_read(read, query, result)

    def fetch_kept_results(self):
        for job, digest in self._kept_jobs:
            read = PendingRead(self._history, "kept result", [Subject(job.job_id, [digest])])
            with self._record_query("kept result", job.job_id):
                read.record_result(compute_digest(job.to_xarray(decode_times=False)).__eq__)

    def refresh_dataset(self, name, generator):
        query = SAVED_QUERIES[name]
        read = self._begin_read(query)
        with self._history.record_operation("refresh", Outage.NODES, name) as operation:
            operation.statistics = self._client.dataset(name).refresh()
        if operation.error:
            return
        read.pin_versions()
        with self._record_query("saved dataset", name) as operation:
            result = self._fetch_result(operation, {"dataset": name}, generator)
        if not operation.error:
            self._finish_read(read, query, result)

    def read_as_guest(self, _generator):
        read = PendingRead(self._history, "guest", [self.grant_writer.subject])
        with self._record_query("guest", None):
            try:
                self._guest_client.query({"dataset": "saved_means"}).to_xarray()
                is_granted = True
            except nearcut.PermissionDeniedError:
                is_granted = False
            read.record_result(is_granted.__eq__)

    def _read_digests(self, connections, delay_seconds=0):
        digests = []
        for buffer in self._client.query(STREAM_QUERY).stream(connections=connections):
            digests.append(get_digest(buffer))
            time.sleep(delay_seconds)
        return digests

    def stream_tagged_version(self, generator):
        read = PendingRead(self._history, "stream", [self._tagged_subject])
        connections = generator.choice([1, 3])
        with self._record_query("stream", {"connections": connections}):
            digests = self._read_digests(connections, delay_seconds=0.05)
            read.record_result(lambda state: is_ordered(digests) and sorted(digests) == state)

    def read_zarr(self, generator):
        """Reads the dataset in two parts, between which it may change."""
        gateway = generator.choice(self._gateways)
        options = {"headers": {"Authorization": f"Bearer {gateway.token}"}}
        if gateway.ca_file:
            options["ssl"] = ssl.create_default_context(cafile=gateway.ca_file)
        read = PendingRead(self._history, "zarr", [self._subjects["coarse"]])
        with self._history.record_operation("zarr", None, gateway.url):
            url = f"{gateway.url}/zarr/coarse/"
            array = xr.open_zarr(url, storage_options=options, decode_times=False, chunks=None).sst
            first_part = array[: len(array) // 2].values
            time.sleep(generator.uniform(0, 0.5))
            values = np.concatenate([first_part, array[len(first_part) :].values])

            def is_match(steps):
                expected = [sources.make_coarse_values(*step) for step in steps.items()]
                return len(values) == len(steps) and np.allclose(
                    values, expected, atol=1e-5, equal_nan=True
                )

            read.record_result(is_match)

    def read_tile(self, generator):
        tile = generator.choice([(0, 0, 0), (3, 2, 3), (5, 9, 12)])
        date = generator.choice(["latest", "2020-01-02"])
        read = PendingRead(self._history, "tile", [self._subjects["sst"]])
        with self._history.record_operation("tile", None, [date, tile]):
            gateway, limits = generator.choice(self._gateways), ",".join(map(str, TILE_RANGE))
            pixels = fetch_tile(gateway, f"sst/sst/{date}", tile, range=limits)

            def is_match(steps):
                day = len(steps) - 1 if date == "latest" else 1
                coordinates = {"lat": sources.LAT, "lon": sources.LON}
                field = xr.DataArray(sources.make_values(day, steps[day]), coordinates)
                try:
                    assert_tile_shows(pixels, compute_pixel_means(field, tile), TILE_RANGE)
                except AssertionError:
                    return False
                return True

            read.record_result(is_match)
