"""Open bugs of the readers, the repair and the backup procedure. Each test fails on its last assertion."""

import contextlib
import json
import re
import tarfile
from datetime import UTC, datetime

import pandas as pd
import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM, Cluster, wait_until
from support.disks import mount_small_disks
from support.dry_run import preview_input
from support.storage import configure_storage, generate_rows, ingest_rows, kill_workers
from tercet import Client
from test_backup_procedures import read_documented_scripts, run_script
from test_ingest_lldp import format_table
from test_ingest_misreads import format_lines
from test_ingest_readings import make_google_entry
from test_space_priorities import measure_used_share


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("journal/long-rack-outage-stops-ingest.md")
def test_ingest_works_through_a_long_outage_of_one_of_four_racks(start_cluster):
    cluster = start_cluster(4, "64MiB", options=["--racks", 4])
    worker_ids = cluster.list_process_ids("worker")
    mount_small_disks(cluster, worker_ids, "64m")
    while (used_share := measure_used_share(cluster, worker_ids)) < 0.75:
        table = generate_rows(300_000 if used_share < 0.68 else 50_000, seed=len(cluster.commands))
        ingest_rows(cluster, "t", table)
        cluster.wait_until_healthy()
    configure_storage(cluster, repair_grace_seconds=1)
    kill_workers(cluster, worker_ids[3:])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: measure_used_share(cluster, worker_ids[:3]) > 0.96, "the disks fill", timeout_seconds=60)
    receipt = ingest_rows(cluster, "new", generate_rows(150_000, seed=0), expected_status=None)
    assert "error" not in receipt


@mark_open_bug("journal/changed-reading-stores-file-twice.md")
def test_an_unchanged_file_is_not_stored_again_with_another_reading(cluster):
    flow = {"type": "SFLOW_5", "time_flow_start_ns": 1722384059314899647, "sampler_address": "192.0.2.1"}
    flow |= {"src_addr": "10.0.0.1", "dst_addr": "10.0.0.2", "etype": "IPv4", "proto": "TCP", "src_port": 1}
    flow |= {"dst_port": 443, "sampling_rate": 1000, "bytes": 70, "out_bytes": 10}
    path = cluster.create_path(".json")
    path.write_text(format_lines(flow))
    command = ["ingest", "reread", path, "--keep", "out_bytes"]
    cluster.run_command(*command, "--no-scale-column", "out_bytes")  # Gives the records that release 0.4.0 stores.
    cluster.run_command(*command, expected_status=None)
    assert cluster.run_json("dataset", "describe", "reread")["record_count"] == 1


@mark_open_bug("journal/backup-omits-linked-data-directory.md")
def test_the_host_backup_has_the_segments_of_a_linked_data_directory(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "t", generate_rows(100, seed=0))
    cluster.stop_cluster()
    data_directory = cluster.cluster_directory / "data"
    data_directory.symlink_to(data_directory.rename(cluster.create_path()))
    run_script(cluster, read_documented_scripts()["host_backup"])
    with tarfile.open(cluster.directory / "host-backup.tar") as archive:
        assert any(name.endswith(".segment") for name in archive.getnames())


@mark_open_bug("journal/narrow-schema-merges-google-connections.md")
def test_google_connections_are_compared_by_fields_that_the_schema_lacks(tmp_path):
    schema_path = tmp_path / "schema.json"
    columns = [{"name": "start_time", "type": "timestamp"}, {"name": "bytes", "type": "u64"}]
    schema_path.write_text(json.dumps({"columns": columns}))
    entries = [make_google_entry(reporter, port, 100, is_wrapped=True) for reporter, port in [("SRC", 1), ("DEST", 2)]]
    assert preview_input(format_lines(*entries), "--schema", schema_path).get("record_count") == 2


@mark_open_bug("journal/chained-lldp-command-is-refused.md")
@pytest.mark.parametrize("command", ["show clock ; show lldp neighbors", "show lldp neighbors\nshow lldp neighbors"])
def test_a_chained_or_echoed_lldp_command_keeps_its_device(command):
    assert preview_input(format_table("sw1# ", ["sw2"], command=command)).get("record_count") == 1


@mark_open_bug("journal/counter-ending-in-attribute-is-unscaled.md")
def test_a_counter_whose_name_ends_in_an_attribute_is_scaled_or_refused():
    document = preview_input("host,bytes,frames_vlan10,sampling_rate\na,100,2,1000\n", "--apply-sampling-rate")
    assert "error" in document or document["records"][0]["frames_vlan10"] == 2000


@mark_open_bug("journal/categorical-time-objects-coerced.md")
def test_a_categorical_column_of_mixed_time_objects_is_kept_or_refused(cluster):
    time = datetime(2026, 1, 5, 12, tzinfo=UTC)
    frame = pd.DataFrame({"time": pd.Series([time.replace(tzinfo=None), time], dtype=object).astype("category")})
    with contextlib.suppress(ValueError):
        Client(cluster.cluster_directory, TERCET_PROGRAM).ingest_table("categories", frame, timezone="Europe/Paris")
        assert "T12:00:00" in cluster.run_command("sort", "categories", "--key", "time", "--output", "-").stdout


@mark_open_bug("journal/stream-batch-refused-for-nullability.md")
def test_a_stream_accepts_a_batch_that_differs_only_in_nullability(cluster):
    batch = pa.record_batch([[1]], schema=pa.schema([pa.field("value", pa.int64(), nullable=False)]))
    reader = pa.RecordBatchReader.from_batches(pa.schema([("value", pa.int64())]), [batch])
    receipt = None
    with contextlib.suppress(pa.ArrowInvalid):
        receipt = Client(cluster.cluster_directory, TERCET_PROGRAM).ingest_table("nullability", reader)
    assert receipt is not None


@mark_open_bug("journal/erase-command-splits-link-target.md")
def test_the_erase_command_keeps_a_directory_that_a_link_target_starts_with(tmp_path):
    host = Cluster(tmp_path)
    for directory in ("disk", "disk 2", host.cluster_directory / "data", host.cluster_directory / "config"):
        (tmp_path / directory).mkdir(parents=True)
    (host.cluster_directory / "config/worker-0.json").write_text("{}\n")
    (host.cluster_directory / "data/worker-0").symlink_to(tmp_path / "disk 2")
    (tmp_path / "disk/unrelated").touch()
    scripts = read_documented_scripts()
    function = re.match(r"list_paths.*?^}\n", scripts["host_backup"], re.DOTALL | re.MULTILINE)[0]
    run_script(host, "set +e\n" + function + scripts["host_erase"] + "true\n")
    assert (tmp_path / "disk/unrelated").exists()
