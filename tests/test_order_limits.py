"""A ranks or percentiles job takes 10,000 values of the widest column type."""

import bisect
import random
import re

import pyarrow as pa
import pytest
from support.cluster import is_sanitized_build

VALUE_COUNT = 10_000
CAP_PATTERN = r"a memory cap of (\d+) MiB would do"


def generate_strings(count, seed):
    """Return strings of 1,024 bytes, many of which differ only at their end."""
    generator = random.Random(seed)
    prefixes = [random.Random(index).randbytes(504).hex() for index in range(100)]
    return [generator.choice(prefixes) + generator.randbytes(8).hex() for _ in range(count)]


def ingest_strings(cluster, count=20_000):
    """Return the sorted values that remain after some are retracted."""
    strings = generate_strings(count + 1000, seed=1)
    schema_path = cluster.write_schema({"text": "string(1024)"})
    for values, options in [(strings, []), (strings[count:], ["--retract"])]:
        path = cluster.write_table(pa.table({"text": values}))
        cluster.ingest_files("records", [path], "--schema", schema_path, "--replicas", "2", *options)
    return sorted(strings[:count])


def make_ranks_job(strings, name="ranks"):
    """Return the job and its expected result."""
    values = random.Random(name).choices(strings, k=VALUE_COUNT // 2) + generate_strings(VALUE_COUNT // 2, seed=2)
    bounds = [(bisect.bisect_left(strings, value), bisect.bisect_right(strings, value)) for value in values]
    job = {"name": name, "kind": "ranks", "dataset": "records", "column": "text", "values": values, "rounds": 1}
    return job, {"count": len(strings), "ranks": [{"less": begin, "equal": end - begin} for begin, end in bounds]}


def make_percentiles_job(strings, round_budget=3):
    """Return the job and its expected result."""
    numerators = range(VALUE_COUNT, 0, -1)
    job = {"name": "percentiles", "kind": "percentiles", "dataset": "records", "column": "text", "rounds": round_budget}
    values = [strings[(numerator * len(strings) - 1) // VALUE_COUNT] for numerator in numerators]
    return job | {"percentiles": [numerator / 100 for numerator in numerators]}, {
        "count": len(strings),
        "values": values,
    }


def check_jobs(cluster, *cases):
    reports = cluster.run_batch([job for job, _ in cases])["jobs"]
    assert [report["result"] == expected for report, (_, expected) in zip(reports, cases, strict=True)] == [True] * len(
        cases
    )
    return reports


def test_wide_values_with_the_default_cap(start_cluster):
    cluster = start_cluster(memory="256MiB", thread_count=2)
    strings = ingest_strings(cluster)
    check_jobs(cluster, make_ranks_job(strings), make_percentiles_job(strings))
    cluster.check_peak_memory(256 << 20)


def test_wide_ranks_with_the_smallest_cap(start_cluster):
    cluster = start_cluster(memory="32MiB")
    strings = ingest_strings(cluster, 5000)
    check_jobs(cluster, make_ranks_job(strings, "first"), make_ranks_job(strings, "second"))
    cluster.check_peak_memory(32 << 20)


def test_a_capped_leader_names_the_cap_for_many_wide_ranks_jobs(start_cluster):
    if is_sanitized_build():
        pytest.skip("a sanitized build has no memory cap")
    cluster = start_cluster(memory="256MiB", options=["--coordinator-memory", "256MiB"])
    job, _ = make_ranks_job(ingest_strings(cluster, 100))
    jobs = [job | {"name": f"job-{index}", "values": list(map(str, range(VALUE_COUNT)))} for index in range(10)]
    process = cluster.run_command("run", cluster.write_json({"jobs": jobs}), expected_status=1)
    assert re.search(r"--coordinator-memory \d+MiB", process.stderr)


@pytest.mark.parametrize(
    ("record_count", "round_budget", "plan"), [(20_000, 1, "gather"), (140_000, 2, "route"), (140_000, 3, "bracket")]
)
def test_wide_percentiles_run_under_the_cap_that_their_refusal_names(start_cluster, record_count, round_budget, plan):
    cluster = start_cluster(memory="64MiB")
    job, expected = make_percentiles_job(ingest_strings(cluster, record_count), round_budget)
    (report,) = cluster.run_batch([job], expected_status=3)["jobs"]
    (cap_mib,) = map(int, re.findall(CAP_PATTERN, report["error"]))
    assert cap_mib <= 256
    cluster.stop_cluster()
    cluster.start_cluster(3, f"{cap_mib}MiB", 1)
    (report,) = check_jobs(cluster, (job, expected))
    assert report["plan"] == plan
    cluster.check_peak_memory(cap_mib << 20)
