"""A batch's report names the resource that a test has made far slower than the others."""

import itertools
import re
import signal

import pytest
from support.cluster import Cluster, wait_until
from support.data import generate_flows

from bench.throttles import Throttles, enable_throttles
from bench.values import FLOW_SCHEMA

SORT_JOBS = [{"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}]
RESOURCES = {"cpu", "disk", "network", "export", "waiting"}


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    enable_throttles(cluster)
    try:
        cluster.start_cluster(3, "128MiB", 1, "--coordinators", 3)
        cluster.ingest_table("flows", generate_flows(300_000), FLOW_SCHEMA)
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.close_cluster()


def check_limiting_resource(report, expected_resource):
    shares = report["resource_shares"]
    print(report["elapsed_seconds"], shares)
    assert set(shares) == RESOURCES and sum(shares.values()) == pytest.approx(1)
    assert report["limiting_resource"] == expected_resource and shares[expected_resource] > 0.5, shares


def start_night(cluster, *options):
    return cluster.start_command(
        "run", cluster.write_json({"jobs": SORT_JOBS}), "--json", "--run-id", "night", *options
    )


def wait_for_dominant_delay(cluster):
    """Wait until the batch has spent most of its time in its present state, however slow the host is."""
    end_seconds = 8 + 3 * cluster.run_json("batch", "show", "night")["elapsed_seconds"]
    wait_until(lambda: cluster.run_json("batch", "show", "night")["elapsed_seconds"] > end_seconds, "the delay ends")


def test_many_sketches_are_limited_by_the_cpu(cluster):
    cluster.ingest_table("flows", generate_flows(1_500_000), FLOW_SCHEMA)
    keys = itertools.permutations(["src_addr", "dst_addr", "src_port", "dst_port", "start_time", "bytes"])
    job = {"kind": "f2", "dataset": "flows", "epsilon": 0.2, "delta": 1e-9}
    jobs = [job | {"name": f"f2-{seed}", "seed": seed, "key": key} for seed, key in enumerate(keys)][:300]
    check_limiting_resource(cluster.run_json("run", cluster.write_json({"jobs": jobs})), "cpu")


def test_slow_disks(cluster):
    Throttles(cluster).set_rates(disk_bytes_per_second=500_000, link_bytes_per_second=0)
    check_limiting_resource(cluster.run_checked_batch(SORT_JOBS), "disk")


def test_slow_links_beside_busy_disks(cluster):
    Throttles(cluster).set_rates(disk_bytes_per_second=4_000_000, link_bytes_per_second=150_000)
    check_limiting_resource(cluster.run_checked_batch(SORT_JOBS), "network")


def test_a_paused_exporting_client(cluster):
    failpoint = cluster.set_failpoint("export.before_part", "once pause")
    process = start_night(cluster, "--output", cluster.create_path())
    cluster.wait_for_failpoint(failpoint)
    wait_for_dominant_delay(cluster)
    process.send_signal(signal.SIGCONT)
    check_limiting_resource(cluster.finish_batch(process), "export")


def test_stopped_workers_count_as_waiting(cluster):
    failpoints = {
        worker: cluster.set_failpoint("task.scan.before_start", "once crash", worker)
        for worker in cluster.list_process_ids("worker")
    }
    process = start_night(cluster)
    for failpoint in failpoints.values():
        cluster.wait_for_failpoint(failpoint)
    wait_for_dominant_delay(cluster)
    for worker in failpoints:
        cluster.start_process(worker)
    check_limiting_resource(cluster.finish_batch(process), "waiting")


def test_the_shares_survive_failovers_during_and_after_the_batch(cluster):
    throttles = Throttles(cluster)
    throttles.set_rates(disk_bytes_per_second=0, link_bytes_per_second=60_000)
    process = start_night(cluster, "--no-wait")
    cluster.finish_batch(process)

    def get_network_seconds():
        report = cluster.run_json("batch", "show", "night")
        return report["elapsed_seconds"] * (report["resource_shares"] or {"network": 0})["network"]

    wait_until(lambda: get_network_seconds() > 5, "the batch has waited for the network")
    leader = cluster.wait_for_leader()
    cluster.wait_for_failpoint(cluster.set_failpoint("batch.after_store_resources", "once enable"))
    # The next leader finds unlimited links, so it can only inherit the time.
    cluster.kill_process(leader)
    throttles.set_rates(disk_bytes_per_second=0, link_bytes_per_second=0)
    cluster.start_process(leader)
    shares = cluster.run_json("batch", "wait", "night")["resource_shares"]
    assert get_network_seconds() > 4

    cluster.kill_process(cluster.wait_for_leader())
    assert cluster.run_json("batch", "show", "night")["resource_shares"] == shares


@pytest.mark.parametrize("job_count", [1, 2])
def test_run_and_batch_show_print_the_shares(cluster, job_count):
    jobs = [SORT_JOBS[0] | {"name": f"sorted-{index}"} for index in range(job_count)]
    run_text = cluster.run_command("run", cluster.write_json({"jobs": jobs}), "--run-id", "night").stdout
    report = cluster.run_json("batch", "show", "night")
    for text in (run_text, cluster.run_command("batch", "show", "night").stdout):
        resource, shares = re.search(r"^Limiting resource: (\w+) \((.*)\)$", text, re.MULTILINE).groups()
        assert resource == report["limiting_resource"]
        assert shares == ", ".join(f"{name} {share:.0%}" for name, share in report["resource_shares"].items())
