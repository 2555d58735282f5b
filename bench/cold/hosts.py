"""Keeps the benchmark's processes, one per host, in step."""

import json
import socket
import time
from typing import Any, TextIO

CONNECT_TIMEOUT_SECONDS = 180
GATHER_TIMEOUT_SECONDS = 3600


def open_stream(connection: socket.socket) -> TextIO:
    with connection:  # The stream keeps the descriptor open.
        connection.settimeout(GATHER_TIMEOUT_SECONDS)
        return connection.makefile("rw")


def connect_to_host(name: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((name, port), CONNECT_TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


class HostGroup:
    """The first host accepts an unauthenticated connection from each other one, so the network must be trusted."""

    def __init__(self, names: list[str], index: int, port: int) -> None:
        self.names, self.index, self.is_first = names, index, index == 0
        if not self.is_first:
            self.streams = [open_stream(connect_to_host(names[0], port))]
            return
        with socket.create_server(("", port), backlog=len(names)) as server:
            server.settimeout(CONNECT_TIMEOUT_SECONDS)
            self.streams = [open_stream(server.accept()[0]) for _ in names[1:]]

    def gather_values(self, value: object) -> list[Any]:
        """Return every host's JSON `value` on the first host, in host order, and nothing on the others."""
        if not self.is_first:
            print(json.dumps([self.index, value]), file=self.streams[0], flush=True)
            return []
        values = dict(json.loads(stream.readline()) for stream in self.streams) | {0: value}
        return [values[index] for index in range(len(self.names))]

    def scatter_values(self, values: list[Any]) -> Any:
        """Return this host's element of the first host's `values`."""
        if not self.is_first:
            print(self.index, file=self.streams[0], flush=True)
            return json.loads(self.streams[0].readline())
        indexes = [int(stream.readline()) for stream in self.streams]
        for stream, index in zip(self.streams, indexes, strict=True):
            print(json.dumps(values[index]), file=stream, flush=True)
        return values[0]

    def wait_for_hosts(self) -> None:
        self.scatter_values([None] * len(self.names))
