"""A cluster directory of each release opens whole, also when its migration is killed at each step."""

import itertools
import json
import re
import shutil
from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import Cluster, wait_until
from support.daily_log import SCHEMA as LOG_SCHEMA
from support.daily_log import get_reuse_counts
from support.data import REPOSITORY_DIRECTORY
from support.etcd import damage_database
from support.http_api import send_request
from support.storage import (
    DAY_MS,
    assert_dataset_equals,
    build_sort_job,
    count_rows,
    expire_before,
    generate_rows,
    ingest_rows,
    read_parts,
    restart_worker,
    select_from,
)
from upgrade import create_disks_fixture, create_storage_fixture
from upgrade.archives import extract_archive
from upgrade.create_fixture import JOBS, RETENTION_SECONDS, SCHEMAS, get_archive_path

VERSIONS = ["0.1.0", "0.2.0", "0.3.0", "0.3.1"]
FIRST_RELEASE_FAILPOINTS = ["migration.after_seal", "migration.before_identity"]  # Only 0.1.0 needs these steps.
DATASET_FIELDS = ["record_count", "retraction_count", "replica_count", "schema", "watermark"]


def list_migration_failpoints():
    sources = (path.read_text() for path in (REPOSITORY_DIRECTORY / "src").rglob("*.cpp"))
    return sorted({name for text in sources for name in re.findall(r'evaluate_failpoint\("(migration\.\w+)"', text)})


@pytest.fixture
def cluster(request, tmp_path):
    """The stopped cluster, with the release's answers in `expected`."""
    version, coordinator_count = getattr(request, "param", ("0.1.0", 1))
    cluster = (IsolatedCluster if coordinator_count > 1 and has_network_namespaces() else Cluster)(tmp_path)
    extract_archive(cluster, get_archive_path(version, coordinator_count), coordinator_count)
    cluster.version = version
    cluster.expected = json.loads((tmp_path / "expected.json").read_text())
    for name, schema in SCHEMAS.items():
        cluster.tables[name] = pq.read_table(tmp_path / f"{name}.parquet")
        cluster.oracle.set_dataset(name, schema, cluster.tables[name])
    yield cluster
    cluster.close_cluster()


def kill_migration(cluster, failpoint_name):
    failpoint = cluster.set_failpoint(failpoint_name, "once crash")
    cluster.run_command("cluster", "up", expected_status=None)
    cluster.wait_for_failpoint(failpoint)
    cluster.stop_cluster()


def list_magics(cluster):
    """Return the versioned magics, and the headers of stored records, in the files of a stopped cluster."""
    paths = (path for path in (cluster.cluster_directory / "data").rglob("*") if path.is_file())
    pattern = re.compile(rb"TCT[A-Z]{3}0\d|i\xff{4}[\x03-\x09]\0{3}")
    return {magic for path in paths for magic in pattern.findall(path.read_bytes())}


def check_datasets(cluster):
    assert sorted(dataset["name"] for dataset in cluster.run_json("dataset", "list")["datasets"]) == sorted(SCHEMAS)
    for name, expected in cluster.expected["datasets"].items():
        description = cluster.run_json("dataset", "describe", name)
        assert [description[field] for field in DATASET_FIELDS] == [expected[field] for field in DATASET_FIELDS]
    assert cluster.run_json("storage", "status")["settings"]["quarantine_seconds"] == 77
    for ingest_id, expected in cluster.expected["acknowledgements"].items():
        if ingest_id != "events-1":  # It was undone.
            path = cluster.directory / f"{ingest_id}.parquet"
            acknowledgement = cluster.ingest_files(ingest_id.partition("-")[0], [path], "--batch-id", ingest_id)
            assert (acknowledgement["duplicate"], acknowledgement["sequence"]) == (True, expected["sequence"])
    cluster.run_checked_batch(JOBS)


def check_changes(cluster):
    """Undo an ingest of the release, ingest across its watermark, and expire a part of its records."""
    cluster.run_command("dataset", "undo", "events", "events-3")
    undone_values = set(pq.read_table(cluster.directory / "events-3.parquet")["value"].to_pylist())
    events = cluster.tables["events"]
    kept = events.filter([value not in undone_values for value in events["value"].to_pylist()])
    added = generate_rows(200, seed=9, day_count=2)
    unexpired = added.filter(added["time"].cast("int64").to_numpy() >= DAY_MS)
    acknowledgement = cluster.ingest_files("events", [cluster.write_table(added)], "--batch-id", "added")
    assert acknowledgement["expired_record_count"] == len(added) - len(unexpired) > 0
    cluster.oracle.set_dataset("events", SCHEMAS["events"], [cluster.write_table(kept), cluster.write_table(unexpired)])
    cluster.run_checked_batch(JOBS[:1])
    expire_before(cluster, "events", 3)
    assert 0 < len(select_from(kept, 3)) < len(kept)
    cluster.oracle.set_dataset("events", SCHEMAS["events"], select_from(kept, 3))
    cluster.run_checked_batch(JOBS[:1])


def replace_every_disk(cluster):
    """Afterwards, each stored file is a copy that repair has made."""
    for worker_id in cluster.list_process_ids("worker"):
        cluster.wait_until_healthy()
        restart_worker(cluster, worker_id)
    cluster.wait_until_healthy()


def check_stored_output(cluster, report):
    directory = cluster.create_path()
    for job in report["jobs"]:
        if job["kind"] == "sort":
            cluster.run_command("export", job["job_id"], "--output", directory / job["name"])
    cluster.oracle.check_batch(JOBS, report, directory)


def check_batches(cluster):
    report = cluster.run_json("batch", "show", "finished")
    for job, expected in zip(report["jobs"], cluster.expected["report"]["jobs"], strict=True):
        if cluster.version == "0.1.0":
            assert "result" not in job and job.pop("verification_error")
            job["result"] = job.pop("unverified_result")
        assert expected["result"].items() <= job["result"].items()
        assert (job["state"], job["rounds"]) == (expected["state"], expected["rounds"])
        assert not {"unverified_result", "verification_error"} & set(job)
    check_stored_output(cluster, report)
    # The plans have changed, so a batch that was running cannot continue. It keeps its snapshot for a rerun.
    interrupted = cluster.run_json("batch", "wait", "interrupted", expected_status=4)
    assert all("upgraded" in job["error"] for job in interrupted["jobs"])
    check_stored_output(cluster, cluster.run_json("batch", "rerun", "interrupted"))


def check_everything(cluster):
    cluster.wait_until_healthy()
    check_batches(cluster)
    check_datasets(cluster)
    check_changes(cluster)


@pytest.mark.parametrize("cluster", list(itertools.product(VERSIONS, [1, 3])), indirect=True, ids=str)
def test_a_released_cluster_opens_whole(cluster):
    cluster.run_command("cluster", "up")
    check_everything(cluster)
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    cluster.run_checked_batch(JOBS)


@pytest.mark.parametrize("cluster", [(version, 1) for version in VERSIONS], indirect=True, ids=str)
def test_repair_copies_the_files_of_the_release(cluster):
    cluster.run_command("cluster", "up")
    replace_every_disk(cluster)
    check_everything(cluster)


def test_member_lists_index_files_and_an_export_of_the_release_stay_usable(request, tmp_path):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, create_storage_fixture.get_archive_path("0.3.1"))
    assert {b"TCTGRP01", b"TCTIDX01"} <= list_magics(cluster)
    cluster.run_command("cluster", "up")
    tables = list(map(create_storage_fixture.build_ingest_table, range(create_storage_fixture.INGEST_COUNT)))
    for index, table in enumerate(tables):
        assert ingest_rows(cluster, "t", table, "--batch-id", index)["duplicate"]
    replace_every_disk(cluster)
    cluster.run_command("dataset", "undo", "t", 5)
    expire_before(cluster, "t", 1)
    assert_dataset_equals(cluster, "t", [select_from(table, 1) for table in tables[:5] + tables[6:]])
    export_directory = tmp_path / "export"
    next(export_directory.glob("all/part-*")).unlink()
    cluster.run_command("batch", "repair", "export", "--output", export_directory)
    expected_rows = count_rows([tables[0][: create_storage_fixture.EXPORT_ROW_COUNT]])
    assert count_rows(read_parts(export_directory / "all")) == expected_rows


def check_disks_fixture(cluster, directory, is_reuse_expected):
    """Check every record, table and token that create_disks_fixture has stored, and its incremental jobs."""
    tables = [pq.read_table(path) for path in sorted(directory.glob("day-*.parquet"))]
    records = pa.concat_tables(tables)
    cluster.oracle.set_dataset("log", LOG_SCHEMA, records)
    cluster.run_checked_batch([build_sort_job("log")])
    for day, table in enumerate(tables):
        assert cluster.ingest_files("log", [cluster.write_table(table)], "--batch-id", day)["duplicate"]
    jobs = create_disks_fixture.INCREMENTAL_JOBS
    expected_counts = (len(records), 0) if is_reuse_expected else (0, len(records))
    assert get_reuse_counts(cluster.run_checked_batch(jobs)) == {job["name"]: expected_counts for job in jobs}

    processes = json.loads((cluster.cluster_directory / "cluster.json").read_text())["processes"]
    reader, revoked = (Cluster(cluster.create_path()) for _ in range(2))
    for client, name in [(reader, "reader"), (revoked, "revoked")]:
        shutil.copytree(directory / name, client.cluster_directory)
        path = client.cluster_directory / "cluster.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"processes": processes}))
        (client.cluster_directory / "credentials/token").chmod(0o600)
    batch_id = reader.run_json("totals", "log", "--group-by", "services(port)")["batch_id"]
    counts = {row["services_port"]: row["count"] for row in reader.run_json("batch", "results", batch_id)}
    assert counts == Counter(create_disks_fixture.SERVICES.get(port, "") for port in records["port"].to_pylist())
    assert reader.run_json("dataset", "drop", "log", expected_status=1)["error"]["code"] == "permission_denied"
    assert revoked.run_json("dataset", "list", expected_status=1)["error"]["code"] == "unauthenticated"
    (report,) = reader.run_json("totals", "log", "--run-id", f"named-{is_reuse_expected}")["jobs"]
    assert report["result"]["rows"] == [{"count": sum(records["sign"].to_pylist())}]


def test_disks_tokens_tables_and_summaries_of_the_release_open_whole(request, tmp_path):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, create_disks_fixture.get_archive_path("0.4.0"))
    summary_paths = list(cluster.cluster_directory.glob("data/*/disk-*/summaries/*/*"))
    assert summary_paths
    kill_migration(cluster, "metadata.before_cold_start")  # Creates certificates for the new addresses.
    shutil.copyfile(tmp_path / "token", cluster.cluster_directory / "credentials/token")
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    # The summaries of 0.4.0 do not identify their history, so docs/incremental.md says that they are not reused.
    check_disks_fixture(cluster, tmp_path, is_reuse_expected=False)
    wait_until(lambda: not any(path.exists() for path in summary_paths), "the release's summary files are deleted")
    cluster.stop_cluster()
    assert max(magic[-1] - ord("0") if magic.startswith(b"TCT") else magic[5] for magic in list_magics(cluster)) == 6
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "finalize")
    cluster.run_checked_batch(create_disks_fixture.INCREMENTAL_JOBS)
    cluster.stop_cluster()
    cluster.run_command("cluster", "up")
    cluster.wait_until_healthy()
    check_disks_fixture(cluster, tmp_path, is_reuse_expected=True)


@pytest.mark.parametrize("cluster", [("0.3.1", 1)], indirect=True, ids=str)
def test_no_new_format_is_written_before_the_feature_version_is_raised(cluster):
    released_magics = list_magics(cluster)
    kill_migration(cluster, "migration.before_raise")
    assert list_magics(cluster) == released_magics
    cluster.run_command("cluster", "up")
    assert json.loads(send_request(cluster, "get", "/v1/cluster")[1])["feature_version"] == 7
    cluster.run_command("batch", "wait", "interrupted", expected_status=4)
    cluster.stop_cluster()
    assert list_magics(cluster) - released_magics == {b"TCTCMT07", b"i\xff\xff\xff\xff\x07\0\0\0"}


@pytest.mark.parametrize(
    ("cluster", "failpoint_name"),
    [(("0.1.0", 1), name) for name in list_migration_failpoints()]
    + [((VERSIONS[-1], 1), name) for name in list_migration_failpoints() if name not in FIRST_RELEASE_FAILPOINTS],
    indirect=["cluster"],
    ids=str,
)
def test_a_killed_migration_resumes(cluster, failpoint_name):
    kill_migration(cluster, failpoint_name)
    cluster.run_command("cluster", "up")
    check_everything(cluster)


@pytest.mark.parametrize("cluster", [("0.2.0", 1)], indirect=True, ids=str)
def test_output_that_a_release_leaked_is_collected_and_not_adopted(cluster):
    cluster.run_command("cluster", "up")
    report = cluster.run_json("run", cluster.write_json({"seed": 7, "jobs": JOBS}), "--run-id", "leaked")
    check_stored_output(cluster, report)
    cluster.run_command("batch", "delete", "leaked")
    expected_bytes = cluster.expected["output_bytes"]
    wait_until(
        lambda: cluster.run_json("storage", "status")["output_bytes"] == expected_bytes, "only owned output remains"
    )
    check_batches(cluster)


@pytest.mark.parametrize("cluster", [(version, 1) for version in VERSIONS], indirect=True, ids=str)
def test_recover_reads_the_commit_records_of_the_release(cluster):
    shutil.rmtree(cluster.cluster_directory / "data/metadata-0")
    assert cluster.run_json("cluster", "recover")["is_metadata_replaced"]
    assert cluster.get_status()["is_finalized"]
    check_datasets(cluster)
    check_changes(cluster)


@pytest.mark.parametrize("cluster", [("0.2.0", 1)], indirect=True, ids=str)
def test_a_removal_by_a_release_becomes_permanent(cluster):
    cluster.run_command("cluster", "up")

    def list_removed_workers():
        return json.loads(send_request(cluster, "get", "/v1/cluster")[1]).get("removed_workers")

    assert wait_until(list_removed_workers, "the leader stores the removal") == [3]
    check_datasets(cluster)


def test_a_released_disk_of_another_cluster_is_moved_aside(cluster, start_cluster):
    other = start_cluster()
    other.ingest_table("events", generate_rows(100, seed=5), SCHEMAS["events"])
    other.wait_until_healthy()
    other.kill_process("worker-0")
    other.replace_data_directory("worker-0", cluster.cluster_directory / "data/worker-0")
    other.start_process("worker-0")
    assert "another cluster" in other.get_process("worker-0")["detail"]
    other.wait_until_healthy()
    other.run_checked_batch(JOBS[:1])


def test_a_result_that_was_damaged_before_the_upgrade_is_not_served(cluster):
    damage_database(cluster.cluster_directory / "data/metadata-0", rb'"device_count":67', 16)  # To 66.
    cluster.run_command("cluster", "up")
    manifest_path = cluster.write_json({"seed": 7, "retention_seconds": RETENTION_SECONDS, "jobs": JOBS})
    for command in (["batch", "wait"], ["batch", "results"], ["run", manifest_path, "--run-id"]):
        process = cluster.run_command(*command, "finished", expected_status=1)
        assert 'job "links" is unverified' in process.stderr and "device" not in process.stdout
    for command in (["batch", "show", "finished"], ["job", "show", "finished.3"]):
        text = cluster.run_command(*command).stdout
        assert all(part in text for part in ('job "links" is unverified', "batch rerun", "unverified_result"))
        assert "device" not in text

    def get_document(target):
        return json.loads(send_request(cluster, "get", f"/v1/{target}")[1])

    batches = [cluster.run_json("batch", "show", "finished"), get_document("batches/finished")]
    jobs = [cluster.run_json("job", "show", "finished.3"), get_document("jobs/finished.3")]
    for job in jobs + [batch["jobs"][3] for batch in batches]:
        assert "result" not in job and job["unverified_result"]["device_count"] == 66
    assert not any("result" in job for job in get_document("batches/finished/results?compact=1")["jobs"])
    results = get_document("batches/finished/results")
    assert results["rows"] == []
    assert [job["name"] for job in results["omitted_jobs"] if job["verification_error"]] == [
        job["name"] for job in JOBS
    ]

    report = cluster.run_json("batch", "rerun", "finished", "--all")
    assert report["jobs"][3]["result"]["device_count"] == 67
    check_stored_output(cluster, report)


@pytest.mark.parametrize("cluster", [("0.3.1", 1)], indirect=True)
def test_the_workers_of_a_release_get_further_disks(cluster):
    cluster.run_command("cluster", "up", "--disks", 4)
    check_datasets(cluster)
    check_changes(cluster)
