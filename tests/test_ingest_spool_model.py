"""Random histories of a spool: each row is stored exactly once, or its file is refused.

SPOOL_SEED_COUNT sets the number of histories.
"""

import collections
import gzip
import itertools
import json
import os
import random
from pathlib import Path

import pytest
from test_add_column import add_column
from test_ingest_follow import stop_follower
from test_ingest_follow_faults import read_first_line
from test_ingest_retractions import retract_files
from test_ingest_skip_stored import Spool


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def read_file_values(path):
    content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    return [int(line) for line in content.split()[1:]]


class SpoolModel:
    """All values are distinct. The values of an undo or a retraction stay removed until their file grows."""

    def __init__(self, spool, seed):
        self.spool, self.generator = spool, random.Random(seed)
        self.counter = itertools.count(100_000)
        self.log_paths = [spool.directory / name for name in ("a.csv", "b.csv")]
        self.batches = {}  # The values by batch ID, unless any of them were removed.
        self.removed_values = set()
        self.ingested_values = set()
        self.partial_paths = set()

    def make_path(self, suffix=".csv"):
        return self.spool.directory / f"old-{next(self.counter)}{suffix}"

    def list_paths(self):
        return sorted(path for path in self.spool.directory.iterdir() if path.is_file())

    def read_counts(self):
        command = ["totals", self.spool.dataset, "--group-by", "n", "--output", "-"]
        rows = [line.split(",") for line in self.spool.cluster.run_command(*command).stdout.splitlines()[1:]]
        return collections.Counter({int(value): int(count) for value, count in rows if int(count) != 0})

    def change_files(self):
        log_path = self.generator.choice(self.log_paths)
        with log_path.open("a") as file:
            values = itertools.islice(self.counter, self.generator.choice([1, 2, 50]))
            file.write("n\n" * (file.tell() == 0) + "".join(f"{value}\n" for value in values))
        content = log_path.read_bytes()
        action = self.generator.choice(["append"] * 4 + ["rename", "copytruncate", "compress", "link", "copy", "cut"])
        if action == "rename":
            log_path.rename(self.make_path())
        elif action == "compress":
            self.make_path(".csv.gz").write_bytes(gzip.compress(content))
            log_path.unlink()
        elif action == "copytruncate":
            self.make_path().write_bytes(content)
            log_path.write_bytes(b"")
        elif action != "append" and (paths := [path for path in self.list_paths() if path.match("old-*.csv")]):
            path = self.generator.choice(paths)
            if path in self.partial_paths:
                return
            if action == "link":
                os.link(path, self.make_path())
            elif action == "copy":
                self.make_path().write_bytes(path.read_bytes())
            elif len(lines := path.read_bytes().splitlines(keepends=True)) > 2:
                self.partial_paths.add(copy_path := self.make_path())
                copy_path.write_bytes(b"".join(lines[: self.generator.randrange(2, len(lines))]))

    def run_cron_job(self):
        """Return the receipt and the refused paths, which are deleted."""
        refused_paths = {}
        while "error" in (
            result := json.loads(
                self.spool.cluster.finish_command(self.spool.start_ingest("--skip-stored"), expected_status=None).stdout
            )
        ):
            path = Path(result["error"]["message"].split()[0])
            refused_paths[path] = read_file_values(path)
            path.unlink()
        return result, refused_paths

    def run_follower(self):
        follower = self.spool.start_ingest("--follow", "--interval", 0.1)
        receipt = json.loads(read_first_line(follower.stdout))
        lines = stop_follower(self.spool, follower).stderr.splitlines()
        paths = [Path(line.partition("bad file: ")[2].split()[0]) for line in lines if "bad file: " in line]
        refused_paths = {path: read_file_values(path) for path in paths}
        for path in refused_paths:
            path.unlink()
        return receipt, refused_paths

    def ingest_files(self):
        self.spool.write_file(self.make_path().name, [next(self.counter)])  # Each ingest then has a receipt.
        earlier_counts = self.read_counts() if self.ingested_values else collections.Counter()
        if self.generator.random() < 0.1:
            self.spool.cluster.set_failpoint("ingest.before_commit", "once crash")
            self.spool.cluster.finish_command(self.spool.start_ingest("--skip-stored"), expected_status=None)
            self.spool.cluster.clear_failpoints()
        receipt, refused_paths = self.run_follower() if self.generator.random() < 0.3 else self.run_cron_job()
        counts = self.read_counts()
        assert set(counts.values()) == {1}
        assert not self.removed_values & counts.keys()
        files = {path: read_file_values(path) for path in self.list_paths()}
        for path, values in files.items():
            is_new = not self.ingested_values.issuperset(values)
            assert counts.keys() >= set(values) - (set() if is_new else self.removed_values), path
        for path, values in refused_paths.items():
            is_partial_copy = path in self.partial_paths
            assert is_partial_copy or self.removed_values.intersection(values), f"{path} is an ordinary file"
        self.ingested_values.update(counts)
        self.batches[receipt["batch_id"]] = counts.keys() - earlier_counts.keys()

    def change_dataset(self):
        action = self.generator.choice(["none"] * 5 + ["undo", "retract", "add_column"])
        values = set()
        if action == "undo" and self.batches:
            batch_id = self.generator.choice(list(self.batches))
            self.spool.cluster.run_command("dataset", "undo", self.spool.dataset, batch_id)
            values = self.batches[batch_id]
        elif action == "retract":
            path = self.generator.choice([path for path in self.list_paths() if path not in self.partial_paths])
            if (file_values := read_file_values(path)) and not self.removed_values.intersection(file_values):
                retract_files(self.spool, {next(self.counter): file_values})
                values = set(file_values)
        elif action == "add_column":
            add_column(self.spool, f"column_{next(self.counter)}")
        self.removed_values |= values
        self.batches = {batch_id: stored for batch_id, stored in self.batches.items() if not stored & values}


@pytest.mark.parametrize("seed", range(int(os.environ.get("SPOOL_SEED_COUNT", "4"))))
def test_each_row_is_stored_once_or_its_file_is_refused(cluster, seed):
    model = SpoolModel(Spool(cluster), seed)
    for _ in range(12):
        for _ in range(model.generator.randint(1, 3)):
            model.change_files()
        model.ingest_files()
        model.change_dataset()
