"""A client that reuses the names of its dataset, its ingests, its batch and its output directory.

No other client uses these names, so it knows each result in advance.
"""

import random

import pyarrow as pa
from support.data import generate_table

from bench.oracle import EDGE_SCHEMA, MismatchError, Oracle
from faults.checker import AVAILABILITY, SNAPSHOT, SORTED_OUTPUT, has_used_budget_on_retries

DATASET = RUN_ID = "reused"
# Every ingest has the same net count, so that no count can tell an earlier export from a later one.
RECORD_COUNT = 2000
JOB = {"name": "sorted", "kind": "sort", "dataset": DATASET, "key": ["src_device"], "net": True}


class LifecycleClient:
    def __init__(self, workload):
        self.workload = workload
        self.generator = random.Random(f"{workload.schedule.seed} lifecycle")
        self.output_directory = workload.cluster.create_path()
        self.tables = []
        self.violations = []

    def repeat_command(self, *arguments, accepted_error_code=None):
        request = {"arguments": arguments}
        return self.workload.repeat_command("lifecycle", request, arguments, accepted_error_code=accepted_error_code)

    def ingest_table(self):
        table = generate_table(EDGE_SCHEMA, RECORD_COUNT, self.generator.getrandbits(48))
        options = ["--schema", "edge", "--replicas", self.workload.schedule.replica_count]
        path = self.workload.cluster.write_table(table)
        self.repeat_command("ingest", DATASET, path, "--batch-id", len(self.tables), *options)
        self.tables.append(table)

    def check_export(self):
        manifest = {"jobs": [JOB], "stall_timeout_seconds": self.workload.schedule.stall_timeout_seconds}
        options = ["--run-id", RUN_ID, "--output", self.output_directory]
        arguments = ["run", self.workload.cluster.write_json(manifest), *options]
        run = self.workload.run_command("lifecycle", {"arguments": arguments}, arguments)
        report = (run.reply or {}).get("jobs", [None])[0]
        if run.status == 0:
            oracle = Oracle()
            oracle.set_dataset(DATASET, EDGE_SCHEMA, pa.concat_tables(self.tables))
            try:
                oracle.check_result(JOB, report["result"], self.output_directory / JOB["name"])
            except MismatchError as error:
                self.violations.append((SORTED_OUTPUT, f"the reused run at start_time={run.start_time}: {error}"))
        elif not (report and report["state"] == "aborted" and has_used_budget_on_retries(report)):
            self.violations.append((AVAILABILITY, f"the reused run exited with status {run.status}: {run.error}"))
        self.repeat_command("batch", "delete", RUN_ID, accepted_error_code="not_found")

    def cancel_retractions(self):
        self.repeat_command("dataset", "compact", DATASET, "--net")
        if retraction_count := self.repeat_command("dataset", "describe", DATASET).reply["retraction_count"]:
            self.violations.append((SNAPSHOT, f"compact --net left retraction_count={retraction_count}"))

    def run_until_stopped(self, stop_event):
        while not stop_event.wait(self.generator.uniform(0, 0.5)):
            self.ingest_table()
            if self.generator.random() < 0.4:
                self.cancel_retractions()
            self.check_export()
            if self.generator.random() < 0.5:
                self.repeat_command("dataset", "drop", DATASET, accepted_error_code="not_found")
                self.tables.clear()
