"""`tercet plan` for hypothetical clusters."""

import json
import subprocess

import pytest
from support.cluster import TERCET_PROGRAM

SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"]}
TARGET_OPTIONS = ["--workers", 1000, "--records", "3e13", "--bytes", "870TB"]


def run_plan(jobs, *options):
    command = [TERCET_PROGRAM, "--json", "plan", "-", *map(str, options)]
    return subprocess.run(command, input=json.dumps({"jobs": jobs}), capture_output=True, text=True, check=False)


def read_plan(jobs, *options):
    return json.loads(run_plan(jobs, *TARGET_OPTIONS, *options).stdout)


def test_resource_times_follow_from_the_bytes_and_the_rates():
    plan = read_plan([SORT], "--bandwidth", "100MB", "--disk-bandwidth", "50MB")
    network_bytes = plan["io"].pop("network_bytes")
    assert plan["io"]["storage_read_bytes"] == pytest.approx(870e12, rel=0.01)
    assert plan["resource_seconds"]["network"] == pytest.approx(network_bytes / 1000 / 100e6)
    assert plan["resource_seconds"]["disk"] == pytest.approx(sum(plan["io"].values()) / 1000 / 50e6)
    assert plan["estimated_seconds"] == pytest.approx(plan["resource_seconds"]["disk"], rel=0.01)
    assert read_plan([SORT], "--disk-operations", 1)["estimated_seconds"] > plan["estimated_seconds"]


def test_free_disk_space_decides_the_key_windows():
    ample, short, refused = (read_plan([SORT], "--disk", size)["jobs"][0] for size in ("10TB", "500GB", "20GB"))
    assert ample["window_count"] == 1 < short["window_count"] <= 16
    assert short["disk_bytes"] <= 1000 * 500e9 and short["rounds"]["planned"] == 2
    assert refused["state"] == "refused"


def test_a_smaller_graph_takes_less_time():
    jobs = [{"name": "graph", "kind": "components", "dataset": "links"}]

    def estimate_seconds(*options):
        return json.loads(run_plan(jobs, "--workers", 16, "--records", 1e9, *options).stdout)["estimated_seconds"]

    assert estimate_seconds("--devices", 1e5, "--links", 1e6) < estimate_seconds("--devices", 1e7) < estimate_seconds()
    result = run_plan(jobs, "--workers", 16, "--records", 1e9, "--links", "many")
    assert result.returncode != 0 and '"many' in result.stdout + result.stderr


def test_a_rack_sends_its_share_of_the_shuffle_through_its_uplink():
    unlimited = read_plan([SORT], "--rack-size", 40)
    plan = read_plan([SORT], "--rack-size", 40, "--rack-bandwidth", "1GB")
    # Each of a rack's 40 machines sends equally to 999 others, of which 960 are in other racks.
    expected_seconds = 40 * plan["io"]["network_bytes"] / 1000 * 960 / 999 / 1e9
    assert plan["resource_seconds"]["uplink"] == pytest.approx(expected_seconds)
    assert plan["estimated_seconds"] >= expected_seconds > 5 * unlimited["estimated_seconds"]
    assert read_plan([SORT], "--rack-size", 2000, "--rack-bandwidth", "1GB")["resource_seconds"]["uplink"] == 0
    result = run_plan([SORT], *TARGET_OPTIONS, "--rack-bandwidth", "1GB")
    assert result.returncode == 2 and "--rack-size" in result.stdout + result.stderr


def test_exports_on_the_worker_disks_take_scratch_space_from_every_sort():
    jobs = [SORT | {"name": key, "key": [key]} for key in ("bytes", "packets", "src_port", "dst_port")]
    separate, shared = (read_plan(jobs, "--disk", "4TB", *options) for options in ([], ["--export-to-worker-disks"]))
    assert [job["window_count"] for job in separate["jobs"]] == [1] * 4
    assert [job["window_count"] for job in shared["jobs"]] == [2] * 4
    assert shared["io"]["storage_read_bytes"] == pytest.approx(8 * 870e12)
    assert read_plan(jobs, "--disk", "2TB", "--export-to-worker-disks")["jobs"][3]["state"] == "refused"


@pytest.mark.parametrize(
    ("where", "options", "expected_share"),
    [
        ("start_time >= '2026-01-05' and start_time < '2026-01-06'", ["--days", 30], 1 / 30),
        ("start_time >= '2026-01-05' and start_time < '2026-01-12'", ["--days", 30], 7 / 30),
        ("start_time >= '2025-01-05' and start_time < '2026-01-06'", ["--days", 30], 1),
        ("start_time >= '2026-01-05' and start_time < '2026-01-12'", [], 1),
        ("start_time >= '2200-01-05'", ["--days", 30], 1 / 30),
        ("start_time >= '2001-01-05'", ["--days", 30], 1),
        ("start_time < '2001-01-05'", ["--days", 30], 1),
        ("protocol = 6", ["--days", 30], 1),
    ],
)
def test_time_filters_select_days_of_a_hypothetical_dataset(where, options, expected_share):
    plan = read_plan([SORT | {"where": where}], "--disk", "10TB", *options)
    assert plan["io"]["storage_read_bytes"] == pytest.approx(expected_share * 870e12)


def test_an_invalid_filter_fails_only_its_job():
    jobs = read_plan([SORT, SORT | {"name": "invalid", "where": "missing = 1"}], "--days", 30)["jobs"]
    assert [job["state"] for job in jobs] == ["planned", "failed"]


def test_parts_with_ipv6_rows_decide_whether_a_sort_spills():
    def list_spilling_caps(key):
        plans = {size: read_plan([SORT | {"key": [key]}], "--memory", f"{size}GB") for size in range(16, 66, 2)}
        return {size for size, plan in plans.items() if "second pass on disk" in plan["jobs"][0]["explanation"]}

    address_caps = list_spilling_caps("src_addr")
    assert 16 in address_caps and 64 not in address_caps
    assert list_spilling_caps("exporter_id") < address_caps


def test_the_estimate_is_between_full_overlap_and_none():
    plan = read_plan([SORT])
    seconds = [plan["resource_seconds"][resource] for resource in ("cpu", "disk", "network")]
    assert 1.05 * max(seconds) < plan["estimated_seconds"] < sum(seconds)
