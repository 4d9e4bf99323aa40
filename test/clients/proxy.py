"""A loopback HTTP proxy in front of one node, which lets a test inject a fault at an exact request."""

import http.client
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import Endpoint


@dataclass(frozen=True)
class Response:
    status: int
    headers: list[tuple[str, str]]
    body: bytes
    # If set, the proxy closes the connection after this many bytes of body.
    byte_limit: int | None = None


@dataclass(frozen=True)
class Request:
    upstream: Endpoint
    method: str
    target: str
    headers: dict[str, str]
    body: bytes

    def forward(self) -> Response:
        """Send the request to upstream unchanged, so that its signature stays valid."""
        is_tls = self.upstream.scheme == "https"
        connection_type = http.client.HTTPSConnection if is_tls else http.client.HTTPConnection
        with closing(connection_type(self.upstream.address)) as connection:
            connection.request(self.method, self.target, self.body or None, self.headers)
            response = connection.getresponse()
            return Response(response.status, response.getheaders(), response.read())


def create_error(status: int, code: str) -> Response:
    body = f"<Error><Code>{code}</Code><Message>Injected by the test.</Message></Error>".encode()
    return Response(status, [("Content-Type", "application/xml"), ("Content-Length", str(len(body)))], body)


@contextmanager
def run_proxy(upstream: Endpoint, handle_request: Callable[[Request], Response]) -> Iterator[Endpoint]:
    """Yield an endpoint whose responses come from handle_request. Bodies need a Content-Length."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def serve_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = handle_request(Request(upstream, self.command, self.path, dict(self.headers), body))
            self.send_response_only(response.status)
            for name, value in response.headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.body[: response.byte_limit])
            if response.byte_limit is not None:
                self.close_connection = True

        do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = serve_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.01}).start()
        try:
            yield replace(upstream, url=f"http://127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()
