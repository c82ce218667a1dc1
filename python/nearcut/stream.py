"""Exactly-once delivery of a query's result across reconnections."""

import contextlib
import json
import secrets
import struct
import time
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from typing import Self, cast

import numpy as np

from nearcut.connection import JSON_STALL_TIMEOUT_SECONDS, Connection
from nearcut.cursor import Cursor
from nearcut.description import ResultDescription
from nearcut.errors import DataLossError, JsonObject, QueryCancelledError, parse_server_error
from nearcut.frames import Frame, FrameType, ResultBuffer, decode_buffer, read_frames
from nearcut.gateway_monitor import MonitoredResponse
from nearcut.reconnect import REQUEST_ERRORS, ReconnectPolicy, TryProgress

# The final statistics include the work of failed tries for these counters.
CUMULATIVE_COUNTERS = ("read_bytes", "network_bytes")
# After this many tries, a queued query stays at its gateway.
MAX_MOVE_COUNT = 4


@dataclass(frozen=True)
class Progress:
    # Counts from 1; 0 means that the query is running.
    queue_position: int
    completed_fraction: float
    received_bytes: int
    # 0 until the result has been described.
    result_bytes: int


ProgressCallback = Callable[[Progress], None]


class QueryRun:
    """The state of one job, which outlasts its connections."""

    def __init__(self, connection: Connection, query: JsonObject, cursor: Cursor | None) -> None:
        self.job_id = secrets.token_hex(8)
        self.description: ResultDescription | None = None
        self.statistics: JsonObject | None = None
        self._connection = connection
        self._query = query
        self.cursor = cursor
        # The last progress frame of each try.
        self._progress_frames: list[JsonObject] = []
        self._transferred_bytes = 0

    def receive_frames(self) -> Generator[ResultBuffer | None, None, None]:
        """Yields once for each frame: its buffer, or None."""
        policy = ReconnectPolicy(len(self._connection.config.endpoints))
        gateway_index = self._connection.gateway_index
        while self.statistics is None:
            try_progress = TryProgress()
            was_accepted = self.cursor is not None
            try:
                yield from self._try_gateway(
                    try_progress, gateway_index, policy.stall_timeout_seconds
                )
            except REQUEST_ERRORS as error:
                gateway_index = self._connection.leave_gateway(
                    gateway_index, error, policy, try_progress, was_accepted
                )

    def get_progress(self) -> Progress:
        frame = self._progress_frames[-1]
        return Progress(
            frame.get("queue_position", 0),
            frame.get("completed_fraction", 0.0) if self.statistics is None else 1.0,
            self.cursor.result_bytes if self.cursor else 0,
            self.description.result_bytes if self.description else 0,
        )

    def cancel_job(self) -> None:
        """Tries once. The gateway also stops a job whose connection has closed."""
        with (
            contextlib.suppress(*REQUEST_ERRORS),
            self._connection.open_response(
                self._connection.gateway_index,
                "DELETE",
                f"/v1/jobs/{self.job_id}",
                None,
                JSON_STALL_TIMEOUT_SECONDS,
            ) as response,
        ):
            response.read()

    def _try_gateway(
        self, try_progress: TryProgress, gateway_index: int, timeout_seconds: float
    ) -> Iterator[ResultBuffer | None]:
        cursor = self.cursor.to_json() if self.cursor else None
        request = {"query": self._query, "job_id": self.job_id, "cursor": cursor}
        self._progress_frames.append({})
        with (
            self._connection.open_response(
                gateway_index, "POST", "/v1/query", request, timeout_seconds
            ) as response,
            contextlib.closing(read_frames(response)) as frames,
        ):
            while self.statistics is None:
                buffer = self._accept_frame(next(frames), try_progress)
                if self._progress_frames[-1]:
                    # The query is large or old, and a move would cost more than it saves.
                    cast(MonitoredResponse, response).detector.disable_probes()
                try_progress.streaming_seconds = time.monotonic() - try_progress.start_time
                yield buffer
            response.read()

    def _accept_frame(self, frame: Frame, try_progress: TryProgress) -> ResultBuffer | None:
        frame_type, payload, checksum, transferred_bytes = frame
        if frame_type == FrameType.ERROR:
            raise parse_server_error(payload.tobytes())
        try:
            if frame_type != FrameType.BUFFER or not self.description or not self.cursor:
                self._accept_message(frame_type, payload, try_progress)
                return None
            buffer = decode_buffer(payload, checksum, self.description, self.cursor)
        except (ValueError, LookupError, TypeError, OverflowError, struct.error) as error:
            raise DataLossError(
                f"result frame of type={frame_type} is malformed: {error}"
            ) from error
        self.cursor = buffer.next_cursor
        try_progress.buffer_count += 1
        self._transferred_bytes += transferred_bytes
        return buffer

    def _accept_message(
        self, frame_type: int, payload: np.ndarray, try_progress: TryProgress
    ) -> None:
        if frame_type == FrameType.PROGRESS:
            self._progress_frames[-1] = json.loads(payload.tobytes())
            progress = self.get_progress()
            try_progress.record_progress_frame(progress.queue_position, progress.completed_fraction)
            if (
                self._progress_frames[-1].get("should_move")
                and len(self._connection.config.endpoints) > 1
                and len(self._progress_frames) <= MAX_MOVE_COUNT
            ):
                raise ConnectionAbortedError("the query left the queue for another gateway")
        elif frame_type == FrameType.DESCRIPTION:
            description = ResultDescription(payload)
            self.cursor = self.cursor or Cursor(
                description.computation_id, description.pinned_versions
            )
            if description.computation_id != self.cursor.computation_id:
                raise DataLossError(f"unexpected computation_id={description.computation_id}")
            self.description = description
            try_progress.has_description = True
        elif frame_type == FrameType.MANIFEST and self.description and self.cursor:
            manifest = json.loads(payload.tobytes())
            verify_manifest(manifest, self.description, self.cursor, try_progress.buffer_count)
            self.statistics = self._complete_statistics(manifest["statistics"], self.cursor)
        else:
            raise DataLossError(f"unexpected result frame of type={frame_type}")

    def _complete_statistics(self, statistics: JsonObject, cursor: Cursor) -> JsonObject:
        failed_tries = self._progress_frames[:-1]
        for key in CUMULATIVE_COUNTERS:
            statistics[key] = sum(item.get(key, 0) for item in (statistics, *failed_tries))
        return statistics | {
            "result_bytes": cursor.result_bytes,
            "transferred_bytes": self._transferred_bytes,
            "reconnect_count": len(failed_tries),
        }


def verify_manifest(
    manifest: JsonObject, description: ResultDescription, cursor: Cursor, buffer_count: int
) -> None:
    if (
        manifest["computation_id"] != cursor.computation_id
        or manifest["buffer_count"] != buffer_count
        or manifest["result_segment_count"] != description.segment_count
        or cursor.complete_segments != ((0, description.segment_count),)
        or cursor.result_bytes != description.result_bytes
    ):
        raise DataLossError(
            f"the result does not match its manifest: received {buffer_count} of "
            f"{manifest['buffer_count']} buffers and {cursor.result_bytes} of "
            f"{description.result_bytes} bytes"
        )


class ResultStream:
    """Iterates over the buffers of a result. It ends without an error only if that is complete."""

    def __init__(self, run: QueryRun, report_progress: ProgressCallback | None) -> None:
        self._run = run
        self._frames = run.receive_frames()
        self._report_progress = report_progress
        self._is_cancelled = False

    @property
    def job_id(self) -> str:
        return self._run.job_id

    @property
    def statistics(self) -> JsonObject | None:
        """The query's statistics, once the result is complete."""
        return self._run.statistics

    def read_description(self) -> ResultDescription:
        """Submits the query if necessary, and returns the coordinates and variables."""
        while self._run.description is None:
            self._receive_frame()
        return self._run.description

    def read_cursor(self) -> str:
        """Submits the query if necessary, and returns a cursor after the buffers received so far.

        It pins the versions that the gateway accepted, also before the first buffer.
        """
        while self._run.cursor is None:
            self._receive_frame()
        return self._run.cursor.to_text()

    def close(self) -> None:
        """Disconnects, which stops the job."""
        self._frames.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> ResultBuffer:
        while (buffer := self._receive_frame()) is None:
            pass
        return buffer

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self.close()
        if error_type is KeyboardInterrupt and not self._is_cancelled:
            self._is_cancelled = True
            self._run.cancel_job()

    def _receive_frame(self) -> ResultBuffer | None:
        delivered_cursor = self._run.cursor
        try:
            buffer = next(self._frames)
            if self._report_progress:
                self._report_progress(self._run.get_progress())
            return buffer
        except StopIteration:
            if self.statistics is None:
                raise QueryCancelledError("the result stream is closed and incomplete") from None
            raise
        except BaseException as error:
            # The caller does not get a buffer that was received before the exception.
            self._run.cursor = delivered_cursor or self._run.cursor
            self.__exit__(type(error))
            raise
