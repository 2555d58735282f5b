"""One process that cannot work stops neither the others nor the operator's commands."""

import contextlib
import json
import shutil
import socketserver
import struct
import threading

import pytest
from support.cluster import wait_until
from support.etcd import EtcdHistory, encode_text
from support.exports import check_manifest
from support.storage import assert_dataset_equals, build_sort_job, generate_rows, ingest_rows


@pytest.mark.parametrize("options", [[], ["--plaintext"]])
def test_a_host_with_old_credentials_stops_no_other_host(deployment, options):
    lines = ["1", "2", "3", "4"]
    deployment.run_init(lines, "--memory", "64MiB", "--threads", 1, *options)
    for number in (1, 2, 3, 4):
        deployment.start_host(number)
    deployment.wait_until_healthy()
    for number in (1, 2, 3):
        deployment.hosts[number].stop_cluster()
    shutil.rmtree(deployment.cluster_directory / "credentials")
    deployment.run_init(lines)
    for number in (1, 2, 3):
        deployment.start_host(number)
    cause = "token" if options else "certificate"
    wait_until(lambda: cause in deployment.get_process("exporter-3")["detail"], "the status names the cause")
    wait_until(
        lambda: all(process["state"] == "up" for process in deployment.list_processes("coordinator")),
        "the coordinators are up",
    )
    wait_until(
        lambda: (
            "unauthenticated"
            in deployment.hosts[4].run_command("cluster", "status", "--json", expected_status=None).stdout
        ),
        "the status on the missed host fails",
    )


def test_a_missing_disk_stops_only_its_worker(start_cluster):
    cluster = start_cluster(4)
    table = generate_rows(100, seed=0)
    ingest_rows(cluster, "t", table)
    for worker_id in ("worker-2", "worker-3"):
        cluster.kill_process(worker_id)
    data_directory = cluster.get_data_directory("worker-3")
    shutil.rmtree(data_directory)
    data_directory.symlink_to(cluster.create_path() / "missing")
    assert "worker-3 has exited" in cluster.run_command("cluster", "up", expected_status=1).stderr
    assert cluster.get_process("worker-2")["pid"]
    cluster.run_command("cluster", "decommission", "worker-3")
    assert_dataset_equals(cluster, "t", [table])


def test_a_missing_export_disk_stops_only_the_exporters(start_cluster, tmp_path):
    disk_directory = tmp_path / "disk"
    disk_directory.mkdir()
    export_root = tmp_path / "exports"
    export_root.symlink_to(disk_directory)
    cluster = start_cluster(options=("--export-root", export_root))
    cluster.stop_cluster()
    disk_directory.rename(tmp_path / "unmounted")
    assert "exporter-" in cluster.run_command("cluster", "up", expected_status=1).stderr
    assert all(worker["pid"] for worker in cluster.list_processes("worker"))


def write_old_leader_record(etcd):
    fields = {"format_version": 2, "epoch": 1, "id": "coordinator-1", "address": etcd.addresses["metadata-0"]}
    record = json.dumps(fields)
    etcd.call_until_answered("metadata-0", "kv/put", {"key": encode_text("leader"), "value": encode_text(record)})
    return record


def test_a_leader_of_an_older_version_loses_its_lease(start_cluster):
    cluster = start_cluster()
    etcd = EtcdHistory(cluster)
    # Workers would report the simulated leader as unreachable, which also ends a lease.
    for process_id in ["coordinator-0", *cluster.list_process_ids("worker")]:
        cluster.kill_process(process_id)
    record = write_old_leader_record(etcd)
    start = cluster.start_command("cluster", "start", "coordinator-0")

    def has_renewal_failed():
        comparison = {"key": encode_text("leader"), "target": "VALUE", "value": encode_text(record)}
        renewal = {"request_put": {"key": encode_text("renewal")}}
        response = etcd.call_member("metadata-0", "kv/txn", {"compare": [comparison], "success": [renewal]})
        return response and not response.get("succeeded")

    wait_until(has_renewal_failed, "the new coordinator takes the lease", 30)
    cluster.finish_command(start)


class OldRpcGreeting(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            self.request.recv(1024)
            self.request.sendall(self.server.greeting)
            self.server.greeting_count += 1


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_coordinator_takes_no_lease_from_the_etcd_of_another_version(start_cluster, is_silent):
    cluster = start_cluster()
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    cluster.kill_process("coordinator-0")
    if is_silent:
        write_old_leader_record(EtcdHistory(cluster))
    term_count = log_path.read_text().count("leadership_acquired")
    config_path = cluster.cluster_directory / "config/coordinator-0.json"
    config = json.loads(config_path.read_text())
    with socketserver.TCPServer(("127.0.0.1", 0), OldRpcGreeting) as supervisor:
        supervisor.greeting = b"" if is_silent else struct.pack("<4sIQ", b"TRCS", 4, 0)
        supervisor.greeting_count = 0
        threading.Thread(target=supervisor.serve_forever).start()
        try:
            config["metadata_members"][0]["address"] = "{}:{}".format(*supervisor.server_address)
            config_path.write_text(json.dumps(config))
            cluster.start_process("coordinator-0")
            wait_until(lambda: supervisor.greeting_count >= 20, "the coordinator keeps asking the supervisor", 30)
            assert log_path.read_text().count("leadership_acquired") == term_count
        finally:
            supervisor.shutdown()


@pytest.mark.parametrize("options", [[], ["--plaintext"]])
def test_a_coordinator_and_an_exporter_with_old_credentials_are_skipped(deployment, tmp_path, options):
    lines = ["1", "2", "3"]
    (export_root := tmp_path / "exports").mkdir()
    deployment.run_init(lines, "--memory", "64MiB", "--threads", 1, "--export-root", export_root, *options)
    for number in (1, 2, 3):
        deployment.start_host(number)
    deployment.wait_until_healthy()
    ingest_rows(deployment, "events", generate_rows(100, seed=1))
    for host in deployment.hosts.values():
        host.stop_cluster()
    shutil.rmtree(deployment.cluster_directory / "credentials")
    deployment.run_init(lines)
    deployment.hosts[1].run_command("cluster", "up")
    for number in (2, 3):
        deployment.start_host(number)
    deployment.run_command("cluster", "recover", "--force")
    (deployment.cluster_directory / "leader-hint").write_text("0")
    manifest_path = deployment.write_json({"jobs": [build_sort_job("events")]})
    deployment.run_command("run", manifest_path, "--output", export_root, "--distributed")
    assert check_manifest(export_root / "all")["record_count"] == 100
