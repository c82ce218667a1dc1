"""40 different main jobs on 10 to 50% of one dataset: all at once, against one after another."""

import math
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import nearcut
from bench.common import create_argument_parser, generate_dataset, make_main_job, print_figures
from bench.load import Outcome, get_answers, run_query
from bench.verification import MainJobReference
from harness.cluster import JsonObject, start_cluster

QUERY_COUNT = 40
ROUND_COUNT = 3
MEMORY_MEBIBYTES = 512


def draw_query(generator: random.Random, dataset_day_count: int) -> JsonObject:
    fraction = generator.uniform(0.1, 0.49)
    day_count = math.ceil(dataset_day_count * fraction ** generator.uniform(0, 0.5))
    side_fraction = math.sqrt(fraction * dataset_day_count / day_count)
    height, width = math.ceil(180 * side_fraction), math.ceil(360 * side_fraction)
    first_day = generator.randint(0, dataset_day_count - day_count)
    south, west = generator.randint(-90, 90 - height), generator.randint(-180, 179)
    return make_main_job(
        range(first_day, first_day + day_count),
        (south, south + height),
        (west, west + width),
        min_quality=generator.choice([3, 4, 5]),
        resolution=generator.choice([0.25, 0.5, 1, 2]),
    )


def sum_statistic(outcomes: list[Outcome], name: str) -> int:
    return sum(outcome.statistics[name] for outcome in outcomes)


def run_queries(
    client: nearcut.Client, queries: list[JsonObject], concurrency: int
) -> tuple[list[Outcome], float]:
    """Returns the outcomes and their GB/s."""
    start_time = time.monotonic()
    with ThreadPoolExecutor(concurrency) as executor:
        outcomes = list(executor.map(partial(run_query, client), queries))
    seconds = time.monotonic() - start_time
    return outcomes, sum_statistic(outcomes, "selected_bytes") / 1e9 / seconds


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=512, help="each day has 19.4 MB")
    options = parser.parse_args()
    generator = random.Random(options.seed)
    queries = [draw_query(generator, options.days) for _ in range(QUERY_COUNT)]
    outcomes, rounds = [], []
    with start_cluster(
        storage_count=4, compute_count=3, memory=f"{MEMORY_MEBIBYTES}MiB"
    ) as cluster:
        generate_dataset(cluster, options.days, options.seed)
        client = nearcut.connect(cluster.config_path)
        for _ in range(ROUND_COUNT):
            single, single_rate = run_queries(client, queries, 1)
            shared, shared_rate = run_queries(client, queries, QUERY_COUNT)
            outcomes += single + shared
            rounds.append(
                {
                    "decompressed_fraction": sum_statistic(shared, "decompressed_bytes")
                    / sum_statistic(single, "decompressed_bytes"),
                    "throughput_over_single": shared_rate / single_rate,
                    "gigabytes_per_second": shared_rate,
                }
            )
        peak_memory_bytes = max(cluster.get_peak_memory().values())
        MainJobReference(client).verify_digests(get_answers(outcomes))
    values = {name: [figures[name] for figures in rounds] for name in rounds[0]}
    print_figures(
        {name: statistics.median(values[name]) for name in values}
        | {
            "peak_memory_over_budget": peak_memory_bytes / (MEMORY_MEBIBYTES * 2**20),
            "rounds": values,
        }
    )


if __name__ == "__main__":
    main()
