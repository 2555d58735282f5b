"""Role tokens across failovers, recoveries, wrong clocks and expired capabilities, and on other kinds of cluster."""

import time

from support.clocks import restart_with_adjustable_clock
from support.cluster import wait_until
from support.failpoint_gate import FailpointGate
from support.roles import call_http, create_role_client, list_audit_events, read_error_code, try_call_rpc
from support.storage import (
    assert_dataset_equals,
    build_sort_job,
    count_rows,
    finish_ingest,
    generate_rows,
    ingest_rows,
    read_parts,
    start_ingest,
)
from test_catalog_recovery import back_up_processes, roll_back_processes
from test_object_storage import minio  # noqa: F401

from bench.minio import BUCKET


def test_an_upload_an_export_and_a_revocation_survive_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=3, options=["--export-root", tmp_path / "export"])
    collector, reader, revoked = (create_role_client(cluster, role) for role in ["ingest", "read", "read"])
    tables = [generate_rows(20_000, seed) for seed in range(2)]
    ingest_rows(collector, "events", tables[0])
    write_gate, read_gate = (FailpointGate(cluster, name) for name in ["ingest.before_chunk", "export.before_fetch"])
    ingest = start_ingest(collector, "events", tables[1])
    options = ["--run-id", "night", "--distributed", "--output", tmp_path / "export/night"]
    batch = reader.start_command("run", cluster.write_json({"jobs": [build_sort_job("events")]}), *options)
    write_gate.wait_for_thread()
    read_gate.wait_for_thread()
    cluster.run_command("token", "revoke", revoked.token_name)
    leader_id = cluster.wait_for_leader()
    cluster.kill_process(leader_id)
    write_gate.release_thread()
    read_gate.release_thread()

    finish_ingest(cluster, ingest)
    cluster.finish_command(batch)
    assert count_rows(read_parts(tmp_path / "export/night/all")) == count_rows(tables[:1])
    assert_dataset_equals(reader, "events", tables)
    for process_id in set(cluster.list_process_ids("coordinator")) - {leader_id}:
        assert [call_http(client, "GET", "/", process_id=process_id)[0] for client in (reader, revoked)] == [200, 401]
    assert read_error_code(revoked, "dataset", "list") == "unauthenticated"
    assert read_error_code(create_role_client(cluster, "read"), "batch", "delete", "night") == "permission_denied"
    reader.run_command("batch", "delete", "night")


def test_a_rollback_of_etcd_revives_no_token(start_cluster):
    cluster = start_cluster()
    kept, revoked = (create_role_client(cluster, "read") for _ in range(2))
    backups = back_up_processes(cluster, ["metadata-0", "coordinator-0"])
    cluster.run_command("cluster", "up")
    cluster.run_command("token", "revoke", revoked.token_name)
    expected_tokens = cluster.run_json("token", "list")
    for directories in [backups, dict.fromkeys(backups)]:
        roll_back_processes(cluster, directories)
        cluster.run_command("cluster", "recover")
        assert cluster.run_json("token", "list") == expected_tokens
        assert read_error_code(revoked, "storage", "status") == "unauthenticated"
        kept.run_command("storage", "status")


def test_a_worker_that_reaches_no_leader_refuses_a_token_within_10_seconds(start_cluster, tmp_path):
    cluster = start_cluster(2, options=["--export-root", tmp_path / "export"])
    reader, table = create_role_client(cluster, "read"), generate_rows(1000, seed=1)
    ingest_rows(cluster, "events", table)
    job_id = reader.run_batch([build_sort_job("events")])["jobs"][0]["job_id"]
    gate = FailpointGate(cluster, "export.before_fetch")
    export = reader.start_command("export", job_id, "--distributed", "--output", tmp_path / "export/all")
    gate.wait_for_thread()
    assert call_http(reader, "GET", "/metrics", process_id="worker-0")[0] == 200
    cluster.kill_process("coordinator-0")
    time.sleep(10)
    assert try_call_rpc(reader, "worker-0", "segment.read") == "token_unconfirmed"
    gate.release_thread()
    cluster.start_process("coordinator-0")
    cluster.finish_command(export)
    assert count_rows(read_parts(tmp_path / "export/all")) == count_rows([table])


def test_a_client_replaces_an_expired_capability(start_cluster, tmp_path):
    cluster = start_cluster(2, memory="32MiB", options=["--export-root", tmp_path / "export"])
    client, table = create_role_client(cluster, "admin"), generate_rows(20_000, seed=1)

    def run_with_expiry(run_command, *arguments):
        failpoint_path = cluster.set_failpoint("access.expire_capability", "once enable")
        result = run_command(*arguments)
        assert not failpoint_path.exists()
        return result

    run_with_expiry(ingest_rows, client, "events", table)
    job_id = client.run_batch([build_sort_job("events")])["jobs"][0]["job_id"]
    for command in [["export", job_id], ["sort", "events", "--key", "time"]]:
        assert run_with_expiry(client.run_command, *command, "--output", "-").stdout.count("\n") == len(table) + 1
        for options in [[], ["--distributed"]]:
            directory = tmp_path / "export" / cluster.create_path().name
            run_with_expiry(client.run_command, *command, "--output", directory, *options)
            (manifest_path,) = directory.rglob("_manifest.json")
            assert count_rows(read_parts(manifest_path.parent)) == count_rows([table])
    cluster.check_peak_memory(32 << 20)


def test_capabilities_need_no_synchronized_clocks(start_cluster):
    cluster = start_cluster(2)
    for process_id, offset_seconds in [("worker-0", 86_400), ("worker-1", -86_400)]:
        restart_with_adjustable_clock(cluster, process_id)(offset_seconds)
    client, table = create_role_client(cluster, "admin"), generate_rows(20_000, seed=1)
    ingest_rows(client, "events", table)
    assert_dataset_equals(client, "events", [table])


def test_an_admin_token_of_a_deployment_removes_a_worker(deployment):
    deployment.run_init(["1", "2", "3"], "--memory", "64MiB", "--threads", 1, "--coordinators", 1)
    for number in [1, 2, 3]:
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")
    client, table = create_role_client(deployment, "admin"), generate_rows(1000, seed=1)
    ingest_rows(client, "events", table)

    def try_remove_worker():
        assert call_http(client, "POST", "/v1/workers/2/drain")[0] == 200
        return call_http(client, "DELETE", "/v1/workers/2")[0] == 200

    wait_until(try_remove_worker, "worker-2 is removed")
    expected_events = [("worker.drain", "worker-2", "done"), ("worker.remove", "worker-2", "done")]
    assert list_audit_events(deployment.hosts[1], client.token_name)[1:] == expected_events
    assert_dataset_equals(client, "events", [table])


def test_the_exporters_keep_another_tokens_export_in_a_bucket(start_cluster, minio):  # noqa: F811
    cluster = start_cluster(2, options=["--export-root", f"s3://{BUCKET}"])
    table, url = generate_rows(1000, seed=1), f"s3://{BUCKET}/team/night"
    ingest_rows(cluster, "events", table)
    owner, reader = (create_role_client(cluster, "read") for _ in range(2))
    command = ["run", cluster.write_json({"jobs": [build_sort_job("events")]}), "--distributed", "--output", url]
    for _ in range(2):
        owner.run_command(*command)
    expected_names = minio.list_names(url)
    process = reader.run_command(*command, expected_status=1)
    assert "holds an export of token" in process.stdout + process.stderr and minio.list_names(url) == expected_names
    directory = cluster.create_path()
    minio.download_directory(url, directory)
    assert count_rows(read_parts(directory / "all")) == count_rows([table])
