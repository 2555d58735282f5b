"""Random histories of a spool: each row is stored exactly once, or its file is refused for a true reason.

SPOOL_SEED_COUNT sets the number of histories, and SPOOL_FIRST_SEED the first seed.
"""

import collections
import copy
import dataclasses
import gzip
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from test_add_column import add_column
from test_ingest_file_rules import ingest_on_host, needs_namespaces
from test_ingest_follow import stop_follower
from test_ingest_follow_faults import read_first_line
from test_ingest_retractions import retract_files
from test_ingest_skip_stored import Spool
from test_ingest_version_history import forget_earlier_ingests, undo_batch

FIRST_SEED = int(os.environ.get("SPOOL_FIRST_SEED", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SPOOL_SEED_COUNT", "6")))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def read_file_values(path):
    content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    return [int(line) for line in content.split()[1:]]


class LogDirectory:
    """One host's logs. Each new row has a value of `counter`."""

    def __init__(self, spool, generator, counter):
        self.spool, self.generator, self.counter = spool, generator, counter
        self.log_paths = [spool.directory / name for name in ("a.csv", "b.csv")]
        self.partial_paths = set()

    def make_path(self, suffix=".csv"):
        return self.spool.directory / f"old-{next(self.counter)}{suffix}"

    def read_files(self):
        return {path: read_file_values(path) for path in sorted(self.spool.directory.glob("[!_]*"))}

    def change_files(self):
        log_path = self.generator.choice(self.log_paths)
        with log_path.open("a") as file:
            values = itertools.islice(self.counter, self.generator.choice([1, 2, 50]))
            file.write("n\n" * (file.tell() == 0) + "".join(f"{value}\n" for value in values))
        content = log_path.read_bytes()
        action = self.generator.choice(["append"] * 8 + ["rename", "copytruncate", "compress", "link", "copy", "cut"])
        print(action, log_path, len(content.splitlines()) - 1)
        if action == "rename":
            log_path.rename(self.make_path())
        elif action == "compress":
            self.make_path(".csv.gz").write_bytes(gzip.compress(content))
            log_path.unlink()
        elif action == "copytruncate":
            self.make_path().write_bytes(content)
            log_path.write_bytes(b"")
        elif action != "append" and (paths := [path for path in self.read_files() if path.match("old-*.csv")]):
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


@dataclasses.dataclass
class DatasetModel:
    counts: collections.Counter = dataclasses.field(default_factory=collections.Counter)  # By value.
    batches: dict = dataclasses.field(default_factory=dict)  # The changes of `counts` that can be undone, by batch ID.
    used_ids: set = dataclasses.field(default_factory=set)  # Of the remembered batches.

    def add_batch(self, batch_id, values, sign=1):
        self.batches[batch_id] = dict.fromkeys(values, sign)
        self.counts.update(self.batches[batch_id])
        self.used_ids.add(batch_id)

    def remove_batch(self, batch_id):
        self.counts.subtract(self.batches.pop(batch_id))

    def can_remove(self, changes):
        return all(self.counts[value] >= change for value, change in changes.items())

    def list_removed_indexes(self, values):
        """A value that was never stored is not among the keys of `counts`."""
        return [index for index, value in enumerate(values) if self.counts.get(value) == 0]


class SpoolModel:
    def __init__(self, cluster, seed, host_count):
        self.cluster, self.spool, self.generator = cluster, Spool(cluster), random.Random(seed)
        self.counter = itertools.count(100_000)
        spools = [self.spool, Spool(cluster)][:host_count]
        self.hosts = [LogDirectory(spool, self.generator, self.counter) for spool in spools]
        self.dataset = DatasetModel()
        self.backup = None

    def check_counts(self):
        command = ["totals", self.spool.dataset, "--group-by", "n", "--output", "-"]
        rows = [line.split(",") for line in self.cluster.run_command(*command).stdout.splitlines()[1:]]
        counts = {int(value): int(count) for value, count in rows if int(count) != 0}
        assert counts == {value: count for value, count in self.dataset.counts.items() if count != 0}

    def ingest_file(self, path, *options):
        return self.cluster.run_json("ingest", self.spool.dataset, path, *options)["batch_id"]

    def run_cron_job(self, host, *options):
        """Return the receipt and the errors by path. A refused file is hidden."""
        errors = {}
        while True:
            if host.spool is self.spool:
                process = self.spool.start_ingest("--skip-stored", *options)
                process = self.cluster.finish_command(process, expected_status=None)
            else:
                process = ingest_on_host(self.spool, "other", host.spool.directory, "--skip-stored", "--json")
            if "error" not in (result := json.loads(process.stdout)):
                return result, errors
            path = host.spool.directory / Path(result["error"]["message"].split()[0]).name
            errors[path] = result["error"]["message"]
            path.rename(self.get_hidden_path(path))

    def get_hidden_path(self, path):
        (path.parent / "_hidden").mkdir(exist_ok=True)
        return path.parent / "_hidden" / path.name

    def kill_follower(self):
        """It may have committed before its SIGKILL."""
        follower = self.spool.start_ingest("--follow", "--interval", 0.1)
        time.sleep(self.generator.uniform(0.1, 0.4))
        follower.kill()
        self.cluster.finish_command(follower, expected_status=None)

    def run_follower(self):
        """Require the refusals of --skip-stored. The model derives the dataset from them."""
        _, expected_errors = self.run_cron_job(self.hosts[0], "--dry-run")
        for path in expected_errors:
            self.get_hidden_path(path).rename(path)
        follower = self.spool.start_ingest("--follow", "--interval", 0.1)
        receipt = json.loads(read_first_line(follower.stdout))
        lines = stop_follower(self.spool, follower).stderr.splitlines()
        messages = [line.partition("bad file: ")[2] for line in lines if "bad file: " in line]
        errors = {Path(message.split()[0]): message for message in messages}
        assert errors.keys() == expected_errors.keys()
        for path in errors:
            path.rename(self.get_hidden_path(path))
        return receipt, errors

    def check_refusal(self, host, path, values, message):
        """Return whether the remedy is to store the whole file."""
        print("refused", message)
        removed_indexes = self.dataset.list_removed_indexes(values)
        if path in host.partial_paths:
            return False
        assert removed_indexes, f"{path} is an ordinary file"
        if match := re.search(r"starts with the (\d+) records .* (undone|retracted) since", message):
            assert removed_indexes[: int(match[1])] == list(range(int(match[1])))
            return not any(self.dataset.counts[value] for value in values)
        if match := re.search(r"but its records (.*) were undone", message):
            ranges = [[int(number) for number in text.split(" to ")] for text in match[1].split(", ")]
            assert [index for first, last in ranges for index in range(first - 1, last)] == removed_indexes
        return False

    def ingest_files(self, host):
        is_local = host.spool is self.spool
        if has_killed_follower := is_local and self.generator.random() < 0.1:
            self.kill_follower()
        host.spool.write_file(host.make_path().name, [next(self.counter)])  # Each ingest then has a receipt.
        if is_local and self.generator.random() < 0.1:
            self.cluster.set_failpoint("ingest.before_commit", "once crash")
            self.cluster.finish_command(self.spool.start_ingest("--skip-stored"), expected_status=None)
            self.cluster.clear_failpoints()
        files = host.read_files()
        is_followed = is_local and self.generator.random() < 0.3
        receipt, errors = self.run_follower() if is_followed else self.run_cron_job(host)
        print("ingest", receipt["batch_id"], receipt["record_count"], "followed" * is_followed)
        whole_paths = [path for path, error in errors.items() if self.check_refusal(host, path, files[path], error)]
        new_values = set()
        for path, values in files.items():
            if path not in errors and (added_values := set(values) - self.dataset.counts.keys()):
                assert not self.dataset.list_removed_indexes(values), f"{path} has lost rows"
                new_values |= added_values
        self.dataset.add_batch(receipt["batch_id"], new_values)
        if has_killed_follower:  # The model does not know which batch has which values.
            del self.dataset.batches[receipt["batch_id"]]
        self.check_counts()
        for path in errors:
            hidden_path = self.get_hidden_path(path)
            if is_local and path in whole_paths and not any(self.dataset.counts[value] for value in files[path]):
                self.store_whole_file(hidden_path.rename(path))
            else:
                hidden_path.unlink()

    def make_batch_id(self):
        return next(f"id-{index}" for index in itertools.count() if f"id-{index}" not in self.dataset.used_ids)

    def store_whole_file(self, path, *options):
        self.dataset.add_batch(self.ingest_file(path, *options), read_file_values(path))

    def choose_file(self):
        """Return a local file whose rows were all ingested, and preferably a log."""
        host = self.hosts[0]
        files = {
            path: values
            for path, values in host.read_files().items()
            if values and path not in host.partial_paths and self.dataset.counts.keys() >= set(values)
        }
        if not files:
            return None, []
        weights = [3 * len(files) if path in host.log_paths else 1 for path in files]
        return self.generator.choices(list(files.items()), weights)[0]

    def store_duplicate(self):
        path, values = self.choose_file()
        if path is not None:
            print(path, len(values), batch_id := self.make_batch_id())
            result = self.cluster.run_json(
                "ingest", self.spool.dataset, path, "--batch-id", batch_id, expected_status=None
            )
            if "error" in result:
                assert "beyond the retention limits" in result["error"]["message"]
                return
            self.dataset.add_batch(batch_id, values)

    def retract_file(self):
        path, values = self.choose_file()
        if path is None or not self.dataset.can_remove(dict.fromkeys(values, 1)):
            return
        self.generator.shuffle(values)
        parts = [values[:1], values[1:]] if len(values) > 1 and self.generator.random() < 0.3 else [values]
        print(path, [len(part) for part in parts], batch_id := f"retraction-{next(self.counter)}")
        retract_files(self.spool, {next(self.counter): part for part in parts}, "--batch-id", batch_id)
        self.dataset.add_batch(batch_id, values, sign=-1)

    def retract_file_among_others(self):
        """Retract a file and a much larger one in one file."""
        path, values = self.choose_file()
        if path is None or any(self.dataset.counts[value] != 1 for value in values):
            return
        other_values = list(itertools.islice(self.counter, 2000))
        self.store_whole_file(self.spool.write_file(f"_{other_values[0]}.csv", other_values))
        print(path, len(values), batch_id := f"retraction-{next(self.counter)}")
        retract_files(self.spool, {batch_id: values + other_values}, "--batch-id", batch_id)
        self.dataset.add_batch(batch_id, values + other_values, sign=-1)

    def store_and_retract_other_file(self):
        """The other file shares a row with a log, and has more rows. Neither batch is undone."""
        path, values = self.choose_file()
        if path is None:
            return
        other_values = [*itertools.islice(self.counter, len(values)), self.generator.choice(values)]
        print(path, other_values[-1])
        self.ingest_file(self.spool.write_file(f"_{other_values[0]}.csv", other_values))
        retract_files(self.spool, {other_values[0]: other_values[::-1]}, "--batch-id", f"other-{other_values[0]}")

    def undo_ingest(self):
        batches = self.dataset.batches
        if batch_ids := [batch_id for batch_id in batches if self.dataset.can_remove(batches[batch_id])]:
            print(batch_id := self.generator.choice(batch_ids[-4:]))
            undo_batch(self.spool, batch_id)
            self.dataset.remove_batch(batch_id)

    def correct_file(self):
        """Store a new log in a batch of its own, edit some rows, and replace the batch, as the error advises."""
        path = self.hosts[0].log_paths[0]
        if path.exists():
            path.rename(self.hosts[0].make_path())
        row_count, kept_count = self.generator.choice([(3, 2), (12, 1), (400, 390)])
        values = list(itertools.islice(self.counter, row_count))
        batch_id = self.ingest_file(self.spool.write_file(path.name, values))
        self.dataset.add_batch(batch_id, values)
        kept_values = self.generator.sample(values, kept_count)
        self.spool.write_file(path.name, [value if value in kept_values else next(self.counter) for value in values])
        error = self.cluster.run_command("ingest", self.spool.dataset, path, "--skip-stored", expected_status=2).stderr
        assert f'--replace "{batch_id}"' in error
        self.dataset.remove_batch(batch_id)
        self.store_whole_file(path, "--replace", batch_id)

    def add_default_column(self):
        add_column(self.spool, f"column_{next(self.counter)}")

    def forget_batches(self):
        forget_earlier_ingests(self.spool)
        self.dataset.batches.clear()
        self.dataset.used_ids.clear()

    def back_up_or_restore(self):
        directory = self.cluster.cluster_directory
        self.cluster.run_command("cluster", "down")
        if self.backup is None:
            self.backup = (self.cluster.create_path(), copy.deepcopy(self.dataset))
            subprocess.run(["cp", "-aLT", directory, self.backup[0]], check=True)
        else:
            (backup_path, self.dataset), self.backup = self.backup, None
            shutil.rmtree(directory)
            subprocess.run(["cp", "-aT", backup_path, directory], check=True)
            shutil.rmtree(backup_path)
        self.cluster.run_command("cluster", "up")

    def change_dataset(self):
        weights = {
            self.undo_ingest: 10,
            self.retract_file: 8,
            self.retract_file_among_others: 3,
            self.store_and_retract_other_file: 3,
            self.store_duplicate: 8,
            self.correct_file: 2,
            self.add_default_column: 2,
            self.forget_batches: 1,
            self.back_up_or_restore: 0.5 if self.backup is None else 6,
        }
        (change,) = self.generator.choices(list(weights), list(weights.values()))
        print(change.__name__)
        change()


@pytest.mark.parametrize(
    ("seed", "host_count"),
    [pytest.param(seed, 2, marks=needs_namespaces) if seed % 3 == 2 else (seed, 1) for seed in SEEDS],
)
def test_each_row_is_stored_once_or_its_file_is_refused(cluster, seed, host_count):
    model = SpoolModel(cluster, seed, host_count)
    for _ in range(12):
        host = model.generator.choice(model.hosts)
        for _ in range(model.generator.randint(1, 3)):
            host.change_files()
        model.ingest_files(host)
        for _ in range(model.generator.choice([0, 0, 1, 2, 4])):
            model.change_dataset()
    model.check_counts()
