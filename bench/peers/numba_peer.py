"""One hand-fused, vectorized loop over raw Zarr chunks, in a warm process pool."""

import contextlib
import functools
import multiprocessing
from collections.abc import Iterator
from multiprocessing.synchronize import Barrier
from pathlib import Path

import numba
import numpy as np
from numcodecs import blosc

from bench.common import CORE_COUNT
from bench.peers.peer_input import FILL_VALUE, MIN_QUALITY, PeerInput, PeerRun

TASKS_PER_CORE = 8


@numba.njit(fastmath=True, error_model="numpy")
def accumulate_chunk(
    sst: np.ndarray,
    quality: np.ndarray,
    row_weights: np.ndarray,
    column_weights: np.ndarray,
    sums: np.ndarray,
) -> None:
    """Adds one day's regridded values to sums[0], and their counts to sums[1]."""
    width = sst.shape[1]
    ratio = width // sums.shape[2]
    values, weights = np.empty(width), np.empty(width)
    for y in range(sums.shape[1]):
        values[:] = 0
        weights[:] = 0
        for row in range(y * ratio, (y + 1) * ratio):
            sst_row, quality_row, row_weight = sst[row], quality[row], row_weights[row]
            for column in range(width):
                is_valid = (quality_row[column] >= MIN_QUALITY) & (sst_row[column] != FILL_VALUE)
                weight = row_weight if is_valid else 0.0
                values[column] += weight * sst_row[column]
                weights[column] += weight
        for x in range(sums.shape[2]):
            total = area = 0.0
            for offset in range(ratio):
                # An unsigned index needs no test for negative values.
                index = np.uint64(x * ratio + offset)
                total += column_weights[index] * values[index]
                area += column_weights[index] * weights[index]
            sums[0, y, x] += total / max(area, 1e-300)
            sums[1, y, x] += area > 0


def initialize_worker(barrier: Barrier) -> None:
    """Compiles the loop, so that no timed run does."""
    blosc.set_nthreads(1)
    cell = np.ones((1, 1))
    accumulate_chunk(
        cell.astype(np.int16), cell.astype(np.int8), cell[0], cell[0], np.zeros((2, 1, 1))
    )
    barrier.wait()


def reduce_band(
    path: Path,
    is_compressed: bool,
    chunk_row_count: int,
    ratio: int,
    column_weights: np.ndarray,
    task: tuple[int, np.ndarray, np.ndarray],
) -> np.ndarray:
    band_index, row_weights, days = task
    shape = (chunk_row_count, column_weights.size)
    sst, quality = np.empty(shape, np.int16), np.empty(shape, np.int8)
    sums = np.zeros((2, row_weights.size // ratio, column_weights.size // ratio))
    for day in days:
        for name, values in (("sst", sst), ("quality", quality)):
            with open(f"{path}/{name}/c/{day}/{band_index}/0", "rb", buffering=0) as file:
                if is_compressed:
                    blosc.decompress(file.readall(), values)
                else:
                    file.readinto(values.data)
        accumulate_chunk(sst, quality, row_weights, column_weights, sums)
    return sums


@contextlib.contextmanager
def prepare_numba(
    data: PeerInput, directory: Path, codec: str | None, target_row_count: int
) -> Iterator[PeerRun]:
    data.write_zarr(directory, (1, target_row_count), codec)
    row_weights, column_weights = data.compute_weights()
    row_count = target_row_count * data.cells_per_target
    bands = np.split(row_weights, range(row_count, row_weights.size, row_count))
    part_count = min(len(data.sst), -(-TASKS_PER_CORE * CORE_COUNT // len(bands)))
    day_ranges = np.array_split(np.arange(len(data.sst)), part_count)
    tasks = [(index, band, days) for days in day_ranges for index, band in enumerate(bands)]
    run_task = functools.partial(
        reduce_band, directory, codec is not None, row_count, data.cells_per_target, column_weights
    )

    def run_job() -> np.ndarray:
        sums = np.concatenate(pool.map(run_task, tasks, chunksize=1), axis=1)
        total, count = sums.reshape(2, part_count, -1, sums.shape[2]).sum(axis=1)
        return total / np.where(count > 0, count, np.nan) * data.scale + data.offset

    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(CORE_COUNT + 1)
    with context.Pool(CORE_COUNT, initialize_worker, (barrier,)) as pool:
        barrier.wait()
        yield run_job
