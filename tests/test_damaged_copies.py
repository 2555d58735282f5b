"""One damaged copy of the catalog or of a job record changes no answer, and is named and replaced."""

import shlex
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM, get_comparable_results, wait_until
from support.etcd import MEMBER_IDS, EtcdHistory, damage_database, encode_text
from support.storage import SCHEMA, generate_rows

JOBS = [
    {"name": "ranked-values", "kind": "ranks", "dataset": "events", "column": "value", "values": [2**62]},
    {"name": "all", "kind": "sort", "dataset": "events", "key": ["time"]},
]
UNSHARE = ["unshare", "--map-root-user", "--mount"]
RECORD_COUNT = 21131
# A pattern in the database, and the offset from it of the byte to damage.
DAMAGES = {
    "result": (rb'"count":21131', 9),
    "catalog": (rb"value/storage/[^\x00]*?changes/", 100),
    "key": (rb"value/batches/v\d+/index/", 0),
    "leader": (rb'"format_version":', 17),
    "renewal": (rb"\x0a\x07renewal", 8),
    # The entry then looks like an unreferenced chunk, so only a comparison of the members reveals that it is missing.
    "missing": (rb"value/batches/v\d+/index/", 0, b"chunk"),
}


def store_results(cluster):
    cluster.ingest_table("events", generate_rows(RECORD_COUNT, seed=1), SCHEMA)
    report = cluster.run_json("run", cluster.write_json({"jobs": JOBS}), "--run-id", "night")
    for member_id in cluster.list_process_ids("metadata"):
        path = cluster.get_data_directory(member_id) / "etcd/member/snap/db"
        wait_until(lambda path=path: b'"count":21131' in path.read_bytes(), f"{member_id} writes its database")
    return get_comparable_results(report)


def read_log(cluster, process_id):
    return (cluster.cluster_directory / f"logs/{process_id}.log").read_text()


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_etcd_member_is_replaced(start_cluster, damage):
    cluster = start_cluster(coordinator_count=3)
    expected = store_results(cluster)
    history = EtcdHistory(cluster)
    cluster.kill_process("metadata-2")  # So the other two have the most recent logs, and start on their databases.
    history.write_keys("metadata-0")
    cluster.stop_cluster()
    assert damage_database(cluster.get_data_directory("metadata-0"), *DAMAGES[damage]) > 0
    cluster.run_command("cluster", "up")
    assert get_comparable_results(cluster.run_json("batch", "show", "night")) == expected
    cluster.run_checked_batch(JOBS)
    cluster.wait_until_healthy()
    named_ids = [process["id"] for process in cluster.list_processes() if "damaged" in process["detail"]]
    assert named_ids == ["metadata-0"]
    request = {"key": encode_text("value/batches/"), "range_end": encode_text("value/batches0")}

    def are_members_equal():
        entries = [history.call_until_answered(member_id, "kv/range", request)["kvs"] for member_id in MEMBER_IDS]
        return entries[0] == entries[1] == entries[2]

    wait_until(are_members_equal, "the members have equal entries", timeout_seconds=20)


def test_a_damaged_lone_member_is_named_and_recovered(start_cluster):
    cluster = start_cluster()
    store_results(cluster)
    cluster.stop_cluster()
    damage_database(cluster.get_data_directory("metadata-0"), *DAMAGES["result"])
    message = cluster.run_command("cluster", "up", expected_status=1).stderr
    assert "metadata-0 cannot start: its database is damaged" in message
    assert cluster.run_json("cluster", "recover")["is_metadata_replaced"]
    cluster.run_checked_batch(JOBS)


def damage_commit_records(cluster, worker_id, is_truncated=False):
    with (cluster.get_data_directory(worker_id) / "commit_records").open("r+b") as file:
        offset = file.read().rindex(b"events")
        file.seek(offset)
        file.truncate() if is_truncated else file.write(b"E")


def wait_for_commit_records(cluster):
    paths = [cluster.get_data_directory(name) / "commit_records" for name in cluster.list_process_ids("worker")]
    wait_until(lambda: all(path.exists() for path in paths), "every recorder has a copy")  # A receipt needs only two.
    wait_until(lambda: len({path.read_bytes()[4096:] for path in paths}) == 1, "the recorders have equal copies")


@pytest.mark.parametrize("is_truncated", [False, True])
def test_recover_skips_a_damaged_recorder(start_cluster, is_truncated):
    cluster = start_cluster()
    cluster.ingest_table("events", generate_rows(1000, seed=1), SCHEMA)
    cluster.wait_until_healthy()
    wait_for_commit_records(cluster)
    cluster.run_command("cluster", "stop", "metadata-0")
    damage_commit_records(cluster, "worker-0", is_truncated)
    cluster.replace_data_directory("metadata-0")
    cluster.start_process("metadata-0")
    assert cluster.run_json("cluster", "recover")["damaged_recorders"] == ["worker-0"]
    cluster.run_checked_batch(JOBS)
    wait_for_commit_records(cluster)


def test_a_running_recorder_replaces_its_damaged_copy(start_cluster):
    cluster = start_cluster()
    cluster.ingest_table("events", generate_rows(1000, seed=1), SCHEMA)
    wait_for_commit_records(cluster)
    damage_commit_records(cluster, "worker-0")
    cluster.wait_for_failpoint(cluster.set_failpoint("commit_record.verify_now", "once enable", "worker-0"))
    wait_for_commit_records(cluster)
    assert "commit_records_truncated" in read_log(cluster, "worker-0")


def check_state_is_kept(cluster, expected_text):
    wait_until(lambda: expected_text in cluster.get_process("metadata-0")["detail"], "the status names the cause")
    message = cluster.run_command("cluster", "recover", expected_status=1).stderr
    assert expected_text in message
    assert "run `tercet cluster recover`" not in read_log(cluster, "metadata-0")


def copy_programs(directory, commit_interval):
    """Return a `tercet` whose etcd serves for `commit_interval` before it writes its database."""
    directory.mkdir()
    for name in ("tercet", "tercet-core", "tercet-server"):
        shutil.copy(TERCET_PROGRAM.with_name(name), directory)
    command = shlex.join([str(TERCET_PROGRAM.with_name("etcd")), f"--backend-batch-interval={commit_interval}"])
    (directory / "etcd").write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    (directory / "etcd").chmod(0o700)
    return directory / "tercet"


@pytest.mark.parametrize("commit_interval", ["100ms", "1s"], ids=["default", "slow_commit"])
def test_a_full_disk_is_named_and_keeps_the_log(start_cluster, tmp_path, commit_interval):
    if subprocess.run([*UNSHARE, "mount", "-t", "tmpfs", "tmpfs", tmp_path], check=False).returncode != 0:
        pytest.skip("cannot mount tmpfs in a user namespace")
    cluster = start_cluster()
    expected, history = store_results(cluster), EtcdHistory(cluster)
    directory = cluster.get_data_directory("metadata-0")
    cluster.run_command("cluster", "stop", "metadata-0")
    for path in directory.rglob("*.tmp"):
        path.unlink()
    script = 'mount -t tmpfs -o size=300m tmpfs "$1" && cp -r "$2"/. "$1" && shift 2 && exec "$@"'
    command = [*UNSHARE, "sh", "-c", script, "sh", directory]
    command += [cluster.copy_data_directory("metadata-0"), copy_programs(tmp_path / "bin", commit_interval)]
    command += cluster.build_command("cluster", "start", "metadata-0")[1:]
    subprocess.run(command, env=cluster.environment, check=True)
    filler_path = Path(f"/proc/{cluster.get_process('metadata-0')['supervisor_pid']}/root{directory}/filler")
    filler_path.write_bytes(bytes(shutil.disk_usage(filler_path.parent).free - 2**20))
    request = {"key": encode_text("filler"), "value": encode_text("x" * 2**20)}
    wait_until(lambda: history.call_member("metadata-0", "kv/put", request, 60) is None, "etcd fills its disk")
    check_state_is_kept(cluster, "is full")
    filler_path.unlink()
    assert not cluster.run_json("cluster", "recover")["is_metadata_replaced"]
    assert get_comparable_results(cluster.run_json("batch", "show", "night")) == expected


def test_an_occupied_port_is_named_and_keeps_the_log(start_cluster):
    cluster = start_cluster()
    expected = store_results(cluster)
    host, _, port = cluster.get_process("metadata-0")["addresses"][-1].rpartition(":")
    cluster.run_command("cluster", "stop", "metadata-0")
    with socket.create_server((host, int(port))):
        cluster.start_process("metadata-0")
        check_state_is_kept(cluster, "Address already in use")
    assert get_comparable_results(cluster.run_json("batch", "show", "night")) == expected


def test_a_member_that_cannot_rejoin_keeps_its_log(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    store_results(cluster)
    host, _, port = cluster.get_process("metadata-0")["addresses"][-1].rpartition(":")
    cluster.run_command("cluster", "stop", "metadata-0")
    EtcdHistory(cluster).write_keys("metadata-1")
    with socket.create_server((host, int(port))):
        cluster.start_process("metadata-0")
        wait_until(lambda: "already in use" in cluster.get_process("metadata-0")["detail"], "the cause is named")
        databases = cluster.get_data_directory("metadata-0").glob("etcd/member/snap/db")
        assert any(b'"count":21131' in path.read_bytes() for path in databases)
    cluster.wait_until_healthy()
