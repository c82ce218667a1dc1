"""Generates the filters' Python methods, console forms and manual tables from their descriptors.

Run `python -m harness.filter_descriptors` after a change of src/filters/descriptors.toml.
"""

import json
import re
import subprocess
import sys
import textwrap
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from harness.cluster import REPOSITORY_DIRECTORY

DESCRIPTOR_NAME = "src/filters/descriptors.toml"
NOTICE = f"Generated from {DESCRIPTOR_NAME} by harness/filter_descriptors.py; do not edit."
PYTHON_PATH = REPOSITORY_DIRECTORY / "python/nearcut/filter_methods.py"
CONSOLE_PATH = REPOSITORY_DIRECTORY / "src/gateway/web/console/explore/filter_catalog.js"
# A page of the manual has this comment before the table of a filter.
TABLE_PATTERN = re.compile(
    r"^<!-- Generated: the parameters of (\w+) -->\n(?:\n?(?:\|.*\n)+)?", re.M
)


class ParameterType(NamedTuple):
    python_type: str
    python_converter: str | None
    # The parser of the console's parameter_values.js, and the defaults of its field.
    console_field: dict[str, Any]


NAMES_FIELD = {"type": "names", "hint": "a, b, …"}
NUMBERS_FIELD = {"type": "numbers", "hint": "1, 2, …"}
PARAMETER_TYPES = {
    "text": ParameterType("str", None, {"type": "text"}),
    "integer": ParameterType("int", None, {"type": "number"}),
    "number": ParameterType("float", None, {"type": "number"}),
    "flag": ParameterType("bool", None, {"type": "json", "choices": ["true", "false"]}),
    "names": ParameterType("str | Sequence[str]", None, NAMES_FIELD),
    "numbers": ParameterType("ArrayLike", None, NUMBERS_FIELD),
    "dates": ParameterType("Bounds", "convert_baseline", NAMES_FIELD),
    "positions": ParameterType("ArrayLike", "pack_positions", NUMBERS_FIELD),
    "times": ParameterType("ArrayLike", "pack_positions", NAMES_FIELD),
    "geometry": ParameterType("Any", "load_geometry", {"type": "object"}),
}

PYTHON_HEADER = f'''# {NOTICE}
"""A builder method per built-in filter. A parameter that is None has the server's default."""

import abc
from collections.abc import Sequence
from typing import Any, Literal, Self, Unpack

from numpy.typing import ArrayLike

from nearcut.filter_arguments import (
    DatasetReference,
    Placement,
    convert_baseline,
    get_bin_count,
    get_bin_edges,
    get_grid_name,
    load_geometry,
)
from nearcut.query_values import Bounds, flatten_names, pack_positions


class FilterMethods(abc.ABC):
    @abc.abstractmethod
    def filter(self, name: str, /, **parameters: Any) -> Self: ...
'''
PLACEMENT_ARGUMENT = "**options: Unpack[Placement]"

CONSOLE_HEADER = f"""// {NOTICE}
//
// The form fields of each built-in filter. A parameter has a `type` of parameter_values.js, and may
// have `choices`. `initial` fills the field and `hint` is its placeholder. `isAdvanced` hides it at
// first. `isVariadic` and `pythonName` describe its argument in the filter's Python method.

export const BUILTIN_FILTERS = {{
"""


@dataclass(frozen=True)
class Parameter:
    name: str
    meaning: str
    type: str = "text"
    choices: list[str] = field(default_factory=list)
    is_required: bool = False
    default: Any = None
    default_text: str = ""
    python: dict[str, str] = field(default_factory=dict)
    console: dict[str, Any] = field(default_factory=dict)

    def get_python_name(self) -> str:
        return self.python.get("name", self.name)

    def get_position(self) -> str:
        return self.python.get("position", "keyword")

    def describe_default(self) -> str:
        if self.is_required or self.default_text or self.default is None:
            return "required" if self.is_required else self.default_text
        text = self.default if isinstance(self.default, str) else json.dumps(self.default)
        return text if self.type in ("integer", "number") else f"`{text}`"


@dataclass(frozen=True)
class FilterDescriptor:
    name: str
    summary: str
    parameters: list[Parameter]
    is_implied: bool = False
    example: dict[str, Any] = field(default_factory=dict)
    shorthands: dict[str, Any] = field(default_factory=dict)


def read_descriptors() -> list[FilterDescriptor]:
    document = tomllib.loads((REPOSITORY_DIRECTORY / DESCRIPTOR_NAME).read_text())
    descriptors = []
    for name, members in document["filters"].items():
        tables = members.pop("parameters", {})
        for group in members.pop("include", []):
            tables |= document["groups"][group]
        parameters = [Parameter(key, **table) for key, table in tables.items()]
        descriptors.append(FilterDescriptor(name, parameters=parameters, **members))
    return descriptors


def format_python_argument(parameter: Parameter) -> str:
    annotation = parameter.python.get("type", PARAMETER_TYPES[parameter.type].python_type)
    if parameter.choices and "type" not in parameter.python:
        annotation = f"Literal{json.dumps(parameter.choices)}"
    if parameter.get_position() == "variadic":
        return f"*{parameter.name}: {annotation}"
    default = "" if parameter.is_required else " | None = None"
    return f"{parameter.get_python_name()}: {annotation}{default}"


def format_python_value(parameter: Parameter) -> str:
    converter = parameter.python.get("converter", PARAMETER_TYPES[parameter.type].python_converter)
    if parameter.get_position() == "variadic":
        converter = "flatten_names"
    name = parameter.get_python_name()
    return f"{converter}({name})" if converter else name


def format_docstring(summary: str, parameters: list[Parameter]) -> str:
    lines = []
    for parameter in parameters:
        default = "" if parameter.is_required else parameter.describe_default()
        text = f"{parameter.get_python_name()}: {parameter.meaning.rstrip('.')}."
        if default and not default.startswith("see "):
            text += f" Default: {default}."
        text = re.sub(r"\[([^]]+)\]\([^)]+\)", r"\1", text)
        lines += textwrap.wrap(text, 92, subsequent_indent="    ")
    body = "\n".join([summary, "", *lines, ""]) if lines else summary
    return textwrap.indent(f'"""{body}"""', " " * 8)


def format_python_methods(descriptor: FilterDescriptor) -> str:
    # Several parameters may be converted from one argument, which the first declares.
    arguments_by_name: dict[str, Parameter] = {}
    for parameter in descriptor.parameters:
        arguments_by_name.setdefault(parameter.get_python_name(), parameter)
    positional, variadic, keywords = (
        [item for item in arguments_by_name.values() if item.get_position() == position]
        for position in ("positional", "variadic", "keyword")
    )
    signature = ["self", *map(format_python_argument, positional + variadic)]
    signature += ["*"] if keywords and not variadic else []
    signature += [*map(format_python_argument, keywords), PLACEMENT_ARGUMENT]
    members = [f'"{item.name}": {format_python_value(item)}' for item in descriptor.parameters]
    text = f"""
    def {descriptor.name}({", ".join(signature)}) -> Self:
{format_docstring(descriptor.summary, positional + variadic + keywords)}
        parameters: dict[str, Any] = {{{", ".join(members)}}}
        return self.filter("{descriptor.name}", **parameters, **options)
"""
    for name, shorthand in descriptor.shorthands.items():
        arguments = [f"{key}={value!r}" for key, value in shorthand["arguments"].items()]
        text += f"""
    def {name}(self, {PLACEMENT_ARGUMENT}) -> Self:
{format_docstring(shorthand["summary"], [])}
        return self.{descriptor.name}({", ".join(arguments)}, **options)
"""
    return text


def generate_python_module(descriptors: list[FilterDescriptor]) -> str:
    return subprocess.run(
        [sys.executable, "-m", "ruff", "format", "--stdin-filename", str(PYTHON_PATH)],
        input=PYTHON_HEADER + "".join(map(format_python_methods, descriptors)),
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout


def format_console_field(parameter: Parameter) -> str:
    members = PARAMETER_TYPES[parameter.type].console_field | {
        re.sub(r"_(\w)", lambda match: match[1].upper(), key): value
        for key, value in parameter.console.items()
    }
    members |= {"choices": parameter.choices} if parameter.choices else {}
    members |= {"isVariadic": True} if parameter.get_position() == "variadic" else {}
    members |= {"pythonName": parameter.python["name"]} if "name" in parameter.python else {}
    texts = [f"{key}: {json.dumps(value, ensure_ascii=False)}" for key, value in members.items()]
    return f"    {parameter.name}: {{ {', '.join(texts)} }},\n"


def generate_console_module(descriptors: list[FilterDescriptor]) -> str:
    forms = [
        f"  {item.name}: {{\n{''.join(map(format_console_field, item.parameters))}  }},\n"
        for item in descriptors
        if not item.is_implied
    ]
    return f"{CONSOLE_HEADER}{''.join(forms)}}};\n"


def format_table(descriptor: FilterDescriptor, page: Path) -> str:
    rows = ["| Parameter | Default | Meaning |", "|---|---|---|"]
    for parameter in descriptor.parameters:
        meaning = parameter.meaning
        if parameter.choices:
            *others, last = (f"`{choice}`" for choice in parameter.choices)
            meaning = f"{', '.join(others)} or {last}. {meaning.rstrip('.')}."
        row = f"| `{parameter.name}` | {parameter.describe_default()} | {meaning} |"
        rows.append(row.replace("|  |", "| |").replace(f"({page.name}#", "(#"))
    return "".join(f"{row}\n" for row in rows)


def generate_page(descriptors: list[FilterDescriptor], page: Path) -> str:
    by_name = {descriptor.name: descriptor for descriptor in descriptors}
    return TABLE_PATTERN.sub(
        lambda match: f"{match[0].splitlines()[0]}\n\n{format_table(by_name[match[1]], page)}",
        page.read_text(),
    )


def list_pages() -> list[Path]:
    return sorted((REPOSITORY_DIRECTORY / "docs").rglob("*.md"))


def generate_files() -> dict[Path, str]:
    descriptors = read_descriptors()
    return {
        PYTHON_PATH: generate_python_module(descriptors),
        CONSOLE_PATH: generate_console_module(descriptors),
        **{page: generate_page(descriptors, page) for page in list_pages()},
    }


if __name__ == "__main__":
    for path, content in generate_files().items():
        if path.read_text() != content:
            path.write_text(content)
