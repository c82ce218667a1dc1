"""One client receives a large compressed result over TLS, where each connection is limited.

Relays in front of eight gateways limit each connection and the client's link. The defaults are the
rates measured on 400 machines. Both clients stream the result with the default number of
connections: without a fault, with one gateway 20 times slower, and with a gateway killed at 70%.
The checksums of all rows must equal those of one unlimited connection. The rate of one limited
connection is measured on a sixteenth of the days.
"""

import json
import os
import subprocess
import sys
import threading
import time
from urllib.parse import urlsplit

from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.hardware import run_native_benchmark
from bench.paced_relay import PacedRelay, RateLimit
from harness.cluster import Cluster, JsonObject, start_cluster

GATEWAY_COUNT = 8
SLOWDOWN = 20
KILL_FRACTION = 0.7


def make_query(day_count: int) -> str:
    box = make_main_job(range(day_count))["box"]
    return json.dumps({"dataset": "sst", "variables": ["sst"], "box": box})


def stream_result(client_name: str, query_text: str, connection_count: int = 0) -> JsonObject:
    if client_name == "native":
        return run_native_benchmark("stream_benchmark", query_text, connection_count)[0]
    command = [sys.executable, "-m", "bench.stream_client", query_text, str(KILL_FRACTION)]
    return json.loads(subprocess.check_output(command).splitlines()[-1])


def kill_gateway_of_job(cluster: Cluster) -> None:
    """Kills the gateway that holds the slot of the running job, and delivers some partitions."""
    while True:
        job = cluster.run_json("job", "list", "--finished", 1)["jobs"][0]
        if job["state"] == "running" and job["completed_fraction"] >= KILL_FRACTION:
            cluster.kill_node(
                next(node for node in cluster.get_nodes() if node["id"] == job["gateway"])
            )
            return
        time.sleep(0.1)


def start_relays(cluster: Cluster, connection_rate: float, link_rate: float) -> list[PacedRelay]:
    """Points NEARCUT_CONFIG to them."""
    config, link = cluster.read_config(), RateLimit(link_rate)
    relays = [
        PacedRelay(urlsplit(url).port or 0, connection_rate, link) for url in config["endpoints"]
    ]
    endpoints = [f"https://127.0.0.1:{relay.server_address[1]}" for relay in relays]
    path = cluster.directory / "relayed.json"
    path.write_text(json.dumps(config | {"endpoints": endpoints}))
    os.environ["NEARCUT_CONFIG"] = str(path)
    return relays


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=640, help="of 26 MB each")
    parser.add_argument("--connection-rate", type=float, default=60e6, help="bytes per second")
    parser.add_argument("--link-rate", type=float, default=538e6, help="bytes per second")
    options = parser.parse_args()
    query_text = make_query(options.days)
    with start_cluster(8, GATEWAY_COUNT, "1GiB", arguments=["--tls"]) as cluster:
        generate_dataset(cluster, options.days, options.seed, segment_shape="64,300,300")
        os.environ["NEARCUT_CONFIG"] = str(cluster.config_path)
        digest = stream_result("native", query_text, connection_count=1)["digest"]
        os.environ["NEARCUT_RESULT_COMPRESSION"] = "always"
        relays = start_relays(cluster, options.connection_rate, options.link_rate)
        single = stream_result("native", make_query(options.days // 16), connection_count=1)
        figures = {
            "one_connection_gigabytes_per_second": single["result_bytes"]
            / 1e9
            / single["elapsed_seconds"]
        }
        for client_name in ("native", "python"):
            for fault in ("none", "slow", "kill"):
                # Otherwise the client would remember the killed gateway.
                os.environ["XDG_CACHE_HOME"] = str(cluster.directory / f"{client_name}-{fault}")
                relays[0].connection_bytes_per_second = options.connection_rate / (
                    SLOWDOWN if fault == "slow" else 1
                )
                if fault == "kill":
                    threading.Thread(
                        target=kill_gateway_of_job, args=(cluster,), daemon=True
                    ).start()
                run = stream_result(client_name, query_text)
                assert run["digest"] == digest, f"the result differs: {client_name=}, {fault=}"
                assert fault != "kill" or run["reconnect_count"], "the result ended before the kill"
                seconds = run["elapsed_seconds"]
                details = run["connection_count"], run["reconnect_counts_by_cause"]
                log_progress(f"{client_name}, {fault}: {seconds:.2f} s; connections: {details}")
                limit_seconds = run["transferred_bytes"] / options.link_rate
                figures[f"{client_name}_{fault}_over_limit"] = seconds / limit_seconds
                if fault == "none":
                    figures[f"{client_name}_gigabytes_per_second"] = (
                        run["result_bytes"] / 1e9 / seconds
                    )
                cluster.start()
                cluster.wait_until_healthy()
    print_figures(
        figures
        | {
            "limit_seconds": limit_seconds,
            "result_gigabytes": run["result_bytes"] / 1e9,
            "python_peak_mebibytes": run["peak_mebibytes"],
            "python_main_process_cpu_seconds": run["main_process_cpu_seconds"],
        }
    )


if __name__ == "__main__":
    main()
