"""Proxies between a node and etcd, and between a writing client and its gateway."""

import contextlib
import http.client
import http.server
import json
import re
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness.gateway import list_gateway_clients
from harness.testing.ingest import run_with_config


@contextlib.contextmanager
def run_node_behind_proxy(
    cluster, node, handle_call, handle_watch=lambda request: (503, {}), command=("node",)
):
    """Yields the process. `handle_call` takes an etcd method and request, and returns a status and
    a response."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            method = self.path.removeprefix("/v3/")
            status, response = (
                handle_watch(request) if method == "watch" else handle_call(method, request)
            )
            messages = response if isinstance(response, list) else [response]
            body = "".join(json.dumps(message) + "\n" for message in messages).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    config_path = Path(node["config_path"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(config_path.with_name("node.pem"), config_path.with_name("node.key"))
    with contextlib.ExitStack() as cleanup:
        server = cleanup.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        cleanup.callback(server.shutdown)
        setting = f'etcd_endpoints = ["https://127.0.0.1:{server.server_port}"]'
        config_path.write_text(re.sub("etcd_endpoints.*", setting, config_path.read_text()))
        process = cleanup.enter_context(cluster.spawn(*command, "--config", config_path))
        cleanup.callback(process.kill)
        yield process


class ProxyHandler(BaseHTTPRequestHandler):
    """Forwards requests to a gateway. Of a selected write, it loses the request or the response."""

    protocol_version = "HTTP/1.1"

    def forward_request(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name: value for name, value in self.headers.items() if name != "Expect"}
        request = (self.command, self.path, body, headers)
        is_selected = self.command != "GET" and proxy.selected_path in self.path
        if is_selected and proxy.fault == "delayed_request":
            proxy.saved_requests.append(request)
            self.send_error(400)
            return
        response = proxy.gateway.send_request(*request)
        payload = response.read()
        if is_selected and request not in proxy.saved_requests:
            proxy.saved_requests.append(request)
            self.send_error(503)
            return
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(payload)))
        self.end_headers()
        self.wfile.write(payload)

    do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = forward_request  # noqa: N815


def run_through_proxy(cluster, fault, arguments, selected_path=""):
    """Returns the process, and the write requests that the proxy has delayed or duplicated."""
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        proxy.gateway = list_gateway_clients(cluster)[0]
        proxy.fault, proxy.selected_path, proxy.saved_requests = fault, selected_path, []
        config_path = cluster.directory / "proxy.json"
        endpoints = [f"http://127.0.0.1:{proxy.server_port}"] * 2
        config_path.write_text(json.dumps({"endpoints": endpoints, "token": proxy.gateway.token}))
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        try:
            return run_with_config(cluster, config_path, *arguments), proxy.saved_requests
        finally:
            proxy.shutdown()
