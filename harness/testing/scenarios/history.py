"""Records what clients send and receive."""

import contextlib
from dataclasses import dataclass, field

import nearcut
from nearcut.config import load_config
from nearcut.connection import Connection


@dataclass
class Exchange:
    """One HTTP request, and the bytes of its response that the client read."""

    gateway_index: int
    request: dict
    response: bytearray = field(default_factory=bytearray)


@dataclass
class QueryRecord:
    name: str
    query: dict
    # The newest version that was acknowledged before the query was submitted.
    min_version: int = 1
    exchanges: list = field(default_factory=list)
    # What the client library passed to the application.
    description: object = None
    buffers: list = field(default_factory=list)
    completed_fraction: float = 0
    statistics: dict | None = None
    error: Exception | None = None

    @property
    def has_ended(self):
        return bool(self.statistics or self.error)


@dataclass
class IngestRecord:
    version: int
    error: str | None
    # For each new shard, the ids of the nodes that had its file at the acknowledgement.
    shard_holders: dict


@dataclass
class RegistrationRecord:
    # The filter's output in every cell, which no other registration shares.
    value: int
    version: int | None = None
    error: str | None = None
    # Runs of this version that began after its acknowledgement.
    queries: list = field(default_factory=list)


@dataclass
class ChangeRecord:
    """A replacement, deletion, revocation or rotation, and the reads until the next one."""

    subject: str
    # The state that the change leaves if it takes effect.
    state: object
    error: str | None = None
    # Whether faults permitted the error.
    is_error_permitted: bool = False
    observed_states: list = field(default_factory=list)
    read_errors: list = field(default_factory=list)


@dataclass
class History:
    queries: list = field(default_factory=list)
    ingests: list = field(default_factory=list)
    registrations: list = field(default_factory=list)
    changes: list = field(default_factory=list)
    peak_memory_samples: list = field(default_factory=list)
    crashed_node_ids: set = field(default_factory=set)

    def permit_failures(self):
        """Permits the failures of the registrations and changes so far, and of their reads."""
        for registration in self.registrations:
            registration.error = None
            registration.queries = [query for query in registration.queries if not query.error]
        for change in self.changes:
            change.is_error_permitted = True
            change.read_errors.clear()


def describe_failure(process):
    return f"exit status {process.returncode}: {process.stderr}"


class RecordingResponse:
    def __init__(self, response, exchange):
        self._response, self._exchange = response, exchange
        self.detector = response.detector

    def readinto(self, buffer):
        byte_count = self._response.readinto(buffer)
        self._exchange.response += buffer[:byte_count]
        return byte_count

    def read(self):
        remainder = self._response.read()
        self._exchange.response += remainder
        return remainder


class RecordingConnection(Connection):
    """Records below the client's own checks, which would hide a bad stream by reconnecting."""

    def __init__(self, cluster, gateway_index, exchanges):
        super().__init__(load_config(cluster.environment["NEARCUT_CONFIG"]))
        self.gateway_index = gateway_index
        self._exchanges = exchanges

    @contextlib.contextmanager
    def open_response(self, gateway_index, method, path, body, timeout_seconds, **options):
        self._exchanges.append(exchange := Exchange(gateway_index, body))
        with super().open_response(
            gateway_index, method, path, body, timeout_seconds, **options
        ) as response:
            yield RecordingResponse(response, exchange)


def run_recorded_query(cluster, record, gateway_index=0):
    """Runs the query of `record`, or resumes it after the buffers that it already has."""

    def record_progress(progress):
        record.completed_fraction = progress.completed_fraction

    cursor = record.buffers[-1].cursor if record.buffers else None
    record.error = None
    connection = RecordingConnection(cluster, gateway_index, record.exchanges)
    with contextlib.closing(connection):
        stream = nearcut.Query(connection, record.query).stream(cursor, record_progress)
        try:
            record.description = stream.read_description()
            record.buffers.extend(stream)
            record.statistics = stream.statistics
        except nearcut.NearcutError as error:
            record.error = error
    return record
