"""Checks a history against the four promises. Each violation is a pair of a promise's name and a description."""

import itertools
import shutil

from support.cluster import get_comparable_results

from bench.oracle import MismatchError, Oracle
from faults.totals import check_totals
from faults.workload import JOBS, SCHEMA_NAMES, SCHEMAS

DURABILITY = "every acknowledged record stays readable"
SNAPSHOT = "a job reads exactly the acknowledged records"
SORTED_OUTPUT = "sorted output is an ordered permutation of the snapshot"
STATISTICS = "a statistic meets its bound and is reproducible"
ROUND_BUDGET = "a job stays within its round budget"
AVAILABILITY = "every job succeeds while a quorum and a replica remain"


def get_result_promise(job):
    return SORTED_OUTPUT if job["kind"] == "sort" else STATISTICS


def get_sequence(operation):
    return (
        operation.reply["sequence"]
        if operation.kind == "ingest"
        else operation.reply["jobs"][0]["snapshot"]["sequence"]
    )


def list_committed_batches(history):
    """Return the first acknowledgement of each batch, in sequence order."""
    first_acknowledgements = {}
    for operation in history.list_acknowledgements():
        first_acknowledgements.setdefault(operation.request["batch_id"], operation)
    return sorted(first_acknowledgements.values(), key=get_sequence)


def list_reports(history):
    """Return the runs that printed a report, in snapshot order."""
    return sorted((run for run in history.list_operations("run") if "jobs" in (run.reply or {})), key=get_sequence)


def check_ingests(history):
    batches = list_committed_batches(history)
    for previous, batch in itertools.pairwise(batches):
        if get_sequence(previous) == get_sequence(batch):
            yield SNAPSHOT, f"two batches have one sequence: {previous.reply} and {batch.reply}"
    for batch in batches:
        attempts = [other for other in history.list_operations("ingest") if other.request == batch.request]
        for attempt in (attempt for attempt in attempts if attempt.status == 0):
            expected = {"sequence": get_sequence(batch), "record_count": batch.request["record_count"]}
            if attempt.start_time > batch.end_time:
                expected["duplicate"] = True
            if not expected.items() <= attempt.reply.items():
                yield SNAPSHOT, f"acknowledgement {attempt.reply} does not have {expected}"
        # The batch is after everything that ended before it was sent, and before everything that started later.
        for other in batches + list_reports(history):
            if other.end_time < attempts[0].start_time and get_sequence(other) >= get_sequence(batch):
                yield SNAPSHOT, f"{batch.reply} was sent after a {other.kind} with sequence={get_sequence(other)}"
            if other.kind == "run" and other.start_time > batch.end_time and get_sequence(other) < get_sequence(batch):
                yield SNAPSHOT, f"a snapshot with sequence={get_sequence(other)} lacks the earlier batch {batch.reply}"


def has_used_budget_on_retries(report):
    """Each time that the retries of a full shuffle add up to its size, the job has used another round."""
    rounds = report["round_details"]
    shuffles = [entry for entry in rounds if entry["is_full_shuffle"] and entry["retry_bytes"] > 0]
    charged_round_count = sum(entry["retry_bytes"] // max(entry["bytes_sent"], 1) for entry in shuffles)
    return report["rounds"]["planned"] + charged_round_count > report["rounds"]["budget"]


def check_job_states(history):
    for run in history.list_operations("run"):
        if "jobs" not in (run.reply or {}):
            yield AVAILABILITY, f"run exited with status {run.status} and no report: {run.error}"
            continue
        if (run.status == 0) != all(report["state"] == "succeeded" for report in run.reply["jobs"]):
            yield AVAILABILITY, f"run's exit status {run.status} contradicts its report: {run.error}"
        for report in run.reply["jobs"]:
            rounds = report["rounds"]
            if not len(report["round_details"]) <= rounds["used"] <= rounds["budget"]:
                yield ROUND_BUDGET, f"job {report['job_id']} has {rounds} and {len(report['round_details'])} rounds"
            if report["state"] == "succeeded":
                continue
            if report.get("result") or (run.request["output_directory"] / report["name"] / "_manifest.json").exists():
                yield get_result_promise(report), f"job {report['job_id']} published a result with {report['state']}"
            if report["state"] != "aborted" or not has_used_budget_on_retries(report):
                yield AVAILABILITY, f"job {report['job_id']} {report['name']} {report['state']}: {report['error']}"


def check_results(history, reference_cluster):
    """Compare each result with the oracle, and with a run on the same records in a cluster without faults."""
    batches, oracle = list_committed_batches(history), Oracle()
    paths = {dataset: [] for dataset in SCHEMAS}
    for run in list_reports(history):
        new_requests = []
        while batches and get_sequence(batches[0]) <= get_sequence(run):
            new_requests.append(batches.pop(0).request)
        for dataset, schema in SCHEMAS.items():
            if new_paths := [request["path"] for request in new_requests if request["dataset"] == dataset]:
                paths[dataset] += new_paths
                oracle.set_dataset(dataset, schema, list(paths[dataset]))
                reference_cluster.ingest_files(dataset, new_paths, "--schema", SCHEMA_NAMES[dataset])
        reference_directory = reference_cluster.create_path()
        expected = get_comparable_results(reference_cluster.run_batch(JOBS, reference_directory, run.request["seed"]))
        shutil.rmtree(reference_directory)
        results = get_comparable_results(run.reply)
        for job, report in zip(JOBS, run.reply["jobs"], strict=True):
            description = f"job {report['job_id']} {job['name']}"
            snapshot = {"sequence": get_sequence(run), "record_count": oracle.record_counts[job["dataset"]]}
            if not snapshot.items() <= report["snapshot"].items():
                yield SNAPSHOT, f"{description} has snapshot {report['snapshot']}, expected {snapshot}"
            if report["state"] != "succeeded":
                continue
            export_directory = run.request["output_directory"] / job["name"]
            try:
                if job["kind"] == "totals":
                    check_totals(job, paths[job["dataset"]], report["result"], export_directory)
                else:
                    oracle.check_result(job, report["result"], export_directory)
            except MismatchError as error:
                yield get_result_promise(job), f"{description}: {error}"
            if results[job["name"]] != expected[job["name"]]:
                yield get_result_promise(job), f"{description} gave {results[job['name']]}, not {expected[job['name']]}"


def check_history(history, reference_cluster):
    return [*check_ingests(history), *check_job_states(history), *check_results(history, reference_cluster)]
