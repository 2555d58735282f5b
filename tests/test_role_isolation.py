"""No role changes another owner's batch, export, metrics series or dataset settings, through any route with a name."""

import re
import shutil
import uuid

import pytest
from support.cluster import wait_until
from support.commands import write_text
from support.http_api import read_metrics
from support.roles import call_http, create_role_client, read_error_code
from support.storage import build_sort_job, generate_rows, ingest_rows
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in
from test_permissions import list_permission_rows

ROWS = generate_rows(1000, seed=1)


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, export_root):
    return start_module_cluster(2, options=["--export-root", export_root])


def list_requests(name, created_sequence):
    """Map each route to the bodies of valid requests, in an order in which the last ones remove the objects."""
    manifest = {"jobs": [build_sort_job(name) | {"key": ["value"]}]}
    return {
        "PUT /v1/batches/{batch_id}": [{"manifest": manifest}, {"rerun_of": name, "all": True}, {"repair_of": name}],
        "POST /v1/batches/{batch_id}/parts": [{}],
        "POST /v1/batches/{batch_id}/cancel": [{}],
        "POST /v1/jobs/{job_id}/cancel": [{}],
        "POST /v1/jobs/{job_id}/publish": [{"error": "failed"}],
        "DELETE /v1/jobs/{job_id}/output": [None],
        "DELETE /v1/batches/{batch_id}": [None],
        "PUT /v1/tables/{name}": [{"content": "key,label\n2,b\n"}],
        "DELETE /v1/tables/{name}": [None],
        "DELETE /v1/summaries/{name}": [None],
        "PUT /v1/tokens/{name}": [{"role": "admin"}],
        "DELETE /v1/tokens/{name}": [None],
        "POST /v1/datasets/{name}/add-column": [{"column": "site", "type": "u8", "default": 1}],
        "POST /v1/datasets/{name}/set-sort-key": [{"sort_key": ["value"]}],
        "POST /v1/datasets/{name}/undo": [{"batch_id": "first"}],
        "POST /v1/datasets/{name}/compact": [{"net": True}],
        "POST /v1/datasets/{name}/delete": [{"where": "value > 0"}],
        "POST /v1/datasets/{name}/expire": [{"before": "1971-01-01", "allow_empty": True}],
        "POST /v1/datasets/{name}/replace": [{"job_id": f"{name}.0"}],
        "POST /v1/datasets/{name}/drop": [{"created_sequence": created_sequence}],
    }


def send_requests(client, name, requests):
    """Return the statuses of each route's requests."""
    statuses = {}
    for route, bodies in requests.items():
        method, path = re.sub(r"\{\w+\}", name, route.replace("{job_id}", f"{name}.0")).split()
        statuses[route] = {call_http(client, method, path, body)[0] for body in bodies}
    return statuses


def test_the_requests_cover_every_route_that_changes_a_named_object():
    routes = {route for route in list_permission_rows() if re.fullmatch(r"(?!GET)\w+ .*\{(?!index).*", route)}
    assert routes == set(list_requests("name", 1))


def read_tree(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def read_state(cluster, name, directory):
    report, description = cluster.run_json("batch", "show", name), cluster.run_json("dataset", "describe", name)
    metrics = read_metrics(cluster, "coordinator-0")
    return {
        "batch": [report["owner"], [(job["state"], job["result"]) for job in report["jobs"]]],
        "dataset": description,
        "export": read_tree(directory),
        "metrics": {series: value for series, value in metrics.items() if f'batch="{name}"' in series},
        "tables": cluster.run_json("table", "list"),
        "tokens": cluster.run_json("token", "list"),
    }


@pytest.mark.parametrize("owner_role", ["read", "admin", "cluster"])
def test_no_role_changes_what_another_owner_has(cluster, export_root, owner_role):
    name = "night" + "".join(chr(ord("a") + byte % 26) for byte in uuid.uuid4().bytes)
    token = create_role_client(cluster, "read" if owner_role == "cluster" else owner_role, name)
    owner, directory = cluster if owner_role == "cluster" else token, export_root / name
    reader, collector = (create_role_client(cluster, role) for role in ("read", "ingest"))
    ingest_rows(cluster, name, ROWS, "--batch-id", "first")
    cluster.run_command("table", "put", name, write_text(cluster, "key,label\n1,a\n"))
    command = ["run", cluster.write_json({"jobs": [build_sort_job(name)]}), "--distributed", "--output", directory]
    owner.run_command(*command, "--run-id", name)
    wait_until(lambda: read_state(cluster, name, directory)["metrics"], "the batch has its series")
    expected_state = read_state(cluster, name, directory)
    requests = list_requests(name, expected_state["dataset"]["created_sequence"])

    assert send_requests(collector, name, requests) == {route: {403} for route in requests}
    statuses = send_requests(reader, name, requests)
    assert statuses.pop("PUT /v1/batches/{batch_id}") <= {403, 409} and set().union(*statuses.values()) == {403}
    stored_job_id = reader.run_json(*command[:2])["jobs"][0]["job_id"]
    for client in (reader, collector):
        assert read_error_code(client, *command, "--run-id", name) in ("conflict", "permission_denied")
        assert read_error_code(client, "batch", "repair", name, *command[2:]) == "permission_denied"
        export_command = ["export", stored_job_id, *command[2:4], directory / "all"]
        assert read_error_code(client, *export_command) == "permission_denied"
        client.run_command(*command, expected_status=1)
    assert read_state(cluster, name, directory) == expected_state

    # The series of a run ID is its name without the date.
    reader.run_command(*command[:2], "--run-id", f"{name}-2026-01-05")
    assert expected_state["metrics"].items() <= read_state(cluster, name, directory)["metrics"].items()
    statuses = send_requests(create_role_client(cluster, "admin"), name, requests)
    assert 403 not in set().union(*statuses.values()) and statuses["POST /v1/datasets/{name}/drop"] == {200}


def test_an_ingest_token_changes_no_setting_of_a_dataset(cluster):
    collector = create_role_client(cluster, "ingest")

    def ingest_row(client, number, *options, expected_status=0):
        path = write_text(cluster, f"time,n\n2026-01-05 12:00:00,{number}\n")
        return client.run_command("ingest", "settings", path, *options, expected_status=expected_status)

    def read_settings():
        description = cluster.run_json("dataset", "describe", "settings")
        return [description[name] for name in ("schema", "replica_count", "sort_key")]

    ingest_row(cluster, 1, "--timezone=+02:00", "--sort-key=n", "--replicas=3")
    expected_settings = read_settings()
    ingest_row(collector, 2, "--timezone=+05:00", "--replicas=2")
    ingest_row(collector, 3, "--sort-key=time", expected_status=2)
    ingest_row(collector, 3, "--schema", cluster.write_schema({"n": "u8"}), expected_status=2)
    assert read_settings() == expected_settings
    ingest_row(cluster, 4)
    result = cluster.run_json("sort", "settings", "--key=n", "--limit=1", "--where=n = 4")["jobs"][0]["result"]
    assert result["rows"][0]["time"] == "2026-01-05T10:00:00.000Z"


def test_a_follower_does_not_replace_the_report_of_another_tokens_follower(cluster, tmp_path):
    def wait_for_metric(name, value):
        series = f'tercet_{name}{{dataset="followed"}}'
        wait_until(lambda: read_metrics(cluster, "coordinator-0").get(series) == value, f"{series} is {value}")

    (tmp_path / "bad.csv").write_text("n\nx\n")
    command = [
        "ingest",
        "followed",
        tmp_path,
        "--follow",
        "--interval=0.1",
        "--schema",
        cluster.write_schema({"n": "u8"}),
    ]
    for index, options in enumerate([[], ["--set=n=1"]], 1):
        client = create_role_client(cluster, "ingest")
        follower = client.start_command(*command, *options)
        wait_for_metric("followers", index)
        wait_for_metric("follower_bad_files", 1)
        follower.terminate()
        client.finish_command(follower)


def test_a_missed_publication_removes_only_the_exports_of_its_token(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(2, options=["--export-root", tmp_path])
    ingest_rows(cluster, "events", ROWS)
    reader, other = (create_role_client(cluster, "read") for _ in range(2))
    clients = {"of-administrator": cluster, "of-other": other, "of-reader": reader}
    command = ["run", cluster.write_json({"jobs": [build_sort_job("events")]}), "--distributed", "--output"]
    with run_exporters_in(cluster, tmp_path / "machines"):
        for name, client in clients.items():
            client.run_command(*command, MACHINE_LOCAL_PATH / name)
        shutil.rmtree(tmp_path / "machines/worker-0/output")  # As a witness, it then confirms manifest_hash 0.
        *directories, own_directory = (tmp_path / "machines/worker-1/output" / name / "all" for name in clients)
        expected_trees = list(map(read_tree, directories))
        assert all(expected_trees) and (own_directory / "_manifest.json").exists()
        body = {"generation": 2**62, "publication_number": 2**62, "manifest_hash": 0}
        body |= {"witnesses": ["worker-0"], "machines": ["worker-1"]}
        for name in clients:
            path = f"/v1/missed-publications?directory={MACHINE_LOCAL_PATH / name}/all"
            assert call_http(reader, "POST", path, body)[0] == 200
        wait_until(lambda: not (own_directory / "_manifest.json").exists(), "the reader's export is removed")
        assert list(map(read_tree, directories)) == expected_trees
