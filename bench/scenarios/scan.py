"""One main-job query over 5 GB in the page cache, through the command line.

The workload is fixed: later versions are compared with the `baseline` commit on it.
"""

import resource
import statistics

import nearcut
from bench.common import create_argument_parser, generate_dataset, make_main_job, print_figures
from bench.verification import MainJobReference
from harness.cluster import Cluster, start_cluster
from harness.reference import assert_values_match

DAY_COUNT = 256
RUN_COUNT = 10


def get_total_cpu_seconds(cluster: Cluster) -> float:
    clients = resource.getrusage(resource.RUSAGE_CHILDREN)
    return cluster.get_cpu_seconds() + clients.ru_utime + clients.ru_stime


def main() -> None:
    seed = create_argument_parser(__doc__).parse_args().seed
    query = make_main_job(range(DAY_COUNT))
    with start_cluster(storage_count=4, compute_count=3) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed)
        cluster.query(query)
        start_cpu_seconds = get_total_cpu_seconds(cluster)
        runs = [cluster.query_with_statistics(query) for _ in range(RUN_COUNT)]
        cpu_seconds = (get_total_cpu_seconds(cluster) - start_cpu_seconds) / RUN_COUNT
        reference = MainJobReference(nearcut.connect(cluster.config_path))

    for name, expected in reference.compute_answer(query).items():
        for result, _ in runs:
            assert_values_match(result[name].values, expected, reference.kelvin_by_code.max(), name)
    query_statistics = runs[0][1]
    gigabytes = query_statistics["selected_bytes"] / 1e9
    seconds = statistics.median(run[1]["elapsed_seconds"] for run in runs)
    print_figures(
        {
            "gigabytes_per_cpu_second": gigabytes / cpu_seconds,
            "gigabytes_per_second": gigabytes / seconds,
            "selected_gigabytes": gigabytes,
            "read_gigabytes": query_statistics["read_bytes"] / 1e9,
            "segment_count": query_statistics["segment_count"],
            "codec": "strips",
            "cache_state": "page cache",
        }
    )


if __name__ == "__main__":
    main()
