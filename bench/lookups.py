"""Count the bytes that time filters and lookups of rare addresses read from a cold cache, for each build."""

import argparse
import contextlib
import ipaddress
import json
from dataclasses import replace
from pathlib import Path

import duckdb

from bench.cold.resources import evict_file
from bench.compare import create_oracle, parse_options, start_builds
from bench.worker_faults import run_checked_batch

TIME_RANGES = {"hour": ("09:00", "10:00"), "unaligned-hour": ("09:30", "10:30"), "15-minutes": ("09:15", "09:30")}
MAX_RARE_FLOW_COUNT = 20


def list_filters(paths: list[Path]) -> dict[str, str]:
    filters = {
        name: f"start_time >= '2026-01-05T{begin}:00Z' and start_time < '2026-01-05T{end}:00Z'"
        for name, (begin, end) in TIME_RANGES.items()
    }
    for column in ("src_addr", "dst_addr"):
        counts = duckdb.read_parquet([str(path) for path in paths]).aggregate(f"{column} as address, count(*) as flows")
        rare_counts = counts.filter(f"flows <= {MAX_RARE_FLOW_COUNT}")
        for (packed,) in rare_counts.aggregate(
            "arg_max(address, (flows, hash(address)))", "hex(address) like '00%'"
        ).fetchall():
            address = ipaddress.IPv6Address(packed).ipv4_mapped or ipaddress.IPv6Address(packed)
            filters[f"{column}-v{address.version}"] = f"{column} = '{address}'"
    return dict(sorted(filters.items()))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.lookups", description=__doc__)
    options = parse_options(parser, records=32_000_000, workers=4, worker_memory_mib=128, jobs="^f2-flow-key-all$")
    results: dict[str, dict[str, int]] = {}
    with contextlib.ExitStack() as stack:
        runners = start_builds(options, stack)
        workload = runners["tercet"].workload
        jobs = [
            {"name": name, "kind": "sort", "dataset": "flows", "key": ["start_time"], "where": where}
            for name, where in list_filters(workload.list_files("flows")).items()
        ]
        oracle = None if options.no_check else create_oracle(replace(workload, jobs=jobs))
        for name, runner in runners.items():
            dataset = runner.cluster.run_json("dataset", "describe", "flows")
            print(f"{name} stores {dataset['size_bytes'] / dataset['record_count']:.2f} bytes per flow")
            results[name] = {"stored": dataset["size_bytes"]}
            runner.wait_for_replication()
            for job in jobs:
                for path in runner.cluster.cluster_directory.rglob("*.segment"):
                    evict_file(path)
                job_runner = replace(runner, workload=replace(workload, jobs=[job]), oracle=oracle)
                size = run_checked_batch(job_runner, contextlib.nullcontext())["io"]["storage_read_bytes"]
                results[name][str(job["name"])] = size
                print(f"  {job['name']:<16}{size / 1e6:8.1f} MB {size / dataset['size_bytes']:8.2%}", flush=True)
    print("The answers were NOT checked." if options.no_check else "Every answer matches the oracle.")
    if options.report:
        options.report.write_text(json.dumps(results, indent=1))


if __name__ == "__main__":
    main()
