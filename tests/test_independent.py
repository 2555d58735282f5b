"""Checks through the public commands, with the client, model and data of tests/independent/."""

import itertools
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest
from independent import generator, grouping, model
from independent.driver import PROGRAM, build_target_prefix, open_cluster, wait_until
from independent.history import EXIT_STATUSES
from independent.machines import open_deployment
from support.cluster import is_sanitized_build

SEEDS = range(*map(int, os.environ.get("TERCET_INDEPENDENT_SEEDS", "0:1").split(":")))
UNSHARE = ["unshare", "--map-root-user", "--net"]
# The arguments of generate_records. Above 131,072 records, statistics and percentiles use their multi-round plans.
DATASET_SHAPES = [(0, 0, True), (1, 0, True), (1, 1, False), (40, 0.5, True), (300, 0.7, False), (3000, 0.2, True)]
DATASET_SHAPES += [(3000, 0, True, True), (9000, 0.3, False, True)]
LARGE_DATASET_SHAPE = (135_000, 0.3, False)
NARROW_DATASET_SHAPE = (135_000, 0.05, True, True)


def get_outcome(report):
    return report["state"], report.get("result", {}) | {"part_count": 0}


def mix_vector_targets(driver):
    for index, worker_id in enumerate(driver.list_ids("worker")):
        driver.require_success("cluster", "stop", worker_id)
        driver.require_success("cluster", "start", worker_id, prefix=build_target_prefix(index))
    driver.wait_until_healthy()
    assert "vector_target=SSE4" in (driver.cluster_directory / "logs/worker-2.log").read_text()


def run_on_cluster(directory, options, datasets, manifest, batch_count):
    with open_cluster(directory, *options) as driver:
        if len(driver.list_ids("worker")) > 2:
            mix_vector_targets(driver)
        schema_path = driver.write_schema(generator.SCHEMA)
        for name, records in datasets.items():
            for index in range(batch_count):
                path = model.write_records(
                    driver.create_path(".parquet"), generator.SCHEMA, records[index::batch_count]
                )
                driver.require_success("ingest", name, path, "--schema", schema_path, prefix=build_target_prefix(index))
        status, report, _ = driver.run_json("run", driver.write_json(manifest), "--output", directory / "output")
        # A job that is alone in its batch can take another plan.
        for job, expected in list(zip(manifest["jobs"], report["jobs"], strict=True))[-28:]:
            actual = driver.run_json("run", driver.write_json(manifest | {"jobs": [job]}))[1]["jobs"][0]
            assert get_outcome(actual) == get_outcome(expected), job
        driver.get_status()
        driver.check_peak_memory()
    assert status == max(EXIT_STATUSES[job["state"]] for job in report["jobs"])
    return {job["name"]: job for job in report["jobs"]}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("shapes", "job_count"),
    [(DATASET_SHAPES, 8), ([LARGE_DATASET_SHAPE], 2), ([NARROW_DATASET_SHAPE], 2)],
    ids=["small", "large", "narrow"],
)
def test_random_jobs_match_the_definitions_on_two_clusters(tmp_path, seed, shapes, job_count):
    random = Random(seed)
    datasets = {f"d{index}": generator.generate_records(random, *shape) for index, shape in enumerate(shapes)}
    jobs, predicates = [], []
    job_sources = [(generator, kind) for kind in model.CHECKS]
    job_sources += [(grouping, kind) for kind in ("totals", "totals", "percentiles")]
    for name, records in datasets.items():
        for module, kind in job_sources * job_count:
            job, predicate = module.generate_job(random, records, kind)
            jobs.append(job | {"name": f"job-{len(jobs)}", "dataset": name})
            predicates.append(predicate)
    manifest = {"seed": seed, "tables": grouping.write_prefix_table(tmp_path / "owners.csv")}
    first = run_on_cluster(
        tmp_path / "first", ["--workers", 2, "--memory", "32MiB"], datasets, manifest | {"jobs": jobs}, 1
    )
    second = run_on_cluster(
        tmp_path / "second", ["--workers", 5, "--threads", 3], datasets, manifest | {"jobs": jobs[::-1]}, 3
    )
    for job, predicate in zip(jobs, predicates, strict=True):
        name, records = job["name"], datasets[job["dataset"]]
        assert first[name]["snapshot"]["record_count"] == len(records), job
        # A small worker has no room for the sketches of many devices.
        if job.get("plan") == "sketches" and first[name]["state"] == "refused":
            assert len(records) > 1000, first[name]
        else:
            assert get_outcome(first[name]) == get_outcome(second[name]), job
        selected_records = list(filter(predicate, records))
        grouping.check_job(job, generator.SCHEMA, selected_records, first[name], tmp_path / "first/output" / name)
        if job["kind"] in ("sort", "components") or "group_by" in job:
            grouping.check_job(job, generator.SCHEMA, selected_records, second[name], tmp_path / "second/output" / name)


def test_results_do_not_depend_on_undone_batches(tmp_path):
    # The catalog's statistics still cover an undone batch, so the planner can choose another plan.
    key_counts = {f"key{count}": count for count in (40, 500, 1000, 1500, 2000, 4096, 4097)}
    schema, random = dict.fromkeys(key_counts, "u32"), Random(0)
    records = [(*map(random.randrange, key_counts.values()), 1) for _ in range(140_000)]
    undone_records = [(value,) * len(schema) + (1,) for value in range(0, 10**9, 10**5)]
    jobs = [
        {"kind": kind, "key": [name], "epsilon": epsilon, "rounds": round_budget}
        for kind in ("f2", "distinct")
        for name, epsilon, round_budget in itertools.product(schema, (0.01, 0.02, 0.05, 0.3), (1, 2, 3))
    ]
    outcomes = []
    with open_cluster(tmp_path, "--workers", 2) as driver:
        for dataset, batches in {"plain": [records], "undone": [records, undone_records]}.items():
            for index, batch in enumerate(batches):
                path = model.write_records(driver.create_path(".parquet"), schema, batch)
                driver.require_success(
                    "ingest", dataset, path, "--schema", driver.write_schema(schema), "--batch-id", index
                )
        driver.require_success("dataset", "undo", "undone", 1)
        for dataset in ("plain", "undone"):
            manifest = {"jobs": [job | {"name": str(index), "dataset": dataset} for index, job in enumerate(jobs)]}
            status, report, errors = driver.run_json("run", driver.write_json(manifest))
            assert status == 0, errors
            outcomes.append(list(map(get_outcome, report["jobs"])))
    assert not [(job, first, second) for job, first, second in zip(jobs, *outcomes, strict=True) if first != second]


def has_network_namespaces():
    has_programs = all(map(shutil.which, ["unshare", "ip", "nft"]))
    return has_programs and not subprocess.run([*UNSHARE, "nft", "list", "ruleset"], check=False).returncode


@pytest.mark.parametrize("seed", SEEDS)
def test_snapshots_are_exact_during_undo_expiry_compaction_and_faults(tmp_path, seed):
    command = [sys.executable, "-m", "independent.schedule", tmp_path, str(seed), "4"]
    command = [*UNSHARE, *command, "isolated"] if has_network_namespaces() else command
    subprocess.run(command, cwd=Path(__file__).parent, check=True)


def test_decommissioning_the_dead_half_of_the_workers_resumes_ingest(tmp_path):
    schema = {"src_device": "u64", "dst_device": "u64"}
    paths = [model.write_records(tmp_path / f"{index}.parquet", schema, [(index, 9, 1)]) for index in range(2)]
    with open_deployment(tmp_path, [1, 1, 1], 1, has_local_exports=False) as deployment:
        deployment.require_success("ingest", "links", paths[0], "--schema", "edge")
        deployment.wait_until_healthy()
        deployment.kill_machines([1, 2])
        deployment.worker_counts.append(1)
        deployment.write_configuration()
        deployment.start_machines([3])
        wait_until(lambda: deployment.run_json("storage", "status")[1], lambda status: len(status["workers"]) == 4)
        deployment.require_success("cluster", "decommission", "worker-1", "worker-2")
        deployment.require_success("ingest", "links", paths[1])
        deployment.kill_machines([0])
        deployment.replace_disk(0, None)
        deployment.start_machines([0])
        deployment.require_success("cluster", "recover")
        assert deployment.run_json("components", "links")[1]["jobs"][0]["result"]["device_count"] == 3


def test_reported_network_bytes_match_the_packets(tmp_path):
    if not has_network_namespaces():
        pytest.skip("needs unshare, ip, nft and unprivileged user namespaces")
    command = [*UNSHARE, sys.executable, "-m", "independent.traffic", tmp_path]
    for job in json.loads(subprocess.check_output(command, cwd=Path(__file__).parent)):
        rounds = job["round_details"]
        assert job["rounds"]["used"] >= len(rounds) > 0, job
        reported_bytes = sum(entry["network_bytes"] for entry in rounds)
        assert reported_bytes <= job["packet_bytes"], job
        # Headers add a little. TCP retransmits and tasks are retried on a loaded machine.
        if not any(entry["retry_count"] for entry in rounds):
            assert job["packet_bytes"] < 1.25 * reported_bytes + 500_000, job


def test_commands_need_no_environment_and_take_the_cluster_anywhere(tmp_path):
    with open_cluster(tmp_path, "--workers", 2) as driver:
        option = ["--cluster", driver.cluster_directory]
        cases = [([*option, "cluster", "status"], {}), (["cluster", *option, "status"], {})]
        for arguments, environment in [*cases, (["cluster", "status"], {"TERCET_CLUSTER": option[1]})]:
            status = json.loads(subprocess.check_output([PROGRAM, *arguments, "--json"], env=environment, cwd="/"))
            assert [process["state"] for process in status["processes"]] == ["up"] * 4


def test_generated_batch_id_is_printed_before_any_record_is_sent(tmp_path):
    with open_cluster(tmp_path, "--workers", 2) as driver:
        path = model.write_records(tmp_path / "links.parquet", {"src_device": "u64", "dst_device": "u64"}, [(1, 2, 1)])
        arguments = ["ingest", "links", path, "--schema", "edge"]
        for worker_id in driver.list_ids("worker"):
            driver.require_success("cluster", "stop", worker_id)
        command = [PROGRAM, *arguments, "--cluster", driver.cluster_directory]
        with subprocess.Popen(command, env={}, stderr=subprocess.PIPE, text=True) as process:
            batch_id = process.stderr.readline().removeprefix("batch_id: ").strip()
            driver.require_success("cluster", "up")
            process.communicate()
        assert process.returncode == 0
        assert driver.run_json(*arguments, "--batch-id", batch_id)[1]["duplicate"]


def test_timed_waits_use_the_monotonic_clock():
    # A test may not set the host's clock. std::condition_variable calls this function only if it ignores that clock.
    for name in ("tercet-server", "tercet-files"):
        assert b"pthread_cond_clockwait" in PROGRAM.with_name(name).read_bytes(), name


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer's runtime can name the function")
def test_no_mutex_wait_uses_the_wall_clock():
    # std::timed_mutex calls this function, whose deadline is on the wall clock.
    assert PROGRAM.with_name("tercet-server").read_bytes().count(b"pthread_mutex_timedlock") == 0


def test_the_guarantees_name_existing_tests():
    directory = Path(__file__).parent
    references = re.findall(r"`([a-z_]+): (\w+)`", (directory.parent / "docs/reference/guarantees.md").read_text())
    assert references
    for file_name, test_name in references:
        assert f"def test_{test_name}(" in (directory / f"test_{file_name}.py").read_text(), test_name
