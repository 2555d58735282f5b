"""Run the benchmarks behind docs/performance.md. Each step is one process of `bench.compare`, and fails alone."""

import argparse
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bench.compare import create_oracle, load_workload
from bench.generate import generate_missing_data
from bench.runners import REPOSITORY_DIRECTORY

MANIFEST_DIRECTORY = REPOSITORY_DIRECTORY / "bench/manifests"
SINGLE_JOBS = [
    "^percentiles-bytes-all$",
    "^ranks-bytes-all$",
    "^f2-flow-key-all$",
    "^heavy-hitters-src-subnet-bytes-all$",
    "^distinct-src-all$",
    "^components-all$",
]
SPARK_SAMPLE = "--spark-options=--sample 40"
# A step's workload, which names its manifest and its data, and its options for `bench.compare`.
STEPS = {
    "nightly": ("nightly", ["--statistics", "--kill-worker"]),
    "sort": ("nightly", ["--jobs", "^sort-flow-key$", "--export", "--peers", "duckdb", "spark", "--read-with-spark"]),
    "kinds": ("nightly", ["--jobs", "|".join(SINGLE_JOBS), "--subsets", *SINGLE_JOBS]),
    "holdout": ("holdout", ["--statistics"]),
    "nightly-spark": ("nightly", ["--peers", "spark", SPARK_SAMPLE]),
    "holdout-spark": ("holdout", ["--peers", "spark", SPARK_SAMPLE]),
}
BASELINE_STEPS = {"nightly", "sort", "kinds"}


def run_module(module: str, *arguments: object) -> int:
    return subprocess.run([sys.executable, "-m", module, *map(str, arguments)], cwd=REPOSITORY_DIRECTORY).returncode


def get_data_directory(options: argparse.Namespace, workload: str) -> Path:
    return Path(options.directory.resolve() / f"{workload}-{options.records}-{options.seed}")


def prepare_workload(options: argparse.Namespace, workload: str) -> None:
    """Generate the data and compute the expected answers, unless an earlier invocation did."""
    directory = get_data_directory(options, workload)
    seed = options.seed + (workload == "holdout")
    generate_missing_data(directory, options.records, options.records // 5, seed, workload)
    batch = MANIFEST_DIRECTORY / f"{workload}.json"
    create_oracle(load_workload(argparse.Namespace(data=directory, batch=batch, jobs="", only=None)))


def run_step(options: argparse.Namespace, step: str) -> bool:
    workload, step_options = STEPS[step]
    programs = [options.tercet, *([options.baseline] if options.baseline and step in BASELINE_STEPS else [])]
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(dir=options.directory.resolve()) as work_directory:
        status = run_module(
            "bench.compare",
            f"--data={get_data_directory(options, workload)}",
            f"--batch={MANIFEST_DIRECTORY / workload}.json",
            f"--work-directory={work_directory}",
            f"--report={options.directory.resolve() / step}.json",
            f"--cores={options.cores}",
            *(f"--tercet={program.resolve()}" for program in programs),
            *step_options,
            *options.compare_options,
        )
    print(f"Step {step} {'FAILED' if status else 'finished'} after {time.monotonic() - start_time:.0f} s.", flush=True)
    return status == 0


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.suite", description=__doc__)
    add_option = parser.add_argument
    add_option("steps", nargs="*", metavar="STEP", help=f"default: {' '.join(STEPS)}")
    add_option("--directory", type=Path, required=True, help="for the data, the clusters and each step's STEP.json")
    add_option("--seed", type=int, required=True)
    add_option("--records", type=int, default=100_000_000, help="flows; there are a fifth as many link events")
    add_option("--cores", type=int, default=16)
    add_option("--tercet", type=Path, default=REPOSITORY_DIRECTORY / "build/bin/tercet")
    add_option("--baseline", type=Path, help="an older program, which is reported as tercet-2")
    add_option("--prepare-only", action="store_true", help="stop after the data and the expected answers")
    add_option("--compare-options", type=shlex.split, default=[], help="more options for bench.compare")
    options = parser.parse_args()
    steps = options.steps or list(STEPS)
    if unknown_steps := set(steps) - set(STEPS):
        parser.error(f"unknown steps {sorted(unknown_steps)}, expected some of {list(STEPS)}")
    options.directory.mkdir(parents=True, exist_ok=True)
    for workload in dict.fromkeys(STEPS[step][0] for step in steps):
        prepare_workload(options, workload)
    failed_steps = [] if options.prepare_only else [step for step in steps if not run_step(options, step)]
    if failed_steps:
        sys.exit(f"failed steps: {' '.join(failed_steps)}")


if __name__ == "__main__":
    main()
