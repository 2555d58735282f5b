"""Drives a cluster through the public commands only."""

import contextlib
import itertools
import json
import os
import subprocess
import time
from pathlib import Path

PROGRAM = Path(__file__).parents[2] / os.environ.get("TERCET_BUILD_DIRECTORY", "build-test") / "bin/tercet"
TIMEOUT_SECONDS = 300
VECTOR_TARGETS = ["", "AVX2", "SSE4", "AVX2", "AVX3"]  # The first is the CPU's best.


def build_target_prefix(index):
    """Return the start of a command whose processes use no better Highway target than that of machine `index`."""
    return ["env", f"TERCET_VECTOR_TARGET={VECTOR_TARGETS[index % len(VECTOR_TARGETS)]}"]


def reject_constant(name):
    raise ValueError(f"{name} is not JSON")


def wait_until(get_value, is_expected):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_expected(value := get_value()):
        assert time.monotonic() < deadline, value
        time.sleep(0.2)


def is_healthy(status):
    states = {process["state"] for process in status["processes"]}
    return states == {"up"} and status["under_replicated_segment_count"] == 0


class Driver:
    def __init__(self, directory, cluster_directory=None):
        self.directory = Path(directory)
        self.directory.mkdir(parents=True, exist_ok=True)
        self.cluster_directory = cluster_directory or self.directory / "cluster"
        self.path_indexes = itertools.count()
        self.processes = {}
        self.program = PROGRAM

    def create_path(self, suffix=""):
        return self.directory / f"file-{next(self.path_indexes)}{suffix}"

    def write_json(self, document):
        path = self.create_path(".json")
        path.write_text(json.dumps(document))
        return path

    def write_schema(self, schema):
        return self.write_json({"columns": [{"name": name, "type": type_name} for name, type_name in schema.items()]})

    def run_command(self, *arguments, cluster_directory=None, prefix=()):
        command = [
            *prefix,
            self.program,
            *map(str, arguments),
            "--cluster",
            cluster_directory or self.cluster_directory,
        ]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)

    def run_json(self, *arguments):
        """Return the exit status, stdout parsed as exactly one JSON document (None if it is empty), and stderr."""
        reply = self.run_command(*arguments, "--json")
        document = json.loads(reply.stdout, parse_constant=reject_constant) if reply.stdout else None
        return reply.returncode, document, reply.stderr

    def require_success(self, *arguments, **options):
        reply = self.run_command(*arguments, **options)
        assert reply.returncode == 0, (arguments, reply.stderr)

    def list_ids(self, role):
        return [process_id for process_id, process in self.processes.items() if process["role"] == role]

    def get_status(self):
        status = self.run_json("cluster", "status")[1]
        self.processes |= {process["id"]: process for process in status["processes"] if process["state"] != "down"}
        return status

    def check_peak_memory(self):
        for process in json.loads((self.cluster_directory / "cluster.json").read_text())["processes"]:
            if process["role"] == "worker":
                assert 0 < self.processes[process["id"]]["peak_memory_bytes"] < process["memory_bytes"], process

    def wait_until_healthy(self):
        wait_until(self.get_status, is_healthy)


@contextlib.contextmanager
def open_cluster(directory, *options):
    driver = Driver(directory)
    try:
        driver.require_success("cluster", "up", *options)
        driver.get_status()
        yield driver
    finally:
        driver.run_command("cluster", "down")
