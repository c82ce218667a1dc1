"""Writes result buffers into uncompressed chunks at known positions of files.

journal/design/output-layout.md and partitions.md have the measurements behind the constants.
"""

import collections
import contextlib
import itertools
import math
import mmap
import os
import sys
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np

from nearcut.description import ResultDescription
from nearcut.frames import PartialPage, ResultBuffer

T = TypeVar("T")
U = TypeVar("U")

WRITE_THREAD_COUNT = 8
# Linux keeps threads that wake each other for short tasks on one processor.
MIN_GROUP_BYTES = 2**22
CHUNK_LOCK_COUNT = 256
# A smaller result is written faster by the calling thread, through the page cache
# (journal/bugs/medium-python-files.md).
MIN_DIRECT_RESULT_BYTES = 2**30
MIN_THREADED_RESULT_BYTES = 2**30
MIN_DIRECT_WRITE_BYTES = 2**17
PAGE_BYTES = 2**12
HUGE_PAGE_BYTES = 2**21
MAX_PARTIAL_PAGE_COUNT = 2048

Position = tuple[int, ...]


class SingleFileLocator(NamedTuple):
    path: str
    offsets: dict[str, dict[Position, int]]

    def locate_chunk(self, name: str, position: Position) -> tuple[str, int]:
        return self.path, self.offsets[name][position]


@dataclass
class DirectoryLocator:
    """Each chunk is a file, which is allocated before its first write."""

    root: Path
    chunk_bytes: dict[str, int]
    is_direct: bool
    allocated_paths: set[str] = field(default_factory=set)

    def locate_chunk(self, name: str, position: Position) -> tuple[str, int]:
        if (path := get_chunk_path(self.root, name, position)) not in self.allocated_paths:
            allocate_file(path, self.chunk_bytes[name], self.is_direct)
            self.allocated_paths.add(path)
        return path, 0

    def __reduce__(self) -> tuple[Any, ...]:
        """Omits `allocated_paths`, which another thread may be changing."""
        return DirectoryLocator, (self.root, self.chunk_bytes, self.is_direct)


class ChunkLayout(NamedTuple):
    """Located files have their full size; for direct writes, they should be allocated."""

    description: ResultDescription
    locator: SingleFileLocator | DirectoryLocator
    is_direct: bool


def get_chunk_path(root: Path, name: str, position: Sequence[int]) -> str:
    return os.path.join(root, name, ".".join(map(str, position)) or "0")


def map_in_threads(
    function: Callable[[T], U], items: Iterable[T], thread_count: int
) -> Iterator[U]:
    """Unlike `Executor.map`, this holds only a few items and results at a time."""
    pending: collections.deque[Future[U]] = collections.deque()
    with ThreadPoolExecutor(thread_count) as executor:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > 2 * thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


def list_chunk_positions(description: ResultDescription) -> Iterator[Position]:
    sizes = zip(description.shape, description.chunk_shape, strict=True)
    return itertools.product(*(range(math.ceil(size / step)) for size, step in sizes))


def should_write_directly(description: ResultDescription, directory: Path) -> bool:
    """On these local file systems, preallocation is instant and O_DIRECT has a low latency."""
    if description.result_bytes < MIN_DIRECT_RESULT_BYTES or sys.platform != "linux":
        return False
    device = directory.stat().st_dev
    return any(
        line.split()[2] == f"{os.major(device)}:{os.minor(device)}"
        and line.split(" - ")[1].split()[0] in ("ext4", "xfs")
        for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()
    )


def split_at_chunks(
    buffer: ResultBuffer, chunk_shape: tuple[int, ...]
) -> Iterator[tuple[Position, list[int], np.ndarray]]:
    """Yields each overlapped chunk's position, the overlap's origin in it, and its values."""
    axes = list(zip(buffer.index, chunk_shape, strict=True))
    positions = (range(cells.start // size, (cells.stop - 1) // size + 1) for cells, size in axes)
    for position in itertools.product(*positions):
        starts = [
            index * size - cells.start for index, (cells, size) in zip(position, axes, strict=True)
        ]
        overlap: Any = [
            slice(max(start, 0), start + size)
            for start, size in zip(starts, chunk_shape, strict=True)
        ]
        yield position, [max(-start, 0) for start in starts], buffer.data[(*overlap, ...)]


def group_buffers(buffers: Iterable[ResultBuffer]) -> Iterator[list[ResultBuffer]]:
    group, byte_count = [], 0
    for buffer in buffers:
        group.append(buffer)
        if (byte_count := byte_count + buffer.data.nbytes) >= MIN_GROUP_BYTES:
            yield group
            group, byte_count = [], 0
    yield group


class ChunkFiles:
    """Processes that share the file `lock_descriptor` may write the same `layout` concurrently."""

    def __init__(self, layout: ChunkLayout, lock_descriptor: int | None) -> None:
        self.layout = layout
        self.lock_descriptor = lock_descriptor
        self._chunk_shape = chunk_shape = layout.description.chunk_shape
        self._cell_strides = [
            math.prod(chunk_shape[axis + 1 :]) for axis in range(len(chunk_shape))
        ]
        self._chunk_locks = [threading.Lock() for _ in range(CHUNK_LOCK_COUNT)]
        self._thread_memory = threading.local()
        # In ext4, writing one excludes all direct writes of its file, so they are batched.
        self._partial_pages: list[PartialPage] = []

    def write_buffers(self, buffers: Iterable[ResultBuffer]) -> None:
        def write_group(group: list[ResultBuffer]) -> list[PartialPage]:
            return [page for buffer in group for page in self.write_buffer(buffer)]

        page_lists: Iterator[list[PartialPage]] = (
            map_in_threads(write_group, group_buffers(buffers), WRITE_THREAD_COUNT)
            if self.layout.description.result_bytes >= MIN_THREADED_RESULT_BYTES
            else map(self.write_buffer, buffers)
        )
        for pages in page_lists:
            self.add_partial_pages(pages)
        self._write_partial_pages()

    def write_buffer(self, buffer: ResultBuffer) -> list[PartialPage]:
        """The result must be passed to `add_partial_pages` in the process of `write_buffers`."""
        pages = []
        for position, origin, values in split_at_chunks(buffer, self._chunk_shape):
            path, offset = self.layout.locator.locate_chunk(buffer.variable, position)
            strides = [stride * values.itemsize for stride in self._cell_strides]
            # The hash of a string differs between processes.
            lock_index = zlib.crc32(f"{buffer.variable}{position}".encode()) % CHUNK_LOCK_COUNT
            offset += sum(index * stride for index, stride in zip(origin, strides, strict=True))
            with self._lock_chunk(lock_index):
                pages += self._write_values(lock_index, path, offset, values, strides)
        return pages

    def add_partial_pages(self, pages: list[PartialPage]) -> None:
        """Must be called on the thread of `write_buffers`, before that returns."""
        self._partial_pages += pages
        if len(self._partial_pages) >= MAX_PARTIAL_PAGE_COUNT:
            self._write_partial_pages()

    @contextlib.contextmanager
    def _lock_chunk(self, lock_index: int) -> Iterator[None]:
        """A write can read and rewrite the gaps between its rows, which belong to other buffers."""
        with self._chunk_locks[lock_index]:
            if self.lock_descriptor is None:
                yield
                return
            # Windows lacks the module.
            import fcntl

            fcntl.lockf(self.lock_descriptor, fcntl.LOCK_EX, 1, lock_index)
            try:
                yield
            finally:
                fcntl.lockf(self.lock_descriptor, fcntl.LOCK_UN, 1, lock_index)

    def _write_values(
        self, lock_index: int, path: str, offset: int, values: np.ndarray, strides: list[int]
    ) -> list[PartialPage]:
        """Writes the byte range that spans `values`, except the returned pages."""
        span_bytes = values.itemsize + sum(
            (size - 1) * stride for size, stride in zip(values.shape, strides, strict=True)
        )
        has_gaps = span_bytes > values.nbytes
        if self.layout.is_direct and not has_gaps and span_bytes >= MIN_DIRECT_WRITE_BYTES:
            span = self._get_huge_page()[offset % PAGE_BYTES :][:span_bytes]
            span.view(values.dtype).reshape(values.shape)[...] = values
            begin, end = -offset % PAGE_BYTES, span_bytes - (offset + span_bytes) % PAGE_BYTES
            write_bytes(path, offset + begin, span[begin:end].data, os.O_DIRECT)
            return [
                PartialPage(lock_index, path, offset + start, page.tobytes())
                for start, page in ((0, span[:begin]), (end, span[end:]))
                if page.size
            ]
        if has_gaps:
            span = np.fromfile(path, np.uint8, span_bytes, offset=offset)
            np.ndarray(values.shape, values.dtype, span.data, strides=strides)[...] = values
        else:
            span = values.ravel().view(np.uint8)
        write_bytes(path, offset, span.data)
        return []

    def _write_partial_pages(self) -> None:
        for page in self._partial_pages:
            with self._lock_chunk(page.lock_index):
                write_bytes(page.path, page.offset, memoryview(page.content))
        self._partial_pages.clear()

    def _get_huge_page(self) -> np.ndarray:
        """A direct write from a huge page is one segment for the disk instead of hundreds."""
        if not hasattr(self._thread_memory, "page"):
            mapping = mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
            # A kernel may lack huge pages.
            with contextlib.suppress(OSError):
                mapping.madvise(mmap.MADV_HUGEPAGE)
            memory = np.frombuffer(mapping, np.uint8)
            self._thread_memory.page = memory[-memory.ctypes.data % HUGE_PAGE_BYTES :]
        return self._thread_memory.page


def write_bytes(path: str, offset: int, content: memoryview, flags: int = 0) -> None:
    """A file object would make more system calls, each of which hands over the GIL."""
    descriptor = os.open(path, os.O_WRONLY | getattr(os, "O_BINARY", 0) | flags)
    try:
        os.lseek(descriptor, offset, os.SEEK_SET)
        while content:
            content = content[os.write(descriptor, content) :]
    finally:
        os.close(descriptor)


def allocate_file(path: str | Path, byte_count: int, is_direct: bool) -> None:
    with open(path, "ab", buffering=0) as file:
        if is_direct:
            os.posix_fallocate(file.fileno(), 0, byte_count)
        else:
            file.truncate(byte_count)
