"""`python -m nearcut.filter_compiler SOURCE.py LIBRARY.so` compiles the filter of a file."""

import runpy
import sys
from pathlib import Path

from nearcut.errors import NearcutError
from nearcut.filter_function import FilterFunction


def compile_file(source_path: str, library_path: str) -> None:
    sys.path.insert(0, str(Path(source_path).resolve().parent))
    values = runpy.run_path(source_path, run_name="filter").values()
    functions = {value for value in values if isinstance(value, FilterFunction)}
    if len(functions) != 1:
        sys.exit(
            f"{source_path} has {len(functions)} functions with @nearcut.define_filter; expected 1"
        )
    functions.pop().write_library(library_path)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        compile_file(*sys.argv[1:])
    except NearcutError as error:
        sys.exit(str(error))
