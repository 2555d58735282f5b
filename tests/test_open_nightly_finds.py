"""Open bugs of incremental jobs and stored tables. Each test fails on its last assertion."""

from pathlib import Path

import numpy as np
import pytest
import test_incremental_sort
from support.cluster import is_sanitized_build
from support.data import build_table
from support.failpoint_gate import FailpointGate
from test_export_damage import flip_digit_bit
from test_incremental_second_pass import ingest_day, make_job

cluster = test_incremental_sort.cluster
create_nights = test_incremental_sort.create_nights
export_root = test_incremental_sort.export_root


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/replanned-sort-keeps-damaged-file.md")
def test_a_sort_that_is_planned_again_replaces_a_damaged_file(cluster, create_nights):
    nights = create_nights({"net": test_incremental_sort.NET_JOB | {"on_unmatched": "drop"}}, format_name="csv")
    nights.ingest_days([0, 1])
    nights.ingest_rows(nights.generate_rows([0], 1), -1)
    cluster.run_command(*nights.make_command())
    damaged_path, *_, deleted_path = nights.list_paths("net")
    flip_digit_bit(damaged_path)
    damaged_content = damaged_path.read_bytes()
    nights.ingest_days([2])

    gate = FailpointGate(cluster, "export.before_publish")
    process = cluster.start_command(*nights.make_command())
    gate.wait_for_thread()
    deleted_path.unlink()
    gate.release_thread()
    cluster.finish_batch(process)
    damaged_paths = [path for path in nights.list_paths("net") if path.read_bytes() == damaged_content]
    assert not damaged_paths


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/one-crash-aborts-moved-deciles.md")
def test_moved_deciles_have_no_task_whose_loss_exceeds_the_budget(cluster):
    generator, jobs = np.random.default_rng(1), [make_job("deciles", percentiles=list(range(10, 100, 10)))]
    ingest_day(cluster, "deciles", 0, generator.integers(10**9, size=600_000))
    cluster.run_batch(jobs)
    ingest_day(cluster, "deciles", 1, generator.integers(4 * 10**8, size=200_000))
    (report,) = cluster.run_batch(jobs)["jobs"]
    task_counts = [entry["task_count"] for entry in report["round_details"] if entry["is_full_shuffle"]]
    assert len(report["round_details"]) < report["rounds"]["budget"] or 1 not in task_counts


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/table-labels-exceed-leader-cap.md")
def test_the_labels_of_a_stored_table_stay_within_the_leaders_cap(start_cluster):
    cluster, schema, label_count = start_cluster(2), {"key": "u32"}, 700_000
    table_path = cluster.create_path(".csv")
    table_path.write_text("key,label\n" + "".join(f"{key},{key:062}\n" for key in range(label_count)))
    cluster.run_command("table", "put", "zone", table_path)
    cluster.ingest_table("keys", build_table(schema, {"key": np.arange(0, label_count, 500)}), schema)
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up", "--coordinator-memory", "32MiB")
    cluster.run_batch([{"name": "top", "kind": "heavy_hitters", "dataset": "keys", "key": ["zone(key)"], "phi": 1e-4}])

    lines = Path(f"/proc/{cluster.get_pid('coordinator-0')}/status").read_text().splitlines()
    anonymous_kibibytes = sum(int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "RssShmem")))
    assert anonymous_kibibytes <= 32 << 10
