"""The jobs of the working-day benchmark. The workload is fixed: releases are compared on it."""

import dataclasses
import random
from collections import Counter
from collections.abc import Sequence
from typing import TypeVar

import numpy as np

from bench.common import make_main_job
from harness.cluster import JsonObject

T = TypeVar("T")

APPEND_COUNT = 4
MAX_REPEAT_FRACTION = 0.3
MAX_OVERLAP = 5
# The probabilities of a new question, of an exact repeat, and of a change to an earlier job.
JOB_KIND_WEIGHTS = {"new": 0.45, "repeat": 0.25, "refinement": 0.3}
# Each list is in the order of popularity. A region is (south, north, west, east).
REGIONS = [
    (0, 70, -80, 20),
    (-30, 30, -180, -70),
    (-90, 90, -180, 180),
    (-40, 30, 40, 120),
    (-70, -30, -180, 180),
    (10, 60, 110, 180),
    (-50, 0, -60, 20),
    (-60, 60, -180, 180),
    (-50, 0, 110, 180),
    (20, 70, -180, -110),
]
# The first and last day as fractions of the archive, which ends with the latest append.
PERIODS = [(0, 1), (0.5, 1), (0.82, 1), (0, 0.5), (0.25, 0.75), (0.64, 0.82), (0, 0.18)]
MIN_QUALITIES = [4, 5, 3]
RESOLUTIONS = [0.5, 1, 0.25, 2]
GROUPINGS = [None, "month", "year"]
STATISTICS = [(), ("std",), ("min", "max")]
# The brief's result has a 400th of its input. A job with a larger share gets a coarser grouping.
MIN_INPUT_RATIO = 100
MIN_INNER_DEGREES = 30


@dataclasses.dataclass(frozen=True)
class Job:
    region: tuple[int, int, int, int]
    days: range
    min_quality: int
    resolution: float
    grouping: str | None
    statistics: tuple[str, ...]

    def make_query(self) -> JsonObject:
        query = make_main_job(
            self.days, self.region[:2], self.region[2:], self.min_quality, self.resolution
        )
        query["filters"][-1]["statistics"] += self.statistics
        if self.grouping:
            query["filters"][-1]["resample"] = self.grouping
        return query

    def limit_result(self) -> "Job":
        input_bytes_per_day = 3 * (10 * self.resolution) ** 2
        result_bytes = 8 * (2 + len(self.statistics))
        for grouping, day_count in (("month", 30), ("year", 365)):
            if (
                self.grouping == grouping
                and day_count * input_bytes_per_day < MIN_INPUT_RATIO * result_bytes
            ):
                coarser = "year" if grouping == "month" else None
                return dataclasses.replace(self, grouping=coarser).limit_result()
        return self


def draw_zipf(generator: random.Random, values: Sequence[T]) -> T:
    return generator.choices(values, [1 / rank for rank in range(1, len(values) + 1)])[0]


def draw_days(generator: random.Random, day_count: int, latest_day_count: int) -> range:
    first, last = draw_zipf(generator, PERIODS)
    return range(int(first * day_count), latest_day_count if last == 1 else int(last * day_count))


def draw_inner_range(generator: random.Random, low: int, high: int) -> tuple[int, int]:
    """Returns even degrees, which are edges of every grid."""
    size = generator.randrange(max(MIN_INNER_DEGREES, (high - low) // 4 * 2), high - low + 1, 2)
    start = generator.randrange(low, high - size + 1, 2)
    return start, start + size


def refine_job(generator: random.Random, job: Job, day_count: int, latest_day_count: int) -> Job:
    change = generator.choice(["period", "grouping", "statistics", "box"])
    if change == "period":
        return dataclasses.replace(job, days=draw_days(generator, day_count, latest_day_count))
    if change == "grouping":
        return dataclasses.replace(job, grouping=generator.choice(GROUPINGS))
    if change == "statistics":
        return dataclasses.replace(job, statistics=generator.choice(STATISTICS))
    lat, lon = (draw_inner_range(generator, *edges) for edges in (job.region[:2], job.region[2:]))
    return dataclasses.replace(job, region=(*lat, *lon))


def compute_repeat_fraction(jobs: Sequence[Job]) -> float:
    return 1 - len(set(jobs)) / len(jobs)


def compute_overlap(jobs: Sequence[Job]) -> float:
    """Returns how often the jobs select each masked and regridded cell that any of them selects.

    Each cell counts with its source cells, so this is also the most that reuse can save.
    """
    day_edges = sorted({edge for job in jobs for edge in (job.days.start, job.days.stop)})
    counts: dict[tuple[int, float], np.ndarray] = {}
    for job, job_count in Counter(jobs).items():
        south, north, west, east = job.region
        chain = job.min_quality, job.resolution
        selection = counts.setdefault(chain, np.zeros((len(day_edges) - 1, 90, 180), np.int32))
        selection[
            day_edges.index(job.days.start) : day_edges.index(job.days.stop),
            (south + 90) // 2 : (north + 90) // 2,
            (west + 180) // 2 : (east + 180) // 2,
        ] += job_count
    day_counts = np.diff(day_edges)
    selected_count = sum(count.sum(axis=(1, 2)) @ day_counts for count in counts.values())
    distinct_count = sum((count > 0).sum(axis=(1, 2)) @ day_counts for count in counts.values())
    return float(selected_count / distinct_count)


def draw_working_day(seed: int, day_count: int, job_count: int) -> list[Job]:
    """Returns jobs in the order of their arrival. Appends divide them into equal parts."""
    generator = random.Random(f"working day {seed}")
    jobs: list[Job] = []
    while len(jobs) < job_count:
        latest_day_count = day_count + len(jobs) * (APPEND_COUNT + 1) // job_count
        (kind,) = generator.choices(list(JOB_KIND_WEIGHTS), list(JOB_KIND_WEIGHTS.values()))
        if kind == "new" or not jobs:
            job = Job(
                draw_zipf(generator, REGIONS),
                draw_days(generator, day_count, latest_day_count),
                draw_zipf(generator, MIN_QUALITIES),
                draw_zipf(generator, RESOLUTIONS),
                draw_zipf(generator, GROUPINGS),
                draw_zipf(generator, STATISTICS),
            )
        elif kind == "repeat":
            job = generator.choice(jobs)
        else:
            job = refine_job(generator, generator.choice(jobs), day_count, latest_day_count)
        candidates = [*jobs, job.limit_result()]
        if (
            compute_repeat_fraction(candidates) <= MAX_REPEAT_FRACTION
            and compute_overlap(candidates) <= MAX_OVERLAP
        ):
            jobs = candidates
    return jobs


def draw_unrelated_jobs(seed: int, day_count: int) -> list[Job]:
    """Returns jobs that cover the archive between 60 degrees south and north, and share no cell."""
    generator = random.Random(f"unrelated {seed}")
    jobs = [
        Job(
            (south, south + 40, west, west + 60),
            range(day_count * half // 2, day_count * (half + 1) // 2),
            draw_zipf(generator, MIN_QUALITIES),
            draw_zipf(generator, RESOLUTIONS),
            draw_zipf(generator, GROUPINGS),
            draw_zipf(generator, STATISTICS),
        ).limit_result()
        for south in range(-60, 60, 40)
        for west in range(-180, 180, 60)
        for half in range(2)
    ]
    generator.shuffle(jobs)
    return jobs
