"""An HTTP server that stands between an OPeNDAP client and a gateway."""

import contextlib
import http.server
import multiprocessing
from collections.abc import Callable, Iterator

# Maps a request's path and User-Agent to the body, and to how many of its bytes are sent.
Responder = Callable[[str, str], tuple[bytes, int]]


@contextlib.contextmanager
def start_opendap_proxy(get_response: Responder) -> Iterator[str]:
    """Yields the URL below which the datasets are. `get_response` runs in another process."""

    class Handler(http.server.BaseHTTPRequestHandler):
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            body, sent_bytes = get_response(self.path, self.headers["User-Agent"])
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(memoryview(body)[:sent_bytes])

    # netCDF4 holds the interpreter lock during some requests, so a thread cannot serve them.
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        process = multiprocessing.get_context("fork").Process(target=server.serve_forever)
        process.start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/opendap"
        finally:
            process.kill()
            process.join()
