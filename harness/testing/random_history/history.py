"""Records operations and faults, and checks the record against the promises."""

import collections
import contextlib
import enum
import itertools
import math
import time
from dataclasses import dataclass, field


class Outage(enum.IntEnum):
    """What a fault takes away. An operation may fail during faults above its `tolerated_outage`."""

    NONE = 0
    NODES = 1
    ETCD_QUORUM = 2
    ALL_PROCESSES = 3


@dataclass
class Subject:
    """What one client writes. `states` has an element for each write that was sent."""

    name: str
    states: list
    acknowledged_index: int = 0


@dataclass
class Operation:
    name: str
    # None if the operation may always fail, as a plain HTTP request to one gateway.
    tolerated_outage: Outage | None
    begin: float
    end: float = math.inf
    request: object = None
    error: str | None = None
    statistics: dict = field(default_factory=dict)


@dataclass
class Read:
    """Each element of an index list belongs to one of the subjects that the read depends on."""

    name: str
    begin: float
    # The last writes that were acknowledged before the read, and the last that it may have seen.
    first_indices: list
    last_indices: list
    # The states whose reference equals the result, or None if there are none.
    matching_indices: tuple | None
    digest: str | None = None


@dataclass
class Fault:
    description: str
    outage: Outage
    begin: float
    end: float = math.inf


@dataclass
class History:
    operations: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    crashed_node_ids: list = field(default_factory=list)
    peak_bytes_by_node: dict = field(default_factory=dict)

    @contextlib.contextmanager
    def record_operation(self, name, tolerated_outage, request=None):
        """An exception of the block becomes the operation's `error`."""
        operation = Operation(name, tolerated_outage, time.time(), request=request)
        try:
            yield operation
        except Exception as error:
            operation.error = f"{type(error).__name__}: {error}"[-1000:]
        operation.end = time.time()
        self.operations.append(operation)


class PendingRead:
    """Bounds the states of `subjects` that a read which starts now may return."""

    def __init__(self, history, name, subjects):
        self._history, self._name, self._subjects = history, name, subjects
        self._begin = time.time()
        self._first_indices = [subject.acknowledged_index for subject in subjects]
        self._last_indices = None

    def pin_versions(self):
        """Excludes the writes that are sent from now on."""
        if self._last_indices is None:
            self._last_indices = [len(subject.states) - 1 for subject in self._subjects]

    def record_result(self, is_match, digest=None):
        """`is_match` takes a state of each subject. Equal states must give equal digests."""
        self.pin_versions()

        def find_match(first_indices):
            ends = (index + 1 for index in self._last_indices)
            for indices in itertools.product(*map(range, first_indices, ends)):
                pairs = zip(self._subjects, indices, strict=True)
                if is_match(*(subject.states[index] for subject, index in pairs)):
                    return indices
            return None

        bounds = self._first_indices, self._last_indices
        match = find_match(self._first_indices) or find_match([0] * len(self._subjects))
        self._history.reads.append(Read(self._name, self._begin, *bounds, match, digest))


def is_failure_permitted(operation, faults):
    return operation.tolerated_outage is None or any(
        fault.outage > operation.tolerated_outage
        and fault.begin <= operation.end
        and operation.begin <= fault.end
        for fault in faults
    )


def find_violations(history, memory_budget_bytes):
    """Returns the messages for each violated promise, by its name in tests/faults/README.md."""
    violations = collections.defaultdict(list)
    for operation in history.operations:
        if operation.error and not is_failure_permitted(operation, history.faults):
            violations["availability"].append(repr(operation))
    digests = {}
    for read in history.reads:
        if read.matching_indices is None:
            violations["reference_equality"].append(repr(read))
        elif any(map(int.__lt__, read.matching_indices, read.first_indices)):
            violations["freshness"].append(repr(read))
        elif digests.setdefault((read.name, read.matching_indices), read.digest) != read.digest:
            violations["bit_identity"].append(repr(read))
    for node_id, peak_bytes in history.peak_bytes_by_node.items():
        if peak_bytes > memory_budget_bytes:
            violations["memory_budget"].append(f"{node_id=} had {peak_bytes=}")
    for node_id in history.crashed_node_ids:
        violations["no_crash"].append(f"{node_id=} exited by itself")
    return dict(violations)
