"""Pickles a function by value, with the global variables and the functions that it refers to."""

import builtins
import dis
import importlib
import io
import marshal
import pickle
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

# The version of Python or of these packages identifies their contents.
VERSIONED_PACKAGES = ("numpy", "numba", "llvmlite")
# The module to which restored functions belong.
USER_MODULE_NAME = "filter"


def list_global_names(code: types.CodeType) -> Iterator[str]:
    for instruction in dis.get_instructions(code):
        if instruction.opname == "LOAD_GLOBAL":
            yield instruction.argval
        elif isinstance(instruction.argval, types.CodeType):
            yield from list_global_names(instruction.argval)


def is_versioned(module_name: str | None) -> bool:
    package = (module_name or "").partition(".")[0]
    return package in VERSIONED_PACKAGES or package in sys.stdlib_module_names


def restore_function(code_bytes: bytes, defaults: tuple[Any, ...]) -> Any:
    """Returns a Numba dispatcher, so that a function can call plain Python functions."""
    from nearcut.filter_compiler.adapter import make_dispatcher

    code = marshal.loads(code_bytes)
    # The adapter passes all arguments by position.
    code = code.replace(co_argcount=code.co_argcount + code.co_kwonlyargcount, co_kwonlyargcount=0)
    closure = tuple(types.CellType() for _ in code.co_freevars)
    namespace = {"__builtins__": builtins, "__name__": USER_MODULE_NAME}
    return make_dispatcher(types.FunctionType(code, namespace, None, defaults or None, closure))


def set_function_state(dispatcher: Any, state: tuple[dict[str, Any], list[Any]]) -> None:
    dispatcher.py_func.__globals__.update(state[0])
    for cell, value in zip(dispatcher.py_func.__closure__ or (), state[1], strict=True):
        cell.cell_contents = value


class FunctionPickler(pickle.Pickler):
    # False once the pickle refers to a module that may change without notice.
    is_self_contained = True

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, types.ModuleType):
            self.is_self_contained &= is_versioned(value.__name__)
            return importlib.import_module, (value.__name__,)
        if value is restore_function or value is set_function_state:
            return NotImplemented
        # Numba's dispatchers and FilterFunction have this attribute.
        function = getattr(value, "py_func", value) if callable(value) else value
        if not isinstance(function, types.FunctionType) or is_versioned(function.__module__):
            if isinstance(value, type | types.BuiltinFunctionType):
                self.is_self_contained &= is_versioned(value.__module__)
            return NotImplemented
        code, namespace = function.__code__, function.__globals__
        keyword_names = code.co_varnames[code.co_argcount :][: code.co_kwonlyargcount]
        keyword_defaults = ((function.__kwdefaults__ or {}).get(name) for name in keyword_names)
        defaults = (*(function.__defaults__ or ()), *keyword_defaults)
        state = (
            {name: namespace[name] for name in list_global_names(code) if name in namespace},
            [cell.cell_contents for cell in function.__closure__ or ()],
        )
        # Later versions of the format depend on reference counts.
        code_bytes = marshal.dumps(code, 2)
        return restore_function, (code_bytes, defaults), state, None, None, set_function_state


def pickle_function(function: Callable[..., Any]) -> tuple[bytes, bool]:
    """Also returns whether equal bytes and versions of VERSIONED_PACKAGES imply equal code."""
    file = io.BytesIO()
    pickler = FunctionPickler(file)
    pickler.dump(function)
    return file.getvalue(), pickler.is_self_contained
