"""Time incremental nights, in which one of 30 days is new and one has expired, against full nights."""

import argparse
import contextlib
import json
import re
import shutil
import statistics
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from pathlib import Path

from bench.cluster import LocalCluster
from bench.compare import MIB, load_workload, open_work_directory, parse_options, print_measurement
from bench.disk import read_io_counters
from bench.generate import generate_missing_data
from bench.oracle import Oracle
from bench.oracle.mismatch import check_condition, check_equal
from bench.processes import AVAILABLE_CORES, use_cores
from bench.runners import TercetRunner
from bench.values import FLOW_SCHEMA, Document
from bench.workload.days import WINDOW_DAY_COUNT, DayGenerator
from bench.workload.flows import DAY_MS, DAY_START_MS
from bench.workload.links import MINIMUM_LINK_EVENT_COUNT

FIRST_DAY_START = datetime.fromtimestamp(DAY_START_MS // 1000, UTC)
TIME_PATTERN = re.compile(r"\d{4}-\d\d-\d\dT[\d:.]+Z")
GENERATOR_PROCESS_COUNT = 8


def build_jobs(jobs: list[Document], last_day: int, is_edited: bool, are_filters_stretched: bool) -> list[Document]:
    """Move the times in `jobs` into the window that ends with `last_day`, and partition the sorts by day."""

    def move_time(match: re.Match[str]) -> str:
        day_count = WINDOW_DAY_COUNT if are_filters_stretched else 1
        offset = (datetime.fromisoformat(match[0]) - FIRST_DAY_START) * day_count
        return f"{FIRST_DAY_START + timedelta(last_day + 1 - day_count) + offset:%Y-%m-%dT%H:%M:%SZ}"

    jobs = json.loads(TIME_PATTERN.sub(move_time, json.dumps(jobs)))
    if is_edited:
        for job in [job for job in jobs if job["kind"] not in ("sort", "components") and "where" not in job][:1]:
            job["where"] = f"exporter_id != {last_day}"
    return [job | {"partition_by": ["start_time/1d"]} if job["kind"] == "sort" else job for job in jobs]


def start_clusters(options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> list[TercetRunner]:
    workload, runners = load_workload(options), []
    for index, program in enumerate(options.tercet):
        cluster = LocalCluster(program.resolve(), directory / f"tercet-{index + 1}")
        stack.callback(shutil.rmtree, cluster.directory)  # Its first days will have expired.
        thread_count = max(options.cores // options.workers, 1)
        cluster.start_cluster(
            options.workers, f"{options.worker_memory_mib}MiB", thread_count, *options.cluster_options
        )
        stack.callback(cluster.stop_cluster)
        runners.append(TercetRunner(cluster, workload, None, options.worker_memory_mib * MIB))
        if "links" in workload.schemas:
            runners[-1].ingest_dataset("links", [])
    return runners


def advance_window(runner: TercetRunner, days: DayGenerator, last_day: int) -> None:
    first_day = last_day + 1 - WINDOW_DAY_COUNT
    for day in [last_day] if first_day else range(WINDOW_DAY_COUNT):
        runner.cluster.ingest_files("flows", [days.directory / str(day)], "--schema", "flow", "--batch-id", day)
    if first_day:
        runner.cluster.run_command("dataset", "expire", "flows", "--before", DAY_START_MS + first_day * DAY_MS)
    runner.wait_for_replication()


def create_window_oracle(runner: TercetRunner, days: DayGenerator, last_day: int, jobs: list[Document]) -> Oracle:
    oracle = Oracle(runner.workload.data_directory / "expected")
    oracle.set_dataset("flows", FLOW_SCHEMA, days.list_window_files(last_day))
    if "links" in runner.workload.schemas:
        oracle.set_dataset("links", runner.workload.schemas["links"], runner.workload.list_files("links"))
    with use_cores(AVAILABLE_CORES):
        oracle.precompute_expected(jobs)
    oracle.unload_datasets()
    return oracle


def compare_results(results: dict[str, Document], full_results: dict[str, Document]) -> None:
    """Exact results must be equal, apart from a sort's division into parts. The bounds of estimates must overlap."""
    for name, result in results.items():
        pair = [result | {"part_count": 0}, full_results[name] | {"part_count": 0}]
        if "lower_bound" in result:
            lower_bound = max(int(entry["lower_bound"]) for entry in pair)
            check_condition(all(lower_bound <= int(entry["upper_bound"]) for entry in pair), f"{name} has {pair}")
        else:
            check_equal(f"the incremental result of {name}", pair[0], pair[1])


def count_read_bytes(cluster: LocalCluster) -> int:
    """Return what the workers have read from files so far, also from the page cache."""
    return read_io_counters([worker["pid"] for worker in cluster.list_processes("worker")])["rchar"]


def measure_night(
    title: str, runner: TercetRunner, jobs: list[Document], is_incremental: bool, oracle: Oracle | None
) -> tuple[Document, dict[str, Document]]:
    """Return the measurement, and the results by job name."""
    output_directory = runner.cluster.directory / ("incremental" if is_incremental else "full")
    manifest = {"seed": runner.workload.seed, "jobs": jobs} | ({"incremental": True} if is_incremental else {})
    output_options = ["--output", output_directory] if any(job["kind"] == "sort" for job in jobs) else []
    start_bytes = count_read_bytes(runner.cluster)
    report, measurement = runner.time_command("run", runner.cluster.write_json(manifest), *output_options)
    measurement.details["read_mb"] = (count_read_bytes(runner.cluster) - start_bytes) // 10**6
    if oracle:
        with use_cores(AVAILABLE_CORES):
            oracle.check_batch(jobs, report, output_directory)
    reuse = {job["name"]: job.get("reuse") or {} for job in report["jobs"]}
    if is_incremental:
        measurement.details["kept_mb"] = runner.cluster.run_json("summary", "list")["size_bytes"] // 10**6
        # A job whose time filter selects only the new day has nothing to reuse.
        measurement.details["full_jobs"] = sum(
            2 * job["reuse"]["scanned_record_count"] > job["snapshot"]["record_count"] for job in report["jobs"]
        )
    else:
        shutil.rmtree(output_directory, ignore_errors=True)
    print_measurement(title, measurement)
    results = {job["name"]: job["result"] for job in report["jobs"]}
    return asdict(measurement) | ({"reuse": reuse} if is_incremental else {}), results


def print_ratios(runs: dict[str, list[Document]]) -> None:
    print("Incremental night / full night, median (range):")
    for title, full_runs in runs.items():
        kind, _, build = title.partition(" full")
        for field in ("cpu_seconds", "elapsed_seconds") if build else ():
            ratios = [run[field] / full_run[field] for run, full_run in zip(runs[kind], full_runs, strict=True)]
            print(f"{title:<18}{field:<17}{statistics.median(ratios):.3f} ({min(ratios):.3f}-{max(ratios):.3f})")


def generate_days(options: argparse.Namespace, correction_days: range) -> DayGenerator:
    link_count = max(options.records // options.flows_per_link_event, MINIMUM_LINK_EVENT_COUNT)
    generate_missing_data(options.data, 0, link_count, options.seed)
    directory = options.data / f"days-{options.records}-{options.seed}-{options.repeat}"
    days = DayGenerator(directory, options.seed, options.records // WINDOW_DAY_COUNT, correction_days)
    if not (directory / "complete").exists():
        with use_cores(AVAILABLE_CORES), ProcessPoolExecutor(GENERATOR_PROCESS_COUNT) as executor:
            list(executor.map(days.write_day, range(correction_days.stop)))
        (directory / "complete").touch()
    return days


def sample_reuse(options: argparse.Namespace) -> Document:
    """Run a first and a clean night without the sorts, and return the `reuse` of a WorkloadProfile."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work_directory)))
        options = argparse.Namespace(**vars(options) | {"data": directory / "data", "tercet": options.tercet[:1]})
        days = generate_days(options, range(WINDOW_DAY_COUNT + 1, WINDOW_DAY_COUNT + 1))
        (runner,) = start_clusters(options, directory, stack)
        for last_day in (WINDOW_DAY_COUNT - 1, WINDOW_DAY_COUNT):
            advance_window(runner, days, last_day)
            all_jobs = build_jobs(runner.workload.jobs, last_day, is_edited=False, are_filters_stretched=False)
            jobs = {index: job for index, job in enumerate(all_jobs) if job["kind"] not in ("sort", "components")}
            report = runner.cluster.run_batch([job | {"incremental": True} for job in jobs.values()])
        kept_bytes = runner.cluster.run_json("summary", "list")["size_bytes"]
    day_counts = [round(job["reuse"]["scanned_record_count"] / days.day_record_count) - 1 for job in report["jobs"]]
    return {
        "kept_day_count": WINDOW_DAY_COUNT - 1,
        "day_summary_bytes": kept_bytes / WINDOW_DAY_COUNT,
        "rescanned_day_counts": [[index, count] for index, count in zip(jobs, day_counts, strict=True) if count > 0],
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.repeat", description=__doc__)
    parser.add_argument("--stretch-filters", action="store_true", help="spread the time filters over all 30 days")
    parser.add_argument("--check-last", action="store_true", help="run the oracle only for the last night")
    options = parse_options(parser, records=150_000_000, worker_memory_mib=512)
    later_kinds = ["clean"] * options.repeat + ["corrected"] * options.repeat
    nights = [(WINDOW_DAY_COUNT - 1, "first")] * options.repeat + list(enumerate(later_kinds, WINDOW_DAY_COUNT))
    runs: dict[str, list[Document]] = {}
    with contextlib.ExitStack() as stack:
        directory = open_work_directory(options, stack)
        options.data = options.data or directory / "data"
        days = generate_days(options, range(WINDOW_DAY_COUNT + options.repeat, WINDOW_DAY_COUNT + 2 * options.repeat))
        runners = start_clusters(options, directory, stack)
        for last_day, kind in nights:
            jobs = build_jobs(runners[0].workload.jobs, last_day, kind == "corrected", options.stretch_filters)
            if kind == "first" and runs:
                runners[0].cluster.run_command("summary", "clear")
                shutil.rmtree(runners[0].cluster.directory / "incremental", ignore_errors=True)
            else:
                for runner in runners:
                    advance_window(runner, days, last_day)
            is_checked = not options.no_check and (not options.check_last or last_day == days.correction_days[-1])
            oracle = create_window_oracle(runners[0], days, last_day, jobs) if is_checked else None
            full_nights = {f"{kind} full-{index + 1}": runner for index, runner in enumerate(runners)}
            results = {}
            for title, runner in (full_nights | {kind: runners[0]}).items():
                run, results[title] = measure_night(title, runner, jobs, title == kind, oracle)
                runs.setdefault(title, []).append(run)
            compare_results(results[kind], results[f"{kind} full-1"])
    print_ratios(runs)
    checked_nights = "NO night" if options.no_check else "the last night" if options.check_last else "every night"
    print(f"Every incremental result agrees with the full night's. The oracle has checked {checked_nights}.")
    if options.report:
        options.report.write_text(json.dumps(runs, indent=1))


if __name__ == "__main__":
    main()
