"""Sort jobs on real clusters. run_checked_batch compares every result and exported row with the oracle."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from support.cluster import get_comparable_results
from support.data import ALL_TYPES_SCHEMA, build_table, generate_flows, generate_table, load_nightly_jobs, set_signs

from bench.oracle import FLOW_SCHEMA, read_sorted_output

FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]
PAIR_SCHEMA = {"left": "u64", "right": "u64"}
WORKER_COUNT = 6


def build_sort(name, dataset, key, **fields):
    return {"name": name, "kind": "sort", "dataset": dataset, "key": key, **fields}


def get_shuffle_round(job_report):
    return next(item for item in job_report["round_details"] if item["is_full_shuffle"])


@pytest.fixture(scope="module")
def flows():
    return generate_flows(300_000)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, flows):
    cluster = start_module_cluster(WORKER_COUNT, "32MiB")
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    return cluster


@pytest.fixture(scope="module")
def threaded_cluster(start_module_cluster, flows):
    """Holds the flows in reverse order."""
    cluster = start_module_cluster(2, "256MiB", thread_count=3)
    cluster.ingest_table("flows", flows.take(np.arange(len(flows))[::-1]), FLOW_SCHEMA)
    return cluster


def test_nightly_sorts_take_two_rounds(cluster):
    report = cluster.run_checked_batch([job for job in load_nightly_jobs() if job["kind"] == "sort"])
    for job in report["jobs"]:
        assert job["rounds"] == {"budget": 3, "planned": 2, "used": 2, "full_shuffles": 1}


def test_every_column_type_is_a_key(cluster):
    cluster.ingest_table("types", generate_table(ALL_TYPES_SCHEMA, 20_000), ALL_TYPES_SCHEMA)
    # More sorts than one wave holds.
    jobs = [build_sort(name, "types", [name], rank_column=True) for name in ALL_TYPES_SCHEMA]
    jobs += [
        build_sort(f"net-{name}", "types", [name, "u8"], net=True) for name in ("f64", "text", "blob", "ip", "i32")
    ]
    cluster.run_checked_batch(jobs)


def test_ranks_continue_across_parts(cluster):
    cluster.run_checked_batch([
        build_sort("few-keys", "flows", ["protocol"], rank_column=True),
        build_sort("one-key", "flows", ["protocol"], rank_column=True, where="protocol = 6"),
        build_sort("net", "flows", FLOW_KEY, rank_column=True, net=True),
    ])  # fmt: skip


def test_column_list_selects_and_orders_the_output(cluster):
    report = cluster.run_checked_batch([
        build_sort("plain", "flows", ["dst_port"], columns=["bytes", "dst_port", "src_addr"]),
        build_sort("other-key", "flows", ["bytes"], columns=["bytes", "dst_port", "src_addr"]),
        build_sort("net", "flows", ["dst_port"], columns=["protocol", "dst_port"], net=True, rank_column=True),
    ])  # fmt: skip
    results = get_comparable_results(report)
    assert results["plain"] == results["other-key"]


def test_key_need_not_be_an_output_column(cluster, flows):
    output_directory = cluster.create_path()
    cluster.run_batch([build_sort("hidden", "flows", ["start_time"], columns=["bytes"])], output_directory)
    expected = flows.sort_by([(name, "ascending") for name in ("start_time", "bytes", "sign")])
    output = read_sorted_output(output_directory / "hidden")
    assert output.to_pydict() == expected.select(["bytes", "sign"]).to_pydict()


def test_small_results_have_one_part(cluster):
    cluster.ingest_table("single", build_table(PAIR_SCHEMA, {"left": [7], "right": [2**64 - 1]}), PAIR_SCHEMA)
    report = cluster.run_checked_batch([
        build_sort("empty", "flows", FLOW_KEY, where="protocol = 255", rank_column=True, net=True),
        build_sort("selective", "flows", FLOW_KEY, where="protocol = 47 and exporter_id < 50"),
        build_sort("single", "single", ["right"]),
    ])  # fmt: skip
    assert [job["result"]["part_count"] for job in report["jobs"]] == [1, 1, 1]


@pytest.mark.parametrize("is_net", [False, True])
@pytest.mark.parametrize("shape", ["hot_key", "filtered", "identical", "frequent_record"])
def test_no_worker_exceeds_its_share(cluster, flows, shape, is_net):
    dataset = "flows" if shape in ("hot_key", "filtered") else f"{shape}-{is_net}"
    if dataset != "flows":
        indexes = np.arange(100_000)
        indexes[: 100_000 if shape == "identical" else 30_000] = 0
        signs = np.where(is_net & (indexes == 0) & (np.arange(len(indexes)) % 5 == 0), -1, 1)
        cluster.ingest_table(dataset, set_signs(flows.take(indexes), signs), FLOW_SCHEMA)
    cluster.ignore_host_stalls()
    job = build_sort("balanced", dataset, FLOW_KEY, net=is_net, where="dst_port = 80" if shape == "filtered" else None)
    output_directory = cluster.create_path()
    report = cluster.run_checked_batch([job], output_directory=output_directory)["jobs"][0]
    shuffle = get_shuffle_round(report)
    assert shuffle["task_count"] == 2 * WORKER_COUNT
    # Copies of one record take almost no bytes, so only their number can be balanced with other records.
    if shape != "frequent_record":
        assert shuffle["busiest_worker_share"] <= 1.5 / WORKER_COUNT, shuffle["worker_bytes"]
    row_counts = [pq.read_metadata(path).num_rows for path in (output_directory / "balanced").glob("*.parquet")]
    assert max(row_counts) <= 1.5 * np.mean(row_counts)


def test_unmatched_retractions_follow_the_policy(cluster):
    # Record (5, 5) is frequent enough for several parts to share its 20,000 unmatched retractions.
    values = np.concatenate([np.arange(10, 20_010), [1, 1, 12, 12, 12, 30_000], np.full(40_000, 5)])
    signs = np.concatenate([np.ones(20_000), np.full(6, -1), np.ones(10_000), np.full(30_000, -1)])
    cluster.ingest_table("unmatched", build_table(PAIR_SCHEMA, {"left": values, "right": values}, signs), PAIR_SCHEMA)
    policies = ("fail", "drop", "keep")
    jobs = [build_sort(policy, "unmatched", ["right"], net=True, on_unmatched=policy) for policy in policies]
    failed, dropped, kept = cluster.run_checked_batch(jobs)["jobs"]
    assert failed["state"] == "failed"
    assert "unmatched_count=20005" in failed["error"]
    assert '{"left":12,"right":12}' in failed["error"]
    for job in (dropped, kept):
        assert job["result"]["unmatched_count"] == 20_005
        assert job["result"]["unmatched_examples"] == [{"left": value, "right": value} for value in (1, 5, 12)]


def test_widest_records_fit_the_smallest_cap(cluster):
    schema = {f"blob{index}": "bytes(1016)" for index in range(4)} | {"number": "u32"}
    random = np.random.default_rng(1)
    # The first column's values share 1,000 bytes, which the bounds cannot remove because of one outlier.
    prefixed_values = [b"\xff" * 1016] + [bytes(1000) + random.bytes(16) for _ in range(11_999)]
    columns = {name: [random.bytes(1016) for _ in range(12_000)] for name in list(schema)[1:4]}
    columns |= {"blob0": prefixed_values, "number": np.arange(12_000) % 3}
    cluster.ingest_table("wide", build_table(schema, columns), schema)
    cluster.run_checked_batch([
        build_sort("prefix", "wide", ["blob0"], rank_column=True),
        build_sort("net", "wide", ["number"], net=True, where="number > 0"),
    ])  # fmt: skip
    cluster.check_peak_memory(32 << 20)


def test_one_round_is_refused(cluster):
    report = cluster.run_batch([build_sort("one-round", "flows", FLOW_KEY, rounds=1)], expected_status=3)["jobs"][0]
    assert (report["state"], report["rounds"]["used"]) == ("refused", 0)
    assert "planned_rounds=2" in report["error"]


def test_invalid_fields_fail_alone(cluster):
    cases = [
        ({"key": []}, '"key"'),
        ({"key": ["src_addr/24/48"]}, '"key"'),
        ({"key": ["bytes", "bytes"]}, "listed twice"),
        ({"columns": ["absent"]}, '"columns"'),
        ({"net": "yes"}, '"net"'),
        ({"on_unmatched": "drop"}, 'requires "net"'),
        ({"net": True, "on_unmatched": "ignore"}, "fail, drop, keep"),
        ({"reversed": True}, '"reversed" is unknown'),
        ({"descending": True}, '"descending" requires "limit"'),
    ]
    jobs = [build_sort(f"invalid-{index}", "flows", ["bytes"]) | fields for index, (fields, _) in enumerate(cases)]
    jobs.append(build_sort("valid", "flows", ["bytes"]))
    *invalid_reports, valid_report = cluster.run_batch(jobs, expected_status=1)["jobs"]
    assert valid_report["state"] == "succeeded"
    for report, (_, expected_text) in zip(invalid_reports, cases, strict=True):
        assert expected_text in report["error"]


def test_output_is_independent_of_cluster_and_ingest_order(cluster, threaded_cluster):
    jobs = [build_sort("plain", "flows", FLOW_KEY), build_sort("net", "flows", ["bytes"], net=True, rank_column=True)]
    results, outputs = [], []
    for each_cluster in (cluster, threaded_cluster):
        output_directory = each_cluster.create_path()
        results.append(get_comparable_results(each_cluster.run_batch(jobs, output_directory)))
        outputs.append([read_sorted_output(output_directory / job["name"]) for job in jobs])
    assert results[0] == results[1]
    assert outputs[0] == outputs[1]


@pytest.mark.parametrize(
    ("failpoint", "expected_text"),
    [("bug.mix_splitters", "starts below"), ("bug.drop_partial", "checksum"), ("bug.duplicate_partial", "checksum")],
)
def test_verification_rejects_planted_bugs(threaded_cluster, request, failpoint, expected_text):
    request.addfinalizer(threaded_cluster.clear_failpoints)
    threaded_cluster.set_failpoint(failpoint, "enable", "worker-1")
    output_directory = threaded_cluster.create_path()
    job = build_sort("wrong", "flows", FLOW_KEY)
    report = threaded_cluster.run_batch([job], output_directory, expected_status=1)["jobs"][0]
    assert report["state"] == "failed"
    assert expected_text in report["error"]
    assert not (output_directory / "wrong/_manifest.json").exists()


def test_parts_and_ranges_larger_than_memory_spill(threaded_cluster, request):
    request.addfinalizer(threaded_cluster.clear_failpoints)
    threaded_cluster.set_failpoint("sort.force_spill", "enable")
    jobs = [build_sort("plain", "flows", FLOW_KEY), build_sort("net", "flows", ["bytes"], net=True, rank_column=True)]
    for report in threaded_cluster.run_checked_batch(jobs)["jobs"]:
        shuffle = get_shuffle_round(report)
        assert shuffle["bytes_spilled"] > shuffle["bytes_sent"]


@pytest.mark.parametrize("failpoints", [["sort.force_threads"], ["sort.force_threads", "sort.force_refinement"]])
def test_threads_sort_one_part_together(threaded_cluster, request, failpoints):
    request.addfinalizer(threaded_cluster.clear_failpoints)
    for failpoint in failpoints:
        threaded_cluster.set_failpoint(failpoint, "enable")
    jobs = [
        build_sort("plain", "flows", FLOW_KEY, rank_column=True),
        build_sort("tcp", "flows", FLOW_KEY, where="protocol = 6"),
        build_sort("net", "flows", ["protocol"], net=True, rank_column=True),
        build_sort("empty", "flows", ["bytes"], where="protocol = 255"),
    ]
    for report in threaded_cluster.run_checked_batch(jobs)["jobs"]:
        assert get_shuffle_round(report)["bytes_spilled"] == 0


@pytest.fixture(scope="module")
def flow_copies(threaded_cluster):
    """The names of datasets with equal records. Each has other segment IDs, and so other samples and splitters."""
    path = threaded_cluster.write_table(threaded_cluster.tables["flows"])
    names = [f"flows_{index}" for index in range(5)]
    for name in names:
        threaded_cluster.ingest_files(name, [path], "--schema", threaded_cluster.write_schema(FLOW_SCHEMA))
    return names


@pytest.mark.parametrize("fields", [{}, {"net": True}, {"columns": ["bytes", "dst_addr"]}])
def test_sorts_with_one_order_share_a_shuffle(threaded_cluster, flow_copies, fields):
    filters = ["protocol = 6", "protocol = 6", "dst_port != 443", "packets > 1 or protocol = 17", "protocol = 255"]
    jobs = [
        build_sort(f"sort-{index}", "flows", ["dst_addr"], where=where, rank_column=index % 2 == 1, **fields)
        for index, where in enumerate(filters)
    ]
    report = threaded_cluster.run_checked_batch(jobs)
    unfiltered_jobs = [build_sort("all", "flows", ["dst_addr"], **fields)]

    def sum_shuffled_bytes(sorts, checked_report):
        """Add up all copies, since the splitters change one shuffle's compressed size by up to 4%."""
        reports = [checked_report]
        for name in flow_copies:
            copied_sorts = [sort | {"dataset": name} for sort in sorts]
            reports.append(threaded_cluster.run_batch(copied_sorts, threaded_cluster.directory / "copies"))
        return sum(get_shuffle_round(job)["bytes_sent"] for entry in reports for job in entry["jobs"])

    shuffled_bytes = sum_shuffled_bytes(jobs, report)
    unfiltered_bytes = sum_shuffled_bytes(unfiltered_jobs, threaded_cluster.run_checked_batch(unfiltered_jobs))
    # Alone, the sorts would send 3 times as much. With a column list, the filters' columns travel too.
    assert shuffled_bytes < (1.4 if "columns" in fields else 1.05) * unfiltered_bytes
    assert [job["rounds"]["used"] for job in report["jobs"]] == [2] * len(jobs)
    assert report["jobs"][-1]["result"]["part_count"] == 1
    assert get_comparable_results(threaded_cluster.run_batch(jobs)) == get_comparable_results(report)


def test_key_windows_are_one_round(cluster, flows, request):
    # The copies of the frequent record span several windows.
    indexes = np.where(np.arange(150_000) % 3 == 0, 0, np.arange(150_000))
    signs = np.where(np.arange(150_000) % 15 == 0, -1, 1)
    cluster.ingest_table("windows", set_signs(flows.take(indexes), signs), FLOW_SCHEMA)
    jobs = [
        build_sort("plain", "flows", ["protocol"], rank_column=True),
        build_sort("tcp", "flows", ["protocol"], where="protocol = 6"),
        build_sort("frequent", "windows", FLOW_KEY),
        build_sort("frequent-net", "windows", FLOW_KEY, net=True, rank_column=True),
    ]
    unlimited_reports = cluster.run_batch(jobs, cluster.create_path())["jobs"]
    request.addfinalizer(cluster.clear_failpoints)
    cluster.set_failpoint("sort.limit_scratch", "enable")
    reports = cluster.run_checked_batch([job | {"rounds": 2} for job in jobs])["jobs"]
    for report, unlimited in zip(reports, unlimited_reports, strict=True):
        assert unlimited["window_count"] == 1 and 4 < report["window_count"] <= 16
        assert report["rounds"] == {"budget": 2, "planned": 2, "used": 2, "full_shuffles": 1}
    assert get_shuffle_round(reports[2])["bytes_sent"] < 1.1 * get_shuffle_round(unlimited_reports[2])["bytes_sent"]


def test_net_by_columns_ignores_the_other_columns(cluster):
    table = build_table(PAIR_SCHEMA, {"left": [1, 1, 1, 2, 2, 3], "right": range(6)}, [1, 1, -1, 1, -1, -1])
    cluster.ingest_table("events", table, PAIR_SCHEMA)
    job = build_sort("state", "events", ["left"], columns=["left"], net=True, net_by="columns", on_unmatched="keep")
    output_directory = cluster.create_path()
    jobs = [job, job | {"name": "invalid", "key": ["right"]}]
    report, invalid_report = cluster.run_batch(jobs, output_directory, expected_status=1)["jobs"]
    assert read_sorted_output(output_directory / "state").to_pydict() == {"left": [1, 3], "sign": [1, -1]}
    assert (report["result"]["record_count"], report["result"]["retraction_count"]) == (2, 1)
    assert '"net_by"' in invalid_report["error"]


def test_partition_terms_change_no_result_and_their_values_are_limited(cluster):
    limit = 100_000
    cluster.ingest_table(
        "keys", build_table(PAIR_SCHEMA, dict.fromkeys(PAIR_SCHEMA, np.arange(3 * limit + 1) // 3)), PAIR_SCHEMA
    )
    plain = build_sort("plain", "flows", ["start_time"], net=True, where="packets > 1")
    at_limit = build_sort("at-limit", "keys", ["right"], partition_by=["left"], where=f"left < {limit}")
    jobs = [
        plain,
        plain | {"name": "partitioned", "partition_by": ["protocol", "src_addr/8/16", "start_time/6h"]},
        at_limit,
        at_limit | {"name": "above-limit", "where": None},
        at_limit | {"name": "ranked", "rank_column": True},
    ]
    report = cluster.run_batch(jobs, expected_status=1)
    results = get_comparable_results(report)
    assert results["partitioned"] == results["plain"] and results["at-limit"]["record_count"] == 3 * limit
    assert "100001 directories" in report["jobs"][3]["error"]
    assert '"rank_column"' in report["jobs"][4]["error"]
