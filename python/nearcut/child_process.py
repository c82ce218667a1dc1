"""Starts a function of this package in a new interpreter, with shared memory and a socket.

`multiprocessing` would fork a threaded process, or import the user's script again.
"""

import contextlib
import mmap
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np


def can_start_children() -> bool:
    """In an application that embeds Python, `sys.executable` is not an interpreter."""
    return hasattr(os, "memfd_create") and Path(sys.executable or "").name.startswith("python")


def map_memory(descriptor: int) -> np.ndarray:
    return np.frombuffer(mmap.mmap(descriptor, 0), np.uint8)


def start_child(
    function: Callable[[int, int], None],
    child_socket: socket.socket,
    memory_bytes: int,
    cleanup: contextlib.ExitStack,
    inherited_descriptors: Sequence[int] = (),
) -> np.ndarray:
    """Returns the shared memory, and closes `child_socket`. `cleanup` ends the process.

    `function` is given the descriptors of the socket and of the memory.
    """
    # The application may have set a default timeout.
    child_socket.setblocking(True)
    with child_socket, open(os.memfd_create("nearcut-buffers"), "rb") as memory:
        os.ftruncate(memory.fileno(), memory_bytes)
        descriptors = (child_socket.fileno(), memory.fileno())
        script = f"import {function.__module__} as child; child.{function.__name__}{descriptors}"
        search_path = os.pathsep.join(map(str, sys.path))
        process = subprocess.Popen(
            [sys.executable, "-P", "-c", script],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env=os.environ | {"PYTHONPATH": search_path, "OPENBLAS_NUM_THREADS": "1"},
            pass_fds=(*descriptors, *inherited_descriptors),
        )
        cleanup.enter_context(process)
        cleanup.callback(process.kill)
        return map_memory(memory.fileno())
