"""A machine that was absent during a publication removes the export that it replaced, and never a later one."""

import contextlib
import io
import os
import re
import shutil
import urllib.parse

import pyarrow.parquet as pq
import pytest
import test_export_remedies
from support.cluster import wait_until
from support.commands import read_log
from support.exports import MANIFEST_NAME
from support.failpoint_gate import FailpointGate
from support.roles import call_http, create_role_client, list_audit_events
from test_export_absent_exporters import RestartableExporter
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in
from test_export_readers import READ_ERRORS, READERS
from test_export_remedies import JOBS, SORT, Night

local_night = test_export_remedies.local_night
PARTITIONED_SORT = SORT | {"partition_by": ["time/1d"]}


def list_entries(directory):
    return sorted(path.name for path in directory.iterdir())


def count_missed_publications(cluster):
    return int([0, *re.findall(r"event=missed_publications_changed count=(\d+)\n", read_log(cluster))][-1])


def wait_for_confirmations(cluster):
    wait_until(lambda: count_missed_publications(cluster) == 0, "the exporters have confirmed all publications")


def read_all_values(root, name):
    """Read as a user does who ignores the manifests."""
    paths = root.glob(f"*/output/{name}/**/part-*.parquet")
    return sorted(value for path in paths for value in pq.ParquetFile(path).read()["n"].to_pylist())


def find_first_exporter(night, name="sorted"):
    return RestartableExporter(night, night.read_manifest(name)["parts"][0]["machine"])


def run_later_night(night, command):
    night.ingest_values(range(len(night.values), len(night.values) + 100))
    night.cluster.run_command(*command[:2], "--run-id", "later", *night.options)


def miss_publication(night):
    """Run two nights, and return the exporter that was killed between them."""
    command = night.make_command({"sorted": PARTITIONED_SORT})
    night.cluster.run_command(*command)
    exporter = find_first_exporter(night)
    exporter.kill_process()
    run_later_night(night, command)
    return exporter


def report_publication(client, cluster, directory, machines, **fields):
    path = "/v1/missed-publications?directory=" + urllib.parse.quote(str(directory))
    body = {"generation": 2**62, "publication_number": 2**62, "manifest_hash": 0, "machines": machines}
    body["witnesses"] = ["worker-0"]
    return call_http(client, "POST", path, body | fields, cluster.wait_for_leader())[0]


@pytest.mark.parametrize(("name", "fault"), [("sorted", "kill"), ("daily", "pause"), ("usage", "kill_with_leader")])
def test_a_machine_that_missed_a_publication_drops_its_earlier_export(local_night, name, fault):
    cluster, night = local_night.cluster, local_night
    command = night.make_command({name: JOBS[name]})
    cluster.run_command(*command)
    exporter = find_first_exporter(night, name)
    directory = exporter.directory / "output" / name
    (directory / "notes.txt").touch()
    (cluster.pause_process if fault == "pause" else cluster.kill_process)(exporter.id)
    run_later_night(night, command)
    assert MANIFEST_NAME in list_entries(directory)
    if fault == "kill_with_leader":
        leader_id = cluster.wait_for_leader()
        cluster.kill_process(leader_id)
        cluster.run_command("cluster", "start", leader_id)
    if fault == "pause":
        cluster.resume_process(exporter.id)
    else:
        exporter.start_process()
    wait_until(lambda: not (directory / MANIFEST_NAME).exists(), "the old export is removed")
    wait_for_confirmations(cluster)
    assert [name for name in list_entries(directory) if not name.startswith("_")] == ["notes.txt"]
    assert read_all_values(night.root, name) == night.values
    cluster.run_command("batch", "repair", "later", *night.options)
    night.check_exports([name], batch_id="later")


@pytest.mark.parametrize("source", ["repair", "export"])
def test_a_machine_that_missed_another_publication_of_the_same_job_drops_its_copies(local_night, source):
    cluster, night = local_night.cluster, local_night
    if source == "repair":
        cluster.run_command(*night.make_command({"sorted": SORT}))
        command = ["batch", "repair", "night", *night.options]
    else:
        cluster.run_command(*night.make_command({"sorted": SORT})[:4])
        command = ["export", "night.0", "--output", f"{MACHINE_LOCAL_PATH}/sorted", "--distributed"]
        cluster.run_command(*command)
    exporter = find_first_exporter(night)
    exporter.kill_process()
    cluster.run_command(*command)
    assert len(read_all_values(night.root, "sorted")) > len(night.values)
    exporter.start_process()
    wait_until(lambda: not (exporter.directory / "output/sorted" / MANIFEST_NAME).exists(), "the copies are removed")
    wait_for_confirmations(cluster)
    assert read_all_values(night.root, "sorted") == night.values
    night.check_exports(["sorted"])


def test_a_machine_that_dies_after_the_commit_drops_its_earlier_export(local_night):
    """It leaves its lock file and its assembly. The directory's name is not UTF-8."""
    cluster, night = local_night.cluster, local_night
    directory_name = os.fsdecode(b"caf\xe9")
    command = [*night.make_command({"sorted": SORT})[:2], "--output", f"{MACHINE_LOCAL_PATH}/{directory_name}"]

    def list_parts():
        return set(night.root.glob(f"*/output/{directory_name}/sorted/part-*"))

    def start_night():
        return cluster.start_command(*command, "--distributed", "--json")

    cluster.finish_command(start_night())
    old_paths = list_parts()
    exporter = RestartableExporter(night, min(old_paths).relative_to(night.root).parts[0])
    gate = FailpointGate(cluster, "export.after_commit")
    process = start_night()
    gate.wait_for_thread()
    exporter.kill_process()
    gate.release_thread()
    cluster.finish_command(process)
    assert (min(old_paths).parent / "_export.lock").exists()
    exporter.start_process()
    wait_until(lambda: not old_paths & list_parts(), "the old parts are removed")
    wait_for_confirmations(cluster)
    assert sum(pq.read_metadata(io.BytesIO(path.read_bytes())).num_rows for path in list_parts()) == len(night.values)


@pytest.mark.parametrize("format_name", ["parquet", "csv"])
def test_an_interrupted_removal_fails_readers_until_it_is_completed(local_night, format_name):
    cluster, night = local_night.cluster, local_night
    night.options += ["--format", format_name]
    exporter = miss_publication(night)
    directory = exporter.directory / "output/sorted"
    gate = FailpointGate(cluster, "export.before_entry_removal")
    exporter.start_process()
    gate.wait_for_thread()
    exporter.kill_process()
    gate.release_thread()
    for count_rows in READERS:
        with pytest.raises(READ_ERRORS):
            count_rows(directory, f"*/part-*.{format_name}")
    exporter.start_process()
    wait_for_confirmations(cluster)
    assert list_entries(directory) == []


@pytest.fixture
def shared_night(start_cluster, tmp_path, monkeypatch):
    """The exporters of worker-1 and worker-2 share a directory. The client and worker-0 each have their own."""
    root = tmp_path / "machines"
    for name in ("client", "worker-1"):
        (root / name).mkdir(parents=True)
    (root / "worker-2").symlink_to("worker-1")
    monkeypatch.chdir(root / "client")
    cluster = start_cluster(options=["--export-root", root])
    cluster.set_failpoint("export.expire_absence", "enable")
    night = Night(cluster, root, ["--output", MACHINE_LOCAL_PATH, "--distributed"])
    night.ingest_values(range(400))
    with contextlib.ExitStack() as night.exporter_stack:
        night.exporter_stack.enter_context(run_exporters_in(cluster, root))
        yield night


def list_export_paths(directory):
    """Omit the lock and the empty staging area that a resumed exporter creates for a client's queued requests."""
    paths = {str(path.relative_to(directory)) for path in directory.rglob("*")}
    return {path for path in paths if not re.fullmatch(r"_export\.lock|_staging-\w+(/id(/\w+)?)?", path)}


@pytest.mark.parametrize("step", ["removal_markers", "entry_removal", "manifest_removal"])
@pytest.mark.parametrize("publication", ["exchange", "in_place", "repair"])
def test_a_paused_removal_neither_blocks_nor_damages_a_later_publication(shared_night, step, publication):
    cluster, night = shared_night.cluster, shared_night
    witness, other, paused = (RestartableExporter(night, f"worker-{index}") for index in range(3))
    command, directory = night.make_command({"sorted": PARTITIONED_SORT}), night.root / "worker-1/output/sorted"
    repair_command = ["batch", "repair", "night", *night.options]
    witness.kill_process()
    cluster.run_command(*command)
    if publication == "in_place":
        (directory / "notes").mkdir()
    witness.start_process()
    other.kill_process()
    paused.kill_process()
    cluster.run_command(*(repair_command if publication == "repair" else [*command[:2], *night.options]))

    gate = FailpointGate(cluster, f"export.before_{step}")
    paused.start_process()
    gate.wait_for_thread()
    cluster.pause_process(paused.id)
    other.start_process()
    witness.kill_process()  # So every part of the next publication is in the shared directory.
    if publication == "repair":
        cluster.run_command(*repair_command)
    else:
        run_later_night(night, command)
    expected_paths = list_export_paths(directory)
    cluster.resume_process(paused.id)
    gate.release_thread()
    witness.start_process()
    wait_for_confirmations(cluster)
    assert list_export_paths(directory) == expected_paths
    assert (directory / MANIFEST_NAME).exists()
    assert not list(directory.rglob("part-incomplete*"))
    night.check_exports(["sorted"], batch_id="night" if publication == "repair" else "later")


def test_an_export_that_the_user_has_restored_stays(local_night):
    cluster, night = local_night.cluster, local_night
    command = night.make_command({"sorted": SORT})
    cluster.run_command(*command)
    exporter, directories = find_first_exporter(night), list(night.root.glob("*/output"))
    for directory in directories:
        directory.rename(directory.with_name("previous"))
    exporter.kill_process()
    cluster.run_command(*command[:2], *night.options)
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)
        directory.with_name("previous").rename(directory)
    exporter.start_process()
    wait_for_confirmations(cluster)
    night.check_exports(["sorted"])


def test_a_machine_waits_for_a_witness_of_the_later_export(local_night):
    night = local_night
    witnesses = [RestartableExporter(night, f"worker-{index}") for index in range(3)]
    exporter = miss_publication(night)
    witnesses = [witness for witness in witnesses if witness.id != exporter.id]
    for witness in witnesses:
        witness.kill_process()
    exporter.start_process(b"has not confirmed the later export")
    assert (exporter.directory / "output/sorted" / MANIFEST_NAME).exists()
    witnesses[1].start_process()
    wait_for_confirmations(night.cluster)
    assert list_entries(exporter.directory / "output/sorted") == []


def test_a_report_removes_no_current_export_and_none_of_another_token(local_night):
    cluster, night = local_night.cluster, local_night
    kept_names = ["current", "later", "other_token", "unpublished"]
    cluster.run_command(*night.make_command(dict.fromkeys([*kept_names, "replaced"], SORT)))
    reader, (witness, *machines) = create_role_client(cluster, "read"), cluster.list_process_ids("worker")
    shutil.rmtree(night.root / witness / "output")  # It then confirms manifest_hash 0.
    for name, client, fields in [
        ("current", cluster, {"publication_number": night.read_manifest("current")["publication_number"]}),
        ("later", cluster, {"generation": night.read_manifest("later")["generation"] - 1}),
        ("other_token", reader, {}),
        ("unpublished", cluster, {"manifest_hash": 1}),
        ("replaced", cluster, {}),
        ("x" * 300, reader, {}),
        ("../../../outside", reader, {}),
    ]:
        directory = f"{MACHINE_LOCAL_PATH}/{name}"
        assert report_publication(client, cluster, directory, machines, witnesses=[witness], **fields) == 200
    wait_for_confirmations(cluster)
    for machine in machines:
        assert sorted(path.parent.name for path in night.root.glob(f"{machine}/output/*/{MANIFEST_NAME}")) == kept_names
    assert [event[0] for event in list_audit_events(cluster, reader.token_name)] == ["export.replace"] * 3


def test_one_token_does_not_evict_the_report_of_another(local_night):
    cluster, night = local_night.cluster, local_night
    exporter = miss_publication(night)
    reader, machines = create_role_client(cluster, "read"), [f"absent-{index}" for index in range(3000)]
    for index in range(20):
        assert report_publication(reader, cluster, f"/{index}", machines) == 200
    assert 0 < count_missed_publications(cluster) < 20
    exporter.start_process()
    wait_until(lambda: not list_entries(exporter.directory / "output/sorted"), "the old export is removed")


def test_a_machine_drops_the_exports_of_many_jobs(local_night):
    cluster, night = local_night.cluster, local_night
    command = night.make_command({f"job{index}": SORT | {"where": f"n < {index + 1}"} for index in range(70)})
    cluster.run_command(*command)
    exporter = find_first_exporter(night, "job0")
    exporter.kill_process()
    run_later_night(night, command)
    exporter.start_process()
    wait_until(lambda: not list(exporter.directory.glob("output/*/*")), "the old exports are removed")
    wait_for_confirmations(cluster)


def test_a_missed_publication_survives_a_recovery(local_night):
    cluster, night = local_night.cluster, local_night
    exporter = miss_publication(night)
    night.ingest_values([len(night.values)])  # Its receipt shows that the workers have the earlier commit records.
    for process_id in ("coordinator-0", "metadata-0"):
        cluster.kill_process(process_id)
    for process_id in ("metadata-0", "coordinator-0"):
        cluster.replace_data_directory(process_id)
        cluster.run_command("cluster", "start", process_id, expected_status=None)
    cluster.run_command("cluster", "recover")
    exporter.start_process()
    wait_until(lambda: not list_entries(exporter.directory / "output/sorted"), "the old export is removed", 60)
