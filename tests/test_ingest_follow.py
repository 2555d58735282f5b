"""`ingest --follow` stores each finished file once."""

import itertools
import json
import os
import random
import re
import shutil
import socket
import struct
import subprocess
import time

import pytest
from support.cluster import wait_until
from support.failpoint_gate import FailpointGate
from support.http_api import read_metrics
from support.storage import read_parts
from test_ingest_skip_stored import Spool


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def count_records(spool):
    datasets = spool.cluster.run_json("dataset", "list")["datasets"]
    return sum(dataset["record_count"] for dataset in datasets if dataset["name"] == spool.dataset)


def wait_for_metrics(spool, **expected):
    def has_expected_values():
        metrics = read_metrics(spool.cluster, spool.cluster.wait_for_leader())
        return expected == {name: metrics.get(f'tercet_{name}{{dataset="{spool.dataset}"}}') for name in expected}

    wait_until(has_expected_values, f"the metrics are {expected}")


def stop_follower(spool, follower):
    follower.terminate()
    return spool.cluster.finish_command(follower)


def test_a_bad_file_is_counted_and_stored_after_its_repair(cluster):
    spool = Spool(cluster)
    for index in range(7):
        spool.write_file(f"{index}.csv", [index, "x"] if index == 2 else [index])
    (spool.directory / "link.csv").symlink_to("absent")
    spool.write_file("next.csv.tmp", [7])
    follower = spool.start_ingest("--follow", "--interval", 0.2, "--schema", cluster.write_schema({"n": "u64"}))
    wait_for_metrics(spool, followers=1, follower_bad_files=2, follower_backlog_files=0)
    wait_until(lambda: count_records(spool) == 6, "the other files are stored")
    (spool.directory / "link.csv").unlink()
    (spool.directory / "next.csv.tmp").rename(spool.directory / "next.csv")
    spool.write_file("2.csv", [2, 8])
    spool.write_file("3.csv", [3, 9])
    wait_until(lambda: count_records(spool) >= 10, "the changed files are stored")
    wait_for_metrics(spool, follower_bad_files=0, follower_backlog_files=0)
    process = stop_follower(spool, follower)
    assert sum(json.loads(line)["record_count"] for line in process.stdout.splitlines()) == 10
    assert process.stderr.count('value "x"') == process.stderr.count("link.csv") == 1
    assert spool.read_values() == list(range(10))


def test_a_file_is_not_stored_within_the_interval(cluster):
    spool = Spool(cluster)
    os.utime(spool.write_file("a.csv", [1]), (1, 1))
    follower = spool.start_ingest("--follow", "--interval", 3600)
    wait_for_metrics(spool, followers=1, follower_backlog_files=0)
    assert (stop_follower(spool, follower).stdout, count_records(spool)) == ("", 0)


def test_a_backlog_with_copies_is_divided_for_a_small_leader(start_cluster):
    spool = Spool(start_cluster(2, options=["--coordinator-memory", "32MiB"]))
    for index in range(5000):
        spool.write_file(f"{index}.csv", [index % 4990])
    follower = spool.start_ingest("--follow", "--interval", 0.1)
    wait_until(lambda: count_records(spool) >= 4990, "the backlog is stored")
    wait_for_metrics(spool, follower_bad_files=0, follower_backlog_files=0)
    stop_follower(spool, follower)
    assert spool.read_values() == list(range(4990))


def test_invalid_options_end_the_follower(cluster):
    spool = Spool(cluster)
    for option in (["--batch-id", "a"], ["--interval", "nan"], ["--schema", "absent"], ["--timezone", "absent"]):
        spool.get_error("--follow", *option)
    spool.directory.rmdir()
    assert "needs directories" in spool.get_error("--follow")


def build_netflow_packet(generator, sequence, unix_seconds):
    """Return a NetFlow v5 packet of 30 flows, which start at `unix_seconds`."""
    packet = struct.pack("!HHIIII4x", 5, 30, 5000, unix_seconds, 0, 30 * sequence)
    for _ in range(30):
        byte_count, port = generator.randrange(40, 10**6), generator.randrange(1024, 65536)
        packet += generator.randbytes(8) + struct.pack("!8xIIIIHHxBB9x", 1, byte_count, 5000, 5000, port, 443, 16, 6)
    return packet


@pytest.mark.skipif(not shutil.which("nfcapd"), reason="needs nfdump")
def test_nfcapd_feeds_a_follower_while_processes_are_killed(start_cluster, tmp_path, request):
    cluster = start_cluster(3, coordinator_count=3)
    spool, generator, sequences = Spool(cluster), random.Random(1), itertools.count()
    capture_directory, script_path = tmp_path / "capture", tmp_path / "spool-flows"
    capture_directory.mkdir()
    script_path.write_text(
        f'#!/bin/sh\noutput={spool.directory}/$(basename "$1").csv\n'
        'TZ=UTC nfdump -r "$1" -o csv >"$output.tmp" && mv "$output.tmp" "$output"\n'
    )
    script_path.chmod(0o755)
    address = (f"127.0.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(1, 254)}", 9995)
    command = ["nfcapd", "-w", capture_directory, "-t", "2", "-b", address[0], "-p", str(address[1])]
    collector = subprocess.Popen([*command, "-x", f"{script_path} %d/%f"], stderr=subprocess.DEVNULL)
    sender = socket.socket(type=socket.SOCK_DGRAM)
    for finalizer in (sender.close, collector.wait, collector.terminate):
        request.addfinalizer(finalizer)
    start_seconds = int(time.time())

    def send_flows_until(is_done):
        def send_packet():
            sender.sendto(build_netflow_packet(generator, next(sequences), start_seconds), address)
            return is_done()

        wait_until(send_packet, "the follower advances")

    options = ["--follow", "--interval", 0.2, "--schema", "flow", "--timezone", "UTC"]
    cluster.set_failpoint("ingest.before_commit", "once crash")
    follower = spool.start_ingest(*options)
    send_flows_until(lambda: follower.poll() == -9)
    for failpoint, worker_id in [("commit.before_catalog", "worker-0"), ("commit.before_acknowledgement", "worker-1")]:
        path = cluster.set_failpoint(failpoint, "once crash", leader_id := cluster.wait_for_leader())
        follower = spool.start_ingest(*options)
        cluster.kill_process(worker_id)
        stored_count = count_records(spool)
        send_flows_until(lambda count=stored_count: count_records(spool) > count)
        follower.kill()
        cluster.wait_for_failpoint(path)
        cluster.start_process(worker_id)
        cluster.start_process(leader_id)

    def read_totals(path):
        text = subprocess.check_output(["nfdump", "-I", "-r", path], text=True)
        return [int(re.search(rf"^{name}: (\d+)", text, re.MULTILINE)[1]) for name in ("Flows", "Bytes")]

    def has_empty_interval():
        return any(read_totals(path)[0] == 0 for path in sorted(capture_directory.glob("nfcapd.2*"))[file_count + 1 :])

    follower, file_count = spool.start_ingest(*options), len(list(capture_directory.glob("nfcapd.2*")))
    wait_until(has_empty_interval, "nfcapd has written every flow")
    expected = list(map(sum, zip(*map(read_totals, capture_directory.glob("nfcapd.2*")), strict=True)))
    wait_until(lambda: count_records(spool) >= expected[0], "every flow is stored")
    wait_for_metrics(
        spool, follower_backlog_files=0, follower_bad_files=0, dataset_last_record_timestamp_seconds=start_seconds
    )
    stop_follower(spool, follower)
    directory = cluster.create_path()
    cluster.run_batch([{"name": "all", "kind": "sort", "dataset": spool.dataset, "key": ["bytes"]}], directory)
    byte_counts = [count for table in read_parts(directory / "all") for count in table["bytes"].to_pylist()]
    assert [len(byte_counts), sum(byte_counts)] == expected


def test_a_follower_stores_a_file_whose_dataset_is_created_during_the_commit(cluster):
    spool, other_spool = Spool(cluster), Spool(cluster)
    spool.write_file("a.csv", [1])  # Its inferred type is u64.
    gate = FailpointGate(cluster, "ingest.before_first_read")
    follower = spool.start_ingest("--follow", "--interval", 0.1)
    gate.wait_for_thread()
    cluster.run_command("ingest", spool.dataset, other_spool.write_file("b.csv", [-1]))
    # The follower commits this file only after it has finished with the first.
    spool.write_file("c.csv", [2])
    gate.release_thread()
    wait_until(lambda: 2 in spool.read_values(), "c.csv is stored")
    stop_follower(spool, follower)
    assert spool.read_values() == [-1, 1, 2]
