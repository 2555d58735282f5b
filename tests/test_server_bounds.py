"""A valid request neither ends a server nor keeps it from serving later ones."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from support.cluster import is_sanitized_build
from support.data import build_table
from support.http_api import send_request

requires_memory_cap = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")

SCHEMA = {"key": "u64"}
COUNT_JOB = {"name": "count", "kind": "totals", "dataset": "keys"}
MEBIBYTE = 2**20


def start_loaded_cluster(start_cluster, coordinator_memory):
    cluster = start_cluster(2, "256MiB", options=["--coordinator-memory", coordinator_memory])
    cluster.ingest_table("keys", build_table(SCHEMA, {"key": list(range(1000))}), SCHEMA)
    return cluster


def read_log(cluster, process_id):
    return (cluster.cluster_directory / f"logs/{process_id}.log").read_text()


def count_leader_starts(cluster):
    return read_log(cluster, "coordinator-0").count("event=started")


def count_records(cluster, where="key >= 0"):
    return cluster.run_batch([COUNT_JOB | {"where": where}])["jobs"][0]["result"]["rows"][0]["count"]


def start_pipe_ingest(cluster, keys):
    """Return an ingest that has its schema, since it has read more than a pipe holds, and that waits for more."""
    process = subprocess.Popen(
        cluster.build_command("ingest", "keys", "-"),
        env=cluster.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    cluster.commands.append(process)
    process.stdin.write("key\n" + "".join(f"{key}\n" for key in keys))
    process.stdin.flush()
    return process


def test_ingests_across_an_added_column_and_a_drop_end_no_leader(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "256MiB")
    later_keys = range(10**12, 10**12 + 400_000)
    earlier_ingest = start_pipe_ingest(cluster, range(10**11, 10**11 + 400_000))
    cluster.run_command("dataset", "add-column", "keys", "site", "--type", "u32", "--default", 7)
    later_ingest = start_pipe_ingest(cluster, later_keys)
    cluster.run_command("dataset", "drop", "keys")
    cluster.finish_command(later_ingest)
    assert "gained a column during this ingest" in earlier_ingest.communicate(timeout=60)[1]
    assert count_records(cluster) == count_records(cluster, f"site = 7 and key >= {later_keys[0]}") == len(later_keys)
    assert count_leader_starts(cluster) == 1


def test_incremental_heavy_hitters_with_large_filters_block_no_worker(start_cluster):
    cluster = start_cluster(2, "256MiB", 3)
    name_count = 70_000
    # Each name passes the sketch with its five flows, but not the threshold after its retraction.
    indexes = np.concatenate([np.tile(np.arange(name_count), 6), np.zeros(1000, np.int64)])
    row_indexes = np.arange(len(indexes))
    columns = {
        "start_time": pa.array(
            1767571200000 + row_indexes * (50 * 86_400_000 // len(indexes)), pa.timestamp("ms", "UTC")
        ),
        "host": pa.array([f"host-{index}.example.org" for index in range(name_count)]).take(indexes),
        "bytes": np.full(len(indexes), 1000, np.uint32),
        "sign": np.where(row_indexes < name_count, -1, 1).astype(np.int8),
    }
    schema_path = cluster.write_schema({"start_time": "timestamp", "host": "string(1024)", "bytes": "u32"})
    cluster.ingest_files("flows", [cluster.write_table(pa.table(columns))], "--schema", schema_path)
    job = {
        "name": "top",
        "kind": "heavy_hitters",
        "dataset": "flows",
        "key": ["host"],
        "weight": "bytes",
        "phi": 1.6e-5,
    }
    for _ in range(2):
        report = cluster.run_json("run", cluster.write_json({"incremental": True, "jobs": [job]}))["jobs"][0]
        assert report["result"]["items"] == [{"key": ["host-0.example.org"], "weight": "1004000"}]
        for details in report["round_details"]:  # A task's parameters may take 1/64 of the cap.
            assert details["parameter_bytes"] <= details["task_count"] * 4 * MEBIBYTE


@requires_memory_cap
def test_a_repeated_batch_of_many_sketches_has_the_memory_of_its_first_run(start_cluster):
    cluster = start_cluster(4, "64MiB")
    record_count, selected_count = 2_000_000, 100_000
    columns = {
        "source": np.random.default_rng(1).integers(0, 2**63, record_count),
        "site": (np.arange(record_count) < selected_count).astype(np.uint8),
    }
    cluster.ingest_files("events", [cluster.write_table(pa.table(columns))])
    job = {"kind": "distinct", "dataset": "events", "key": ["source"], "where": "site = 1", "epsilon": 0.05}
    jobs = [job | {"name": f"sources-{seed}", "seed": seed} for seed in range(900)]
    for _ in range(4):
        estimates = [float(job["result"]["estimate"]) for job in cluster.run_batch(jobs)["jobs"]]
        assert np.median(estimates) == pytest.approx(selected_count, rel=0.01)
        for worker in cluster.list_process_ids("worker"):
            assert "out of memory" not in read_log(cluster, worker)


@requires_memory_cap
def test_concurrent_reads_of_a_large_ended_batch_restart_no_leader(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "256MiB")
    jobs = [COUNT_JOB | {"name": f"job-{index}", "where": f"key >= {index}"} for index in range(1500)]
    report = cluster.run_batch(jobs)
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up", "--coordinator-memory", "32MiB")
    cluster.run_command("batch", "show", report["batch_id"])

    def read_results(_):
        status, text = send_request(cluster, "get", f"/v1/batches/{report['batch_id']}")
        assert status == 200, text
        return [job["result"] for job in json.loads(text)["jobs"]]

    with ThreadPoolExecutor(16) as executor:
        for results in executor.map(read_results, range(32)):
            assert results == [job["result"] for job in report["jobs"]]
    assert count_leader_starts(cluster) == 2


@requires_memory_cap
def test_a_query_beyond_the_cap_is_refused_before_it_is_copied(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "32MiB")
    for value_count in range(200_000, 440_000, 20_000):
        job = {"kind": "ranks", "dataset": "keys", "column": "key", "values": [100] * value_count}
        status, text = send_request(cluster, "post", "/v1/query", job)
        assert (status, "--coordinator-memory" in text) == (507, True), text
    assert count_records(cluster) == 1000
    assert count_leader_starts(cluster) == 1


@requires_memory_cap
def test_a_refused_table_leaves_its_memory_to_the_next_one(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "128MiB")

    def count_accepted_parts(request_id):
        part = {"content": "x" * MEBIBYTE, "part_count": 1000, "request_id": request_id}
        for part_index in range(1000):
            status, text = send_request(cluster, "put", "/v1/tables/large", part | {"part_index": part_index})
            if status != 200:
                assert status == 507, text
                return part_index

    part_counts = [count_accepted_parts(f"upload-{index}") for index in range(3)]
    assert min(part_counts) >= part_counts[0] * 0.9 > 10


def test_a_deletion_filter_beyond_the_memory_of_the_workers_is_refused(start_cluster):
    cluster = start_cluster(2, "32MiB")
    schema = {"key": "u64", "url": "string(1024)"}
    columns = {"key": list(range(1000)), "url": [f"u{index}" for index in range(1000)]}
    cluster.ingest_table("keys", build_table(schema, columns), schema)

    def delete_urls(url_count, expected_status):
        where = "url in ({})".format(",".join(f"'u{index}'" for index in range(url_count)))
        return cluster.run_command("dataset", "delete", "keys", "--where", where, expected_status=expected_status)

    assert "too much for the workers' memory cap" in delete_urls(12_000, 2).stderr
    assert count_records(cluster) == 1000
    delete_urls(100, 0)
    assert count_records(cluster) == 900


@requires_memory_cap
def test_a_capped_leader_finishes_the_incremental_percentiles_that_it_admits(start_cluster):
    cluster = start_cluster(3, "256MiB", options=["--coordinator-memory", "32MiB"])
    record_count = 1_200_000
    times = 1767571200000 + np.arange(record_count) * (60 * 86_400_000 // record_count)
    values = np.random.default_rng(1).permutation(record_count).astype(np.uint64)
    table = pa.table({"time": pa.array(times, pa.timestamp("ms", "UTC")), "bytes": values})
    cluster.ingest_files("flows", [cluster.write_table(table)])
    job = {"kind": "percentiles", "dataset": "flows", "column": "bytes", "percentiles": list(range(2, 100, 2))}
    jobs = [job | {"name": f"sizes-{index}", "where": f"bytes >= {index * 1000}"} for index in range(100)]
    expected_results = [job["result"] for job in cluster.run_batch(jobs)["jobs"]]
    for _ in range(2):
        report = cluster.run_json("run", cluster.write_json({"incremental": True, "jobs": jobs}))
        assert [job["result"] for job in report["jobs"]] == expected_results
    assert count_leader_starts(cluster) == 1
