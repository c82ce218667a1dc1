"""Streams a result to a path, which changes only when the result is complete and durable."""

import abc
import contextlib
import ctypes
import os
import sys
import tempfile
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ClassVar

from nearcut.child_process import can_start_children
from nearcut.chunk_files import ChunkFiles, ChunkLayout
from nearcut.config import PathLike
from nearcut.description import ResultDescription
from nearcut.errors import InvalidQueryError
from nearcut.frames import ResultBuffer
from nearcut.position_batches import BatchedResult
from nearcut.stream import ResultStream, delegate_writes

SYNC_INTERVAL_SECONDS = 0.03
# Concurrent calls of fsync share the commits of the file system's journal.
SYNC_THREAD_COUNT = 16
AT_FDCWD = -100
RENAME_EXCHANGE = 2


class OutputWriter(abc.ABC):
    is_directory: ClassVar[bool]

    @abc.abstractmethod
    def __init__(self, description: ResultDescription, path: Path) -> None:
        """Creates `path` with the metadata and the coordinates."""

    @abc.abstractmethod
    def write_buffers(self, buffers: Iterable[ResultBuffer]) -> None:
        """Writes the whole result."""

    @abc.abstractmethod
    def close(self) -> None: ...


def write_chunks(layout: ChunkLayout, buffers: Iterable[ResultBuffer]) -> None:
    if not isinstance(buffers, ResultStream) or not can_start_children():
        ChunkFiles(layout, None).write_buffers(buffers)
        return
    # The output's file system may lack locks. Closing the stream ends its processes, which must
    # not write while the caller removes an incomplete output.
    with open(os.memfd_create("nearcut-locks"), "rb") as lock_file, buffers:
        delegate_writes(buffers, files := ChunkFiles(layout, lock_file.fileno()))
        files.write_buffers(buffers)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(path: Path) -> None:
    if paths := list(path.rglob("*")):
        with ThreadPoolExecutor(SYNC_THREAD_COUNT) as executor:
            groups = [paths[index::SYNC_THREAD_COUNT] for index in range(SYNC_THREAD_COUNT)]
            list(executor.map(lambda group: list(map(sync_path, group)), groups))
    sync_path(path)


@contextlib.contextmanager
def sync_periodically(path: Path) -> Iterator[None]:
    """Overlaps the disk's writes with the transfer."""
    is_finished = threading.Event()

    def sync_until_finished() -> None:
        while not is_finished.wait(SYNC_INTERVAL_SECONDS):
            sync_path(path)

    with ThreadPoolExecutor(max_workers=1) as executor:
        syncs = executor.submit(sync_until_finished)
        try:
            yield
        finally:
            is_finished.set()
        syncs.result()


def check_replaceable(path: Path, is_directory: bool) -> None:
    """A file replaces a file, and a Zarr store replaces a Zarr store or an empty directory."""
    if not path.parent.is_dir():
        raise FileNotFoundError(f"the output's directory '{path.parent}' does not exist")
    if not path.exists():
        return
    if not is_directory and not path.is_file():
        raise FileExistsError(f"the output '{path}' exists and is not a regular file")
    if is_directory and (names := set(os.listdir(path))) and not names & {".zgroup", "zarr.json"}:
        raise FileExistsError(f"the output '{path}' exists and is not a Zarr store")


def check_variable_names(description: ResultDescription) -> None:
    """In NetCDF and Zarr, a name is a component of a path."""
    for variable in (*description.coordinates, *description.variables):
        if variable.name[:1] in ("", ".") or set(variable.name) & set("/\\\0"):
            raise InvalidQueryError(
                f"cannot write variable {variable.name!r}: a name must not be empty, "
                "start with '.' or contain a slash"
            )


def exchange_paths(first_path: Path, second_path: Path) -> bool:
    """Returns False if they are not exchanged, as on NFS, on Lustre and outside Linux."""
    renameat2 = getattr(ctypes.CDLL(None), "renameat2", None) if sys.platform == "linux" else None
    arguments = AT_FDCWD, bytes(first_path), AT_FDCWD, bytes(second_path), RENAME_EXCHANGE
    return renameat2 is not None and renameat2(*arguments) == 0


def replace_path(staged_path: Path, path: Path) -> None:
    replaced_path = staged_path.with_name("replaced")
    try:
        if path.is_dir():
            path.rename(replaced_path)
        staged_path.replace(path)
    finally:
        if replaced_path.exists() and not path.exists():
            replaced_path.rename(path)


def commit_output(staged_path: Path, path: Path) -> None:
    sync_tree(staged_path)
    if not (path.is_dir() and exchange_paths(staged_path, path)):
        replace_path(staged_path, path)
    sync_path(path.parent)


def write_output(
    stream: ResultStream | BatchedResult, path: PathLike, writer_type: type[OutputWriter]
) -> None:
    path = Path(path).expanduser().resolve()
    check_replaceable(path, writer_type.is_directory)
    with tempfile.TemporaryDirectory(".tmp", f"{path.name}.", path.parent) as directory:
        staged_path = Path(directory, "staged")
        description = stream.read_description()
        check_variable_names(description)
        with (
            contextlib.closing(writer_type(description, staged_path)) as writer,
            contextlib.nullcontext() if writer.is_directory else sync_periodically(staged_path),
        ):
            writer.write_buffers(stream)
        check_replaceable(path, writer_type.is_directory)
        commit_output(staged_path, path)
