"""The form of a study, and the synthetic datasets that both sides read."""

import dataclasses
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import dask.array
import numpy as np
import xarray as xr

import nearcut
from bench.common import CORE_COUNT, log_progress
from harness.cluster import Cluster

SST_PACKING: dict[str, Any] = {
    "scale_factor": 0.01,
    "add_offset": 273.15,
    "_FillValue": np.int16(-32768),
}
SST_DAY_COUNT = 3653
# The cells of a chunk of the peer: 16 MB when decoded.
PEER_CHUNK_CELL_COUNT = 2_000_000


@dataclasses.dataclass(frozen=True)
class Comparison:
    """The runner sets `cache` to false, and compares each variable of the peer's dataset."""

    query: nearcut.Query
    # Returns a lazy dataset whose variables have the names and the dimension order of the query's.
    build_peer: Callable[[], xr.Dataset]
    # Values may differ by 1e-11 of this or of their own largest magnitude, before their rounding.
    input_magnitude: float = 310


class StudyData:
    """Creates each dataset once. At `scale` 10, a dataset has ten times the cells of `scale` 1."""

    def __init__(
        self, cluster: Cluster, client: nearcut.Client, directory: Path, scale: float, seed: int
    ) -> None:
        self.cluster = cluster
        self.client = client
        self.scale = scale
        self.seed = seed
        self._directory = directory
        self._peer_paths: dict[tuple[str, str], Path] = {}

    def make_grid(self, resolution_at_scale_10: float) -> dict[str, np.ndarray]:
        """Returns the centres of a global grid."""
        row_count = 2 * round(90 / resolution_at_scale_10 * np.sqrt(self.scale / 10))
        centres = (np.arange(2 * row_count) + 0.5) * 180 / row_count
        return {"lat": centres[:row_count] - 90, "lon": centres - 180}

    def load_dataset(
        self, name: str, create_dataset: Callable[[], xr.Dataset], divided_axis: str = "time"
    ) -> xr.Dataset:
        """Ingests `create_dataset()` as `name` unless that is done, and returns the peer's copy.

        The values are as stored, with any packing in their attributes. The copy is uncompressed
        Zarr, whose chunks span all axes but `divided_axis`.
        """
        paths = [path for (other, _), path in self._peer_paths.items() if other == name]
        if (name, divided_axis) not in self._peer_paths:
            log_progress(f"Writing {name} in chunks along {divided_axis}")
            dataset = open_stored_values(paths[0]) if paths else create_dataset()
            path = self._directory / f"{name}-{divided_axis}.zarr"
            write_peer_store(dataset, path, divided_axis)
            self._peer_paths[name, divided_axis] = path
            if not paths:
                self.cluster.run("ingest", name, path, "--yes")
        return xr.open_zarr(self._peer_paths[name, divided_axis], consolidated=False)

    def save_dataset(self, name: str, query: nearcut.Query, divided_axis: str) -> xr.Dataset:
        """Keeps the result of `query` in the cluster as `name`, and returns the peer's copy."""
        if (name, divided_axis) not in self._peer_paths:
            log_progress(f"Saving {name}")
            query.save_dataset(name)
            path = self._peer_paths[name, divided_axis] = (
                self._directory / f"{name}-{divided_axis}.zarr"
            )
            result = self.client.dataset(name).select().to_xarray(progress=False)
            write_peer_store(result.drop_encoding(), path, divided_axis)
        return xr.open_zarr(self._peer_paths[name, divided_axis], consolidated=False)

    def load_sst(self, divided_axis: str = "time") -> xr.Dataset:
        """Loads `daily_sst`: ten years from 2011 of the packed `sst`, 1.9 GB at `scale` 10."""

        def create_dataset() -> xr.Dataset:
            time = xr.date_range("2011-01-01", periods=SST_DAY_COUNT)
            grid = self.make_grid(0.5)
            sst = 287 + 13 * np.cos(np.radians(2 * grid["lat"]))[:, None]
            sst = sst + self.make_waves(SST_DAY_COUNT, grid)
            stored = np.rint((sst - SST_PACKING["add_offset"]) / SST_PACKING["scale_factor"])
            stored = np.where(make_land_mask(grid), SST_PACKING["_FillValue"], stored)
            attributes = SST_PACKING | {"units": "K", "standard_name": "sea_surface_temperature"}
            return make_dataset(
                {"sst": (stored.astype(np.int16), attributes)}, {"time": time, **grid}
            )

        self.load_dataset("daily_sst", create_dataset)
        return self.load_dataset("daily_sst", create_dataset, divided_axis)

    def make_waves(self, step_count: int, grid: Mapping[str, np.ndarray]) -> dask.array.Array:
        """Returns an annual cycle, slow travelling waves and noise, each of the order of 1."""
        lat, lon = np.radians(grid["lat"])[:, None], np.radians(grid["lon"])

        def compute_block(steps: np.ndarray) -> np.ndarray:
            generator = np.random.default_rng([self.seed, steps.flat[0]])
            values = generator.normal(0, 0.1, (steps.size, lat.size, lon.size))
            values += 2 * np.sin(lat) * np.sin(steps * 2 * np.pi / 365.25)
            for period, wavenumber in ((47.3, 9), (211.7, 4), (1290.1, 2)):
                phases = steps * 2 * np.pi / period + self.seed
                values += 0.6 * np.cos(wavenumber * lat) * np.sin(wavenumber * lon + phases)
            return values

        steps = dask.array.arange(step_count, chunks=8)[:, None, None]
        return steps.map_blocks(
            compute_block, chunks=(steps.chunks[0], lat.size, lon.size), meta=np.empty((0, 0, 0))
        )

    def delete_datasets(self) -> None:
        for name in {name for name, _ in self._peer_paths}:
            self.cluster.run("dataset", "delete", name, "--purge", "--yes")


Study = Callable[[StudyData], Comparison]


def make_land_mask(grid: Mapping[str, np.ndarray]) -> np.ndarray:
    """Returns True for about three tenths of the cells."""
    lat, lon = np.radians(grid["lat"])[:, None], np.radians(grid["lon"])
    return np.sin(2 * lon + 4) * np.cos(3 * lat + 1) + 0.3 * np.sin(5 * lon + 7 * lat) > 0.3


def make_dataset(
    variables: Mapping[str, tuple[object, Mapping[str, object]]], axes: Mapping[str, object]
) -> xr.Dataset:
    """Each of `variables` has its values along all `axes`, and its attributes."""
    dataset = xr.Dataset(
        {name: (tuple(axes), *variable) for name, variable in variables.items()}, axes
    )
    dataset["lat"].attrs["units"] = "degrees_north"
    dataset["lon"].attrs["units"] = "degrees_east"
    return dataset


def open_stored_values(path: Path) -> xr.Dataset:
    return xr.open_zarr(path, mask_and_scale=False, consolidated=False).drop_encoding()


def write_peer_store(dataset: xr.Dataset, path: Path, divided_axis: str) -> None:
    cell_count = max(variable.size for variable in dataset.data_vars.values())
    chunk_count = max(CORE_COUNT, cell_count // PEER_CHUNK_CELL_COUNT)
    chunk_size = -(-dataset.sizes[divided_axis] // chunk_count)
    dataset.persist().chunk(dict.fromkeys(dataset.dims, -1) | {divided_axis: chunk_size}).to_zarr(
        path, encoding={name: {"compressors": None} for name in dataset}, consolidated=False
    )
