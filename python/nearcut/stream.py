"""Exactly-once delivery of a query's result across reconnections."""

import contextlib
import itertools
import time
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from typing import Self

from nearcut.chunk_files import ChunkFiles
from nearcut.connection import JSON_STALL_TIMEOUT_SECONDS, Connection
from nearcut.cursor import Cursor
from nearcut.description import ResultDescription
from nearcut.errors import InvalidQueryError, JsonObject, QueryCancelledError
from nearcut.frames import ResultBuffer
from nearcut.partition_streams import PartitionError, PartitionStreams
from nearcut.query_try import AUTOMATIC_CONNECTION_COUNT, JobState, QueryTry, receive_response
from nearcut.reconnect import REQUEST_ERRORS, ReconnectPolicy, classify_error

# After this many tries, a queued query stays at its gateway.
MAX_MOVE_COUNT = 4
MAX_CONNECTION_COUNT = 64


@dataclass(frozen=True)
class Progress:
    # Counts from 1; 0 means that the query is running.
    queue_position: int
    completed_fraction: float
    received_bytes: int
    # 0 until the result has been described.
    result_bytes: int
    # What a detached job waits for.
    waiting_reason: str | None = None


ProgressCallback = Callable[[Progress], None]


class QueryRun:
    """Keeps the connection of a job, which delivers its result or holds its partitions' slot."""

    def __init__(
        self,
        connection: Connection,
        query: JsonObject,
        cursor: Cursor | None,
        connection_count: int | None = None,
    ) -> None:
        if connection_count is not None and connection_count not in range(
            1, MAX_CONNECTION_COUNT + 1
        ):
            raise InvalidQueryError(
                f"connections={connection_count!r}; expected 1 to {MAX_CONNECTION_COUNT} or None"
            )
        self.job = JobState(
            connection, query, cursor, int(connection_count or AUTOMATIC_CONNECTION_COUNT)
        )
        self.statistics: JsonObject | None = None
        self._partitions: PartitionStreams | None = None
        self._queue_position = 0
        self._completed_fraction = 0.0

    def receive_frames(self) -> Generator[ResultBuffer | None, None, None]:
        """Yields each buffer, and None for other frames."""
        start_time = time.monotonic()
        try:
            yield from self._try_gateways()
        except PartitionError as error:
            raise error.__cause__ or error from None
        finally:
            if self._partitions:
                self._partitions.close()
        assert self.job.cursor
        self._completed_fraction = 1.0
        self.statistics = self.job.log.get_statistics() | {
            "result_bytes": self.job.cursor.result_bytes,
            "elapsed_seconds": time.monotonic() - start_time,
            "connection_count": self._partitions.max_connection_count if self._partitions else 1,
            "partition_count": self._partitions.partition_count if self._partitions else 1,
        }
        yield None

    def get_progress(self) -> Progress:
        return Progress(
            self._queue_position,
            self._completed_fraction,
            self.job.cursor.result_bytes if self.job.cursor else 0,
            self.job.description.result_bytes if self.job.description else 0,
        )

    def cancel_job(self) -> None:
        """Tries once. The gateway also stops a job whose connection has closed."""
        connection = self.job.connection
        with (
            contextlib.suppress(*REQUEST_ERRORS),
            connection.open_response(
                connection.gateway_index,
                "DELETE",
                f"/v1/jobs/{self.job.job_id}",
                None,
                JSON_STALL_TIMEOUT_SECONDS,
            ) as response,
        ):
            response.read()

    def _try_gateways(self) -> Iterator[ResultBuffer | None]:
        connection, log = self.job.connection, self.job.log
        gateway_count = len(connection.config.endpoints)
        policy = ReconnectPolicy(gateway_count)
        gateway_index = connection.get_first_gateway()
        for try_index in itertools.count():
            was_accepted = self.job.cursor is not None
            query_try = QueryTry(self.job, gateway_index, policy.stall_timeout_seconds)
            may_move = gateway_count > 1 and try_index < MAX_MOVE_COUNT
            try:
                yield from self._try_gateway(query_try, may_move)
                return
            except REQUEST_ERRORS as error:
                query_try.progress.completed_fraction = max(
                    query_try.progress.completed_fraction, self._completed_fraction
                )
                gateway_index = connection.leave_gateway(
                    gateway_index, error, policy, query_try.progress, was_accepted
                )
                cause = classify_error(error, was_accepted)
                assert cause
                is_moving = may_move and query_try.progress_frame.get("should_move")
                log.add_reconnection("queued" if is_moving else cause.value, error)
            finally:
                log.add_response(query_try.statistics)

    def _try_gateway(self, query_try: QueryTry, may_move: bool) -> Iterator[ResultBuffer | None]:
        frames = receive_response(self.job.connection, query_try.request)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(frames.close)
            while not query_try.has_partitions:
                buffer = query_try.accept_frame(next(frames))
                if query_try.has_manifest:
                    return
                if may_move and query_try.progress_frame.get("should_move"):
                    raise ConnectionAbortedError("the query left the queue for another gateway")
                if buffer is None:
                    self._update_progress(query_try)
                yield buffer
            self._partitions = self._partitions or PartitionStreams(
                self.job, query_try.request.gateway_index
            )
            cleanup.pop_all()
        for buffer in self._partitions.receive_frames(query_try, frames):
            if buffer is None:
                self._update_progress(query_try)
            yield buffer

    def _update_progress(self, query_try: QueryTry) -> None:
        frame = query_try.progress_frame
        self._queue_position = frame.get("queue_position", 0)
        self._completed_fraction = (
            self._partitions.table.get_completed_fraction()
            if self._partitions
            else frame.get("completed_fraction", 0.0)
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
        return self._run.job.job_id

    @property
    def statistics(self) -> JsonObject | None:
        """The query's statistics, once the result is complete."""
        return self._run.statistics

    def read_description(self) -> ResultDescription:
        """Submits the query if necessary, and returns the coordinates and variables."""
        while self._run.job.description is None:
            self._receive_frame()
        return self._run.job.description

    def read_cursor(self) -> str:
        """Submits the query if necessary, and returns a cursor after the buffers received so far.

        It pins the versions that the gateway accepted, also before the first buffer.
        """
        while self._run.job.cursor is None:
            self._receive_frame()
        return self._run.job.cursor.to_text()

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
        delivered_cursor = self._run.job.cursor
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
            self._run.job.cursor = delivered_cursor or self._run.job.cursor
            self.__exit__(type(error))
            raise


def delegate_writes(stream: ResultStream, files: ChunkFiles) -> None:
    """`stream` then omits the buffers that its receiver processes write to `files`."""
    stream._run.job.chunk_files = files
