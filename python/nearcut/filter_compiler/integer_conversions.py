"""Makes `int(x)`, `round(x)` and similar calls raise an exception for NaN, as they do in Python.

So does storing NaN in an array of integers. Numba converts NaN and infinities to an arbitrary
integer, which would be output as a valid value.
"""

import math
from typing import Any

import numpy as np
from numba import types
from numba.core import errors, ir
from numba.core.ir_utils import get_definition, guard
from numba.core.rewrites import Rewrite, register_rewrite
from numba.extending import overload

from nearcut.filter_compiler.adapter import NO_WRAPPERS
from nearcut.filter_compiler.function_pickle import USER_MODULE_NAME

CONVERSIONS = (int, round, math.floor, math.ceil, math.trunc)
# The names of the variables that hold checked arguments begin with this.
CHECKED_PREFIX = "$finite_argument"


def require_finite(value: Any) -> Any:
    """Exists only in compiled code. Returns `value`."""


@overload(require_finite, jit_options=NO_WRAPPERS)
def implement_require_finite(value):  # type: ignore[no-untyped-def]  # Numba compares annotations.
    def check_value(value):  # type: ignore[no-untyped-def]
        if not math.isfinite(value):
            raise ValueError("cannot convert NaN or infinity to an integer")
        return value

    number_type = value.type if isinstance(value, types.Optional) else value
    return check_value if isinstance(number_type, types.Float) else lambda value: value


def require_storable(container: Any, value: Any) -> Any:
    """Exists only in compiled code. Returns `value`."""


@overload(require_storable, jit_options=NO_WRAPPERS)
def implement_require_storable(container, value):  # type: ignore[no-untyped-def]
    array = container.array_type if isinstance(container, types.NumpyFlatType) else container
    if isinstance(array, types.Array) and isinstance(array.dtype, types.Integer):
        return lambda container, value: require_finite(value)
    return lambda container, value: value


def is_conversion(function_ir: Any, call: Any) -> bool:
    try:
        callee = function_ir.infer_constant(call.func)
    except errors.ConstantInferenceError:
        return False
    return any(callee is conversion for conversion in CONVERSIONS) or (
        isinstance(callee, type) and issubclass(callee, np.integer)
    )


def find_filled_container(function_ir: Any, call: Any) -> Any:
    """Returns the variable `x` if `call` is `x.fill(...)`, else None."""
    callee = guard(get_definition, function_ir, call.func)
    is_fill = isinstance(callee, ir.Expr) and callee.op == "getattr" and callee.attr == "fill"
    return callee.value if is_fill else None


def needs_check(function_ir: Any, statement: Any) -> bool:
    if isinstance(statement, ir.SetItem | ir.StaticSetItem):
        return not statement.value.name.startswith(CHECKED_PREFIX)
    call = statement.value if isinstance(statement, ir.Assign) else None
    return (
        isinstance(call, ir.Expr)
        and call.op == "call"
        and len(call.args) == 1
        and not call.kws
        and not call.args[0].name.startswith(CHECKED_PREFIX)
        and (is_conversion(function_ir, call) or bool(find_filled_container(function_ir, call)))
    )


class ConversionRewrite(Rewrite):  # type: ignore[misc]
    """Passes each value that the user's functions may convert to an integer through a check."""

    def match(self, function_ir: Any, block: Any, *_: Any) -> bool:
        self.function_ir, self.block = function_ir, block
        return function_ir.func_id.func.__module__ == USER_MODULE_NAME and any(
            needs_check(function_ir, statement) for statement in block.body
        )

    def apply(self) -> Any:
        scope, body = self.block.scope, []

        def append_check(function: Any, arguments: list[Any], location: Any) -> Any:
            check = scope.redefine("$check", location)
            checked = scope.redefine(CHECKED_PREFIX, location)
            body.append(
                ir.Assign(ir.Global(function.__name__, function, location), check, location)
            )
            body.append(ir.Assign(ir.Expr.call(check, arguments, (), location), checked, location))
            return checked

        for statement in self.block.body:
            if needs_check(self.function_ir, statement):
                if isinstance(statement, ir.Assign):
                    call = statement.value
                    container = find_filled_container(self.function_ir, call)
                    call.args = [
                        append_check(require_storable, [container, *call.args], statement.loc)
                        if container
                        else append_check(require_finite, call.args, statement.loc)
                    ]
                else:
                    arguments = [statement.target, statement.value]
                    statement.value = append_check(require_storable, arguments, statement.loc)
            body.append(statement)
        self.block.body = body
        return self.block


def register_conversion_checks() -> None:
    register_rewrite("before-inference")(ConversionRewrite)
