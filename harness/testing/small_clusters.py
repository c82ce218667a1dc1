"""Clusters, datasets and requests with timeouts for the tests of open bugs.

Only the assertion of the promised behaviour raises AssertionError, so that `xfail` does not hide
a failure of a test's preparation.
"""

import contextlib
import dataclasses
import http.client
import json
import struct
import time
from urllib.parse import urlsplit

import netCDF4
import numpy as np
import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.gateway import ResultStream
from harness.network import can_create_namespaces

MEBIBYTE = 1 << 20
POINT_QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "box": {"time": ["2020-01"]},
    "filters": [{"name": "point", "lat": 1, "lon": 1}],
}
requires_namespaces = pytest.mark.skipif(
    not can_create_namespaces(), reason="needs network namespaces"
)


@contextlib.contextmanager
def start_small_cluster(storage_count=3, compute_count=2, thread_count=2, **options):
    """Kills the nodes at the end, because work that ignores cancellation delays their exit."""
    arguments = ["--threads", thread_count]
    with start_cluster(storage_count, compute_count, arguments=arguments, **options) as cluster:
        try:
            yield cluster
        finally:
            for node in cluster.get_nodes("storage", "compute"):
                if not has_exited(node["pid"]):
                    cluster.kill_node(node)


def assert_within_timeout(condition, description, timeout_seconds):
    try:
        wait_until(lambda: time.sleep(0.3) or condition(), description, timeout_seconds)
    except TimeoutError as error:
        raise AssertionError(str(error)) from None


def generate_dataset(cluster, name, day_count, resolution, segment_shape=None):
    options = ["--segment-shape", segment_shape] if segment_shape else []
    cluster.run("generate", name, "--days", day_count, "--resolution", resolution, *options)


def ingest_empty_dataset(cluster, name, day_count):
    """Ingests a global daily `sst` at 0.5 degrees whose cells are all missing, so it is small."""
    store = cluster.directory / f"{name}.zarr"
    store.mkdir()
    (store / ".zgroup").write_text('{"zarr_format": 2}')

    def write_metadata(array_name, attributes, **members):
        (store / array_name).mkdir()
        members |= {"zarr_format": 2, "compressor": None, "order": "C", "filters": None}
        (store / array_name / ".zarray").write_text(json.dumps(members))
        (store / array_name / ".zattrs").write_text(json.dumps(attributes))

    axes = {
        "time": (np.arange(day_count), "days since 1991-01-01"),
        "lat": (np.arange(-89.75, 90, 0.5), "degrees_north"),
        "lon": (np.arange(0.25, 360, 0.5), "degrees_east"),
    }
    for axis, (values, units) in axes.items():
        attributes, shape = {"_ARRAY_DIMENSIONS": [axis], "units": units}, [len(values)]
        write_metadata(axis, attributes, shape=shape, chunks=shape, dtype="<f8", fill_value=None)
        values.astype("<f8").tofile(store / axis / "0")
    attributes = {"_ARRAY_DIMENSIONS": list(axes), "units": "K", "scale_factor": 0.01}
    shape, chunks = [day_count, 360, 720], [1, 360, 720]
    write_metadata("sst", attributes, shape=shape, chunks=chunks, dtype="<i2", fill_value=-32768)
    cluster.run("ingest", name, store, "--readers", 4)


def write_hourly_file(path, hours):
    """Writes 2 x 2 cells for each of `hours` since 1940, with time bounds."""
    time_attributes = {"units": "hours since 1940-01-01", "bounds": "time_bnds"}
    with netCDF4.Dataset(path, "w") as file:
        for name, size in {"time": len(hours), "lat": 2, "lon": 2, "bnds": 2}.items():
            file.createDimension(name, size)
        for name, dimensions, values, attributes in [
            ("time", ["time"], hours + 0.5, time_attributes),
            ("time_bnds", ["time", "bnds"], np.c_[hours, hours + 1], {}),
            ("lat", ["lat"], [0, 1], {"units": "degrees_north"}),
            ("lon", ["lon"], [0, 1], {"units": "degrees_east"}),
            ("sst", ["time", "lat", "lon"], 280, {"units": "K"}),
        ]:
            variable = file.createVariable(name, "f8", dimensions)
            variable.setncatts(attributes)
            variable[:] = values
    return path


@contextlib.contextmanager
def start_request(gateway, method, path, body=None, timeout_seconds=30, headers=None):
    """Yields the connection after sending the request. Its socket has `timeout_seconds`."""
    connection = http.client.HTTPConnection(urlsplit(gateway.url).netloc, timeout=timeout_seconds)
    with contextlib.closing(connection):
        encoded = body if body is None or isinstance(body, bytes) else json.dumps(body)
        authorization = {"Authorization": f"Bearer {gateway.token}"}
        connection.request(method, path, encoded, authorization | (headers or {}))
        yield connection


def try_request(*arguments, **options):
    """Runs start_request(), and returns the status, or None after a timeout or disconnection."""
    try:
        with start_request(*arguments, **options) as connection:
            response = connection.getresponse()
            response.read()
            return response.status
    except (OSError, http.client.HTTPException):
        return None


@dataclasses.dataclass
class QueryOutcome:
    is_accepted: bool = False
    is_complete: bool = False
    error: str = ""
    elapsed_seconds: float = 0


def run_query(gateway, query, timeout_seconds):
    """Reads the result stream until it ends or `timeout_seconds` have passed."""
    outcome, start_time = QueryOutcome(), time.monotonic()
    try:
        with start_request(gateway, "POST", "/v1/query", query, max(timeout_seconds, 10)) as sent:
            stream = ResultStream(sent.getresponse())
            while time.monotonic() - start_time < timeout_seconds:
                frame_type, payload = stream.read_frame()
                outcome.is_accepted |= frame_type == "description"
                outcome.is_complete = frame_type == "manifest"
                outcome.error = payload.decode() if frame_type == "failure" else ""
                if outcome.is_complete or outcome.error:
                    break
    except (OSError, RuntimeError, http.client.HTTPException, struct.error) as error:
        outcome.error = repr(error)
    outcome.elapsed_seconds = time.monotonic() - start_time
    return outcome
