"""xarray and Dask on Zarr. Values stay packed until the end, which is faster than CF decoding."""

import contextlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import dask
import numpy as np
import xarray as xr
from dask.distributed import Client

from bench.common import CORE_COUNT
from bench.peers.peer_input import FILL_VALUE, MIN_QUALITY, PeerInput, PeerRun


@contextlib.contextmanager
def prepare_dask(
    data: PeerInput, directory: Path, codec: str, chunk_shape: tuple[int, int], scheduler: str
) -> Iterator[PeerRun]:
    data.write_zarr(directory, chunk_shape, codec)
    row_weights, column_weights = data.compute_weights()

    def sum_blocks(values: Any) -> xr.DataArray:
        for dimension, weights in (("lat", row_weights), ("lon", column_weights)):
            weighted = values * xr.DataArray(weights, dims=dimension)
            values = weighted.coarsen({dimension: data.cells_per_target}).reduce(np.sum)
        return values

    def run_job() -> np.ndarray:
        dataset = xr.open_zarr(directory, mask_and_scale=False, consolidated=False)
        is_valid = (dataset.quality >= MIN_QUALITY) & (dataset.sst != FILL_VALUE)
        area = sum_blocks(is_valid)
        regridded = sum_blocks(dataset.sst * is_valid) / area.where(area > 0)
        return regridded.mean("time").values * data.scale + data.offset

    with (
        # Client sets MALLOC_TRIM_THRESHOLD_ in this process, which later peers would inherit.
        mock.patch.dict(os.environ),
        Client(
            n_workers=CORE_COUNT,
            threads_per_worker=1,
            dashboard_address=None,
            silence_logs=logging.CRITICAL,
        )
        if scheduler == "processes"
        else dask.config.set(scheduler="threads", num_workers=CORE_COUNT),
    ):
        yield run_job
