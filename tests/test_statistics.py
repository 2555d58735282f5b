"""f2, distinct and heavy_hitters on real clusters. Miss rates are measured in tests/unit/jobs."""

import json
from collections import Counter
from ipaddress import IPv6Address

import numpy as np
import pytest
from support.cluster import get_comparable_results
from support.data import ALL_TYPES_SCHEMA, build_table, generate_flows, generate_table, load_nightly_jobs, set_signs

from bench.oracle import FLOW_SCHEMA

KINDS = ("f2", "distinct", "heavy_hitters")
SKETCHED_RECORD_COUNT = 200_000  # Above the size at which every key is netted.


def build_jobs(dataset, keys, weight=None, phi=0.01, **fields):
    """Return one job of each kind per key."""
    jobs = []
    for index, key in enumerate(keys):
        for kind in KINDS:
            job = {"name": f"{kind}-{index}-{fields.get('rounds', 3)}", "kind": kind, "dataset": dataset, "key": key}
            job |= {"phi": phi} if kind == "heavy_hitters" else {"epsilon": 0.1}
            job |= {"weight": weight} if weight and kind != "distinct" else {}
            jobs.append(job | fields)
    return jobs


@pytest.mark.parametrize("record_count", [3000, SKETCHED_RECORD_COUNT])
def test_every_column_type_is_a_key(cluster, record_count):
    dataset = f"types_{record_count}"
    cluster.ingest_table(dataset, generate_table(ALL_TYPES_SCHEMA, record_count), ALL_TYPES_SCHEMA)
    keys = [[name] for name in ALL_TYPES_SCHEMA]
    keys += [["ipv4/9"], ["ip/24/48"], ["ip/0/0", "u8"], ["u16", "ipv4/0", "text"], list(ALL_TYPES_SCHEMA)]
    cluster.run_checked_batch(build_jobs(dataset, keys, weight="u64"))


def test_results_do_not_depend_on_the_cluster_or_the_batch(cluster, start_cluster):
    flows = generate_flows(400_000)
    keys = [["src_addr/24/48"], ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]]
    jobs = build_jobs("flows", keys, "bytes") + build_jobs("flows", keys, where="protocol = 6", rounds=2)
    jobs += build_jobs("flows", keys, "packets", rounds=1)
    cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    report = cluster.run_checked_batch(jobs, seed=5)
    assert all(job["rounds"]["used"] <= job["rounds"]["planned"] <= job["rounds"]["budget"] for job in report["jobs"])
    results = get_comparable_results(report)
    assert {result["confidence"] for result in results.values()} == {1, 1 - 1e-6}

    other_cluster = start_cluster(worker_count=5, memory="32MiB", thread_count=2)
    for table in (flows[300_000:], flows[100_000:300_000], flows[:100_000]):
        other_cluster.ingest_table("flows", table, FLOW_SCHEMA)
    assert get_comparable_results(other_cluster.run_batch(jobs[::-1], seed=5)) == results
    assert get_comparable_results(other_cluster.run_batch(jobs[:1], seed=5)).items() <= results.items()
    assert get_comparable_results(other_cluster.run_batch(jobs, seed=6)) != results


def test_selective_filters_even_keys_and_few_keys(cluster):
    schema = {"even": "u64", "few": "string(12)", "percent": "u8", "weight": "u32"}
    random = np.random.default_rng(2)
    record_count = 2 * SKETCHED_RECORD_COUNT
    columns = {
        "even": random.integers(0, 2**64, record_count, np.uint64),
        "few": [f"name-{index:06}" for index in random.integers(0, 40, record_count)],
        "percent": random.integers(0, 100, record_count),
        "weight": random.integers(0, 2**32, record_count),
    }
    table = build_table(schema, columns)
    cluster.ingest_table("even", table, schema)
    cluster.ingest_table("even", set_signs(table[: record_count // 3], -1), schema)
    keys = [["even"], ["few"], ["even", "few"]]
    for filters in (["percent < 20"], ["percent = 1", "percent between 1 and 4", "percent > 200"], ["percent != 7"]):
        jobs = [
            job | {"name": f"{job['name']}-{index}"}
            for index, where in enumerate(filters)
            for job in build_jobs("even", keys, "weight", where=where)
        ]
        for job, report in zip(jobs, cluster.run_checked_batch(jobs)["jobs"], strict=True):
            assert (report["plan"] == "exact") == (job["key"] == ["few"])


def test_unmatched_retractions_hide_no_key(cluster):
    schema = {"key": "u32", "weight": "u64"}
    random = np.random.default_rng(1)
    keys = random.zipf(1.3, SKETCHED_RECORD_COUNT) % 2**31
    table = build_table(schema, {"key": keys, "weight": random.integers(0, 2**64, len(keys), np.uint64)})
    cluster.ingest_table("unmatched", table, schema)
    # These keys have no records, and retract 90% of the total weight.
    retractions = {"key": 2**31 + np.arange(90_000), "weight": np.full(90_000, 2**64 - 1, np.uint64)}
    cluster.ingest_table("unmatched", set_signs(build_table(schema, retractions), -1), schema)
    jobs = build_jobs("unmatched", [["key"]], "weight")
    jobs += build_jobs("unmatched", [["key"]], "weight", where=f"key >= {2**31}", rounds=2)
    jobs += build_jobs("unmatched", [["key"]], "weight", where="key = 0", rounds=1)
    report = cluster.run_checked_batch(jobs)
    assert [job["name"] for job in report["jobs"] if job["state"] != "succeeded"] == ["heavy_hitters-0-2"]
    assert int(report["jobs"][2]["result"]["total_weight"]) > 2**64


def test_negative_keys_are_reported_beside_the_result(cluster):
    schema = {"key": "u32"}
    table = build_table(schema, {"key": np.arange(100)})
    cluster.ingest_table("negative", table, schema)
    for batch_id, expected in (("correction", False), ("redelivered", True)):
        path = cluster.write_table(set_signs(table[:10], -1))
        cluster.ingest_files("negative", [path], "--batch-id", batch_id)
        for job in cluster.run_batch(build_jobs("negative", [["key"]]))["jobs"]:
            assert job["has_negative_keys"] is expected
            assert "has_negative_keys" not in job["result"]


@pytest.mark.parametrize("other_key_count", [0, 5000])
def test_confidence_is_not_overstated(cluster, other_key_count):
    # Under seed 0, the first halves of these addresses' hashes are equal.
    colliding_addresses = ["2a48:2cc5:5d4c:df12:99df:7cc4:fbfc:cb96", "4df9:bf3:8bd9:c679:4efc:d83a:8e63:f523"]
    addresses = colliding_addresses + [f"2001:db8::{index:x}" for index in range(other_key_count)]
    packed_addresses = [IPv6Address(address).packed for address in addresses]
    serials = range(SKETCHED_RECORD_COUNT)
    columns = {"address": [packed_addresses[serial % len(addresses)] for serial in serials], "serial": list(serials)}
    dataset, schema = f"collision_{other_key_count}", {"address": "ip", "serial": "u64"}
    cluster.ingest_table(dataset, build_table(schema, columns), schema)
    jobs = [
        {"name": "exact", "kind": "distinct", "dataset": dataset, "key": ["address"]},
        {"name": "sampled", "kind": "distinct", "dataset": dataset, "key": ["serial"], "epsilon": 0.2, "delta": 1e-18},
    ]
    exact, sampled = (job["result"] for job in cluster.run_batch(jobs, seed=0)["jobs"])
    assert (exact["estimate"], exact["confidence"]) == (len(addresses), 1)
    assert sampled["lower_bound"] < sampled["upper_bound"] and sampled["confidence"] < 1


def test_nightly_results_are_the_same_in_one_scan_and_in_many(start_cluster):
    jobs = [job for job in load_nightly_jobs() if job["kind"] in KINDS]
    large_cluster, small_cluster = (start_cluster(worker_count=2, memory=memory) for memory in ("512MiB", "32MiB"))
    flows = generate_flows(300_000)
    for cluster in (large_cluster, small_cluster):
        cluster.ingest_table("flows", flows, FLOW_SCHEMA)
    report = large_cluster.run_batch(jobs)
    assert {job["round_details"][0]["job_count"] for job in report["jobs"]} == {len(jobs)}
    assert get_comparable_results(small_cluster.run_batch(jobs)) == get_comparable_results(report)
    small_cluster.check_peak_memory(32 << 20)


@pytest.mark.parametrize("host_limit", [3, 256])
def test_keys_take_time_bins_and_lookups(cluster, tmp_path, host_limit):
    random = np.random.default_rng(3)
    subnets, hosts = random.zipf(1.5, SKETCHED_RECORD_COUNT) % 256, random.integers(0, 256, SKETCHED_RECORD_COUNT)
    times = random.integers(0, 3 * 3_600_000, SKETCHED_RECORD_COUNT)
    schema = {"time": "timestamp", "address": "ipv4", "host": "u8"}
    columns = {"time": times, "address": 10 << 24 | subnets << 8 | hosts, "host": hosts}
    dataset = f"terms_{host_limit}"
    cluster.ingest_table(dataset, build_table(schema, columns), schema)
    (tmp_path / "owners.csv").write_text("prefix,label\n10.0.0.0/22,block\n10.0.1.0/24,subnet\n")
    key = ["owner(address)", "time/1h"]
    jobs = build_jobs(dataset, [key, [*key, "address", "time/1s"]], where=f"host < {host_limit}")
    (tmp_path / "batch.json").write_text(json.dumps({"tables": {"owner": {"file": "owners.csv"}}, "jobs": jobs}))
    results = get_comparable_results(cluster.run_json("run", tmp_path / "batch.json"))

    records = [
        ("subnet" if subnet == 1 else "block" if subnet < 4 else "", time // 3_600_000, subnet, host, time // 1000)
        for subnet, host, time in zip(subnets.tolist(), hosts.tolist(), times.tolist(), strict=True)
        if host < host_limit
    ]
    key_counts = [Counter(record[:2] for record in records), Counter(records)]
    for index, counts in enumerate(key_counts):
        for kind, expected in (("distinct", len(counts)), ("f2", sum(count**2 for count in counts.values()))):
            result = results[f"{kind}-{index}-3"]
            assert int(result["lower_bound"]) <= expected <= int(result["upper_bound"])
    items = results["heavy_hitters-0-3"]["items"]
    assert {(item["key"][0], item["key"][1][:19]): int(item["weight"]) for item in items} == {
        (label, f"1970-01-01T{hour:02}:00:00"): count for (label, hour), count in key_counts[0].items()
    }


def test_an_invalid_or_refused_job_fails_alone(cluster):
    cluster.ingest_table("small", generate_flows(1000), FLOW_SCHEMA)
    cases = [
        ({"kind": "f2"}, "succeeded", ""),
        ({"kind": "f2", "key": ["src_addr/24"]}, "failed", 'field "key"'),
        ({"kind": "f2", "weight": "src_addr"}, "failed", 'field "weight"'),
        ({"kind": "distinct", "weight": "bytes"}, "failed", 'field "weight" is unknown'),
        ({"kind": "distinct", "epsilon": 1}, "failed", 'field "epsilon"'),
        ({"kind": "heavy_hitters"}, "failed", 'field "phi" is required'),
        ({"kind": "f2", "epsilon": 1e-9}, "refused", "limit of 0.0001"),
    ]
    jobs = [
        {"name": f"job-{index}", "dataset": "small", "key": ["protocol"]} | case[0] for index, case in enumerate(cases)
    ]
    for job, (_, state, message) in zip(cluster.run_batch(jobs, expected_status=3)["jobs"], cases, strict=True):
        assert job["state"] == state
        assert message in (job["error"] or "")
