"""The objects of a MinIO server, and a proxy that injects S3's errors."""

import contextlib
import http.client
import http.server
import itertools
import os
import threading

import pyarrow.fs

from bench.minio import MinioServer, make_aws_environment


def set_aws_environment(monkeypatch, address):
    """Confine every S3 client of this process and its children to the server at `address`."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in make_aws_environment(address).items():
        monkeypatch.setenv(name, value)


class Minio(MinioServer):
    def list_names(self, url):
        """Return the sorted keys below `url`, relative to it."""
        path = url.removeprefix("s3://")
        entries = self.file_system.get_file_info(pyarrow.fs.FileSelector(path, allow_not_found=True, recursive=True))
        return sorted(entry.path[len(path) + 1 :] for entry in entries if entry.is_file)

    def read_object(self, url):
        with self.file_system.open_input_file(url.removeprefix("s3://")) as stream:
            return stream.read()

    def write_object(self, url, content):
        with self.file_system.open_output_stream(url.removeprefix("s3://"), compression=None) as stream:
            stream.write(content)

    def delete_object(self, url):
        self.file_system.delete_file(url.removeprefix("s3://"))

    def download_directory(self, url, directory):
        for name in self.list_names(url):
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(self.read_object(f"{url}/{name}"))
        return directory

    def list_open_uploads(self):
        """MinIO's API lists uploads only by whole key, so this reads its directory."""
        uploads = []
        for path in self.directory.glob("data/.minio.sys/multipart/*/*/xl.meta"):
            # A server that is killed while it creates an upload can leave an empty file, which no request removes.
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_size > 0:
                    uploads.append(path.parent)
        return uploads


@contextlib.contextmanager
def run_throttling_proxy(address):
    """Yield an endpoint and a list of the requests that it failed with 503, half of them after they took effect."""
    request_counter, failed_requests = itertools.count(1), []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            phase = next(request_counter) % 8
            if phase != 0:
                with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    status, headers, content = response.status, dict(response.getheaders()), response.read()
            if phase % 4 == 0:
                failed_requests.append(self.command)
                code = "SlowDown" if phase else "XMinioServerNotInitialized"
                status, headers, content = 503, {}, f"<Error><Code>{code}</Code></Error>".encode()
            self.send_response_only(status)
            headers.pop("Transfer-Encoding", None)
            for name, value in ({"Content-Length": len(content)} | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else content)

    for method in ["GET", "HEAD", "PUT", "POST", "DELETE"]:
        setattr(Handler, f"do_{method}", Handler.forward_request)

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", failed_requests
        finally:
            server.shutdown()
