"""Consecutive nights of ingest, batch and expiry, with a fault in each. TERCET_NIGHT_COUNT lengthens the run."""

import contextlib
import datetime
import json
import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from support.cluster import is_sanitized_build, read_process_state, wait_until
from support.data import REPOSITORY_DIRECTORY, generate_flows, generate_links, set_signs
from support.etcd import EtcdHistory, encode_text
from support.storage import configure_storage, wait_for_copies

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

NIGHT_COUNT = int(os.environ.get("TERCET_NIGHT_COUNT", "30"))
FIRST_DAY = datetime.datetime(2026, 1, 5, tzinfo=datetime.UTC)  # The day of generate_flows.
KEPT_DAY_COUNT = 3
JOBS = json.loads((REPOSITORY_DIRECTORY / "examples/demo.json").read_text())["jobs"]
REFUSED_JOB = JOBS[0] | {"name": "refused", "rounds": 1}
FAULTS = ["kill_worker", "kill_ingest", "pause_worker", "kill_metadata", "empty_disk", "refused_job"]


def ingest_night(cluster, night, fault):
    """Add the night's flows, and replace the previous night's links."""
    flows = generate_flows(20_000, seed=night)
    flows = flows.set_column(
        0, "start_time", pc.add(flows["start_time"], pa.scalar(night * 86_400_000, "duration[ms]"))
    )
    if fault == "kill_ingest":
        path = cluster.set_failpoint("ingest.before_commit", "once pause")
        process = cluster.start_command("ingest", "flows", cluster.write_table(flows), "--batch-id", night)
        cluster.wait_for_failpoint(path)
        process.kill()
    cluster.ingest_table("flows", flows, FLOW_SCHEMA, "--batch-id", night)
    links = generate_links(seed=night)
    if night > 0:
        cluster.ingest_table("links", generate_links(seed=night - 1), EDGE_SCHEMA, "--retract")
    cluster.ingest_table("links", links, EDGE_SCHEMA)
    return links


def run_night_batch(cluster, fault, target_id):
    """Run the jobs with stored output, inject `fault` after their first round, and check every result."""
    jobs = JOBS + [REFUSED_JOB] * (fault == "refused_job")
    leader_id = cluster.wait_for_leader()
    leader_pid = cluster.get_pid(leader_id)
    path = cluster.set_failpoint("round.after_barrier", "once pause", leader_id)
    process = cluster.start_command("run", cluster.write_json({"retention_seconds": 10, "jobs": jobs}), "--json")
    cluster.wait_for_failpoint(path)
    wait_until(lambda: read_process_state(leader_pid) == "T", "the leader pauses")
    if target_id:
        (cluster.pause_process if fault == "pause_worker" else cluster.kill_process)(target_id)
    if fault != "kill_leader":
        os.kill(leader_pid, signal.SIGCONT)
    report = cluster.finish_batch(process, expected_status=3 * (fault == "refused_job"))
    directory = cluster.create_path()
    cluster.run_command("export", report["jobs"][0]["job_id"], "--output", directory / JOBS[0]["name"])
    cluster.oracle.check_batch(JOBS, {"jobs": report["jobs"][: len(JOBS)]}, directory)
    shutil.rmtree(directory)


def trim_datasets(cluster, night, links):
    watermark = FIRST_DAY + datetime.timedelta(days=night + 1.5 - KEPT_DAY_COUNT)  # Mid-day, to force a rewrite.
    cluster.run_command("dataset", "expire", "flows", "--before", watermark.isoformat())
    flows = cluster.tables["flows"]
    cluster.tables["flows"] = flows.filter(pc.greater_equal(flows["start_time"], watermark))
    cluster.run_command("dataset", "compact", "links", "--net")
    net_links = links.group_by(list(EDGE_SCHEMA)).aggregate([("sign", "sum")])
    indexes = np.repeat(np.arange(len(net_links)), net_links["sign_sum"].to_numpy())
    cluster.tables["links"] = set_signs(net_links.take(indexes).select(list(EDGE_SCHEMA)), 1)


def read_heap_bytes(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0])


def measure_resources(cluster, etcd):
    """Wait until the batches have expired and their files are deleted, then return what remains."""
    wait_until(lambda: not cluster.run_json("batch", "list")["batches"], "every batch has expired")
    wait_for_copies(cluster, 3)
    directories = map(cluster.get_data_directory, cluster.list_process_ids("worker"))
    request = {"key": encode_text("\0"), "range_end": encode_text("\0")}
    entries = etcd.call_until_answered("metadata-0", "kv/range", request)["kvs"]
    etcd_status = etcd.call_until_answered("metadata-0", "maintenance/status", {})
    # No fault restarts these after the ninth night, so a leak would accumulate in them.
    process_ids = {"leader": cluster.wait_for_leader(), "worker": "worker-0", "etcd": "metadata-0"}
    return {
        "disk_bytes": sum(measure_directory(directory) for directory in directories),
        "catalog_bytes": sum(len(entry["key"]) + len(entry.get("value", "")) for entry in entries) * 3 // 4,
        "etcd_file_bytes": int(etcd_status["dbSize"]),
        "raft_index": int(etcd_status["raftIndex"]),
    } | {f"{role}_bytes": read_heap_bytes(cluster.get_pid(name)) for role, name in process_ids.items()}


def measure_directory(directory):
    size = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size if path.is_file() else 0
    return size


def test_nights_with_faults_keep_results_right_and_resources_flat(start_cluster):
    cluster = start_cluster(4, "32MiB", coordinator_count=3)
    # Parts that a killed leader had placed are kept for orphan_grace_seconds.
    configure_storage(
        cluster, batch_retention_count=5, upload_lease_seconds=5, quarantine_seconds=1, orphan_grace_seconds=20
    )
    etcd = EtcdHistory(cluster)
    samples = []
    for night in range(NIGHT_COUNT):
        fault = "kill_leader" if night in (2, 8) else FAULTS[night % len(FAULTS)]
        worker_id = f"worker-{1 + night // len(FAULTS) % 3}"
        target_ids = {
            "kill_leader": cluster.wait_for_leader(),
            "kill_metadata": f"metadata-{1 + night // len(FAULTS) % 2}",
        }
        target_id = None if fault in ("kill_ingest", "refused_job") else target_ids.get(fault, worker_id)
        links = ingest_night(cluster, night, fault)
        run_night_batch(cluster, fault, target_id)
        trim_datasets(cluster, night, links)
        if fault == "empty_disk":
            cluster.replace_data_directory(target_id)
        if target_id:
            (cluster.resume_process if fault == "pause_worker" else cluster.start_process)(target_id)
        cluster.wait_until_healthy()
        if (night + 1) % max(10, NIGHT_COUNT // 7) == 0:
            samples.append(measure_resources(cluster, etcd))
            print(night + 1, samples[-1], flush=True)
    first, last = samples[0], samples[-1]
    assert last["disk_bytes"] < 1.2 * first["disk_bytes"], samples
    # A checkpoint has up to 64 summaries per dataset, which takes more than 30 nights. The changes grow to its size.
    assert max(sample["catalog_bytes"] for sample in samples) < (160 if NIGHT_COUNT <= 30 else 256) << 10, samples
    for name in [] if is_sanitized_build() else ["leader_bytes", "worker_bytes"]:
        assert last[name] < first[name] + (4 << 20), samples
    cluster.check_peak_memory(32 << 20)
