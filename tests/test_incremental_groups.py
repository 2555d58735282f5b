"""Incremental totals and grouped percentiles equal DuckDB's answers, whatever was kept."""

import numpy as np
import pyarrow as pa
from support.daily_log import DAY_MS, damage_file, get_reuse_counts, list_summary_files
from support.data import generate_flows
from support.failpoint_gate import FailpointGate
from test_grouped import BILLED_BINS, CUSTOMER, JOBS, check_job, get_flows, make_job, run_checked_jobs, write_manifest

from bench.oracle import FLOW_SCHEMA

FLOW_JOBS = [job | {"incremental": True} for job in JOBS if job["dataset"] == "flows"]


def shift_days(flows, day_count):
    times = flows["start_time"].cast(pa.int64()).to_numpy() + day_count * DAY_MS
    return flows.set_column(0, "start_time", pa.array(times, flows["start_time"].type))


def run_incremental_jobs(cluster, jobs):
    """Return the distinct pairs of reused and scanned records."""
    return set(get_reuse_counts({"jobs": run_checked_jobs(cluster, jobs).values()}).values())


def test_jobs_scan_only_new_records_while_their_task_counts_grow(start_cluster):
    cluster = start_cluster(worker_count=3, memory="32MiB")
    jobs = [job for job in FLOW_JOBS if "sum_per" not in job]
    cluster.ingest_table("flows", get_flows()[:70_000], FLOW_SCHEMA)
    assert run_incremental_jobs(cluster, jobs) == {(0, 70_000)}
    cluster.ingest_table(
        "flows", pa.concat_tables([get_flows()[70_000:70_100], shift_days(get_flows()[:30_000], 1)]), FLOW_SCHEMA
    )
    assert run_incremental_jobs(cluster, jobs) == {(70_000, 30_100)}
    for path in list_summary_files(cluster):
        damage_file(path, np.random.default_rng(len(path.name)))
    run_incremental_jobs(cluster, jobs)
    cluster.check_peak_memory(32 << 20)


def test_sums_per_bin_are_kept_and_one_round_keeps_only_inline_results(start_cluster):
    cluster = start_cluster()
    flows = generate_flows(2000)
    cluster.ingest_table("flows", pa.concat_tables(shift_days(flows, day) for day in range(3)), FLOW_SCHEMA)
    fields = {"incremental": True, "group_by": [CUSTOMER]}
    jobs = [
        make_job("billing", column="bytes", percentiles=[95], sum_per=BILLED_BINS, **fields),
        make_job("inline", order_by="count", limit=5, rounds=1, **fields),
        make_job("exported", rounds=1, **fields),
    ]
    run_checked_jobs(cluster, jobs)
    counts = get_reuse_counts({"jobs": run_checked_jobs(cluster, jobs).values()})
    assert counts["billing"][1] == 0 and (counts["inline"], counts["exported"]) == ((6000, 0), (0, 6000))


def test_a_recomputed_task_without_its_summaries_costs_a_scan(start_cluster):
    cluster = start_cluster()
    cluster.ingest_table("flows", generate_flows(2000), FLOW_SCHEMA)
    job = make_job("protocols", group_by=["protocol"], incremental=True)
    job["rounds"] = len(run_checked_jobs(cluster, [job])["protocols"]["rounds"])
    gate, output_directory = FailpointGate(cluster, "round.after_barrier"), cluster.create_path()
    process = cluster.start_command("run", write_manifest(cluster, [job]), "--output", output_directory, "--json")
    gate.wait_for_thread()
    cluster.set_failpoint("summary.before_open", "error")
    for path in cluster.cluster_directory.rglob("*.chunks"):
        path.write_bytes(bytes(path.stat().st_size))
    gate.release_thread()
    report = cluster.finish_batch(process)
    check_job(cluster, job, report["jobs"][0], output_directory / "protocols")
    assert get_reuse_counts(report) == {"protocols": (0, 2000)}


def test_a_repair_needs_no_summaries(start_cluster):
    cluster = start_cluster()
    cluster.ingest_table("flows", generate_flows(2000), FLOW_SCHEMA)
    job, output_directory = make_job("protocols", group_by=["protocol"], incremental=True), cluster.create_path()
    run_checked_jobs(cluster, [job])
    report = cluster.run_json("run", write_manifest(cluster, [job]), "--output", output_directory)
    cluster.run_command("summary", "clear")
    next(output_directory.rglob("part-*")).unlink()
    cluster.run_command("batch", "repair", report["batch_id"], "--output", output_directory)
    check_job(cluster, job, report["jobs"][0], output_directory / "protocols")
