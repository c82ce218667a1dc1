"""An upload that advances does not time out."""

import socket
import socketserver
import threading
import time

import pytest

from nearcut.config import ClientConfig
from nearcut.connection import Connection

TIMEOUT_SECONDS = 3.0


class SlowReader(socketserver.StreamRequestHandler):
    """Reads the body in twice the client's timeout."""

    def handle(self):
        while self.rfile.readline().strip():
            pass
        for _ in range(64):
            self.rfile.read(self.server.body_bytes // 64)
            time.sleep(2 * TIMEOUT_SECONDS / 64)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")


# The smaller body fits in the client's send buffer.
@pytest.mark.parametrize("body_bytes", [64 << 20, 2 << 20])
def test_upload_outlasts_the_timeout(body_bytes):
    with socketserver.TCPServer(("127.0.0.1", 0), SlowReader) as server:
        server.body_bytes = body_bytes
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, body_bytes // 64)
        threading.Thread(target=server.handle_request, daemon=True).start()
        connection = Connection(
            ClientConfig((f"http://127.0.0.1:{server.server_address[1]}",), "token")
        )
        body = "x" * (body_bytes - len('""'))

        with connection.open_response(0, "POST", "/v1/query", body, TIMEOUT_SECONDS) as response:
            assert response.read() == b"{}"


def test_request_succeeds_without_the_constant_of_the_socket_option(cluster, monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT")
    config = cluster.read_config()
    connection = Connection(ClientConfig(tuple(config["endpoints"]), config["token"]))

    assert connection.request_json("GET", "/health") == {"state": "alive"}
