"""The brief's query with --save-as, against two scans that return little.

`scan` computes the same means at 0.5 degrees. `reduced_scan` is the query itself, followed by each
month's extremes and count of valid cells.

Each month's extremes and count of valid cells, and all values of one box, are compared with
attached queries. With --deployed, it runs on dataset `sst` from `nearcut generate`, in the cluster
that NEARCUT_CONFIG names.
"""

import argparse
import contextlib
import json
import os
import statistics
import tempfile
from pathlib import Path

import numpy as np

import nearcut
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    measure_seconds,
    print_figures,
)
from bench.full_size_workload import FullSizeWorkload
from harness.cluster import Cluster, JsonObject, start_cluster

SAVED_NAME = "saved_result"
EXTREMES = {"name": "reduce_space", "statistics": ["min", "max", "count"]}
VERIFIED_BOX = {"lat": [-14, 14], "lon": [-34, -6]}


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--deployed", action="store_true")
    parser.add_argument("--days", type=int, default=365, help="of the local dataset")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def verify_dataset(client: nearcut.Client, query: JsonObject) -> None:
    saved_extremes = client.query({"dataset": SAVED_NAME, "filters": [EXTREMES]})
    # The saved values are rounded to float32, as are these extremes.
    extremes = client.query(query | {"filters": [*query["filters"], EXTREMES]})
    saved_box = client.query({"dataset": SAVED_NAME, "box": VERIFIED_BOX}).to_xarray()
    wider_box = {axis: [low - 2, high + 2] for axis, (low, high) in VERIFIED_BOX.items()}
    box = client.query(query | {"box": query["box"] | wider_box}).to_xarray()
    for actual, expected in [
        (saved_extremes.to_xarray(), extremes.to_xarray()),
        (saved_box, box.sel(lat=saved_box.lat, lon=saved_box.lon, method="nearest")),
    ]:
        for name, variable in expected.data_vars.items():
            np.testing.assert_array_equal(actual[name].values, variable.values)


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        if arguments.deployed:
            cluster = Cluster(Path(os.environ["NEARCUT_CONFIG"]).parent, [], {})
        else:
            cluster = stack.enter_context(start_cluster(8, 4, "1GiB"))
            generate_dataset(cluster, arguments.days, arguments.seed)
        client = stack.enter_context(nearcut.connect(cluster.config_path))
        axes = client.dataset("sst").describe()["axes"]
        workload = FullSizeWorkload(arguments.seed, axes["time"]["size"], 180 / axes["lat"]["size"])
        query = workload.make_single_query("brief")
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (directory / "query.json").write_text(json.dumps(query))
        command = ["query", directory / "query.json", "--save-as", SAVED_NAME, "--replace"]

        def scan_input() -> None:
            for _ in client.query(workload.make_single_query("monthly")).stream():
                pass

        reduced_query = client.query(query | {"filters": [*query["filters"], EXTREMES]})
        scan_seconds, reduced_scan_seconds, save_seconds = [], [], []
        for _ in range(arguments.repeats):
            scan_seconds.append(measure_seconds(scan_input))
            reduced_scan_seconds.append(measure_seconds(reduced_query.to_xarray))
            save_seconds.append(measure_seconds(lambda: cluster.run(*command)))
            log_progress(f"scan: {scan_seconds[-1]:.2f} s, save: {save_seconds[-1]:.2f} s")
        verify_dataset(client, query)
        description = client.dataset(SAVED_NAME).describe()
        cluster.run("dataset", "delete", SAVED_NAME, "--purge", "--yes")
    print_figures(
        {
            "save_to_scan_ratio": statistics.median(save_seconds) / statistics.median(scan_seconds),
            "scan_seconds": scan_seconds,
            "reduced_scan_seconds": reduced_scan_seconds,
            "save_seconds": save_seconds,
            "result_bytes": description["uncompressed_bytes"],
            "segment_shape": description["segment_shape"],
        }
    )


if __name__ == "__main__":
    main()
