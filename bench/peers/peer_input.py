"""The values that every peer stores in its own format."""

import dataclasses
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import zarr
from zarr.codecs import BloscCodec

from bench.common import CORE_COUNT
from harness.reference import Axis, compute_overlaps

RESOLUTION = 0.5
MIN_QUALITY = 4
FILL_VALUE = -32768

# Runs the main job once and returns the mean in kelvin.
PeerRun = Callable[[], np.ndarray]


@dataclasses.dataclass
class PeerInput:
    """Packed (time, lat, lon) arrays, on a grid whose cells each lie in one target cell."""

    sst: np.ndarray
    quality: np.ndarray
    scale: float
    offset: float
    lat: Axis
    lon: Axis

    @property
    def cells_per_target(self) -> int:
        return round(RESOLUTION / (self.lat.centres[1] - self.lat.centres[0]))

    def compute_weights(self) -> tuple[np.ndarray, np.ndarray]:
        """Returns the weight of each row and of each column in its target cell."""
        lat_overlaps, _ = compute_overlaps(self.lat, RESOLUTION, is_longitude=False)
        lon_overlaps, _ = compute_overlaps(self.lon, RESOLUTION, is_longitude=True)
        return lat_overlaps.sum(axis=0), lon_overlaps.sum(axis=0)

    def select_days(self, day_count: int) -> "PeerInput":
        return dataclasses.replace(self, sst=self.sst[:day_count], quality=self.quality[:day_count])

    def write_zarr(self, path: Path, chunk_shape: tuple[int, int], codec: str | None) -> None:
        """`chunk_shape` is in days and target rows; a chunk spans all longitudes."""
        group = zarr.open_group(path, mode="w")
        day_count, row_count = chunk_shape[0], chunk_shape[1] * self.cells_per_target
        configuration = {
            "cname": codec,
            "clevel": 5 if codec != "zstd" else 1,
            "shuffle": "shuffle",
        }
        for name, values in (("sst", self.sst), ("quality", self.quality)):
            array = group.create_array(
                name,
                shape=values.shape,
                dtype=values.dtype,
                chunks=(
                    min(day_count, len(values)),
                    min(row_count, values.shape[1]),
                    values.shape[2],
                ),
                compressors=BloscCodec.from_dict({"name": "blosc", "configuration": configuration})
                if codec
                else None,
                dimension_names=("time", "lat", "lon"),
                config={"write_empty_chunks": True},
            )
            ranges = [slice(day, day + day_count) for day in range(0, len(values), day_count)]
            with ThreadPoolExecutor(CORE_COUNT) as executor:
                list(executor.map(array.__setitem__, ranges, (values[days] for days in ranges)))
