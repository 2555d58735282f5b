"""Runs and times the phases of a batch."""

import argparse
import shutil
import time
from collections.abc import Callable
from functools import partial

from bench.peers.batch import group_jobs, run_group
from bench.peers.sharing.components import run_components
from bench.peers.sharing.encoding import (
    EncodedDataset,
    encode_dataset,
)
from bench.peers.sharing.engine import (
    Output,
    SharedEngine,
    partition_jobs,
)
from bench.peers.sharing.keyed import (
    create_sample,
    get_weight,
    run_keyed_statistics,
)
from bench.peers.sharing.quantiles import (
    run_order_statistics,
)
from bench.peers.sharing.sorts import (
    run_sorts,
)
from bench.peers.staging import Dataset
from bench.peers.statistics import KEYED_KINDS
from bench.processes import read_cpu_seconds
from bench.values import Document


def report_group(
    dataset: Dataset, compute_results: Callable[[list[Document]], list[Document]], group: list[Document]
) -> list[Document]:
    """Run one group and return a report per job. The group's time is divided equally."""
    start_time = time.perf_counter()
    try:
        results = compute_results(group)
    except Exception as error:  # A failed group is reported, and the batch continues.
        results = [{"error": f"{type(error).__name__}: {error}"[:600]}] * len(group)
    elapsed_seconds = time.perf_counter() - start_time
    return [
        {
            "name": job["name"],
            "kind": job["kind"],
            "state": "failed" if "error" in result else "succeeded",
            "elapsed_seconds": elapsed_seconds / len(group),
            "cpu_seconds": None,
            "input_record_count": dataset.record_count,
            "fused_job_count": len(group),
            "result": result,
        }
        for job, result in zip(group, results, strict=True)
    ]


def has_shared_plan(encoded: EncodedDataset | None, job: Document) -> bool:
    if encoded is None or job["kind"] not in ("sort", "percentiles", "ranks", *KEYED_KINDS):
        return False
    if "key" in job:
        return all(field in encoded.ranges for field in job["key"])
    is_integer_column = job["column"] in encoded.ranges and job["column"] not in encoded.dictionaries
    return is_integer_column and all(isinstance(value, int) for value in job.get("values", []))


def run_sort_phase(
    engine: SharedEngine, dataset: Dataset, encoded: EncodedDataset | None, jobs: list[Document]
) -> list[Document]:
    """Run the groups with an unfiltered sort one at a time, which bounds memory, and the others on a second thread."""

    def run_groups(is_filtered: bool) -> list[Document]:
        reports = []
        for group in partition_jobs(jobs, lambda job: (tuple(job["key"]), bool(job.get("rank_column")))):
            if all(job.get("where") for job in group) != is_filtered:
                continue
            if encoded and has_shared_plan(encoded, group[0]):
                reports += report_group(dataset, partial(run_sorts, engine, encoded), group)
            else:
                reports += [run_group(engine, dataset, [job], engine.options)[0] for job in group]
        return reports

    return [report for reports in engine.map_concurrently(run_groups, (False, True)) for report in reports]


def run_statistics_phase(
    engine: SharedEngine, dataset: Dataset, encoded: EncodedDataset | None, jobs: list[Document]
) -> list[Document]:
    shared_jobs = [job for job in jobs if has_shared_plan(encoded, job)]
    reports = engine.map_concurrently(
        lambda group: run_group(engine, dataset, group, engine.options),
        group_jobs([job for job in jobs if not has_shared_plan(encoded, job)], engine.options),
    )
    if encoded and shared_jobs:
        keyed_jobs = [job for job in shared_jobs if "key" in job]
        sampled_jobs = [] if engine.options.exact else [job for job in keyed_jobs if job["kind"] != "distinct"]
        groups = partition_jobs(sampled_jobs, get_weight)
        intervals = engine.map_concurrently(partial(create_sample, engine, encoded), groups)
        sampling_intervals = {get_weight(group[0]): interval for group, interval in zip(groups, intervals, strict=True)}
        reports += [
            report_group(dataset, partial(run_order_statistics, engine, encoded), group)
            for group in partition_jobs((job for job in shared_jobs if "key" not in job), lambda job: job["column"])
        ]
        reports += engine.map_concurrently(
            partial(report_group, dataset, partial(run_keyed_statistics, engine, encoded, sampling_intervals)),
            partition_jobs(keyed_jobs, lambda job: (tuple(job["key"]), job.get("where"))),
        )
    return [report for group_reports in reports for report in group_reports]


def run_components_phase(
    engine: SharedEngine, dataset: Dataset, _encoded: EncodedDataset | None, jobs: list[Document]
) -> list[Document]:
    groups = partition_jobs(jobs, lambda job: tuple(job.get("columns", [])))
    return [
        report for group in groups for report in report_group(dataset, partial(run_components, engine, dataset), group)
    ]


def remove_output(options: argparse.Namespace, jobs: list[Document]) -> None:
    for job in jobs:
        shutil.rmtree(options.work_directory / "output" / job["name"], ignore_errors=True)


def get_phase(job: Document) -> str:
    return {"sort": "sorts", "components": "components"}.get(job["kind"], "statistics")


def run_batch(engine: SharedEngine, datasets: dict[str, Dataset], jobs: list[Document]) -> Document:
    """Run the phases one after another. No intermediate table remains for the next run."""
    phases: dict[str, dict[str, float]] = {}

    def time_phase(phase: str, function: Callable[[], Output]) -> Output:
        start_time, start_cpu_seconds = time.perf_counter(), read_cpu_seconds(engine.process_ids)
        output = function()
        phases[phase] = {
            "elapsed_seconds": time.perf_counter() - start_time,
            "cpu_seconds": read_cpu_seconds(engine.process_ids) - start_cpu_seconds,
        }
        return output

    def select_jobs(*phase_names: str) -> dict[str, list[Document]]:
        groups = partition_jobs((job for job in jobs if get_phase(job) in phase_names), lambda job: job["dataset"])
        return {group[0]["dataset"]: group for group in groups}

    remove_output(engine.options, jobs)
    engine.run_query("create schema scratch")
    encoded_datasets = time_phase(
        "preparation",
        lambda: {
            name: encode_dataset(engine, datasets[name], group)
            for name, group in select_jobs("sorts", "statistics").items()
        },
    )

    def run_datasets(phase: str, run_phase: Callable[..., list[Document]]) -> list[Document]:
        return [
            report
            for name, group in select_jobs(phase).items()
            for report in run_phase(engine, datasets[name], encoded_datasets.get(name), group)
        ]

    job_reports = []
    for phase, run_phase in (
        ("sorts", run_sort_phase),
        ("statistics", run_statistics_phase),
        ("components", run_components_phase),
    ):
        if not select_jobs(phase):
            continue
        job_reports += time_phase(phase, partial(run_datasets, phase, run_phase))
        if not engine.options.keep_output:
            remove_output(engine.options, jobs)
    engine.run_query("drop schema scratch cascade")
    totals = {name: sum(phase[name] for phase in phases.values()) for name in ("elapsed_seconds", "cpu_seconds")}
    return totals | {"job_count": len(job_reports), "phases": phases, "jobs": job_reports}
