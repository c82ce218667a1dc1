"""Decides whether and when to try another gateway, as docs/internals/result-stream.md specifies."""

import enum
import time
from dataclasses import dataclass, field
from http.client import HTTPException

from nearcut.errors import DataLossError, NearcutError, UnavailableError

MIN_STALL_TIMEOUT_SECONDS = 1.0
MAX_STALL_TIMEOUT_SECONDS = 16.0
RECONNECT_TIMEOUT_SECONDS = 60.0
FIRST_CONNECTION_TIMEOUT_SECONDS = 2.0
REFUSAL_TIMEOUT_SECONDS = 1800.0
MIN_HEALTHY_SECONDS = 10.0
ROUND_DELAY_SECONDS = 0.2
MAX_CORRUPTION_COUNT = 3

REQUEST_ERRORS = (OSError, HTTPException, NearcutError)


class Cause(enum.Enum):
    # The connection was refused, reset or closed.
    DISCONNECTED = "disconnected"
    # The gateway sent nothing in time.
    STALLED = "stalled"
    # The gateway answered that it cannot serve now.
    UNAVAILABLE = "unavailable"
    # The gateway is busy with other queries, and this one was accepted before.
    REFUSED = "refused"
    CORRUPT = "corrupt"


@dataclass
class TryProgress:
    """What one request to one gateway has achieved."""

    start_time: float = field(default_factory=time.monotonic)
    streaming_seconds: float = 0
    buffer_count: int = 0
    # The time until the last progress frame of the queued or running query.
    advancing_seconds: float = 0
    # The highest of this try.
    completed_fraction: float = 0
    has_description: bool = False

    def record_frame(self) -> None:
        self.streaming_seconds = time.monotonic() - self.start_time

    def record_progress_frame(self, queue_position: int, completed_fraction: float) -> None:
        # An admitted query can wait for the nodes' memory for as long as in the gateway's queue.
        if queue_position > 0 or self.has_description:
            self.advancing_seconds = time.monotonic() - self.start_time
        self.completed_fraction = max(self.completed_fraction, completed_fraction)


def classify_error(error: Exception, was_accepted: bool) -> Cause | None:
    """Returns None for a final error. A query that `was_accepted` once retries refusals."""
    if not isinstance(error, NearcutError):
        return Cause.STALLED if isinstance(error, TimeoutError) else Cause.DISCONNECTED
    if was_accepted and getattr(error, "retry_after_seconds", None) is not None:
        return Cause.REFUSED
    if isinstance(error, UnavailableError):
        return Cause.UNAVAILABLE
    # With details, the server detected the corruption, and not the client.
    return Cause.CORRUPT if isinstance(error, DataLossError) and not error.details else None


class ReconnectPolicy:
    """Has no I/O and no clock. tests/fixtures/reconnect_vectors.json also tests the C++ policy."""

    def __init__(
        self, gateway_count: int, stall_timeout_seconds: float = MIN_STALL_TIMEOUT_SECONDS
    ) -> None:
        self.stall_timeout_seconds = stall_timeout_seconds
        self.try_count = 0
        self._gateway_count = gateway_count
        self._timeout_seconds = FIRST_CONNECTION_TIMEOUT_SECONDS
        self._max_completed_fraction = 0.0
        self._record_progress()

    def record_failure(
        self, cause: Cause, try_progress: TryProgress, duration_seconds: float
    ) -> float | None:
        """Returns the seconds until the next gateway is tried, or None if the request fails."""
        self.try_count += 1
        was_healthy = try_progress.streaming_seconds >= MIN_HEALTHY_SECONDS
        self.stall_timeout_seconds = min(
            max(
                self.stall_timeout_seconds * (0.75 if was_healthy else 1), MIN_STALL_TIMEOUT_SECONDS
            )
            * (2 if cause == Cause.STALLED else 1),
            MAX_STALL_TIMEOUT_SECONDS,
        )
        # One gateway that stops after a long wait in its queue must not end the query.
        self._add_elapsed_time(min(duration_seconds, RECONNECT_TIMEOUT_SECONDS / 2))
        if try_progress.buffer_count > 0 or (
            was_healthy and cause not in (Cause.UNAVAILABLE, Cause.REFUSED)
        ):
            self._record_progress()
        if try_progress.completed_fraction > self._max_completed_fraction:
            self._max_completed_fraction = try_progress.completed_fraction
            self._seconds_without_progress = self._failing_seconds = 0.0
        if cause == Cause.REFUSED or try_progress.advancing_seconds >= MIN_HEALTHY_SECONDS:
            self._failing_seconds = 0.0
        if try_progress.streaming_seconds > 0 or cause != Cause.DISCONNECTED:
            self._timeout_seconds = RECONNECT_TIMEOUT_SECONDS
        self._corruption_count += cause == Cause.CORRUPT
        # One slow try, to an unreachable host or in a paused client, must not exclude the others.
        has_untried_gateway = self._failure_count + 1 < self._gateway_count
        timeout_seconds = (
            RECONNECT_TIMEOUT_SECONDS if has_untried_gateway else self._timeout_seconds
        )
        if (
            self._corruption_count > MAX_CORRUPTION_COUNT
            or self._failing_seconds >= timeout_seconds
            or self._seconds_without_progress >= REFUSAL_TIMEOUT_SECONDS
        ):
            return None
        self._failure_count += 1
        is_round_end = self._failure_count % self._gateway_count == 0
        delay_seconds = (
            ROUND_DELAY_SECONDS if is_round_end and try_progress.buffer_count == 0 else 0
        )
        self._add_elapsed_time(delay_seconds)
        return delay_seconds

    def _record_progress(self) -> None:
        self._seconds_without_progress = self._failing_seconds = 0.0
        self._failure_count = self._corruption_count = 0

    def _add_elapsed_time(self, seconds: float) -> None:
        self._failing_seconds = round(self._failing_seconds + seconds, 6)
        self._seconds_without_progress = round(self._seconds_without_progress + seconds, 6)
