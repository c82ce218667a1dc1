"""Calls the JSON gateway of a cluster's etcd members."""

import base64
import collections
import contextlib
import http.client
import json
import re
import ssl
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from harness.cluster import JsonObject

COUNTER_METRICS = {
    "cpu_seconds": "process_cpu_seconds_total",
    "requests": "grpc_server_started_total",
    "sent_bytes": "etcd_network_client_grpc_sent_bytes_total",
    "watch_events": "etcd_debugging_mvcc_events_total",
    "watchers": "etcd_debugging_mvcc_watcher_total",
}


def connect_to_member(member: JsonObject) -> http.client.HTTPSConnection:
    directory = Path(member["config_path"]).parent
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "node.pem", directory / "node.key")
    return http.client.HTTPSConnection(urlsplit(member["http_url"]).netloc, context=context)


def call_etcd_member(member: JsonObject, method: str, **request: object) -> JsonObject:
    """Returns the response, which has the key "error" after a failure."""
    with contextlib.closing(connect_to_member(member)) as connection:
        body = json.dumps(request, default=lambda data: base64.b64encode(data).decode())
        connection.request("POST", f"/v3/{method}", body)
        return json.load(connection.getresponse())


def read_etcd_counters(members: Sequence[JsonObject]) -> dict[str, float]:
    """Returns the sums of COUNTER_METRICS over `members`."""
    counters: dict[str, float] = collections.defaultdict(float)
    for member in members:
        with contextlib.closing(connect_to_member(member)) as connection:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        for key, name in COUNTER_METRICS.items():
            values = re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)
            counters[key] += sum(map(float, values))
    return dict(counters)
