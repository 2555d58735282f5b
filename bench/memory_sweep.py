"""Time the batch under a series of memory caps, and compare the spills that `plan` predicts with those of the run."""

import argparse
import contextlib
import itertools
import json
import statistics
from dataclasses import replace

from bench.compare import MIB, measure_run, parse_options, print_measurement, start_builds
from bench.runners import TercetRunner

DEFAULT_CAPS_MIB = [32, 48, 64, 96, 128, 256, 512, 1024, 2048]
# A part that exceeds its estimate spills only its excess, which `plan` does not predict.
MIN_SPILLED_SHARE = 0.05


def list_mispredicted_sorts(runner: TercetRunner) -> list[str]:
    """Return the sorts of the last measured batch whose spilling differs from their plan."""
    cluster = runner.cluster
    plan = cluster.run_json("plan", cluster.write_json({"jobs": runner.workload.jobs}))
    report = json.loads((cluster.directory / "report.json").read_text())
    names = []
    for planned_job, job in zip(plan["jobs"], report["jobs"], strict=True):
        if job["kind"] != "sort":
            continue
        shuffle = job["round_details"][-1]
        has_spilled = shuffle["bytes_spilled"] > MIN_SPILLED_SHARE * shuffle["bytes_sent"]
        if has_spilled != ("second pass on disk" in planned_job["explanation"]):
            names.append(job["name"])
    return names


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.memory_sweep", description=__doc__)
    parser.add_argument("--caps-mib", type=int, nargs="+", default=DEFAULT_CAPS_MIB, help="default: %(default)s")
    options = parse_options(parser, records=20_000_000, workers=4, cores=8, worker_memory_mib=128)
    caps_mib = sorted(options.caps_mib)
    seconds: dict[str, dict[int, list[float]]] = {}
    with contextlib.ExitStack() as stack:
        runners = start_builds(options, stack)
        thread_count = max(options.cores // options.workers, 1)
        for _, cap_mib, (name, runner) in itertools.product(range(options.repeat), caps_mib, runners.items()):
            runner.cluster.stop_cluster()
            runner.cluster.start_cluster(options.workers, f"{cap_mib}MiB", thread_count, *options.cluster_options)
            measurement = measure_run(replace(runner, worker_memory_bytes=cap_mib * MIB), runner.workload.jobs)
            measurement.details["mispredicted_sorts"] = list_mispredicted_sorts(runner)
            print_measurement(f"{name} {cap_mib}", measurement)
            seconds.setdefault(name, {}).setdefault(cap_mib, []).append(measurement.elapsed_seconds)
    print("Median seconds, and their ratio to the fastest cap up to this one:")
    for name, runs in seconds.items():
        medians = [statistics.median(runs[cap_mib]) for cap_mib in caps_mib]
        for cap_mib, median, minimum in zip(caps_mib, medians, itertools.accumulate(medians, min), strict=True):
            print(f"{name} {cap_mib:5} MiB {median:7.2f} s {median / minimum:.2f}")
    print("The answers were NOT checked." if options.no_check else "Every answer matches the oracle.")
    if options.report:
        options.report.write_text(json.dumps(seconds, indent=1))


if __name__ == "__main__":
    main()
