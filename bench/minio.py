"""A MinIO server on loopback."""

import contextlib
import http.client
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import duckdb
import pyarrow.fs

BUCKET = "lake"
ACCESS_KEY = "tercet-test"
SECRET_KEY = "secret-7f3a9c1e5b"
START_TIMEOUT_SECONDS = 120


def make_aws_environment(address: str) -> dict[str, str]:
    return {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }


class MinioServer:
    def __init__(self, directory: Path, thread_count: int = 2) -> None:
        self.thread_count = thread_count
        self.directory = directory
        # A bound socket that does not listen reserves the port, also while the server restarts.
        self.reservation = socket.socket()
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservation.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.reservation.getsockname()[1]}"

    def start_server(self) -> None:
        settings = {"ROOT_USER": ACCESS_KEY, "ROOT_PASSWORD": SECRET_KEY, "BROWSER": "off", "UPDATE": "off"}
        settings["API_ODIRECT"] = "off"  # Not every file system has direct I/O.
        environment = {f"MINIO_{name}": value for name, value in settings.items()}
        environment["GOMAXPROCS"] = str(self.thread_count)
        with (self.directory / "minio.log").open("a") as log:
            self.process = subprocess.Popen(
                ["minio", "server", "--quiet", "--address", self.address, self.directory / "data"],
                env=environment | {"PATH": os.environ["PATH"], "HOME": str(self.directory)},
                stdout=log,
                stderr=log,
            )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not self.is_ready():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"MinIO did not start: {(self.directory / 'minio.log').read_text()}")
            time.sleep(0.05)
        self.file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=SECRET_KEY,
            region="us-east-1",
            endpoint_override=f"http://{self.address}",
            allow_bucket_creation=True,
            allow_delayed_open=True,
        )
        self.file_system.create_dir(BUCKET)

    def is_ready(self) -> bool:
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(self.address)) as connection:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        return False

    def kill_server(self) -> None:
        self.process.kill()
        self.process.wait()

    def connect_duckdb(self) -> duckdb.DuckDBPyConnection:
        connection = duckdb.connect(
            config={
                "autoinstall_known_extensions": False,
                "allow_unsigned_extensions": True,
                "threads": self.thread_count,
            }
        )
        (path,) = Path(sys.prefix).glob(f"duckdb/extensions/v{duckdb.__version__}/*/httpfs.duckdb_extension")
        connection.load_extension(str(path))
        connection.execute(
            f"create secret (type s3, key_id '{ACCESS_KEY}', secret '{SECRET_KEY}', endpoint '{self.address}', "
            "url_style 'path', use_ssl false)"
        )
        return connection
