"""A builder method per built-in filter. A parameter that is None has the server's default."""

import abc
from collections.abc import Sequence
from typing import Any, Literal, Self, TypedDict, Unpack

from numpy.typing import ArrayLike

from nearcut.query_values import flatten_names


class Placement(TypedDict, total=False):
    """The options that every filter accepts. Both are automatic by default."""

    placement: Literal["storage", "compute"]
    copies: int


class FilterMethods(abc.ABC):
    @abc.abstractmethod
    def filter(self, name: str, /, **parameters: Any) -> Self: ...

    def decode(self, **options: Unpack[Placement]) -> Self:
        """Applies CF packing, fill values and valid ranges. It is implied when omitted."""
        return self.filter("decode", **options)

    def mask(self, keep: str, **options: Unpack[Placement]) -> Self:
        """Keeps the cells where the expression `keep` is true."""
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
        grid: str | None = None,
        crop: bool | None = None,
        min_valid_fraction: float | None = None,
        **options: Unpack[Placement],
    ) -> Self:
        """Regrids to `resolution` degrees, or to the grid of the dataset named `grid`."""
        return self.filter(
            "regrid",
            method=method,
            resolution=resolution,
            grid=grid,
            crop=crop,
            min_valid_fraction=min_valid_fraction,
            **options,
        )

    def reduce_time(
        self,
        *statistics: str | Sequence[str],
        resample: Literal["day", "month", "season", "year"] | None = None,
        group_by: Literal["calendar_day", "month", "season"] | None = None,
        **parameters: Any,
    ) -> Self:
        """Replaces each variable by `<variable>_<statistic>`. The default statistic is the mean."""
        return self.filter(
            "reduce_time",
            statistics=flatten_names(statistics),
            resample=resample,
            group_by=group_by,
            **parameters,
        )
