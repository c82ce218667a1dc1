"""The queries of the cold-archive benchmark. The workload is fixed: releases are compared on it."""

import itertools
import random

from bench.common import make_main_job
from bench.mixed_workload import MixedWorkload
from harness.cluster import JsonObject

LARGE_QUERY_COUNT = 40
SMALL_QUERIES_PER_SECOND = 1
POINT_SERIES_COUNT = 5


class ArchiveWorkload:
    def __init__(self, seed: int, day_count: int) -> None:
        self._seed = seed
        self._day_count = day_count

    def draw_overlapping_queries(self) -> list[JsonObject]:
        return MixedWorkload(self._seed, self._day_count).draw_large_queries(LARGE_QUERY_COUNT)

    def draw_regional_queries(self) -> list[JsonObject]:
        """Returns one box in each cell of a 5 x 8 grid, over at least half of the days."""
        generator = random.Random(f"regional {self._seed}")
        queries = []
        for south, west in itertools.product(range(-60, 60, 24), range(-180, 180, 45)):
            height, width = generator.randint(18, 24), generator.randint(24, 45)
            south += generator.randint(0, 24 - height)
            west += generator.randint(0, 45 - width)
            day_count = generator.randint(self._day_count // 2, self._day_count)
            queries.append(
                self._draw_query(
                    generator, day_count, (south, south + height), (west, west + width)
                )
            )
        return queries

    def draw_small_queries(self, query_count: int) -> list[JsonObject]:
        """Returns boxes of 7 to 92 days and 1 to 10 degrees on a side, at any longitude."""
        generator = random.Random(f"small {self._seed}")
        queries = []
        for _ in range(query_count):
            south, west = generator.randint(-70, 60), generator.randint(-180, 170)
            lat, lon = ((edge, edge + generator.randint(1, 10)) for edge in (south, west))
            day_count = min(generator.randint(7, 92), self._day_count)
            queries.append(self._draw_query(generator, day_count, lat, lon))
        return queries

    def draw_point_series(self, corners: list[tuple[int, int]]) -> list[JsonObject]:
        """Returns all days of the source cells north-east of some of `corners`."""
        generator = random.Random(f"points {self._seed}")
        return [
            {
                "dataset": "sst",
                "variables": ["sst"],
                "box": {"lat": [south, south + 0.1], "lon": [west, west + 0.1]},
                "filters": [{"name": "decode"}, {"name": "mask", "keep": "quality_level >= 4"}],
                "dtype": "float64",
            }
            for south, west in generator.sample(corners, POINT_SERIES_COUNT)
        ]

    def _draw_query(
        self, generator: random.Random, day_count: int, lat: tuple[int, int], lon: tuple[int, int]
    ) -> JsonObject:
        first_day = generator.randint(0, self._day_count - day_count)
        return make_main_job(
            range(first_day, first_day + day_count),
            lat,
            lon,
            min_quality=generator.choice([3, 4, 4, 5]),
            resolution=generator.choice([0.25, 0.5, 0.5, 1]),
        )
