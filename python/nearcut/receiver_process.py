"""A child process that receives, verifies and decompresses responses, and its parent's handle.

Threads would contend for the GIL at each TLS record. The child writes batches of frames to the
slots of shared memory in turn, and sends their index. The parent acknowledges each batch.
If the result goes to a file, the child writes the buffers there, and only reports them.
"""

import contextlib
import itertools
import json
import socket
import struct
from collections.abc import Generator, Iterator
from io import BufferedIOBase
from multiprocessing.connection import Connection as Pipe
from typing import NamedTuple

import numpy as np

from nearcut.child_process import map_memory, start_child
from nearcut.chunk_files import ChunkFiles
from nearcut.compressed_buffer import MAX_BUFFER_BYTES, decompress_buffer
from nearcut.connection import Connection
from nearcut.cursor import parse_cursor
from nearcut.errors import DataLossError, NearcutError
from nearcut.frames import BUFFER_HEADER, Frame, FrameType, WrittenBuffer, decode_buffer, read_frame
from nearcut.query_try import Frames, StreamRequest, receive_response
from nearcut.reconnect import REQUEST_ERRORS

SLOT_COUNT = 3
MIN_BATCH_BYTES = 2**20
FRAME_ALIGNMENT = 64
SLOT_BYTES = 3 * 2**20


# The offset and size of a frame's payload, and the frame's other fields.
FrameEntry = tuple[int, int, int, int, int, WrittenBuffer | None]


class Batch(NamedTuple):
    frames: list[FrameEntry]
    byte_count: int
    # Follows the frames.
    error: Exception | None


def write_frames(frames: Frames, request: StreamRequest, files: ChunkFiles) -> Frames:
    """Verifies and writes buffers. From the first that fails, the parent handles them all."""
    cursor = parse_cursor(json.dumps(request.body["cursor"]))
    for frame in frames:
        if frame.type == FrameType.BUFFER:
            try:
                buffer = decode_buffer(
                    frame.payload, frame.checksum, files.layout.description, cursor
                )
                pages = files.write_buffer(buffer)
            except (OSError, DataLossError, ValueError, struct.error):
                yield frame
                yield from frames
                return
            cursor = buffer.next_cursor
            segment_id, sequence_number, count, *_ = BUFFER_HEADER.unpack_from(frame.payload.data)
            written = WrittenBuffer(segment_id, sequence_number, count, buffer.data.nbytes, pages)
            yield frame._replace(payload=frame.payload[:0], written_buffer=written)
        else:
            yield frame


class BatchWriter:
    def __init__(self, parent: Pipe, memory: np.ndarray, files: ChunkFiles | None) -> None:
        self._files = files
        self._parent = parent
        self._slots = itertools.cycle(memory.reshape(SLOT_COUNT, SLOT_BYTES))
        self._slot = next(self._slots)
        self._frames: list[FrameEntry] = []
        self._offset = self._written_bytes = self._pending_count = 0

    def forward_response(self, connection: Connection, request: StreamRequest) -> None:
        frames = receive_response(connection, request, self._read_frames)
        try:
            for frame in write_frames(frames, request, self._files) if self._files else frames:
                size = frame.payload.size
                self._frames.append((self._offset, size, frame.type, *frame[2:]))
                if frame.written_buffer:
                    self._written_bytes += frame.written_buffer.value_bytes
                self._offset += size + -size % FRAME_ALIGNMENT
                # A progress frame bounds the delay of the buffers before it.
                if (
                    frame.type != FrameType.BUFFER
                    or self._offset + self._written_bytes >= MIN_BATCH_BYTES
                ):
                    self._send_batch()
        except (NearcutError, TimeoutError) as error:
            self._send_batch(error)
        except REQUEST_ERRORS as error:
            # Not every such error can be pickled.
            self._send_batch(ConnectionError(str(error) or repr(error)))
        self._wait_for_parent(max_pending_count=0)

    def _read_frames(self, source: BufferedIOBase) -> Frames:
        """Places each payload at the end of the current batch."""
        while True:
            memory = self._slot[self._offset : self._offset + MAX_BUFFER_BYTES]
            frame = read_frame(source, memory)
            if frame.type == FrameType.COMPRESSED_BUFFER:
                payload, checksum = decompress_buffer(frame.payload.copy(), memory)
                frame = Frame(FrameType.BUFFER, payload, checksum, frame.transferred_bytes)
            if frame.payload.size > memory.size:
                raise DataLossError(f"a frame has {frame.payload.size} bytes; limit {memory.size}")
            yield frame

    def _send_batch(self, error: Exception | None = None) -> None:
        self._parent.send(Batch(self._frames, self._offset, error))
        self._frames, self._offset, self._slot = [], 0, next(self._slots)
        self._written_bytes = 0
        self._pending_count += 1
        self._wait_for_parent(SLOT_COUNT - 1)

    def _wait_for_parent(self, max_pending_count: int) -> None:
        while self._pending_count > max_pending_count:
            self._parent.recv_bytes()
            self._pending_count -= 1


def serve_requests(socket_descriptor: int, memory_descriptor: int) -> None:
    parent = Pipe(socket_descriptor)
    connection, file_arguments = parent.recv(), parent.recv()
    files = ChunkFiles(*file_arguments) if file_arguments else None
    writer = BatchWriter(parent, map_memory(memory_descriptor), files)
    while True:
        writer.forward_response(connection, parent.recv())


class ReceiverExitError(ConnectionError):
    pass


class ReceiverProcess:
    """Serves one request at a time."""

    def __init__(self, connection: Connection, files: ChunkFiles | None) -> None:
        descriptors = [] if not files or files.lock_descriptor is None else [files.lock_descriptor]
        # A layout can exceed the socket's buffer, so it is not sent on the caller's thread.
        self._unsent_messages = [(files.layout, *descriptors) if files and descriptors else None]
        parent_socket, child_socket = socket.socketpair()
        parent_socket.setblocking(True)
        self._pipe = Pipe(parent_socket.detach())
        with contextlib.ExitStack() as cleanup:
            memory = start_child(
                serve_requests, child_socket, SLOT_COUNT * SLOT_BYTES, cleanup, descriptors
            )
            self._slots = itertools.cycle(memory.reshape(SLOT_COUNT, SLOT_BYTES))
            self._pipe.send(connection)
            self._cleanup = cleanup.pop_all()

    def receive_batches(self, request: StreamRequest) -> Generator[list[Frame], None, None]:
        """Like `receive_response`. Unless it is run to its end, the process must be closed."""
        with detect_exit():
            if self._unsent_messages:
                self._pipe.send(self._unsent_messages.pop())
            self._pipe.send(request)
        while True:
            with detect_exit():
                batch: Batch = self._pipe.recv()
                # A forked child of the application would see views of the shared memory change.
                memory = next(self._slots)[: batch.byte_count].copy()
                self._pipe.send_bytes(b"\0")
            frames = [
                Frame(frame_type, memory[offset : offset + size], checksum, byte_count, written)
                for offset, size, frame_type, checksum, byte_count, written in batch.frames
            ]
            yield frames
            if batch.error:
                raise batch.error
            if frames[-1].type == FrameType.MANIFEST:
                return

    def close(self) -> None:
        """May be called while another thread is in `receive_batches`, which then fails."""
        self._cleanup.close()


@contextlib.contextmanager
def detect_exit() -> Iterator[None]:
    try:
        yield
    except (EOFError, OSError) as error:
        raise ReceiverExitError("the process of a connection has exited") from error
