"""Representations for notebooks. All text is escaped."""

import html
from collections.abc import Iterable, Mapping
from typing import Any

MAX_LIST_LENGTH = 20


def format_byte_size(byte_count: float) -> str:
    units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]
    while byte_count >= 1024 and len(units) > 1:
        byte_count /= 1024
        units.pop(0)
    return f"{round(byte_count, 1):g} {units[0]}"


def render_row(headings: Iterable[str], cells: Iterable[str]) -> str:
    style = 'style="text-align: left; vertical-align: top"'
    columns = [f"<th {style}>{html.escape(heading)}</th>" for heading in headings]
    columns += [f"<td {style}>{cell}</td>" for cell in cells]
    return f"<tr>{''.join(columns)}</tr>"


def render_list(values: list[Any]) -> str:
    shown = values[:MAX_LIST_LENGTH]
    remainder = f" and {len(values) - len(shown)} more" if len(values) > len(shown) else ""
    if not shown or not all(isinstance(value, Mapping) for value in shown):
        return f"[{', '.join(map(render_value, shown))}{remainder}]"
    keys = list(dict.fromkeys(key for value in shown for key in value))
    rows = [render_row([], (render_value(row.get(key), key) for key in keys)) for row in shown]
    return f"<table>{render_row(keys, [])}{''.join(rows)}</table>{remainder}"


def render_value(value: Any, key: str = "") -> str:
    if isinstance(value, Mapping):
        rows = (render_row([name], [render_value(item, name)]) for name, item in value.items())
        return f"<table>{''.join(rows)}</table>"
    if isinstance(value, list):
        return render_list(value)
    if isinstance(value, int) and key.endswith("_bytes"):
        return format_byte_size(value)
    if isinstance(value, float):
        return f"{value:g}"
    return "" if value is None else html.escape(str(value))


def render_section(title: str, value: Any) -> str:
    # The classes keep MathJax from typesetting text between dollar signs.
    heading = f"<strong>{html.escape(title)}</strong>"
    return f'<div class="tex2jax_ignore mathjax_ignore">{heading}{render_value(value)}</div>'


class Explanation(dict[str, Any]):
    """The plan and the estimated cost of a query."""

    def _repr_html_(self) -> str:
        return render_section("nearcut plan", self)
