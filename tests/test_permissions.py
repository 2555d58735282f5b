"""Every HTTP route and RPC method, on every listener, for every role and for a revoked token."""

import base64
import contextlib
import json
import re
import ssl
import struct

import pyarrow as pa
import pytest
from support.cluster import wait_until
from support.data import REPOSITORY_DIRECTORY
from support.http_api import get_token
from support.roles import call_http, call_rpc, create_role_client, get_address, list_audit_events, open_connection
from support.storage import build_sort_job, generate_rows, ingest_rows

ROLES = ["read", "ingest", "admin"]
PROCESS_IDS = ["coordinator-0", "worker-0", "metadata-0", "exporter-0"]
# The expected permissions. The role admin has those of the other two, and every route.
OPERATION_PATTERNS = {
    "read": r"GET (?!/v1/tokens).*|\w+ /v1/(plan|query|missed-publications|batches/.*|jobs/.*)"
    r"|segment\.read|part\.(read|relay)"
    r"|export\.(directory|parts|ping|read_late_rows|renew_leases)|metadata\.read_status"
    r"|process\.(find_foreign_directory|read_version)",
    "ingest": r"GET /health|GET /openapi\.json|POST /v1/uploads/.*|segment\.write",
}
OPERATION_PATTERNS["admin"] = "|".join([r"\w+ /.*", *OPERATION_PATTERNS.values()])


def find_in_sources(pattern):
    paths = [*REPOSITORY_DIRECTORY.glob("src/**/*.h"), *REPOSITORY_DIRECTORY.glob("src/**/*.cpp")]
    return {match for path in paths for match in re.findall(pattern, path.read_text())}


def list_permission_rows():
    return set(re.findall(r'\{"([^"]+)", k', (REPOSITORY_DIRECTORY / "src/rpc/permissions.cpp").read_text()))


def list_methods():
    return find_in_sources(r'kMethod = "([^"]+)"')


def read_constant(name):
    (value,) = find_in_sources(rf"{name} = (\d+)")
    return int(value)


def is_permitted(role, operation):
    return re.fullmatch(OPERATION_PATTERNS[role], operation) is not None


@pytest.fixture(scope="module", params=["plaintext", "tls"])
def cluster(request, start_module_cluster, tmp_path_factory):
    is_tls = request.param == "tls"
    cluster = start_module_cluster(2, options=["--export-root", tmp_path_factory.mktemp("export"), *["--tls"] * is_tls])
    cluster.is_tls = is_tls
    return cluster


@pytest.fixture(scope="module")
def clients(cluster):
    clients = {role: create_role_client(cluster, role) for role in ROLES}
    clients["revoked"] = create_role_client(cluster, "admin")
    cluster.run_command("token", "revoke", clients["revoked"].token_name)
    return clients


def test_every_route_and_method_has_a_permission(cluster):
    assert {row for row in list_permission_rows() if " " not in row} == list_methods()
    paths = json.loads((REPOSITORY_DIRECTORY / "docs/openapi.json").read_text())["paths"]
    routes = {f"{method.upper()} {path}" for path, methods in paths.items() for method in methods}
    assert routes | {f"POST {path}" for path in find_in_sources(r'kRoute = "([^"]+)"')} <= list_permission_rows()
    for process_id in PROCESS_IDS:
        assert "permission_missing" not in (cluster.cluster_directory / f"logs/{process_id}.log").read_text()


@pytest.mark.parametrize("role", [*ROLES, "revoked"])
def test_every_route(cluster, clients, role):
    client = clients[role]
    requests = [("coordinator-0", row) for row in sorted(list_permission_rows()) if " " in row]
    for process_id, route in [*requests, ("worker-0", "GET /health"), ("worker-0", "GET /metrics")]:
        method, path = re.sub(r"\{\w+\}", "absent.0", route).split()
        earlier_count = len(list_audit_events(cluster, client.token_name))
        status, text = call_http(client, method, path, None if method == "GET" else [], process_id)
        if role != "revoked" and is_permitted(role, route):
            assert status in (200, 400, 404) and "no route" not in text[:100], (route, text)
            continue
        assert status == (401 if role == "revoked" else 403), (route, text)
        if process_id == "coordinator-0":
            assert len(list_audit_events(cluster, client.token_name)) == earlier_count + 1, route


@pytest.mark.parametrize("role", [*ROLES, "revoked"])
def test_every_method(clients, role):
    """The empty message is invalid, so a permitted request has no effect either."""
    for method in sorted(list_methods()):
        codes = {call_rpc(clients[role], process_id, method) for process_id in PROCESS_IDS}
        if role == "revoked":
            assert codes == {"unauthenticated"}, method
        elif is_permitted(role, method):
            assert codes - {"unavailable", "not_leader"} == {"corrupt"}, method
        else:
            assert codes == {"permission_denied"}, method


def test_a_capability_is_for_one_part_and_one_token(cluster, clients):
    ingest_rows(clients["ingest"], "events", generate_rows(1000, seed=1))
    reader = clients["read"]
    job_id = reader.run_batch([build_sort_job("events")])["jobs"][0]["job_id"]
    part = json.loads(call_http(reader, "GET", f"/v1/jobs/{job_id}/parts")[1])["parts"][0]
    segment_id, capability, worker_id = part["segment_id"], part["capability"], part["replicas"][0]["machine"]
    feature_version = read_constant("kMinRunningFeatureVersion")

    def read_segment(client, segment_id, capability):
        message = struct.pack("<IQ?", feature_version, segment_id, False)
        return call_rpc(client, worker_id, "segment.read", message, capability)

    assert read_segment(reader, segment_id, capability) == "ok"
    for arguments in [
        (reader, segment_id, ""),
        (reader, segment_id + 1, capability),
        (reader, segment_id + 1, capability.replace(str(segment_id), str(segment_id + 1))),
        (clients["admin"], segment_id, capability),
    ]:
        assert read_segment(*arguments) == "permission_denied", arguments
    part_request = struct.pack("<Q?I", segment_id, False, 0)
    for process_id, method, fields in [
        (worker_id, "part.read", part_request),
        ("coordinator-0", "part.relay", bytes(12) + part_request + bytes(8)),
    ]:
        message = struct.pack("<I", feature_version) + fields
        assert call_rpc(reader, process_id, method, message, capability) == "permission_denied", method
    message = struct.pack("<IQQ?QQ", feature_version, segment_id, 1, False, 1, 0)
    assert call_rpc(clients["ingest"], worker_id, "segment.write", message) == "permission_denied"


def test_only_the_token_that_opened_an_upload_can_end_or_extend_it(cluster, clients):
    for route, fields in [("abort", b""), ("extend", bytes(4))]:
        message = struct.pack("<IQ", read_constant("kMinRunningFeatureVersion"), 1) + fields + bytes(4)
        text = base64.b64encode(pa.compress(message, "zstd", asbytes=True)).decode()
        body = {"version": read_constant("kUploadProtocolVersion"), "message": text}
        assert call_http(clients["ingest"], "POST", f"/v1/uploads/{route}", body)[0] == 403
        assert call_http(cluster, "POST", f"/v1/uploads/{route}", body)[0] == (200 if route == "abort" else 409)


def test_an_edited_token_is_refused(cluster):
    client = create_role_client(cluster, "read")
    (client.cluster_directory / "credentials/token").write_text(get_token(client).replace("read", "admin", 1))
    assert call_http(client, "GET", "/health")[0] == 401
    assert {call_rpc(client, process_id, "export.ping") for process_id in PROCESS_IDS} == {"refused"}


def test_a_revocation_reaches_every_listener_that_has_accepted_the_token(cluster):
    client = create_role_client(cluster, "read")

    def list_codes():
        return {call_rpc(client, process_id, "task.poll") for process_id in PROCESS_IDS}

    assert list_codes() == {"permission_denied"}
    cluster.run_command("token", "revoke", client.token_name)
    assert call_http(client, "GET", "/v1/cluster")[0] == 401
    wait_until(lambda: list_codes() == {"unauthenticated"}, "every process refuses the token")
    assert call_http(client, "GET", "/metrics", process_id="worker-0")[0] == 401


@pytest.mark.parametrize("role", ROLES)
def test_a_directory_gives_no_access_to_etcd(cluster, clients, role):
    directory = clients[role].cluster_directory
    names = ["token", *["authority.pem", "certificate.pem", "key.pem"] * cluster.is_tls]
    paths = {path for path in directory.rglob("*") if path.is_file()}
    assert paths == {directory / "cluster.json", *(directory / "credentials" / name for name in names)}
    for name in ["token", "key.pem", "authority-key.pem"]:
        secret = (cluster.cluster_directory / "credentials" / name).read_text().strip()
        assert not any(secret in path.read_text() for path in paths)

    def is_served(client, field):
        address = get_address(cluster, "metadata-0", field)
        with contextlib.suppress(ssl.SSLError, ConnectionError), open_connection(client, address, True) as connection:
            connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return connection.recv(5) == b"HTTP/"
        return False

    for field in ["http_address", "peer_address"] * cluster.is_tls:
        assert is_served(cluster, field) and not is_served(clients[role], field), field
