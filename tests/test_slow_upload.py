"""An upload that advances does not time out."""

import socketserver
import threading
import time

from nearcut.config import ClientConfig
from nearcut.connection import Connection

BODY_BYTES = 64 << 20
TIMEOUT_SECONDS = 3.0


class SlowReader(socketserver.StreamRequestHandler):
    """Reads the body in twice the client's timeout."""

    def handle(self):
        while self.rfile.readline().strip():
            pass
        for _ in range(64):
            self.rfile.read(BODY_BYTES // 64)
            time.sleep(2 * TIMEOUT_SECONDS / 64)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")


def test_upload_outlasts_the_timeout():
    with socketserver.TCPServer(("127.0.0.1", 0), SlowReader) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        connection = Connection(
            ClientConfig((f"http://127.0.0.1:{server.server_address[1]}",), "token")
        )
        body = "x" * (BODY_BYTES - len('""'))

        with connection.open_response(0, "POST", "/v1/query", body, TIMEOUT_SECONDS) as response:
            assert response.read() == b"{}"
