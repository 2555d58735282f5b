"""Spreads the oracle's work over the hosts: the expected values by job, and the check of an export by part."""

import base64
import itertools
import json
from pathlib import Path

import pyarrow as pa

from bench.cold.hosts import HostGroup
from bench.oracle import Oracle, sorted_output
from bench.oracle.checker import JOB_KINDS
from bench.oracle.dataset import Dataset
from bench.oracle.mismatch import check_condition, check_equal
from bench.values import EDGE_SCHEMA, FLOW_SCHEMA, Document

SCHEMAS = {"flows": FLOW_SCHEMA, "links": EDGE_SCHEMA}


def compute_expected(hosts: HostGroup, jobs: list[Document], shards_directory: Path) -> Document:
    """Every host has all shards. Return the expected value of each job's name, on the first host."""
    oracle = Oracle(shards_directory / "expected")  # An interrupted step resumes from this cache.
    for name, schema in SCHEMAS.items():
        oracle.set_dataset(name, schema, sorted(shards_directory.glob(f"*/{name}/*.parquet")))
    jobs = sorted(jobs, key=lambda job: (job["dataset"], len(job.get("key", [])), "where" in job))  # By cost.
    values = {}
    for job in jobs[hosts.index :: len(hosts.names)]:
        values[job["name"]] = oracle.compute_expected(job)
        oracle.unload_datasets()
    return {name: value for host_values in hosts.gather_values(values) for name, value in host_values.items()}


def check_results(jobs: list[Document], report: Document, expected: Document) -> None:
    for job, job_report in zip(jobs, report["jobs"], strict=True):
        name, rounds = job["name"], job_report["rounds"]
        check_equal(f"the state of {name}", job_report["state"], "succeeded")
        check_condition(rounds["used"] <= job.get("rounds", 3), f"{name} has rounds={rounds}")
        JOB_KINDS[job["kind"]][1](Dataset(SCHEMAS[job["dataset"]], []), job, job_report["result"], expected[name])


def encode_table(table: pa.Table) -> str:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return base64.b64encode(sink.getvalue()).decode()


def check_export(hosts: HostGroup, job: Document, directory: Path, expected: Document) -> None:
    """Each host checks its own parts, and the first checks their boundaries and their sum."""
    dataset = Dataset(SCHEMAS[job["dataset"]], [])
    paths = sorted_output.list_parts(directory)
    record_count, fingerprint, end_rows = sorted_output.check_parts(dataset, job, paths)
    boundaries = [(path.name, encode_table(rows.take([0, len(rows) - 1]))) for path, rows in end_rows.items()]
    summaries = hosts.gather_values([record_count, fingerprint, [path.name for path in paths], boundaries])
    if not hosts.is_first:
        return
    record_counts, fingerprints, names, host_boundaries = zip(*summaries, strict=True)
    part_count = json.loads((directory / "_manifest.json").read_text())["part_count"]
    sorted_output.check_part_names(sorted(itertools.chain(*names)), part_count)
    sorted_output.check_fingerprint(sum(record_counts), sum(fingerprints), expected)
    texts = [text for _, text in sorted(map(tuple, itertools.chain(*host_boundaries)))]
    if texts:
        rows = pa.concat_tables(pa.ipc.open_stream(base64.b64decode(text)).read_all() for text in texts)
        sorted_output.check_row_order(rows, 0, job["key"], sorted_output.list_tie_breakers(dataset, job))
