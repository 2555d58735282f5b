"""An incremental sort keeps the files of its previous export, and has the rows and the result of a full sort."""

import contextlib
import json
import os
import shutil
import signal
import tempfile
import uuid
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from support.data import build_table, set_signs
from support.exports import MANIFEST_NAME, read_manifest
from support.failpoint_gate import FailpointGate
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in

SCHEMA = {"time": "timestamp", "address": "ipv4", "port": "u16", "site": "u8", "note": "string(6)"}
DAY_MS = 86_400_000
FIRST_DAY = 20_454  # 2026-01-01, which starts a bin of 7 days.
DAY_ROW_COUNT = 6000
TABLES = {"zone": {"content": "prefix,label\n0.0.0.0/1,low\n128.0.0.0/2,middle\n"}}
PLAIN_JOB = {"key": ["address"]}
NET_JOB = {"key": ["port"], "net": True}
JOBS = {
    "plain": PLAIN_JOB,
    "net": NET_JOB,
    "filtered": {"key": ["note", "port"], "where": "site < 2", "columns": ["port", "note", "address"]},
    "nested": {"key": ["port"], "net": True, "partition_by": ["time/12h", "zone(address)", "site"]},
    "weekly": {"key": ["address"], "partition_by": ["time/7d"]},
    "hidden-key": {"key": ["address", "port"], "columns": ["port"]},
    "hidden-net": {"key": ["port"], "net": True, "columns": ["port"]},
    "copies": {"key": ["site"], "columns": ["site"]},
}


def format_day(day):
    return str(np.datetime64(FIRST_DAY + day, "D"))


class Nights:
    """One dataset and its output directories, with the layout "client", "shared" or "local"."""

    def __init__(self, cluster, root, layout, jobs, format_name):
        self.cluster, self.root, self.format_name = cluster, root, format_name
        self.dataset = f"events_{uuid.uuid4().hex[:8]}"
        # Otherwise a compaction can make a change count for all days of a small segment.
        self.ingests_days_separately = True
        self.random = np.random.default_rng(1)
        self.jobs = [
            {"name": name, "kind": "sort", "dataset": self.dataset, "partition_by": ["time/1d"], "rounds": 2} | fields
            for name, fields in jobs.items()
        ]
        self.fields = {"tables": TABLES}
        self.options = ["--output", MACHINE_LOCAL_PATH if layout == "local" else root / "client/output"]
        self.options += ["--format", format_name, "--json", *["--distributed"] * (layout != "client")]

    def generate_rows(self, days, row_count):
        count, draw = row_count * len(days), self.random.integers
        columns = {
            "time": (FIRST_DAY + np.repeat(days, row_count)) * DAY_MS + draw(DAY_MS, size=count),
            "address": draw(1 << 32, size=count),
            "port": draw(1000, size=count),
            "site": draw(3 if row_count == DAY_ROW_COUNT else 5, size=count),  # Late rows add partitions.
        }
        return build_table(SCHEMA, columns | {"note": [f"n{value}" for value in draw(50, size=count)]})

    def ingest_rows(self, table, sign=1):
        """Return the last acknowledgement."""
        days = table["time"].cast(pa.int64()).to_numpy() // DAY_MS * self.ingests_days_separately
        tables = [set_signs(table.select(list(SCHEMA)).filter(days == day), sign) for day in np.unique(days)]
        return [self.cluster.ingest_table(self.dataset, rows, SCHEMA) for rows in tables][-1]

    def ingest_days(self, days, row_count=DAY_ROW_COUNT):
        table = self.generate_rows(days, row_count)
        self.ingest_rows(table)
        return table

    def select_days(self, first_day, end_day):
        self.fields["where"] = f"time >= '{format_day(first_day)}' and time < '{format_day(end_day)}'"

    def make_command(self):
        manifest = self.cluster.write_json(self.fields | {"incremental": True, "jobs": self.jobs})
        return ["run", manifest, "--run-id", f"night-{uuid.uuid4().hex[:8]}", *self.options]

    def get_directory(self, name, machine="client"):
        return self.root / machine / "output" / name

    def list_paths(self, name):
        parts = read_manifest(self.get_directory(name))["parts"]
        return [self.get_directory(name, part.get("machine", "client")) / part["file"] for part in parts]

    def list_file_ids(self, name):
        """Identify the existing files. A hard link keeps a file's ID."""
        return {(path.stat().st_ino, path.stat().st_mtime_ns) for path in self.list_paths(name) if path.exists()}

    def read_rows(self, manifest, paths):
        """Return all rows in the manifest's order, each with its partition."""
        read_table = pq.ParquetFile if self.format_name == "parquet" else pyarrow.csv.read_csv
        tables = [table.read() if self.format_name == "parquet" else table for table in map(read_table, paths)]
        names = [Path(part["file"]) for part in manifest["parts"]]
        assert [len(table) for table in tables] == [part["record_count"] for part in manifest["parts"]]
        assert all(left.name < right.name for left, right in pairwise(names) if left.parent == right.parent)
        return pa.concat_tables(
            table.append_column("partition", pa.repeat(str(name.parent), len(table)))
            for table, name in zip(tables, names, strict=True)
        )

    def check_exports(self, report, lost_machine=None):
        """Compare each export with a full sort's, and return the jobs' `reuse` by name."""
        full_directory = self.cluster.create_path()
        manifest_path = self.cluster.write_json(self.fields | {"jobs": [job | {"rounds": 9} for job in self.jobs]})
        full = self.cluster.run_json("run", manifest_path, "--output", full_directory, "--format", self.format_name)
        expected_files = set()
        for job, full_job in zip(report["jobs"], full["jobs"], strict=True):
            name = job["name"]
            assert job["result"] | {"part_count": 0} == full_job["result"] | {"part_count": 0}, name
            manifest, full_manifest = read_manifest(self.get_directory(name)), read_manifest(full_directory / name)
            for field in ("record_count", "retraction_count", "checksum"):
                assert manifest[field] == full_manifest[field], name
            full_paths = [full_directory / name / part["file"] for part in full_manifest["parts"]]
            paths = self.list_paths(name)
            assert self.read_rows(manifest, paths).equals(self.read_rows(full_manifest, full_paths)), name
            expected_files |= set(paths)
        machines = [path for path in self.root.iterdir() if path.name != lost_machine]
        files = {path for machine in machines for path in machine.rglob("*") if path.is_file()}
        assert {path for path in files if path.name != MANIFEST_NAME} == expected_files
        shutil.rmtree(full_directory)
        return {job["name"]: job["reuse"] for job in report["jobs"]}

    def run_night(self):
        return self.check_exports(self.cluster.run_json(*self.make_command()))

    def prepare_second_night(self):
        """Export three days, then add a day, and late rows and retractions in the others."""
        self.ingests_days_separately = self.format_name == "csv"
        rows = self.ingest_days([0, 1, 2])
        self.cluster.run_command(*self.make_command())
        self.ingest_days([3])
        self.ingest_days([1, 2], 10)
        self.ingest_rows(rows[DAY_ROW_COUNT::600], -1)


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export-root")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, export_root):
    return start_module_cluster(options=["--export-root", export_root])


@pytest.fixture
def create_nights(cluster, export_root, monkeypatch):
    root = Path(tempfile.mkdtemp(dir=export_root))
    (root / "client").mkdir()
    monkeypatch.chdir(root / "client")
    with contextlib.ExitStack() as stack:

        def create_nights(jobs, layout="client", format_name="parquet"):
            nights = Nights(cluster, root, layout, jobs, format_name)
            if layout == "local":
                stack.enter_context(run_exporters_in(cluster, root))
            return nights

        yield create_nights


def count_reused_days(reuse):
    return {name: round(value["reused_record_count"] / DAY_ROW_COUNT) for name, value in reuse.items()}


@pytest.mark.parametrize("layout", ["client", "shared", "local"])
def test_a_moving_window_with_corrections_sorts_only_new_records(create_nights, layout):
    nights = create_nights(JOBS, layout)
    rows = nights.ingest_days([5, 6, 7, 8])
    nights.select_days(5, 9)
    assert all("no earlier" in reuse["reason"] for reuse in nights.run_night().values())
    inodes = {path.stat().st_ino for path in nights.list_paths("plain") if format_day(5) not in str(path)}

    nights.ingest_days([9])
    nights.select_days(6, 10)
    reuse = nights.run_night()
    expected = {"reused_record_count": 3 * DAY_ROW_COUNT, "scanned_record_count": DAY_ROW_COUNT, "reason": None}
    assert {name for name in JOBS if reuse[name] != expected} == {"weekly"}
    assert inodes < {path.stat().st_ino for path in nights.list_paths("plain")}

    for night in range(2):  # The second merges into merged files.
        nights.ingest_days([7, 8], 20)
        nights.ingest_rows(rows[2 * DAY_ROW_COUNT + night :: 500], -1)
        assert count_reused_days(nights.run_night()) == {name: 2 if "hidden" in name else 4 for name in JOBS}


@pytest.mark.parametrize("format_name", ["parquet", "csv"])
def test_only_the_rows_of_missing_files_are_sorted_again(create_nights, format_name):
    nights = create_nights(JOBS if format_name == "parquet" else {"net": NET_JOB}, format_name=format_name)
    nights.ingests_days_separately = False
    rows = nights.ingest_days([0, 1])
    nights.cluster.run_command(*nights.make_command())
    for night in range(3):
        if night > 0:
            nights.ingest_days([0, 1, 2], 50)
            nights.ingest_rows(rows[night::100], -1)
        if night == 2:
            nights.cluster.run_command("dataset", "compact", nights.dataset)
        kept_files = {}
        for job in nights.jobs:
            for path in nights.list_paths(job["name"]):
                if nights.random.random() < 0.3:
                    path.unlink()
            kept_files[job["name"]] = nights.list_file_ids(job["name"])
        nights.run_night()
        if night == 0:
            assert kept_files["net"] <= nights.list_file_ids("net")


def test_key_windows_count_late_rows_and_those_of_missing_files_once(create_nights):
    nights = create_nights({"plain": {"key": ["port"]}, "net": NET_JOB})
    cluster = nights.cluster
    nights.ingest_days([0], 10)
    cluster.run_command("dataset", "set-sort-key", nights.dataset, "port,site")  # Two windows read a boundary's port.
    nights.ingest_days([0, 1], 5 * DAY_ROW_COUNT)
    cluster.set_failpoint("sort.force_windows", "enable")
    cluster.run_command(*nights.make_command())
    nights.ingest_days([0, 1], 1000)
    for job in nights.jobs:
        for path in nights.list_paths(job["name"])[1:-1]:
            path.unlink()
    report = cluster.run_json(*nights.make_command())
    assert all(job["window_count"] > 1 for job in report["jobs"])
    nights.check_exports(report)


@pytest.mark.parametrize("is_lost_during_batch", [False, True])
def test_an_absent_machine_costs_only_its_files(create_nights, is_lost_during_batch):
    nights = create_nights({"plain": PLAIN_JOB, "net": NET_JOB}, "local")
    cluster = nights.cluster
    nights.ingest_days([0], 10 * DAY_ROW_COUNT)
    cluster.run_command(*nights.make_command())
    nights.ingest_days([1])
    machine = read_manifest(nights.get_directory("plain"))["parts"][0]["machine"]
    if is_lost_during_batch:
        gate = FailpointGate(cluster, "export.before_lease")
        process = cluster.start_command(*nights.make_command())
        gate.wait_for_thread()
    cluster.kill_process(machine.replace("worker", "exporter"))
    shutil.rmtree(nights.root / machine / "output")
    cluster.set_failpoint("export.expire_absence", "enable")
    kept_files = {name: nights.list_file_ids(name) for name in ("plain", "net")}
    if is_lost_during_batch:
        gate.release_thread()
    else:
        process = cluster.start_command(*nights.make_command())
    nights.check_exports(cluster.finish_batch(process))
    assert all(files < nights.list_file_ids(name) for name, files in kept_files.items())


def test_a_csv_export_sorts_the_days_with_late_records_again(create_nights):
    nights = create_nights({"plain": PLAIN_JOB, "net": NET_JOB}, format_name="csv")
    nights.fields["where"] = "time >= 'today-9000d' and time < 'today+9000d'"
    nights.prepare_second_night()
    assert count_reused_days(nights.run_night()) == {"plain": 1, "net": 1}


def test_unmatched_retractions_have_the_effect_of_a_full_sort(create_nights):
    jobs = {policy: NET_JOB | {"on_unmatched": policy} for policy in ("drop", "keep")}
    nights = create_nights(jobs | {"hidden": jobs["drop"] | {"columns": ["port"]}})
    nights.ingest_days([0, 1, 2])
    orphans = nights.generate_rows([0, 1, 4], 2)
    nights.ingest_rows(orphans[2:], -1)
    nights.run_night()
    nights.ingest_rows(orphans[:2], -1)
    assert count_reused_days(nights.run_night()) == {"drop": 3, "keep": 3, "hidden": 0}
    nights.ingest_rows(orphans[2:3])
    for job in nights.jobs:
        job["min_record_count"] = 3 * DAY_ROW_COUNT - 5
    assert count_reused_days(nights.run_night()) == {"drop": 2, "keep": 2, "hidden": 0}
    for job in nights.jobs:
        job["min_record_count"] += 1
    report = nights.cluster.run_json(*nights.make_command(), expected_status=1)
    assert all("min_record_count" in job["error"] for job in report["jobs"])


def test_a_late_unmatched_retraction_fails_the_job_and_keeps_the_export(create_nights):
    nights = create_nights({"net": NET_JOB})
    nights.prepare_second_night()
    paths = nights.list_paths("net")
    nights.ingest_rows(nights.generate_rows([1], 1), -1)
    report = nights.cluster.run_json(*nights.make_command(), expected_status=1)
    assert "unmatched_count=1 retractions have no equal record" in report["jobs"][0]["error"]
    assert sorted(nights.root.rglob("*part-*")) == sorted(paths)


def test_retractions_cancel_copies_of_a_record_that_fill_several_files(create_nights):
    nights = create_nights({"net": NET_JOB})
    copies = nights.generate_rows([0], 1).take([0] * 60_000)
    nights.ingest_rows(copies)
    nights.run_night()
    assert max(pq.read_metadata(path).num_rows for path in nights.list_paths("net")) < 14_000
    nights.ingest_rows(copies[:14_000], -1)
    nights.run_night()


def test_each_change_of_the_input_or_the_files_is_detected(create_nights):
    nights = create_nights({"zones": {"key": ["port"], "partition_by": ["time/1d", "zone(address)"]}})
    cluster = nights.cluster

    def run_night():
        return count_reused_days(nights.run_night())["zones"]

    nights.ingest_days([0, 1, 2, 3])
    late_id = nights.ingest_rows(nights.generate_rows([3], 30))["batch_id"]
    assert run_night() == 0
    nights.ingest_days([1], 30)
    cluster.run_command("dataset", "compact", nights.dataset)
    assert run_night() == 4
    cluster.run_command("dataset", "undo", nights.dataset, late_id)
    assert run_night() == 3
    cluster.run_command("dataset", "expire", nights.dataset, "--before", format_day(1))
    assert run_night() == 3
    os.utime(nights.list_paths("zones")[0])
    nights.list_paths("zones")[-1].unlink()
    assert run_night() == 1
    manifest = read_manifest(nights.get_directory("zones"))
    del manifest["parts"][0]
    (nights.get_directory("zones") / MANIFEST_NAME).write_text(json.dumps(manifest))
    assert run_night() == 0
    nights.fields["tables"] = {"zone": {"content": "prefix,label\n0.0.0.0/2,low\n"}}
    assert run_night() == 0
    nights.jobs[0]["where"] = f"time < '{format_day(3)}T12:00:00'"
    assert run_night() == 2
    nights.jobs[0]["where"] = "port < 500"
    assert run_night() == 0
    cluster.run_command("dataset", "drop", nights.dataset)
    nights.ingest_days([1, 2])
    assert run_night() == 0


@pytest.mark.parametrize("damage", ["deleted", "overwritten"])
def test_a_kept_file_that_is_lost_during_the_batch_costs_only_its_day(create_nights, damage):
    nights = create_nights({"plain": PLAIN_JOB, "net": NET_JOB})
    nights.prepare_second_night()
    gate = FailpointGate(nights.cluster, "export.before_lease")
    process = nights.cluster.start_command(*nights.make_command())
    gate.wait_for_thread()
    path = nights.list_paths("net")[-1]
    status = path.stat()
    path.unlink()
    if damage == "overwritten":
        path.write_bytes(bytes(status.st_size))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    gate.release_thread()
    assert count_reused_days(nights.check_exports(nights.cluster.finish_batch(process))) == {"plain": 3, "net": 2}


@pytest.mark.parametrize("layout", ["client", "local"])
def test_a_killed_client_leaves_one_whole_export(create_nights, layout):
    nights = create_nights({"net": NET_JOB | {"rounds": 9}}, layout)
    nights.prepare_second_night()
    command = nights.make_command()
    steps = ["before_assemble", "before_commit", "after_commit"]
    if layout == "client":
        steps = ["after_merge", "after_install", *steps, "before_exchange", "after_exchange"]
    for step in steps:
        nights.cluster.set_failpoint(f"export.{step}", "once crash")
        nights.cluster.run_command(*command, expected_status=-signal.SIGKILL)
        paths = sorted(nights.root.glob("*/output/net/*/part-*"))
        assert paths == sorted(nights.list_paths("net"))
        row_count = sum(pq.read_metadata(path).num_rows for path in paths)
        assert row_count == (4 if step == "after_exchange" else 3) * DAY_ROW_COUNT
        if step == "before_commit":
            nights.cluster.kill_process(leader := nights.cluster.wait_for_leader())
            nights.cluster.start_process(leader)
    assert count_reused_days(nights.check_exports(nights.cluster.run_json(*command))) == {"net": 3}


def test_a_repair_sorts_only_the_days_that_lack_a_file(create_nights):
    nights = create_nights({"net": NET_JOB, "full": PLAIN_JOB | {"partition_by": ["site"]}})
    nights.prepare_second_night()
    report = nights.cluster.run_json(*nights.make_command())
    for name in ("net", "full"):
        nights.list_paths(name)[0].unlink()
    repair = nights.cluster.run_json("batch", "repair", report["batch_id"], *nights.options)
    assert count_reused_days({job["name"]: job["reuse"] for job in repair["jobs"]}) == {"net": 3}
    nights.check_exports(report)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_batch_computes_the_published_parts_of_a_lost_machine_again(create_nights, is_replaced):
    nights = create_nights({"net": NET_JOB, "full": PLAIN_JOB | {"partition_by": ["site"]}}, "local")
    nights.prepare_second_night()
    gate = FailpointGate(nights.cluster, "export.before_loss_check")
    process = nights.cluster.start_command(*nights.make_command())
    gate.wait_for_thread()
    machine = read_manifest(nights.get_directory("full"))["parts"][0]["machine"]
    other_inodes = {path.stat().st_ino for path in nights.list_paths("full") if machine not in path.parts}
    shutil.rmtree(nights.root / machine / "output")
    if not is_replaced:
        nights.cluster.kill_process(machine.replace("worker", "exporter"))
        nights.cluster.set_failpoint("export.expire_absence", "enable")
    gate.release_thread()
    nights.check_exports(nights.cluster.finish_batch(process))
    assert other_inodes < {path.stat().st_ino for path in nights.list_paths("full")}


def test_retractions_of_first_rows_and_extremes_leave_exact_statistics(create_nights):
    nights = create_nights({"net": NET_JOB})
    rows = nights.ingest_days([0])
    nights.run_night()
    addresses = [pq.ParquetFile(path).read()["address"][0].as_py() for path in nights.list_paths("net")]
    addresses += sorted(rows["address"].to_pylist())[:20]
    nights.ingest_rows(rows.filter(pc.field("address").isin(addresses)), -1)
    nights.ingest_days([0], 20)
    assert count_reused_days(nights.run_night()) == {"net": 1}
    for file in map(pq.ParquetFile, nights.list_paths("net")):
        for index, column in enumerate(file.read_row_group(0).columns):
            statistics = file.metadata.row_group(0).column(index).statistics
            assert {"min": statistics.min, "max": statistics.max} == pc.min_max(column).as_py()
