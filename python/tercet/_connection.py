"""Persistent HTTP connections to a cluster's leader, for requests that cannot afford to start a process."""

import json
import os
import select
import ssl
import stat
import threading
import time
from contextlib import suppress
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from tercet.errors import TercetError

LEADER_TIMEOUT_SECONDS = 60
PROBE_TIMEOUT_SECONDS = 3


def _read_token(directory: Path) -> str:
    for path in (directory / name for name in ("token", "key.pem", "authority-key.pem")):
        if path.exists() and path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO):
            message = f"credential file {path} is accessible to other users: run chmod 600 on it"
            raise TercetError("invalid_input", message)
    return (directory / "token").read_text().strip()


def _is_stopped(directory: Path, layout: dict[str, Any]) -> bool:
    """As ClusterLayout::is_stopped. Another cluster may be listening on the addresses of a stopped local cluster."""
    if not layout["is_local"]:
        return False
    if not (directory / "run").exists():
        return True
    status = directory.stat()
    directory_id = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}:{status.st_ino}:"
    if (
        layout.get("home_directory") == str(directory.resolve())
        and layout.get("home_directory_id", "").startswith(directory_id)
        and not layout.get("source_cluster_id")
    ):
        return False
    for path in directory.glob("run/*.pid"):  # A copy has the files of its original's processes.
        with suppress(OSError, ValueError):
            if directory.samefile(f"/proc/{int(path.read_text().partition(' ')[0])}/cwd"):
                return False
    return True


class LeaderConnection:
    """Thread-safe. `location` and the credentials are those of the `tercet` program."""

    def __init__(self, location: str) -> None:
        directory: str | Path | None
        self.lock = threading.Lock()
        self.idle_connections: list[tuple[int, int, HTTPConnection]] = []  # With the process ID and the address index.
        self.cluster_directory: Path | None = None
        self.layout: dict[str, Any] = {}
        self.layout_version: tuple[int, ...] = ()
        self.addresses: list[str] = []
        if location.startswith(("http://", "https://")):
            self.addresses = [urlsplit(url).netloc for url in location.split(",")]
            is_tls, directory = location.startswith("https://"), os.environ.get("TERCET_CREDENTIALS")
        else:
            self.cluster_directory = Path(location).absolute()
            self._refresh_layout(self.cluster_directory)
            is_tls, directory = self.layout["is_tls"], self.cluster_directory / "credentials"
        if directory is None and (is_tls or "TERCET_TOKEN" not in os.environ):
            raise TercetError("invalid_input", "a cluster URL needs credentials: set TERCET_CREDENTIALS")
        self.credentials_directory, self.is_tls = Path(directory) if directory else None, is_tls
        self.environment_token = os.environ.get("TERCET_TOKEN")
        self.headers: dict[str, str] = {}
        self.tls_context: ssl.SSLContext | None = None

    def _refresh_layout(self, directory: Path) -> None:
        """Read the addresses again if `cluster up` or `cluster init` has rewritten them."""
        path = directory / "cluster.json"
        status = path.stat()
        version = (status.st_ino, status.st_ctime_ns, status.st_size)
        if version == self.layout_version:
            return
        layout = json.loads(path.read_text())
        self.addresses = [entry["http_address"] for entry in layout["processes"] if entry["role"] == "coordinator"]
        self.close_connections()
        self.is_tls, self.layout, self.layout_version = layout["is_tls"], layout, version

    def _refresh_credentials(self) -> None:
        """Check and read the token, as each run of the program does. A new token comes with a new certificate."""
        directory = self.credentials_directory
        token = _read_token(directory) if directory else self.environment_token
        headers = {"Authorization": f"Bearer {token}"}
        if headers == self.headers:
            return
        if self.is_tls and directory:
            context = ssl.create_default_context(cafile=directory / "authority.pem")
            context.check_hostname = False  # As in the program, the cluster's own authority identifies a peer.
            context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
            self.tls_context = context
        self.close_connections()
        self.headers = headers

    def close_connections(self) -> None:
        with self.lock:
            while self.idle_connections:
                self.idle_connections.pop()[-1].close()

    def post_document(self, path: str, body: bytes) -> dict[str, Any]:
        """Send a request that is safe to repeat, and retry it on each coordinator until none has led for a minute."""
        try:
            if directory := self.cluster_directory:
                self._refresh_layout(directory)
                if _is_stopped(directory, self.layout):
                    message = f"the cluster is stopped: run `tercet cluster up --cluster {directory}`"
                    raise TercetError("unavailable", message)
            self._refresh_credentials()
        except OSError as error:
            raise TercetError("invalid_input", f"cannot read the cluster's files or credentials: {error}") from error
        index, connection = self._take_connection()
        outage_seconds = 0.0
        while True:
            start_time = time.monotonic()
            try:
                status, content = self._send_request(index, connection, path, body)
                if status not in (HTTPStatus.TEMPORARY_REDIRECT, HTTPStatus.SERVICE_UNAVAILABLE):
                    break
                last_error = f"status {status}: {content.decode()}"
            except (OSError, HTTPException) as error:
                last_error = repr(error)
            connection.close()
            index = (index + 1) % len(self.addresses)
            if index == 0:
                time.sleep(0.05)
            # An attempt lasts longer than one wait and one probe only while its coordinator answers the probes.
            outage_seconds += min(time.monotonic() - start_time, 2 * PROBE_TIMEOUT_SECONDS)
            if outage_seconds > LEADER_TIMEOUT_SECONDS:
                raise TercetError("unavailable", f"no coordinator served POST {path}: {last_error}")
            connection = self._create_connection(index)
        with self.lock:
            self.idle_connections.append((os.getpid(), index, connection))
        document: dict[str, Any] = json.loads(content)
        if status != HTTPStatus.OK:
            raise TercetError(document["error"]["code"], document["error"]["message"])
        return document

    def _take_connection(self) -> tuple[int, HTTPConnection]:
        with self.lock:
            while self.idle_connections:
                process_id, index, connection = self.idle_connections.pop()
                if process_id == os.getpid():  # A forked process would read its parent's responses.
                    return index, connection
        return 0, self._create_connection(0)

    def _create_connection(self, index: int) -> HTTPConnection:
        addresses = self.addresses  # Another thread can replace them.
        address = addresses[index % len(addresses)]
        if self.is_tls:
            return HTTPSConnection(address, timeout=PROBE_TIMEOUT_SECONDS, context=self.tls_context)
        return HTTPConnection(address, timeout=PROBE_TIMEOUT_SECONDS)

    def _send_request(self, index: int, connection: HTTPConnection, path: str, body: bytes) -> tuple[int, bytes]:
        if self.is_tls and connection.sock is None:
            self._send_probe(connection)  # Consumes the session tickets, which would look like a response.
        connection.request("POST", path, body, self.headers)
        # A job may take any time, so only a failed probe shows that the coordinator is paused or cut off.
        poller = select.poll()
        poller.register(connection.sock, select.POLLIN)
        while not poller.poll(PROBE_TIMEOUT_SECONDS * 1000):
            probe = self._create_connection(index)
            try:
                self._send_probe(probe)
            finally:
                probe.close()
        response = connection.getresponse()
        return response.status, response.read()

    def _send_probe(self, connection: HTTPConnection) -> None:
        connection.request("HEAD", "/health", headers=self.headers)
        connection.getresponse().read()
