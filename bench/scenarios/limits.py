"""A scan from the disk, plain subsets of 10 GB, and queries of one chunk on an idle cluster."""

import json
import random
import statistics
from pathlib import Path

import netCDF4
import numpy as np

import nearcut
from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    make_main_job,
    measure_seconds,
    print_figures,
)
from bench.hardware import measure_disk_read_rate, measure_disk_write_rate
from bench.load import get_answers, run_query
from bench.verification import MISSING_CODE, MainJobReference, select_cells
from harness.cluster import Cluster, JsonObject, start_cluster

ROUND_COUNT = 3
SMALL_QUERY_COUNT = 200
SUBSET_BOXES: dict[str, JsonObject] = {
    "subset": {"lat": [-90, 90], "lon": [-180, 180]},
    # Each edge lies inside a segment and inside a chunk.
    "unaligned_subset": {"lat": [-88.3, 88.9], "lon": [-176.3, 178.1]},
}


def measure_cold_scan(cluster: Cluster, reference: MainJobReference, day_count: int) -> JsonObject:
    client = nearcut.connect(cluster.config_path)
    paths = list_shard_files(cluster)
    outcomes, disk_rates, scan_rates, cpu_utilizations = [], [], [], []
    for _ in range(ROUND_COUNT):
        evict_page_cache(paths)
        disk_rates.append(measure_disk_read_rate(paths))
        start_cpu_seconds = cluster.get_cpu_seconds()
        outcome = run_query(client, make_main_job(range(day_count)))
        cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds
        outcomes.append(outcome)
        scan_rates.append(outcome.statistics["read_bytes"] / 1e9 / outcome.latency_seconds)
        cpu_utilizations.append(cpu_seconds / outcome.latency_seconds / CORE_COUNT)
    reference.verify_digests(get_answers(outcomes))
    return {
        "cold_fraction_of_disk": statistics.median(scan_rates) / statistics.median(disk_rates),
        "cold_cpu_utilization": statistics.median(cpu_utilizations),
        "cold_stored_gigabytes_per_second": scan_rates,
        "disk_read_gigabytes_per_second": disk_rates,
    }


def select_codes(reference: MainJobReference, box: JsonObject) -> np.ndarray:
    spacing = 180 / reference.codes.shape[1]
    rows, _ = select_cells(-90, spacing, box["lat"])
    columns, _ = select_cells(-180, spacing, box["lon"])
    return reference.codes[:, rows[0] : rows[-1] + 1, columns[0] : columns[-1] + 1]


def verify_subset(path: Path, reference: MainJobReference, selected_codes: np.ndarray) -> None:
    expected_by_code = reference.kelvin_by_code.astype(np.float32)
    expected_by_code[MISSING_CODE] = np.nan
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        for day, codes in enumerate(selected_codes):
            assert file["sst"][day].tobytes() == expected_by_code[codes].tobytes(), (
                f"day {day} differs"
            )


def measure_subset(cluster: Cluster, reference: MainJobReference, box: JsonObject) -> JsonObject:
    query = {"dataset": "sst", "variables": ["sst"], "box": box, "dtype": "float32"}
    query_path, output_path, memory_path = (
        cluster.directory / name for name in ("query.json", "subset.nc", "memory.txt")
    )
    query_path.write_text(json.dumps(query))
    selected_codes = select_codes(reference, box)
    gigabytes = selected_codes.size * np.dtype(np.float32).itemsize / 1e9

    def write_subset() -> None:
        cluster.command_prefix = ["/usr/bin/time", "--format=%M", f"--output={memory_path}"]
        cluster.run("query", query_path, "-o", output_path)
        cluster.command_prefix = []

    def count_buffers() -> int:
        # The client verifies the checksum of each frame and the manifest.
        return sum(1 for _ in nearcut.connect(cluster.config_path).query(query).stream())

    file_rates, stream_rates, peak_mebibytes = [], [], []
    for _ in range(ROUND_COUNT):
        file_rates.append(gigabytes / measure_seconds(write_subset))
        peak_mebibytes.append(int(memory_path.read_text()) / 1024)
        verify_subset(output_path, reference, selected_codes)
        output_path.unlink()
        stream_rates.append(gigabytes / measure_seconds(count_buffers))
    return {
        "gigabytes_per_second": statistics.median(file_rates),
        "client_peak_mebibytes": max(peak_mebibytes),
        "stream_gigabytes_per_second": statistics.median(stream_rates),
        "gigabytes": gigabytes,
        "rounds": {"file": file_rates, "stream": stream_rates},
    }


def measure_small_queries(
    cluster: Cluster, reference: MainJobReference, day_count: int, seed: int
) -> JsonObject:
    client = nearcut.connect(cluster.config_path)
    generator = random.Random(seed)
    outcomes = []
    for _ in range(SMALL_QUERY_COUNT):
        day = generator.randrange(day_count)
        south, west = generator.randrange(-90, 90, 10), generator.randrange(-180, 180, 30)
        query = make_main_job(range(day, day + 1), (south, south + 10), (west, west + 30))
        outcomes.append(run_query(client, query))
    reference.verify_digests(get_answers(outcomes))
    milliseconds = [1000 * outcome.latency_seconds for outcome in outcomes]
    return {f"small_p{rank}_ms": np.percentile(milliseconds, rank) for rank in (50, 99)}


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=386, help="each day adds 25.9 MB to the subset")
    options = parser.parse_args()
    with start_cluster(storage_count=4, compute_count=3) as cluster:
        generate_dataset(cluster, options.days, options.seed)
        reference = MainJobReference(nearcut.connect(cluster.config_path))
        figures = measure_small_queries(cluster, reference, options.days, options.seed)
        for name, box in SUBSET_BOXES.items():
            subset_figures = measure_subset(cluster, reference, box)
            figures |= {f"{name}_{key}": value for key, value in subset_figures.items()}
        figures["disk_write_gigabytes_per_second"] = measure_disk_write_rate(
            [cluster.directory / "written"]
        )
        figures |= measure_cold_scan(cluster, reference, options.days)
    print_figures(figures)


if __name__ == "__main__":
    main()
