"""A cluster directory of each release opens whole, also when its migration is killed at each step."""

import itertools
import json
import re
import shutil

import pyarrow.parquet as pq
import pytest
from faults.network import IsolatedCluster, has_network_namespaces
from support.cluster import Cluster, wait_until
from support.data import REPOSITORY_DIRECTORY
from support.etcd import damage_database
from support.http_api import send_request
from support.storage import DAY_MS, generate_rows
from upgrade.archives import extract_archive
from upgrade.create_fixture import JOBS, SCHEMAS, get_archive_path

VERSIONS = ["0.1.0", "0.2.0", "0.3.0"]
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
    cluster.expected = json.loads((tmp_path / "expected.json").read_text())
    for name, schema in SCHEMAS.items():
        cluster.tables[name] = pq.read_table(tmp_path / f"{name}.parquet")
        cluster.oracle.set_dataset(name, schema, cluster.tables[name])
    yield cluster
    cluster.close_cluster()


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
    """Undo an ingest of the release, and ingest across its watermark."""
    cluster.run_command("dataset", "undo", "events", "events-3")
    undone_values = set(pq.read_table(cluster.directory / "events-3.parquet")["value"].to_pylist())
    events = cluster.tables["events"]
    kept = events.filter([value not in undone_values for value in events["value"].to_pylist()])
    added = generate_rows(200, seed=9, day_count=2)
    unexpired = added.filter(added["time"].cast("int64").to_numpy() >= DAY_MS)
    acknowledgement = cluster.ingest_files("events", [cluster.write_table(added)])
    assert acknowledgement["expired_record_count"] == len(added) - len(unexpired) > 0
    cluster.oracle.set_dataset("events", SCHEMAS["events"], [cluster.write_table(kept), cluster.write_table(unexpired)])
    cluster.run_checked_batch(JOBS[:1])


def check_stored_output(cluster, report):
    directory = cluster.create_path()
    for job in report["jobs"]:
        if job["kind"] == "sort":
            cluster.run_command("export", job["job_id"], "--output", directory / job["name"])
    cluster.oracle.check_batch(JOBS, report, directory)


def check_batches(cluster):
    report = cluster.run_json("batch", "show", "finished")
    for job, expected in zip(report["jobs"], cluster.expected["report"]["jobs"], strict=True):
        assert expected["result"].items() <= job["result"].items()
        assert (job["state"], job["rounds"]) == (expected["state"], expected["rounds"])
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


@pytest.mark.parametrize("failpoint_name", list_migration_failpoints())
def test_a_killed_migration_resumes(cluster, failpoint_name):
    failpoint = cluster.set_failpoint(failpoint_name, "once crash")
    cluster.run_command("cluster", "up", expected_status=None)
    cluster.wait_for_failpoint(failpoint)
    cluster.stop_cluster()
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 0.1.0 stored job results without a checksum")
def test_a_result_that_was_damaged_before_the_upgrade_is_not_served(cluster):
    damage_database(cluster.cluster_directory / "data/metadata-0", rb'"device_count":67', 16)  # To 66.
    cluster.run_command("cluster", "up", expected_status=None)
    report = cluster.run_json("batch", "show", "finished", expected_status=None)
    assert 66 not in [job["result"].get("device_count") for job in report.get("jobs", [])]
