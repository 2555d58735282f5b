"""Manifests, exit statuses, round budgets and job control."""

import json

import pytest
from support.cluster import get_comparable_results, wait_until
from support.data import REPOSITORY_DIRECTORY, generate_flows
from support.failpoint_gate import FailpointBarrier
from test_retry_charges import run_until_round

from bench.oracle import FLOW_SCHEMA

RECORD_COUNT = 200_000
SORT = {"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["src_addr"]}
RANKS = {"name": "ranks", "kind": "ranks", "dataset": "flows", "column": "bytes", "values": [1500]}


@pytest.fixture(scope="module")
def flows_cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("flows", generate_flows(RECORD_COUNT), FLOW_SCHEMA)
    return cluster


@pytest.fixture
def cluster(flows_cluster):
    yield flows_cluster
    flows_cluster.clear_failpoints()


def run_manifest(cluster, manifest, *options, expected_status=0):
    return cluster.run_json("run", cluster.write_json(manifest), *options, expected_status=expected_status)


def list_states(report):
    return [job["state"] for job in report["jobs"]]


@pytest.mark.parametrize(
    ("fields", "field_name"),
    [
        ({"kind": "median"}, "kind"),
        ({"dataset": "absent"}, "dataset"),
        ({"where": "bytes >"}, "where"),
        ({"rounds": -1}, "rounds"),
        ({"seed": "7"}, "seed"),
        ({"deadline_seconds": 0}, "deadline_seconds"),
        ({"priority": 0.5}, "priority"),
        ({"key": ["absent"]}, "key"),
        ({"kee": ["bytes"]}, "kee"),
        ({"name": "../outside"}, "name"),
        ({"name": "ranks"}, "name"),
    ],
)
def test_invalid_job_fails_alone_and_is_named_with_its_field(cluster, fields, field_name):
    job = SORT | fields
    valid_job, invalid_job = cluster.run_batch([RANKS, job], cluster.create_path(), expected_status=1)["jobs"]
    assert (valid_job["state"], invalid_job["state"]) == ("succeeded", "failed")
    assert f'job "{job["name"]}"' in invalid_job["error"] and f'"{field_name}"' in invalid_job["error"]
    assert "result" not in invalid_job and invalid_job["rounds"]["used"] == 0


@pytest.mark.parametrize("text", ["", "[]", '{"jobs": 1}', '{"jobs": [], "sede": 1}', '{"jobs": [1]}', "[" * 100_000])
def test_invalid_manifest_is_bad_input(cluster, text):
    path = cluster.create_path()
    path.write_text(text)
    assert cluster.run_command("run", path, "--json", expected_status=2).stderr.startswith("tercet: ")


def test_a_filter_is_never_dropped_silently(cluster):
    error = run_manifest(cluster, {"where": {"flow": "protocol = 6"}, "jobs": [RANKS]}, expected_status=2)["error"]
    assert 'no job reads the dataset "flow"' in error["message"]
    path = cluster.create_path()
    path.write_text(
        json.dumps({"jobs": [RANKS]}).replace('"kind"', '"where": "packets = 1", "where": "bytes = 1", "kind"')
    )
    assert '"where" twice' in cluster.run_command("run", path, expected_status=2).stderr
    errors = cluster.run_command("distinct", "flows", "--key", "src_addr", "--where", "", expected_status=2).stderr
    assert "--where: must not be empty" in errors


def test_rerun_drops_the_filters_of_datasets_that_it_does_not_read(cluster):
    jobs = [RANKS, RANKS | {"name": "missing", "dataset": "missing"}]
    report = run_manifest(cluster, {"where": {"flows": "protocol = 6"}, "jobs": jobs}, expected_status=1)
    rerun = cluster.run_json("batch", "rerun", report["batch_id"], expected_status=2)
    assert [job["name"] for job in rerun["jobs"]] == ["missing"]


@pytest.mark.parametrize("arguments", [["run"], ["ingest", "flows", "--unknown"], ["unknown"]])
def test_usage_error_is_one_json_document(cluster, arguments):
    result = cluster.run_command("--json", *arguments, expected_status=2)
    assert json.loads(result.stdout)["error"]["code"] == "invalid_input"


def test_parameter_syntax_can_be_escaped(cluster):
    report = run_manifest(cluster, {"jobs": [RANKS | {"name": "$${day}-${day}"}]}, "--param", "day=5")
    assert report["jobs"][0]["name"] == "${day}-5"


def test_empty_batch_succeeds(cluster):
    assert cluster.run_batch([], cluster.create_path())["jobs"] == []


def test_refusal_names_the_budget_and_matches_the_plan(cluster):
    jobs = [SORT | {"rounds": 1}, RANKS, RANKS | {"name": "invalid", "column": "absent"}]
    report = cluster.run_batch(jobs, expected_status=3)
    plan = cluster.run_json("plan", cluster.write_json({"jobs": jobs}), expected_status=3)
    assert list_states(report) == ["refused", "succeeded", "failed"]
    assert list_states(plan) == ["refused", "planned", "failed"]
    assert report["jobs"][0]["rounds"] == {"budget": 1, "planned": 2, "used": 0, "full_shuffles": 0}
    assert "planned_rounds=2" in report["jobs"][0]["error"] and report["jobs"][0]["error"] == plan["jobs"][0]["error"]


def test_opening_a_round_past_the_budget_aborts(cluster):
    cluster.set_failpoint("plan.extra_round", "enable")
    output_directory = cluster.create_path()
    (job,) = cluster.run_batch([SORT | {"rounds": 3}], output_directory, expected_status=4)["jobs"]
    assert job["state"] == "aborted" and "rounds=3" in job["error"]
    assert job["rounds"]["used"] == 3 and "result" not in job
    assert not list(output_directory.rglob("_manifest.json"))


def test_report_measures_each_round(cluster):
    (job,) = cluster.run_checked_batch([SORT])["jobs"]
    sample, shuffle = job["round_details"]
    assert job["snapshot"]["record_count"] == RECORD_COUNT
    assert 0 < sample["bytes_sent"] < shuffle["bytes_sent"] and shuffle["is_full_shuffle"]
    assert 0.4 < shuffle["network_bytes"] / shuffle["bytes_sent"] < 0.9
    assert sum(shuffle["worker_bytes"]) == shuffle["bytes_sent"]
    assert max(shuffle["worker_bytes"]) == shuffle["busiest_worker_bytes"]


def test_deadline_aborts_only_its_job(cluster):
    cluster.set_failpoint("task.scan.before_start", "sleep 1000")
    report = cluster.run_batch([RANKS | {"name": "urgent", "deadline_seconds": 0.2}, RANKS], expected_status=4)
    assert list_states(report) == ["aborted", "succeeded"] and "deadline_seconds" in report["jobs"][0]["error"]


def test_single_job_commands_match_their_manifests(cluster):
    for arguments, fields in [
        ("sort --key dst_port,bytes --rank-column", {"key": ["dst_port", "bytes"], "rank_column": True}),
        ("percentiles --column bytes --percentiles 50,99.9", {"column": "bytes", "percentiles": [50, 99.9]}),
        ("ranks --column bytes --values 64 1500", {"column": "bytes", "values": [64, 1500]}),
        ("f2 --key src_addr --weight bytes --seed 5", {"key": ["src_addr"], "weight": "bytes", "seed": 5}),
        ("heavy-hitters --key src_addr/24/48 --phi 0.01", {"key": ["src_addr/24/48"], "phi": 0.01}),
        ("distinct --key dst_addr --where protocol=6", {"key": ["dst_addr"], "where": "protocol = 6"}),
        ("components --columns src_addr,dst_addr", {"columns": ["src_addr", "dst_addr"]}),
    ]:
        command, *flags = arguments.split()
        job = {"name": command, "kind": command.replace("-", "_"), "dataset": "flows"} | fields
        expected = get_comparable_results(cluster.run_checked_batch([job]))
        assert get_comparable_results(cluster.run_json(command, "flows", *flags)) == expected
        assert "succeeded" in cluster.run_command(command, "flows", *flags).stdout
    assert '"column"' in cluster.run_command("percentiles", "flows", "--json", expected_status=2).stderr


def test_parameters_and_batch_filter(cluster):
    expected = cluster.run_checked_batch([RANKS | {"where": "protocol = 6 and src_addr <<= '10.0.0.0/8'"}])
    manifest = {
        "where": {"flows": "src_addr <<= '${prefix}'"},
        "jobs": [RANKS | {"where": "protocol = ${protocol}", "rounds": "${rounds}"}],
    }
    options = ["--param", "protocol=6", "--param", "rounds=2"]
    report = run_manifest(cluster, manifest, *options, "--param", "prefix=10.0.0.0/8")
    assert get_comparable_results(report) == get_comparable_results(expected)
    assert report["jobs"][0]["rounds"]["budget"] == 2
    assert "prefix" in run_manifest(cluster, manifest, *options, expected_status=2)["error"]["message"]
    # The value stays one literal, which is not a prefix.
    run_manifest(cluster, manifest, *options, "--param", "prefix=::/0' or src_addr <<= '::/0", expected_status=2)


def test_run_id_reattaches_and_rejects_another_manifest(cluster):
    first = run_manifest(cluster, {"jobs": [RANKS]}, "--run-id", "night-1")
    assert run_manifest(cluster, {"jobs": [RANKS]}, "--run-id", "night-1") == first | {"is_replayed": True}
    assert cluster.run_json("batch", "show", "night-1") == first
    assert cluster.run_json("job", "show", first["jobs"][0]["job_id"]) == first["jobs"][0]
    assert "night-1" in [batch["batch_id"] for batch in cluster.run_json("batch", "list")["batches"]]
    error = run_manifest(cluster, {"jobs": [SORT]}, "--run-id", "night-1", expected_status=1)["error"]
    assert error["code"] == "conflict"
    cluster.run_command("batch", "delete", "night-1")
    assert cluster.run_json("batch", "show", "night-1", expected_status=1)["error"]["code"] == "not_found"


def test_rerun_reads_the_same_snapshot_for_unsuccessful_jobs(cluster):
    cluster.ingest_table("growing", generate_flows(1000), FLOW_SCHEMA)
    jobs = [RANKS | {"dataset": "growing", "name": name} for name in ("kept", "cancelled")]
    expected = get_comparable_results(cluster.run_checked_batch(jobs))
    barrier = FailpointBarrier(cluster, "task.scan.before_start")
    batch_id = run_manifest(cluster, {"jobs": jobs}, "--no-wait")["batch_id"]
    barrier.wait_for_thread()
    assert cluster.run_json("job", "cancel", f"{batch_id}.1")["state"] == "aborted"
    barrier.release_thread()
    assert list_states(cluster.run_json("batch", "wait", batch_id, expected_status=4)) == ["succeeded", "aborted"]
    cluster.ingest_table("growing", generate_flows(500, seed=9), FLOW_SCHEMA)
    rerun = cluster.run_json("batch", "rerun", batch_id)
    assert get_comparable_results(rerun) == {"cancelled": expected["cancelled"]}


@pytest.mark.parametrize(("fields", "pattern"), [({}, "*"), ({"rounds": 2}, "*.chunks")], ids=["memory", "disk"])
def test_cancelled_batch_leaves_no_scratch_files(cluster, fields, pattern):
    # The sample round reaches the barrier's failpoint too, before any scratch file exists.
    process, round_gate = run_until_round(cluster, SORT | fields, 1)
    barrier = FailpointBarrier(cluster, "task.round.before_report")
    round_gate.release_thread()
    barrier.wait_for_thread()

    def list_scratch_files(pattern):
        return list(cluster.cluster_directory.rglob(f"scratch/{pattern}"))

    wait_until(lambda: list_scratch_files(pattern), "a task has written its output")
    assert list_states(cluster.run_json("batch", "cancel", "held")) == ["aborted"]
    barrier.release_thread()
    cluster.finish_batch(process, expected_status=4)
    wait_until(lambda: not list_scratch_files("*"), "the scratch files are deleted")


def test_stored_output_is_deleted_on_request_and_after_its_retention(cluster):
    def export_job(job_id, expected_status):
        return cluster.run_json("export", job_id, "--output", cluster.create_path(), expected_status=expected_status)

    job_id = cluster.run_batch([SORT])["jobs"][0]["job_id"]
    assert export_job(job_id, 0)["record_count"] == RECORD_COUNT
    cluster.run_command("job", "delete-output", job_id)
    assert "deleted" in export_job(job_id, 1)["error"]["message"]
    job_id = run_manifest(cluster, {"jobs": [SORT], "retention_seconds": 1})["jobs"][0]["job_id"]
    wait_until(lambda: "error" in export_job(job_id, None), "the output expires")


def test_job_name_cannot_control_the_terminal(cluster):
    jobs = [RANKS | {"name": "\x1b[2Jname"}, RANKS]
    assert "\x1b" not in cluster.run_command("run", cluster.write_json({"jobs": jobs})).stdout


def test_time_estimate_overlaps_serial_merges_and_discounts_filters(cluster):
    def estimate_seconds(jobs):
        manifest_path = cluster.write_json({"jobs": [job | {"name": f"job-{i}"} for i, job in enumerate(jobs)]})
        plan = cluster.run_json("plan", manifest_path, "--workers", 128, "--records", "1e9")
        return plan["resource_seconds"] | plan["io"] | {"total": plan["estimated_seconds"]}

    components = {"kind": "components", "dataset": "links"}
    assert estimate_seconds([components] * 8)["total"] < 2 * estimate_seconds([components])["total"]
    sort = {"kind": "sort", "dataset": "flows", "key": ["bytes"]}
    one, eight, filtered = map(estimate_seconds, ([sort], [sort] * 8, [sort | {"where": "protocol = 6"}]))
    # Sorts share their sample round, and a filter shrinks neither that nor the requests in proportion.
    assert eight["sample"] == one["sample"] == filtered["sample"] > 0
    assert eight["total"] - one["sample"] == pytest.approx(8 * (one["total"] - one["sample"]))
    assert filtered["network"] == pytest.approx(0.2 * one["network"]) and filtered["disk"] < one["disk"]
    assert filtered["export_bytes"] == pytest.approx(0.2 * one["export_bytes"]) and filtered["cpu"] < one["cpu"]
    assert filtered["storage_read_bytes"] == one["storage_read_bytes"]


@pytest.mark.parametrize("size", [("--records", "3e13"), ("--bytes", "60TB")])
def test_production_plan_keeps_every_job_within_three_rounds(cluster, size):
    manifest_path = REPOSITORY_DIRECTORY / "bench/manifests/nightly.json"
    plan = cluster.run_json(
        "plan",
        manifest_path,
        "--workers",
        1000,
        "--memory",
        "64GB",
        size[0],
        f"flows={size[1]}",
        "--records",
        "links=1e10",
    )
    assert len(plan["jobs"]) == len(json.loads(manifest_path.read_text())["jobs"])
    assert max(job["rounds"]["planned"] for job in plan["jobs"]) <= 3
    assert max(job["sample_bytes"] for job in plan["jobs"]) < 1e9


def test_sketch_plan_that_exceeds_a_worker_is_refused(cluster):
    job = {"name": "graph", "kind": "components", "dataset": "flows", "columns": ["src_port", "bytes"]}
    (report,) = cluster.run_batch([job | {"plan": "sketches"}], expected_status=3)["jobs"]
    assert "raise the memory cap" in report["error"] and report["rounds"]["used"] == 0
