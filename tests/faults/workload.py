"""The clients that ingest and run batches while faults are injected."""

import json
import random
import subprocess
import time

from support.data import generate_flows, generate_links

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA
from faults import totals

SCHEMAS = {"flows": FLOW_SCHEMA, "links": EDGE_SCHEMA, "small_links": EDGE_SCHEMA}
SCHEMA_NAMES = {"flows": "flow", "links": "edge", "small_links": "edge"}
# The sketch plan is rightly refused once its devices exceed a worker's memory, so its dataset stops growing.
SMALL_LINK_BATCHES_PER_CLIENT = 4
FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]
COMPONENTS_PLANS = ["auto", "forests", "two_level_forests", "contraction", "sketches"]
JOBS = [
    {"name": f"{job['kind']}-{index}", "dataset": "flows"} | job
    for index, job in enumerate(
        [
            {"kind": "sort", "key": FLOW_KEY},
            {"kind": "sort", "key": ["dst_port"], "net": True, "rank_column": True, "where": "protocol = 17"},
            {"kind": "percentiles", "column": "bytes", "percentiles": [0, 50, 99.9, 100]},
            {"kind": "ranks", "column": "packets", "values": [1, 10, 1000], "where": "src_addr <<= '10.0.0.0/8'"},
            {"kind": "f2", "key": ["dst_addr"], "weight": "packets", "epsilon": 0.05},
            {"kind": "distinct", "key": FLOW_KEY, "epsilon": 0.05},
            {"kind": "heavy_hitters", "key": ["src_addr/24/48"], "weight": "bytes", "phi": 0.02},
            *(
                {"kind": "components", "dataset": "small_links" if plan == "sketches" else "links", "plan": plan}
                for plan in COMPONENTS_PLANS
            ),
            *totals.JOBS,
        ]
    )
]
CLIENT_KILL_PROBABILITY = 0.1


class Workload:
    def __init__(self, cluster, history, schedule):
        self.cluster = cluster
        self.history = history
        self.schedule = schedule

    def run_command(self, kind, request, arguments, kill_delay_seconds=None):
        """Run and record one command. A command that outlasts the cluster's timeout is recorded with status -9."""
        start_time = time.time()
        process = self.cluster.start_command(*arguments, "--json")
        is_killed = False
        try:
            stdout, stderr = process.communicate(timeout=kill_delay_seconds or self.cluster.timeout_seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            stdout, stderr = process.communicate()
            is_killed = bool(kill_delay_seconds)
            stdout, stderr = "", stderr + ("" if is_killed else "the command exceeded its timeout")
        status = None if is_killed else process.returncode or (0 if stdout else -9)
        reply = json.loads(stdout) if stdout else None
        return self.history.record_operation(
            kind, request, start_time, status=status, reply=reply, error=stderr[-2000:]
        )

    def repeat_command(self, kind, request, arguments, generator=None, accepted_error_code=None):
        """Repeat an idempotent command until it succeeds. With a `generator`, its first client may be killed."""
        is_killed = generator and generator.random() < CLIENT_KILL_PROBABILITY
        kill_delay_seconds = generator.uniform(0.02, 0.2) if is_killed else None
        deadline = None
        while (operation := self.run_command(kind, request, arguments, kill_delay_seconds)).status != 0:
            if accepted_error_code and (operation.reply or {}).get("error", {}).get("code") == accepted_error_code:
                break
            deadline = deadline or time.time() + self.schedule.stall_timeout_seconds
            if time.time() > deadline:
                raise TimeoutError(f"{kind} {request} keeps failing: {operation.error}")
            kill_delay_seconds = None
            time.sleep(0.1)
        return operation

    def send_ingest(self, request, generator):
        options = ["--schema", SCHEMA_NAMES[request["dataset"]], "--replicas", self.schedule.replica_count]
        arguments = ["ingest", request["dataset"], request["path"], "--batch-id", request["batch_id"], *options]
        self.repeat_command("ingest", request, arguments, generator)

    def ingest_new_batch(self, dataset, record_count, generator):
        """Each batch has every record that it retracts, so that any set of batches is valid for every job."""
        seed = generator.getrandbits(48)
        table = generate_flows(record_count, seed) if dataset == "flows" else generate_links(seed=seed)
        path = self.cluster.write_table(table)
        request = {"dataset": dataset, "batch_id": f"batch-{seed}", "path": path, "record_count": len(table)}
        self.send_ingest(request, generator)

    def ingest_initial_batches(self):
        generator = random.Random(f"{self.schedule.seed} initial")
        self.ingest_new_batch("flows", 200_000, generator)  # Above the size that is answered without sketches.
        self.ingest_new_batch("links", 0, generator)
        self.ingest_new_batch("small_links", 0, generator)

    def run_ingest_client(self, client_index, stop_event):
        generator = random.Random(f"{self.schedule.seed} ingest {client_index}")
        small_link_generator = random.Random(f"{self.schedule.seed} small links {client_index}")
        small_link_batch_count = 0
        while not stop_event.wait(generator.uniform(0, 0.5)):
            if generator.random() < 0.15:
                self.send_ingest(generator.choice(self.history.list_acknowledgements()).request, generator)
            else:
                dataset = "flows" if generator.random() < 0.8 else "links"
                self.ingest_new_batch(dataset, generator.choice([1, 100, 3000]), generator)
                if dataset == "links" and small_link_batch_count < SMALL_LINK_BATCHES_PER_CLIENT:
                    small_link_batch_count += 1
                    self.ingest_new_batch("small_links", 0, small_link_generator)

    def run_batch(self, generator):
        """Run every job, and export the sorts either with `run --output` or from their stored output."""
        request = {"seed": generator.getrandbits(16), "output_directory": self.cluster.create_path()}
        request["is_streaming"] = generator.random() < 0.6
        manifest = {"seed": request["seed"], "jobs": JOBS, "stall_timeout_seconds": self.schedule.stall_timeout_seconds}
        manifest_path = self.cluster.write_json(manifest)
        options = ["--output", request["output_directory"]] if request["is_streaming"] else []
        operation = self.run_command("run", request, ["run", manifest_path, *options])
        for job in [] if request["is_streaming"] else (operation.reply or {}).get("jobs", []):
            if job["state"] == "succeeded" and "part_count" in job["result"]:
                arguments = ["export", job["job_id"], "--output", request["output_directory"] / job["name"]]
                self.repeat_command("export", {"job_id": job["job_id"]}, arguments, generator)
        return operation

    def run_batch_client(self, client_index, stop_event):
        generator = random.Random(f"{self.schedule.seed} batch {client_index}")
        while not stop_event.wait(generator.uniform(0, 0.3)):
            self.run_batch(generator)
