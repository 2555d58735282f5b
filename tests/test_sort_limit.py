"""A sort with `limit` returns the rows of the whole sort, also when retractions cancel the first ones."""

import itertools
import random
from bisect import bisect_left
from collections import Counter

import pytest
from support.data import build_table, generate_flows

from bench.oracle import FLOW_SCHEMA

SCHEMA = {"size": "i64", "site": "u8", "note": "string(12)"}
TOP = {"name": "top", "kind": "sort", "key": ["size"], "net": True, "limit": 5}


def ingest_records(cluster, dataset, records, sign=1):
    columns = dict(zip(SCHEMA, zip(*records, strict=True), strict=True))
    cluster.ingest_table(dataset, build_table(SCHEMA, columns, sign), SCHEMA)
    return [(*record, sign) for record in records]


def ingest_history(cluster, dataset, seed, is_retracted):
    """Store records with ties and copies, and then their retractions, in several segments. Return all rows."""
    generator = random.Random(seed)
    notes = ["", "=1", "a\x1b[31m", "twelve bytes"]
    records = [
        (generator.randrange(-9000, 9000), generator.randrange(3), generator.choice(notes)) for _ in range(60_000)
    ]
    records += [(0, 0, "")] * 12_000
    retracted = [record for record in records if is_retracted(record, generator)] + [(-8990, 9, "alone")] * 2
    rows = [row for index in range(3) for row in ingest_records(cluster, dataset, records[index::3])]
    return rows + ingest_records(cluster, dataset, retracted, -1)


def compute_expected_rows(rows, job):
    names = [*SCHEMA, "sign"]
    if "where" in job:
        rows = [row for row in rows if row[1] != 1]
    if job["net"]:
        counts = Counter(row[:-1] for row in rows if row[-1] == 1)
        counts.subtract(row[:-1] for row in rows if row[-1] == -1)
        rows = [(*record, 1) for record in counts.elements()]
        if job.get("on_unmatched") == "keep":
            rows += [(*record, -1) for record in (-counts).elements()]
    key_index = names.index(job["key"][0])
    keys = sorted(row[key_index] for row in rows)
    rows = sorted(rows, key=lambda row: (row[key_index], row), reverse=job.get("descending", False))[: job["limit"]]
    ranks = [{"rank": bisect_left(keys, row[key_index]) + 1} if job.get("rank_column") else {} for row in rows]
    return [dict(zip(names, row, strict=True)) | rank for row, rank in zip(rows, ranks, strict=True)]


def is_extreme(record, generator):
    return abs(record[0]) > 3000


@pytest.mark.parametrize(
    ("dataset", "is_retracted", "expected_round_counts"),
    [
        ("few", lambda record, generator: abs(record[0]) > 8950, {1, 2}),
        ("spread", lambda record, generator: generator.random() < 0.1, {1, 2}),
        ("extreme", is_extreme, {1, 2, 3}),
        ("all", lambda record, generator: True, {1, 2, 3}),
    ],
)
def test_rows_match_python(cluster, dataset, is_retracted, expected_round_counts):
    rows = ingest_history(cluster, dataset, dataset, is_retracted)
    generator = random.Random(dataset)
    nettings = [
        {"net": False},
        {"on_unmatched": "drop"},
        {"on_unmatched": "keep"},
        {"on_unmatched": "keep", "rounds": 2},
    ]
    jobs = []
    for netting, descending, limit in itertools.product(nettings, [False, True], [1, 70, 10_000]):
        variation = generator.choice([{}, {}, {"where": "site != 1"}, {"key": ["note"]}, {"key": ["site"]}])
        fields = {"name": str(len(jobs)), "dataset": dataset, "descending": descending, "limit": limit}
        jobs.append(TOP | netting | variation | fields | {"rank_column": generator.random() < 0.3})
    reports = cluster.run_batch(jobs)["jobs"]
    for job, report in zip(jobs, reports, strict=True):
        assert report["result"] == {"rows": compute_expected_rows(rows, job)}, job
    assert {len(report["round_details"]) for report in reports} == expected_round_counts
    cluster.check_peak_memory(64 << 20)


@pytest.mark.parametrize(
    "options",
    [
        ["--key", "src_addr,dst_port"],
        ["--key", "start_time", "--net", "--rank-column"],
        ["--key", "protocol", "--columns", "dst_port,dst_addr", "--net"],
        ["--key", "dst_port", "--columns", "protocol,dst_port", "--net", "--net-by", "columns"],
        ["--key", "bytes", "--where", "protocol = 255"],
    ],
)
def test_rows_are_the_ends_of_the_whole_sort(cluster, options):
    if "flows" not in cluster.tables:
        cluster.ingest_table("flows", generate_flows(60_000), FLOW_SCHEMA)

    def read_lines(*limit_options):
        text = cluster.run_command("sort", "flows", *options, *limit_options, "--output", "-").stdout
        return text.replace('"', "").splitlines()

    header, *lines = read_lines()
    assert read_lines("--limit", 10_000) == [header, *lines[:10_000]]
    assert read_lines("--limit", 300, "--descending") == [header, *lines[::-1][:300]]


def test_guards_name_their_cause(cluster):
    ingest_records(cluster, "small", [(size, 0, "") for size in range(10)])
    ingest_records(cluster, "small", [(2, 7, "alone")], -1)
    cases = {
        "is not from 1 to 10000": {"limit": 10_001},
        "0 is not from 1": {"limit": 0},
        'requires "limit"': {"limit": None, "descending": True},
        'combined with "partition_by"': {"partition_by": ["site"]},
        '"alone"': {},
        "min_record_count": {"min_record_count": 10, "limit": 1},
        "planned_rounds=2": {"descending": True, "rank_column": True, "rounds": 1},
        None: {"min_record_count": 9, "limit": 3, "rounds": 1},
    }
    jobs = [TOP | {"name": str(index), "dataset": "small"} | fields for index, fields in enumerate(cases.values())]
    for message, report in zip(cases, cluster.run_batch(jobs, expected_status=None)["jobs"], strict=True):
        assert message in report["error"] if message else len(report["result"]["rows"]) == 3


@pytest.mark.parametrize("failpoint", ["task.scan.before_report", "task.round.before_report"])
def test_a_worker_crash_changes_no_row(start_cluster, failpoint):
    cluster = start_cluster()
    rows = ingest_history(cluster, "extreme", 1, is_extreme)
    job = TOP | {"dataset": "extreme", "descending": True}
    failpoint_path = cluster.set_failpoint(failpoint, "once crash")
    assert cluster.run_batch([job])["jobs"][0]["result"]["rows"] == compute_expected_rows(rows, job)
    assert not failpoint_path.exists()
