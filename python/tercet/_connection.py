"""Persistent HTTP connections to a cluster's leader, for requests that cannot afford to start a process."""

import json
import os
import select
import ssl
import stat
import threading
import time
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


class LeaderConnection:
    """Thread-safe. `location` and the credentials are those of the `tercet` program."""

    def __init__(self, location: str) -> None:
        directory: str | Path | None
        if location.startswith(("http://", "https://")):
            self.addresses = [urlsplit(url).netloc for url in location.split(",")]
            is_tls, directory = location.startswith("https://"), os.environ.get("TERCET_CREDENTIALS")
        else:
            layout = json.loads(Path(location, "cluster.json").read_text())
            self.addresses = [entry["http_address"] for entry in layout["processes"] if entry["role"] == "coordinator"]
            is_tls, directory = layout["is_tls"], Path(location, "credentials")
        if directory is None and (is_tls or "TERCET_TOKEN" not in os.environ):
            raise TercetError("invalid_input", "a cluster URL needs credentials: set TERCET_CREDENTIALS")
        self.credentials_directory, self.is_tls = Path(directory) if directory else None, is_tls
        self.environment_token = os.environ.get("TERCET_TOKEN")
        self.headers: dict[str, str] = {}
        self.tls_context: ssl.SSLContext | None = None
        self.lock = threading.Lock()
        self.idle_connections: list[tuple[int, int, HTTPConnection]] = []  # With the process ID and the address index.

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
            self._refresh_credentials()
        except OSError as error:
            raise TercetError("invalid_input", f"cannot read the cluster's credentials: {error}") from error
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
        if self.tls_context:
            return HTTPSConnection(self.addresses[index], timeout=PROBE_TIMEOUT_SECONDS, context=self.tls_context)
        return HTTPConnection(self.addresses[index], timeout=PROBE_TIMEOUT_SECONDS)

    def _send_request(self, index: int, connection: HTTPConnection, path: str, body: bytes) -> tuple[int, bytes]:
        if self.tls_context and connection.sock is None:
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
