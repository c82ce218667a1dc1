"""The real schedulers on simulated clusters of 600 and 1,000 nodes. Every figure is simulated."""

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


def run_scenario(name: str, node_count: int) -> JsonObject:
    command = [NEARCUT_BINARY.with_name("simulate"), "scenario", name, "--nodes", node_count]
    command += ["--timer-factor", TIMER_FACTORS[name]]
    figures: JsonObject = json.loads(subprocess.check_output(list(map(str, command))))
    log_progress(f"{name} on {node_count} nodes: {figures}")
    return figures


def main() -> None:
    build_directory = NEARCUT_BINARY.parent.parent
    subprocess.run(["cmake", "--build", build_directory, "--target", "simulate"], check=True)
    with ThreadPoolExecutor(CORE_COUNT) as pool:
        futures = {
            f"{name}-{node_count}": pool.submit(run_scenario, name, node_count)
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
