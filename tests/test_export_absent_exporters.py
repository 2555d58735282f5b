"""Exporters that restart, fall silent or are down during a distributed batch."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
import test_export_remedies
from support.cluster import TERCET_PROGRAM, ProcessId, wait_until
from support.commands import ingest_values, try_finish_command
from support.exports import MANIFEST_NAME, check_manifest
from support.failpoint_gate import FailpointGate
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in
from test_export_remedies import JOBS, SORT, Night

local_night = test_export_remedies.local_night


class RestartableExporter:
    def __init__(self, night, machine):
        self.night, self.directory, self.id = night, night.root / machine, machine.replace("worker", "exporter")
        self.pid = night.cluster.known_processes[self.id]["pid"]
        self.config_path = Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")[2]

    def restore_pid(self):
        """The cluster's status has no PID for an exporter that the test has started."""
        self.night.cluster.known_processes[self.id]["pid"] = self.pid

    def kill_process(self):
        self.restore_pid()
        self.night.cluster.kill_process(self.id)

    def start_process(self, *expected_texts):
        """Return once its log has "started" and each of `expected_texts`. Its threads log in any order."""
        cluster, command = self.night.cluster, [TERCET_PROGRAM, "exporter", self.config_path]
        process = subprocess.Popen(
            command, cwd=self.directory, env=cluster.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        self.night.exporter_stack.enter_context(process)
        self.night.exporter_stack.callback(process.kill)
        log = b""
        while not all(text in log for text in [b"started", *expected_texts]):
            assert (line := process.stdout.readline()), log
            log += line
        self.pid = ProcessId(process.pid)
        self.restore_pid()


def start_final_check(night):
    """Return the client, the gate at which its final check waits, and two exporters that have parts."""
    night.ingest_values(range(len(night.values), 400_000))
    night.cluster.clear_failpoints()
    gate = FailpointGate(night.cluster, "export.before_loss_check")
    process = night.cluster.start_command(*night.make_command({"sorted": SORT}))
    gate.wait_for_thread()
    machines = sorted({part["machine"] for part in night.read_manifest("sorted")["parts"]})
    return process, gate, RestartableExporter(night, machines[0]), RestartableExporter(night, machines[1])


def test_two_exporters_that_restart_in_turn_fail_no_check(local_night):
    process, gate, first, second = start_final_check(local_night)
    first.kill_process()
    gate.release_thread()
    time.sleep(2)
    second.kill_process()
    first.start_process()
    time.sleep(4)
    second.start_process()
    local_night.cluster.finish_command(process)
    local_night.check_exports(["sorted"])


def test_an_exporter_that_stops_once_the_other_has_returned_fails_no_check(local_night):
    process, gate, first, second = start_final_check(local_night)
    return_gate = FailpointGate(local_night.cluster, "export.after_machines_return")
    first.kill_process()
    gate.release_thread()
    time.sleep(2)
    first.start_process()
    # On a slow host, the check can miss the absence or start a repair.
    descriptor = wait_until(lambda: return_gate.try_open_writer() or process.poll() is not None, "the check continues")
    return_gate.path.unlink()
    second.kill_process()
    if descriptor is not True:
        os.close(descriptor)
    time.sleep(2)
    second.start_process()
    local_night.cluster.finish_command(process)
    local_night.check_exports(["sorted"])


def test_an_exporter_that_returns_during_a_publication_keeps_the_new_export(start_cluster, tmp_path, monkeypatch):
    """The exporters share a directory that the client does not see. The returning one is paused at its first change."""
    root = tmp_path / "machines"
    for name in ("client", "shared"):
        (root / name).mkdir(parents=True)
    monkeypatch.chdir(root / "client")
    cluster = start_cluster(options=["--export-root", root])
    for machine in cluster.list_process_ids("worker"):
        (root / machine).symlink_to("shared")
    night = Night(cluster, root, ["--output", MACHINE_LOCAL_PATH, "--distributed"])
    night.ingest_values(range(400))
    command = night.make_command({"sorted": SORT | {"partition_by": ["n"]}})
    with contextlib.ExitStack() as night.exporter_stack:
        night.exporter_stack.enter_context(run_exporters_in(cluster, root))
        cluster.run_command(*command)
        old_path = max(night.list_paths("sorted"), key=str)
        exporter = RestartableExporter(night, "worker-0")
        exporter.kill_process()
        gate = FailpointGate(cluster, "export.before_exchange")
        process = cluster.start_command(*command[:2], "--run-id", "later", *night.options)
        gate.wait_for_thread()
        exporter.start_process()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not old_path.exists(), "the exporter removes a file", 3, 0.0002)
        cluster.pause_process(exporter.id)
        gate.release_thread()
        cluster.finish_command(process)
        cluster.resume_process(exporter.id)
        time.sleep(3)
        night.check_exports(["sorted"], batch_id="later")
        assert (root / "shared/output/sorted" / MANIFEST_NAME).exists()


@pytest.mark.parametrize("name", ["sorted", "daily"])
@pytest.mark.parametrize("step", ["before_assemble", "after_commit"])
@pytest.mark.parametrize("lost_pattern", ["output", "output/*/_staging-*/**/*-*"])
def test_a_machine_that_returns_without_its_parts_fails_no_job(local_night, name, step, lost_pattern):
    cluster, night = local_night.cluster, local_night
    gate = FailpointGate(cluster, f"export.{step}")
    process = cluster.start_command(*night.make_command({name: JOBS[name] | {"rounds": 10}}))
    gate.wait_for_thread()
    for machine_directory in night.root.glob("worker-*"):
        exporter = RestartableExporter(night, machine_directory.name)
        exporter.kill_process()
        subprocess.run(["rm", "-rf", "--", *machine_directory.glob(lost_pattern)], check=True)
        exporter.start_process()
    gate.release_thread()
    cluster.finish_command(process)
    night.check_exports([name])


@pytest.mark.parametrize("addresses", ["binary", "text"])
def test_a_client_that_is_killed_before_the_exchange_keeps_its_assembly(start_cluster, tmp_path, addresses):
    cluster = start_cluster()
    ingest_values(cluster, "t", range(100))
    command = ["sort", "t", "--key", "value", "--output", tmp_path / "output", "--addresses", addresses]
    cluster.run_command(*command)
    cluster.set_failpoint("export.before_exchange", "once crash")
    cluster.run_command(*command, "--run-id", "night", expected_status=-signal.SIGKILL)
    cluster.run_command("batch", "cancel", "night")
    cluster.run_command(*command, "--run-id", "night")
    assert check_manifest(tmp_path / "output/sort")["batch_id"] == "night"


def count_staging_jobs(directory):
    return len({path.parent for path in directory.glob("*/_staging-*/[0-9]*-*-*")})


def test_a_silent_exporter_delays_a_batch_only_once(start_cluster, tmp_path):
    (tmp_path / "machines").mkdir()
    cluster = start_cluster(memory="256MiB", options=["--export-root", tmp_path / "machines"])
    ingest_values(cluster, "t", np.arange(1_500_000) * 7919 % 1_000_003)
    jobs = [
        {"name": f"sort{index}", "kind": "sort", "dataset": "t", "key": ["value"], "where": f"value >= {index}"}
        for index in range(40)
    ]
    output_directory = tmp_path / "machines/output"
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": jobs}), "--output", output_directory, "--distributed"
    )
    wait_until(
        lambda: process.poll() is not None or count_staging_jobs(output_directory) >= 15,
        "15 jobs have staged parts",
        600,
        0.002,
    )
    cluster.pause_process("exporter-0")
    result = try_finish_command(process, 30)
    cluster.resume_process("exporter-0")
    assert result.returncode == 0, result.stderr
