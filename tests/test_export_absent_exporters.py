"""Exporters that restart, fall silent or are down during a distributed batch."""

import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
import test_export_remedies
from support.cluster import TERCET_PROGRAM, ProcessId, wait_until
from support.commands import ingest_values, try_finish_command
from support.etcd import EtcdHistory, encode_text
from support.exports import MANIFEST_NAME
from support.failpoint_gate import FailpointGate
from support.roles import call_http, create_role_client
from test_export_remedies import JOBS, SORT

local_night = test_export_remedies.local_night


class RestartableExporter:
    def __init__(self, night, machine):
        self.night, self.directory, self.id = night, night.root / machine, machine.replace("worker", "exporter")
        pid = night.cluster.known_processes[self.id]["pid"]
        self.config_path = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2]

    def kill_process(self):
        self.night.cluster.kill_process(self.id)

    def start_process(self):
        cluster, command = self.night.cluster, [TERCET_PROGRAM, "exporter", self.config_path]
        process = subprocess.Popen(
            command, cwd=self.directory, env=cluster.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        self.night.exporter_stack.enter_context(process)
        self.night.exporter_stack.callback(process.kill)
        assert b"started" in process.stdout.readline()
        cluster.known_processes[self.id]["pid"] = ProcessId(process.pid)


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


def list_file_names(directory):
    return sorted(path.name for path in directory.rglob("*") if path.is_file())


@pytest.mark.parametrize("fault", ["kill", "pause", "kill_with_leader"])
@pytest.mark.parametrize("name", ["sorted", "daily"])
def test_a_machine_that_missed_a_publication_drops_its_earlier_export(local_night, fault, name):
    cluster, night = local_night.cluster, local_night
    command = night.make_command({name: JOBS[name]})
    cluster.run_command(*command)
    exporter = RestartableExporter(night, night.read_manifest(name)["parts"][0]["machine"])
    directory = exporter.directory / "output" / name
    (directory / "notes.txt").touch()
    (cluster.pause_process if fault == "pause" else cluster.kill_process)(exporter.id)
    night.ingest_values(range(len(night.values), 2 * len(night.values)))
    cluster.run_command(*command[:2], "--run-id", "later", *night.options)
    assert MANIFEST_NAME in list_file_names(directory)
    if fault == "kill_with_leader":
        leader_id = cluster.wait_for_leader()
        cluster.kill_process(leader_id)
        cluster.run_command("cluster", "start", leader_id)
    if fault == "pause":
        cluster.resume_process(exporter.id)
    else:
        exporter.start_process()
    wait_until(lambda: list_file_names(directory) == ["notes.txt"], "the machine has dropped its earlier export")
    night.check_exports([name], batch_id="later")
    cluster.run_command("batch", "repair", "later", *night.options)
    night.check_exports([name], batch_id="later")


def test_a_missed_publication_removes_no_current_export_and_none_of_another_token(local_night):
    cluster, night = local_night.cluster, local_night
    names = ["current", "other_token", "replaced"]
    cluster.run_command(*night.make_command(dict.fromkeys(names, SORT)))
    reader = create_role_client(cluster, "read")
    machines = [process["id"] for process in cluster.list_processes("worker")]
    for name, client, increment in zip(names, [cluster, reader, cluster], [0, 1, 1], strict=True):
        generation = night.read_manifest(name)["generation"] + increment
        body = {"directory": f"{night.options[1]}/{name}", "generation": generation, "machines": machines}
        assert call_http(client, "POST", "/v1/missed-publications", body, cluster.wait_for_leader())[0] == 200
    etcd, request = (
        EtcdHistory(cluster),
        {"key": encode_text("value/exports/missed/"), "range_end": encode_text("value/exports/missed0")},
    )
    wait_until(
        lambda: "kvs" not in etcd.call_until_answered("metadata-0", "kv/range", request),
        "the exporters have confirmed all publications",
    )
    assert not any(path.exists() for path in night.list_paths("replaced"))
    night.check_exports(names[:2])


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
