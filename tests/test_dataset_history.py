"""A seeded history of every change of a dataset, under faults, matches a model."""

import collections
import itertools
import json
import random

import pytest
from support.cluster import wait_until
from support.storage import DAY_MS, read_parts, restart_worker

FIRST_DAY_MS = 20_458 * DAY_MS
SCHEMA = {"time": "timestamp", "host": "u32"}
# The first one halves the rows per block.
ADDED_COLUMNS = [("site", "string(120)", "s0"), ("rack", "u16", 1)]
COMMIT_FAILPOINTS = ["commit.before_catalog", "commit.before_acknowledgement"]


class History:
    """Applies each change to the dataset "t" and to `batches`. Every file has the fields of all columns."""

    def __init__(self, cluster, seed):
        self.cluster, self.generator = cluster, random.Random(seed)
        self.options = ["--schema", cluster.write_schema(SCHEMA), "--sort-key", "host", "--time-unit", "ms"]
        self.spool_directory = cluster.create_path()
        self.spool_directory.mkdir()
        self.batches = {}  # The rows, by batch ID, or by None if they cannot be undone.
        self.paths = {}  # By explicit batch ID.
        self.column_names = [*SCHEMA, "sign"]
        self.watermark = FIRST_DAY_MS

    def list_rows(self):
        return list(itertools.chain(*self.batches.values()))

    def keep_rows(self, is_kept):
        self.batches = {batch_id: list(filter(is_kept, rows)) for batch_id, rows in self.batches.items()}

    def choose_batch(self):
        batch_ids = sorted(self.batches.keys() & self.paths.keys())
        return self.generator.choice(batch_ids) if batch_ids else self.ingest_records()

    def run_under_fault(self, *arguments, failpoints=("rewrite.before_commit",)):
        cluster, worker_id = self.cluster, f"worker-{self.generator.randrange(4)}"
        fault = self.generator.choice(["none", "leader", "worker", "disk"])
        leader_id = cluster.wait_for_leader()
        if fault == "leader":
            cluster.set_failpoint(self.generator.choice(failpoints), "once crash", leader_id)
        process = cluster.start_command(*arguments, "--json")
        if fault == "disk":
            restart_worker(cluster, worker_id)
        elif fault == "worker":
            cluster.kill_process(worker_id)
            cluster.start_process(worker_id)
        receipt = json.loads(cluster.finish_command(process).stdout)
        cluster.clear_failpoints()
        cluster.start_process(leader_id)
        cluster.wait_until_healthy()
        return receipt

    def append_rows(self, path):
        """Write records and some retractions, and return those that the dataset will have."""
        choose = self.generator.randrange
        rows = [
            {
                "time": FIRST_DAY_MS + choose(4 * DAY_MS),
                "host": choose(1 + choose(2000)),
                "site": f"s{choose(3)}",
                "rack": choose(3),
                "sign": 1,
            }
            for _ in range(self.generator.choice([50, 5000]))
        ]
        # An undo can leave a retraction unmatched, so the summarized jobs omit these hosts.
        rows += [rows[0] | row | {"sign": -1} for row in self.list_rows() if row["host"] < 5 and choose(4) == 0]
        with path.open("a") as file:
            file.writelines(json.dumps(row) + "\n" for row in rows)
        return [{name: row[name] for name in self.column_names} for row in rows if row["time"] >= self.watermark]

    def ingest_records(self, *options):
        batch_id = f"batch-{len(self.paths)}"
        path = self.paths[batch_id] = self.cluster.create_path(".jsonl")
        self.batches[batch_id] = self.append_rows(path)
        self.run_under_fault(
            "ingest", "t", path, "--batch-id", batch_id, *self.options, *options, failpoints=COMMIT_FAILPOINTS
        )
        return batch_id

    def replace_batch(self):
        del self.batches[batch_id := self.choose_batch()]
        self.ingest_records("--replace", batch_id)

    def repeat_deliveries(self):
        batch_id = self.choose_batch()
        command = ["ingest", "t", *self.options]
        assert self.cluster.run_json(*command, self.paths[batch_id], "--batch-id", batch_id)["duplicate"]
        self.cluster.run_command(*command, self.paths[batch_id], expected_status=2)
        for path in self.paths.values():
            path.touch()
        assert self.cluster.run_json(*command, *self.paths.values(), "--skip-stored")["record_count"] == 0

    def follow_log(self):
        rows = self.append_rows(self.spool_directory / "log.jsonl")
        process = self.cluster.start_command(
            "ingest", "t", self.spool_directory, "--follow", "--interval", 0.1, *self.options
        )
        self.batches.setdefault(None, []).extend(rows)
        wait_until(
            lambda: self.cluster.run_json("dataset", "describe", "t")["record_count"] >= len(self.list_rows()),
            "the follower commits",
        )
        process.terminate()
        self.cluster.finish_command(process)

    def undo_batch(self):
        rows = self.batches.pop(batch_id := self.choose_batch())
        assert self.run_under_fault("dataset", "undo", "t", batch_id)["removed_record_count"] == len(rows)

    def delete_records(self):
        limit, row_count = self.generator.randrange(500), len(self.list_rows())
        where = f"host < {limit}" + " and site = 's0'" * ("site" in self.column_names)
        self.keep_rows(lambda row: row["host"] >= limit or row.get("site", "s0") != "s0")
        receipt = self.run_under_fault("dataset", "delete", "t", "--where", where)
        assert receipt["removed_record_count"] == row_count - len(self.list_rows())

    def expire_records(self):
        self.watermark += DAY_MS // 2
        self.keep_rows(lambda row: row["time"] >= self.watermark)
        self.run_under_fault("dataset", "expire", "t", "--before", self.watermark)

    def add_column(self):
        name, type_name, default = next(column for column in ADDED_COLUMNS if column[0] not in self.column_names)
        self.run_under_fault("dataset", "add-column", "t", name, "--type", type_name, "--default", default)
        self.column_names.append(name)
        for row in self.list_rows():
            row[name] = default

    def compact_segments(self):
        self.run_under_fault("dataset", "compact", "t")

    def net_records(self):
        counts = collections.Counter()
        for row in self.list_rows():
            counts[tuple(sorted((row | {"sign": 1}).items()))] += row["sign"]
        self.batches = {
            None: [dict(key, sign=count // abs(count)) for key, count in counts.items() for _ in range(abs(count))]
        }
        self.run_under_fault("dataset", "compact", "t", "--net")

    def recover_catalog(self):
        self.cluster.run_command("cluster", "down")
        for index in range(3):
            self.cluster.replace_data_directory(f"metadata-{index}")
        self.cluster.run_command("cluster", "recover")
        self.cluster.wait_until_healthy()

    def check_records(self):
        fields = {"dataset": "t", "allow_expired": True}
        jobs = [
            {"name": "all", "kind": "sort", "key": ["host"], **fields},
            {
                "name": "hosts",
                "kind": "distinct",
                "key": ["host"],
                "where": "host >= 5",
                "epsilon": 0.01,
                "incremental": True,
                **fields,
            },
        ]
        report = self.cluster.run_batch(jobs, directory := self.cluster.create_path())
        tables = [table.set_column(0, "time", table["time"].cast("int64")) for table in read_parts(directory / "all")]
        rows, expected = [row for table in tables for row in table.to_pylist()], self.list_rows()
        assert [row["host"] for row in rows] == sorted(row["host"] for row in expected)
        assert sorted(sorted(row.items()) for row in rows) == sorted(sorted(row.items()) for row in expected)
        assert report["jobs"][1]["result"]["estimate"] == len({row["host"] for row in expected if row["host"] >= 5})


@pytest.mark.parametrize("seed", range(1))
def test_a_history_of_changes_under_faults_matches_the_model(start_cluster, seed):
    history = History(start_cluster(4, coordinator_count=3), seed)
    steps = [
        history.replace_batch,
        history.repeat_deliveries,
        history.follow_log,
        history.delete_records,
        history.add_column,
        history.compact_segments,
        history.ingest_records,
    ] * 2
    steps += [history.undo_batch, history.expire_records, history.net_records, history.recover_catalog]
    history.generator.shuffle(steps)
    for step in [history.ingest_records] * 2 + steps:
        print(step.__name__)
        step()
        history.check_records()
