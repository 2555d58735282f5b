"""Seeded fault schedules, and planted bugs that prove the harness can fail.

TERCET_FAULT_SEEDS=FIRST:END selects other schedules; `make soak` runs 200. TERCET_DISK_FAULT_SEEDS does the same for
the schedules of disk faults, TERCET_SINGLE_DISK_SEEDS for those with several disks per worker, and
TERCET_DECOMMISSION_SEEDS for those that remove workers.
"""

import os
import pprint

import pytest
from faults import checker
from faults.harness import run_schedule
from faults.network import has_network_namespaces
from faults.schedule import (
    LEADER_FAILPOINTS,
    WORKER_FAILPOINTS,
    Fault,
    Phase,
    Schedule,
    draw_decommission_schedule,
    draw_disk_schedule,
    draw_schedule,
    draw_single_disk_schedule,
)
from support.data import REPOSITORY_DIRECTORY
from support.disks import has_mount_namespaces

SEEDS = range(*map(int, os.environ.get("TERCET_FAULT_SEEDS", "0:2").split(":")))
DECOMMISSION_SEEDS = range(*map(int, os.environ.get("TERCET_DECOMMISSION_SEEDS", "0:2").split(":")))
DISK_SEEDS = range(*map(int, os.environ.get("TERCET_DISK_FAULT_SEEDS", "0:4").split(":")))
SINGLE_DISK_SEEDS = range(*map(int, os.environ.get("TERCET_SINGLE_DISK_SEEDS", "0:4").split(":")))


def check_schedule(schedule, directory):
    violations = run_schedule(schedule, directory)
    if violations:
        lines = [f"{promise}: {description:.3000}" for promise, description in violations[:10]]
        (directory / "violations.txt").write_text("\n".join(lines))
        pytest.fail("\n".join([*lines, pprint.pformat(schedule, width=160), f"logs: {directory}"]), pytrace=False)


def test_every_scheduled_failpoint_exists():
    source = "".join(path.read_text() for path in (REPOSITORY_DIRECTORY / "src").rglob("*.cpp"))
    assert [name for name in WORKER_FAILPOINTS + LEADER_FAILPOINTS if f'"{name}"' not in source] == []


@pytest.mark.parametrize("seed", SEEDS)
def test_schedule(seed, tmp_path):
    check_schedule(draw_schedule(seed, has_partitions=has_network_namespaces()), tmp_path)


@pytest.mark.parametrize("seed", DISK_SEEDS)
def test_disk_faults(seed, tmp_path):
    check_schedule(draw_disk_schedule(seed), tmp_path)


@pytest.mark.skipif(not (has_network_namespaces() and has_mount_namespaces()), reason="needs user namespaces")
@pytest.mark.parametrize("seed", SINGLE_DISK_SEEDS)
def test_single_disk_faults(seed, tmp_path):
    check_schedule(draw_single_disk_schedule(seed), tmp_path)


@pytest.mark.parametrize("seed", DECOMMISSION_SEEDS)
def test_decommissioning(seed, tmp_path):
    check_schedule(draw_decommission_schedule(seed), tmp_path)


@pytest.mark.skipif(not has_network_namespaces(), reason="needs unshare, ip, nft and user namespaces")
@pytest.mark.parametrize(("target", "peer"), [("worker-0", "worker-1"), ("leader", "worker")])
def test_progress_during_a_partial_partition(target, peer, tmp_path):
    phase = Phase([Fault("partition", target, ([peer], "both"))], is_held=True)
    check_schedule(Schedule(0, [phase]), tmp_path)


@pytest.mark.parametrize(
    ("planted_bugs", "promise", "text"),
    [
        ([("bug.duplicate_partial", None)], checker.STATISTICS, "expected"),
        ([("bug.drop_partial", None)], checker.STATISTICS, "expected"),
        (
            [("bug.mix_splitters", "worker-0"), ("bug.skip_sort_verification", None)],
            checker.SORTED_OUTPUT,
            "out of order",
        ),
    ],
)
def test_wrong_results_are_caught(planted_bugs, promise, text, tmp_path):
    violations = run_schedule(Schedule(0, worker_count=3), tmp_path, planted_bugs)
    assert any(name == promise and text in description for name, description in violations), violations


def test_an_acknowledgement_after_one_copy_is_caught(tmp_path):
    schedule = Schedule(0, [Phase([Fault("empty_disk", "worker-0")])], worker_count=3, stall_timeout_seconds=2)
    violations = run_schedule(schedule, tmp_path, [("bug.acknowledge_one_copy", None)])
    assert "segment" in dict(violations).get(checker.DURABILITY, ""), violations


def test_an_unfenced_leader_is_caught(tmp_path):
    phases = [
        Phase([Fault("failpoint", "leader", ("commit.before_catalog", "once pause"))], is_held=True),
        Phase([Fault("kill", "leader", delay_seconds=1)]),
    ]
    # A checkpoint of the successor would supersede the deposed leader's write.
    failpoints = [("bug.unfenced_leader", None), ("catalog.skip_checkpoint", None)]
    violations = run_schedule(Schedule(0, phases, stall_timeout_seconds=2), tmp_path, failpoints)
    assert "not in the catalog" in dict(violations).get(checker.DURABILITY, ""), violations
