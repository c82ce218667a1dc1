"""Seeded datasets and forms of the main job for the benchmark `shapes`."""

import dataclasses
import datetime
import functools
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from bench.common import FIRST_DATE
from harness.cluster import JsonObject
from harness.source_files import write_source_file

SPACINGS = (0.01, 0.02, 0.05, 0.1, 0.25)
MIN_RATIO, MAX_RATIO = 0.5, 100
MIN_GLOBAL_DAY_COUNT = 3
PATTERN_SIZE = 2048
SST_PACKING = {"_FillValue": np.int16(-32768), "scale_factor": 0.01, "add_offset": 273.15}
BYTE_FILL = np.int8(-128)


@dataclasses.dataclass(frozen=True)
class Mask:
    kind: str
    expression: str
    # Takes a function that returns the decoded values of a variable.
    evaluate: Callable[[Callable[[str], np.ndarray]], np.ndarray]


MASKS = (
    Mask("level", "quality_level >= 4", lambda read: read("quality_level") >= 4),
    Mask("level", "quality_level == 5", lambda read: read("quality_level") == 5),
    Mask("bits", "l2p_flags & 70 == 0", lambda read: read("l2p_flags").astype(int) & 70 == 0),
    Mask(
        "bits",
        "quality_level >= 3 and l2p_flags & 4 == 0",
        lambda read: (read("quality_level") >= 3) & (read("l2p_flags").astype(int) & 4 == 0),
    ),
    Mask(
        "arithmetic",
        "quality_level >= 4 and sst - 273.15 > 2.005",
        lambda read: (read("quality_level") >= 4) & (read("sst") - 273.15 > 2.005),
    ),
    Mask(
        "arithmetic",
        "quality_level >= 3 and abs(sst - sses_bias - 290) < 12.005",
        lambda read: (
            (read("quality_level") >= 3) & (abs(read("sst") - read("sses_bias") - 290) < 12.005)
        ),
    ),
)


def make_pattern(generator: np.random.Generator, exponent: float) -> np.ndarray:
    """Returns periodic noise of unit variance whose amplitudes fall as frequency ** -exponent."""
    frequencies = np.hypot(np.fft.fftfreq(PATTERN_SIZE)[:, None], np.fft.rfftfreq(PATTERN_SIZE))
    amplitudes = np.maximum(frequencies, 1 / 256) ** -exponent
    pattern = np.fft.irfft2(amplitudes * np.exp(2j * np.pi * generator.random(amplitudes.shape)))
    return ((pattern - pattern.mean()) / pattern.std()).astype(np.float32)


@dataclasses.dataclass
class SourceDataset:
    """A daily series with the variables of a GHRSST L3 product."""

    name: str
    seed: int
    spacing: float
    is_global: bool
    is_packed: bool
    lat: np.ndarray
    lon: np.ndarray
    day_count: int

    @functools.cached_property
    def variables(self) -> dict[str, tuple[np.ndarray, JsonObject]]:
        """The stored values and attributes. About 35% of the cells have a level of 4 or 5."""
        generator = np.random.default_rng(self.seed)
        land, clouds, warmth = (make_pattern(generator, exponent) for exponent in (2.5, 1.7, 3))
        is_cloudy = clouds > 0.5
        celsius = 16 + 6 * warmth + generator.normal(0, 0.08, warmth.shape)
        sst_fill = np.array(SST_PACKING["_FillValue"] if self.is_packed else np.float32(np.nan))
        sst = (100 * celsius).astype("i2") if self.is_packed else (celsius + 273.15).astype("f4")
        levels = 5 - np.digitize(clouds, [-0.3, 0, 0.25, 0.5]).astype("i1")
        flags = (64 * (clouds > 0) + 4 * (celsius < 4)).astype("i2")
        biases = (4 * warmth + 6 * levels - 30).astype("i1")
        patterns_and_land_values: dict[str, tuple[np.ndarray, ArrayLike]] = {
            "sst": (np.where(is_cloudy, sst_fill, sst), sst_fill),
            "quality_level": (levels, BYTE_FILL),
            "l2p_flags": (flags, 2),
            "sses_bias": (np.where(is_cloudy, BYTE_FILL, biases), BYTE_FILL),
        }
        attributes: dict[str, JsonObject] = {
            "sst": {"units": "K", **(SST_PACKING if self.is_packed else {})},
            "quality_level": {"_FillValue": BYTE_FILL},
            "l2p_flags": {},
            "sses_bias": {"_FillValue": BYTE_FILL, "scale_factor": 0.02, "units": "K"},
        }
        is_land = self._cut_pattern(land > 0.55, (0, 0))
        offsets = generator.integers(0, PATTERN_SIZE, (self.day_count, 2))
        variables = {}
        for name, (pattern, land_value) in patterns_and_land_values.items():
            values = np.stack([self._cut_pattern(pattern, offset) for offset in offsets])
            np.copyto(values, land_value, where=is_land)
            variables[name] = (values, attributes[name])
        return variables

    def _cut_pattern(self, pattern: np.ndarray, offset: tuple[int, int]) -> np.ndarray:
        rows = pattern.take(offset[0] + np.arange(self.lat.size), axis=0, mode="wrap")
        repeated = np.tile(np.roll(rows, offset[1], axis=1), self.lon.size // PATTERN_SIZE + 1)
        return repeated[:, : self.lon.size]

    def write_file(self, path: Path) -> Path:
        days = np.arange(self.day_count) + 0.5
        return write_source_file(path, self.variables, self.lat, self.lon, days)


@dataclasses.dataclass
class Shape:
    """One form of the main job."""

    dataset: SourceDataset
    days: range
    lat: list[float] | None
    lon: list[float] | None
    mask: Mask
    subtracts_bias: bool
    resolution: float
    is_monthly: bool
    has_deviation: bool
    dtype: str

    def list_dates(self) -> list[datetime.date]:
        return [FIRST_DATE + datetime.timedelta(day) for day in self.days]

    def count_source_cells(self) -> int:
        cell_count = len(self.days)
        for centres, bounds in ((self.dataset.lat, self.lat), (self.dataset.lon, self.lon)):
            cell_count *= int(np.ptp(np.searchsorted(centres, bounds))) if bounds else centres.size
        return cell_count

    def make_query(self) -> JsonObject:
        dates = self.list_dates()
        box = {"time": [str(dates[0]), str(dates[-1])], "lat": self.lat, "lon": self.lon}
        derive = {"name": "derive", "variable": "sst", "expression": "sst - sses_bias"}
        statistics = ["mean", "count", *(["std"] if self.has_deviation else [])]
        return {
            "dataset": self.dataset.name,
            "variables": ["sst"],
            "box": {axis: bounds for axis, bounds in box.items() if bounds},
            "filters": [
                {"name": "mask", "keep": self.mask.expression},
                *([derive] if self.subtracts_bias else []),
                {"name": "regrid", "resolution": self.resolution},
                {"name": "reduce_time", "statistics": statistics}
                | ({"resample": "month"} if self.is_monthly else {}),
            ],
            "dtype": self.dtype,
        }

    def format_label(self) -> str:
        dataset = self.dataset
        words = [
            f"{dataset.spacing}{'global' if dataset.is_global else 'regional'}",
            "packed" if dataset.is_packed else "float32",
            f"{len(self.days)}d",
            f"ratio={self.resolution / dataset.spacing:.3g}",
            self.mask.kind,
            "bias" * self.subtracts_bias,
            "monthly" * self.is_monthly,
            "std" * self.has_deviation,
        ]
        return " ".join(filter(None, words))


def draw_dataset(generator: np.random.Generator, cell_count: float) -> SourceDataset:
    """A grid is global only if `cell_count` allows MIN_GLOBAL_DAY_COUNT days of it."""
    spacing = float(generator.choice(SPACINGS))
    global_row_count = round(180 / spacing)
    day_count = int(cell_count / (2 * global_row_count**2))
    is_global = day_count >= MIN_GLOBAL_DAY_COUNT and generator.random() < 0.6
    row_count, column_count = global_row_count, 2 * global_row_count
    if not is_global:
        plane_size = cell_count / generator.integers(60, 200)
        row_count = min(int(np.sqrt(plane_size / generator.uniform(1, 2))), row_count * 3 // 4)
        column_count = min(int(plane_size / row_count), column_count * 3 // 4)
        day_count = int(cell_count / row_count / column_count)
    centre_offset = generator.choice([0, 0.5])
    coordinate_type = generator.choice(["f4", "f8"])

    def draw_axis(count: int, global_count: int) -> np.ndarray:
        first_index = generator.integers(global_count - count + 1) - global_count // 2
        centres = (first_index + np.arange(count) + centre_offset) * spacing
        return centres.round(6).astype(coordinate_type)

    lat = draw_axis(row_count, global_row_count)
    lon = draw_axis(column_count, 2 * global_row_count)
    seed = int(generator.integers(2**31))
    name = f"shapes_{seed}_{int(cell_count)}"
    is_packed = generator.random() < 0.7
    return SourceDataset(name, seed, spacing, is_global, is_packed, lat, lon, day_count)


def draw_shape(generator: np.random.Generator, dataset: SourceDataset, ratio: float) -> Shape:
    def draw_bounds(centres: np.ndarray) -> list[float]:
        fractions = [generator.uniform(0, 0.15), generator.uniform(0.85, 1)]
        # The offset keeps a bound away from every cell centre.
        return [round(float(bound), 2) + 0.002 for bound in np.quantile(centres, fractions)]

    is_whole_grid = generator.random() < 0.25
    if ratio > 1.5 and generator.random() < 0.25:
        ratio = round(ratio)
    resolution = round(ratio * dataset.spacing, 3)
    if is_whole_grid and dataset.is_global:
        divisors = np.flatnonzero(360_000 % np.arange(1, 30_001) == 0) + 1
        resolution = float(divisors[np.abs(divisors - 1000 * resolution).argmin()] / 1000)
    skipped_days = generator.integers(dataset.day_count // 8 + 1, size=2)
    return Shape(
        dataset,
        days=range(skipped_days[0], dataset.day_count - skipped_days[1]),
        lat=None if is_whole_grid else draw_bounds(dataset.lat),
        lon=None if is_whole_grid else draw_bounds(dataset.lon),
        mask=MASKS[generator.integers(len(MASKS))],
        subtracts_bias=generator.random() < 0.3,
        resolution=resolution,
        is_monthly=dataset.day_count > 45 and generator.random() < 0.5,
        has_deviation=generator.random() < 0.5,
        dtype=str(generator.choice(["float32", "float64"])),
    )


def draw_shapes(seed: int, dataset_index: int, query_count: int, cell_count: float) -> list[Shape]:
    """Returns queries on one dataset, one from each equal part of the logarithmic ratio range."""
    generator = np.random.default_rng([seed, dataset_index])
    dataset = draw_dataset(generator, cell_count)
    positions = (np.arange(query_count) + generator.random(query_count)) / query_count
    ratios = MIN_RATIO * (MAX_RATIO / MIN_RATIO) ** positions
    return [draw_shape(generator, dataset, float(ratio)) for ratio in ratios]
