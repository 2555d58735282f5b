"""Clients that ingest, undo, expire, compact and run batches at once, and record every call.

As a program, it loads a deployed cluster until the file `stop` appears in its directory, and checks the history.
With `--upgrade`, it then waits for the file `upgraded`, and continues the same history until `stop` appears again.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from independent import bulk, model
from independent.driver import TIMEOUT_SECONDS, Driver
from independent.exports import MANIFEST_NAME, ExportRoot
from independent.history import ALL_JOBS, EXIT_STATUSES, JOBS, SCHEMA, Batch, Call, History, Ingest

START_TIME_MS = 1_700_000_000_000
HOUR_MS = 3_600_000
# With these, a small dataset has groups of many segments and an ingest index, and a short outage starts a repair.
STORAGE_SETTINGS = ["groups_per_worker=1", "index_buffer_entry_count=8", "repair_grace_seconds=3"]


def hash_exports(batch):
    """Replace the exports of a bulk batch by their hashes."""
    for path in batch.directory.glob(f"*/{MANIFEST_NAME}"):
        batch.hashes[path.parent.name] = bulk.hash_export(path.parent)
    shutil.rmtree(batch.directory, ignore_errors=True)


class Workload:
    def __init__(self, driver, export_root, seed, flow_count):
        self.driver, self.export_root, self.seed, self.random = driver, export_root, seed, Random(seed)
        self.schema_path = driver.write_schema(SCHEMA)
        self.history = History()
        self.jobs = ALL_JOBS
        self.is_abandoned = False  # Set when the fault injection has failed, so that no client waits for the cluster.
        self.undone_ids, self.watermark = frozenset(), START_TIME_MS
        self.input_directory = input_directory = driver.create_path()
        sizes = ["--records", flow_count, "--links", flow_count // 4]
        driver.require_success("generate", *sizes, "--seed", seed, "--output", input_directory)
        for dataset in ("flows", "links"):
            self.repeat_call("ingest", dataset, input_directory / dataset, "--batch-id", dataset)
        self.history.expected_hashes = {
            job["name"]: bulk.hash_expected_export(job, input_directory) for job in bulk.JOBS if job["kind"] == "sort"
        }
        self.ingest_batch(120_000)
        self.run_bulk_batch(is_streaming=True)

    def record_call(self, *arguments):
        start_time = time.monotonic()
        status, reply, errors = self.driver.run_json(*arguments)
        call = Call(list(map(str, arguments)), start_time, time.monotonic(), status, reply, errors)
        self.history.calls.append(call)
        with (self.driver.directory / "history.jsonl").open("ab", buffering=0) as file:
            file.write(json.dumps(vars(call)).encode() + b"\n")
        return call

    def repeat_call(self, *arguments):
        """Repeat an idempotent command until it succeeds, and return a call that spans all its attempts."""
        start_time = time.monotonic()
        while (call := self.record_call(*arguments)).status != 0:
            assert time.monotonic() - start_time < TIMEOUT_SECONDS and not self.is_abandoned, call
            time.sleep(0.5)
        return Call(call.arguments, start_time, call.end_time, 0, call.reply, call.errors)

    def ingest_batch(self, record_count=500):
        """Ingest records of up to three days. In a quarter of the ingests, the oldest are below the watermark."""
        draw = self.random.randrange
        end_time = self.watermark + draw(24 * HOUR_MS, 48 * HOUR_MS)
        start_time = end_time - draw(1, 12 * HOUR_MS) if draw(4) else max(self.watermark - HOUR_MS, START_TIME_MS)
        records = [
            (draw(1 + draw(9000)), draw(9000), draw(start_time, end_time), draw(2**32), 1) for _ in range(record_count)
        ]
        records += [(*record[:-1], -1) for record in records[: record_count // 5]]
        path = model.write_records(self.driver.create_path(".parquet"), SCHEMA, records)
        call = self.repeat_call("ingest", "t", path, "--schema", self.schema_path, "--batch-id", path.stem)
        self.history.ingests[path.stem] = Ingest(call, records)

    def change_dataset(self):
        batch_ids = [batch_id for batch_id in list(self.history.ingests)[1:] if batch_id not in self.undone_ids]
        operation = self.random.choice(["compact", "expire", "undo"][: 3 if batch_ids else 2])
        if operation == "compact":
            self.repeat_call("dataset", "compact", "t")
            return
        if operation == "undo":
            arguments = [self.random.choice(batch_ids)]
            self.undone_ids |= set(arguments)
        else:
            self.watermark += self.random.randrange(1, HOUR_MS // 4)
            arguments = ["--before", model.format_value("timestamp", self.watermark)]
        call = self.repeat_call("dataset", operation, "t", *arguments)
        self.history.removals.append((call, self.undone_ids, self.watermark))

    def run_jobs(self, jobs, is_streaming, time_range=None):
        """Run `jobs` on the records in `time_range`, and export the sorts by the client or the machines' exporters."""
        manifest = {"jobs": jobs, "seed": self.seed}
        if time_range:
            start, end = (model.format_value("timestamp", value) for value in (time_range.start, time_range.stop))
            manifest["where"] = f"time >= '{start}' and time < '{end}'"
        is_distributed = self.random.random() < 0.5
        directory = self.export_root.path / self.driver.create_path().name
        flags = ["--distributed"] * is_distributed
        options = ["--output", directory, *flags] if is_streaming else []
        call = self.record_call("run", self.driver.write_json(manifest), *options)
        batch = Batch(jobs, time_range, call, directory, is_distributed, [])
        for job in [] if is_streaming else batch.list_reports():
            is_stored = job["state"] == "succeeded" and "part_count" in job["result"]
            arguments = ["export", job["job_id"], "--output", directory / job["name"], *flags]
            if is_stored and self.record_call(*arguments).status:
                batch.unexported_names.append(job["name"])
        return batch

    def run_batch(self, is_streaming):
        start_time = self.watermark + self.random.randrange(12 * HOUR_MS, 40 * HOUR_MS)
        time_range = self.random.choice([None, range(start_time, start_time + self.random.randrange(1, 24 * HOUR_MS))])
        self.history.batches.append(self.run_jobs(self.jobs, is_streaming, time_range))

    def run_bulk_batch(self, is_streaming=None):
        batch = self.run_jobs(bulk.JOBS, self.random.random() < 0.6 if is_streaming is None else is_streaming)
        self.history.bulk_batches.append(batch)
        if not batch.is_distributed:
            hash_exports(batch)
        if batch.list_reports():
            self.record_call("batch", "delete", batch.call.reply["batch_id"])

    def gather_exports(self, batch, machines):
        """Read a batch's distributed exports back. They must have survived every fault since their publication."""
        for job in batch.jobs:
            directory = batch.directory / job["name"]
            if (directory / MANIFEST_NAME).exists():
                self.export_root.gather_parts(directory)
            elif job["kind"] == "sort" and batch.call.status == EXIT_STATUSES["aborted"]:
                assert not any(self.export_root.read_file(name, directory / MANIFEST_NAME) for name in machines)
        if batch.jobs is bulk.JOBS:
            hash_exports(batch)

    @contextlib.contextmanager
    def run_clients(self, bulk_client_count=1):
        stop_event = threading.Event()

        def repeat_step(step, *arguments):
            while not stop_event.wait(0.3 if step == self.ingest_batch else 0.7):
                step(*arguments)

        steps = [[self.ingest_batch]] * 2 + [[self.change_dataset], [self.run_batch, True], [self.run_batch, False]]
        steps += [[self.run_bulk_batch]] * bulk_client_count
        with ThreadPoolExecutor(len(steps)) as executor:
            futures = [executor.submit(repeat_step, *step) for step in steps]
            try:
                yield
            except BaseException:
                self.is_abandoned = True
                raise
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def check_history(self, process_count=2):
        """Read everything once more, repeat some ingests, and check the history."""
        start_time = time.monotonic()
        self.run_batch(is_streaming=True)
        self.run_bulk_batch(is_streaming=True)
        ingests = (ingest.call for name, ingest in self.history.ingests.items() if name not in self.undone_ids)
        defaults = {"restored": False}  # Version 0.1.0 omits this field.
        for call in itertools.islice(ingests, 0, None, 10):
            assert defaults | self.record_call(*call.arguments).reply == call.reply | {"duplicate": True} | defaults
        assert not [call for call in self.history.calls if call.status and call.start_time > start_time]
        machines = {process["machine"] for process in self.driver.get_status()["processes"]}
        batches = [batch for batch in self.history.batches + self.history.bulk_batches if batch.is_distributed]
        with ThreadPoolExecutor(3 * process_count) as executor:
            list(executor.map(self.gather_exports, batches, itertools.repeat(machines)))
        self.history.check_results(self.input_directory, process_count)


def consume_marker_file(path):
    while not path.exists():
        time.sleep(0.2)
    path.unlink()


def load_and_check(workload):
    with workload.run_clients(bulk_client_count=2):
        print("The clients have started; inject faults now.", flush=True)
        consume_marker_file(workload.driver.directory / "stop")
    print(json.dumps(workload.history.summarize_calls(), indent=1), flush=True)
    workload.check_history(os.cpu_count())
    print("Every result is right.", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the directory that `cluster init` wrote")
    parser.add_argument("--directory", type=Path, required=True, help="receives the history and the inputs")
    parser.add_argument("--export-root", type=Path, required=True, help="as given to `cluster init`")
    parser.add_argument("--export-url", default="", help="of a file server for each local export root, with {machine}")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--flows", type=int, default=10_000_000)
    parser.add_argument("--upgrade", action="store_true", help="load the cluster before and after an upgrade")
    options = parser.parse_args()
    export_root = ExportRoot(options.export_root, options.export_url or options.export_root.as_uri())
    workload = Workload(Driver(options.directory, options.cluster), export_root, options.seed, options.flows)
    if options.upgrade:
        workload.jobs = JOBS  # Version 0.1.0 has no grouped jobs and no allow_expired.
        load_and_check(workload)
        workload.jobs = ALL_JOBS
        consume_marker_file(options.directory / "upgraded")
        # Another version can compute other estimates, so its first bulk batch becomes the reference.
        workload.history.batches, workload.history.bulk_batches = [], []
        workload.run_bulk_batch(is_streaming=True)
    load_and_check(workload)


if __name__ == "__main__":
    main()
