"""Without the cluster's credentials, no port of any process reveals or changes anything."""

import contextlib
import http.client
import json
import shutil
import socket
import ssl
import stat
import subprocess
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM, Cluster, read_process_state
from support.data import generate_links
from support.etcd import EtcdHistory, create_tls_context, encode_text
from support.http_api import get_http_address, get_token

from bench.oracle import EDGE_SCHEMA

SORT_JOB = {"name": "all", "kind": "sort", "dataset": "links", "key": ["src_device"]}
TCP_LISTEN_STATE = "0A"
REQUESTS = [
    *[("GET", path, None) for path in ("/", "/v1/cluster", "/v1/datasets", "/metrics", "/health", "/members")],
    ("GET", "/version", None),
    ("GET", "/control.json", None),
    ("DELETE", "/v1/workers/0", None),
    ("POST", "/v3/kv/range", {"key": encode_text("\0"), "range_end": encode_text("\0")}),
    ("POST", "/v3/kv/deleterange", {"key": encode_text("\0"), "range_end": encode_text("\0")}),
]


@pytest.fixture(scope="module", params=["plaintext", "tls"])
def cluster(request, start_module_cluster, tmp_path_factory):
    options = ["--export-root", tmp_path_factory.mktemp("export"), *(["--tls"] if request.param == "tls" else [])]
    cluster = start_module_cluster(worker_count=2, options=options)
    cluster.is_tls = request.param == "tls"
    cluster.ingest_table("links", generate_links(100), EDGE_SCHEMA)
    return cluster


@pytest.fixture(scope="module")
def foreign_credentials(tmp_path_factory):
    """The valid credentials of another cluster."""
    other = Cluster(tmp_path_factory.mktemp("other"))
    host_list = other.create_path()
    host_list.write_text("127.0.0.1\n")
    other.run_command("cluster", "init", host_list, "--memory", "64MiB")
    return other.cluster_directory / "credentials"


def list_listening_addresses(cluster):
    """Return every TCP address on which a process of `cluster` listens, according to the kernel."""
    pids = {pid for process in cluster.list_processes() for pid in (process["pid"], process["supervisor_pid"]) if pid}
    targets = set()
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()):
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    addresses = set()
    for table in Path("/proc/net").glob("tcp*"):
        for fields in map(str.split, table.read_text().splitlines()[1:]):
            if fields[3] == TCP_LISTEN_STATE and f"socket:[{fields[9]}]" in targets:
                host, port = fields[1].split(":")
                addresses.add(f"{socket.inet_ntoa(bytes.fromhex(host)[::-1])}:{int(port, 16)}")
    return addresses


def send_request(address, context, token, method, path, body):
    """Return the HTTP status, or None if the server closes the connection."""
    if context:
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        connection = http.client.HTTPSConnection(address, timeout=30, context=context)
    else:
        connection = http.client.HTTPConnection(address, timeout=30)
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request(method, path, json.dumps(body) if body else None, headers)
        return connection.getresponse().status
    return None


def test_no_port_serves_http_without_credentials(cluster, foreign_credentials):
    addresses = list_listening_addresses(cluster)
    assert {process["address"] for process in cluster.list_processes()} <= addresses
    assert addresses <= {address for process in cluster.list_processes() for address in process["addresses"]}
    history = EtcdHistory(cluster)
    history.write_keys("metadata-0")
    foreign_token = (foreign_credentials / "token").read_text().strip()
    for address in addresses:
        for context, token in [
            (None, None),
            (None, foreign_token),
            (ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), None),
            (create_tls_context(foreign_credentials), foreign_token),
        ]:
            for request in REQUESTS:
                assert send_request(address, context, token, *request) in (None, 400, 401), (address, request)
    history.check_member("metadata-0")
    cluster.run_checked_batch([SORT_JOB])

    # The same client succeeds with the right credentials.
    credentials = cluster.cluster_directory / "credentials"
    context = create_tls_context(credentials) if cluster.is_tls else None
    token = (credentials / "token").read_text().strip()
    assert send_request(cluster.get_process("coordinator-0")["address"], context, token, *REQUESTS[1]) == 200


def test_an_invalid_request_ends_its_connection(cluster):
    host, port = cluster.get_process("coordinator-0")["address"].split(":")
    # The server's own timeout for an unauthenticated connection is 10 s.
    with socket.create_connection((host, int(port)), timeout=8) as connection:
        connection.sendall(b"GET / HTTP/9\r\n\r\n")
        with contextlib.suppress(ConnectionResetError):
            assert connection.makefile("rb").read().count(b"HTTP/1.1 4") == (0 if cluster.is_tls else 1)


@pytest.mark.parametrize("target_id", ["worker-0", "coordinator-0", "metadata-0", "exporter-0"])
def test_no_rpc_listener_accepts_a_wrong_token(cluster, tmp_path, target_id):
    """`cluster status` calls a supervisor's RPC address, which here is that of `target_id`."""
    client = Cluster(tmp_path)
    shutil.copytree(cluster.cluster_directory / "credentials", client.cluster_directory / "credentials")
    layout = json.loads((cluster.cluster_directory / "cluster.json").read_text())
    processes = {process["id"]: process for process in layout["processes"]}
    layout["processes"] = [processes["metadata-0"] | {"address": processes[target_id]["address"]}]
    layout["processes"].append(processes["coordinator-0"] | {"machine": "stopped"})
    (client.cluster_directory / "cluster.json").write_text(json.dumps(layout | {"is_local": False, "host": "stopped"}))
    (client.cluster_directory / "run").mkdir()
    (client.cluster_directory / "run/coordinator-0.pid").touch()
    client.run_command("cluster", "status")
    (client.cluster_directory / "credentials/token").write_text("wrong")
    assert client.run_json("cluster", "status", expected_status=1)["error"]["code"] == "unauthenticated"


def test_a_url_takes_its_credentials_from_the_environment(cluster, foreign_credentials):
    url = f"{'https' if cluster.is_tls else 'http'}://{cluster.get_process('coordinator-0')['address']}"
    credentials = cluster.cluster_directory / "credentials"

    def run_tercet(environment, *arguments):
        command = [TERCET_PROGRAM, "--cluster", url, *arguments, "--json"]
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)

    status = json.loads(run_tercet({"TERCET_CREDENTIALS": credentials}, "cluster", "status").stdout)
    assert [process["id"] for process in status["processes"]] == ["coordinator-0", "worker-0", "worker-1"]
    job = ["distinct", "links", "--key", "src_device"]
    assert run_tercet({"TERCET_CREDENTIALS": credentials}, *job).returncode == 0
    token = (credentials / "token").read_text().strip()
    assert run_tercet({"TERCET_TOKEN": token}, *job).returncode == (2 if cluster.is_tls else 0)
    assert run_tercet({}, *job).returncode == 2
    assert run_tercet({"TERCET_CREDENTIALS": foreign_credentials}, *job).returncode == 1


def test_files_are_private_and_secrets_stay_in_the_credentials_directory(cluster):
    token = (cluster.cluster_directory / "credentials/token").read_text().strip()
    for name in ("credentials", "config", "logs", "data/worker-0", "data/metadata-0"):
        for path in (cluster.cluster_directory / name).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                assert path.is_dir() or stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
                assert name not in ("config", "logs") or token not in path.read_text(), path
    for process in cluster.list_processes():
        assert read_process_state(process["pid"])
        assert token not in Path(f"/proc/{process['pid']}/cmdline").read_text()


def test_a_readable_token_is_refused(cluster):
    token_path = cluster.cluster_directory / "credentials/token"
    token_path.chmod(0o644)
    try:
        assert "chmod 600" in cluster.run_command("cluster", "status", expected_status=2).stderr
    finally:
        token_path.chmod(0o600)


def test_each_certificate_names_its_listener(start_cluster):
    cluster = start_cluster(worker_count=2, options=["--tls"])
    cluster.run_command("cluster", "up", "--workers", 3)
    context = create_tls_context(cluster.cluster_directory / "credentials")
    for process_id in ("coordinator-0", "worker-0", "worker-2"):
        connection = http.client.HTTPSConnection(get_http_address(cluster, process_id), timeout=30, context=context)
        with contextlib.closing(connection):
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {get_token(cluster)}"})
            assert connection.getresponse().status == 200
