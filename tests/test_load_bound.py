"""In one round of a job, a worker receives at most its memory cap or twice the mean."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.disks import mount_small_disks
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug

CAP_BYTES = 32 << 20


def generate_bytes(row_count, width, seed=1):
    """Return distinct, incompressible values, so that few rows exceed CAP_BYTES."""
    buffer = pa.py_buffer(np.random.default_rng(seed).bytes(row_count * width))
    return pa.Array.from_buffers(pa.binary(width), row_count, [None, buffer])


def ingest_columns(cluster, schema, *columns):
    path = cluster.write_table(pa.table(list(columns), names=list(schema)))
    cluster.ingest_files("records", [path], "--schema", cluster.write_schema(schema), "--replicas", "2")
    path.unlink()


def make_job(kind, name="job", **fields):
    return {"name": name, "kind": kind, "dataset": "records"} | fields


def get_round(report, round_name):
    (details,) = (details for details in report["round_details"] if details["name"] == round_name)
    return details


def get_busiest_round(report):
    return max(report["round_details"], key=lambda details: details["busiest_worker_bytes"])


def check_load_bound(details, worker_count):
    assert 0 < details["busiest_worker_bytes"] <= max(CAP_BYTES, 2 * details["bytes_sent"] / worker_count)


def test_routed_percentiles_beside_selective_jobs(start_cluster):
    cluster = start_cluster(worker_count=8, memory="32MiB")
    values = np.random.default_rng(1).integers(0, 2**64, 5_000_001, np.uint64)
    ingest_columns(cluster, {"value": "u64"}, values)
    job = make_job("percentiles", column="value", percentiles=[50], rounds=2)
    jobs = [job | {"name": f"few-{index}", "where": f"value & 0xffff = {index}"} for index in range(7)]
    reports = cluster.run_batch([*jobs, job])["jobs"]
    selections = [values[values & 0xFFFF == index] for index in range(7)]
    for report, selected in zip(reports, [*selections, values], strict=True):
        assert report["result"]["count"] == len(selected)
        assert int(report["result"]["values"][0]) == int(np.sort(selected)[(len(selected) - 1) // 2])
    # The report divides a shared round's bytes evenly among its jobs. The selective jobs send 0.01% of them.
    shares = [get_round(report, "histogram")["worker_bytes"] for report in reports]
    worker_bytes = [sum(sizes) for sizes in itertools.zip_longest(*shares, fillvalue=0)]
    check_load_bound({"busiest_worker_bytes": max(worker_bytes), "bytes_sent": sum(worker_bytes)}, 8)


def test_components_netting_on_five_workers(start_cluster):
    cluster = start_cluster(worker_count=5, memory="32MiB")
    link_count = 1_250_000  # All disjoint.
    devices = [generate_bytes(link_count, 32, seed) for seed in (1, 2)]
    ingest_columns(cluster, {"src_device": "bytes(32)", "dst_device": "bytes(32)"}, *devices)
    (report,) = cluster.run_batch([make_job("components")])["jobs"]
    assert report["result"]["component_count"] == link_count
    assert report["result"]["device_count"] == 2 * link_count
    check_load_bound(get_round(report, "net"), 5)


def run_long_path(cluster, output_directory=None):
    path = generate_bytes(1_000_000, 32)
    ingest_columns(cluster, {"src_device": "bytes(32)", "dst_device": "bytes(32)"}, path[:-1], path[1:])
    (report,) = cluster.run_batch([make_job("components")], output_directory)["jobs"]
    assert (report["result"]["component_count"], report["result"]["device_count"]) == (1, len(path))
    return get_round(report, "merge")


def test_last_components_merge_keeps_the_memory_cap(start_cluster):
    cluster = start_cluster(worker_count=6, memory="32MiB")
    assert run_long_path(cluster)["busiest_worker_bytes"] > CAP_BYTES
    cluster.check_peak_memory(CAP_BYTES)


def test_grouped_jobs_with_two_rounds(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=6, memory="32MiB")
    row_count = 700_000
    schema = {"account": "u32", "item": "bytes(64)"}
    ingest_columns(cluster, schema, np.full(row_count, 7, np.uint32), generate_bytes(row_count, 64))
    for fields, expected_fields in [
        ({"group_by": ["account"], "distinct": ["item"]}, {"record_count": 1}),
        ({"group_by": ["account", "item"]}, {"record_count": row_count}),
        ({"distinct": ["item"]}, {"rows": [{"count": row_count, "distinct_count": row_count}]}),
    ]:
        (report,) = cluster.run_batch([make_job("totals", rounds=2, **fields)])["jobs"]
        assert report["result"].items() >= expected_fields.items()
        check_load_bound(get_round(report, "groups"), 6)
        if "distinct" in fields:
            check_load_bound(get_round(report, "distinct"), 6)
    cluster.check_peak_memory(CAP_BYTES)


def run_dominant_percentiles_group(cluster, output_directory, round_budget=3):
    values = np.random.default_rng(1).integers(0, 2**64, 5_500_001, np.uint64)
    ingest_columns(cluster, {"account": "u32", "value": "u64"}, np.full(len(values), 7, np.uint32), values)
    job = make_job("percentiles", group_by=["account"], column="value", percentiles=[50], rounds=round_budget)
    (report,) = cluster.run_batch([job], output_directory)["jobs"]
    expected = {"account": 7, "count": len(values), "p50": int(np.sort(values)[len(values) // 2])}
    assert pq.read_table(output_directory / "job").to_pylist() == [expected]
    return get_busiest_round(report)


def run_dominant_limit_per_value(cluster, output_directory, other_account_count=50_000, empty_job_count=0):
    """Account 0 has 700,000 groups, and each other account has one."""
    items = generate_bytes(700_000 + other_account_count, 64)
    accounts = np.concatenate([np.zeros(700_000), np.arange(1, other_account_count + 1)]).astype(np.uint32)
    schema = {"account": "u32", "item": "bytes(64)", "peer": "u32"}
    indexes = np.append(np.arange(len(items)), 0)  # The first item has two peers.
    ingest_columns(cluster, schema, accounts[indexes], items.take(indexes), np.arange(len(indexes), dtype=np.uint32))
    limit = {"order_by": "distinct_count", "limit": 10, "limit_per": ["account"]}
    job = make_job("totals", group_by=["account", "item"], distinct=["peer"], **limit)
    # These select no record, but the planner gives each a share of the disks.
    empty_jobs = [job | {"name": f"empty-{index}", "where": "account = 999999"} for index in range(empty_job_count)]
    report = cluster.run_batch([job, *empty_jobs], output_directory)["jobs"][0]
    expected_items = [items[0].as_py()] + sorted(items[1:700_000].to_pylist())[:9] + items[700_000:].to_pylist()
    assert pq.read_table(output_directory / "job")["item"].to_pylist() == expected_items
    return get_busiest_round(report)


def run_large_limit(cluster, output_directory, round_budget=2):
    schema = {"id": "u32"} | {f"key_{index}": "bytes(64)" for index in range(4)}
    row_count = 600_000
    keys = [generate_bytes(row_count, 64, seed) for seed in range(4)]
    ids = np.concatenate([np.arange(row_count), np.arange(100_000, row_count, 100)]).astype(np.uint32)
    ingest_columns(cluster, schema, ids, *(key.take(ids) for key in keys))
    expected_rows = [(index, 2) for index in range(100_000, row_count, 100)] + [(index, 1) for index in range(5000)]
    job = make_job("totals", group_by=list(schema), order_by="count", limit=10_000, rounds=round_budget)
    (report,) = cluster.run_batch([job], output_directory)["jobs"]
    assert [(row["id"], row["count"]) for row in report["result"]["rows"]] == expected_rows
    return get_busiest_round(report)


def run_dominant_device(cluster, output_directory):
    leaves = generate_bytes(1_500_000, 64)
    hub = pa.repeat(generate_bytes(1, 64, seed=2)[0], len(leaves))
    ingest_columns(cluster, {"src_device": "bytes(64)", "dst_device": "bytes(64)"}, hub, leaves)
    (report,) = cluster.run_batch([make_job("components")], output_directory)["jobs"]
    assert (report["result"]["component_count"], report["result"]["device_count"]) == (1, len(leaves) + 1)
    return get_busiest_round(report)


def test_large_limit_with_a_spare_round(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=16, memory="32MiB")
    check_load_bound(run_large_limit(cluster, tmp_path / "output", round_budget=3), 16)
    cluster.check_peak_memory(CAP_BYTES)


def test_dominant_limit_per_value_among_few(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=4, memory="32MiB")
    check_load_bound(run_dominant_limit_per_value(cluster, tmp_path / "output", other_account_count=100), 4)
    cluster.check_peak_memory(CAP_BYTES)


@pytest.mark.parametrize(
    ("run_job", "worker_count"),
    [(run_dominant_limit_per_value, 4), (run_large_limit, 16), (run_dominant_device, 8)],
    ids=["dominant_limit_per_value", "large_limit", "dominant_device"],
)
def test_skewed_round(start_cluster, tmp_path, run_job, worker_count):
    cluster = start_cluster(worker_count=worker_count, memory="32MiB")
    check_load_bound(run_job(cluster, tmp_path / "output"), worker_count)
    cluster.check_peak_memory(CAP_BYTES)


@pytest.mark.parametrize("stage_index", range(4), ids=["distinct", "sample", "top", "groups"])
def test_a_successor_resumes_the_plan_that_samples_in_its_first_round(start_cluster, tmp_path, stage_index):
    cluster = start_cluster(worker_count=4, memory="32MiB", coordinator_count=3)
    gate = FailpointGate(cluster, "round.after_open")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_dominant_limit_per_value, cluster, tmp_path / "output")
        gate.wait_for_thread()
        for _ in range(stage_index):
            previous_gate, gate = gate, FailpointGate(cluster, "round.after_open")
            previous_gate.release_thread()
            gate.wait_for_thread()
        cluster.kill_process(cluster.wait_for_leader())
        gate.release_thread()
        assert future.result()["name"] != "groups"


def test_hashed_links_are_netted_in_both_directions(start_cluster):
    cluster = start_cluster(worker_count=8, memory="32MiB")
    leaves = generate_bytes(1_000_000, 64)
    hub = pa.repeat(generate_bytes(1, 64, seed=2)[0], len(leaves))
    schema = {"src_device": "bytes(64)", "dst_device": "bytes(64)"}
    ingest_columns(cluster, schema, hub, leaves)
    retractions = pa.table([leaves[:1000], hub[:1000]], names=list(schema))
    cluster.ingest_files("records", [cluster.write_table(retractions)], "--retract")
    (report,) = cluster.run_batch([make_job("components")])["jobs"]
    assert report["result"]["isolated_device_count"] == 1000
    assert report["result"]["largest_component_sizes"][0] == len(leaves) + 1 - 1000


def test_large_limit_is_exact_if_the_leading_rows_lack_some_of_it(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=16, memory="32MiB")
    cluster.set_failpoint("grouping.underestimate", "enable")
    assert run_large_limit(cluster, tmp_path / "output")["busiest_worker_bytes"] > CAP_BYTES
    cluster.check_peak_memory(CAP_BYTES)


def test_dominant_percentiles_group(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=4, memory="32MiB")
    check_load_bound(run_dominant_percentiles_group(cluster, tmp_path / "output"), 4)
    cluster.check_peak_memory(CAP_BYTES)


def run_repeated_hub_links(cluster, output_directory, plan="forests", other_link_count=0):
    """The graph fits one worker, but its events exceed the scan's cache and the cap."""
    leaves = generate_bytes(100_000, 64)
    events = pa.concat_arrays([leaves] * 30)
    hub = pa.repeat(generate_bytes(1, 64, seed=2)[0], len(events))
    sources, targets = map(leaves.take, np.random.default_rng(1).integers(0, len(leaves), (2, other_link_count)))
    columns = pa.concat_arrays([hub, sources]), pa.concat_arrays([events, targets])
    ingest_columns(cluster, {"src_device": "bytes(64)", "dst_device": "bytes(64)"}, *columns)
    (report,) = cluster.run_batch([make_job("components", plan=plan)], output_directory)["jobs"]
    assert (report["result"]["component_count"], report["result"]["device_count"]) == (1, len(leaves) + 1)
    return get_busiest_round(report)


def test_dominant_device_in_the_forests_plan(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=8, memory="32MiB")
    check_load_bound(run_repeated_hub_links(cluster, tmp_path / "output"), 8)
    cluster.check_peak_memory(CAP_BYTES)


def run_repeated_percentile_values(cluster, output_directory):
    """Account 0 has most of the records, but few of the sample's distinct values."""
    random = np.random.default_rng(1)
    groups = [np.tile(random.integers(0, 2**64, 70_000, np.uint64), 300)]
    groups += [random.integers(0, 2**64, 30_000, np.uint64) for _ in range(500)]
    accounts = np.repeat(np.arange(len(groups), dtype=np.uint32), list(map(len, groups)))
    ingest_columns(cluster, {"account": "u32", "value": "u64"}, accounts, np.concatenate(groups))
    job = make_job("percentiles", group_by=["account"], column="value", percentiles=[100])
    (report,) = cluster.run_batch([job], output_directory)["jobs"]
    assert pq.read_table(output_directory / "job")["p100"].to_pylist() == [int(values.max()) for values in groups]
    return get_busiest_round(report)


def run_large_limit_per_value(cluster, output_directory):
    schema = {"account": "u32", "id": "u32"} | {f"key_{index}": "bytes(64)" for index in range(4)}
    ids = np.arange(600_000, dtype=np.uint32)
    ingest_columns(cluster, schema, ids * 0, ids, *(generate_bytes(len(ids), 64, seed) for seed in range(4)))
    job = make_job("totals", group_by=list(schema), order_by="count", limit=10_000, limit_per=["account"])
    (report,) = cluster.run_batch([job], output_directory)["jobs"]
    assert pq.read_table(output_directory / "job")["id"].to_pylist() == list(range(10_000))
    return get_busiest_round(report)


def run_dominant_limit_per_value_on_small_disks(cluster, output_directory):
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "300m")
    return run_dominant_limit_per_value(cluster, output_directory, empty_job_count=6)


@mark_open_bug("the plan sends most of a round to few tasks")
@pytest.mark.parametrize(
    ("run_job", "worker_count"),
    [
        pytest.param(partial(run_dominant_percentiles_group, round_budget=2), 4, id="percentiles_in_two_rounds"),
        pytest.param(run_repeated_percentile_values, 4, id="repeated_percentile_values"),
        pytest.param(run_large_limit_per_value, 16, id="large_limit_per_value"),
        pytest.param(run_dominant_limit_per_value_on_small_disks, 4, id="limit_per_on_small_disks"),
        pytest.param(partial(run_repeated_hub_links, plan="two_level_forests"), 10, id="two_level_forests"),
        pytest.param(partial(run_repeated_hub_links, other_link_count=200_000), 8, id="hub_in_a_dense_graph"),
        pytest.param(run_long_path, 6, id="last_components_merge"),
    ],
)
def test_documented_exception(start_cluster, tmp_path, run_job, worker_count):
    cluster = start_cluster(worker_count=worker_count, memory="32MiB")
    details = run_job(cluster, tmp_path / "output")
    cluster.check_peak_memory(CAP_BYTES)
    assert details["busiest_worker_bytes"] > 0
    with raise_as_bug():
        check_load_bound(details, worker_count)


def test_jobs_that_share_small_disks_plan_no_third_shuffle(start_cluster):
    cluster = start_cluster(worker_count=4, memory="32MiB")
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "210m")
    items = generate_bytes(700_000, 64)
    numbers = np.arange(len(items), dtype="u4")
    schema = {"account": "u32", "item": "bytes(64)", "peer": "u32"}
    ingest_columns(cluster, schema, numbers % 100_000, items, numbers % 1000)
    cluster.wait_until_healthy()
    job = make_job("totals", group_by=["account", "item"], distinct=["peer"], order_by="distinct_count")
    jobs = [job | {"name": f"job-{limit}", "limit": limit, "limit_per": ["account"]} for limit in range(10, 15)]

    def list_plans(selected_jobs):
        return [job["plan"] for job in cluster.run_json("plan", cluster.write_json({"jobs": selected_jobs}))["jobs"]]

    small_job = make_job("totals", group_by=["peer", "account"], order_by="count", limit=1, limit_per=["peer"])
    small_jobs = [small_job | {"name": f"small-{index}"} for index in range(10)]
    assert list_plans(jobs[:1] + small_jobs)[0] == "distinct, top, groups"
    assert list_plans(jobs) == ["sample, distinct, groups"] * len(jobs)
