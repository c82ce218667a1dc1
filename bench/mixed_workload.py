"""The queries of the main figure.

The workload is fixed: later versions are compared with the `baseline` commit on it.
"""

import math
import random

from bench.common import BYTES_PER_DAY, make_main_job
from harness.cluster import JsonObject

REGION_COUNT = 16
MIN_LARGE_FRACTION = 0.02
PARETO_EXPONENT = 1.1
SMALL_QUERIES_PER_SECOND = 20


class MixedWorkload:
    """Main jobs on a 0.1-degree dataset, around regions whose popularity follows Zipf's law."""

    def __init__(self, seed: int, day_count: int) -> None:
        self._random = random.Random(seed)
        self._day_count = day_count
        self._regions = [
            (self._random.uniform(-60, 60), self._random.uniform(-180, 180))
            for _ in range(REGION_COUNT)
        ]

    def draw_large_queries(self, query_count: int) -> list[JsonObject]:
        """Sizes are the quantiles of a Pareto distribution, from 2% to all of the dataset."""
        quantiles = [(index + 0.5) / query_count for index in range(query_count)]
        dataset_bytes = self._day_count * BYTES_PER_DAY
        return [
            self.draw_query_of_size(
                dataset_bytes * MIN_LARGE_FRACTION * quantile ** (-1 / PARETO_EXPONENT)
            )
            for quantile in quantiles
        ]

    def draw_query_of_size(self, selected_bytes: float) -> JsonObject:
        """Returns a query of at least `selected_bytes`, or of the whole dataset."""
        fraction = min(1, selected_bytes / (self._day_count * BYTES_PER_DAY))
        time_fraction = fraction ** self._random.uniform(0, 0.4)
        side_fraction = math.sqrt(fraction / time_fraction)
        return self._draw_query(
            math.ceil(self._day_count * time_fraction),
            math.ceil(180 * side_fraction),
            math.ceil(360 * side_fraction),
        )

    def draw_small_arrivals(
        self, start_time: float, end_time: float
    ) -> list[tuple[float, JsonObject]]:
        """Returns Poisson arrivals of queries of up to a month and 10 x 10 degrees."""
        arrivals = []
        while (
            start_time := start_time + self._random.expovariate(SMALL_QUERIES_PER_SECOND)
        ) < end_time:
            sizes = [self._random.randint(1, limit) for limit in (31, 10, 10)]
            arrivals.append((start_time, self._draw_query(*sizes)))
        return arrivals

    def _draw_query(self, day_count: int, height: int, width: int) -> JsonObject:
        weights = [1 / rank**1.2 for rank in range(1, REGION_COUNT + 1)]
        ((lat, lon),) = self._random.choices(self._regions, weights)
        south = min(max(round(self._random.gauss(lat, 5) - height / 2), -90), 90 - height)
        west = round(self._random.gauss(lon, 5) - width / 2)
        first_day = self._random.randint(0, self._day_count - day_count)
        return make_main_job(
            range(first_day, first_day + day_count),
            (south, south + height),
            (west, west + width),
            min_quality=self._random.choice([3, 4, 4, 5]),
            resolution=self._random.choice([0.25, 0.5, 0.5, 1, 2]),
        )
