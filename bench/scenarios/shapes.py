"""Forms of the main job drawn from a seed: the nodes' CPU time against each query's roofline.

With --baseline, a second binary runs the same queries alternately.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from pathlib import Path

import xarray as xr

from bench.common import create_argument_parser, log_progress, print_figures
from bench.shape_reference import assert_answer_matches, compute_answer
from bench.shape_roofline import Roofline
from bench.shape_workload import Shape, SourceDataset, draw_shapes
from harness.cluster import NEARCUT_BINARY, Cluster, JsonObject, start_cluster
from harness.reference import assert_bit_identical


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--datasets", type=int, default=3)
    parser.add_argument("--queries", type=int, default=4, help="per dataset")
    parser.add_argument("--cells", type=float, default=1e8, help="per variable of a dataset")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--baseline", type=Path, help="the nearcut binary to compare with")
    return parser.parse_args()


def get_node_cpu_seconds(cluster: Cluster) -> float:
    """Reads Linux's CPU clocks of the processes, since /proc counts only in steps of 10 ms."""
    nodes = cluster.get_nodes("storage", "compute")
    return sum(time.clock_gettime(~node["pid"] << 3 | 2) for node in nodes)


def ingest_dataset(dataset: SourceDataset, clusters: list[Cluster]) -> None:
    log_progress(f"Ingesting {dataset.day_count} x {dataset.lat.size} x {dataset.lon.size} cells")
    with tempfile.TemporaryDirectory() as directory:
        path = dataset.write_file(Path(directory, "source.nc"))
        for cluster in clusters:
            cluster.run("ingest", dataset.name, path)


def run_query(cluster: Cluster, query: JsonObject) -> tuple[Path, JsonObject]:
    """Returns the output file, which the next call replaces, and the statistics."""
    query_path, output_path, statistics_path = (
        cluster.directory / name for name in ("query.json", "output.nc", "statistics.json")
    )
    query_path.write_text(json.dumps(query))
    output_path.unlink(missing_ok=True)
    start_seconds = get_node_cpu_seconds(cluster)
    cluster.run("query", query_path, "-o", output_path, "--stats", statistics_path)
    cpu_seconds = get_node_cpu_seconds(cluster) - start_seconds
    return output_path, json.loads(statistics_path.read_text()) | {"cpu_seconds": cpu_seconds}


def measure_halo_fraction(cluster: Cluster, query: JsonObject, runs: list[JsonObject]) -> float:
    """Returns what halos add to the decompressed bytes of `runs`, the statistics of `query`.

    An area mean has no halos, but decodes the same rows and strips at the box's edges. The minima
    exclude tasks that ran twice.
    """
    area_mean = {"name": "reduce_space", "statistics": ["mean"]}
    reference_query = query | {"filters": [*query["filters"][:-2], area_mean]}
    reference_runs = [run_query(cluster, reference_query)[1] for _ in runs]
    with_halos, without_halos = (
        min(run["decompressed_bytes"] for run in group) for group in (runs, reference_runs)
    )
    return float(with_halos / without_halos - 1)


def measure_shape(
    shape: Shape, clusters: list[Cluster], repeat_count: int, roofline: Roofline
) -> JsonObject:
    query = shape.make_query()
    expected = compute_answer(shape, clusters[0].directory)
    answers = [xr.load_dataset(run_query(cluster, query)[0]) for cluster in clusters]
    for answer in answers:
        assert_answer_matches(answer, expected)
    runs: list[list[JsonObject]] = [[] for _ in clusters]
    for _ in range(repeat_count):
        for cluster, answer, cluster_runs in zip(clusters, answers, runs, strict=True):
            output_path, run = run_query(cluster, query)
            assert_bit_identical(xr.load_dataset(output_path), answer)
            cluster_runs.append(run)
    figures: JsonObject = {"shape": shape.format_label()}
    for prefix, cluster_runs in zip(("", "baseline_"), runs, strict=False):
        run = sorted(cluster_runs, key=lambda run: run["cpu_seconds"])[repeat_count // 2]
        figures |= {
            f"{prefix}cpu_seconds": run["cpu_seconds"],
            f"{prefix}decompressed_over_selected": run["decompressed_bytes"]
            / run["selected_bytes"],
            f"{prefix}read_megabytes": run["read_bytes"] / 1e6,
            f"{prefix}network_megabytes": run["network_bytes"] / 1e6,
        }
    figures["selected_megabytes"] = runs[0][0]["selected_bytes"] / 1e6
    figures["halo_fraction"] = measure_halo_fraction(clusters[0], query, runs[0])
    figures["cpu_over_roofline"] = figures["cpu_seconds"] / roofline.compute_seconds(
        shape, expected.sizes["lat"] * expected.sizes["lon"], runs[0][0]
    )
    if len(clusters) > 1:
        figures["speedup"] = figures["baseline_cpu_seconds"] / figures["cpu_seconds"]
    log_progress(
        f"{figures['shape']}: "
        + " ".join(f"{key}={value:.3g}" for key, value in figures.items() if key != "shape")
    )
    return figures


def summarize_queries(queries: list[JsonObject]) -> JsonObject:
    summary = {"max_halo_fraction": max(figures["halo_fraction"] for figures in queries)}
    for key in ("decompressed_over_selected", "cpu_over_roofline", "speedup"):
        if values := [figures[key] for figures in queries if key in figures]:
            summary[key] = {
                "min": min(values),
                "geometric_mean": statistics.geometric_mean(values),
                "max": max(values),
            }
    return summary


def main() -> None:
    arguments = parse_arguments()
    binaries = [NEARCUT_BINARY, *([arguments.baseline.resolve()] if arguments.baseline else [])]
    roofline = Roofline()
    queries = []
    for dataset_index in range(arguments.datasets):
        shapes = draw_shapes(arguments.seed, dataset_index, arguments.queries, arguments.cells)
        with contextlib.ExitStack() as stack:
            clusters = [
                stack.enter_context(start_cluster(storage_count=4, binary=binary))
                for binary in binaries
            ]
            ingest_dataset(shapes[0].dataset, clusters)
            queries += [
                measure_shape(shape, clusters, arguments.repeats, roofline) for shape in shapes
            ]
    print_figures({"queries": queries, "cache_state": "page cache"} | summarize_queries(queries))


if __name__ == "__main__":
    main()
