"""Sorts in key windows, partial recoveries and size probes under seeded faults, against a model in NumPy.

As a program: `python -m independent.windows DIRECTORY SEED SECONDS ROW_COUNT`. It needs network namespaces.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from faults.network import IsolatedCluster
from support.cluster import ProcessId, read_process_state, wait_until
from support.disks import hide_data_directory

SCHEMA = {"host": "u32", "port": "u16", "time": "timestamp", "size": "i64"}
ARROW_TYPES = [pa.uint32(), pa.uint16(), pa.timestamp("ms", "UTC"), pa.int64(), pa.int8()]
COLUMNS = [*SCHEMA, "sign"]
HOST, PORT, TIME, SIZE, SIGN = range(5)
DAY_MS = 86_400_000
FILTERS = {
    None: lambda rows: rows,
    "port < 20": lambda rows: rows[rows[:, PORT] < 20],
    "host >= 2000000000": lambda rows: rows[rows[:, HOST] >= 2_000_000_000],
}
KEYS = [["host", "port"], ["host", "port"], ["host"], ["host", "time"], ["size"]]
WORKER_FAILPOINTS = ["sort.before_later_window", "exchange.during_read", "part.before_serve", "task.scan.before_report"]
CONTROL_FAILPOINTS = ["export.after_acknowledge", "round.after_barrier"]
MODES = ["sort.force_windows", "sort.force_large_windows", "grouping.force_probe"]


def sort_rows(rows, key=()):
    order = [*map(COLUMNS.index, key), *range(len(COLUMNS))]
    return rows[np.lexsort(rows.T[list(dict.fromkeys(order))[::-1]])]


def net_rows(rows):
    """Cancel the pairs in ordered `rows`, and keep unmatched retractions."""
    starts = np.flatnonzero(np.r_[True, (rows[1:, :SIGN] != rows[:-1, :SIGN]).any(axis=1)])
    counts, distinct_rows = np.add.reduceat(rows[:, SIGN], starts), rows[starts]
    distinct_rows[:, SIGN] = np.sign(counts)
    return np.repeat(distinct_rows, np.abs(counts), axis=0)


def convert_table(table):
    return np.column_stack([table[name].cast(pa.int64()).to_numpy() for name in COLUMNS])


def check_export(job, rows, directory):
    rows = sort_rows(FILTERS[job.get("where")](rows), job["key"])
    rows = net_rows(rows) if job.get("net") else rows
    if "partition_by" in job:
        rows = rows[np.argsort(rows[:, TIME] // DAY_MS, kind="stable")]
    paths = sorted(map(str, directory.rglob("*.parquet")))
    parts = json.loads((directory / "_manifest.json").read_text())["parts"]
    assert paths == sorted(str(directory / part["file"]) for part in parts)
    query = "select * replace (epoch_ms(time) as time) from read_parquet(?, hive_partitioning = false)"
    with duckdb.connect(config={"threads": 1}) as connection:
        duckdb_table = pa.table(connection.execute(query, [paths]).fetchnumpy())
    for table in (pa.concat_tables(pq.ParquetFile(path).read(use_threads=False) for path in paths), duckdb_table):
        assert np.array_equal(convert_table(table), rows), (job, directory)


class WindowCheck:
    def __init__(self, cluster, seed, row_count):
        self.cluster, self.random, self.generator = cluster, Random(seed), np.random.default_rng(seed)
        self.memory_mib = [64, 32, 128][seed % 3]
        options = ["--coordinators", 3, "--disks", 3, "--export-root", cluster.directory / "exports"]
        cluster.start_cluster(4 + seed % 2, f"{self.memory_mib}MiB", 1 + seed % 2, *options)
        self.worker_ids = cluster.list_process_ids("worker")
        self.exporter_configurations = {
            process["id"]: Path(f"/proc/{process['pid']}/cmdline").read_text().split("\0")[2]
            for process in cluster.list_processes("exporter")
        }
        self.exporters = {}
        for exporter_id in self.exporter_configurations:
            cluster.kill_process(exporter_id)
            self.start_process(exporter_id)
        self.ingests, self.watermark = {}, 20_000 * DAY_MS
        self.snapshots = {}  # The ingests' rows after each change, by its sequence.
        self.change_lock, self.stop_event, self.counts = threading.Lock(), threading.Event(), Counter()
        self.ingest_rows(self.generate_rows(20_000), "--sort-key", "none" if seed % 4 < 2 else "host,port")
        cluster.run_command("dataset", "set-sort-key", "t", "host,port")
        for _ in range(5):
            self.ingest_rows(self.generate_rows(row_count // 5))

    def get_machine_directory(self, process_id):
        return self.cluster.directory / "exports" / process_id.replace("exporter", "worker")

    def start_process(self, process_id):
        """An exporter's working directory stands for its machine's own disk."""
        cluster, directory = self.cluster, self.get_machine_directory(process_id)
        if process_id not in self.exporter_configurations:
            cluster.start_process(process_id)
            return
        directory.mkdir(parents=True, exist_ok=True)
        command = [*cluster.command_prefix, cluster.program, "exporter", self.exporter_configurations[process_id]]
        with (cluster.cluster_directory / f"logs/{process_id}.log").open("a") as log:
            process = subprocess.Popen(command, cwd=directory, env=cluster.environment, stdout=log, stderr=log)
        cluster.commands.append(process)
        self.exporters[process_id] = ProcessId(process.pid)

    def gather_parts(self, directory):
        """Move the parts that the client's manifests list from the machines to the client's `directory`."""
        for path in directory.glob("*/_manifest.json"):
            for part in json.loads(path.read_text())["parts"]:
                source_path = self.get_machine_directory(part["machine"]) / path.parent / part["file"]
                (path.parent / part["file"]).parent.mkdir(exist_ok=True)
                source_path.rename(path.parent / part["file"])

    def record_event(self, **event):
        with (self.cluster.directory / "history.jsonl").open("ab", buffering=0) as file:
            file.write(json.dumps(event | {"time": time.time()}, default=str).encode() + b"\n")

    def record_call(self, *arguments):
        start_time = time.time()
        reply = self.cluster.run_json(*arguments, expected_status=None)
        self.record_event(arguments=arguments, start_time=start_time, reply=reply)
        assert not reply.get("error"), (arguments, reply)
        self.counts[arguments[arguments[0] == "dataset"]] += 1
        return reply

    def generate_rows(self, count):
        """A third of the rows have one host, and half of those are one record."""
        draw = self.generator.integers
        times = draw(self.watermark, 20_003 * DAY_MS, count)
        rows = np.c_[draw(0, 4000, count) << 20, draw(0, 50, count), times, draw(-(2**40), 2**40, count), [1] * count]
        rows[::3, HOST] = 2**31
        rows[::6] = [2**31, 7, 20_002 * DAY_MS, 1, 1]
        return rows

    def ingest_rows(self, rows, *options):
        table = pa.table(dict(zip(COLUMNS, map(pa.array, rows.T, ARROW_TYPES), strict=True)))
        path, schema_path = self.cluster.write_table(table), self.cluster.write_schema(SCHEMA)
        reply = self.record_call("ingest", "t", path, "--schema", schema_path, "--batch-id", path.stem, *options)
        self.ingests[path.stem] = rows
        self.add_snapshot(reply)

    def add_snapshot(self, reply):
        self.snapshots[reply["sequence"]] = (list(self.ingests.values()), self.watermark)
        self.acknowledged_sequence = reply["sequence"]

    def change_dataset(self):
        operation = self.generator.choice(["ingest", "retract", "retract", "undo", "undo", "expire", "compact"])
        batch_ids = list(self.ingests)
        with self.change_lock:
            if operation == "compact":
                self.record_call("dataset", "compact", "t")
            elif operation == "expire":
                self.watermark += 600_000
                before = f"{np.datetime64(self.watermark, 'ms')}Z"
                self.add_snapshot(self.record_call("dataset", "expire", "t", "--before", before))
            elif operation == "undo" and len(batch_ids) > 6:
                del self.ingests[batch_id := self.generator.choice(batch_ids[6:])]
                self.add_snapshot(self.record_call("dataset", "undo", "t", batch_id))
            elif operation == "retract":
                rows = self.generator.choice(self.ingests[self.generator.choice(batch_ids[:6])], 3000)
                self.ingest_rows(rows[rows[:, TIME] >= self.watermark] * [1, 1, 1, 1, -1])
            else:
                self.ingest_rows(self.generate_rows(3000))

    def run_jobs(self, jobs, *options):
        """Return the jobs' reports and their snapshot's rows."""
        min_sequence = self.acknowledged_sequence
        manifest = {"jobs": [job | {"dataset": "t", "allow_expired": True} for job in jobs]}
        reply = self.record_call("run", self.cluster.write_json(manifest), *options)
        assert not reply.get("output_errors"), reply["output_errors"]
        (sequence,) = {report["snapshot"]["sequence"] for report in reply["jobs"]}
        assert sequence >= min_sequence
        with self.change_lock:  # The snapshot can include a change whose reply has not arrived.
            arrays, watermark = self.snapshots[max(number for number in self.snapshots if number <= sequence)]
        rows = np.concatenate(arrays)
        return reply["jobs"], rows[rows[:, TIME] >= watermark]

    def check_query(self):
        (report,), rows = self.run_jobs([{"name": "query", "kind": "totals", "sum": ["size"], "where": "port = 7"}])
        assert report["state"] == "succeeded", report
        rows = rows[rows[:, PORT] == 7]
        expected_row = {"count": rows[:, SIGN].sum(), "sum_size": str(rows[:, SIZE] @ rows[:, SIGN])}
        assert report["result"]["rows"] == [expected_row], report

    def generate_sort(self, index):
        job = {"name": f"sort-{index}", "kind": "sort", "key": self.random.choice(KEYS)}
        job |= self.random.choice([{}, {"net": True, "on_unmatched": "keep"}])
        job |= self.random.choice([{}, {}, {}, {"partition_by": ["time/1d"]}])
        where = self.random.choice([None, *FILTERS])
        return job | ({"where": where} if where else {})

    def check_job(self, job, report, rows, directory):
        rounds, details = report["rounds"], report["round_details"]
        charge = sum(detail["retry_bytes"] // detail["bytes_sent"] for detail in details if detail.get("worker_bytes"))
        assert len(details) <= rounds["used"] <= min(rounds["budget"], len(details) + charge), report
        self.counts["charged_rounds"] += rounds["used"] - len(details)
        self.counts["jobs_with_retries"] += any(detail["retry_count"] for detail in details)
        self.counts["windowed_sorts" if report.get("window_count", 1) > 1 else job["kind"]] += 1
        if job["kind"] == "sort":
            check_export(job, rows, directory)
            return
        sizes, indexes = np.unique(rows[:, SIZE], return_inverse=True)
        counts, table = np.bincount(indexes, rows[:, SIGN]), pq.read_table(directory).sort_by("size")
        assert np.array_equal(table["size"], sizes[counts != 0]), directory
        assert np.array_equal(table["count"], counts[counts != 0]), directory

    def inject_fault(self, stack, may_lose_data):
        """Start a fault that lasts until `stack` closes, and return its name."""
        cluster, random = self.cluster, self.random
        fault = random.choice(["kill", "restart", "pause", "partition", *["wipe", "wipe", "disk"] * may_lose_data])
        process_id = random.choice(self.worker_ids)
        if fault not in ("wipe", "disk") and random.random() < 0.35:
            process_id = random.choice([self.leader_id, self.leader_id, process_id.replace("worker", "exporter")])
        if not self.is_running(process_id):
            return "none"
        self.record_event(fault=fault, process_id=process_id)
        if fault == "pause":
            cluster.pause_process(process_id)
            stack.callback(os.kill, cluster.get_pid(process_id), signal.SIGCONT)
        elif fault == "partition":
            peer_ids = random.choice([None, [name for name in self.worker_ids if name != process_id]])
            stack.enter_context(cluster.partition_process(process_id, peer_ids, random.choice(["in", "out", "both"])))
        elif fault == "disk":
            stack.enter_context(hide_data_directory(cluster, process_id, f"disk-{random.randrange(3)}"))
        else:
            cluster.kill_process(process_id)
            for path in cluster.get_data_directory(process_id).glob("disk-*") if fault == "wipe" else []:
                shutil.rmtree(path)
                path.mkdir()
            self.start_process(process_id) if fault != "kill" else stack.callback(self.start_process, process_id)
        return f"{fault} {process_id.partition('-')[0]}"

    def lose_exported_parts(self, directory):
        """Empty one machine's export directory, unless the client has published a job there."""
        exporter_id = self.random.choice(self.worker_ids).replace("worker", "exporter")
        if any(directory.glob("*/_manifest.json")) or not self.is_running(exporter_id):
            return "none"
        self.record_event(fault="wipe", process_id=exporter_id)
        self.cluster.kill_process(exporter_id)
        shutil.rmtree(self.get_machine_directory(exporter_id) / directory, ignore_errors=True)
        self.start_process(exporter_id)
        return "wipe exporter"

    def is_running(self, process_id):
        for exporter_id, pid in self.exporters.items():  # `cluster status` knows only the processes that it started.
            self.cluster.known_processes[exporter_id]["pid"] = pid
        return read_process_state(self.cluster.known_processes[process_id]["pid"]) not in (None, "T")

    def is_healthy(self):
        status = self.cluster.get_status()
        states = {process["state"] for process in status["processes"] if process["role"] != "exporter"}
        return states == {"up"} and status["under_replicated_segment_count"] == 0

    def check_batch(self, executor):
        """Inject up to eight faults into a batch. Each starts when a failpoint has been reached a few times."""
        cluster, random = self.cluster, self.random
        wait_until(self.is_healthy, "every server is up and no segment is under-replicated")
        self.leader_id = cluster.wait_for_leader()
        cluster.clear_failpoints()
        for name in MODES:
            if random.random() < 0.7:
                cluster.set_failpoint(name, "enable")
        jobs = list(map(self.generate_sort, range(random.randint(1, 4))))
        jobs += [{"name": "totals", "kind": "totals", "group_by": ["size"]}] * random.randrange(2)
        directory, is_distributed = Path(cluster.create_path().name), random.random() < 0.6
        options = ["--output", f"/proc/self/cwd/{directory}", *["--distributed"] * is_distributed]
        batch = executor.submit(self.run_jobs, jobs, *options)
        triggers = [(random.choice(WORKER_FAILPOINTS + CONTROL_FAILPOINTS), random.randint(1, 3))]
        second_trigger = random.choice(["task.before_partial_scan", "task.scan.after_claim", "export.after_part"])
        triggers += [(second_trigger, 1)] * random.choice([0, 0, 1, 1, 7])
        faults = []
        with contextlib.ExitStack() as stack:
            for index, (name, hit_count) in enumerate(triggers):
                if index > 1:
                    stack.close()
                for _ in range(hit_count):
                    path = cluster.set_failpoint(name, "once sleep 100")
                    while path.exists() and not batch.done():
                        time.sleep(0.005)
                if batch.done():
                    break
                if index == 1 and is_distributed and random.random() < 0.6:
                    faults.append(self.lose_exported_parts(directory))
                else:
                    faults.append(self.inject_fault(stack, may_lose_data=not faults))
            with contextlib.suppress(TimeoutError):
                batch.result(random.choice([1, 4, 20]))
        reports, rows = batch.result()
        self.counts.update([*faults, f"batches_with_{len(faults)}_faults"])
        if is_distributed:
            self.gather_parts(directory)
        for job, report in zip(jobs, reports, strict=True):
            if report["state"] == "succeeded":
                self.check_job(job, report, rows, directory / job["name"])
            else:
                assert len(faults) > 1 and report["state"] == "aborted" and "budget" in report["error"], report
                assert not (directory / job["name"] / "_manifest.json").exists()
                self.counts["aborted"] += 1
        shutil.rmtree(directory)
        wait_until(self.is_healthy, "every server is up and no segment is under-replicated")
        cluster.check_peak_memory(self.memory_mib << 20)

    def repeat_step(self, step):
        while not self.stop_event.wait(1):
            step()

    def run_history(self, seconds):
        deadline = time.monotonic() + seconds
        with ThreadPoolExecutor() as executor:
            clients = [executor.submit(self.repeat_step, step) for step in (self.change_dataset, self.check_query)]
            try:
                while time.monotonic() < deadline and not any(client.done() for client in clients):
                    self.check_batch(executor)
            finally:
                self.stop_event.set()
                print(json.dumps(self.counts, sort_keys=True), flush=True)
        for client in clients:
            client.result()


def main():
    cluster = IsolatedCluster(Path(sys.argv[1]).resolve())
    os.chdir(cluster.directory)
    try:
        WindowCheck(cluster, int(sys.argv[2]), int(sys.argv[4])).run_history(int(sys.argv[3]))
    finally:
        cluster.close_cluster()


if __name__ == "__main__":
    main()
