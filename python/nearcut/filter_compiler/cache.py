"""Runs the compiler in a new interpreter, and keeps its results in the user's cache directory.

Numba reads its target from the environment when it is imported, and shares compiled functions
within a process. A new one therefore gives the same library whatever the caller has done before.
"""

import base64
import contextlib
import functools
import hashlib
import importlib.metadata
import json
import linecache
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from nearcut.config import get_cache_directory
from nearcut.errors import CompilationError
from nearcut.filter_compiler.function_pickle import VERSIONED_PACKAGES, pickle_function
from nearcut.filter_compiler.signature import Failure, Library, Signature

# Numba only translates. The compiler optimizes for the nodes' processors, not for this one.
NUMBA_SETTINGS = {
    "NUMBA_OPT": "0",
    "NUMBA_CPU_NAME": "generic",
    "NUMBA_LOOP_VECTORIZE": "0",
    "NUMBA_SLP_VECTORIZE": "0",
    "NUMBA_DISABLE_INTEL_SVML": "1",
    "NUMBA_DISABLE_ERROR_MESSAGE_HIGHLIGHTING": "1",
}


@functools.cache
def identify_compiler() -> bytes:
    try:
        versions = [importlib.metadata.version(name) for name in VERSIONED_PACKAGES]
    except importlib.metadata.PackageNotFoundError as error:
        raise CompilationError("Python filters need Numba: pip install numba") from error
    paths = sorted(path for path in Path(__file__).parent.iterdir() if path.is_file())
    return repr([sys.version, versions]).encode() + b"".join(map(Path.read_bytes, paths))


def run_compiler(request: bytes, name: str) -> Library:
    environment = {key: value for key, value in os.environ.items() if not key.startswith("NUMBA_")}
    environment |= NUMBA_SETTINGS | {
        "PYTHONPATH": os.pathsep.join(map(str, sys.path)),
        "PYTHONHASHSEED": "0",
        "OPENBLAS_NUM_THREADS": "1",
    }
    command = [sys.executable, "-P", "-m", "nearcut.filter_compiler.compiler"]
    process = subprocess.run(command, input=request, capture_output=True, env=environment)
    if process.returncode != 0:
        raise CompilationError(
            f"the compiler of function {name!r} ended with status {process.returncode}:\n"
            + process.stderr.decode(errors="replace")[-2000:]
        )
    result = pickle.loads(process.stdout)
    if isinstance(result, Failure):
        line = linecache.getline(result.file_name, result.line_number).strip()
        raise CompilationError(
            f"function {name!r} cannot be compiled: line {result.line_number} of "
            f"{result.file_name}:\n    {line}\n{result.message}"
        )
    return result


def write_entry(path: Path, library: Library) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
        json.dump([library.declaration, base64.b64encode(library.code).decode()], file)
    os.replace(file.name, path)


def build_library(function: Callable[..., Any], signature: Signature) -> Library:
    try:
        function_bytes, is_cacheable = pickle_function(function)
    except (pickle.PicklingError, TypeError, AttributeError, ValueError) as error:
        raise CompilationError(
            f"function {signature.name!r} cannot be compiled: line "
            f"{function.__code__.co_firstlineno} of {function.__code__.co_filename}: it refers to "
            f"a value other than numbers, arrays, modules and functions: {error}"
        ) from error
    key = hashlib.sha256(identify_compiler() + repr(signature).encode() + function_bytes)
    entry_name = f"filters/{key.hexdigest()}.json"
    # The cache is optional, so its directory may be read-only, and an entry truncated.
    with contextlib.suppress(OSError, RuntimeError, ValueError):
        declaration, code = json.loads((get_cache_directory() / entry_name).read_bytes())
        return Library(declaration, base64.b64decode(code))
    library = run_compiler(pickle.dumps((function_bytes, signature)), signature.name)
    if is_cacheable:
        with contextlib.suppress(OSError, RuntimeError):
            write_entry(get_cache_directory() / entry_name, library)
    return library
