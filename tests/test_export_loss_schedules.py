"""Machines crash or lose their exports at random times during a distributed night, its loss check and its repair.

TERCET_EXPORT_SEEDS=FIRST:END selects other schedules.
"""

import contextlib
import os
import random
import shutil
import time

import pytest
from support.cluster import wait_until
from support.commands import try_finish_command
from support.failpoint_gate import FailpointGate
from test_export_absent_exporters import RestartableExporter
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in
from test_export_remedies import JOBS, Night
from test_missed_publications import read_all_values, wait_for_confirmations

SEEDS = range(*map(int, os.environ.get("TERCET_EXPORT_SEEDS", "0:2").split(":")))
MACHINE_COUNT, MAX_ABSENT_COUNT, NIGHT_COUNT = 5, 2, 2
# No schedule takes enough machines to exhaust these budgets, so every command must succeed.
NIGHTLY_JOBS = {name: job | {"rounds": 20} for name, job in JOBS.items()}
STEPS = [
    "after_acknowledge",
    "before_publish",
    "before_assemble",
    "before_commit",
    "after_commit",
    "before_client_manifest",
    "before_loss_check",
    "after_job_check",
]

# An exporter crashes at one of these.
EXPORTER_STEPS = [
    "after_clear",
    "after_install",
    "before_manifest",
    "before_exchange",
    "after_exchange",
    "after_replace_part",
    "after_manifest",
]


class LossSchedule:
    def __init__(self, night, seed):
        self.night, self.cluster, self.generator = night, night.cluster, random.Random(seed)
        self.exporters = [RestartableExporter(night, f"worker-{index}") for index in range(MACHINE_COUNT)]
        self.absent_exporters, self.events = [], []

    def choose_exporter(self):
        return self.generator.choice([item for item in self.exporters if item not in self.absent_exporters])

    def stop_machine(self, exporter):
        has_lost_disk = self.generator.random() < 0.6
        self.events.append(f"{'lose' if has_lost_disk else 'crash'} {exporter.directory.name}")
        exporter.kill_process()
        self.cluster.kill_process(exporter.directory.name)
        if has_lost_disk:
            shutil.rmtree(exporter.directory / "output", ignore_errors=True)
        self.absent_exporters.append(exporter)

    def start_machine(self):
        exporter = self.absent_exporters.pop(0)
        self.events.append(f"start {exporter.directory.name}")
        exporter.start_process()
        self.cluster.run_command("cluster", "start", exporter.directory.name)

    @contextlib.contextmanager
    def wait_for_random_time(self, process, exporter):
        """Enter at a random step of `process` or `exporter` or shortly after it, or once `process` has ended."""
        step = self.generator.choice(STEPS + [f"{step}@{exporter.pid}" for step in EXPORTER_STEPS])
        gate = FailpointGate(self.cluster, f"export.{step}")
        delay_seconds = self.generator.choice([None, self.generator.expovariate(50)])
        descriptor = wait_until(
            lambda: gate.try_open_writer() or process.poll() is not None, gate.path.name, 120, 0.002
        )
        gate.path.unlink()
        self.events.append(f"{gate.path.name} + {delay_seconds}")
        with contextlib.ExitStack() as stack:
            if descriptor is not True:
                stack.callback(os.close, descriptor)
            if delay_seconds is not None:
                stack.close()
                time.sleep(delay_seconds)
            yield

    def run_with_faults(self, *command):
        """Return whether a check of the exports began after the last fault. A later loss is for `batch repair`."""
        self.events.append(" ".join(map(str, command[:2])))
        process, check_path = self.cluster.start_command(*command), None
        for _ in range(self.generator.randint(1, 3)):
            if check_path:
                check_path.unlink(missing_ok=True)
            exporter = self.choose_exporter()
            with self.wait_for_random_time(process, exporter):
                if len(self.absent_exporters) == MAX_ABSENT_COUNT:
                    self.start_machine()
                self.stop_machine(exporter)
                check_path = self.cluster.set_failpoint("export.before_loss_check", "once enable")
                if self.generator.random() < 0.3:
                    self.start_machine()
            if process.poll() is not None:
                break
        result = try_finish_command(process, 120)
        assert result.returncode == 0, (result.stdout, result.stderr)
        has_later_check = not check_path.exists()
        check_path.unlink(missing_ok=True)
        return has_later_check

    def check_exports(self, batch_id):
        self.night.check_exports(batch_id=batch_id)
        machines = {part["machine"] for name in JOBS for part in self.night.read_manifest(name)["parts"]}
        assert not machines & {exporter.directory.name for exporter in self.absent_exporters}, self.events

    def run_night(self, batch_id):
        night = self.night
        repair_command = ["batch", "repair", batch_id, *night.options]
        night.ingest_values(range(len(night.values), len(night.values) + 5_000))
        if self.run_with_faults(*night.make_command(NIGHTLY_JOBS)[:2], "--run-id", batch_id, *night.options):
            self.check_exports(batch_id)
        if len(self.absent_exporters) == MAX_ABSENT_COUNT:
            self.start_machine()
        self.stop_machine(self.choose_exporter())
        if not self.run_with_faults(*repair_command):
            self.cluster.run_command(*repair_command)
        self.check_exports(batch_id)
        while self.absent_exporters:
            self.start_machine()
        wait_for_confirmations(self.cluster)
        self.check_exports(batch_id)
        for name in JOBS:
            assert read_all_values(night.root, name) == night.values, (name, self.events)
        wait_until(self.has_all_workers, "every worker is up")

    def has_all_workers(self):
        return {process["state"] for process in self.cluster.list_processes("worker")} == {"up"}


@pytest.mark.parametrize("seed", SEEDS)
def test_status_0_means_that_every_export_is_whole(start_cluster, tmp_path, monkeypatch, seed):
    root = tmp_path / "machines"
    (root / "client").mkdir(parents=True)
    monkeypatch.chdir(root / "client")
    cluster = start_cluster(MACHINE_COUNT, options=["--export-root", root])
    night = Night(cluster, root, ["--output", MACHINE_LOCAL_PATH, "--distributed"])
    night.ingest_values(range(300_000))
    cluster.wait_until_healthy()
    cluster.set_failpoint("export.expire_absence", "enable")
    with contextlib.ExitStack() as night.exporter_stack:
        night.exporter_stack.enter_context(run_exporters_in(cluster, root))
        schedule = LossSchedule(night, seed)
        try:
            for index in range(NIGHT_COUNT):
                schedule.run_night(f"night-{index}")
        finally:
            print(*schedule.events, sep="\n")
