"""A loopback proxy for S3 that can replace the responses to listings."""

import contextlib
import http.client
import http.server
import threading
import urllib.parse


@contextlib.contextmanager
def run_listing_proxy(address, choose_response):
    """Yield an endpoint that answers a listing with the status and body of `choose_response(query)`, unless None."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
            if "list-type" in query and (replacement := choose_response(query)):
                (status, content), headers = replacement, {}
            else:
                with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                    connection.request(self.command, self.path, headers=dict(self.headers))
                    response = connection.getresponse()
                    status, headers, content = response.status, dict(response.getheaders()), response.read()
            self.send_response_only(status)
            headers.pop("Transfer-Encoding", None)
            for name, value in ({"Content-Length": len(content)} | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else content)

    for method in ["GET", "HEAD"]:
        setattr(Handler, f"do_{method}", Handler.forward_request)

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
