"""Every components plan on a real cluster, against SciPy."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components
from support.cluster import get_comparable_results, wait_until
from support.data import build_table, generate_links, generate_table, load_nightly_jobs
from support.failpoint_gate import FailpointGate
from support.links import ingest_links

from bench.oracle import EDGE_SCHEMA

EXACT_PLANS = ["single", "forests", "two_level_forests", "contraction"]
PLANS = [*EXACT_PLANS, "sketches"]
COUNT_FIELDS = ["component_count", "device_count", "isolated_device_count"]


def build_job(dataset, name="job", **fields):
    return {"name": name, "kind": "components", "dataset": dataset} | fields


def build_links(*groups):
    """Return the events of (sources, destinations, sign) groups in random order, with IDs scattered over u64."""
    sources, destinations, signs = np.hstack([np.broadcast_arrays(*group) for group in groups])
    order = np.random.default_rng(1).permutation(len(signs))
    columns = [devices[order].astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) for devices in (sources, destinations)]
    return build_table(EDGE_SCHEMA, dict(zip(EDGE_SCHEMA, columns, strict=True)), signs[order])


def build_graph(name, device_count=1200):
    devices = np.arange(device_count)
    path = devices[:-1], devices[1:]
    if name in ("one_cycle", "two_cycles"):
        return build_links((devices, np.roll(devices, 1 if name == "one_cycle" else 2), 1))
    if name == "stars":
        return build_links((devices, devices % 3, 1), (device_count, [device_count], 1))
    if name == "retracted_bridges":
        first, second = np.triu_indices(100, 1)
        clusters = [(first + offset, second + offset, 1) for offset in range(0, device_count, 100)]
        return build_links(*clusters, (devices[100:], devices[:-100], 1), (devices[:-100], devices[100:], -1))
    if name == "flapping":
        # Every link is logged twice and flaps; two of every five lose both copies.
        is_removed = path[0] % 5 < 2
        flaps = [(*path, 1), (*path[::-1], -1)] * 40
        return build_links((*path, 1), (*path[::-1], 1), *flaps, *[(path[0][is_removed], path[1][is_removed], -1)] * 2)
    assert name == "unmatched_retractions"
    return build_links(
        (devices[::2], devices[1::2], 1), (devices[1:-1:2], devices[2::2], -1), ([1], [device_count], -1)
    )


def compute_membership(table):
    """Return the devices in ascending order, and the index of each one's smallest connected device."""
    endpoints = pa.concat_arrays([column.combine_chunks() for column in table.columns[:2]])
    devices = pc.unique(endpoints).sort()
    low, high = np.sort(pc.index_in(endpoints, devices).to_numpy().reshape(2, -1), axis=0)
    net_counts = coo_matrix((table["sign"].to_numpy().astype(np.int64), (low, high)), [len(devices)] * 2).tocsr()
    labels = connected_components(net_counts > 0, directed=False)[1]
    return devices, np.unique(labels, return_index=True)[1][labels]


def check_jobs(cluster, table, jobs):
    """Run unfiltered `jobs` on the dataset that holds `table`, check everything they return, and return the report."""
    output_directory = cluster.create_path()
    report = cluster.run_batch(jobs, output_directory)
    check_report(table, jobs, report, output_directory)
    return report


def check_report(table, jobs, report, output_directory):
    devices, labels = compute_membership(table)
    sizes = np.sort(np.bincount(labels))[::-1]
    counts = [int(count) for count in ((sizes > 1).sum(), sizes[sizes > 1].sum(), (sizes == 1).sum())]
    expected = dict(zip(COUNT_FIELDS, counts, strict=True)) | {
        "largest_component_sizes": sizes[sizes > 1][:10].tolist()
    }
    assert get_comparable_results(report) == {job["name"]: expected for job in jobs}
    for job in jobs:
        if job.get("membership"):
            exported = pq.read_table(output_directory / job["name"])
            assert exported.column_names == ["device", "component"]
            assert exported["device"].combine_chunks().equals(devices)
            assert exported["component"].combine_chunks().equals(devices.take(labels))


def check_every_plan(cluster, dataset, table, schema=EDGE_SCHEMA, plans=PLANS):
    cluster.ingest_table(dataset, table, schema)
    jobs = [
        build_job(dataset, f"{plan}-{membership}", plan=plan, membership=membership)
        for plan in plans
        for membership in (False, True)
    ]
    return {job["name"]: job for job in check_jobs(cluster, table, jobs)["jobs"]}


@pytest.fixture(scope="module")
def small_cluster(start_module_cluster):
    return start_module_cluster(worker_count=7, memory="32MiB", thread_count=2)


@pytest.fixture(params=["cluster", "small_cluster"])
def any_cluster(request):
    return request.getfixturevalue(request.param)


@pytest.mark.parametrize(
    "name", ["one_cycle", "two_cycles", "stars", "retracted_bridges", "flapping", "unmatched_retractions"]
)
def test_every_plan_agrees(any_cluster, name):
    jobs = check_every_plan(any_cluster, name, build_graph(name))
    sketch_round_count = 3 if name == "unmatched_retractions" else 1
    assert [jobs[f"{plan}-False"]["rounds"]["used"] for plan in PLANS] == [1, 2, 3, 3, sketch_round_count]


@pytest.mark.parametrize("name", ["two_cycles", "stars"])
def test_graph_larger_than_memory(small_cluster, name):
    check_every_plan(small_cluster, f"large_{name}", build_graph(name, 1_000_000), plans=EXACT_PLANS)


@pytest.mark.parametrize("column_type", ["u16", "i64", "ip", "string(40)", "string(1024)"])
def test_device_types(small_cluster, column_type):
    schema = {"a": column_type, "b": column_type}
    table = generate_table({"a": column_type}, 600, distinct_count=500, retracted_fraction=0)
    table = pa.table({"a": table["a"], "b": table["a"][::-1], "sign": table["sign"]}).slice(0, 350)
    check_every_plan(small_cluster, column_type.replace("(", "_").rstrip(")"), table, schema)


def test_wide_devices_larger_than_memory(small_cluster):
    graph = build_graph("two_cycles", 30_000)
    names = {"a": graph["src_device"], "b": graph["dst_device"]}
    table = pa.table({name: column.cast(pa.string()) for name, column in names.items()} | {"sign": graph["sign"]})
    jobs = check_every_plan(small_cluster, "large_wide", table, dict.fromkeys(names, "string(1024)"), EXACT_PLANS)
    assert jobs["forests-False"]["round_details"][-1]["bytes_spilled"] > 0


def test_a_spare_round_sorts_the_membership_on_several_workers(small_cluster):
    # The roots of these pairs exceed the table that labels them.
    devices = np.arange(900_000)
    table = build_links((devices[::2], devices[1::2], 1))
    small_cluster.ingest_table("pairs", table, EDGE_SCHEMA)
    jobs = [build_job("pairs", f"rounds-{rounds}", rounds=rounds, membership=True) for rounds in (3, 4)]
    short_job, long_job = check_jobs(small_cluster, table, jobs)["jobs"]
    assert short_job["result"]["part_count"] == 1 < long_job["result"]["part_count"]
    assert long_job["rounds"]["used"] == 4
    assert long_job["round_details"][-1]["busiest_worker_share"] < 0.6


def test_a_table_that_overflows_gives_the_same_result(start_cluster):
    cluster = start_cluster(worker_count=3, memory="32MiB")
    cluster.set_failpoint("components.underestimate", "enable")
    check_every_plan(cluster, "links", build_graph("stars", 200_000), plans=EXACT_PLANS)


def test_long_path_fits_three_rounds_and_uses_a_larger_budget(small_cluster):
    devices = np.arange(10_000_000)
    small_cluster.ingest_files(
        "path", [small_cluster.write_table(build_links((devices[:-1], devices[1:], 1)))], "--schema", "edge"
    )
    report = small_cluster.run_batch([build_job("path", f"rounds-{rounds}", rounds=rounds) for rounds in (3, 20)])
    for job in report["jobs"]:
        assert [job["result"][field] for field in COUNT_FIELDS] == [1, len(devices), 0]
    short_job, long_job = report["jobs"]
    assert short_job["rounds"]["used"] == 3 < long_job["rounds"]["used"] <= long_job["rounds"]["planned"]
    assert short_job["round_details"][-1]["bytes_spilled"] > 0 == long_job["round_details"][-1]["bytes_spilled"]
    small_cluster.check_peak_memory(32 << 20)


def test_sketches_send_less_than_forests_on_a_dense_graph(start_cluster):
    cluster = start_cluster()
    # A worker that lags by 3 s, as under a sanitizer, loses segments to a further task, which sends a further sketch.
    cluster.set_failpoint("scan.skip_rebalancing", "enable")
    table = build_links((*np.triu_indices(1500, 1), 1))
    cluster.ingest_table("dense", table, EDGE_SCHEMA)
    jobs = [build_job("dense", "sketches", plan="sketches", rounds=1), build_job("dense", "forests", plan="forests")]
    sketch_job, forest_job = check_jobs(cluster, table, jobs)["jobs"]
    assert sketch_job["rounds"]["used"] == 1
    assert 4 * sketch_job["round_details"][0]["bytes_sent"] < forest_job["round_details"][0]["bytes_sent"]


def test_failures_name_their_cause(cluster):
    cluster.ingest_table("negative", build_graph("unmatched_retractions"), EDGE_SCHEMA)
    expected_outcomes = [
        ({"plan": "sketches", "rounds": 1}, "failed", "negative net count"),
        ({"plan": "forests", "rounds": 1}, "refused", "planned_rounds=2"),
        ({"plan": "fastest"}, "failed", '"plan"'),
        ({"columns": ["src_device"]}, "failed", '"columns"'),
    ]
    jobs = [build_job("negative", f"job-{index}", **outcome[0]) for index, outcome in enumerate(expected_outcomes)]
    report = cluster.run_batch(jobs, expected_status=3)
    for job, (_, state, message) in zip(report["jobs"], expected_outcomes, strict=True):
        assert job["state"] == state and message in job["error"]


def test_default_columns_are_never_guessed(cluster):
    links = {"src_device": [1, 2, 5], "dst_device": [2, 1, 6]}
    datasets = {
        "named": {"epoch": [10, 11, 12]} | links,
        "pair": {"a": links["src_device"], "b": links["dst_device"]},
        "ports": {"local_device": [1, 2, 5], "local_port": [10, 11, 12], "remote_device": [2, 1, 6]},
    }
    for name, columns in datasets.items():
        schema = dict.fromkeys(columns, "u64")
        cluster.ingest_table(name, build_table(schema, columns), schema)
    jobs = [build_job(name, name) for name in datasets]
    jobs.append(build_job("ports", "explicit", columns=["local_device", "remote_device"]))
    named_job, pair_job, ports_job, explicit_job = cluster.run_batch(jobs, expected_status=1)["jobs"]
    assert ports_job["state"] == "failed" and '"columns"' in ports_job["error"]
    for job in (named_job, pair_job, explicit_job):
        assert [job["result"][field] for field in COUNT_FIELDS] == [2, 4, 0]


def test_min_record_count_applies_to_the_net_selected_events(cluster):
    table = build_graph("retracted_bridges")
    cluster.ingest_table("counted", table, EDGE_SCHEMA)
    count = pc.sum(table.filter(pc.field("src_device") < pc.field("dst_device"))["sign"]).as_py()
    jobs = [
        build_job("counted", f"{plan}-{minimum}", plan=plan, where="src_device < dst_device", min_record_count=minimum)
        for plan in PLANS
        for minimum in (count, count + 1)
    ]
    report = cluster.run_batch(jobs, expected_status=1)
    assert [job["state"] for job in report["jobs"]] == ["succeeded", "failed"] * len(PLANS)


def test_filtered_jobs_share_their_netting(any_cluster):
    any_cluster.ingest_table("links", generate_links(300_000), EDGE_SCHEMA)
    jobs = [job for job in load_nightly_jobs() if job["kind"] == "components"]
    jobs.append(build_job("links", "nothing", where="src_device < 0"))
    any_cluster.run_checked_batch(
        [job | {"name": f"{job['name']}-{plan}", "plan": plan} for plan in EXACT_PLANS for job in jobs]
    )


@pytest.mark.parametrize(
    ("file_name", "expected_counts"),
    [
        ("snap-as20000102.txt", [1, 6474, 0]),
        ("snap-ca-grqc.txt", [354, 5241, 1]),
        ("links-rocketfuel-1221.txt", [3, 108, 0]),
        ("links-sonic-lab.csv", [3, 12, 0]),
    ],
)
def test_sample_graphs(any_cluster, samples_directory, file_name, expected_counts):
    dataset = file_name.partition(".")[0]
    any_cluster.ingest_files(dataset, [samples_directory / file_name])
    for job in any_cluster.run_batch([build_job(dataset, plan, plan=plan) for plan in PLANS])["jobs"]:
        assert [job["result"][field] for field in COUNT_FIELDS] == expected_counts


def test_contraction_survives_a_crash_after_each_barrier(start_cluster):
    cluster = start_cluster(worker_count=6, memory="32MiB")
    table = build_graph("two_cycles", 1_500_000)
    cluster.ingest_table("links", table, EDGE_SCHEMA)
    cluster.wait_until_healthy()
    # A restart keeps finished outputs, so they are deleted.
    # Each kill then makes later tasks read some partitions from a first attempt and others from a second.
    output_directory = cluster.create_path()
    jobs = [build_job("links", rounds=12, membership=True)]
    failpoint = cluster.set_failpoint("round.after_open", "once sleep 50")
    process = cluster.start_batch(jobs, output_directory)
    for worker_id in cluster.list_process_ids("worker")[:4]:
        wait_until(lambda: not failpoint.exists() or process.poll() is not None, "a round opens")
        cluster.set_failpoint("round.after_open", "once sleep 50")
        cluster.kill_process(worker_id)
        shutil.rmtree(cluster.get_data_directory(worker_id) / "scratch")
        cluster.start_process(worker_id)
    report = cluster.finish_batch(process)
    check_report(table, jobs, report, output_directory)
    assert any(details["retry_bytes"] > 0 for details in report["jobs"][0]["round_details"])


def test_a_crash_before_the_last_merge_repeats_only_the_lost_tasks(start_cluster):
    cluster = start_cluster(worker_count=6, memory="32MiB")
    table = build_graph("two_cycles", 1_500_000)
    cluster.ingest_table("links", table, EDGE_SCHEMA)
    cluster.wait_until_healthy()
    jobs, output_directory = [build_job("links", plan="contraction")], cluster.create_path()
    gate = FailpointGate(cluster, "round.after_open")
    process = cluster.start_batch(jobs, output_directory)
    for _ in ("net", "contract"):
        gate.wait_for_thread()
        previous_gate, gate = gate, FailpointGate(cluster, "round.after_open")
        previous_gate.release_thread()
    gate.wait_for_thread()
    cluster.kill_process("worker-0")
    gate.release_thread()
    report = cluster.finish_batch(process)
    check_report(table, jobs, report, output_directory)
    net_round, contraction_round, _ = report["jobs"][0]["round_details"]
    assert contraction_round["retry_bytes"] > 0
    assert net_round["retry_bytes"] < net_round["bytes_sent"] / 2


def test_only_a_folding_keeps_cancelled_pairs(start_cluster):
    cluster = start_cluster(2)
    ingest_links(cluster, "links", [(0, 1, 2, 1), (0, 1, 2, -1), (0, 3, 4, 1), (1, 4, 5, 1)])
    job = {"name": "net", "kind": "sort", "dataset": "links", "key": ["time"], "net": True, "net_by": "columns"}
    assert cluster.run_batch([job])["jobs"][0]["result"]["record_count"] == 2
    manifest_path = cluster.write_json({"jobs": [job | {"keep_last_pair": True}]})
    (report,) = cluster.run_json("run", manifest_path, expected_status=None)["jobs"]
    assert report["is_invalid"] and "keep_last_pair" in report["error"]
