"""A builder method per built-in filter. A parameter that is None has the server's default."""

import abc
import json
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal, Protocol, Self, TypedDict, Unpack, runtime_checkable

import numpy as np
from numpy.typing import ArrayLike

from nearcut.errors import InvalidQueryError
from nearcut.query_values import Bounds, convert_bounds, flatten_names, pack_positions

GroupBy = Literal["calendar_day", "month", "season", "none"]


class Placement(TypedDict, total=False):
    """The options that every filter accepts. Both are automatic by default."""

    placement: Literal["storage", "compute"]
    copies: int


class TimeGrouping(Placement, total=False):
    resample: Literal["day", "month", "season", "year"] | None
    group_by: GroupBy | None
    weights: Literal["equal", "duration"]
    min_count: int
    min_valid_fraction: float


class HeatwaveDefinition(Placement, total=False):
    percentile: float
    window_days: int
    smoothing_days: int
    min_duration_days: int
    max_gap_days: int
    max_missing_days: int


@runtime_checkable
class DatasetReference(Protocol):
    """The part of `nearcut.Dataset` that identifies it."""

    name: str
    version: int | None


def get_grid_name(grid: str | DatasetReference | None) -> str | None:
    if grid is None or isinstance(grid, str):
        return grid
    if not isinstance(grid, DatasetReference):
        raise InvalidQueryError(
            f"grid has the type {type(grid).__module__}.{type(grid).__name__}; expected a dataset "
            "of the cluster or its name. Load another grid with `nearcut ingest` first"
        )
    if grid.version is not None:
        raise InvalidQueryError(f"{grid=} has a version, but regrid uses the latest one")
    return grid.name


def convert_baseline(baseline: Bounds) -> Any:
    return None if baseline is None else convert_bounds("time", baseline)


class FilterMethods(abc.ABC):
    @abc.abstractmethod
    def filter(self, name: str, /, **parameters: Any) -> Self: ...

    def decode(self, **options: Unpack[Placement]) -> Self:
        """Applies CF packing, fill values and valid ranges. It is implied when omitted."""
        return self.filter("decode", **options)

    def mask(self, keep: str, **options: Unpack[Placement]) -> Self:
        """Keeps the cells where the expression `keep` is true. Missing operands act as NaN."""
        return self.filter("mask", keep=keep, **options)

    def derive(
        self,
        variable: str,
        expression: str,
        *,
        units: str | None = None,
        long_name: str | None = None,
        output: bool | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `variable`. With `output=False`, only later filters see it."""
        return self.filter(
            "derive",
            variable=variable,
            expression=expression,
            units=units,
            long_name=long_name,
            output=output,
            **options,
        )

    def convert_units(
        self,
        units: str,
        *,
        variables: Sequence[str] | None = None,
        from_units: str | None = None,
        difference: bool | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Converts to `units`. With `difference=True`, no offset is applied."""
        parameters = {"from": from_units, "variables": variables, "difference": difference}
        return self.filter("convert_units", units=units, **parameters, **options)

    def gradient(
        self,
        *variables: str | Sequence[str],
        outputs: Literal["gradient", "input", "both"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_gradient`: the horizontal gradient's magnitude per kilometre."""
        return self.filter(
            "gradient", variables=flatten_names(variables), outputs=outputs, **options
        )

    def stride(
        self,
        *,
        time: int | None = None,
        level: int | None = None,
        lat: int | None = None,
        lon: int | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Keeps every n-th cell of each axis."""
        return self.filter("stride", time=time, level=level, lat=lat, lon=lon, **options)

    def levels(
        self,
        values: ArrayLike,
        *,
        method: Literal["exact", "nearest"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Keeps the levels with the coordinates `values`."""
        return self.filter("levels", values=values, method=method, **options)

    def regrid(
        self,
        resolution: float | None = None,
        *,
        method: Literal["conservative", "bilinear", "nearest"] | None = None,
        grid: str | DatasetReference | None = None,
        crop: bool | None = None,
        min_valid_fraction: float | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Regrids to `resolution` degrees, or to the grid of the latest version of `grid`."""
        return self.filter(
            "regrid",
            method=method,
            resolution=resolution,
            grid=get_grid_name(grid),
            crop=crop,
            min_valid_fraction=min_valid_fraction,
            **options,
        )

    def reduce_time(
        self, *statistics: str | Sequence[str], **options: Unpack[TimeGrouping]
    ) -> Self:
        """Replaces each variable by `<variable>_<statistic>`. The default statistic is the mean."""
        return self.filter("reduce_time", statistics=flatten_names(statistics), **options)

    def rolling_mean(
        self,
        window: int,
        *,
        center: bool | None = None,
        min_count: int | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Averages `window` time steps around each step, or up to it with `center=False`."""
        return self.filter(
            "rolling_mean", window=window, center=center, min_count=min_count, **options
        )

    def anomaly(
        self,
        group_by: GroupBy | None = None,
        *,
        baseline: Bounds = None,
        variables: Sequence[str] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_anomaly` against the climatology of `baseline`."""
        return self.filter(
            "anomaly",
            group_by=group_by,
            baseline=convert_baseline(baseline),
            variables=variables,
            **options,
        )

    def marine_heatwave(
        self,
        variable: str | None = None,
        *,
        baseline: Bounds = None,
        **options: Unpack[HeatwaveDefinition],
    ) -> Self:
        """Computes `<variable>_heatwave`: 1 on the days of a marine heatwave, 0 on others."""
        return self.filter(
            "marine_heatwave", variable=variable, baseline=convert_baseline(baseline), **options
        )

    def reduce_space(
        self,
        *statistics: str | Sequence[str],
        axes: str | Sequence[str] | None = None,
        weights: Literal["area", "equal"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Replaces each variable by `<variable>_<statistic>`, by default its area-weighted mean."""
        return self.filter(
            "reduce_space",
            statistics=flatten_names(statistics),
            axes=axes,
            weights=weights,
            **options,
        )

    def zonal_mean(self, **options: Unpack[Placement]) -> Self:
        """Computes `<variable>_mean` over longitude."""
        return self.reduce_space(axes="lon", **options)

    def meridional_mean(self, **options: Unpack[Placement]) -> Self:
        """Computes `<variable>_mean` over latitude, weighted by area."""
        return self.reduce_space(axes="lat", **options)

    def histogram(
        self,
        bins: int | ArrayLike,
        range: Sequence[float] | None = None,
        *,
        weights: Literal["equal", "area"] | None = None,
        per_time_step: bool | None = None,
        variables: Sequence[str] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_histogram`. `bins` is a number of bins in `range`, or the edges."""
        return self.filter(
            "histogram",
            **{"edges" if np.ndim(bins) else "bins": bins},
            range=range,
            weights=weights,
            per_time_step=per_time_step,
            variables=variables,
            **options,
        )

    def polygon(
        self,
        geometry: Any,
        *,
        long_edges: Literal["wrap", "straight"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Keeps the cells inside a GeoJSON mapping or file, or a Shapely or GeoPandas object."""
        if isinstance(geometry, str | os.PathLike):
            geometry = json.loads(Path(geometry).read_bytes())
        return self.filter("polygon", geometry=geometry, long_edges=long_edges, **options)

    def point(self, *, lat: float, lon: float, **options: Unpack[Placement]) -> Self:
        """Keeps the nearest cell."""
        return self.filter("point", lat=lat, lon=lon, **options)

    def points(self, *, lat: ArrayLike, lon: ArrayLike, **options: Unpack[Placement]) -> Self:
        """Keeps the cell nearest to each position, along the dimension `point`."""
        return self.filter("points", lat=pack_positions(lat), lon=pack_positions(lon), **options)

    def track(
        self,
        *,
        time: ArrayLike,
        lat: ArrayLike,
        lon: ArrayLike,
        tolerance_hours: float | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Keeps the value nearest to each time and position, along the dimension `point`."""
        return self.filter(
            "track",
            time=pack_positions(time),
            lat=pack_positions(lat),
            lon=pack_positions(lon),
            tolerance_hours=tolerance_hours,
            **options,
        )

    def difference(
        self, other: str, *, variable: str | None = None, **options: Unpack[Placement]
    ) -> Self:
        """Computes `<variable>_difference` by subtracting `other`, such as "DATASET:VARIABLE"."""
        return self.filter("difference", other=other, variable=variable, **options)

    def correlation(
        self, other: str, *, variable: str | None = None, **options: Unpack[TimeGrouping]
    ) -> Self:
        """Computes `<variable>_correlation` over time with `other`, such as "DATASET:VARIABLE"."""
        return self.filter("correlation", other=other, variable=variable, **options)
