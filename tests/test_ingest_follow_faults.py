"""`ingest --follow` stores only finished versions, and sets aside only the files that an error concerns."""

import gzip
import json
import os
import re
import select
import shutil
import subprocess
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM, wait_until
from test_ingest_follow import count_records, stop_follower, wait_for_metrics
from test_ingest_skip_stored import Spool
from test_ingest_table_formats import write_log_file

FOLLOW = ["--follow", "--interval", 0.2]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def read_first_line(pipe):
    wait_until(lambda: select.select([pipe], [], [], 0)[0], "the follower prints a line")
    return pipe.readline()


def wait_for_records(spool, record_count):
    wait_until(lambda: count_records(spool) >= record_count, f"{record_count} records are stored")


@pytest.mark.parametrize("change", ["append", "copytruncate"])
def test_a_file_that_changes_after_its_selection_is_not_committed(start_cluster, change):
    spool = Spool(start_cluster(2))
    path = spool.write_file("log.csv", [100, 200])
    spool.write_file("other.csv", [7])
    follower, gate = spool.start_blocked_ingest("ingest.before_first_read", *FOLLOW)
    if change == "copytruncate":
        shutil.copy(path, spool.directory / "log-1.csv")
    path.write_text("n\n100\n200\n3" if change == "append" else "n\n100\n2")
    # The follower waits at its next read, or before the commit of the cut value.
    next_gate = type(gate)(spool.cluster, "ingest.before_commit")
    gate.release_thread()
    next_gate.wait_for_thread()
    spool.write_file("log.csv", [100, 200, 300] if change == "append" else [300])
    next_gate.release_thread()
    wait_for_records(spool, 4)
    stop_follower(spool, follower)
    assert spool.read_values() == [7, 100, 200, 300]


def test_a_transfer_that_ends_during_the_search_for_bad_files_sets_no_other_file_aside(start_cluster):
    spool = Spool(start_cluster(2))
    spool.write_file("first.csv", [1])
    spool.cluster.finish_command(spool.start_ingest("--skip-stored"))
    contents = {spool.directory / f"{value}.csv.gz": gzip.compress(f"n\n{value}\n".encode()) for value in (2, 3)}
    for path, content in contents.items():
        path.write_bytes(content[:-10])
    spool.write_file("good.csv", [4])
    follower, gate = spool.start_blocked_ingest("follow.before_find_bad_files", *FOLLOW, "--threads", 1)
    first_path, second_path = contents
    first_path.write_bytes(contents[first_path])
    gate.release_thread()
    wait_for_metrics(spool, follower_bad_files=1, follower_backlog_files=0)
    second_path.write_bytes(contents[second_path])
    wait_for_records(spool, 4)
    assert "good.csv" not in stop_follower(spool, follower).stderr
    assert spool.read_values() == [1, 2, 3, 4]


def test_the_interval_starts_when_the_follower_sees_a_file(cluster):
    """An old change time proves nothing, since a file server's clock can be behind."""
    spool = Spool(cluster)
    path = spool.write_file("a.csv", [1])
    wait_until(lambda: spool.write_file("_clock.csv", []).stat().st_ctime > path.stat().st_ctime + 2, "the file is old")
    start_time = spool.write_file("_clock.csv", []).stat().st_ctime
    follower = spool.start_ingest("--follow", "--interval", 2)
    read_first_line(follower.stdout)
    assert spool.write_file("_clock.csv", []).stat().st_ctime - start_time > 1.9
    stop_follower(spool, follower)
    assert spool.read_values() == [1]


def test_an_incomplete_copy_does_not_displace_its_original(cluster):
    spool = Spool(cluster)
    (spool.directory / "a-copy.csv").write_bytes(spool.write_file("a.csv", [100, 200, 300]).read_bytes()[:-6])
    spool.write_file("b.csv", [7])
    follower = spool.start_ingest(*FOLLOW)
    wait_for_metrics(spool, follower_bad_files=1, follower_backlog_files=0)
    assert "a-copy.csv may be an incomplete copy" in stop_follower(spool, follower).stderr
    assert spool.read_values() == [7, 100, 200, 300]


def test_many_bad_files_are_set_aside(cluster):
    spool = Spool(cluster)
    for index in range(40):
        spool.write_file(f"{index:02}.csv", [index, "x"] if index % 2 else [index])
    follower = spool.start_ingest(*FOLLOW, "--schema", cluster.write_schema({"n": "u64"}))
    wait_for_metrics(spool, follower_bad_files=20, follower_backlog_files=0)
    stop_follower(spool, follower)
    assert spool.read_values() == list(range(0, 40, 2))


def test_files_that_repeat_traffic_are_all_set_aside(cluster):
    spool = Spool(cluster)
    time = "2026-01-05T08:00:00.250000+0000"
    endpoints = {"src_ip": "192.0.2.1", "dest_ip": "10.0.0.1", "dest_port": 443, "proto": "TCP", "timestamp": time}
    counters = {
        "flow": {"pkts_toserver": 2, "pkts_toclient": 0, "bytes_toserver": 600, "bytes_toclient": 0},
        "netflow": {"pkts": 2, "bytes": 600},
    }
    for port in (1, 2):
        for name, values in counters.items():
            event = endpoints | {"src_port": port, "event_type": name, name: values | {"start": time, "end": time}}
            (spool.directory / f"{name}-{port}.json").write_text(json.dumps(event) + "\n")
    follower = spool.start_ingest(*FOLLOW, "--schema", "flow")
    wait_for_metrics(spool, follower_bad_files=4, follower_backlog_files=0)
    assert stop_follower(spool, follower).stderr.count("--skip-type netflow") == 4
    assert count_records(spool) == 0
    assert spool.store_new("--schema", "flow", "--skip-type", "netflow")[0] == 2


@pytest.mark.parametrize(
    "entry", ["unreadable", "unsearchable", "export", "unfinished_export", "table", "other_table", "commit_markers"]
)
def test_a_bad_subdirectory_does_not_stop_the_other_files(cluster, request, entry):
    spool, other = Spool(cluster), Spool(cluster)
    directory = spool.directory / "bad"
    other.write_file("a.csv", [5])
    if entry.endswith("export"):
        other.store_new()
        cluster.run_command("sort", other.dataset, "--key", "n", "--output", directory)
        part_path = next(directory.rglob("part-*"))
        part_path.unlink() if entry == "export" else part_path.with_name("part-incomplete.parquet").touch()
    elif entry == "unreadable":
        directory.mkdir(mode=0)
        request.addfinalizer(directory.rmdir)
    elif entry == "unsearchable":
        directory.mkdir()
        spool.write_file("bad/a.csv", [5])
        directory.chmod(0o600)
        request.addfinalizer(lambda: directory.chmod(0o700))
    elif entry == "commit_markers":
        directory.mkdir()
        for value in (5, 6):
            spool.write_file(f"bad/{value}.csv", [value])
        (directory / "_committed_1").touch()
    else:
        directory.mkdir()
        name = spool.write_file("bad/a.parquet", [5]).name
        if entry == "table":
            write_log_file(directory, f"{0:020}.json", [{"add": {"path": path}} for path in (name, "absent.parquet")])
        else:
            (directory / ".hoodie").mkdir()
    spool.write_file("good.csv", [1])
    # Root reads any directory, unless it lacks these capabilities.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    command = [
        TERCET_PROGRAM,
        "--cluster",
        cluster.cluster_directory,
        "ingest",
        spool.dataset,
        spool.directory,
        *FOLLOW,
    ]
    follower = subprocess.Popen(map(str, prefix + command), env=cluster.environment, stderr=subprocess.PIPE, text=True)
    request.addfinalizer(follower.kill)
    wait_for_records(spool, 1)
    wait_for_metrics(spool, follower_bad_files=1, follower_backlog_files=0)
    follower.terminate()
    assert str(directory) in follower.communicate()[1]
    assert spool.read_values() == [1]


def test_the_files_of_a_dropped_dataset_are_stored_again(cluster):
    spool = Spool(cluster)
    spool.write_file("a.csv", [1])
    follower = spool.start_ingest(*FOLLOW)
    wait_for_records(spool, 1)
    cluster.run_command("dataset", "drop", spool.dataset)
    spool.write_file("b.csv", [2])
    wait_for_records(spool, 2)
    stop_follower(spool, follower)
    assert spool.read_values() == [1, 2]


def test_a_follower_starts_before_its_cluster_and_outlasts_a_restore(start_cluster, tmp_path):
    spool = Spool(cluster := start_cluster(2))
    spool.write_file("a.csv", [1])
    spool.store_new()
    cluster.run_command("cluster", "down")
    subprocess.run(["cp", "-aLT", cluster.cluster_directory, tmp_path / "backup"], check=True)
    spool.write_file("b.csv", [2])
    follower = spool.start_ingest(*FOLLOW)
    assert "the cluster is stopped" in read_first_line(follower.stderr)
    cluster.run_command("cluster", "up")
    wait_for_records(spool, 2)
    cluster.run_command("cluster", "down")
    shutil.rmtree(cluster.cluster_directory)
    subprocess.run(["cp", "-aT", tmp_path / "backup", cluster.cluster_directory], check=True)
    cluster.run_command("cluster", "up")
    wait_for_records(spool, 2)
    stop_follower(spool, follower)
    assert spool.read_values() == [1, 2]


def test_the_documented_nfcapd_script_keeps_the_file_of_each_router(cluster, tmp_path):
    spool = Spool(cluster)
    document = (Path(__file__).parents[1] / "docs/ingest.md").read_text()
    script = re.search(r"```bash\n(#!/bin/sh\n.*?)```", document, re.DOTALL)[1]
    # The capture files of this test are CSV already.
    script = 'nfdump() { cat "$2"; }\n' + script.replace("/var/spool/flows", str(spool.directory))
    for router_index in range(2):
        path = tmp_path / f"router-{router_index}/nfcapd.202601050000"
        path.parent.mkdir()
        path.write_text(f"n\n{router_index}\n")
        subprocess.run(["sh", "-c", script, "spool-flows", path], check=True)
    spool.store_new()
    assert spool.read_values() == [0, 1]
