"""Wraps the user's function in Numba functions whose arguments are the same for every filter."""

from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from numba import types
from numba.extending import overload

from nearcut.filter_compiler.signature import Argument, Signature

ADAPTER_FILE_NAME = "<nearcut adapter>"
POINTER = types.CPointer(types.float64)
SERIES = types.float64[::1]
COORDINATE_TYPES = {
    "parameters": POINTER,
    "coordinates": POINTER,
    "length": types.int64,
    **dict.fromkeys(["time", "level", "lat", "lon"], types.float64),
}
NO_WRAPPERS: Any = {"no_cpython_wrapper": True, "no_cfunc_wrapper": True}
dispatcher_options: dict[str, Any] = {"boundscheck": True, "error_model": "numpy", **NO_WRAPPERS}


class ReturnTypeError(Exception):
    """The function's result does not agree with its `outputs` and `along`."""


def make_dispatcher(function: Callable[..., Any], **options: Any) -> Any:
    return numba.njit(**(dispatcher_options | options))(function)


def is_series(argument: Argument, signature: Signature) -> bool:
    return signature.along is not None and (
        argument.role == "input" or argument[:2] == (signature.along, "coordinate")
    )


def compile_function(dispatcher: Any, signature: Signature) -> Any:
    """Returns the type of the result."""
    argument_types = tuple(
        SERIES
        if is_series(argument, signature)
        else types.int64
        if argument.is_integer
        else types.float64
        for argument in signature.arguments
    )
    dispatcher.compile(argument_types)
    return dispatcher.overloads[argument_types].signature.return_type


def returns_series(return_type: Any, signature: Signature) -> bool:
    has_tuple = isinstance(return_type, types.BaseTuple)
    element_types = [*return_type] if has_tuple else [return_type]
    if len(element_types) != len(signature.outputs):
        raise ReturnTypeError(
            f"It returns {return_type}, but 'outputs' has {len(signature.outputs)} names; return "
            "one value for each, as a tuple if there are several."
        )

    def is_number(value_type: Any) -> bool:
        if isinstance(value_type, types.Optional):
            return is_number(value_type.type)
        if isinstance(value_type, types.Array) and value_type.ndim == 0:
            return is_number(value_type.dtype)
        return isinstance(types.unliteral(value_type), types.Integer | types.Float | types.Boolean)

    if all(map(is_number, element_types)):
        return False
    if signature.along and all(
        isinstance(element, types.Array) and element.ndim == 1 and is_number(element.dtype)
        for element in element_types
    ):
        return True
    raise ReturnTypeError(
        f"It returns {return_type}; expected real numbers, with np.nan or None for a missing one. "
        "With 'along', all outputs may instead be arrays of one dimension."
    )


def list_evaluation_lines(signature: Signature, has_tuple: bool, keeps_axis: bool) -> list[str]:
    lines, values = [], []
    for argument in signature.arguments:
        index = signature.list_arguments(argument.role).index(argument)
        if is_series(argument, signature):
            # The function may change its arrays, but not the planes of the block.
            pointer = f"input_{index}" if argument.role == "input" else "coordinates"
            values.append(f"copy_series({pointer}, length)")
        elif argument.role != "parameter":
            values.append(f"input_{index}[0]" if argument.role == "input" else argument.name)
        elif argument.is_integer:
            message = f"the parameter {argument.name} must be an integer, like its default"
            lines.append(f"if parameters[{index}] % 1 != 0: raise TypeError({message!r})")
            values.append(f"np.int64(parameters[{index}])")
        else:
            values.append(f"parameters[{index}]")
    lines.append(f"result = function({', '.join(values)})")
    for index, (name, _) in enumerate(signature.outputs):
        value = f"result[{index}]" if has_tuple else "result"
        if keeps_axis:
            message = f"the output {name} must be as long as the inputs"
            lines.append(f"if len({value}) != length: raise ValueError({message!r})")
            lines.append(f"for index in range(length): output_{index}[index] = {value}[index]")
        else:
            lines.append(f"output_{index}[0] = get_number({value})")
    return lines


def list_recovery_lines(signature: Signature, keeps_axis: bool) -> list[str]:
    lines = [
        f"for index in range({'length' if keeps_axis else 1}): output_{index}[index] = np.nan"
        for index in range(len(signature.outputs))
    ]
    if not signature.ignores_errors:
        for index in range(len(signature.list_arguments("input"))):
            lines.append("for index in range(length):")
            lines.append(f"    if input_{index}[index] == input_{index}[index]: break")
            lines.append("else: return")
        lines.append("raise ValueError")
    return lines


def copy_series(pointer: Any, length: int) -> np.ndarray:
    series = np.empty(length)
    for index in range(length):
        series[index] = pointer[index]
    return series


def get_number(value: Any) -> Any:
    """Exists only in compiled code."""


@overload(get_number, jit_options=NO_WRAPPERS)
def implement_get_number(value):  # type: ignore[no-untyped-def]  # Numba compares annotations.
    if isinstance(value, types.Array):
        return lambda value: value.item()
    if isinstance(value, types.Optional):
        return lambda value: np.nan if value is None else value + 0.0
    return lambda value: value


def compile_adapters(dispatcher: Any, signature: Signature) -> tuple[list[Any], bool]:
    """Returns Numba's results for two functions of one cell, and whether outputs are series.

    The first writes the outputs. The second follows an exception of the first: it makes the outputs
    missing, and raises an exception itself if the query is to fail. Their arguments are a pointer
    to each input and each output, and then COORDINATE_TYPES.
    """
    return_type = compile_function(dispatcher, signature)
    keeps_axis = returns_series(return_type, signature)
    arguments = {
        **{f"input_{index}": POINTER for index in range(len(signature.list_arguments("input")))},
        **{f"output_{index}": POINTER for index in range(len(signature.outputs))},
        **COORDINATE_TYPES,
    }
    bodies = {
        "evaluate_cell": list_evaluation_lines(
            signature, isinstance(return_type, types.BaseTuple), keeps_axis
        ),
        "recover_cell": list_recovery_lines(signature, keeps_axis),
    }
    namespace = {
        "__name__": "adapter",
        "np": np,
        "function": dispatcher,
        "get_number": get_number,
        "copy_series": make_dispatcher(copy_series, boundscheck=False),
    }
    results = []
    for name, lines in bodies.items():
        source = "\n    ".join([f"def {name}({', '.join(arguments)}):", *lines])
        exec(compile(source, ADAPTER_FILE_NAME, "exec"), namespace)
        adapter = make_dispatcher(namespace[name])
        adapter.compile(tuple(arguments.values()))
        results += adapter.overloads.values()
    return results, keeps_axis
