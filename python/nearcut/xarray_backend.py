"""Opens "nearcut://DATASET" lazily in xarray. Each access runs queries for the indexed cells."""

import uuid
from collections.abc import Iterable
from typing import Any

import xarray as xr
from xarray.backends import BackendEntrypoint
from xarray.core import indexing

from nearcut.client import RESULT_AXES, Client, connect
from nearcut.dataset_reader import DatasetReader
from nearcut.description import ResultVariable
from nearcut.lazy_array import NearcutArray
from nearcut.xarray_result import decode_dataset

URL_PREFIX = "nearcut://"


class UniqueKeyVariable(xr.Variable):
    """A variable whose Dask keys no other opening of its URL has.

    xarray derives the keys from the arguments of `open_dataset` alone, and offers a backend no way
    to add the version or the cluster that it has resolved.
    """

    __slots__ = ()

    def chunk(self, *arguments: Any, **options: Any) -> Any:
        dask_options = options.get("from_array_kwargs") or {}
        if name := dask_options.get("name"):
            options["from_array_kwargs"] = dask_options | {"name": f"{name}-{uuid.uuid4().hex}"}
        return self.to_base_variable().chunk(*arguments, **options)


class NearcutBackend(BackendEntrypoint):
    description = "Open a dataset of a nearcut cluster lazily"
    open_dataset_parameters = (
        "filename_or_obj",
        "drop_variables",
        "mask_and_scale",
        "decode_times",
        "decode_timedelta",
        "decode_coords",
    )

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        return isinstance(filename_or_obj, str) and filename_or_obj.lower().startswith(URL_PREFIX)

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        client: Client | None = None,
        version: int | str | None = None,
        **decode_options: Any,
    ) -> xr.Dataset:
        """Pins `version`, or else the latest one. `client` defaults to `nearcut.connect()`."""
        if not self.guess_can_open(filename_or_obj):
            raise ValueError(f"{filename_or_obj!r} is not of the form '{URL_PREFIX}DATASET'")
        name = filename_or_obj[len(URL_PREFIX) :].rstrip("/")
        client = client or connect()
        reader = DatasetReader(client, name, version)
        descriptions = reader.describe_first_cell()
        description = descriptions[0]
        arrays: dict[ResultVariable, Any] = {}
        for coordinate, values in description.coordinates.items():
            is_scalar = description.sizes.keys().isdisjoint(coordinate.dimensions)
            arrays[coordinate] = (
                values if is_scalar else reader.get_coordinate_values(coordinate, values)
            )
        for variable in (item for part in descriptions for item in part.variables):
            arrays[variable] = indexing.LazilyIndexedArray(NearcutArray(reader, variable))
        origin = {
            key: value
            for key, value in description.attributes.items()
            if key.startswith("nearcut_dataset")
        }
        dataset = decode_dataset(
            arrays,
            reader.metadata["attributes"] | origin,
            drop_variables=drop_variables,
            **decode_options,
        )
        step_counts = tuple(reader.metadata["segment_step_counts"])
        chunk_sizes = {
            name: step_counts if RESULT_AXES.get(name, name) == "time" else size
            for name, size in reader.get_block_sizes("segment_shape").items()
        }
        for variable_name in list(dataset.variables.keys() - dataset.dims):
            decoded = dataset.variables[variable_name]
            encoding = dict(decoded.encoding)
            if variable_name in reader.metadata["variables"]:
                encoding["preferred_chunks"] = dict(chunk_sizes)
            # The public `data` would load the values.
            dataset[variable_name] = UniqueKeyVariable(
                decoded.dims, decoded._data, decoded.attrs, encoding
            )
        dataset.set_close(client.close)
        return dataset
