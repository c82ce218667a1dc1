"""Decides whether and when to try another gateway, as docs/result-stream.md specifies."""

import time
from dataclasses import dataclass, field
from http.client import HTTPException

from nearcut.errors import DataLossError, NearcutError, UnavailableError

MIN_STALL_TIMEOUT_SECONDS = 1.0
MAX_STALL_TIMEOUT_SECONDS = 16.0
RECONNECT_TIMEOUT_SECONDS = 60.0
FIRST_CONNECTION_TIMEOUT_SECONDS = 2.0
MIN_HEALTHY_SECONDS = 10.0
ROUND_DELAY_SECONDS = 0.2
MAX_CORRUPTION_COUNT = 3

REQUEST_ERRORS = (OSError, HTTPException, NearcutError)


@dataclass
class Attempt:
    """What one request to one gateway has achieved."""

    start_time: float = field(default_factory=time.monotonic)
    streaming_seconds: float = 0
    buffer_count: int = 0


class ReconnectPolicy:
    def __init__(
        self, gateway_count: int, stall_timeout_seconds: float = MIN_STALL_TIMEOUT_SECONDS
    ) -> None:
        self.stall_timeout_seconds = stall_timeout_seconds
        self.failure_count = 0
        self._gateway_count = gateway_count
        self._progress_time = time.monotonic()
        self._timeout_seconds = FIRST_CONNECTION_TIMEOUT_SECONDS
        self._corruption_count = 0

    def wait_for_retry(self, error: Exception, attempt: Attempt, was_accepted: bool) -> None:
        """Raises if `error` is final or the reconnect timeout has expired.

        A query that `was_accepted` once also waits for a temporary refusal to end.
        """
        if was_accepted and getattr(error, "retry_after_seconds", None) is not None:
            self._progress_time = time.monotonic()
        elif isinstance(error, NearcutError) and not (
            isinstance(error, UnavailableError) or is_corruption(error)
        ):
            raise error
        self._record_failure(error, attempt)
        if self._corruption_count > MAX_CORRUPTION_COUNT:
            raise error
        if (
            self.failure_count > 1
            and time.monotonic() - self._progress_time >= self._timeout_seconds
        ):
            raise UnavailableError(
                f"no gateway completed the request in {self.failure_count} attempts: {error}"
            ) from error
        if self.failure_count % self._gateway_count == 0 and attempt.buffer_count == 0:
            time.sleep(ROUND_DELAY_SECONDS)

    def _record_failure(self, error: Exception, attempt: Attempt) -> None:
        was_healthy = attempt.streaming_seconds >= MIN_HEALTHY_SECONDS
        factor = (0.75 if was_healthy else 1) * (2 if isinstance(error, TimeoutError) else 1)
        self.stall_timeout_seconds = min(
            max(self.stall_timeout_seconds * factor, MIN_STALL_TIMEOUT_SECONDS),
            MAX_STALL_TIMEOUT_SECONDS,
        )
        # One gateway that stops after a long wait in its queue must not end the query.
        self._progress_time += max(0, attempt.streaming_seconds - RECONNECT_TIMEOUT_SECONDS / 2)
        if attempt.buffer_count > 0 or (was_healthy and not isinstance(error, NearcutError)):
            self._progress_time = time.monotonic()
            self._corruption_count = 0
        if attempt.streaming_seconds > 0 or isinstance(error, TimeoutError | NearcutError):
            self._timeout_seconds = RECONNECT_TIMEOUT_SECONDS
        self._corruption_count += is_corruption(error)
        self.failure_count += 1


def is_corruption(error: Exception) -> bool:
    """Returns whether the client, not the server, detected corrupt bytes."""
    return isinstance(error, DataLossError) and not error.details
