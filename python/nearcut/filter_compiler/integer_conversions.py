"""Makes `int(x)`, `round(x)` and similar calls raise an exception for NaN, as they do in Python.

Numba converts NaN and infinities to an arbitrary integer, which would be output as a valid value.
"""

import math
from typing import Any

import numpy as np
from numba import types
from numba.core import errors, ir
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


def is_conversion(function_ir: Any, call: Any) -> bool:
    try:
        callee = function_ir.infer_constant(call.func)
    except errors.ConstantInferenceError:
        return False
    return any(callee is conversion for conversion in CONVERSIONS) or (
        isinstance(callee, type) and issubclass(callee, np.integer)
    )


class ConversionRewrite(Rewrite):  # type: ignore[misc]
    """Passes the argument of each conversion in the user's functions through require_finite()."""

    def match(self, function_ir: Any, block: Any, *_: Any) -> bool:
        self.block = block
        self.calls = [
            call
            for call in block.find_exprs("call")
            if function_ir.func_id.func.__module__ == USER_MODULE_NAME
            and len(call.args) == 1
            and not call.kws
            and not call.args[0].name.startswith(CHECKED_PREFIX)
            and is_conversion(function_ir, call)
        ]
        return bool(self.calls)

    def apply(self) -> Any:
        scope, body = self.block.scope, []
        for statement in self.block.body:
            if isinstance(statement, ir.Assign) and any(
                statement.value is call for call in self.calls
            ):
                call, location = statement.value, statement.loc
                check = scope.redefine("$require_finite", location)
                checked = scope.redefine(CHECKED_PREFIX, location)
                body += [
                    ir.Assign(
                        ir.Global("require_finite", require_finite, location), check, location
                    ),
                    ir.Assign(ir.Expr.call(check, call.args, (), location), checked, location),
                ]
                call.args = [checked]
            body.append(statement)
        self.block.body = body
        return self.block


def register_conversion_checks() -> None:
    register_rewrite("before-inference")(ConversionRewrite)
