"""Each role's commands from its own directory, the ownership of batches and exports, and the audit log."""

import json
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest
from support.browser import Browser, import_credentials
from support.cluster import TERCET_PROGRAM
from support.daily_log import DailyLog, build_sketch_jobs
from support.data import generate_flows
from support.exports import check_export, make_sort_job, read_files, read_manifest
from support.http_api import get_token
from support.roles import call_http, create_role_client, get_address, list_audit_events, read_error_code
from support.storage import build_sort_job, generate_rows, ingest_rows
from tercet import Client, TercetError
from test_incremental_sort import JOBS, Nights, run_exporters_in
from test_ingest_lldp import format_table
from test_ingest_misreads import read_records, write_files
from test_ingest_skip_stored import Spool

from bench.oracle import FLOW_SCHEMA


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, export_root):
    cluster = start_module_cluster(options=["--tls", "--export-root", export_root])
    collector = create_role_client(cluster, "ingest")
    flows = generate_flows(20_000)
    collector.ingest_table("flows", flows, FLOW_SCHEMA)
    added_flows = generate_flows(100, seed=2).select(list(FLOW_SCHEMA))
    collector.ingest_table("flows", added_flows, FLOW_SCHEMA)
    collector.ingest_table("flows", added_flows[:50], FLOW_SCHEMA, "--retract")
    return cluster


@pytest.fixture
def reader(cluster):
    return create_role_client(cluster, "read")


@pytest.fixture
def collector(cluster):
    return create_role_client(cluster, "ingest")


def test_the_ingest_role_stores_each_format_once(cluster, collector):
    spool = Spool(collector)
    for value, name in enumerate(["a.csv", "b.csv.gz", "c.json", "d.jsonl", "e.parquet"]):
        spool.write_file(name, [value])
    with pa.ipc.new_file(spool.directory / "f.arrow", pa.schema({"n": pa.int64()})) as writer:
        writer.write_table(pa.table({"n": [5]}))
    assert not spool.run_ingest("--batch-id", "first")["duplicate"]
    assert spool.run_ingest("--batch-id", "first")["duplicate"]
    spool.write_file("g.csv", [6])
    assert spool.store_new() == (1, 6)
    spool.write_file("h.csv", [7])
    follower = spool.start_ingest("--follow", "--interval", 0.2)
    assert json.loads(follower.stdout.readline())["record_count"] == 1
    assert list_audit_events(cluster, collector.token_name) == [("dataset.ingest", spool.dataset, "done")] * 3

    cluster.run_command("token", "revoke", collector.token_name)
    spool.write_file("i.csv", [8])
    assert "is revoked" in cluster.finish_command(follower, expected_status=1).stderr
    spool.cluster = cluster
    assert spool.read_values() == list(range(8))


def test_the_ingest_role_compares_lldp_names_with_the_stored_ones(cluster, collector):
    collector.run_command("ingest", "links", write_files(cluster, format_table("sw2# ", ["ap"])))
    command = ["ingest", "links", write_files(cluster, format_table("sw1# ", ["sw2.example.org"]))]
    assert "--device-names short" in collector.run_command(*command, expected_status=2).stderr
    collector.run_command(*command, "--device-names=short")
    assert read_records(cluster, "links", ["src_device", "dst_device"]) == ["sw1|sw2", "sw2|ap"]


def test_an_lldp_ingest_reads_no_other_column(cluster, collector):
    schema_path = cluster.write_schema({"user": "string(16)", "note": "string(16)"})
    collector.run_command("ingest", "notes", write_files(cluster, "user,note\na,b\n"), "--schema", schema_path)
    command = ["ingest", "notes", write_files(cluster, format_table("sw1# ", ["ap"]))]
    command += ["--map", "user=src_device", "--map", "note=dst_device"]
    assert "--device-names exact" in collector.run_command(*command, expected_status=1).stderr
    collector.run_command(*command, "--device-names", "exact")
    assert read_records(cluster, "notes", ["user", "note"]) == ["a|b", "sw1|ap"]


def test_denied_commands_exit_with_status_1_and_change_nothing(cluster, reader, collector):
    ingest_rows(collector, "kept", generate_rows(10, seed=1), "--batch-id", "first")
    expected_description = cluster.run_json("dataset", "describe", "kept")
    for client, options in [(reader, []), (collector, ["--replace", "first"])]:
        error = ingest_rows(client, "kept", generate_rows(10, seed=2), *options, expected_status=1)["error"]
        assert error["code"] == "permission_denied"
    assert list_audit_events(cluster, collector.token_name)[1:] == [("dataset.replace-ingest", "kept", "denied")]
    for command in [["sort", "kept", "--key", "time"], ["dataset", "describe", "kept"], ["cluster", "status"]]:
        assert read_error_code(collector, *command) == "permission_denied", command
    output_directory = cluster.create_path()
    for command in [
        ["dataset", "undo", "kept", "first"],
        ["storage", "configure", "quarantine_seconds=1"],
        ["token", "create", "other", "--role", "admin", "--output", output_directory],
        ["token", "revoke", collector.token_name],
        ["cluster", "decommission", "worker-0"],
        *(["cluster", verb] for verb in ["up", "down", "restart", "recover"]),
    ]:
        assert read_error_code(reader, *command) == "permission_denied", command
    assert cluster.run_json("dataset", "describe", "kept") == expected_description and not output_directory.exists()


def test_the_read_role_runs_jobs_and_reads_results(cluster, reader):
    job = make_sort_job()
    reader.run_checked_batch([job, {"name": "hosts", "kind": "distinct", "dataset": "flows", "key": ["src_addr"]}])
    report, directory = cluster.run_batch([job])["jobs"][0], cluster.create_path()
    reader.run_command("export", report["job_id"], "--output", directory)
    check_export(cluster, job, report, directory)
    table_path = cluster.create_path(".csv")
    table_path.write_text("key,label\n6,tcp\n")
    cluster.run_command("table", "put", "transport", table_path)
    for command in [
        ["export", report["job_id"], "--output", "-"],
        ["sort", "flows", "--key", "bytes", "--output", "-"],
        ["totals", "flows", "--group-by", "transport(protocol)", "--sum", "bytes", "--output", "-"],
        ["table", "list"],
    ]:
        assert reader.run_command(*command).stdout == cluster.run_command(*command).stdout != "", command
    reader.run_command("plan", cluster.write_json({"jobs": [job]}))
    assert {process["state"] for process in reader.run_json("cluster", "wait")["processes"]} == {"up"}

    log = DailyLog(cluster, "daily")
    log.ingest_days([0, 1], 2000)
    log.cluster = reader
    log.run_jobs(build_sketch_jobs("daily")[:2])
    log.run_jobs(build_sketch_jobs("daily")[:2])


def test_the_python_package_manages_and_uses_tokens(cluster):
    administrator, directory = Client(cluster.cluster_directory, TERCET_PROGRAM), cluster.create_path()
    administrator.create_token("notebook", role="read", output_directory=directory)
    client, job = Client(directory, TERCET_PROGRAM), {"kind": "totals", "dataset": "flows", "group_by": ["protocol"]}
    assert client.run_query(job)["result"]["rows"] == administrator.run_query(job)["result"]["rows"]
    with pytest.raises(TercetError, match="denied"):
        client.list_tokens()
    administrator.revoke_token("notebook")
    assert ("notebook", True) in [(token["name"], token["is_revoked"]) for token in administrator.list_tokens()]
    with pytest.raises(TercetError, match="revoked"):
        client.run_query(job)


def test_the_read_role_opens_the_status_page(reader, tmp_path):
    import_credentials(tmp_path, reader.cluster_directory / "credentials")
    browser, address = Browser(tmp_path), get_address(reader, "coordinator-0", "http_address")
    try:
        browser.open_url(f"https://user:{get_token(reader)}@{address}/health")
        browser.open_url(f"https://{address}/")
        browser.wait_for_text("#control", "metadata-0")
        browser.wait_for_text("#datasets", "flows")
    finally:
        browser.close_browser()


def test_only_its_owner_or_an_administrator_changes_a_batch(cluster, reader):
    owner, manifest_path = create_role_client(cluster, "read"), cluster.write_json({"jobs": [make_sort_job()]})
    assert owner.run_json("run", manifest_path, "--run-id", "owned")["owner"] == owner.token_name
    requests = [
        ("POST", "/v1/batches/owned/cancel", {}),
        ("POST", "/v1/batches/owned/parts", {}),
        ("POST", "/v1/jobs/owned.sorted/cancel", {}),
        ("POST", "/v1/jobs/owned.0/publish", {}),
        ("PUT", "/v1/batches/repair", {"repair_of": "owned"}),
        ("DELETE", "/v1/jobs/owned.0/output", None),
        ("DELETE", "/v1/batches/owned", None),
    ]
    assert [call_http(reader, *request)[0] for request in requests] == [403] * len(requests)
    assert [event[1:] for event in list_audit_events(cluster, reader.token_name)] == [("owned", "denied")] * len(
        requests
    )
    assert reader.run_json("batch", "rerun", "owned", "--all")["owner"] == reader.token_name
    reader.run_command("export", "owned.0", "--output", cluster.create_path())
    create_role_client(cluster, "admin").run_command("batch", "cancel", "owned")
    owner.run_command("batch", "delete", "owned")
    expected_events = [("batch.submit", "owned", "done"), ("batch.delete", "owned", "done")]
    assert list_audit_events(cluster, owner.token_name) == expected_events


def test_the_exporters_keep_another_tokens_export(cluster, reader, export_root):
    owner, job = create_role_client(cluster, "read"), make_sort_job()
    manifest_path, report = cluster.write_json({"jobs": [job]}), reader.run_batch([job])["jobs"][0]
    for name, client in [("of-reader", owner), ("of-administrator", cluster)]:
        command = ["run", manifest_path, "--distributed", "--output", export_root / name]
        directory = export_root / name / job["name"]
        for _ in range(2):
            check_export(cluster, job, client.run_json(*command)["jobs"][0], directory)
        expected_files = read_files(directory)
        process = reader.run_command(*command, expected_status=1)
        assert "holds an export of token" in process.stdout + process.stderr
        export_command = ["export", report["job_id"], "--distributed", "--output"]
        assert read_error_code(reader, *export_command, directory) == "permission_denied"
        assert read_files(directory) == expected_files
        assert read_error_code(reader, *export_command, directory / "day=1") == "permission_denied"
    administrator, directory = create_role_client(cluster, "admin"), export_root / "of-reader" / job["name"]
    administrator.run_command(*export_command, directory)
    check_export(cluster, job, report, directory)
    assert read_manifest(directory)["owner"] == administrator.token_name


@pytest.mark.parametrize("is_incremental", [False, True])
def test_an_administrators_repair_keeps_the_owner_of_an_export(cluster, reader, export_root, is_incremental):
    job = make_sort_job(partition_by=["start_time/7d"], incremental=is_incremental)
    directory = Path(tempfile.mkdtemp(dir=export_root)) / job["name"]
    options = ["--distributed", "--output", directory.parent]
    command = ["run", cluster.write_json({"jobs": [job]}), *options]
    batch_id = reader.run_json(*command)["batch_id"]
    administrator = create_role_client(cluster, "admin")
    for client in (cluster, administrator, reader):
        (directory / read_manifest(directory)["parts"][0]["file"]).unlink()
        client.run_command("batch", "repair", batch_id, *options)
        manifest = read_manifest(directory)
        assert manifest.get("owner") == reader.token_name
        assert all((directory / part["file"]).exists() for part in manifest["parts"])
    assert {event[0] for event in list_audit_events(cluster, administrator.token_name)} == {"batch.submit"}
    reader.run_command(*command)


def test_the_read_role_merges_an_incremental_export_on_several_machines(cluster, reader, export_root, monkeypatch):
    root = Path(tempfile.mkdtemp(dir=export_root))
    (root / "client").mkdir()
    monkeypatch.chdir(root / "client")
    nights = Nights(cluster, root, "local", {"plain": JOBS["plain"]}, "parquet")
    with run_exporters_in(cluster, root):
        nights.ingest_days([0, 1])
        reader.run_command(*nights.make_command())
        nights.ingest_days([1, 2], 10)
        assert nights.check_exports(reader.run_json(*nights.make_command()))["plain"]["reused_record_count"] > 0


def test_each_change_logs_one_line(cluster):
    client, table_path = create_role_client(cluster, "admin"), cluster.create_path(".csv")
    table_path.write_text("key,label\n1,a\n")
    for index, options in enumerate([[], [], ["--replace", "ingest-1"]]):
        ingest_rows(
            client, "audited", generate_rows(100, index, day_count=3), "--batch-id", f"ingest-{index}", *options
        )
    expected_events = [("dataset.ingest", "audited")] * 2 + [("dataset.replace-ingest", "audited")]
    for command in [
        ["dataset", "undo", "audited", "ingest-2"],
        ["dataset", "expire", "audited", "--before", "1970-01-02"],
        ["dataset", "delete", "audited", "--where", f"value < {2**62}"],
        ["dataset", "add-column", "audited", "site", "--type", "u8", "--default", 0],
        ["dataset", "compact", "audited", "--net"],
        ["table", "put", "audited", table_path],
        ["table", "drop", "audited"],
        ["token", "revoke", create_role_client(cluster, "read").token_name],
    ]:
        client.run_command(*command)
        expected_events.append((".".join(command[:2]), command[2]))
    for _ in range(2):
        client.run_command("run", cluster.write_json({"jobs": [build_sort_job("audited")]}), "--run-id", "audited")
    client.run_command("storage", "configure", "quarantine_seconds=5000")
    client.run_command("dataset", "drop", "audited")
    expected_events += [
        ("batch.submit", "audited"),
        ("settings.set", "quarantine_seconds"),
        ("dataset.drop", "audited"),
    ]
    assert list_audit_events(cluster, client.token_name) == [(*event, "done") for event in expected_events]
    own_events = list_audit_events(cluster, "admin")
    assert own_events.count(("token.create", client.token_name, "done")) == 1
    assert own_events.count(("worker.register", "worker-2", "done")) == 1
    signature = get_token(client).rpartition(".")[2]
    assert not any(signature in path.read_text() for path in cluster.cluster_directory.glob("logs/*"))


def test_an_object_cannot_add_a_line_or_a_field(cluster, reader):
    assert call_http(reader, "DELETE", "/v1/tables/a%0Ab%20token=admin%22")[0] == 403
    assert list_audit_events(cluster, reader.token_name) == [("table.drop", r'"a\nb token=admin\""', "denied")]


def test_a_failed_creation_leaves_no_token_or_file(cluster, reader):
    administrator = create_role_client(cluster, "admin")
    expected_tokens, expected_token = cluster.run_json("token", "list"), get_token(reader)
    directory = cluster.create_path()
    for client, name, output_directory, expected_status in [
        (cluster, "admin", directory, 2),
        (cluster, "two words", directory, 2),
        (cluster, "n" * 65, directory, 2),
        (cluster, reader.token_name, directory, 1),
        (cluster, "new", reader.cluster_directory, 2),
        (administrator, "new", directory, 2),  # It cannot issue a certificate.
    ]:
        options = ["--role", "read", "--output", output_directory]
        client.run_command("token", "create", name, *options, expected_status=expected_status)
        assert not directory.exists()
    assert read_error_code(cluster, "token", "revoke", "absent") == "not_found"
    cluster.run_command("token", "revoke", "admin", expected_status=2)
    assert (cluster.run_json("token", "list"), get_token(reader)) == (expected_tokens, expected_token)


def test_a_new_token_of_the_same_name_owns_the_batches_of_the_revoked_one(cluster):
    name = "first.last@example.org".ljust(64, "-")
    old_client = create_role_client(cluster, "read", name)
    batch_id = old_client.run_batch([make_sort_job()], cluster.create_path())["batch_id"]
    cluster.run_command("token", "revoke", name)
    create_role_client(cluster, "read", name).run_command("batch", "delete", batch_id)
    assert read_error_code(old_client, "dataset", "list") == "unauthenticated"
