"""The real schedulers on simulated clusters of 600 and 1,000 nodes. Every figure is simulated."""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from bench.common import CORE_COUNT, log_progress, print_figures
from harness.cluster import NEARCUT_BINARY, JsonObject

NODE_COUNTS = (600, 1000)
# The long scenarios run with longer timers, since ticks and pings would be most of their events.
TIMER_FACTORS = {
    "full-load": 20,
    "long-scan": 100,
    "reducing-link": 1,
    "single-query": 1,
    "straggler": 1,
}


def run_scenario(name: str, node_count: int, full_load_fraction: float) -> JsonObject:
    command = [NEARCUT_BINARY.with_name("simulate"), "scenario", name, "--nodes", node_count]
    command += ["--timer-factor", TIMER_FACTORS[name]]
    command += ["--work-fraction", full_load_fraction if name == "full-load" else 1]
    figures: JsonObject = json.loads(subprocess.check_output(list(map(str, command))))
    log_progress(f"{name} on {node_count} nodes: {figures}")
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full-size", action="store_true", help="20 TB, not 2 TB, in full-load")
    full_load_fraction = 1 if parser.parse_args().full_size else 0.1
    build_directory = NEARCUT_BINARY.parent.parent
    subprocess.run(["cmake", "--build", build_directory, "--target", "simulate"], check=True)
    with ThreadPoolExecutor(CORE_COUNT) as pool:
        futures = {
            f"{name}-{node_count}": pool.submit(run_scenario, name, node_count, full_load_fraction)
            for name in TIMER_FACTORS
            for node_count in NODE_COUNTS
        }
    runs = {name: future.result() for name, future in futures.items()}
    worst = min(
        value
        for run in runs.values()
        for name, value in run.items()
        if name.endswith("throughput_over_limit")
    )
    print_figures({"throughput_over_limit": worst, "scenarios": runs})


if __name__ == "__main__":
    main()
