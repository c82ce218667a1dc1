"""Python functions as filters; see docs/reference/python-filters.md."""

import base64
import contextlib
import functools
import inspect
import re
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np

from nearcut.config import PathLike
from nearcut.errors import InvalidQueryError, JsonObject
from nearcut.filter_compiler.cache import build_library
from nearcut.filter_compiler.signature import COORDINATE_NAMES, Argument, Library, Signature

# The other members of the filter `apply`.
RESERVED_NAMES = ("code", "declaration", "source")
CELL_MEMORY_BYTES = 256 * 1024
SERIES_MEMORY_BYTES = 2 * 1024 * 1024


def describe_argument(parameter: inspect.Parameter) -> Argument:
    name, default = parameter.name, parameter.default
    if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
        raise InvalidQueryError(f"a filter function cannot have the argument {parameter}")
    if default is parameter.empty and parameter.kind != parameter.KEYWORD_ONLY:
        return Argument(name, "coordinate" if name in COORDINATE_NAMES else "input")
    if name in RESERVED_NAMES:
        raise InvalidQueryError(f"a filter's parameter cannot have the name {name!r}")
    if default is parameter.empty:
        return Argument(name, "parameter", is_integer=parameter.annotation in (int, "int"))
    return Argument(name, "parameter", convert_number(name, default), is_integer(default))


def is_integer(value: Any) -> bool:
    return isinstance(value, int | np.integer | np.bool_)


def convert_number(name: str, value: Any) -> float:
    if not (is_integer(value) or isinstance(value, float | np.floating)) or not np.isfinite(value):
        raise InvalidQueryError(
            f"the parameter {name}={value!r} of a filter function is no finite number; the "
            "function can read other constants, such as arrays, from global variables"
        )
    return float(value)


class FilterFunction:
    """A function that `Query.apply` runs in the cluster. Calling it runs the plain function."""

    def __init__(self, function: Callable[..., Any], signature: Signature) -> None:
        functools.update_wrapper(self, function, updated=())
        self.py_func = function
        self._signature = signature

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self.py_func(*arguments, **keywords)

    def compile_library(self, **parameters: Any) -> Library:
        """Compiles for the types of `parameters` and the present values of global variables."""
        arguments = tuple(
            argument._replace(is_integer=is_integer(parameters[argument.name]))
            if argument.name in parameters
            else argument
            for argument in self._signature.arguments
        )
        return build_library(self.py_func, self._signature._replace(arguments=arguments))

    def write_library(self, path: PathLike) -> None:
        """Writes the shared library that `nearcut filter register` and `filter try` take."""
        Path(path).write_bytes(self.compile_library().code)

    def describe_call(self, parameters: Mapping[str, Any]) -> JsonObject:
        """Returns the members of the filter `apply` that run this function with `parameters`."""
        names = {argument.name for argument in self._signature.list_arguments("parameter")}
        values = {name: value for name, value in parameters.items() if name in names}
        numbers = {name: convert_number(name, value) for name, value in values.items()}
        library = self.compile_library(**values)
        members = {**parameters, **numbers}
        with contextlib.suppress(OSError):
            members["source"] = inspect.getsource(self.py_func)
        code = base64.b64encode(library.code).decode()
        return members | {"declaration": library.declaration, "code": code}


def define_filter(
    function: Callable[..., Any] | None = None,
    /,
    *,
    along: Literal["time", "level"] | None = None,
    outputs: str | Sequence[str] | None = None,
    units: Mapping[str, str] | None = None,
    on_error: Literal["raise", "missing"] = "raise",
    memory_bytes: int | None = None,
) -> Any:
    """Returns a decorator that turns a function into a `FilterFunction`. Running it needs Numba.

    The function's arguments are variables, the coordinates `time`, `level`, `lat` and `lon`, and
    numeric parameters, which have a default or are keyword-only. NaN marks a missing value.

    along: The axis along which each variable is a whole array. With None it is a number.
    outputs: The names of the returned values. Default: the function's name. Along an axis, they are
        all numbers, or all arrays as long as the inputs.
    units: The units of some outputs. "{input}" stands for those of the first input.
    on_error: An exception fails the query, unless an input of the cell has no valid value. With
        "missing" it never does. The outputs of the cell are missing then.
    memory_bytes: The limit on the function's arrays, at most 16 MiB. Default: 2 MiB along an axis,
        and otherwise 256 KiB.
    """
    if along not in ("time", "level", None):
        raise InvalidQueryError(f"{along=}; expected 'time', 'level' or None")
    if on_error not in ("raise", "missing"):
        raise InvalidQueryError(f"{on_error=}; expected 'raise' or 'missing'")

    def decorate_function(decorated: Callable[..., Any]) -> FilterFunction:
        plain_function = getattr(decorated, "py_func", decorated)
        if not inspect.isfunction(plain_function):
            raise InvalidQueryError(f"{decorated!r} is no Python function; call it from one")
        name = re.sub("^[^a-z]+|[^a-z0-9_]", "", plain_function.__name__.lower()) or "function"
        names = [outputs] if isinstance(outputs, str) else [name] if outputs is None else outputs
        if not names or set(units or ()) - set(names):
            raise InvalidQueryError(f"{outputs=} must not be empty, and have all keys of {units=}")
        parameters = inspect.signature(plain_function, follow_wrapped=False).parameters
        signature = Signature(
            name,
            (inspect.getdoc(plain_function) or "").partition("\n")[0],
            along,
            tuple(map(describe_argument, parameters.values())),
            tuple((output, (units or {}).get(output, "")) for output in names),
            on_error == "missing",
            memory_bytes or (SERIES_MEMORY_BYTES if along else CELL_MEMORY_BYTES),
        )
        if not signature.list_arguments("input"):
            raise InvalidQueryError(f"function {name!r} needs an argument for a variable")
        return FilterFunction(plain_function, signature)

    return decorate_function if function is None else decorate_function(function)
