"""The objects of a MinIO server, and a proxy that injects S3's errors."""

import contextlib
import itertools
import os
import sys
from pathlib import Path

import duckdb
import pyarrow.fs

from bench.minio import ACCESS_KEY, SECRET_KEY, MinioServer, make_aws_environment
from support.s3_proxy import make_error_response, run_proxy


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

    def connect_duckdb(self):
        config = {"autoinstall_known_extensions": False, "allow_unsigned_extensions": True, "threads": 2}
        connection = duckdb.connect(config=config)
        (path,) = Path(sys.prefix).glob(f"duckdb/extensions/v{duckdb.__version__}/*/httpfs.duckdb_extension")
        connection.load_extension(str(path))
        connection.execute(
            f"create secret (type s3, key_id '{ACCESS_KEY}', secret '{SECRET_KEY}', endpoint '{self.address}', "
            "url_style 'path', use_ssl false)"
        )
        return connection


@contextlib.contextmanager
def run_throttling_proxy(address):
    """Yield an endpoint and a list of the requests that it failed with 503, half of them after they took effect."""
    request_counter, failed_requests = itertools.count(1), []

    def handle_request(request):
        phase = next(request_counter) % 8
        response = request.forward_to_server() if phase != 0 else None
        if phase % 4 != 0:
            return response
        failed_requests.append(request.method)
        return make_error_response(503, "SlowDown" if phase else "XMinioServerNotInitialized")

    with run_proxy(address, handle_request) as endpoint:
        yield endpoint, failed_requests
