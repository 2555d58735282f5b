"""While files are copied, rewritten and rotated, each record is stored once, or an error names its file."""

import collections
import gzip
import itertools
import json
import os
import random
import shutil

import pytest
from support.storage import expire_before
from test_ingest_skip_stored import Spool
from test_ingest_table_formats import write_log_file


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


def store_whole_file(spool, name):
    spool.cluster.run_command("ingest", spool.dataset, spool.directory / name, "--batch-id", "whole")


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("is_copied_after_ingest", [False, True])
@pytest.mark.parametrize("grown_name", ["a.csv", "b.csv"])
def test_either_of_two_copies_can_grow(spool, grown_name, is_copied_after_ingest, is_renamed):
    spool.write_file("a.csv", [1, 2])
    if is_copied_after_ingest:
        spool.store_new()
    spool.write_file("b.csv", [1, 2])
    spool.store_new()
    path = spool.write_file(grown_name, [1, 2, 3])
    if is_renamed:
        path.rename(spool.directory / "c.csv")
    spool.store_new()
    assert spool.read_values() == [1, 2, 3]


@pytest.mark.parametrize("size", [9, 12, 23, 700_002], ids=lambda size: f"{size}_bytes")
@pytest.mark.parametrize("original_state", ["new", "stored", "undone", "deleted", "overwritten"])
def test_an_incomplete_copy_is_refused_until_it_is_complete(spool, original_state, size):
    values = list(range(100_000, 210_000))
    original_path = spool.write_file("a.csv", values)
    content = original_path.read_bytes()
    if original_state != "new":
        spool.store_new("--batch-id", "first")
    if original_state == "undone":
        spool.cluster.run_command("dataset", "undo", spool.dataset, "first")
        values = []
    if original_state == "deleted":
        original_path.unlink()
    path = original_path if original_state == "overwritten" else spool.directory / "b.csv"
    path.write_bytes(content[:size])
    assert f"{path} may be an incomplete copy" in spool.get_error("--skip-stored")
    path.write_bytes(content)
    spool.store_new()
    assert spool.read_values() == values


def test_the_start_of_a_stored_file_is_stored_on_request(spool):
    spool.write_file("a.csv", [1, 2, 3])
    spool.store_new()
    spool.write_file("b.parquet", [1, 2])
    assert "new --batch-id" in spool.get_error("--skip-stored")
    store_whole_file(spool, "b.parquet")
    spool.write_file("a.csv", [1, 2, 3, 4])
    assert spool.store_new() == (1, 1)
    assert spool.read_values() == [1, 1, 2, 2, 3, 4]


@pytest.mark.parametrize(("name", "values"), [("a.csv", [98, 99]), ("b.csv", [0, 1, 2, 99, 4, 5])])
def test_a_shorter_file_with_other_records_is_new(spool, name, values):
    spool.write_file("a.csv", range(9))
    spool.store_new()
    spool.write_file(name, values)
    spool.store_new()
    assert spool.read_values() == sorted([*range(9), *values])


@pytest.mark.parametrize("stores_all_rows", [False, True])
@pytest.mark.parametrize(("name", "values"), [("a.json", [7, 3, 1, 5, 9]), ("a.parquet", [1, 3, 5, 7, 9])])
def test_rows_that_are_added_before_the_end_are_refused(spool, name, values, stores_all_rows):
    spool.write_file(name, [1, 5, 9])
    spool.store_new()
    spool.write_file(name, values)
    for error in (spool.get_error(), spool.get_error("--skip-stored")):
        assert f"{name} has grown" in error and "delete the stored rows" in error
    if stores_all_rows:
        store_whole_file(spool, name)
    else:
        spool.write_file(name, [3, 7])
    spool.store_new()
    assert spool.read_values() == sorted(values + [1, 5, 9] * stores_all_rows)


EDITS = {
    "first": lambda values: [-1, *values[1:]],
    "last": lambda values: [*values[:-1], -1],
    "both_ends": lambda values: [-1, *values[1:-1], -2],
    "middle": lambda values: [values[0], -1, *values[2:]],
    "inner_third": lambda values: values[len(values) // 3 : -len(values) // 3],
}


@pytest.mark.parametrize("row_count", [3, 60_000])
@pytest.mark.parametrize("edit", EDITS)
def test_an_edited_file_is_refused_until_its_stored_rows_are_deleted(spool, edit, row_count):
    stored_values = list(range(row_count))
    spool.write_file("a.csv", stored_values)
    spool.store_new("--schema", spool.cluster.write_schema({"n": "i64"}))
    spool.write_file("a.csv", values := EDITS[edit](stored_values))
    for error in (spool.get_error(), spool.get_error("--skip-stored")):
        assert "a.csv has changed" in error and "delete the stored rows" in error
    spool.write_file("a.csv", new_values := [value for value in values if value < 0])
    spool.store_new()
    assert spool.read_values() == sorted(new_values) + stored_values


def test_an_edit_that_keeps_the_size_and_modification_time_is_refused(spool):
    values = list(range(100_000, 140_000))
    os.utime(spool.write_file("a.csv", values), (1, 1))
    spool.store_new()
    values[len(values) // 2] += 100_000
    os.utime(spool.write_file("a.csv", values), (1, 1))
    for error in (spool.get_error(), spool.get_error("--skip-stored")):
        assert "a.csv has changed" in error


@pytest.mark.parametrize("values", [[1, 9, 3], [1, 2, 3, 4]], ids=["edited", "grown"])
@pytest.mark.parametrize("reversal", [None, "undo", "ingest"])
def test_the_next_version_of_a_retracted_file_is_stored_in_full(spool, values, reversal):
    spool.write_file("a.csv", [1, 2, 3])
    spool.run_ingest()
    copy_path = Spool(spool.cluster).write_file("old.csv", [1, 2, 3])
    retraction_id = spool.cluster.run_json("ingest", spool.dataset, copy_path, "--retract")["batch_id"]
    if reversal == "undo":
        spool.cluster.run_command("dataset", "undo", spool.dataset, retraction_id)
    elif reversal == "ingest":
        store_whole_file(spool, "a.csv")
    spool.write_file("a.csv", values)
    if reversal:
        assert "nothing is stored" in spool.get_error()
    else:
        spool.run_ingest()
    spool.cluster.run_command("dataset", "compact", spool.dataset, "--net")
    assert spool.read_values() == ([1, 2, 3] if reversal else sorted(values))


@pytest.mark.parametrize("has_sign_column", [False, True])
def test_a_retraction_in_another_format_and_order_cancels_a_file(spool, has_sign_column):
    spool.write_file("a.parquet", [1, 2, 3])
    spool.run_ingest()
    path = spool.cluster.create_path().with_suffix(".csv")
    path.write_text("n,sign\n3,-1\n1,-1\n2,-1\n" if has_sign_column else "n\n3\n1\n2\n")
    spool.cluster.run_command("ingest", spool.dataset, path, *["--retract"] * (not has_sign_column))
    spool.write_file("a.parquet", [1, 2, 3, 4])
    spool.run_ingest()
    spool.cluster.run_command("dataset", "compact", spool.dataset, "--net")
    assert spool.read_values() == [1, 2, 3, 4]


@pytest.mark.parametrize("options", [[], ["--skip-stored"]])
def test_each_version_of_a_file_is_retracted_in_full(spool, options):
    copies = Spool(spool.cluster)
    for values in ([1, 2], [1, 2, 3], [2, 3, 4]):
        spool.write_file("a.csv", values)
        spool.run_ingest()
        spool.cluster.run_command("ingest", spool.dataset, copies.write_file("old.csv", values), "--retract", *options)
    spool.cluster.run_command("dataset", "compact", spool.dataset, "--net")
    assert spool.read_values() == []


@pytest.mark.parametrize("stored_versions", [[[1, 2, 3]], [[1, 2], [1, 2, 3]]])
def test_a_grown_retraction_cancels_each_record_once(spool, stored_versions):
    for values in stored_versions:
        spool.write_file("a.csv", values)
        spool.store_new()
    spool.write_file("a.csv", [1, 2])
    spool.run_ingest("--retract")
    spool.write_file("a.csv", [1, 2, 3])
    assert "has grown" in spool.get_error("--retract")
    assert spool.store_new("--retract") == (1, 0)


def test_new_files_at_one_path_that_share_a_row_are_stored_on_request(spool):
    spool.write_file("log.csv", [0, 1])
    spool.write_file("other.csv", [7])
    spool.store_new()
    spool.write_file("log.csv", [0, 2])
    assert "if it is a new file, pass --store-rewritten" in spool.get_error("--skip-stored")
    for values in ([0, 2], [0, 2], [0, 2, 3], [4, 0]):
        spool.write_file("log.csv", values)
        spool.store_new("--store-rewritten")
    assert spool.read_values() == [0, 0, 0, 1, 2, 3, 4, 7]


@pytest.mark.parametrize("is_later_version", [False, True])
def test_a_longer_file_beside_an_unchanged_one_is_refused(spool, is_later_version):
    spool.write_file("monday.csv", [1, 2])
    spool.store_new()
    spool.write_file("other.csv", [1, 7, 8])
    spool.store_new()
    path = spool.write_file("tuesday.parquet", [1, 2, 3])
    plain_error = spool.cluster.run_command("ingest", spool.dataset, path, expected_status=2).stderr
    for error in (plain_error, spool.get_error("--skip-stored")):
        assert "tuesday.parquet starts with the 2 records" in error and "monday.csv" in error
    if is_later_version:
        spool.write_file(path.name, [3])
    else:
        store_whole_file(spool, path.name)
    spool.store_new()
    assert spool.read_values() == sorted([1, 2, 1, 7, 8, 3] + [1, 2] * (not is_later_version))


@pytest.mark.parametrize(
    ("stored_values", "name"), [([], "b.csv"), ([], "b.csv.gz"), ([5], "b.parquet"), ([5], "b.jsonl")]
)
def test_an_incomplete_row_is_noticed_after_a_renaming_or_conversion(spool, stored_values, name):
    path = spool.write_file("a.csv", [*stored_values, 1])
    path.write_text(path.read_text().rstrip())
    spool.run_ingest("--batch-id", "first")
    (spool.directory / "other.csv").write_text("n\n700")
    spool.store_new()
    path.unlink()
    path = spool.write_file(name, [*stored_values, 12, 20])
    plain_error = spool.cluster.run_command("ingest", spool.dataset, path, expected_status=2).stderr
    for error in (plain_error, spool.get_error("--skip-stored")):
        assert f'{name} was stored by batch "first", but its record {len(stored_values) + 1} now differs' in error
    spool.cluster.run_command("ingest", spool.dataset, Spool(spool.cluster).write_file("row.csv", [1]), "--retract")
    spool.write_file(name, [12, 20])
    store_whole_file(spool, name)
    assert spool.store_new() == (0, 2)
    spool.cluster.run_command("dataset", "compact", spool.dataset, "--net")
    assert spool.read_values() == [*stored_values, 12, 20, 700]


def test_logs_with_the_same_first_record_are_rotated(spool):
    spool.write_file("a.csv", [0, 1])
    spool.write_file("b.csv", [0, 4])
    spool.store_new()
    for name, values in {
        "a-1.csv.gz": [0, 1, 2],
        "a.csv": [7, 8],
        "c.csv": [0, 9],
        "b-1.csv": [0, 4, 5],
        "b.csv": [],
    }.items():
        spool.write_file(name, values)
    spool.store_new()
    assert spool.read_values() == [0, 0, 0, 1, 2, 4, 5, 7, 8, 9]


def test_a_log_that_got_its_first_row_during_an_ingest_is_rotated(start_cluster):
    spool = Spool(start_cluster(2))
    spool.write_file("a.csv", [])
    process, gate = spool.start_blocked_ingest("ingest.before_first_read", "--skip-stored")
    spool.write_file("a.csv", [1])
    gate.release_thread()
    spool.cluster.finish_command(process)
    spool.write_file("a.csv", [2])
    spool.store_new()
    assert spool.read_values() == [1, 2]


def test_an_incomplete_row_is_corrected_without_touching_other_files(spool):
    spool.write_file("b.csv", [7])
    spool.store_new()
    spool.write_file("b.csv", [7, 8])
    (spool.directory / "a.csv").write_text("n\n5\n1")
    spool.store_new()
    spool.write_file("a.csv", [5, 12, 20])
    assert "the file had 5 bytes, ingest the incomplete row with --retract" in spool.get_error("--skip-stored")
    spool.cluster.run_command("ingest", spool.dataset, Spool(spool.cluster).write_file("row.csv", [1]), "--retract")
    spool.write_file("a.csv", [12, 20])
    spool.store_new()
    spool.cluster.run_command("dataset", "compact", spool.dataset, "--net")
    assert spool.read_values() == [5, 7, 8, 12, 20]


@pytest.mark.parametrize("mode", ["plain", "skip_stored", "each_commit"])
def test_a_delta_table_can_append_the_same_rows_again(spool, mode):
    commits = [[1, 2], [1, 2], [1], [1, 2, 3], [1, 2]]
    for version, values in enumerate(commits):
        for path in spool.directory.glob("*.parquet"):
            path.touch()
        name = spool.write_file(f"{version}.parquet", values).name
        write_log_file(spool.directory, f"{version:020}.json", [{"add": {"path": name}}])
        if mode == "each_commit":
            spool.store_new()
    spool.run_ingest(*["--skip-stored"] * (mode != "plain"))
    spool.directory = shutil.copytree(spool.directory, spool.cluster.create_path())
    assert [spool.store_new(), spool.store_new()] == [(0, len(commits))] * 2
    assert spool.read_values() == sorted(itertools.chain(*commits))


def test_a_table_with_an_empty_commit_or_a_streaming_log_is_refused(spool):
    write_log_file(spool.directory, f"{0:020}.json", [{"add": {"path": spool.write_file("a.parquet", [1]).name}}])
    (spool.directory / f"_delta_log/{1:020}.json").touch()
    assert "1.json: the file is empty" in spool.get_error()
    (spool.directory / "_delta_log").rename(spool.directory / "_spark_metadata")
    assert "cannot read the Spark streaming table" in spool.get_error()


class LogWriter:
    """Appends distinct values to a log in writes that can end within a row, and rotates and copies it."""

    def __init__(self, path, generator, counter):
        self.path, self.generator, self.counter = path, generator, counter
        self.buffer = b""
        self.rotated_paths = []
        self.unfinished_copies = {}

    def write_buffer(self, size=None):
        with self.path.open("ab") as file:
            self.buffer = self.buffer[file.write(self.buffer[:size]) :]

    def finish_writes(self):
        self.write_buffer()
        while self.unfinished_copies:
            path, content = self.unfinished_copies.popitem()
            path.write_bytes(content)

    def buffer_values(self, count):
        values = itertools.islice(self.counter, count)
        self.buffer += "".join(f'{{"n": {value}, "time": "1970-01-0{1 + value % 2}"}}\n' for value in values).encode()

    def append_values(self, count):
        self.buffer_values(count)
        self.write_buffer()

    def change_files(self, step):
        self.buffer_values(self.generator.choice([1, 3, 2000]))
        action = self.generator.choice(["append", "cut", "rename", "truncate", "compress", "copy", "deliver", "touch"])
        if action == "cut":
            self.write_buffer(self.generator.randrange(len(self.buffer)))
            return
        self.finish_writes()
        new_path = self.path.with_stem(f"{self.path.stem}-{step}")
        if action == "rename":
            self.rotated_paths.append(self.path.rename(new_path))
        elif action == "truncate":
            self.rotated_paths.append(shutil.copy(self.path, new_path))
            self.path.write_bytes(b"")
        elif action != "append" and self.rotated_paths:
            path = self.generator.choice(self.rotated_paths)
            content = path.read_bytes()
            path.touch()
            if action == "compress":
                path.with_suffix(".jsonl.gz").write_bytes(gzip.compress(content, 1))
                path.unlink()
                self.rotated_paths.remove(path)
            elif action != "touch":
                target_path, lines = new_path if action == "copy" else path, content.splitlines(keepends=True)
                target_path.write_bytes(b"".join(lines[: self.generator.randrange(len(lines))]))
                self.unfinished_copies[target_path] = content


@pytest.mark.parametrize("seed", range(2))
def test_overlapping_ingests_of_a_changing_spool_store_each_record_once_despite_kills(start_cluster, seed):
    cluster = start_cluster(3, coordinator_count=3)
    spool, generator, counter = Spool(cluster), random.Random(seed), itertools.count()
    writers = [LogWriter(spool.directory / f"{name}.jsonl", generator, counter) for name in "ab"]
    options = ["--skip-stored", "--schema", cluster.write_schema({"n": "u64", "time": "timestamp"}), "--threads", 2]
    processes, acknowledged_counts = collections.deque(), {}

    def finish_oldest_ingest():
        process = cluster.finish_command(processes.popleft(), expected_status=None)
        if process.returncode == 0:
            receipt = json.loads(process.stdout)
            acknowledged_counts[receipt["batch_id"]] = receipt["record_count"]
        elif process.returncode != -9:
            assert str(spool.directory) in json.loads(process.stdout)["error"]["message"]

    def store_finished_files():
        for writer in writers:
            writer.finish_writes()
        processes.append(spool.start_ingest(*options))
        while processes:
            finish_oldest_ingest()

    writers[0].change_files("first")
    store_finished_files()
    for step in range(80):
        processes.append(spool.start_ingest(*options))
        generator.choice(writers).change_files(step)
        if generator.random() < 0.1:
            generator.choice(processes).kill()
        if step % 25 == 24:
            process_id = cluster.wait_for_leader() if step == 49 else f"worker-{generator.randrange(3)}"
            cluster.kill_process(process_id)
            cluster.start_process(process_id)
        if step == 30:
            store_finished_files()
            for writer in writers:
                writer.append_values(2)
            last_id = spool.run_ingest(*options)["batch_id"]
            expire_before(cluster, spool.dataset, 1)  # The even values.
            undone_id = max(filter(None, acknowledged_counts), key=acknowledged_counts.get)
            values = spool.read_values()
            for batch_id in (undone_id, last_id):
                cluster.run_command("dataset", "undo", spool.dataset, batch_id)
            undone_values = set(values) - set(spool.read_values())
            assert len(set(values)) == len(values)
            for writer in writers:  # A log that grows after an undo is refused until its stored rows are deleted.
                stored_content = writer.path.read_bytes()
                writer.append_values(2)
                error = spool.get_error(*options)
                assert str(writer.path) in error and "undone" in error
                assert f" {len(stored_content.splitlines())} records" in error
                writer.path.write_bytes(writer.path.read_bytes().removeprefix(stored_content))
        while len(processes) > step % 4:
            finish_oldest_ingest()
    store_finished_files()
    assert spool.run_ingest(*options)["record_count"] == 0
    assert spool.read_values() == sorted(set(range(1, next(counter), 2)) - undone_values)
    batches = cluster.run_json("dataset", "describe", spool.dataset)["batches"]
    stored_counts = {None: 0} | {batch["batch_id"]: batch["record_count"] for batch in batches}
    assert acknowledged_counts.items() <= stored_counts.items()
