"""Percentiles of groups that are divided among the tasks of the `pieces` round."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.failpoint_gate import FailpointGate
from test_grouped import make_job, run_checked_jobs
from test_load_bound import CAP_BYTES, check_load_bound, generate_bytes, get_busiest_round, ingest_columns

SCHEMA = {"account": "u32", "amount": "i64", "label": "string(256)"}
PERCENTILES = [50, 0, 100, 99.9, 0.01, 25, 70, 90]
LABEL_JOB = make_job("labels", "events", group_by=["account"], column="label", percentiles=PERCENTILES)


def list_round_names(report):
    return [details["name"] for details in report["round_details"]]


def wait_for_round(cluster, gate, round_index):
    """Return the gate that blocks round `round_index`. `gate` is that of round 0."""
    gate.wait_for_thread()
    for _ in range(round_index):
        previous_gate, gate = gate, FailpointGate(cluster, "round.after_open")
        previous_gate.release_thread()
        gate.wait_for_thread()
    return gate


def load_events(cluster, row_count=400_000):
    """Accounts 0, 500 and 501 have most rows. A tenth share one value, and a range of values has only retractions."""
    random = np.random.default_rng(1)
    accounts = random.choice([0, 500, 501, -1], row_count, p=[0.5, 0.2, 0.2, 0.1])
    accounts = np.where(accounts < 0, random.integers(0, 1000, row_count), accounts)
    amounts = np.where(random.random(row_count) < 0.1, 200_000, random.integers(0, row_count, row_count))
    signs = np.where((amounts // 40_000 % 4 == 2) & np.isin(accounts, [0, 500]), -1, 1)
    labels = pa.array(f"{amount:08}" * 32 for amount in amounts.tolist())
    columns = [accounts.astype(np.uint32), amounts, labels, signs.astype(np.int8)]
    cluster.ingest_table("events", pa.table(columns, names=[*SCHEMA, "sign"]), SCHEMA)
    cluster.wait_until_healthy()
    return cluster


def test_split_groups_equal_duckdb(start_cluster):
    # The sample differs between clusters, so the largest group of each split job must be well above the threshold.
    cluster = load_events(start_cluster(worker_count=6, memory="32MiB", thread_count=2), row_count=480_000)
    filters = {"one": "account = 0", "negative-start": "amount >= 80000", "few": "amount < 100", "none": "amount < 0"}
    reports = run_checked_jobs(
        cluster, [LABEL_JOB, *(LABEL_JOB | {"name": name, "where": where} for name, where in filters.items())]
    )
    for name in ("labels", "one", "negative-start"):
        assert list_round_names(reports[name]) == ["sample", "pieces", "groups"], name
    assert list_round_names(reports["few"]) == ["sample", "groups"]
    cluster.check_peak_memory(CAP_BYTES)


def test_negative_split_group_fails_the_job(start_cluster):
    cluster = start_cluster(worker_count=4, memory="32MiB")
    labels = generate_bytes(400_000, 128)
    signs = np.where(np.arange(len(labels)) % 3 == 0, 1, -1).astype(np.int8)
    table = pa.table({"account": np.full(len(labels), 7, np.uint32), "label": labels, "sign": signs})
    cluster.ingest_table("events", table, {"account": "u32", "label": "bytes(128)"})
    (report,) = cluster.run_batch([LABEL_JOB], expected_status=1)["jobs"]
    assert '{"account":7} has a negative net count' in report["error"]
    assert "pieces" in list_round_names(report)


def test_split_group_of_time_bins(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=4, memory="32MiB")
    random = np.random.default_rng(1)
    row_count, bin_count, start_seconds = 5_000_000, 864_000, 1_767_225_600
    accounts = np.where(random.random(row_count) < 0.98, 1, 2 * random.integers(0, 2, row_count)).astype(np.uint32)
    bins = random.integers(0, bin_count, row_count)
    amounts = random.integers(0, 2**56, row_count, np.uint64)
    times = pa.array((start_seconds + bins) * 1000, pa.timestamp("ms", "UTC"))
    ingest_columns(cluster, {"account": "u32", "time": "timestamp", "amount": "u64"}, accounts, times, amounts)
    sum_per = {"bin": "time/1s", "from": "2026-01-01T00:00:00Z", "to": "2026-01-11T00:00:00Z"}
    job = make_job("job", "records", group_by=["account"], column="amount", percentiles=[99, 0, 50], sum_per=sum_per)
    (report,) = cluster.run_batch([job], tmp_path / "output")["jobs"]
    expected_rows = []
    for account in range(3):
        is_selected = accounts == account
        sums = np.zeros(bin_count, np.uint64)
        np.add.at(sums, bins[is_selected], amounts[is_selected])
        sums.sort()
        values = {
            f"p{percentile}": int(sums[max(percentile * bin_count // 100 - 1, 0)]) for percentile in job["percentiles"]
        }
        expected_rows.append({"account": account, "count": is_selected.sum()} | values)
    assert pq.read_table(tmp_path / "output" / "job").to_pylist() == expected_rows
    check_load_bound(get_busiest_round(report), 4)
    assert "pieces" in list_round_names(report)
    cluster.check_peak_memory(CAP_BYTES)


@pytest.mark.parametrize("role", ["coordinator", "worker"])
@pytest.mark.parametrize("round_index", [1, 2], ids=["pieces", "groups"])
def test_crash_changes_no_split_group(start_cluster, role, round_index):
    cluster = load_events(start_cluster(worker_count=6, memory="32MiB", coordinator_count=3))
    process_id = cluster.wait_for_leader() if role == "coordinator" else cluster.list_process_ids("worker")[0]
    gate = FailpointGate(cluster, "round.after_open")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_checked_jobs, cluster, [LABEL_JOB])
        gate = wait_for_round(cluster, gate, round_index)
        cluster.kill_process(process_id)
        gate.release_thread()
        assert list_round_names(future.result()["labels"]) == ["sample", "pieces", "groups"]


@pytest.mark.parametrize(("round_index", "group_share"), [(1, 0.47), (2, 0.53)], ids=["pieces", "groups"])
def test_retries_of_the_smaller_round_are_charged(start_cluster, round_index, group_share):
    cluster = start_cluster(worker_count=6, memory="32MiB")
    indexes = np.arange(400_000, dtype=np.uint32)
    accounts = np.where(np.random.default_rng(1).random(len(indexes)) < group_share, 7, indexes % 1000)
    labels = pa.array(f"{index:08}" * 32 for index in indexes.tolist())
    cluster.ingest_table("events", pa.table([accounts, indexes.astype(np.int64), labels], names=list(SCHEMA)), SCHEMA)
    gate = FailpointGate(cluster, "round.after_open")
    process = cluster.start_batch([LABEL_JOB])
    gate = wait_for_round(cluster, gate, round_index)
    cluster.set_failpoint("task.round.before_report", "error")
    gate.release_thread()
    (report,) = cluster.finish_batch(process, expected_status=4)["jobs"]
    assert list_round_names(report) == ["sample", "pieces", "groups"][: round_index + 1]
    assert "past the budget of rounds=3" in report["error"]
