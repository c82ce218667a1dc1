"""Sends single HTTP requests to one gateway, without the retries of the real clients."""

import http.client
import json
import ssl
import struct
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import urlsplit

from harness.cluster import Cluster, JsonObject

FRAME_HEADER = struct.Struct("<4sIII")
FRAME_TYPES = {
    1: "description",
    2: "progress",
    3: "buffer",
    4: "manifest",
    5: "failure",
    6: "compressed_buffer",
    7: "partitions",
}


class ResultStream:
    """A response to POST /v1/query. While nothing reads it, it is a stalled client."""

    def __init__(self, response: http.client.HTTPResponse) -> None:
        if response.status != 200:
            raise RuntimeError(f"HTTP status {response.status}: {response.read()!r}")
        self._response = response

    def read_frame(self) -> tuple[str, bytes]:
        _, frame_type, payload_bytes, _ = FRAME_HEADER.unpack(
            self._response.read(FRAME_HEADER.size)
        )
        return FRAME_TYPES[frame_type], self._response.read(payload_bytes)

    def skip_to_frame(self, expected_type: str) -> bytes:
        while True:
            frame_type, payload = self.read_frame()
            if frame_type == expected_type:
                return payload
            if frame_type in ("manifest", "failure"):
                raise RuntimeError(f"expected a {expected_type} frame; got {payload!r}")

    def read_queue_position(self) -> int:
        return int(json.loads(self.skip_to_frame("progress"))["queue_position"])

    def read_statistics(self) -> JsonObject:
        return dict(json.loads(self.skip_to_frame("manifest"))["statistics"])

    def close(self) -> None:
        self._response.close()


def is_fault_free(statistics: JsonObject) -> bool:
    """Otherwise `read_bytes` may include repeated tasks, or lack the reports of lost ones."""
    names = ("hedged_task_count", "retried_task_count", "reconnect_count")
    return not any(statistics[name] for name in names)


@dataclass(frozen=True)
class GatewayClient:
    url: str
    token: str
    # The certificate authority of an https:// URL.
    ca_file: str | None = None

    def send_request(
        self, method: str, path: str, body: Any = None, headers: dict[str, str] | None = None
    ) -> http.client.HTTPResponse:
        address = urlsplit(self.url).netloc
        connection = http.client.HTTPConnection(address, timeout=300)
        if self.ca_file and self.url.startswith("https:"):
            context = ssl.create_default_context(cafile=self.ca_file)
            connection = http.client.HTTPSConnection(address, timeout=300, context=context)
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Connection": "close",
            **(headers or {}),
        }
        encoded = body if body is None or isinstance(body, bytes) else json.dumps(body)
        connection.request(method, path, encoded, headers)
        return connection.getresponse()

    def request_json(self, method: str, path: str, body: Any = None) -> Any:
        """Returns the parsed body, also that of an error."""
        return json.load(self.send_request(method, path, body))

    def fetch_write_headers(self, role: str = "ingest") -> dict[str, str]:
        token = self.send_request("GET", f"/v1/write-tokens/{role}").read().decode()
        return {"Nearcut-Write-Token": token}

    def write_json(self, method: str, path: str, body: Any = None) -> Any:
        """Like request_json(), with a new write token of the role `ingest`."""
        return json.load(self.send_request(method, path, body, self.fetch_write_headers()))

    def get_opendap_url(self, dataset: str) -> str:
        return f"{self.url}/opendap/{dataset}".replace("://", f"://token:{self.token}@")

    def start_query(self, query: JsonObject, job_id: str = "") -> ResultStream:
        """Returns once the query is queued or running."""
        stream = ResultStream(
            self.send_request("POST", "/v1/query", {"query": query, "job_id": job_id})
        )
        stream.skip_to_frame("description")
        return stream


def list_gateway_clients(cluster: Cluster) -> list[GatewayClient]:
    """Returns a client of each gateway, in the order of the compute nodes, with the root token."""
    config = cluster.read_config()
    ca_file = config.get("ca_file")
    return [GatewayClient(url, config["token"], ca_file) for url in config["endpoints"]]


def add_user(cluster: Cluster, name: str, *options: object) -> list[GatewayClient]:
    token = json.loads(cluster.run("user", "add", name, *options).stdout)["token"]
    return [replace(client, token=token) for client in list_gateway_clients(cluster)]
