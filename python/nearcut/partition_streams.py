"""Receives the partitions of a job over several connections (docs/internals/result-stream.md).

Each response has a thread that only queues its frames. The caller's thread verifies them, and
owns the cursor and all other state.
"""

import contextlib
import queue
import threading
import time
from collections.abc import Generator, Iterator

from nearcut.child_process import can_start_children
from nearcut.errors import DataLossError, UnavailableError
from nearcut.frames import Frame, PartialPage, ResultBuffer
from nearcut.gateway_monitor import record_gateway_failure, run_in_background
from nearcut.partition_table import MAX_AUTOMATIC_CONNECTION_COUNT, Ending, PartitionTable
from nearcut.query_try import Frames, JobState, QueryTry, receive_response
from nearcut.receiver_process import ReceiverExitError, ReceiverProcess
from nearcut.reconnect import REQUEST_ERRORS, Cause, ReconnectPolicy, classify_error

PARTITION_BATCH_CREDIT = 2
# The progress frames of the job's slot must not lag behind those of its partitions.
SLOT_BATCH_CREDIT = 256
# A smaller result is received faster than processes start.
MIN_PROCESS_RESULT_BYTES = 2**27
# Shared by all jobs. Further connections are read by their threads.
PROCESS_PERMITS = threading.Semaphore(MAX_AUTOMATIC_CONNECTION_COUNT)
# After this many, the gateway of the job's slot may be cut off from the others.
MAX_FAILURE_COUNT_PER_SLOT = 3
COMPLETION_TIMEOUT_SECONDS = 1.0

Batches = Generator[list[Frame], None, None]


class PartitionError(Exception):
    """Its cause ends the job, whereas a request error would only move the job's slot."""


class ResponseReader:
    """Puts itself and each batch of a response, or its error, into `events`."""

    def __init__(
        self,
        query_try: QueryTry,
        batches: Batches,
        events: "queue.SimpleQueue[tuple[ResponseReader, list[Frame] | Exception]]",
        batch_credit: int,
    ) -> None:
        self.query_try = query_try
        self.credit = threading.Semaphore(batch_credit)
        self.blocked_seconds = 0.0
        self.is_closed = False
        self._events = events
        run_in_background(lambda: self._queue_batches(batches))

    def close(self) -> None:
        self.is_closed = True
        self.credit.release()

    def _queue_batches(self, batches: Batches) -> None:
        try:
            with contextlib.closing(batches):
                for batch in batches:
                    self._events.put((self, batch))
                    wait_time = time.monotonic()
                    self.credit.acquire()
                    self.blocked_seconds += time.monotonic() - wait_time
                    if self.is_closed:
                        return
        except Exception as error:
            self._events.put((self, error))


def make_batches(frames: Frames) -> Batches:
    with contextlib.closing(frames):
        for frame in frames:
            yield [frame]


class PartitionStreams:
    def __init__(self, job: JobState, first_gateway_index: int) -> None:
        assert job.cursor and job.cursor.partitions and job.description
        self._job = job
        order = job.connection.get_gateway_order(first_gateway_index)
        self.table = PartitionTable(
            job.cursor, job.description.result_bytes, job.connection_count, order
        )
        self.max_connection_count = 0
        self.partition_count = job.cursor.partitions.partition_count
        self._policies = [ReconnectPolicy(len(order)) for _ in range(self.partition_count)]
        # The consecutive requests of each partition that delivered no buffer.
        self._failure_counts = [0] * self.partition_count
        self._events: queue.SimpleQueue[tuple[ResponseReader, list[Frame] | Exception]] = (
            queue.SimpleQueue()
        )
        self._readers: dict[int, ResponseReader] = {}
        self._processes: dict[int, ReceiverProcess] = {}
        self._idle_processes: list[ReceiverProcess] = []
        self._uses_processes = (
            can_start_children() and job.description.result_bytes >= MIN_PROCESS_RESULT_BYTES
        )

    def receive_frames(
        self, slot_try: QueryTry, slot_frames: Frames
    ) -> Iterator[ResultBuffer | None]:
        """Takes over `slot_frames`, and raises their errors. Ends when the result is complete."""
        slot = ResponseReader(slot_try, make_batches(slot_frames), self._events, SLOT_BATCH_CREDIT)
        with contextlib.closing(slot):
            self._open_connections()
            while self.table.unfinished_indices:
                reader, event = self._events.get()
                if reader is slot:
                    self._accept_slot_event(slot, event)
                    self._handle_tick()
                    yield None
                elif not reader.is_closed:
                    yield from self._accept_partition_event(reader, event)
            if not self._job.has_whole_result():
                raise PartitionError from DataLossError(
                    "the partitions do not add up to the result"
                )
            self._report_completion(slot)

    def close(self) -> None:
        for index in list(self._readers):
            self._end_connection(index, Ending.FAILED)
        while self._idle_processes:
            close_process(self._idle_processes.pop())

    def _accept_slot_event(self, slot: ResponseReader, event: list[Frame] | Exception) -> None:
        if isinstance(event, Exception):
            raise event
        slot.credit.release()
        slot.query_try.accept_frame(*event)

    def _handle_tick(self) -> None:
        assert self._job.cursor
        for index, reader in self._readers.items():
            self.table.transfers[index].blocked_seconds = reader.blocked_seconds
        for index in self.table.handle_tick(self._job.cursor, time.monotonic()):
            gateway_index = self.table.transfers[index].gateway_index
            self._job.log.add_reconnection(
                "slow", self._job.connection.config.endpoints[gateway_index]
            )
            self._end_connection(index, Ending.FAILED)
        self._open_connections()

    def _accept_partition_event(
        self, reader: ResponseReader, event: list[Frame] | Exception
    ) -> Iterator[ResultBuffer | None]:
        query_try = reader.query_try
        index = query_try.request.body["partition"]
        transfer = self.table.transfers[index]
        try:
            if isinstance(event, Exception):
                raise event
            reader.credit.release()
            for frame in event:
                if buffer := query_try.accept_frame(frame):
                    transfer.value_bytes += buffer.data.nbytes
                    transfer.transferred_bytes += frame.transferred_bytes
                    yield buffer
                elif written := frame.written_buffer:
                    transfer.value_bytes += written.value_bytes
                    transfer.transferred_bytes += frame.transferred_bytes
                    self._add_partial_pages(written.partial_pages)
                    yield None
        except REQUEST_ERRORS as error:
            self._handle_failure(index, query_try, error)
        else:
            self.table.record_fraction(index, query_try.progress.completed_fraction)
            if not query_try.has_manifest:
                return
            self._end_connection(index, Ending.COMPLETED)
        self._open_connections()

    def _add_partial_pages(self, pages: list[PartialPage]) -> None:
        assert self._job.chunk_files
        try:
            self._job.chunk_files.add_partial_pages(pages)
        except OSError as error:
            raise PartitionError from error

    def _handle_failure(self, index: int, query_try: QueryTry, error: Exception) -> None:
        if (cause := classify_error(error, was_accepted=True)) is None:
            raise PartitionError from error
        self._uses_processes &= not isinstance(error, ReceiverExitError)
        is_refused = cause == Cause.REFUSED
        self._end_connection(index, Ending.REFUSED if is_refused else Ending.FAILED)
        if is_refused and self._readers:
            # The partition only waits for its turn, so its failures must not add up to a timeout.
            self._policies[index] = ReconnectPolicy(len(self._job.connection.config.endpoints))
            self._failure_counts[index] = 0
            return
        self._job.log.add_reconnection(cause.value, error)
        if cause == Cause.STALLED:
            record_gateway_failure(
                self._job.connection.config.endpoints[query_try.request.gateway_index]
            )
        progress = query_try.progress
        duration_seconds = time.monotonic() - progress.start_time
        # An earlier request has reached a gateway, so the policy must not give up early.
        progress.streaming_seconds = max(progress.streaming_seconds, 1e-3)
        delay_seconds = self._policies[index].record_failure(cause, progress, duration_seconds)
        if delay_seconds is None:
            message = f"no gateway completed partition {index} of the query: {error}"
            raise PartitionError from (
                error if cause == Cause.CORRUPT else UnavailableError(message)
            )
        time.sleep(delay_seconds)
        self._failure_counts[index] = (
            0 if progress.buffer_count else self._failure_counts[index] + 1
        )
        if not is_refused and self._failure_counts[index] >= MAX_FAILURE_COUNT_PER_SLOT:
            self._failure_counts[index] = 0
            raise UnavailableError("the job's partitions failed repeatedly")

    def _open_connections(self) -> None:
        while (index := self.table.start_connection(time.monotonic())) is not None:
            gateway_index = self.table.transfers[index].gateway_index
            query_try = QueryTry(
                self._job, gateway_index, self._policies[index].stall_timeout_seconds, index
            )
            if process := self._acquire_process():
                self._processes[index] = process
                batches = process.receive_batches(query_try.request)
            else:
                batches = make_batches(receive_response(self._job.connection, query_try.request))
            self._readers[index] = ResponseReader(
                query_try, batches, self._events, PARTITION_BATCH_CREDIT
            )
            self.max_connection_count = max(self.max_connection_count, len(self._readers))

    def _acquire_process(self) -> ReceiverProcess | None:
        if self._idle_processes:
            return self._idle_processes.pop()
        if self._uses_processes and PROCESS_PERMITS.acquire(blocking=False):
            try:
                return ReceiverProcess(self._job.connection, self._job.chunk_files)
            except OSError:
                # The limit on processes or descriptors has been reached.
                PROCESS_PERMITS.release()
        return None

    def _end_connection(self, index: int, ending: Ending) -> None:
        reader = self._readers.pop(index)
        reader.close()
        self._job.log.add_response(reader.query_try.statistics)
        self.table.transfers[index].blocked_seconds = reader.blocked_seconds
        self.table.end_connection(index, ending, time.monotonic())
        if process := self._processes.pop(index, None):
            if ending == Ending.FAILED:
                close_process(process)
            else:
                self._idle_processes.append(process)

    def _report_completion(self, slot: ResponseReader) -> None:
        """Only the job's record depends on the answers."""
        deadline = time.monotonic() + COMPLETION_TIMEOUT_SECONDS
        with contextlib.suppress(queue.Empty, *REQUEST_ERRORS):
            with self._job.connection.open_response(
                slot.query_try.request.gateway_index,
                "POST",
                f"/v1/jobs/{self._job.job_id}/completion",
                None,
                COMPLETION_TIMEOUT_SECONDS,
            ) as response:
                response.read()
            while not slot.query_try.has_manifest:
                reader, event = self._events.get(timeout=max(deadline - time.monotonic(), 0))
                if reader is slot:
                    self._accept_slot_event(slot, event)


def close_process(process: ReceiverProcess) -> None:
    process.close()
    PROCESS_PERMITS.release()
