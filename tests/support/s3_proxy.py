"""A proxy on loopback whose function decides the response to each S3 request."""

import contextlib
import http.client
import http.server
import threading
from typing import NamedTuple


class Request(NamedTuple):
    method: str
    path: str  # With the query.
    body: bytes
    headers: http.client.HTTPMessage
    server_address: str

    def forward_to_server(self):
        """Return the server's status, headers and content."""
        with contextlib.closing(http.client.HTTPConnection(self.server_address, timeout=300)) as connection:
            connection.request(self.method, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            return response.status, dict(response.getheaders()), response.read()


def make_error_response(status, code):
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


@contextlib.contextmanager
def run_proxy(server_address, handle_request):
    """Yield the endpoint. `handle_request(request)` returns a status, headers and content, or None to disconnect."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def answer_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = handle_request(Request(self.command, self.path, body, self.headers, server_address))
            if response is None:
                self.close_connection = True
                return
            status, headers, content = response
            self.send_response_only(status)
            headers.pop("Transfer-Encoding", None)
            for name, value in ({"Content-Length": len(content)} | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else content)

    for method in ["GET", "HEAD", "PUT", "POST", "DELETE"]:
        setattr(Handler, f"do_{method}", Handler.answer_request)

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
