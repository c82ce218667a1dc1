# Generated from src/filters/descriptors.toml by harness/filter_descriptors.py; do not edit.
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

    def decode(self, **options: Unpack[Placement]) -> Self:
        """Applies CF packing, fill values and valid ranges. It is implied when omitted."""
        parameters: dict[str, Any] = {}
        return self.filter("decode", **parameters, **options)

    def mask(self, keep: str, **options: Unpack[Placement]) -> Self:
        """Keeps the cells where the expression `keep` is true. Missing operands act as NaN.

        keep: An expression.
        """
        parameters: dict[str, Any] = {"keep": keep}
        return self.filter("mask", **parameters, **options)

    def regrid(
        self,
        resolution: float | None = None,
        *,
        method: Literal["conservative", "bilinear", "nearest"] | None = None,
        grid: str | DatasetReference | None = None,
        crop: bool | None = None,
        min_valid_fraction: float | None = None,
        period: Literal["hour", "day", "month", "season", "year", "all"] | None = None,
        count: bool | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Regrids to `resolution` degrees, or to the grid of the latest version of `grid`.

        resolution: The spacing of the target grid in degrees.
        method: How source cells are combined. Default: `conservative`.
        grid: Instead of `resolution`: the name of a dataset whose grid is the target.
        crop: With `grid`: keeps only the target cells whose centres lie within the selected cells
            and the box. Default: `false`.
        min_valid_fraction: The least weight of valid input in a target cell, within 1e-9 and the
            coordinates' rounding noise. Default: 0; 1 for `bilinear`.
        period: For a swath: the pixels of each such period in UTC become one time step. Default:
            `day`.
        count: For a swath: adds `<variable>_count`, the number of averaged pixels. Default:
            `false`.
        """
        parameters: dict[str, Any] = {
            "resolution": resolution,
            "method": method,
            "grid": get_grid_name(grid),
            "crop": crop,
            "min_valid_fraction": min_valid_fraction,
            "period": period,
            "count": count,
        }
        return self.filter("regrid", **parameters, **options)

    def reduce_time(
        self,
        *statistics: str | Sequence[str],
        resample: str | None = None,
        group_by: Literal["calendar_day", "month", "season", "none"] | None = None,
        weights: Literal["equal", "duration"] | None = None,
        min_count: int | None = None,
        min_valid_fraction: float | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Replaces each variable by `<variable>_<statistic>`, computed over time.

        statistics: `count`, `sum`, `mean`, `min`, `max`, `var`, `std`, `trend`, `trend_error`,
            `time_of_min`, `time_of_max`, `median`, or percentiles such as `p90`. Default:
            `["mean"]`.
        resample: One step per period; any other number of days is valid too.
        group_by: Instead of `resample`: the groups of a climatology. Default: `none`.
        weights: The weights of the time steps. Default: `equal`.
        min_count: The least number of valid values. Default: 1.
        min_valid_fraction: The least weight of the valid values, as a fraction of that of the
            group's time steps in the box, absent ones included. The tolerance is 1e-9. Default: 0.
        """
        parameters: dict[str, Any] = {
            "statistics": flatten_names(statistics),
            "resample": resample,
            "group_by": group_by,
            "weights": weights,
            "min_count": min_count,
            "min_valid_fraction": min_valid_fraction,
        }
        return self.filter("reduce_time", **parameters, **options)

    def reduce_space(
        self,
        *statistics: str | Sequence[str],
        axes: str | Sequence[str] | None = None,
        weights: Literal["area", "equal"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Replaces each variable by `<variable>_<statistic>`, by default its area-weighted mean.

        statistics: `count`, `sum`, `mean`, `min`, `max`, `var`, `std` or `area`. Default:
            `["mean"]`.
        axes: The axes to reduce: `"lon"` gives zonal statistics and `"lat"` meridional ones.
            Default: `["lat", "lon"]`.
        weights: A cell's area, or 1 per cell. Default: `area`.
        """
        parameters: dict[str, Any] = {
            "axes": axes,
            "statistics": flatten_names(statistics),
            "weights": weights,
        }
        return self.filter("reduce_space", **parameters, **options)

    def zonal_mean(self, **options: Unpack[Placement]) -> Self:
        """Computes `<variable>_mean` over longitude."""
        return self.reduce_space(axes="lon", **options)

    def meridional_mean(self, **options: Unpack[Placement]) -> Self:
        """Computes `<variable>_mean` over latitude, weighted by area."""
        return self.reduce_space(axes="lat", **options)

    def reduce_regions(
        self,
        geometry: Any,
        *statistics: str | Sequence[str],
        label: str | None = None,
        weights: Literal["area", "equal"] | None = None,
        long_edges: Literal["wrap", "straight"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Replaces each variable by `<variable>_<statistic>` of each feature, along `region`.

        geometry: A GeoJSON collection of at most 20,000 features, each of which is a region.
        statistics: `count`, `sum`, `mean`, `min`, `max`, `var`, `std` or `area`. Default:
            `["mean"]`.
        label: The property whose values name the regions. Default: numbers from 0.
        weights: A cell's area, or 1 per cell. Default: `area`.
        long_edges: Whether an edge of more than 180 degrees takes the short way or the long one.
        """
        parameters: dict[str, Any] = {
            "geometry": load_geometry(geometry),
            "label": label,
            "statistics": flatten_names(statistics),
            "weights": weights,
            "long_edges": long_edges,
        }
        return self.filter("reduce_regions", **parameters, **options)

    def reduce_levels(
        self,
        *statistics: str | Sequence[str],
        range: ArrayLike | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Replaces each variable by `<variable>_<statistic>`, weighted by the layers' thickness.

        statistics: `integral`, `mean`, `min`, `max`, `count` or `thickness`. Default: `["mean"]`.
        range: Two levels between which the statistics are taken; they may cut layers. Default: the
            selected layers, whole.
        """
        parameters: dict[str, Any] = {"statistics": flatten_names(statistics), "range": range}
        return self.filter("reduce_levels", **parameters, **options)

    def find_level(
        self,
        variable: str | None = None,
        *,
        threshold: float,
        reference_level: float | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_level`: the first level at which a threshold is reached.

        variable: The variable that is searched. Default: the only floating-point output.
        threshold: A value of the variable, or with `reference_level` a difference.
        reference_level: The level from whose value the difference is taken, and at which the search
            begins.
        """
        parameters: dict[str, Any] = {
            "variable": variable,
            "threshold": threshold,
            "reference_level": reference_level,
        }
        return self.filter("find_level", **parameters, **options)

    def anomaly(
        self,
        group_by: Literal["calendar_day", "month", "season", "none"] | None = None,
        *,
        baseline: Bounds | None = None,
        variables: str | Sequence[str] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_anomaly` against the climatology of `baseline`.

        group_by: The groups of the climatology; `none` is the whole baseline. Default: `month`.
        baseline: The period of the climatology. Default: the box.
        variables: The variables to which the filter applies.
        """
        parameters: dict[str, Any] = {
            "group_by": group_by,
            "baseline": convert_baseline(baseline),
            "variables": variables,
        }
        return self.filter("anomaly", **parameters, **options)

    def rolling_mean(
        self,
        window: int,
        *,
        center: bool | None = None,
        min_count: int | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Averages `window` time steps around each step, or up to it with `center=False`.

        window: The number of time steps, at most that of the box.
        center: With `false`, a window ends at its step. A centred window of even length has one
            more step before its own than after it, as in xarray. Default: `true`.
        min_count: The least number of valid values in a window. Default: `window`.
        """
        parameters: dict[str, Any] = {"window": window, "center": center, "min_count": min_count}
        return self.filter("rolling_mean", **parameters, **options)

    def rolling_sum(
        self,
        window: int,
        *,
        center: bool | None = None,
        min_count: int | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Adds `window` time steps around each step, or up to it with `center=False`.

        window: The number of time steps, at most that of the box.
        center: With `false`, a window ends at its step. A centred window of even length has one
            more step before its own than after it, as in xarray. Default: `true`.
        min_count: The least number of valid values in a window. Default: `window`.
        """
        parameters: dict[str, Any] = {"window": window, "center": center, "min_count": min_count}
        return self.filter("rolling_sum", **parameters, **options)

    def marine_heatwave(
        self,
        variable: str | None = None,
        *,
        outputs: str | Sequence[str] | None = None,
        percentile: float | None = None,
        window_days: int | None = None,
        smoothing_days: int | None = None,
        min_duration_days: int | None = None,
        max_gap_days: int | None = None,
        max_missing_days: int | None = None,
        threshold: str | None = None,
        climatology: str | None = None,
        baseline: Bounds | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_heatwave`: 1 on the days of a marine heatwave, 0 on others.

        variable: The temperature. Default: the only floating-point output.
        outputs: `flag`, `intensity`, `category`, `threshold` or `climatology`. Default: `["flag"]`.
        percentile: From 0 to 100. Default: 90.
        window_days: The calendar days whose values are pooled for a percentile; odd. Default: 11.
        smoothing_days: The calendar days over which percentiles are averaged; odd. Default: 31.
        min_duration_days: The shortest run that is a heatwave. Default: 5.
        max_gap_days: The longest gap that joins two heatwaves. Default: 2.
        max_missing_days: The most consecutive missing days, as under cloud, that do not end a run.
            Default: 20.
        threshold: Instead of `baseline`, `percentile` and their windows: a variable that holds the
            thresholds.
        climatology: With `threshold`: a variable that holds the climatology.
        baseline: The period of the climatology. Default: the box.
        """
        parameters: dict[str, Any] = {
            "variable": variable,
            "outputs": outputs,
            "percentile": percentile,
            "window_days": window_days,
            "smoothing_days": smoothing_days,
            "min_duration_days": min_duration_days,
            "max_gap_days": max_gap_days,
            "max_missing_days": max_missing_days,
            "threshold": threshold,
            "climatology": climatology,
            "baseline": convert_baseline(baseline),
        }
        return self.filter("marine_heatwave", **parameters, **options)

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
        """Computes `variable` from `expression`.

        variable: The name of the result: a letter, then letters, digits and underscores. An
            existing variable of this name is replaced.
        expression: An expression.
        units: An attribute of the result.
        long_name: An attribute of the result. Default: the expression.
        output: With `false`, only later filters see the variable. Default: `true`.
        """
        parameters: dict[str, Any] = {
            "variable": variable,
            "units": units,
            "expression": expression,
            "long_name": long_name,
            "output": output,
        }
        return self.filter("derive", **parameters, **options)

    def convert_units(
        self,
        units: str,
        *,
        difference: bool | None = None,
        variables: str | Sequence[str] | None = None,
        from_units: str | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Converts to `units`.

        units: The new units, in UDUNITS syntax, such as `degC` or `cm s-1`.
        difference: With `true`, the offset is not applied: 2 K becomes 2 degC. Default: the
            variable's scale.
        variables: The variables to convert.
        from_units: The present units. Default: the `units` attribute.
        """
        parameters: dict[str, Any] = {
            "units": units,
            "difference": difference,
            "variables": variables,
            "from": from_units,
        }
        return self.filter("convert_units", **parameters, **options)

    def gradient(
        self,
        *variables: str | Sequence[str],
        outputs: Literal["gradient", "components", "input", "both"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_gradient`: the horizontal gradient per kilometre, or its components.

        variables: The variables to differentiate.
        outputs: What the result holds; later filters always see the input too. Default: `gradient`.
        """
        parameters: dict[str, Any] = {"variables": flatten_names(variables), "outputs": outputs}
        return self.filter("gradient", **parameters, **options)

    def stride(
        self,
        *,
        time: int | None = None,
        level: int | None = None,
        lat: int | None = None,
        lon: int | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Keeps every n-th cell of each axis.

        time: The distance between kept time steps. Default: 1.
        level: The distance between kept levels. Default: 1.
        lat: The distance between kept rows. Default: 1.
        lon: The distance between kept columns. Default: 1.
        """
        parameters: dict[str, Any] = {"time": time, "level": level, "lat": lat, "lon": lon}
        return self.filter("stride", **parameters, **options)

    def levels(
        self,
        values: ArrayLike,
        *,
        method: Literal["exact", "nearest"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Keeps the levels with the coordinates `values`.

        values: The coordinates of the levels to keep.
        method: `exact` compares as float32 and refuses an absent level; `nearest` takes the closest
            one. Default: `exact`.
        """
        parameters: dict[str, Any] = {"values": values, "method": method}
        return self.filter("levels", **parameters, **options)

    def select_steps(self, indices: ArrayLike, **options: Unpack[Placement]) -> Self:
        """Keeps the time steps, months, seasons or calendar days with the `indices`.

        indices: The indices to keep, counted from 0 in the filter's input.
        """
        parameters: dict[str, Any] = {"indices": indices}
        return self.filter("select_steps", **parameters, **options)

    def histogram(
        self,
        bins: int | ArrayLike | None = None,
        range: ArrayLike | None = None,
        *,
        weights: Literal["equal", "area"] | None = None,
        per_time_step: bool | None = None,
        variables: str | Sequence[str] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_histogram`. `bins` is a number of bins in `range`, or the edges.

        bins: The number of equal bins, at most 4096.
        range: The outer edges of these bins.
        weights: `equal` counts cells; `area` adds their areas in km². Default: `equal`.
        per_time_step: With `true`, each time step has its own histogram. Default: `false`.
        variables: The variables to which the filter applies.
        """
        parameters: dict[str, Any] = {
            "bins": get_bin_count(bins),
            "range": range,
            "edges": get_bin_edges(bins),
            "weights": weights,
            "per_time_step": per_time_step,
            "variables": variables,
        }
        return self.filter("histogram", **parameters, **options)

    def polygon(
        self,
        geometry: Any,
        *,
        long_edges: Literal["wrap", "straight"] | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Keeps the cells inside a GeoJSON mapping or file, or a Shapely or GeoPandas object.

        geometry: A GeoJSON `Polygon` or `MultiPolygon`, or a `Feature` or collection of them.
        long_edges: Whether an edge of more than 180 degrees takes the short way or the long one.
        """
        parameters: dict[str, Any] = {"geometry": load_geometry(geometry), "long_edges": long_edges}
        return self.filter("polygon", **parameters, **options)

    def point(self, *, lat: float, lon: float, **options: Unpack[Placement]) -> Self:
        """Keeps the nearest cell.

        lat: The latitude.
        lon: The longitude.
        """
        parameters: dict[str, Any] = {"lat": lat, "lon": lon}
        return self.filter("point", **parameters, **options)

    def points(
        self,
        *,
        lat: ArrayLike,
        lon: ArrayLike,
        level: ArrayLike | None = None,
        method: Literal["nearest", "linear"] | None = None,
        window: int | None = None,
        statistics: str | Sequence[str] | None = None,
        allow_empty: bool | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Samples each position, along the dimension `point`.

        lat: The latitudes; see the limits.
        lon: The longitude of each.
        level: The level of each, or one for all. Default: all levels.
        method: The nearest cell, or interpolation along each axis. Default: `nearest`.
        window: The odd width in cells, up to 99, of a square around the nearest cell.
        statistics: Of the window: `count`, `sum`, `mean`, `min`, `max`, `var`, `std`, `median` or a
            percentile such as `p90`. Default: `mean`.
        allow_empty: Whether it is no error if no position matches. Default: `false`.
        """
        parameters: dict[str, Any] = {
            "lat": pack_positions(lat),
            "lon": pack_positions(lon),
            "level": pack_positions(level),
            "method": method,
            "window": window,
            "statistics": statistics,
            "allow_empty": allow_empty,
        }
        return self.filter("points", **parameters, **options)

    def track(
        self,
        *,
        time: ArrayLike,
        tolerance_hours: float | None = None,
        max_distance_km: float | None = None,
        lat: ArrayLike,
        lon: ArrayLike,
        level: ArrayLike | None = None,
        method: Literal["nearest", "linear"] | None = None,
        window: int | None = None,
        statistics: str | Sequence[str] | None = None,
        allow_empty: bool | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Samples each time and position, along the dimension `point`.

        time: The time of each position, in any order. A partial date means the start of its period.
        tolerance_hours: The largest distance to a matched step. Default: half the dataset's
            spacing; 6 for a swath.
        max_distance_km: For a swath: the largest distance to a matched pixel. Default: 25.
        lat: The latitudes; see the limits.
        lon: The longitude of each.
        level: The level of each, or one for all. Default: all levels.
        method: The nearest cell, or interpolation along each axis. Default: `nearest`.
        window: The odd width in cells, up to 99, of a square around the nearest cell.
        statistics: Of the window: `count`, `sum`, `mean`, `min`, `max`, `var`, `std`, `median` or a
            percentile such as `p90`. Default: `mean`.
        allow_empty: Whether it is no error if no position matches. Default: `false`.
        """
        parameters: dict[str, Any] = {
            "time": pack_positions(time),
            "tolerance_hours": tolerance_hours,
            "max_distance_km": max_distance_km,
            "lat": pack_positions(lat),
            "lon": pack_positions(lon),
            "level": pack_positions(level),
            "method": method,
            "window": window,
            "statistics": statistics,
            "allow_empty": allow_empty,
        }
        return self.filter("track", **parameters, **options)

    def difference(
        self, other: str, *, variable: str | None = None, **options: Unpack[Placement]
    ) -> Self:
        """Computes `<variable>_difference` by subtracting `other`.

        other: A variable of this dataset, or `DATASET:VARIABLE`.
        variable: The variable that is compared with `other`. Default: the only other floating-point
            output.
        """
        parameters: dict[str, Any] = {"other": other, "variable": variable}
        return self.filter("difference", **parameters, **options)

    def correlation(
        self,
        other: str,
        *,
        variable: str | None = None,
        lags: ArrayLike | None = None,
        resample: str | None = None,
        group_by: Literal["calendar_day", "month", "season", "none"] | None = None,
        weights: Literal["equal", "duration"] | None = None,
        min_count: int | None = None,
        min_valid_fraction: float | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Computes `<variable>_correlation` over time with `other`.

        other: A variable of this dataset, or `DATASET:VARIABLE`.
        variable: The variable that is compared with `other`. Default: the only other floating-point
            output.
        lags: At most 4096 lags in time steps. With lag k, `variable` at t + k is paired with
            `other` at t.
        resample: One step per period; any other number of days is valid too.
        group_by: Instead of `resample`: the groups of a climatology. Default: `none`.
        weights: The weights of the time steps. Default: `equal`.
        min_count: The least number of valid values. Default: 1.
        min_valid_fraction: The least weight of the valid values, as a fraction of that of the
            group's time steps in the box, absent ones included. The tolerance is 1e-9. Default: 0.
        """
        parameters: dict[str, Any] = {
            "other": other,
            "variable": variable,
            "lags": lags,
            "resample": resample,
            "group_by": group_by,
            "weights": weights,
            "min_count": min_count,
            "min_valid_fraction": min_valid_fraction,
        }
        return self.filter("correlation", **parameters, **options)

    def regression(
        self,
        other: str,
        *,
        variable: str | None = None,
        lags: ArrayLike | None = None,
        resample: str | None = None,
        group_by: Literal["calendar_day", "month", "season", "none"] | None = None,
        weights: Literal["equal", "duration"] | None = None,
        min_count: int | None = None,
        min_valid_fraction: float | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Fits a line over time: `<variable>_slope`, `_intercept`, `_slope_error` and `_count`.

        other: A variable of this dataset, or `DATASET:VARIABLE`.
        variable: The variable that is compared with `other`. Default: the only other floating-point
            output.
        lags: At most 4096 lags in time steps. With lag k, `variable` at t + k is paired with
            `other` at t.
        resample: One step per period; any other number of days is valid too.
        group_by: Instead of `resample`: the groups of a climatology. Default: `none`.
        weights: The weights of the time steps. Default: `equal`.
        min_count: The least number of valid values. Default: 1.
        min_valid_fraction: The least weight of the valid values, as a fraction of that of the
            group's time steps in the box, absent ones included. The tolerance is 1e-9. Default: 0.
        """
        parameters: dict[str, Any] = {
            "other": other,
            "variable": variable,
            "lags": lags,
            "resample": resample,
            "group_by": group_by,
            "weights": weights,
            "min_count": min_count,
            "min_valid_fraction": min_valid_fraction,
        }
        return self.filter("regression", **parameters, **options)
