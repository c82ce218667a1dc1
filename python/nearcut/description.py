"""The description frame: a result as a CF dataset, less the values of its data variables."""

import functools
import json
import math
import struct
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from nearcut.errors import JsonObject
from nearcut.geometry import Geometry

T = TypeVar("T")

DOCUMENT_SIZE = struct.Struct("<I")
BOUNDS_DIMENSION = "bnds"
GRID_MAPPING_PREFIX = "grid_mapping_of_source_"
# A JSON array of texts, into which the values of the coordinate `region` are indices.
LABELS_ATTRIBUTE = "region_labels"
WGS84_MAPPING = {
    "crs_wkt": 'GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],'
    'PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433],AUTHORITY["EPSG","4326"]]',
    "grid_mapping_name": "latitude_longitude",
    "inverse_flattening": 298.257223563,
    "semi_major_axis": 6378137,
}
# CF requires these attributes to have the type of their variable.
VARIABLE_TYPED_ATTRIBUTES = frozenset(
    ("flag_masks", "flag_values", "missing_value", "valid_max", "valid_min", "valid_range")
)


@dataclass(frozen=True)
class ResultAxis:
    name: str
    is_dimension: bool
    edges: list[int]
    chunk_size: int


@dataclass(frozen=True, eq=False)
class ResultVariable:
    name: str
    dtype: np.dtype[Any]
    dimensions: tuple[str, ...]
    attributes: JsonObject
    # NaN for a floating-point data variable; None if no cell can be missing.
    fill_value: float | None


class ResultDescription:
    def __init__(self, payload: np.ndarray) -> None:
        values_offset = DOCUMENT_SIZE.size + DOCUMENT_SIZE.unpack_from(payload.data)[0]
        document = json.loads(payload[DOCUMENT_SIZE.size : values_offset].tobytes())
        self.computation_id: str = document["computation_id"]
        self.pinned_versions: dict[str, int] = document["pinned_versions"]
        self.dataset: JsonObject = document["dataset"]
        self.attributes = parse_attributes(document["attributes"], np.dtype(float))
        self.axes = [ResultAxis(**axis) for axis in document["axes"]]
        self.sizes = {axis.name: axis.edges[-1] for axis in self.axes if axis.is_dimension}
        self.shape = tuple(self.sizes.values())
        self.chunk_shape = self.select_dimensions([axis.chunk_size for axis in self.axes])
        self.segment_count = math.prod(len(axis.edges) - 1 for axis in self.axes)
        self.variables = [parse_variable(item, is_data=True) for item in document["variables"]]
        cell_bytes = sum(variable.dtype.itemsize for variable in self.variables)
        self.result_bytes = math.prod(self.shape) * cell_bytes

        self._coordinates: dict[ResultVariable, np.ndarray] = {}
        values = payload[values_offset:].view("<f8")
        sizes = {**self.sizes, BOUNDS_DIMENSION: 2}
        for item in document["coordinates"]:
            variable = parse_variable(item, is_data=False)
            shape = [sizes[name] for name in variable.dimensions]
            own_values, values = values[: math.prod(shape)], values[math.prod(shape) :]
            own_values = own_values.astype(variable.dtype).reshape(shape)
            if LABELS_ATTRIBUTE in variable.attributes and variable.dimensions:
                own_values = select_labels(variable.attributes.pop(LABELS_ATTRIBUTE), own_values)
                variable = replace(variable, dtype=own_values.dtype)
            self._coordinates[variable] = own_values
        self._geometry: JsonObject = document.get("geometry", {})
        self.is_native = bool(self._geometry)
        self._geometry_bytes = values.tobytes()
        self._extract_grid_mapping()

    @functools.cached_property
    def coordinates(self) -> dict[ResultVariable, np.ndarray]:
        """Decodes those of a native grid on first use, since a stream of buffers needs none."""
        if not self.is_native:
            return self._coordinates
        geometry = Geometry(
            self._geometry_bytes,
            (self._geometry["row_offset"], self._geometry["column_offset"]),
            (self.shape[-2], self.shape[-1]),
        )
        variables = (parse_variable(item, is_data=False) for item in self._geometry["coordinates"])
        return self._coordinates | {
            variable: geometry.decode_coordinate(variable.name, variable.dtype)
            for variable in variables
        }

    def _extract_grid_mapping(self) -> None:
        """Adds the projection of a native grid, or else the sources' mapping, or else WGS 84."""
        stated = {
            key.removeprefix(GRID_MAPPING_PREFIX): self.attributes.pop(key)
            for key in list(self.attributes)
            if key.startswith(GRID_MAPPING_PREFIX)
        }
        attributes = (
            parse_attributes(self._geometry.get("grid_mapping", {}), np.dtype(float))
            or stated
            or parse_attributes(WGS84_MAPPING, np.dtype(float))
        )
        name = "crs"
        while any(variable.name == name for variable in self.variables):
            name += "_"
        self.grid_mapping = ResultVariable(name, np.dtype(np.int32), (), attributes, None)
        self._coordinates[self.grid_mapping] = np.zeros((), np.int32)
        # CF allows a grid mapping only with both coordinates; CDO crashes on that of a zonal mean.
        ranks = [len(item.dimensions) for item in self._coordinates if item.name in ("lat", "lon")]
        if self.is_native or (len(ranks) == 2 and ranks[0] == ranks[1]):
            for variable in self.variables:
                variable.attributes["grid_mapping"] = name

    def select_dimensions(self, values: Sequence[T]) -> tuple[T, ...]:
        """Of one value for each of the four axes, returns those of the dimensions."""
        return tuple(
            value for value, axis in zip(values, self.axes, strict=True) if axis.is_dimension
        )


def select_labels(labels_text: str, indices: ArrayLike) -> np.ndarray:
    labels = json.loads(labels_text)
    return np.array([labels[index] for index in np.asarray(indices, int)], str)


def parse_variable(item: JsonObject, is_data: bool) -> ResultVariable:
    dtype = np.dtype(item["dtype"])
    fill_value = math.nan if is_data and dtype.kind == "f" else item["fill_value"]
    attributes = parse_attributes(item["attributes"], dtype)
    return ResultVariable(item["name"], dtype, tuple(item["dimensions"]), attributes, fill_value)


def parse_attributes(attributes: JsonObject, variable_dtype: np.dtype[Any]) -> JsonObject:
    def parse_numbers(name: str, value: Any) -> Any:
        numbers = np.array(value, float)
        if name in VARIABLE_TYPED_ATTRIBUTES:
            return numbers.astype(variable_dtype)[()]
        is_int32 = np.all((np.trunc(numbers) == numbers) & (np.abs(numbers) < 2**31))
        return numbers.astype(np.int32 if is_int32 else float)[()]

    return {
        name: value if isinstance(value, str) else parse_numbers(name, value)
        for name, value in attributes.items()
    }
