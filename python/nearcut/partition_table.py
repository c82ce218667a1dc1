"""Decides how many connections a partitioned job has, and which partition each requests where.

It follows src/client/query/partition_table.cc, which explains the constants.
"""

import enum
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from nearcut.cursor import Cursor

INITIAL_CONNECTION_COUNT = 4
# Each connection has a process.
MAX_AUTOMATIC_CONNECTION_COUNT = 16
FAILURE_AVOIDANCE_SECONDS = 30
REFUSAL_AVOIDANCE_SECONDS = 2
SAMPLE_SECONDS = 1
MIN_RATE_GAIN = 1.25
MAX_BLOCKED_FRACTION = 0.5
SLOW_RATE_FACTOR = 3
MIN_MOVE_AGE_SECONDS = 2
MIN_RELATIVE_MOVE_AGE = 3
MOVE_COST_SECONDS = 1
MIN_COMPARED_BYTES_PER_SECOND = 1e6


class Ending(enum.Enum):
    COMPLETED = enum.auto()
    # The gateway has no free slot.
    REFUSED = enum.auto()
    # The connection failed or was slow.
    FAILED = enum.auto()


@dataclass
class Transfer:
    gateway_index: int
    start_time: float
    value_bytes: int = 0
    transferred_bytes: int = 0
    # The time in which the connection waited for the client itself.
    blocked_seconds: float = 0
    # Of the completed connections that did not start before this one.
    later_durations: list[float] = field(default_factory=list)


@dataclass
class GatewayState:
    connection_count: int = 0
    avoided_until: float = -math.inf
    has_refused: bool = False


class Totals(NamedTuple):
    completed_fraction: float = 0
    value_bytes: float = 0
    transferred_bytes: float = 0
    connection_seconds: float = 0
    blocked_seconds: float = 0


class PartitionTable:
    """Has no I/O and no clock. A `connection_count` of 0 is automatic."""

    def __init__(
        self, cursor: Cursor, result_bytes: int, connection_count: int, gateway_order: list[int]
    ) -> None:
        assert cursor.partitions
        self._layout = layout = cursor.partitions
        self._result_bytes = result_bytes
        self._is_automatic = connection_count == 0
        self._connection_limit = connection_count or INITIAL_CONNECTION_COUNT
        self._gateways = {index: GatewayState() for index in gateway_order}
        self._fractions = [
            1 - cursor.count_missing_segments(index) / len(layout.get_ranks(index))
            for index in range(layout.partition_count)
        ]
        self.unfinished_indices = {
            index for index, value in enumerate(self._fractions) if value < 1
        }
        self._move_counts = [0] * layout.partition_count
        self._completed_durations: list[float] = []
        self.transfers: dict[int, Transfer] = {}
        self._ended_totals = self._earlier_rates = Totals()
        self._sample = Totals(self.get_completed_fraction())
        self._sample_time: float | None = None

    def start_connection(self, now: float) -> int | None:
        """Returns the index of a partition in `transfers`, or None if none should start now."""
        index = min(self.unfinished_indices - self.transfers.keys(), default=None)
        costs = {
            gateway_index: (max(gateway.avoided_until, now), gateway.connection_count)
            for gateway_index, gateway in self._gateways.items()
        }
        gateway = self._gateways[gateway_index := min(costs, key=costs.__getitem__)]
        must_wait = gateway.has_refused and now < gateway.avoided_until and self.transfers
        if index is None or must_wait or len(self.transfers) >= self._connection_limit:
            return None
        self.transfers[index] = Transfer(gateway_index, now)
        gateway.connection_count += 1
        return index

    def record_fraction(self, index: int, completed_fraction: float) -> None:
        self._fractions[index] = max(self._fractions[index], completed_fraction)

    def end_connection(self, index: int, ending: Ending, now: float) -> None:
        transfer = self.transfers.pop(index)
        self._ended_totals = add_transfer(self._ended_totals, transfer, now)
        gateway = self._gateways[transfer.gateway_index]
        gateway.connection_count -= 1
        gateway.has_refused = ending == Ending.REFUSED
        if ending == Ending.COMPLETED:
            gateway.avoided_until = -math.inf
            self._fractions[index] = 1
            self._completed_durations.append(now - transfer.start_time)
            for other in self.transfers.values():
                if other.start_time <= transfer.start_time:
                    other.later_durations.append(now - transfer.start_time)
            self.unfinished_indices.remove(index)
        else:
            seconds = (
                REFUSAL_AVOIDANCE_SECONDS if gateway.has_refused else FAILURE_AVOIDANCE_SECONDS
            )
            gateway.avoided_until = now + seconds

    def get_completed_fraction(self) -> float:
        segment_count = sum(
            fraction * len(self._layout.get_ranks(index))
            for index, fraction in enumerate(self._fractions)
        )
        return segment_count / self._layout.segment_count

    def handle_tick(self, cursor: Cursor, now: float) -> list[int]:
        """Adapts the number of connections. Returns the partitions that must move to new ones."""
        totals = self._ended_totals._replace(completed_fraction=self.get_completed_fraction())
        for transfer in self.transfers.values():
            totals = add_transfer(totals, transfer, now)
        if self._is_automatic:
            self._adapt_connection_limit(totals, now)
        slow_indices = [
            index for index in self.transfers if self._is_slow(index, cursor, totals, now)
        ]
        for index in slow_indices:
            self._move_counts[index] += 1
        return slow_indices

    def _adapt_connection_limit(self, totals: Totals, now: float) -> None:
        if (
            self._sample_time is None
            and totals.completed_fraction > self._sample.completed_fraction
        ):
            self._sample, self._sample_time = totals, now
        if self._sample_time is None or (seconds := now - self._sample_time) < SAMPLE_SECONDS:
            return
        rates = Totals(
            *((new - old) / seconds for new, old in zip(totals, self._sample, strict=True))
        )
        self._sample, self._sample_time = totals, now
        if rates.blocked_seconds < MAX_BLOCKED_FRACTION * rates.connection_seconds and (
            rates.completed_fraction > MIN_RATE_GAIN * self._earlier_rates.completed_fraction
            or rates.transferred_bytes > MIN_RATE_GAIN * self._earlier_rates.transferred_bytes
        ):
            self._earlier_rates = rates
            self._connection_limit = min(2 * self._connection_limit, MAX_AUTOMATIC_CONNECTION_COUNT)

    def _is_slow(self, index: int, cursor: Cursor, totals: Totals, now: float) -> bool:
        transfer = self.transfers[index]
        have_all_started = len(self.transfers) == len(self.unfinished_indices)
        durations = transfer.later_durations or (
            self._completed_durations if have_all_started else []
        )
        if not durations:
            return False
        min_age_seconds = max(
            MIN_MOVE_AGE_SECONDS, MIN_RELATIVE_MOVE_AGE * sum(durations) / len(durations)
        )
        age_seconds = now - transfer.start_time
        other_seconds = totals.connection_seconds - age_seconds
        if (
            age_seconds < 2 ** self._move_counts[index] * min_age_seconds
            or transfer.blocked_seconds > MAX_BLOCKED_FRACTION * age_seconds
            or other_seconds <= 0
        ):
            return False
        rate = transfer.value_bytes / age_seconds
        other_rate = (totals.value_bytes - transfer.value_bytes) / other_seconds
        other_link_rate = (totals.transferred_bytes - transfer.transferred_bytes) / other_seconds
        if (
            other_rate < MIN_COMPARED_BYTES_PER_SECOND
            or other_link_rate < SLOW_RATE_FACTOR * transfer.transferred_bytes / age_seconds
        ):
            return False
        segment_bytes = self._result_bytes / self._layout.segment_count
        missing_bytes = segment_bytes * cursor.count_missing_segments(index)
        mean_missing_bytes = (self._result_bytes - cursor.result_bytes) / self._connection_limit
        job_seconds = max(missing_bytes, mean_missing_bytes) / other_rate
        return missing_bytes > rate * (job_seconds + MOVE_COST_SECONDS)


def add_transfer(totals: Totals, transfer: Transfer, now: float) -> Totals:
    return Totals(
        totals.completed_fraction,
        totals.value_bytes + transfer.value_bytes,
        totals.transferred_bytes + transfer.transferred_bytes,
        totals.connection_seconds + now - transfer.start_time,
        totals.blocked_seconds + transfer.blocked_seconds,
    )
