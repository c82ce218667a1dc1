"""Extends the NumPy reference by named inputs, coordinates, `derive` and means along any axis.

Expressions are limited to arithmetic and one comparison.
"""

import dataclasses
import re
import warnings

import numpy as np

from harness.reference import Axis, Field, apply_regrid, read_field

EARTH_RADIUS_KILOMETRES = 6371.0
STORED_NAMES = ["quality_level", "sst", "wind"]


@dataclasses.dataclass
class Stream:
    """`field.dates` is empty after a reduction over time, which may leave an axis of `months`."""

    field: Field
    months: list = dataclasses.field(default_factory=list)
    reduced_axes: frozenset = frozenset()

    def replace_field(self, **members):
        return dataclasses.replace(self, field=dataclasses.replace(self.field, **members))

    def keeps_axis(self, name):
        return bool(self.field.dates) if name == "time" else name not in self.reduced_axes


def compute_cell_areas(field):
    heights = np.sin(np.radians(field.lat.upper_edges)) - np.sin(np.radians(field.lat.lower_edges))
    widths = np.radians(field.lon.upper_edges - field.lon.lower_edges)
    return EARTH_RADIUS_KILOMETRES**2 * np.outer(heights, widths)


def compute_coordinate(field, name):
    if name in ("lat", "lon", "cell_area"):
        fields = {"lat": field.lat.centres[:, None], "lon": field.lon.centres}
        return fields[name] if name in fields else compute_cell_areas(field)
    attribute = "dayofyr" if name == "day_of_year" else name
    return np.array([getattr(date, attribute) for date in field.dates], float)[:, None, None]


def find_cells(stream_axis, input_axis):
    distances = np.abs((stream_axis.centres[:, None] - input_axis.centres + 180) % 360 - 180)
    assert (distances.min(axis=1) < 1e-4).all(), "the input lacks a cell of the stream"
    return distances.argmin(axis=1)


def align_input(stream, named_input, variable):
    """Returns the values of `variable` in a shape that broadcasts to that of `stream`."""
    values = named_input.field.variables[variable]
    dates = stream.field.dates
    if named_input.months:
        values = np.concatenate([values, np.full_like(values[:1], np.nan)])
        indices = {month: index for index, month in enumerate(named_input.months)}
        values = values[[indices.get(date.month, -1) for date in dates]]
    elif named_input.field.dates:
        days = [date.isoformat()[:10] for date in named_input.field.dates]
        values = values[[days.index(date.isoformat()[:10]) for date in dates]]
    if named_input.keeps_axis("lat"):
        values = values[:, find_cells(stream.field.lat, named_input.field.lat)]
    if named_input.keeps_axis("lon"):
        values = values[:, :, find_cells(stream.field.lon, named_input.field.lon)]
    return values


def evaluate_expression(text, stream, inputs):
    scope = {}
    for name in re.findall(r"(?<![\w.])[a-z][\w:]*", text):
        input_name, _, variable = name.rpartition(":")
        if input_name:
            values = align_input(stream, inputs[input_name], variable)
        elif name in stream.field.variables:
            values = stream.field.variables[name]
        else:
            values = compute_coordinate(stream.field, name)
        scope[name.replace(":", "_")] = values
    shape = next(iter(stream.field.variables.values())).shape
    return np.broadcast_to(eval(text.replace(":", "_"), {}, scope), shape)


def average_values(values, axis, weights=1):
    weights = np.where(np.isnan(values), 0, weights)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", RuntimeWarning)
        sums = np.nansum(values * weights, axis, keepdims=True)
        return sums / weights.sum(axis, keepdims=True)


def replace_by_means(stream, average):
    field = stream.field
    return stream.replace_field(
        variables={f"{name}_mean": average(values) for name, values in field.variables.items()},
        output_names=[f"{name}_mean" for name in field.output_names],
    )


def apply_time_mean(stream, parameters):
    months = np.array([date.month for date in stream.field.dates])
    if "group_by" in parameters:
        stream = dataclasses.replace(stream, months=sorted(set(months.tolist())))
    groups = [months == month for month in stream.months] or [slice(None)]
    return replace_by_means(
        stream,
        lambda values: np.concatenate([average_values(values[group], 0) for group in groups]),
    ).replace_field(dates=[])


def apply_area_mean(stream, parameters):
    names = parameters.get("axes", ["lat", "lon"])
    axes = tuple({"lat": 1, "lon": 2}[name] for name in names)
    areas = compute_cell_areas(stream.field)
    stream = replace_by_means(stream, lambda values: average_values(values, axes, areas))
    return dataclasses.replace(stream, reduced_axes=frozenset(names))


def apply_filter(stream, parameters, inputs):
    variables = stream.field.variables
    match parameters["name"]:
        case "mask":
            is_kept = evaluate_expression(parameters["keep"], stream, inputs)
            masked = {name: np.where(is_kept, values, np.nan) for name, values in variables.items()}
            return stream.replace_field(variables=masked)
        case "derive":
            values = evaluate_expression(parameters["expression"], stream, inputs)
            return stream.replace_field(variables=variables | {parameters["variable"]: values})
        case "regrid":
            return dataclasses.replace(stream, field=apply_regrid(stream.field, parameters))
        case "reduce_time":
            return apply_time_mean(stream, parameters)
    return apply_area_mean(stream, parameters)


def read_series(definition):
    values = np.array(definition["values"], float)[:, None, None]
    axis = Axis(np.zeros(1), np.zeros(1), np.zeros(1), 0)
    dates = [np.datetime64(day).item() for day in definition.get("time", [])]
    field = Field({"values": values}, ["values"], dates, axis, axis, 0)
    return Stream(field, definition.get("month", []), frozenset(["lat", "lon"]))


def compute_input(paths_by_dataset, definition):
    """An inherited box changes no value, so the reference ignores it."""
    if "dataset" not in definition:
        return read_series(definition)
    return compute_stream(paths_by_dataset, definition)


def compute_stream(paths_by_dataset, query):
    """The datasets are those of `write_random_series`."""
    inputs = {
        name: compute_input(paths_by_dataset, definition)
        for name, definition in query.get("inputs", {}).items()
    }
    stream = Stream(read_field(paths_by_dataset[query["dataset"]], STORED_NAMES, query))
    for parameters in query.get("filters", []):
        stream = apply_filter(stream, parameters, inputs)
    return stream
