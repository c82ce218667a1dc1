"""The input and the output of the compiler."""

from typing import Literal, NamedTuple

from nearcut.errors import JsonObject

ABI_VERSION = 2
# In the order of the bits of nearcut_filter.used_coordinates.
COORDINATE_NAMES = ("time", "level", "lat", "lon")

ArgumentRole = Literal["input", "coordinate", "parameter"]


class Argument(NamedTuple):
    name: str
    role: ArgumentRole
    # These two describe a parameter. One without a default is required.
    default: float | None = None
    is_integer: bool = False


class Signature(NamedTuple):
    name: str
    description: str
    along: str | None
    arguments: tuple[Argument, ...]
    # The name and the units of each.
    outputs: tuple[tuple[str, str], ...]
    ignores_errors: bool
    memory_bytes: int

    def list_arguments(self, role: ArgumentRole) -> list[Argument]:
        return [argument for argument in self.arguments if argument.role == role]

    def make_declaration(self, keeps_axis: bool) -> JsonObject:
        """Returns the JSON form of the library's nearcut_filter."""
        return {
            "abi_version": ABI_VERSION,
            "name": self.name,
            "description": self.description,
            "input_count": len(self.list_arguments("input")),
            "input_names": [argument.name for argument in self.list_arguments("input")],
            "used_coordinates": [argument.name for argument in self.list_arguments("coordinate")],
            "halo": 0,
            "state_count": 0,
            "memory_bytes": self.memory_bytes,
            "along": self.along,
            "keeps_axis": keeps_axis,
            "omits_input_prefix": True,
            "parameters": [
                {"name": argument.name, "default": argument.default}
                for argument in self.list_arguments("parameter")
            ],
            "outputs": [
                {"suffix": name, "title": name.replace("_", " "), "units": units}
                for name, units in self.outputs
            ],
        }


class Library(NamedTuple):
    declaration: JsonObject
    code: bytes


class Failure(NamedTuple):
    """Why a function cannot be compiled, and the file and line of the cause."""

    message: str
    file_name: str
    line_number: int
