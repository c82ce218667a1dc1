"""A query and the ways to run it."""

import contextlib
import copy
import datetime
import json
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from numpy.typing import DTypeLike

from nearcut.config import PathLike
from nearcut.connection import Connection
from nearcut.cursor import parse_cursor
from nearcut.description import BOUNDS_DIMENSION
from nearcut.display import Explanation, render_section
from nearcut.errors import JsonObject
from nearcut.filter_function import FilterFunction, define_filter
from nearcut.filter_methods import FilterMethods
from nearcut.job import Job, submit_job
from nearcut.named_inputs import convert_input
from nearcut.output import OutputWriter, write_output
from nearcut.position_batches import BatchedResult, divide_query
from nearcut.progress import ProgressOption, open_progress_callback
from nearcut.query_values import convert_to_json, omit_absent_values
from nearcut.stream import ProgressCallback, QueryRun, ResultStream

# The libraries of the output formats take up to a second to import, so each is imported on use.
if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

    from nearcut.client import Dataset


class Query(FilterMethods):
    """An immutable query. Each filter method returns a new one.

    The `progress` argument of a method is True or False to show or hide a progress bar, None to
    show one in terminals and notebooks, or a function that receives each `Progress`.
    `connections` is the number of connections that receive the result. By default, a large result
    gets more while they raise the rate.
    """

    def __init__(self, connection: Connection, document: Mapping[str, Any]) -> None:
        self._connection = connection
        self._document: JsonObject = convert_to_json(dict(document))

    def filter(self, name: str, /, **parameters: Any) -> Self:
        """Appends a built-in or registered filter. A parameter that is None is omitted."""
        filters = [
            *(self._document.get("filters") or []),
            omit_absent_values(name=name, **parameters),
        ]
        return type(self)(self._connection, self._document | {"filters": filters})

    def apply(
        self,
        function: Callable[..., Any],
        /,
        *,
        variables: Sequence[str] | None = None,
        resample: str | None = None,
        **parameters: Any,
    ) -> Self:
        """Appends a Python function as a filter; see `nearcut.define_filter`. This compiles it.

        variables: Its inputs, in order. Default: the variables with the names of its arguments.
        resample: Calls a function along time once per period, as in `reduce_time`.
        parameters: Numbers for the function's parameters, `placement` and `copies`.
        """
        defined = function if isinstance(function, FilterFunction) else define_filter(function)
        members = defined.describe_call(parameters)
        return self.filter("apply", variables=variables, resample=resample, **members)

    def with_inputs(self, **inputs: Any) -> Self:
        """Adds named inputs, whose variables filters mention as "NAME:VARIABLE".

        Each is a query, a dataset, or a series: a pandas Series or an xarray DataArray of one
        dimension, whose variable is called "values".
        """
        converted = {name: convert_input(name, value) for name, value in inputs.items()}
        merged = (self._document.get("inputs") or {}) | converted
        return type(self)(self._connection, self._document | {"inputs": merged})

    def astype(self, dtype: DTypeLike) -> Self:
        """Sets the type of the floating-point outputs: float32 or float64."""
        return type(self)(self._connection, self._document | {"dtype": np.dtype(dtype).name})

    def cache(self, enabled: bool) -> Self:
        """With False, the query reuses no work of other jobs and leaves none for them."""
        return type(self)(self._connection, self._document | {"cache": enabled})

    def to_dict(self) -> JsonObject:
        """Returns the JSON form, which `nearcut query` accepts as a file."""
        return copy.deepcopy(self._document)

    def explain(self) -> Explanation:
        """Validates and plans the query without running it."""
        return Explanation(
            self._connection.request_json("POST", "/v1/explain", {"query": self._document})
        )

    def stream(
        self,
        cursor: str | None = None,
        progress: ProgressCallback | None = None,
        *,
        connections: int | None = None,
    ) -> ResultStream:
        """Returns an iterator that yields each buffer after `cursor` exactly once."""
        run = QueryRun(
            self._connection,
            self._document,
            None if cursor is None else parse_cursor(cursor),
            connections,
        )
        return ResultStream(run, progress)

    def to_xarray(
        self,
        progress: ProgressOption = None,
        *,
        connections: int | None = None,
        **decode_options: Any,
    ) -> "xr.Dataset":
        """Returns the result in memory. `decode_options` are those of `xarray.decode_cf`."""
        from nearcut.xarray_result import load_result

        with self._open_stream(progress, connections) as stream:
            return load_result(stream, **decode_options)

    def to_dataframe(
        self, progress: ProgressOption = None, *, connections: int | None = None
    ) -> "pd.DataFrame":
        """Returns the result in memory with one row per cell, without the cell bounds."""
        result = self.to_xarray(progress, connections=connections)
        grid_names = [
            name
            for name, values in result.data_vars.items()
            if values.attrs.keys() & {"grid_mapping_name", "crs_wkt", "spatial_ref"}
            or (name == "cell_area" and values.attrs.get("standard_name") == "cell_area")
        ]
        result = result.drop_vars(grid_names)
        result = result.drop_dims([BOUNDS_DIMENSION, "vertices"], errors="ignore")
        if not result.sizes:
            result = result.expand_dims("index")
        return result.to_dataframe(dim_order=next(iter(result.values())).dims)

    def to_netcdf(
        self,
        path: PathLike,
        progress: ProgressOption = None,
        *,
        compress: bool = False,
        connections: int | None = None,
    ) -> JsonObject:
        """Streams the result to a NetCDF-4 file, and returns the query's statistics."""
        from nearcut.netcdf_writer import CompressedNetcdfWriter, NetcdfWriter

        return self._write_output(
            path, CompressedNetcdfWriter if compress else NetcdfWriter, progress, connections
        )

    def to_zarr(
        self,
        path: PathLike,
        progress: ProgressOption = None,
        *,
        compress: bool = False,
        connections: int | None = None,
    ) -> JsonObject:
        """Streams the result to a Zarr store, and returns the query's statistics."""
        from nearcut.zarr_writer import CompressedZarrWriter, ZarrWriter

        return self._write_output(
            path, CompressedZarrWriter if compress else ZarrWriter, progress, connections
        )

    def submit_job(
        self,
        *,
        save_as: str | None = None,
        replace: bool = False,
        expires: datetime.timedelta | None = None,
        connections: int | None = None,
    ) -> Job:
        """Starts the query as a job that needs no client, and returns once that is durable.

        The result is kept for 7 days. With `save_as` it becomes a dataset, as in `save_dataset`.
        """
        return submit_job(
            self._connection,
            self._document,
            save_as=save_as,
            replace=replace,
            lifetime_seconds=None if expires is None else math.ceil(expires.total_seconds()),
            connections=connections,
        )

    def save_dataset(
        self,
        name: str,
        progress: ProgressOption = None,
        *,
        replace: bool = False,
        expires: datetime.timedelta | None = None,
        connections: int | None = None,
    ) -> "Dataset":
        """Saves the result in the cluster, and returns the dataset. An interrupt cancels the job.

        For a user without the role `ingest`, its name gets the prefix "USER.". `replace` permits
        the name of a saved dataset, and the dataset is deleted after the time `expires`.
        """
        from nearcut.client import Dataset

        job = self.submit_job(
            save_as=name, replace=replace, expires=expires, connections=connections
        )
        try:
            status = job.wait_until_finished(progress)
        except KeyboardInterrupt:
            job.cancel()
            raise
        return Dataset(self._connection, status["saved_as"], None)

    def __repr__(self) -> str:
        return f"nearcut.Query({json.dumps(self._document)})"

    def _repr_html_(self) -> str:
        return render_section("nearcut query", self._document)

    @contextlib.contextmanager
    def _open_stream(
        self, progress: ProgressOption, connections: int | None
    ) -> Iterator[ResultStream | BatchedResult]:
        def open_batch(document: JsonObject) -> ResultStream:
            return Query(self._connection, document).stream(connections=connections)

        with open_progress_callback(progress) as callback:
            if batched_result := divide_query(self._document, open_batch, callback):
                yield batched_result
            else:
                with self.stream(progress=callback, connections=connections) as stream:
                    yield stream

    def _write_output(
        self,
        path: PathLike,
        writer_type: type[OutputWriter],
        progress: ProgressOption,
        connections: int | None,
    ) -> JsonObject:
        with self._open_stream(progress, connections) as stream:
            write_output(stream, path, writer_type)
        assert stream.statistics is not None
        return stream.statistics
