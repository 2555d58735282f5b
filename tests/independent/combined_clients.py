"""Concurrent clients that change and read one dataset of flows, and check each reply against flow_model.py."""

import contextlib
import io
import json
import shutil
import subprocess
import threading
import time
import urllib.parse
from collections import Counter
from operator import itemgetter

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from independent import flow_model
from independent.driver import TIMEOUT_SECONDS, wait_until
from independent.flow_model import ADDED_DEFAULTS, COLUMNS, DAY_COUNT, DAY_MS, FLOW_KEY, FLOW_TYPES, START_MS, TIME


def format_time(unix_ms):
    return f"{np.datetime64(unix_ms, 'ms')}Z"


class Recorder:
    """Runs commands, writes them to history.jsonl, and replays the acknowledged changes in sequence order."""

    def __init__(self, deployment):
        self.deployment, self.counts = deployment, Counter()
        self.role_directories = {}
        self.changes, self.acknowledged_sequence = [], 0
        self.writer_locks = {name: threading.RLock() for name in ("ingest", "spool", "retention")}

    def record_event(self, **event):
        with (self.deployment.directory / "history.jsonl").open("ab", buffering=0) as file:
            file.write(json.dumps({"time": time.time()} | event, default=str).encode() + b"\n")

    def build_command(self, arguments, role):
        directory = self.role_directories.get(role, self.deployment.cluster_directory)
        return [self.deployment.program, *map(str, arguments), "--cluster", directory]

    def run_command(self, *arguments, role="admin", kill_seconds=None):
        """Return stdout. With `kill_seconds`, the client is killed after that time and then run again."""
        command, start_time, reply = self.build_command(arguments, role), time.time(), None
        if kill_seconds:
            try:
                reply = subprocess.run(command, capture_output=True, text=True, timeout=kill_seconds, check=False)
            except subprocess.TimeoutExpired:
                self.record_event(arguments=arguments, start_time=start_time, is_killed=True)
                self.counts["killed clients"] += 1
        reply = reply or subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
        output = {"status": reply.returncode, "stdout": reply.stdout[:200_000], "stderr": reply.stderr}
        self.record_event(arguments=arguments, start_time=start_time, **output)
        self.counts[" ".join(arguments[: 1 + (arguments[0] not in ("ingest", "run", "export"))])] += 1
        # A finished batch is only reported, so it cannot replace the parts of a machine that does not answer.
        is_incomplete_replay = kill_seconds and "does not hold its whole export" in reply.stderr
        assert reply.returncode == 0 or is_incomplete_replay, (arguments, reply.returncode, reply.stderr[-1500:])
        return reply.stdout

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options))

    def add_change(self, sequence, *change):
        assert sequence not in dict(self.changes), f"two changes have {sequence=}"
        self.changes.append((sequence, change))
        self.acknowledged_sequence = max(self.acknowledged_sequence, sequence)

    def get_snapshot(self, sequence):
        for lock in self.writer_locks.values():  # A snapshot can include a change whose reply has not arrived.
            with lock:
                pass
        snapshot = flow_model.Snapshot()
        for change_sequence, change in sorted(self.changes, key=itemgetter(0)):
            if change_sequence <= sequence:
                snapshot.apply_change(*change)
        return snapshot


class Writers:
    """The methods that take `random` are the steps of three concurrent clients."""

    def __init__(self, recorder, minio):
        self.recorder, self.deployment, self.minio = recorder, recorder.deployment, minio
        self.added_count, self.watermark = 0, START_MS
        self.undoable_ids, self.inserted_rows = [], []
        self.spool_directory = self.deployment.directory / "spool"
        self.spool_directory.mkdir()
        self.spool_tables, self.spool_batch_ids = [], set()

    def generate_rows(self, random, count, days=None):
        days = days or random.choice([[DAY_COUNT - 1], [random.randrange(DAY_COUNT), DAY_COUNT - 1], range(DAY_COUNT)])
        return flow_model.generate_rows(np.random.default_rng(random.getrandbits(64)), count, days, self.added_count)

    def build_table(self, rows):
        return flow_model.convert_to_table(rows, [*COLUMNS[: len(FLOW_TYPES) + self.added_count], "sign"])

    def ingest_rows(self, rows, replaced_id=None, is_object=False, kill_seconds=None):
        source = path = self.deployment.create_path(".parquet")
        pq.write_table(self.build_table(rows), path)
        if is_object:
            self.minio.write_object(source := f"s3://lake/incoming/{path.name}", path.read_bytes())
        arguments = [
            "ingest",
            "flows",
            source,
            "--batch-id",
            path.stem,
            *["--replace", replaced_id] * bool(replaced_id),
        ]
        reply = self.recorder.run_json(*arguments, role="admin" if replaced_id else "ingest", kill_seconds=kill_seconds)
        self.recorder.add_change(reply["sequence"], "ingest", path.stem, rows, replaced_id)
        return path.stem

    def load_dataset(self, random, row_count):
        for day in range(DAY_COUNT):
            self.inserted_rows.append(self.generate_rows(random, row_count // DAY_COUNT, [day]))
            self.ingest_rows(self.inserted_rows[-1])
            self.undoable_ids.append(self.ingest_rows(self.generate_rows(random, 500)))

    def change_ingests(self, random):
        operation = random.choice(["insert", "insert", "retract", "retract", "replace", "undo"])
        with self.recorder.writer_locks["ingest"]:
            rows, removed_id = self.generate_rows(random, random.choice([30, 300, 3000])), None
            if operation in ("replace", "undo") and self.undoable_ids and self.is_removing:
                removed_id = self.undoable_ids.pop(random.randrange(len(self.undoable_ids)))
            if operation == "undo" and removed_id:
                reply = self.recorder.run_json("dataset", "undo", "flows", removed_id)
                self.recorder.add_change(reply["sequence"], "undo", removed_id)
                return
            if operation == "retract":
                source = random.choice(self.inserted_rows)
                retractions = source[random.sample(range(len(source)), min(300, len(source) // 10))]
                retractions[:, flow_model.SIGN] = -1
                rows = np.r_[retractions, rows[-1:]]
            else:
                self.inserted_rows.append(rows)
            kill_seconds = random.choice([None, None, random.uniform(0.03, 0.4)])
            self.undoable_ids.append(self.ingest_rows(rows, removed_id, random.random() < 0.3, kill_seconds))

    @property
    def is_removing(self):
        """Removals invalidate kept work, so they occur only during every third incremental batch."""
        return self.recorder.counts["nights"] % 3 == 1

    def list_new_spool_batches(self):
        batches = self.recorder.run_json("dataset", "describe", "flows")["batches"]
        known_ids = self.spool_batch_ids
        return [batch for batch in batches if batch["batch_id"] not in known_ids and "file-" not in batch["batch_id"]]

    def extend_spool(self, random):
        """Add or grow a file, and store it with --skip-stored or --follow, whose first client is killed."""
        recorder, tables = self.recorder, self.spool_tables
        with recorder.writer_locks["spool"]:
            table = self.build_table(rows := self.generate_rows(random, 200))
            if tables and tables[-1].schema == table.schema and random.random() < 0.5:
                table = pa.concat_tables([tables.pop(), table])
            tables.append(table)
            pq.write_table(table, path := self.deployment.create_path())
            path.rename(self.spool_directory / f"{len(tables)}.parquet")
            arguments, kill_seconds = ["ingest", "flows", self.spool_directory], random.uniform(0.03, 0.4)
            if random.random() < 0.5:
                recorder.run_json(*arguments, "--skip-stored", role="ingest", kill_seconds=kill_seconds)
            else:
                with self.run_follower(arguments), self.run_follower(arguments):
                    time.sleep(1 + kill_seconds)
                with self.run_follower(arguments):
                    wait_until(self.list_new_spool_batches, bool)
            (batch,) = self.list_new_spool_batches()
            # The listing can precede the acknowledgement, which this repeat waits for.
            assert recorder.run_json(*arguments, "--skip-stored", role="ingest")["skipped_file_count"] == len(tables)
            self.spool_batch_ids.add(batch["batch_id"])
            recorder.add_change(batch["sequence"], "ingest", batch["batch_id"], rows)
            self.undoable_ids.append(batch["batch_id"])

    @contextlib.contextmanager
    def run_follower(self, arguments):
        command = self.recorder.build_command([*arguments, "--follow", "--interval", 1], "ingest")
        self.recorder.counts["followers"] += 1
        with (
            (self.deployment.directory / "follower.log").open("a") as log,
            subprocess.Popen(command, stdout=log, stderr=log) as process,
        ):
            try:
                yield
            finally:
                process.kill()

    def put_table(self, random):
        labels, path = np.array([random.randrange(-1, 4) for _ in range(200)]), self.deployment.create_path(".csv")
        path.write_text(
            "key,label\n" + "".join(f"{port},s{label}\n" for port, label in enumerate(labels) if label >= 0)
        )
        self.recorder.add_change(self.recorder.run_json("table", "put", "service", path)["sequence"], "table", labels)

    def delete_records(self, random):
        name = random.choice(["exporter_id", "dst_port", "dst_addr", *list(ADDED_DEFAULTS)[: self.added_count]])
        value = int(random.choice(random.choice(self.inserted_rows))[COLUMNS.index(name)])
        start_ms = START_MS + random.randrange(DAY_COUNT * DAY_MS)
        end_ms = start_ms + (600_000 if name in ADDED_DEFAULTS else random.choice([DAY_MS // 10, DAY_MS]))
        where = f"{name} = {flow_model.format_address_literal(value) if name == 'dst_addr' else value}"
        where += f" and start_time >= '{format_time(start_ms)}' and start_time < '{format_time(end_ms)}'"

        def is_deleted(rows):
            return (rows[:, COLUMNS.index(name)] == value) & (rows[:, TIME] >= start_ms) & (rows[:, TIME] < end_ms)

        reply = self.recorder.run_json("dataset", "delete", "flows", "--where", where)
        change = ("deletion", is_deleted, reply["removed_record_count"])
        if reply["removed_record_count"]:
            self.recorder.add_change(reply["sequence"], *change)
        else:  # It has taken no sequence, and reports that of the preceding change.
            self.recorder.changes.append((reply["sequence"] + 0.5, change))

    def expire_records(self, random):
        self.watermark += random.randrange(1, (START_MS + 2 * DAY_MS - self.watermark) // 4)
        reply = self.recorder.run_json("dataset", "expire", "flows", "--before", format_time(self.watermark))
        self.recorder.add_change(reply["sequence"], "expiry", self.watermark)

    def add_column(self, _):
        for name, default in list(ADDED_DEFAULTS.items())[self.added_count :][:1]:
            reply = self.recorder.run_json(
                "dataset", "add-column", "flows", name, "--type", "u32", "--default", default
            )
            self.recorder.add_change(reply["sequence"], "column")
            self.added_count += 1

    def net_records(self, _):
        """The reply does not tell which concurrent ingests were netted, so none runs."""
        with self.recorder.writer_locks["ingest"], self.recorder.writer_locks["spool"]:
            reply = self.recorder.run_json("dataset", "compact", "flows", "--net")
            self.recorder.add_change(reply["sequence"], "netting")
            self.undoable_ids.clear()

    def change_layout(self, random):
        sort_key = random.choice(["none", "dst_addr,start_time", *[",".join(FLOW_KEY)] * 4])
        commands = [["dataset", "compact", "flows"], ["dataset", "set-sort-key", "flows", sort_key]] * 4
        self.recorder.run_json(*random.choice([*commands, ["summary", "clear"]]))

    def maintain_dataset(self, random):
        removals = [*[self.delete_records] * 5, *[self.expire_records, self.add_column] * 2, self.net_records]
        with self.recorder.writer_locks["retention"]:
            random.choice([self.put_table, *[self.change_layout] * 3, *removals * self.is_removing])(random)


def generate_job(random, kind):
    key = random.choice([FLOW_KEY, FLOW_KEY, ["src_addr"], ["src_addr", "start_time"], ["dst_addr"], ["bytes"]])
    terms = random.sample(["service(dst_port)", "start_time/1d", "src_addr", "protocol", "src_port"], 2)
    job = {
        "sort": {"key": key},
        "totals": {"group_by": terms[: random.randint(1, 2)], "sum": ["bytes"]},
        "percentiles": {"column": random.choice(["bytes", "start_time", "dst_port"]), "percentiles": [1, 50, 99.9]},
        "ranks": {"column": "bytes", "values": [1, 1500, 10**9]},
        "f2": {"key": key, "weight": "packets"},
        "distinct": {"key": key},
        "heavy_hitters": {"key": key, "weight": "packets", "phi": 0.01},
    }[kind] | {"kind": kind, "dataset": "flows"}
    if kind == "sort":
        columns = {"columns": list(dict.fromkeys([*random.sample(list(FLOW_TYPES), 3), *key]))}
        netting = [{"net": True, "on_unmatched": policy} for policy in ("keep", "drop")]
        job |= random.choice([{}, {}, columns, *netting, netting[1] | columns])
    where = random.choice([None] * 5 + list(flow_model.FILTERS))
    return job | ({"where": where} if where else {})


STATISTIC_KINDS = ["totals", "percentiles", "ranks", "f2", "distinct", "heavy_hitters"]
PARTITIONS = [["start_time/1d"]] * 3 + [["start_time/1d", "protocol"], ["start_time/1d", "service(dst_port)"]]


def parse_part(content, names):
    if content.startswith(b"PAR1"):
        table = pq.ParquetFile(io.BytesIO(content)).read(use_threads=False)
    else:
        types = {name: pa.string() if "_addr" in name or "service" in name else pa.int64() for name in names}
        options = pyarrow.csv.ConvertOptions(column_types=types | {"start_time": pa.timestamp("ms", "UTC")})
        table = pyarrow.csv.read_csv(io.BytesIO(content), convert_options=options)
    assert table.column_names == names, (table.column_names, names)
    return flow_model.convert_table(table)


class Destination:
    """The `--output` of a batch: a directory or a bucket, which the client or the exporters write."""

    def __init__(self, deployment, minio, random):
        self.deployment, self.minio = deployment, minio
        self.is_bucket, is_distributed = random.choice([(0, 0), (0, 1), (0, 1), (1, 0), (1, 1)])
        self.name = deployment.create_path().name
        self.url = f"{'s3://lake' if self.is_bucket else deployment.export_root.path}/{self.name}"
        self.options = ["--output", self.url, *["--distributed"] * is_distributed]
        self.options += random.choice([[]] * 5 + [["--format", "csv"], ["--addresses", "text"]])
        self.is_machine_local = is_distributed and not self.is_bucket and deployment.has_local_exports

    def get_path(self, job_name, part):
        root_name = f"exports-{part['machine']}" if "machine" in part else "exports"
        return self.deployment.directory / root_name / self.name / job_name / part["file"]

    def read_file(self, job_name, part):
        if self.is_bucket:
            return self.minio.read_object("/".join(filter(None, [self.url, job_name, part["file"]])))
        return self.get_path(job_name, part).read_bytes()

    def list_parts(self, job_name):
        return json.loads(self.read_file(job_name, {"file": "_manifest.json"}))["parts"]

    def read_rows(self, job_name, names):
        """Return the rows in the manifest's order, each followed by the values of its partition."""
        arrays, parts = [], self.list_parts(job_name)
        for part in parts:
            rows = parse_part(content := self.read_file(job_name, part), names)
            assert (len(content), len(rows)) == (part["size_bytes"], part["record_count"]), part
            for directory_name in part["file"].split("/")[:-1]:
                name, value = urllib.parse.unquote(directory_name).removesuffix("__HIVE_DEFAULT_PARTITION__").split("=")
                rows = np.c_[rows, np.full(len(rows), flow_model.convert_value(name, value))]
            arrays.append(rows)
        if not self.is_machine_local:
            directory = self.get_path(job_name, {"file": ""})
            file_names = [str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()]
            file_names = self.minio.list_names(f"{self.url}/{job_name}".rstrip("/")) if self.is_bucket else file_names
            unlisted_names = {name for name in file_names if name[0] != "_"} - {part["file"] for part in parts}
            assert not unlisted_names, (self.url, job_name, unlisted_names)
        return np.concatenate(arrays)

    def delete_parts(self, job_name, random):
        """Delete a few files of the export, or all that one machine has."""
        parts = self.list_parts(job_name)
        lost_parts = random.sample(parts, min(len(parts), random.randint(1, 3)))
        if self.is_machine_local and random.random() < 0.5:
            lost_parts = [part for part in parts if part.get("machine") == lost_parts[0].get("machine")]
        for part in lost_parts:
            if self.is_bucket:
                self.minio.delete_object(f"{self.url}/{job_name}/{part['file']}")
            else:
                self.get_path(job_name, part).unlink()
        return lost_parts

    def delete_export(self):
        if self.is_bucket:
            self.minio.file_system.delete_dir(self.url.removeprefix("s3://"))
        for directory in self.deployment.directory.glob(f"exports*/{self.name}"):
            shutil.rmtree(directory, ignore_errors=True)


class Readers:
    """The methods that take `random` are the steps of three concurrent clients with the role `read`."""

    def __init__(self, recorder, minio, random):
        self.recorder, self.deployment, self.minio = recorder, recorder.deployment, minio
        self.night_destination = Destination(self.deployment, minio, random)
        sorts = [generate_job(random, "sort") | {"partition_by": random.choice(PARTITIONS)} for _ in range(3)]
        self.night_jobs = sorts + [generate_job(random, kind) for kind in ["totals", *STATISTIC_KINDS]]

    def run_jobs(self, jobs, options=(), kill_seconds=None, **fields):
        """Return the batch's report and the model's snapshot."""
        recorder, min_sequence = self.recorder, self.recorder.acknowledged_sequence
        jobs = [job | {"name": f"job-{index}"} for index, job in enumerate(jobs)]
        path = self.deployment.write_json(fields | {"allow_expired": True, "jobs": jobs})
        options = [*options, *["--run-id", path.stem] * bool(kill_seconds)]
        batch = recorder.run_json("run", path, *options, role="read", kill_seconds=kill_seconds)
        (sequence,) = {report["snapshot"]["sequence"] for report in batch["jobs"]}
        assert sequence >= min_sequence, (path, sequence, min_sequence)
        return batch, recorder.get_snapshot(sequence)

    def check_jobs(self, jobs, batch, snapshot, read_output=None):
        """`read_output` takes a job's name and its expected column names."""
        counts = self.recorder.counts
        for job, report in zip(jobs, batch["jobs"], strict=True):
            try:
                assert report["snapshot"]["record_count"] == sum(map(len, snapshot.ingests.values()))
                assert report["rounds"]["used"] <= report["rounds"]["budget"] == 3
                snapshot.check_job(job, report["result"], lambda names, name=report["name"]: read_output(name, names))
            except Exception as error:
                error.add_note(f"{job=} job_id={report['job_id']} snapshot={report['snapshot']}")
                raise
            counts[f"{job['kind']} jobs"] += 1
            counts["windowed sorts"] += report.get("window_count", 1) > 1
            counts["jobs with retries"] += any(detail["retry_count"] for detail in report["round_details"])
            counts[f"{job['kind']} jobs with reuse"] += bool((report.get("reuse") or {}).get("reused_record_count"))

    def export_jobs(self, random, jobs, destination, **fields):
        kill_seconds = random.choice([None, None, None, random.uniform(0.2, 3)])
        batch, snapshot = self.run_jobs(jobs, destination.options, kill_seconds, **fields)
        if "output_errors" in batch:
            assert destination.is_machine_local and batch["is_replayed"], batch["output_errors"]
            self.recorder.run_json("batch", "repair", batch["batch_id"], *destination.options, role="read")
        self.check_jobs(jobs, batch, snapshot, destination.read_rows)
        if random.random() < 0.5:
            names = [f"job-{index}" for index, job in enumerate(jobs) if job["kind"] in ("sort", "totals")]
            for name in random.sample(names, random.randint(1, len(names))):
                self.recorder.record_event(job_name=name, deleted_parts=destination.delete_parts(name, random))
            if destination.is_machine_local and random.random() < 0.8:  # Only such a batch keeps its snapshot.
                self.recorder.run_json("batch", "repair", batch["batch_id"], *destination.options, role="read")
                self.check_jobs(jobs, batch, snapshot, destination.read_rows)

    def run_night(self, random):
        self.export_jobs(random, self.night_jobs, self.night_destination, incremental=True)
        self.recorder.counts["nights"] += 1

    def run_full_batch(self, random):
        jobs = [generate_job(random, "sort") for _ in range(random.randint(1, 4))]
        for job in jobs:
            job |= random.choice([{}, {}, {}, {"rank_column": True}, {"partition_by": random.choice(PARTITIONS)[-1:]}])
        jobs += [jobs[0] | {"where": "protocol = 6"}] * random.randrange(2)
        jobs += [generate_job(random, kind) for kind in random.sample(STATISTIC_KINDS, 3)]
        if random.random() < 0.8:
            destination = Destination(self.deployment, self.minio, random)
            self.export_jobs(random, jobs, destination)
            destination.delete_export()
            return
        batch, snapshot = self.run_jobs(jobs)

        def export_stored_output(job_name, names):
            arguments = ["export", f"{batch['batch_id']}.{job_name}"]
            if "partition_by" not in jobs[int(job_name.removeprefix("job-"))] and random.random() < 0.3:
                return parse_part(self.recorder.run_command(*arguments, "--output", "-", role="read").encode(), names)
            destination = Destination(self.deployment, self.minio, random)
            self.recorder.run_json(*arguments, *destination.options, role="read")
            rows = destination.read_rows("", names)
            destination.delete_export()
            return rows

        self.check_jobs(jobs, batch, snapshot, export_stored_output)
        self.recorder.run_json("batch", "delete", batch["batch_id"], role="read")

    def run_query(self, random):
        job = generate_job(random, random.choice(["sort", "sort", "totals"])) | {"limit": random.choice([1, 50, 2000])}
        job |= {"descending": random.random() < 0.5} if job["kind"] == "sort" else {"order_by": "sum_bytes"}
        self.check_jobs([job], *self.run_jobs([job], incremental=random.random() < 0.3))
