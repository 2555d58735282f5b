"""Exit status 0 means that every export is complete, and each advised command, run literally, leaves it so."""

import contextlib
import csv
import json
import re
import shlex
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from support.cluster import wait_until
from support.data import build_table
from support.exports import MANIFEST_NAME, read_manifest
from support.failpoint_gate import FailpointGate
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in

SCHEMA = {"time": "timestamp", "n": "u64", "address": "ipv4"}
DAY_MILLISECONDS, FIRST_DAY, ROW_COUNT = 86_400_000, 20_000, 3_000
SORT = {"kind": "sort", "dataset": "events", "key": ["n"]}
JOBS = {
    "sorted": SORT,
    "daily": SORT | {"partition_by": ["time/1d"], "incremental": True},
    "usage": {"kind": "totals", "dataset": "events", "group_by": ["n"]},
}
TUTORIAL_PATH = Path(__file__).parent.parent / "docs/tutorial.md"


class Night:
    """The batch "night", whose exports each have one row for every ingested value of `n`."""

    def __init__(self, cluster, root, options):
        self.cluster, self.root, self.options, self.values = cluster, root, options, []

    def ingest_values(self, values):
        times = [(FIRST_DAY + value % 3) * DAY_MILLISECONDS for value in values]
        table = build_table(SCHEMA, {"time": times, "n": values, "address": values})
        self.cluster.ingest_table("events", table, SCHEMA)
        self.values += values

    def make_command(self, jobs=JOBS):
        manifest_path = self.cluster.write_json({"jobs": [{"name": name} | job for name, job in jobs.items()]})
        return ["run", manifest_path, "--run-id", "night", *self.options]

    def read_manifest(self, name):
        return read_manifest(self.root / "client/output" / name)

    def list_paths(self, name):
        parts = self.read_manifest(name)["parts"]
        return [self.root / part.get("machine", "client") / "output" / name / part["file"] for part in parts]

    def check_exports(self, names=JOBS, suffix=".parquet", batch_id="night"):
        for name in names:
            values = []
            for path in self.list_paths(name):
                assert path.suffix == suffix
                if suffix == ".csv":
                    values += [int(row["n"]) for row in csv.DictReader(path.read_text().splitlines())]
                else:
                    values += pq.ParquetFile(path).read()["n"].to_pylist()
            assert sorted(values) == self.values, name
            assert self.read_manifest(name)["batch_id"] == batch_id

    def follow_advice(self, text, subcommand, *arguments, expected_status=0):
        """Run the first `tercet batch SUBCOMMAND` of `text`, with only its placeholders replaced."""
        words = shlex.split(re.search(f"`tercet (batch {subcommand} [^`]*)`", text)[1])
        words = [{"ID": "night", "NAME": "sorted", "DIR": self.options[1]}.get(word, word) for word in words]
        return self.cluster.run_command(*words, *arguments, expected_status=expected_status)

    def lose_machine(self, machine):
        self.cluster.kill_process(machine.replace("worker", "exporter"))
        shutil.rmtree(self.root / machine / "output")


@pytest.fixture
def night(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "client").mkdir()
    monkeypatch.chdir(tmp_path / "client")
    night = Night(start_cluster(), tmp_path, ["--output", "output"])
    night.ingest_values(range(ROW_COUNT))
    return night


@pytest.fixture
def local_night(start_cluster, tmp_path, monkeypatch):
    root = tmp_path / "machines"
    (root / "client").mkdir(parents=True)
    monkeypatch.chdir(root / "client")
    cluster = start_cluster(options=["--export-root", root])
    night = Night(cluster, root, ["--output", MACHINE_LOCAL_PATH, "--distributed"])
    night.ingest_values(range(ROW_COUNT))
    cluster.set_failpoint("export.expire_absence", "enable")
    with contextlib.ExitStack() as night.exporter_stack:
        night.exporter_stack.enter_context(run_exporters_in(cluster, root))
        yield night


@pytest.mark.parametrize("options", [[], ["--format", "csv"], ["--addresses", "text"]], ids=str)
@pytest.mark.parametrize("source", ["run", "manual"])
def test_a_repair_restores_every_kind_of_job_with_its_options_and_ids(night, options, source):
    command = [*night.make_command(), *options]
    night.cluster.run_command(*command)
    fields = ("job_id", "batch_id", "format", "addresses")
    expected_fields = {name: [night.read_manifest(name).get(field) for field in fields] for name in JOBS}
    for _ in range(2):
        kept_inodes = {path.stat().st_ino for path in night.list_paths("daily")[1:]}
        for name in JOBS:
            night.list_paths(name)[0].unlink()
        stderr = night.cluster.run_command(*command, expected_status=1).stderr
        night.follow_advice(stderr if source == "run" else "`tercet batch repair ID --output DIR`", "repair")
        night.check_exports(suffix=".csv" if "csv" in options else ".parquet")
        assert {name: [night.read_manifest(name).get(field) for field in fields] for name in JOBS} == expected_fields
        assert kept_inodes < {path.stat().st_ino for path in night.list_paths("daily")}
        night.cluster.run_command(*command)
        night.cluster.run_command("batch", "wait", "night", "--output", "output")


def test_a_repair_of_a_deleted_directory_keeps_the_batch_id(night):
    night.cluster.run_command(*night.make_command(), "--format", "csv")
    shutil.rmtree("output/daily")
    night.cluster.run_command("batch", "repair", "night", "--output", "output")
    night.check_exports(suffix=".csv")


def test_a_failed_repair_names_each_incomplete_export(night):
    night.cluster.run_command(*night.make_command())
    for name in JOBS:
        with night.list_paths(name)[0].open("r+b") as file:
            file.write(b"damage")
    night.cluster.set_failpoint("export.before_commit", "disk_full")
    result = night.cluster.run_command("batch", "repair", "night", *night.options, "--json", expected_status=1)
    assert sorted(error.split('"')[1] for error in json.loads(result.stdout)["output_errors"]) == sorted(JOBS)
    night.cluster.clear_failpoints()
    night.follow_advice(result.stderr, "repair")
    night.check_exports()


@pytest.mark.parametrize("source", ["tutorial", "run", "wait"])
def test_the_advised_rerun_exports_the_late_records(night, source):
    guard = {"kind": "distinct", "dataset": "events", "key": ["n"], "min_record_count": 2 * ROW_COUNT}
    command = [*night.make_command(JOBS | {"guard": guard}), "--format", "csv"]
    night.cluster.run_command(*command, expected_status=1)
    night.ingest_values(range(ROW_COUNT, 2 * ROW_COUNT))
    if source == "tutorial":
        text = TUTORIAL_PATH.read_text()
    else:
        arguments = command if source == "run" else ["batch", "wait", "night"]
        text = night.cluster.run_command(*arguments, expected_status=1).stderr
    night.follow_advice(text, "rerun", "--run-id", "rerun")
    night.check_exports(suffix=".csv", batch_id="rerun")


def test_a_rerun_names_what_it_does_not_replace(night):
    night.cluster.run_command(*night.make_command())
    assert "without --all" in night.cluster.run_command("batch", "rerun", "night", "--current-data").stderr
    assert "replaces none" in night.cluster.run_command("batch", "rerun", "night", "--only", "sorted").stderr


def test_a_repair_without_its_snapshot_advises_a_rerun_of_the_incomplete_jobs(night):
    night.cluster.run_command(*night.make_command())
    night.cluster.run_command("dataset", "expire", "events", "--before", "2024-10-05")
    night.values = [value for value in night.values if value % 3 != 0]

    def is_repair_refused():
        night.list_paths("sorted")[0].unlink()
        return night.cluster.run_command("batch", "repair", "night", *night.options, expected_status=None).returncode

    wait_until(is_repair_refused, "the leader has released the snapshot")
    for name in ("daily", "usage"):
        night.list_paths(name)[0].unlink()
    stderr = night.cluster.run_command("batch", "repair", "night", *night.options, expected_status=1).stderr
    night.follow_advice(stderr, "rerun", "--run-id", "rerun")
    night.check_exports(batch_id="rerun")


@pytest.mark.parametrize("source", ["run", "wait"])
def test_the_advised_repair_publishes_a_committed_export(night, source):
    command = [*night.make_command({"sorted": SORT}), "--format", "csv"]
    night.cluster.set_failpoint("export.before_manifest", "error")
    stderr = night.cluster.run_command(*command, expected_status=1).stderr
    night.cluster.clear_failpoints()
    if source == "wait":
        stderr = night.cluster.run_command("batch", "wait", "night", "--json", expected_status=1).stderr
    night.follow_advice(stderr, "repair")
    night.check_exports(["sorted"], ".csv")
    night.cluster.run_command("batch", "wait", "night")


@pytest.mark.parametrize(("failpoint", "action"), [("before_resume", "disk_full"), ("before_pin_snapshot", "error")])
def test_the_advised_rerun_exports_a_batch_that_a_new_leader_could_not_resume(night, failpoint, action):
    cluster, gate = night.cluster, FailpointGate(night.cluster, "export.before_lease")
    process = cluster.start_command(*night.make_command(), "--format", "csv")
    gate.wait_for_thread()
    leader_id = cluster.wait_for_leader()
    cluster.kill_process(leader_id)
    cluster.set_failpoint(f"batch.{failpoint}", f"once {action}")
    cluster.start_process(leader_id)
    gate.release_thread()
    night.follow_advice(cluster.finish_command(process, expected_status=4).stdout, "rerun", "--run-id", "rerun")
    night.check_exports(suffix=".csv", batch_id="rerun")


def test_the_advised_rerun_completes_an_export_whose_repair_has_other_boundaries(night):
    night.cluster.run_command(*night.make_command({"sorted": SORT}), "--format", "csv")
    night.list_paths("sorted")[0].unlink()
    night.cluster.set_failpoint("repair.change_boundaries", "enable")
    stderr = night.cluster.run_command("batch", "repair", "night", *night.options, expected_status=4).stderr
    night.follow_advice(stderr, "rerun", "--run-id", "rerun")
    night.check_exports(["sorted"], ".csv", batch_id="rerun")


def test_a_rerun_without_its_snapshot_advises_the_current_data(night):
    night.cluster.run_command(*night.make_command(), "--format", "csv")
    night.cluster.run_command("dataset", "expire", "events", "--before", "2024-10-05")
    night.values = [value for value in night.values if value % 3 != 0]
    command = ["batch", "rerun", "night", "--all", *night.options]

    def read_refusal():
        result = night.cluster.run_command(*command, expected_status=None)
        return result.returncode != 0 and result.stderr

    stderr = wait_until(read_refusal, "the leader has released the snapshot")
    night.cluster.run_command(*command, stderr.split("`")[1], "--run-id", "rerun")
    night.check_exports(suffix=".csv", batch_id="rerun")


@pytest.mark.parametrize("subcommand", ["wait", "repair"])
def test_the_advised_export_writes_a_stored_output(night, subcommand):
    night.cluster.run_command(*night.make_command({"sorted": SORT})[:4])
    stderr = night.cluster.run_command("batch", subcommand, "night", *night.options, expected_status=2).stderr
    night.cluster.run_command(*stderr.split("`")[1].split()[1:], "night.0", "--output", "output/sorted")
    night.check_exports(["sorted"])


def test_the_advised_option_selects_among_the_formats_of_a_batch(night):
    night.cluster.run_command(*night.make_command({"sorted": SORT, "second": SORT}), "--format", "csv")
    command = ["batch", "repair", "night", *night.options]
    Path("output/second").rename("second")
    night.cluster.run_command(*command, "--format", "parquet")
    shutil.rmtree("output/second")
    Path("second").rename("output/second")
    stderr = night.cluster.run_command(*command, expected_status=2).stderr
    night.cluster.run_command(*command, re.search("differ in (.+?): .*; pass that option", stderr)[1], "csv")
    night.check_exports(["sorted", "second"], ".csv")


def test_the_advised_restart_starts_the_exporters_of_a_distributed_run(night):
    command = [*night.make_command(), "--distributed"]
    stderr = night.cluster.run_command(*command, expected_status=2).stderr
    assert "pass --export-root to `cluster up`, then restart the coordinators" in stderr
    night.cluster.run_command("cluster", "up", "--export-root", night.root / "client")
    for process_id in night.cluster.list_process_ids("coordinator"):
        night.cluster.run_command("cluster", "stop", process_id)
        night.cluster.start_process(process_id)
    night.cluster.run_command(*command)
    night.check_exports()


def test_the_advised_rerun_restores_deleted_output(night):
    night.options = []
    command = night.make_command({"sorted": SORT})
    night.cluster.run_command(*command)
    night.cluster.run_command("job", "delete-output", "night.0")
    errors = night.cluster.run_json(*command, expected_status=1)["output_errors"]
    night.cluster.run_command(*shlex.split(errors[0].split("`")[1])[1:], "--run-id", "rerun")
    night.cluster.run_command("export", "rerun.0", "--output", "output/sorted")
    night.check_exports(["sorted"], batch_id="rerun")


def test_a_file_that_is_deleted_during_the_run_is_an_error(night):
    gate = FailpointGate(night.cluster, "export.after_manifest")
    process = night.cluster.start_command(*night.make_command({"sorted": SORT}))
    gate.wait_for_thread()
    night.list_paths("sorted")[0].unlink()
    gate.release_thread()
    night.follow_advice(night.cluster.finish_command(process, expected_status=1).stderr, "repair")
    night.check_exports(["sorted"])


def test_a_machine_that_is_lost_during_a_repair_is_noticed(local_night):
    cluster, night = local_night.cluster, local_night
    gate = FailpointGate(cluster, "export.before_loss_check")
    process = cluster.start_command(*night.make_command())
    gate.wait_for_thread()
    night.list_paths("sorted")[0].unlink()
    repair_gate = FailpointGate(cluster, "export.before_client_manifest")
    gate.release_thread()
    repair_gate.wait_for_thread()
    night.lose_machine(night.read_manifest("usage")["parts"][0]["machine"])
    repair_gate.release_thread()
    cluster.finish_command(process)
    night.check_exports()


def test_a_machine_that_is_lost_during_the_check_is_noticed(local_night):
    cluster, night = local_night.cluster, local_night
    gate = FailpointGate(cluster, "export.after_job_check")
    process = cluster.start_command(*night.make_command({"first": SORT, "second": SORT | {"key": ["address"]}}))
    gate.wait_for_thread()
    machines = {part["machine"] for name in ("first", "second") for part in night.read_manifest(name)["parts"][:1]}
    for machine in machines:
        night.lose_machine(machine)
    gate.release_thread()
    cluster.finish_command(process)
    night.check_exports(["first", "second"])


@pytest.mark.parametrize("remedy", ["run", "show"])
def test_the_parts_of_a_machine_that_is_lost_after_the_batch_are_restored(local_night, remedy):
    cluster, night = local_night.cluster, local_night
    command = night.make_command()
    cluster.run_command(*command)
    machine = night.read_manifest("daily")["parts"][0]["machine"]
    night.lose_machine(machine)
    cluster.kill_process(machine)

    def show_failures():
        stdout = cluster.run_command("batch", "show", "night", "--failed").stdout
        return stdout if "lost machine" in stdout else None

    text = wait_until(show_failures, "the machine is lost")
    if remedy == "run":
        cluster.run_command(*command)
    else:
        night.follow_advice(text, "repair")
    night.check_exports()
    assert not list(Path("output").rglob("part-*"))
    assert show_failures() is None
    cluster.run_command(*command)


def test_a_repair_updates_a_machine_that_missed_a_publication(local_night):
    cluster, night = local_night.cluster, local_night
    command = night.make_command({"sorted": SORT})
    cluster.run_command(*command)
    old_path = night.list_paths("sorted")[0]
    cluster.kill_process(night.read_manifest("sorted")["parts"][0]["machine"].replace("worker", "exporter"))
    cluster.run_command(*command[:2], "--run-id", "later", *night.options)
    night.exporter_stack.close()
    cluster.run_command("cluster", "up")
    with run_exporters_in(cluster, night.root):
        cluster.run_command("batch", "repair", "later", *night.options)
        assert not old_path.exists()
        night.check_exports(["sorted"], batch_id="later")


@pytest.mark.parametrize("option, value", [("format", "csv"), ("addresses", "text")])
def test_a_second_rerun_keeps_the_options(night, option, value):
    night.cluster.run_command(*night.make_command({"sorted": SORT}), f"--{option}", value)
    command = ["batch", "rerun", "night", "--all", "--current-data", *night.options]
    for run_id in ["first", "first", "second"]:
        night.cluster.run_command(*command, "--run-id", run_id)
        assert night.read_manifest("sorted")[option] == value
        night.check_exports(["sorted"], ".csv" if value == "csv" else ".parquet", batch_id=run_id)


@pytest.mark.parametrize("is_manifest_deleted", [False, True])
def test_a_repair_does_not_outrank_a_later_committed_export(night, is_manifest_deleted):
    cluster, command = night.cluster, night.make_command({"daily": JOBS["daily"]})
    cluster.run_command(*command)
    night.ingest_values(range(ROW_COUNT, 2 * ROW_COUNT))
    cluster.set_failpoint("export.before_manifest", "error")
    cluster.run_command(*command[:2], "--run-id", "later", *night.options, expected_status=1)
    cluster.clear_failpoints()
    (Path("output/daily", MANIFEST_NAME) if is_manifest_deleted else night.list_paths("daily")[0]).unlink()
    cluster.run_command("batch", "repair", "night", *night.options)
    cluster.run_command("batch", "repair", "later", *night.options)
    night.check_exports(["daily"], batch_id="later")
