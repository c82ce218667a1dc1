"""One request for a result stream, and the state that it shares with the job's other requests."""

import contextlib
import json
import secrets
import struct
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from io import BufferedIOBase
from typing import NamedTuple, cast

import numpy as np

from nearcut.chunk_files import ChunkFiles
from nearcut.connection import Connection
from nearcut.cursor import Cursor, parse_cursor
from nearcut.description import ResultDescription
from nearcut.errors import DataLossError, JsonObject, parse_server_error
from nearcut.frames import Frame, FrameType, ResultBuffer, decode_buffer, read_frames
from nearcut.gateway_monitor import MonitoredResponse
from nearcut.reconnect import REQUEST_ERRORS, TryProgress
from nearcut.statistics import ConnectionLog

AUTOMATIC_CONNECTION_COUNT = 0

Frames = Generator[Frame, None, None]


class StreamRequest(NamedTuple):
    gateway_index: int
    body: JsonObject
    timeout_seconds: float


def receive_response(
    connection: Connection,
    request: StreamRequest,
    parse_frames: Callable[[BufferedIOBase], Frames] = read_frames,
) -> Frames:
    """Yields the frames up to the manifest. Raises the error of an error frame."""
    with (
        connection.open_response(
            request.gateway_index,
            "POST",
            "/v1/query",
            request.body,
            request.timeout_seconds,
            # No user waits for the first frame of a partition.
            has_probes="partition" not in request.body,
        ) as response,
        contextlib.closing(parse_frames(response)) as frames,
    ):
        while (frame := next(frames)).type != FrameType.MANIFEST:
            if frame.type == FrameType.ERROR:
                raise parse_server_error(frame.payload.tobytes())
            if frame.type == FrameType.PROGRESS:
                # The query is large or old, and a move would cost more than it saves.
                cast(MonitoredResponse, response).detector.disable_probes()
            yield frame
        # Only the reuse of the connection depends on the end of the response.
        with contextlib.suppress(*REQUEST_ERRORS):
            response.read()
    yield frame


@dataclass
class JobState:
    connection: Connection
    query: JsonObject
    cursor: Cursor | None
    connection_count: int
    job_id: str = field(default_factory=lambda: secrets.token_hex(8))
    description: ResultDescription | None = None
    log: ConnectionLog = field(default_factory=ConnectionLog)
    # If set, receiver processes write their buffers there instead of passing them on.
    chunk_files: ChunkFiles | None = None

    def has_whole_result(self) -> bool:
        assert self.cursor and self.description
        return (
            self.cursor.complete_segments == ((0, self.description.segment_count),)
            and self.cursor.result_bytes == self.description.result_bytes
        )


class QueryTry:
    """Verifies the frames of one response, and advances the job's cursor."""

    def __init__(
        self,
        job: JobState,
        gateway_index: int,
        timeout_seconds: float,
        partition_index: int | None = None,
    ) -> None:
        body: JsonObject = {
            "query": job.query,
            "job_id": job.job_id,
            "cursor": job.cursor and job.cursor.to_json(),
        }
        if partition_index is None:
            body["connections"] = job.connection_count
        else:
            body["partition"] = partition_index
        self.request = StreamRequest(gateway_index, body, timeout_seconds)
        self.progress = TryProgress(has_description=partition_index is not None)
        self.progress_frame: JsonObject = {}
        # The last that the gateway has sent.
        self.statistics: JsonObject | None = None
        self.has_partitions = self.has_manifest = False
        self._job = job
        self._partition_index = partition_index

    def accept_frame(self, frame: Frame) -> ResultBuffer | None:
        job = self._job
        self.progress.record_frame()
        try:
            if frame.type != FrameType.BUFFER or not job.description or not job.cursor:
                self._accept_message(frame.type, frame.payload)
                return None
            if written := frame.written_buffer:
                buffer = None
                job.cursor = job.cursor.add_buffer(
                    written.segment_id,
                    written.sequence_number,
                    written.buffer_count,
                    frame.checksum,
                    written.value_bytes,
                )
            else:
                buffer = decode_buffer(frame.payload, frame.checksum, job.description, job.cursor)
                job.cursor = buffer.next_cursor
        except (ValueError, LookupError, TypeError, OverflowError, struct.error) as error:
            raise DataLossError(
                f"result frame of type={frame.type} is malformed: {error}"
            ) from error
        job.log.transferred_bytes += frame.transferred_bytes
        self.progress.buffer_count += 1
        return buffer

    def _accept_message(self, frame_type: int, payload: np.ndarray) -> None:
        job = self._job
        if frame_type == FrameType.PROGRESS:
            self.progress_frame = frame = json.loads(payload.tobytes())
            self.statistics = frame.get("statistics", self.statistics)
            self.progress.record_progress_frame(
                frame["queue_position"], frame["completed_fraction"]
            )
        elif frame_type == FrameType.DESCRIPTION:
            description = ResultDescription(payload)
            job.cursor = job.cursor or Cursor(
                description.computation_id, description.pinned_versions
            )
            if description.computation_id != job.cursor.computation_id:
                raise DataLossError(f"unexpected computation_id={description.computation_id}")
            job.description = description
            self.progress.has_description = True
        elif frame_type == FrameType.PARTITIONS and job.cursor:
            job.cursor = job.cursor if job.cursor.partitions else parse_cursor(payload.tobytes())
            self.has_partitions = True
        elif frame_type == FrameType.MANIFEST and job.description and job.cursor:
            manifest = json.loads(payload.tobytes())
            self._verify_manifest(manifest, job.description, job.cursor)
            self.statistics, self.has_manifest = manifest["statistics"], True
        else:
            raise DataLossError(f"unexpected result frame of type={frame_type}")

    def _verify_manifest(
        self, manifest: JsonObject, description: ResultDescription, cursor: Cursor
    ) -> None:
        is_complete = (
            self._job.has_whole_result()
            if self._partition_index is None
            else cursor.count_missing_segments(self._partition_index) == 0
        )
        if (
            not is_complete
            or manifest["computation_id"] != cursor.computation_id
            or manifest["buffer_count"] != self.progress.buffer_count
            or manifest["result_segment_count"] != description.segment_count
        ):
            raise DataLossError(
                f"the result does not match its manifest: received {self.progress.buffer_count} of "
                f"{manifest['buffer_count']} buffers and {cursor.result_bytes} of "
                f"{description.result_bytes} bytes"
            )
