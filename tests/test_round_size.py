"""A round of several stages is charged whenever its retries reach the bytes that it moves once."""

import numpy as np
import pytest
from support.cluster import wait_until
from support.data import build_table, generate_flows
from support.failpoint_gate import FailpointGate

from bench.oracle import FLOW_SCHEMA

FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]


def prepare_rows_of_two_sizes(cluster):
    """The parts of the key ranges with large rows get stages of their own."""
    generator, row_count = np.random.default_rng(1), 4_000_000
    keys = generator.integers(0, 2**20, row_count)
    values = np.where(keys // 2**16 % 8 == 3, generator.integers(0, 2**63, (12, row_count)), 0)
    columns = {"key": keys} | {f"value_{index}": column for index, column in enumerate(values)}
    schema = dict.fromkeys(columns, "u64")
    cluster.ingest_table("rows", build_table(schema, columns), schema)
    return ["key"]


def prepare_key_windows(cluster):
    """Each window reads the scan of the unordered segments."""
    flows = generate_flows(200_000)
    cluster.ingest_table("rows", flows[:80_000], FLOW_SCHEMA, "--sort-key", "none")
    cluster.run_json("dataset", "set-sort-key", "rows", ",".join(FLOW_KEY))
    cluster.ingest_table("rows", flows[80_000:], FLOW_SCHEMA)
    cluster.set_failpoint("sort.force_windows", "enable")
    return FLOW_KEY


@pytest.mark.parametrize(
    ("prepare_dataset", "memory"), [(prepare_rows_of_two_sizes, "32MiB"), (prepare_key_windows, "64MiB")]
)
def test_a_scan_counts_once_however_many_stages_read_it(start_cluster, prepare_dataset, memory):
    cluster = start_cluster(worker_count=2, memory=memory)
    job = {"name": "sorted", "kind": "sort", "dataset": "rows", "key": prepare_dataset(cluster), "rounds": 100}
    shuffle_bytes = cluster.run_batch([job], cluster.create_path())["jobs"][0]["round_details"][-1]["bytes_sent"]

    def run_with_retries(name, round_budget):
        """Fail the shuffle's tasks after they have read their input, until that has repeated it twice."""
        gate = FailpointGate(cluster, "round.after_barrier")
        manifest_path = cluster.write_json({"jobs": [job | {"rounds": round_budget}], "stall_timeout_seconds": 600})
        process = cluster.start_command(
            "run", manifest_path, "--json", "--run-id", name, "--output", cluster.create_path()
        )
        gate.wait_for_thread()
        failpoint_path = cluster.set_failpoint("task.round.before_report", "disk_full")
        gate.release_thread()

        def has_repeated_twice():
            report = cluster.run_json("job", "show", f"{name}.0", expected_status=None)
            return report["state"] != "running" or report["retry_bytes"] > 2.2 * shuffle_bytes

        wait_until(has_repeated_twice, "the retries exceed two shuffles")
        failpoint_path.unlink()
        return cluster.finish_batch(process, expected_status=None)["jobs"][0]

    report = run_with_retries("charged", 100)
    route = report["round_details"][-1]
    assert report["state"] == "succeeded"
    assert report["rounds"]["used"] >= 2 + route["retry_bytes"] // route["bytes_sent"] >= 4
    report = run_with_retries("aborted", 3)
    assert report["state"] == "aborted"
    assert "past the budget of rounds=3" in report["error"]
