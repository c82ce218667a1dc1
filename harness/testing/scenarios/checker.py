"""Checks a history against the guarantees of docs/operations/guarantees.md."""

import collections
import json
import struct
from dataclasses import dataclass

import numpy as np

from harness.cluster import exceeds_memory_limit
from harness.gateway import FRAME_HEADER, FRAME_TYPES
from harness.reference import Field, assert_values_match
from nearcut.compressed_buffer import decompress_buffer

MEMORY_BUDGET_BYTES = 128 * 2**20
# Faults occur after about 60% of a query. Up to a fifth of a test query's tasks run at one time.
MAX_REREAD_FRACTION = 0.25
SHARDS_PER_APPEND = 16
BUFFER_ID = struct.Struct("<2q")
# These hold under one fault. All other guarantees also hold under overlapping faults.
AVAILABILITY_GUARANTEES = {
    "completion",
    "finished_work",
    "ingest_availability",
    "registration_availability",
    "change_availability",
}


@dataclass
class Answer:
    """The NumPy reference of a query, and for a scan its run on a fault-free cluster."""

    reference: Field
    fault_free_record: object = None


def split_frames(response):
    """Yields the type and payload of each complete frame."""
    end = 0
    while (begin := end + FRAME_HEADER.size) <= len(response):
        _, frame_type, payload_bytes, _ = FRAME_HEADER.unpack_from(response, end)
        if (end := begin + payload_bytes) <= len(response):
            yield FRAME_TYPES[frame_type], bytes(response[begin:end])


def list_buffer_frames(exchanges):
    frames = (frame for exchange in exchanges for frame in split_frames(exchange.response))
    return [
        payload
        if frame_type == "buffer"
        else decompress_buffer(np.frombuffer(payload, np.uint8))[0].tobytes()
        for frame_type, payload in frames
        if frame_type in ("buffer", "compressed_buffer")
    ]


def check_delivery(record):
    if record.statistics is None:
        yield "completion", f"{record.error!r} after {len(record.exchanges)} requests"
    buffer_ids = [BUFFER_ID.unpack_from(frame) for frame in list_buffer_frames(record.exchanges)]
    if buffer_ids != [(buffer.segment_id, buffer.sequence_number) for buffer in record.buffers]:
        yield "exactly_once", "the application did not get exactly the buffers that were sent"
    counts = collections.Counter()
    for segment_id, sequence_number in buffer_ids:
        if sequence_number != counts[segment_id]:
            yield "exactly_once", f"{segment_id=}, {sequence_number=} is repeated or out of order"
        counts[segment_id] += 1
    for exchange in record.exchanges:
        for frame_type, payload in split_frames(exchange.response):
            if frame_type == "manifest":
                buffer_count = json.loads(payload)["buffer_count"]
                if buffer_count != len(list_buffer_frames([exchange])):
                    yield "exactly_once", f"a response differs from its manifest's {buffer_count=}"


def check_values(record, reference):
    for name in reference.output_names:
        expected = reference.variables[name] if reference.dates else reference.variables[name][0]
        actual, write_counts = np.full_like(expected, np.inf), np.zeros(expected.shape, int)
        for buffer in record.buffers:
            if buffer.variable == name:
                actual[buffer.index] = buffer.data
                write_counts[buffer.index] += 1
        if (write_counts != 1).any():
            yield "exactly_once", f"cells of {name} were delivered {np.unique(write_counts)} times"
        try:
            assert_values_match(actual, expected, reference.input_magnitude, name)
        except AssertionError as error:
            yield "reference_equality", str(error)


def check_against_fault_free_run(record, expected):
    frames, expected_frames = (list_buffer_frames(run.exchanges) for run in (record, expected))
    if set(frames) != set(expected_frames):
        yield "bit_identity", "the buffers differ from those of a fault-free run"
    reread_fraction = record.statistics["read_bytes"] / expected.statistics["read_bytes"] - 1
    if reread_fraction > MAX_REREAD_FRACTION:
        yield "finished_work", f"{reread_fraction=:.3f} exceeds {MAX_REREAD_FRACTION}"


def check_query(record, get_answer):
    yield from check_delivery(record)
    if record.statistics is None:
        return
    version = record.description.dataset["version"]
    if version < record.min_version:
        yield "visibility", f"read {version=} after version {record.min_version} was acknowledged"
    answer = get_answer(record.name, version)
    yield from check_values(record, answer.reference)
    if answer.fault_free_record:
        yield from check_against_fault_free_run(record, answer.fault_free_record)


def check_ingest(record):
    if record.error:
        yield "ingest_availability", record.error
    elif len(record.shard_holders) != SHARDS_PER_APPEND:
        yield "durability", f"{len(record.shard_holders)} of {SHARDS_PER_APPEND} shards exist"
    for shard, node_ids in record.shard_holders.items():
        if len(node_ids) < 2:
            yield "durability", f"shard {shard} was acknowledged with {node_ids=}"


def check_registration(record):
    if record.error:
        yield "registration_availability", record.error
    for query in record.queries:
        yield from check_delivery(query)
        values = {value for buffer in query.buffers for value in np.unique(buffer.data)}
        if values - {record.value} or (query.statistics and not values):
            yield "filter_durability", f"version {record.version} gave {values=}"


def check_changes(records):
    """A change that failed may take effect at any time until a later one is acknowledged."""
    permitted_states_by_subject = collections.defaultdict(set)
    for index, record in enumerate(records):
        label = f"change {index} of the {record.subject} to state={record.state}"
        permitted_states = permitted_states_by_subject[record.subject]
        if not record.error:
            permitted_states.clear()
        elif not record.is_error_permitted:
            yield "change_availability", f"{label}: {record.error}"
        permitted_states.add(record.state)
        if not permitted_states.issuperset(record.observed_states):
            yield "freshness", f"{label}: {record.observed_states=}, {permitted_states=}"
        for error in record.read_errors:
            yield "completion", f"a read after {label}: {error!r}"


def find_violations(history, get_answer):
    """Returns the messages for each violated guarantee. `get_answer` takes a name and version."""
    violations = collections.defaultdict(list)
    for record in history.queries:
        for guarantee, message in check_query(record, get_answer):
            violations[guarantee].append(f"query '{record.name}': {message}")
    for record in history.ingests:
        for guarantee, message in check_ingest(record):
            violations[guarantee].append(f"ingest of version {record.version}: {message}")
    for record in history.registrations:
        for guarantee, message in check_registration(record):
            violations[guarantee].append(f"filter with value {record.value}: {message}")
    for guarantee, message in check_changes(history.changes):
        violations[guarantee].append(message)
    for sample in history.peak_memory_samples:
        for node_id, peak_bytes in sample.items():
            if exceeds_memory_limit(peak_bytes, MEMORY_BUDGET_BYTES):
                violations["memory_budget"].append(f"{node_id=} had {peak_bytes=}")
    for node_id in history.crashed_node_ids:
        violations["no_crash"].append(f"{node_id=} exited by itself")
    return dict(violations)


def assert_no_violations(violations):
    assert not violations, json.dumps(violations, indent=1)
