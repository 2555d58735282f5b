"""Clients with role tokens, the audit log, and single HTTP and RPC requests (docs/internals/protocol.md)."""

import contextlib
import copy
import hmac
import http.client
import json
import os
import re
import socket
import struct
import uuid

from support.cluster import wait_until
from support.data import REPOSITORY_DIRECTORY
from support.etcd import create_tls_context
from support.http_api import get_token

ERROR_CODES = re.findall(r'"(\w+)"', (REPOSITORY_DIRECTORY / "src/base/error.cpp").read_text().partition("});")[0])
PROTOCOL_VERSION = int(
    re.search(r"kProtocolVersion = (\d+)", (REPOSITORY_DIRECTORY / "src/base/program_version.h").read_text())[1]
)
AUDIT_PATTERN = re.compile(r" event=audit token=(\S+) action=(\S+) object=(.*) outcome=(\w+)\n")


def create_role_client(cluster, role, name=None):
    """Return a view of `cluster` whose commands use a new token's directory. It shares the oracle."""
    client = copy.copy(cluster)
    client.token_name, client.cluster_directory = name or f"{role}-{uuid.uuid4().hex[:8]}", cluster.create_path()
    cluster.run_command("token", "create", client.token_name, "--role", role, "--output", client.cluster_directory)
    return client


def read_error_code(client, *arguments):
    return client.run_json(*arguments, expected_status=1)["error"]["code"]


def list_audit_events(cluster, token_name):
    """Return the action, object and outcome of each line of `token_name` in the coordinators' logs."""
    text = "".join(path.read_text() for path in sorted(cluster.cluster_directory.glob("logs/coordinator-*.log")))
    return [event[1:] for event in AUDIT_PATTERN.findall(text) if event[0] == token_name]


def read_layout(client):
    return json.loads((client.cluster_directory / "cluster.json").read_text())


def get_address(client, process_id, field="address"):
    return next(process[field] for process in read_layout(client)["processes"] if process["id"] == process_id)


def open_connection(client, address, is_tls=None):
    host, port = address.split(":")
    connection = socket.create_connection((host, int(port)), timeout=60)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if not (read_layout(client)["is_tls"] if is_tls is None else is_tls):
        return connection
    context = create_tls_context(client.cluster_directory / "credentials")
    context.check_hostname = False
    return context.wrap_socket(connection)


def call_http(client, method, path, body=None, process_id="coordinator-0"):
    """Return the first status and body other than those of a process that cannot serve yet."""
    address = get_address(client, process_id, "http_address")

    def try_request():
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.sock = open_connection(client, address)
            text = None if body is None else json.dumps(body)
            connection.request(method, path, text, {"Authorization": f"Bearer {get_token(client)}"})
            response = connection.getresponse()
            return response.status != 503 and (response.status, response.read().decode())

    return wait_until(try_request, f"{process_id} serves {method} {path}")


def compute_siphash(key, data):
    mask = 2**64 - 1
    constants = struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes")
    state = [constant ^ word for constant, word in zip(constants, struct.unpack("<2Q", key) * 2, strict=True)]

    def rotate_left(index, bit_count):
        state[index] = (state[index] << bit_count | state[index] >> (64 - bit_count)) & mask

    def run_rounds(count):
        for target, source, source_bits, target_bits in [
            (0, 1, 13, 32),
            (2, 3, 16, 0),
            (0, 3, 21, 0),
            (2, 1, 17, 32),
        ] * count:
            state[target] = (state[target] + state[source]) & mask
            rotate_left(source, source_bits)
            state[source] ^= state[target]
            rotate_left(target, target_bits)

    for (word,) in struct.iter_unpack("<Q", data + bytes(7 - len(data) % 8) + bytes([len(data) % 256])):
        state[3] ^= word
        run_rounds(2)
        state[0] ^= word
    state[2] ^= 255
    run_rounds(4)
    return state[0] ^ state[1] ^ state[2] ^ state[3]


def try_call_rpc(client, process_id, method, message=b"", capability=""):
    """Send one request with a role token. Return its error code, "ok", or "refused" if the greeting is."""
    token, method_field = get_token(client).encode(), f"{method} {capability}".encode()
    nonce = os.urandom(16)
    secrets = hmac.digest(token, nonce, "sha256")
    greeting = struct.pack("<4sI16s8s96s", b"TRCR", PROTOCOL_VERSION, nonce, secrets, token.rpartition(b".")[0])
    request = struct.pack("<IIQQ", len(method_field), len(message), 0, 0) + method_field + message
    signature = struct.pack("<Q", compute_siphash(secrets[16:], bytes(8) + request))
    with open_connection(client, get_address(client, process_id)) as connection:
        connection.sendall(greeting + signature + request)
        with connection.makefile("rb") as stream:
            if stream.read(16)[8:] != secrets[8:16]:
                return "refused"
            return ["ok", *ERROR_CODES][struct.unpack("<I", stream.read(4))[0]]


def call_rpc(*arguments):
    """Like try_call_rpc, once the server has asked the leader about the token."""
    return wait_until(
        lambda: (code := try_call_rpc(*arguments)) != "token_unconfirmed" and code,
        "the server has the leader's answer",
        interval_seconds=0.005,
    )
