"""Run one sort whose fetches are slowed by a failpoint, under crashes and pauses. Every scenario must finish.

It needs a build with failpoints, such as that of `make test`.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import tempfile
from collections.abc import Iterable
from pathlib import Path

from bench.compare import parse_options, start_tercet
from bench.runners import TercetRunner
from bench.worker_faults import Fault, WorkerFaults, run_checked_batch

RESTART_SECONDS = 0.4
PAUSE_SECONDS = 1.5
CRASH_COUNT = 10


def run_scenarios(runner: TercetRunner, failpoint_path: Path, fetch_delay_ms: int, seed: int) -> None:
    faults = WorkerFaults(runner.cluster, random.Random(seed))
    crash = functools.partial(faults.kill_worker, restart_seconds=RESTART_SECONDS)

    def run_sort(label: str, fault: Fault = crash, delays: Iterable[float] = (), **fields: float) -> float:
        report = run_checked_batch(runner, faults.inject_faults([fault], delays), **fields)
        job = report["jobs"][0]
        figures = {
            "seconds": job["elapsed_seconds"],
            "fault_count": faults.fault_count,
            "rounds_used": job["rounds"]["used"],
            "part_count": job["result"]["part_count"],
            "repeated_share": round(job["retry_bytes"] / job["round_details"][-1]["bytes_sent"], 4),
        }
        print(f"{label}: {json.dumps(figures)}", flush=True)
        return float(job["elapsed_seconds"])

    failpoint_path.write_text(f"sleep {fetch_delay_ms}")
    seconds = run_sort("no fault")
    run_sort("one pause", functools.partial(faults.pause_worker, seconds=PAUSE_SECONDS), [seconds / 2])
    run_sort("two crashes, stall timeout of 1 s", crash, [seconds / 5, 1.3], stall_timeout_seconds=1)
    run_sort(f"exactly {CRASH_COUNT} crashes", crash, [seconds / CRASH_COUNT] * CRASH_COUNT)
    for _ in range(2):
        run_sort(f"{CRASH_COUNT} crashes per fault-free duration", crash, faults.draw_delays(seconds / CRASH_COUNT))
    failpoint_path.write_text("sleep 500")
    run_sort("500 ms per fetch")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.shuffle_faults", description=__doc__)
    parser.add_argument("--fetch-delay-ms", type=int, default=60, help="choose it so that the sort takes 20 s or more")
    parser.add_argument("--fault-seed", type=int, default=1)
    options = parse_options(parser)
    options.jobs, options.workers, options.worker_memory_mib = "^sort-flow-key$", 24, 32
    with contextlib.ExitStack() as stack:
        failpoint_directory = stack.enter_context(tempfile.TemporaryDirectory())
        os.environ["TERCET_FAILPOINT_DIRECTORY"] = failpoint_directory
        failpoint_path = Path(failpoint_directory) / "exchange.before_serve"
        run_scenarios(start_tercet(options, stack), failpoint_path, options.fetch_delay_ms, options.fault_seed)


if __name__ == "__main__":
    main()
