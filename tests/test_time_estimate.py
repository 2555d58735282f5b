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
