"""`ingest --skip-stored` stores each record of a directory once, and no ingest stores a grown file twice."""

import gzip
import itertools
import json
import os
import random
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM, wait_until
from support.failpoint_gate import FailpointGate
from support.storage import configure_storage, expire_before, finish_ingest, generate_rows, list_segment_files
from tercet import Client
from test_ingest_table_formats import write_log_file

FORMATTERS = {
    "csv": lambda values: "n\n" + "".join(f"{value}\n" for value in values),
    "jsonl": lambda values: "".join(f'{{"n": {value}}}\n' for value in values),
    "json": lambda values: json.dumps([{"n": value} for value in values]),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    configure_storage(cluster, index_buffer_entry_count=16)  # Most lookups then read the workers' files.
    return cluster


class Spool:
    """A directory of files with the column `n`, and its dataset."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.directory = cluster.create_path()
        self.directory.mkdir()
        self.dataset = self.directory.name

    def write_file(self, name, values):
        path = self.directory / name
        if path.suffix == ".parquet":
            pq.write_table(pa.table({"n": values}), path, row_group_size=50_000)
        else:
            content = FORMATTERS[name.split(".")[1]](values).encode()
            path.write_bytes(gzip.compress(content, 1) if path.suffix == ".gz" else content)
        return path

    def start_ingest(self, *options):
        return self.cluster.start_command("ingest", self.dataset, self.directory, "--json", *options)

    def run_ingest(self, *options):
        return finish_ingest(self.cluster, self.start_ingest(*options))

    def get_error(self, *options):
        return finish_ingest(self.cluster, self.start_ingest(*options), expected_status=2)["error"]["message"]

    def store_new(self, *options):
        """Return the counts of stored records and of skipped files."""
        receipt = self.run_ingest("--skip-stored", *options)
        return receipt["record_count"], receipt["skipped_file_count"]

    def read_values(self):
        directory = self.cluster.create_path()
        self.cluster.run_batch([{"name": "all", "kind": "sort", "dataset": self.dataset, "key": ["n"]}], directory)
        return sorted(n for path in directory.glob("all/*.parquet") for n in pq.read_table(path)["n"].to_pylist())

    def start_blocked_ingest(self, failpoint, *options):
        gate = FailpointGate(self.cluster, failpoint)
        process = self.start_ingest(*options)
        gate.wait_for_thread()
        return process, gate


@pytest.fixture
def spool(cluster):
    return Spool(cluster)


def forget_ingests(cluster, dataset):
    configure_storage(cluster, batch_retention_seconds=1)
    wait_until(lambda: cluster.run_json("dataset", "describe", dataset)["batch_count"] == 0, "ingests are forgotten")


def test_a_partly_stored_directory_is_completed(spool):
    assert spool.store_new() == (0, 0)
    spool.write_file("a.csv", [1, 2])
    spool.run_ingest()
    spool.write_file("b.csv", [3])
    error = spool.get_error()
    assert "--skip-stored" in error and "--batch-id" not in error
    assert spool.store_new("--dry-run") == spool.store_new() == (1, 1)
    description = spool.cluster.run_json("dataset", "describe", spool.dataset)
    receipt = spool.run_ingest("--skip-stored")
    assert (receipt["batch_id"], receipt["record_count"], receipt["skipped_file_count"]) == (None, 0, 2)
    assert spool.cluster.run_json("dataset", "describe", spool.dataset)["batch_count"] == description["batch_count"]
    assert spool.read_values() == [1, 2, 3]


def test_the_python_client_skips_stored_files(spool):
    client = Client(spool.cluster.cluster_directory, TERCET_PROGRAM)
    for index in range(2):
        spool.write_file(f"{index}.csv", [index])
        assert client.ingest_files(spool.dataset, [spool.directory], skip_stored=True)["skipped_file_count"] == index
    assert spool.read_values() == [0, 1]


def test_a_bad_file_stores_nothing(spool):
    spool.write_file("a.csv", [1])
    spool.store_new()
    spool.write_file("b.csv", [2])
    spool.write_file("c.csv", [3, "x"])
    assert "c.csv" in spool.get_error("--skip-stored")
    spool.write_file("c.csv", [3, 4])
    assert spool.store_new() == (3, 1)


def test_copies_are_stored_once(spool):
    spool.write_file("a.csv", [1, 2])
    spool.write_file("b.csv.gz", [1, 2])
    assert "--skip-stored" in spool.get_error()
    assert spool.store_new() == (2, 1)
    spool.write_file("c.parquet", [2, 1])
    assert spool.store_new() == (0, 3)
    assert spool.read_values() == [1, 2]
    assert [spool.store_new("--retract") for _ in range(2)] == [(2, 2), (0, 3)]


@pytest.mark.parametrize(("stored_count", "total_count"), [(1, 2), (4096, 4097), (150_001, 250_000)])
@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "a.jsonl", "a.json", "a.parquet"])
def test_only_the_new_rows_of_a_grown_file_are_stored(spool, name, stored_count, total_count):
    spool.write_file(name, range(stored_count))
    spool.run_ingest("--batch-id", "first")
    spool.write_file(name, range(total_count))
    error = spool.get_error()
    assert f"{name} has grown" in error and "--skip-stored" in error
    assert [spool.store_new(), spool.store_new()] == [(total_count - stored_count, 0), (0, 1)]
    assert spool.read_values() == list(range(total_count))


@pytest.mark.parametrize("options", [[], ["--skip-stored"]], ids=["plain", "skip_stored"])
@pytest.mark.parametrize("row_count", [1, 3, 40_000])
def test_a_new_file_at_a_reused_path_is_stored(spool, row_count, options):
    for first in range(100_000, 500_000, 100_000):
        os.utime(spool.write_file("a.csv", range(first, first + row_count)), (1, 1))
        assert spool.run_ingest(*options)["record_count"] == row_count


def test_two_grown_copies_of_a_file_share_their_new_rows(spool):
    spool.write_file("a.csv", [1])
    spool.store_new()
    spool.write_file("b.csv", [1, 2])
    spool.write_file("a.csv", [1, 2, 3])
    spool.store_new()
    assert spool.read_values() == [1, 2, 3]


@pytest.mark.parametrize("seed", range(4))
def test_a_rotated_log_is_stored_once(spool, seed):
    generator, counter = random.Random(seed), itertools.count()
    values = []
    for step in range(40):
        values += itertools.islice(counter, generator.choice([0, 1, 3, 5000]))
        path = spool.write_file("log.csv", values or (values := [next(counter)]))
        action = generator.choice(["keep", "keep", "rename", "copy", "compress"])
        if action == "compress":
            spool.write_file(f"log-{step}.csv.gz", values)
        elif action != "keep":
            (shutil.copy if action == "copy" else shutil.move)(path, spool.directory / f"log-{step}.csv")
        if action != "keep":
            spool.write_file("log.csv", values := [])
        if generator.random() < 0.6:
            spool.store_new()
    spool.store_new()
    assert spool.read_values() == list(range(next(counter)))


@pytest.mark.parametrize(("name", "values"), [("a.csv", [12]), ("a.csv", [5, 12]), ("b.csv.gz", [5, 12])])
def test_a_row_that_was_stored_incomplete_is_an_error(spool, name, values):
    path = spool.write_file("a.csv", values)
    path.write_text(path.read_text().removesuffix("2\n"))
    spool.run_ingest("--batch-id", "first")
    path.unlink()
    spool.write_file(name, [*values, 20])
    for error in (spool.get_error(), spool.get_error("--skip-stored")):
        assert f'batch "first", but its record {len(values)} now differs' in error
    spool.cluster.run_command("dataset", "undo", spool.dataset, "first")
    spool.run_ingest("--batch-id", "second")
    assert spool.store_new() == (0, 1)
    assert spool.read_values() == [*values, 20]


def test_a_grown_file_needs_the_options_of_its_ingest(spool):
    spool.write_file("a.csv", [1])
    spool.store_new("--schema", spool.cluster.write_schema({"n": "u64", "site": "u8"}), "--set", "site=1")
    spool.write_file("a.csv", [1, 2])
    assert "If the options differ" in spool.get_error("--skip-stored", "--set", "site=2")
    assert spool.store_new("--set", "site=1") == (1, 0)


def test_only_a_plain_ingest_stores_an_undone_file_again(spool):
    def undo_ingest(batch_id):
        spool.cluster.run_command("dataset", "undo", spool.dataset, batch_id)

    path = spool.write_file("a.csv", [1])
    undo_ingest(spool.run_ingest()["batch_id"])
    path.touch()
    assert spool.store_new() == (0, 1)
    spool.write_file("a.csv", [1, 2])
    first_id = spool.run_ingest()["batch_id"]
    spool.write_file("a.csv", [1, 2, 3])
    undo_ingest(spool.run_ingest("--skip-stored")["batch_id"])
    assert "its records 3 to 3 were undone" in spool.get_error()
    assert spool.read_values() == [1, 2]
    undo_ingest(first_id)
    spool.run_ingest("--batch-id", "again")
    assert spool.read_values() == [1, 2, 3]
    spool.cluster.run_command("dataset", "drop", spool.dataset)
    assert spool.store_new() == (3, 0)


def test_an_undone_second_copy_does_not_hide_the_first(spool):
    spool.write_file("a.csv", [1])
    spool.run_ingest()
    spool.write_file("a.csv", [1, 2])
    spool.run_ingest("--batch-id", "mistake")
    spool.cluster.run_command("dataset", "undo", spool.dataset, "mistake")
    assert "has grown" in spool.get_error()
    assert spool.read_values() == [1]


def test_an_expired_file_does_not_fail_its_directory(spool):
    pq.write_table(generate_rows(10, seed=1, first_day=5), spool.directory / "a.parquet")
    spool.store_new()
    expire_before(spool.cluster, spool.dataset, 3)
    pq.write_table(generate_rows(7, seed=2), spool.directory / "b.parquet")
    assert spool.run_ingest("--skip-stored")["expired_record_count"] == 7
    assert spool.store_new() == (0, 2)


def test_a_pipe_is_refused(spool):
    os.mkfifo(spool.directory / "a.csv")
    assert "write it to a file" in spool.get_error("--skip-stored")


def test_a_delta_table_is_followed_until_it_rewrites_files(spool):
    for version, name in enumerate(["a.parquet", "b.parquet"]):
        spool.write_file(name, [version])
        write_log_file(spool.directory, f"{version:020}.json", [{"add": {"path": name}}])
        assert spool.store_new() == (1, version)
    spool.write_file("c.parquet", [1, 0])
    actions = [{kind: {"path": f"{name}.parquet"}} for kind, name in [("add", "c"), ("remove", "a"), ("remove", "b")]]
    write_log_file(spool.directory, f"{2:020}.json", actions)
    assert "into a new dataset" in spool.get_error("--skip-stored")
    spool.dataset += "-new"
    assert spool.store_new() == (2, 0)


@pytest.mark.parametrize("options", [[], ["--skip-stored"]], ids=["plain", "skip_stored"])
@pytest.mark.parametrize("other_values", [[1], [1, 2], [2, 1]], ids=["shorter", "same", "reordered"])
def test_a_concurrent_ingest_of_a_file_is_noticed(start_cluster, other_values, options):
    spool = Spool(start_cluster(2))
    path = spool.write_file("a.csv", other_values)
    other_process, other_gate = spool.start_blocked_ingest("ingest.before_commit")
    spool.write_file(path.name, [1, 2])
    spool.write_file("b.csv", [3])
    process, gate = spool.start_blocked_ingest("ingest.before_commit", *options)
    other_gate.release_thread()
    finish_ingest(spool.cluster, other_process)
    gate.release_thread()
    finish_ingest(spool.cluster, process, expected_status=0 if options else 2)
    assert spool.read_values() == ([1, 2, 3] if options else sorted(other_values))


@pytest.mark.parametrize("options", [[], ["--skip-stored"]], ids=["plain", "skip_stored"])
@pytest.mark.parametrize("failpoint", ["ingest.before_version_lookup", "ingest.before_commit"])
def test_an_ingest_of_a_longer_version_can_overtake_another(start_cluster, failpoint, options):
    spool = Spool(start_cluster(2))
    spool.write_file("a.csv", [1])
    process, gate = spool.start_blocked_ingest(failpoint, *options)
    spool.write_file("a.csv", [1, 2])
    spool.store_new()
    gate.release_thread()
    finish_ingest(spool.cluster, process, expected_status=0 if options else 2)
    assert spool.read_values() == [1, 2]


@pytest.mark.parametrize("is_rotated", [False, True])
def test_a_file_can_change_after_its_selection(start_cluster, is_rotated):
    spool = Spool(start_cluster(2))
    spool.write_file("a.csv", [1])
    spool.store_new()
    path = spool.write_file("a.csv", [1, 2])
    process, gate = spool.start_blocked_ingest("ingest.after_selection", "--skip-stored")
    if is_rotated:
        path.rename(spool.directory / "b.csv")
    spool.write_file("a.csv", [3, 4] if is_rotated else [1, 2, 3, 4])
    gate.release_thread()
    assert finish_ingest(spool.cluster, process)["record_count"] == 3
    assert spool.store_new()[0] == 0
    assert spool.read_values() == [1, 2, 3, 4]


def test_kills_and_failovers_store_each_file_once(start_cluster):
    cluster = start_cluster(3, coordinator_count=3)
    spool = Spool(cluster)
    for index, failpoint in enumerate(["commit.before_catalog", "commit.before_acknowledgement"]):
        spool.write_file("log.csv", range(index + 1))
        spool.write_file(f"{index}.csv", [10 + index])
        cluster.set_failpoint("ingest.before_commit", "once crash")
        cluster.finish_command(spool.start_ingest("--skip-stored"), expected_status=-9)
        leader_id = cluster.wait_for_leader()
        path = cluster.set_failpoint(failpoint, "once crash", leader_id)
        assert spool.store_new() == (2, index)
        cluster.wait_for_failpoint(path)
    assert spool.store_new() == (0, 3)
    assert spool.read_values() == [0, 1, 10, 11]


def store_and_forget_files(cluster, file_count):
    spool = Spool(cluster)
    configure_storage(cluster, index_buffer_entry_count=16)
    for index in range(file_count):
        spool.write_file(f"{index}.csv", [index])
    failpoint_path = cluster.set_failpoint("index.before_commit", "once enable")
    spool.run_ingest()
    cluster.wait_for_failpoint(failpoint_path)
    forget_ingests(cluster, spool.dataset)
    return spool


def test_files_outlast_their_ingests_and_a_recovery(start_cluster):
    cluster = start_cluster(3)
    spool = store_and_forget_files(cluster, 30)
    cluster.run_command("cluster", "down")
    cluster.replace_data_directory("metadata-0")
    cluster.run_command("cluster", "recover")
    spool.write_file("0.csv", [0, 30])
    (spool.directory / "1.csv").rename(spool.directory / "renamed.csv")
    assert spool.store_new() == (1, 29)
    assert spool.read_values() == list(range(31))
    cluster.run_command("dataset", "drop", spool.dataset)
    assert spool.store_new() == (31, 0)


def test_a_lost_index_refuses_only_older_files(start_cluster):
    cluster = start_cluster(3)
    spool = store_and_forget_files(cluster, 10)
    cluster.run_command("cluster", "down")
    for path in list_segment_files(cluster):
        if path.read_bytes().startswith(b"TCTIDX"):
            path.unlink()
    cluster.run_command("cluster", "up")
    assert "cannot verify" in spool.get_error("--skip-stored")
    assert (
        cluster.run_json("ingest", spool.dataset, spool.write_file("new.csv", [10]), "--skip-stored")["record_count"]
        == 1
    )
    assert spool.read_values() == list(range(11))


def test_an_unchanged_file_is_not_read_again(spool):
    spool.write_file("a.csv", [1])

    def is_skipped_unread():
        spool.store_new()
        process = spool.start_ingest("--skip-stored", "--format", "parquet")  # Reading the file would fail.
        return spool.cluster.finish_command(process, expected_status=None).returncode == 0

    wait_until(is_skipped_unread, "the file's status is remembered", timeout_seconds=30)
    assert spool.read_values() == [1]
