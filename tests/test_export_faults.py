"""Exports, by the client and by exporter processes, while workers, leaders and whole machines fail."""

import contextlib
import json
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM, ProcessId, read_process_state, wait_until
from support.data import generate_flows
from support.exports import MANIFEST_NAME, check_export, make_sort_job, read_manifest, store_sort

from bench.oracle import FLOW_SCHEMA

JOB = make_sort_job()
# Resolves to another directory in each process, as one path does on separate machines.
MACHINE_LOCAL_PATH = Path("/proc/self/cwd/output")


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export-root")


def start_loaded_cluster(start_cluster, export_root):
    cluster = start_cluster(worker_count=4, coordinator_count=3, options=["--export-root", export_root])
    cluster.ingest_table("flows", generate_flows(200_000), FLOW_SCHEMA)
    return cluster


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster, export_root):
    return start_loaded_cluster(start_module_cluster, export_root)


@pytest.fixture
def cluster(loaded_cluster):
    """The module's cluster, with every process up."""
    loaded_cluster.wait_until_healthy()
    pids = {process["id"]: process["pid"] for process in loaded_cluster.list_processes()}
    yield loaded_cluster
    loaded_cluster.clear_failpoints()
    for process_id, pid in pids.items():
        if read_process_state(pid) == "T":
            loaded_cluster.resume_process(process_id)
    loaded_cluster.run_command("cluster", "up")  # Unlike a bare pid, this is not misled by the reuse of one.


def start_export(cluster, is_stored, output_directory, *options):
    """Start exporting JOB to `output_directory`/sorted. Return the process and a function that awaits the report."""
    if is_stored:
        report = store_sort(cluster, JOB)
        process = cluster.start_command("export", report["job_id"], "--output", output_directory / "sorted", *options)
        return process, lambda: cluster.finish_command(process) and report
    manifest_path = cluster.write_json({"jobs": [JOB]})
    process = cluster.start_command("run", manifest_path, "--json", "--output", output_directory, *options)
    return process, lambda: cluster.finish_batch(process)["jobs"][0]


@pytest.mark.parametrize("is_stored", [True, False])
@pytest.mark.parametrize(("fault", "role"), [("kill", "worker"), ("pause", "worker"), ("kill", "coordinator")])
def test_export_survives_a_process_fault(cluster, tmp_path, is_stored, fault, role):
    process_id = cluster.wait_for_leader() if role == "coordinator" else "worker-1"
    cluster.set_failpoint("export.before_fetch", "once pause")
    process, wait_for_report = start_export(cluster, is_stored, tmp_path)
    wait_until(lambda: read_process_state(process.pid) == "T", "the client pauses before its first fetch")
    {"kill": cluster.kill_process, "pause": cluster.pause_process}[fault](process_id)
    process.send_signal(signal.SIGCONT)
    check_export(cluster, JOB, wait_for_report(), tmp_path / "sorted")


def corrupt_parts(worker, is_in_memory):
    """Overwrite 8 bytes of each part that waits on `worker`, and return the number of those parts."""
    paths = (
        Path(f"/proc/{worker['pid']}/fd").iterdir() if is_in_memory else Path(worker["data_directory"]).rglob("*.part")
    )
    part_count = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # The worker closes other descriptors meanwhile.
            if (not is_in_memory or path.readlink().name.startswith("memfd:part")) and path.stat().st_size > 2000:
                with path.open("r+b") as file:
                    file.seek(1000)
                    file.write(b"corrupt!")
                part_count += 1
    return part_count


@pytest.mark.parametrize("is_in_memory", [False, True])
def test_a_corrupt_streamed_part_is_recomputed(start_cluster, tmp_path, is_in_memory):
    # The leader quarantines the source of a corrupt part for 20 s, which would affect later tests of a shared cluster.
    cluster = start_loaded_cluster(start_cluster, tmp_path / "export-root")
    cluster.wait_until_healthy()
    job = JOB if is_in_memory else JOB | {"rank_column": True}
    cluster.set_failpoint("export.before_fetch", "once pause")
    process = cluster.start_batch([job], tmp_path)
    wait_until(lambda: read_process_state(process.pid) == "T", "the client pauses before its first fetch")
    assert sum(corrupt_parts(worker, is_in_memory) for worker in cluster.list_processes("worker")) > 0
    process.send_signal(signal.SIGCONT)
    report = cluster.finish_batch(process)["jobs"][0]
    check_export(cluster, job, report, tmp_path / "sorted")
    assert report["retry_bytes"] > 0


def start_distributed_export(cluster, is_stored, output_directory, is_machine_killed):
    """Like start_export, and kills the second machine once its exporter has staged a part."""
    # Without a delay, one worker can take all the tasks of so small a sort.
    cluster.set_failpoint("task.round.before_start", "sleep 200")
    if is_machine_killed:
        failpoint_path = cluster.set_failpoint("export.after_part", "once crash", "exporter-1")
    _, wait_for_report = start_export(cluster, is_stored, output_directory, "--distributed")
    if is_machine_killed:
        cluster.wait_for_failpoint(failpoint_path)
        cluster.kill_process("worker-1")
    return wait_for_report


@pytest.mark.parametrize("is_stored", [True, False])
@pytest.mark.parametrize("is_machine_killed", [False, True])
def test_distributed_export_to_a_shared_directory(cluster, export_root, is_stored, is_machine_killed):
    output_directory = Path(tempfile.mkdtemp(dir=export_root))
    report = start_distributed_export(cluster, is_stored, output_directory, is_machine_killed)()
    check_export(cluster, JOB, report, output_directory / "sorted")


@contextlib.contextmanager
def run_exporters_in(cluster, parent_directory):
    """Replace each exporter by one whose working directory is `parent_directory`/MACHINE."""
    with contextlib.ExitStack() as stack:
        for exporter in cluster.list_processes("exporter"):
            config_path = Path(f"/proc/{exporter['pid']}/cmdline").read_text().split("\0")[2]
            directory = parent_directory / json.loads(Path(config_path).read_text())["machine"]
            directory.mkdir(parents=True, exist_ok=True)
            cluster.kill_process(exporter["id"])
            process = subprocess.Popen(
                [TERCET_PROGRAM, "exporter", config_path],
                cwd=directory,
                env=cluster.environment,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            assert any(b"started" in line for line in process.stdout)  # Another thread can log first.
            cluster.known_processes[exporter["id"]]["pid"] = ProcessId(process.pid)
        yield


@pytest.mark.parametrize("is_stored", [True, False])
@pytest.mark.parametrize("is_machine_killed", [False, True])
def test_distributed_export_to_local_directories(
    cluster, export_root, tmp_path, monkeypatch, is_stored, is_machine_killed
):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, machines_directory):
        report = start_distributed_export(cluster, is_stored, MACHINE_LOCAL_PATH, is_machine_killed)()

    manifest = read_manifest(tmp_path / "output/sorted")
    expected_paths = [
        machines_directory / part["machine"] / "output/sorted" / part["file"] for part in manifest["parts"]
    ]
    assert sorted(machines_directory.rglob("part-*")) == sorted(expected_paths)
    assert len({part["machine"] for part in manifest["parts"]}) > 1
    for path in expected_paths:
        assert read_manifest(path.parent) == manifest
        shutil.copy(path, tmp_path / "output/sorted")
    cluster.oracle.check_job(JOB, report, tmp_path / "output/sorted")


def check_local_export(cluster, job, report, machines_directory, client_directory):
    for part in read_manifest(client_directory)["parts"]:
        shutil.copy(machines_directory / part["machine"] / "output" / job["name"] / part["file"], client_directory)
    cluster.oracle.check_job(job, report, client_directory)


def test_a_machine_lost_just_before_the_publication_does_not_fail_the_job(cluster, export_root, tmp_path, monkeypatch):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    processes = cluster.list_processes()
    with run_exporters_in(cluster, machines_directory):
        cluster.set_failpoint("export.before_publish", "once pause")
        process, wait_for_report = start_export(cluster, False, MACHINE_LOCAL_PATH, "--distributed")
        wait_until(lambda: read_process_state(process.pid) == "T", "the client pauses with every part staged")
        machine = next(machines_directory.glob("*/output/sorted/_staging-*/0-*")).parents[3].name
        for entry in processes:
            if entry["machine"] == machine:
                cluster.kill_process(entry["id"])
        process.send_signal(signal.SIGCONT)
        report = wait_for_report()

    assert machine not in {part["machine"] for part in read_manifest(tmp_path / "output/sorted")["parts"]}
    check_local_export(cluster, JOB, report, machines_directory, tmp_path / "output/sorted")


def test_key_windows_fit_two_rounds_although_an_exporter_loses_its_disk(cluster, export_root, tmp_path, monkeypatch):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    job = JOB | {"rounds": 2}
    manifest_path = cluster.write_json({"jobs": [job]})
    with run_exporters_in(cluster, machines_directory):
        cluster.set_failpoint("sort.limit_scratch", "enable")
        cluster.set_failpoint("export.before_publish", "once pause")
        process = cluster.start_command("run", manifest_path, "--json", "--output", MACHINE_LOCAL_PATH, "--distributed")
        wait_until(lambda: read_process_state(process.pid) == "T", "the client pauses after the last window")
        shutil.rmtree(next(machines_directory.glob("*/output/sorted/_staging-*/0-*")).parents[2])
        process.send_signal(signal.SIGCONT)
        (report,) = cluster.finish_batch(process)["jobs"]

    assert report["window_count"] > 1 and report["rounds"]["used"] == 2 and report["retry_bytes"] > 0
    check_local_export(cluster, job, report, machines_directory, tmp_path / "output/sorted")


def test_a_silent_exporter_does_not_fail_the_jobs_of_a_batch(cluster, export_root, tmp_path, monkeypatch):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    jobs = [JOB | {"name": f"sorted-{index}"} for index in range(4)]
    with run_exporters_in(cluster, machines_directory):
        cluster.pause_process("exporter-0")
        report = cluster.run_json(
            "run", cluster.write_json({"jobs": jobs}), "--output", MACHINE_LOCAL_PATH, "--distributed"
        )

    for job, job_report in zip(jobs, report["jobs"], strict=True):
        check_local_export(cluster, job, job_report, machines_directory, tmp_path / "output" / job["name"])


@pytest.mark.parametrize("action", ["pause", "sleep 5000"])
def test_the_publication_waits_for_a_slow_exporter_but_not_for_a_silent_one(
    cluster, export_root, tmp_path, monkeypatch, action
):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, machines_directory):
        failpoint_path = cluster.set_failpoint("export.after_clear", f"once {action}", "exporter-0")
        process, wait_for_report = start_export(cluster, False, MACHINE_LOCAL_PATH, "--distributed")
        cluster.wait_for_failpoint(failpoint_path)
        wait_until(lambda: process.poll() is not None, "the export ends before its request's timeout of 60 s", 50)
        report = wait_for_report()

    assert len(list(machines_directory.rglob(f"sorted/{MANIFEST_NAME}"))) == (3 if action == "pause" else 4)
    check_local_export(cluster, JOB, report, machines_directory, tmp_path / "output/sorted")


def test_the_client_publishes_its_manifest_after_every_machine(cluster, export_root, tmp_path, monkeypatch):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, machines_directory):
        cluster.set_failpoint("export.before_manifest", "once sleep 1000", "exporter-0")
        start_export(cluster, False, MACHINE_LOCAL_PATH, "--distributed")[1]()

    rename_times = [path.stat().st_ctime_ns for path in machines_directory.rglob(MANIFEST_NAME)]
    assert len(rename_times) == 4
    assert (tmp_path / "output/sorted" / MANIFEST_NAME).stat().st_ctime_ns >= max(rename_times)


def test_an_aborted_distributed_export_leaves_no_manifest(cluster, export_root, tmp_path, monkeypatch):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, machines_directory):
        cluster.set_failpoint("task.round.before_start", "sleep 200")
        cluster.set_failpoint("export.before_commit", "once pause")
        process, _ = start_export(cluster, False, MACHINE_LOCAL_PATH, "--distributed", "--run-id", "aborted")
        wait_until(lambda: read_process_state(process.pid) == "T", "the client pauses at the last step that can abort")
        cluster.run_command("batch", "cancel", "aborted")
        process.send_signal(signal.SIGCONT)
        cluster.finish_batch(process, expected_status=4)

    assert not [*machines_directory.rglob(MANIFEST_NAME), *tmp_path.rglob(MANIFEST_NAME)]


def test_parts_on_a_lost_machine_are_named_and_repaired(cluster, export_root, tmp_path, monkeypatch):
    machines_directory = Path(tempfile.mkdtemp(dir=export_root))
    monkeypatch.chdir(tmp_path)
    processes = cluster.list_processes()
    with run_exporters_in(cluster, machines_directory):
        report = start_distributed_export(cluster, False, MACHINE_LOCAL_PATH, False)()
        parts = read_manifest(tmp_path / "output/sorted")["parts"]
        machine = parts[0]["machine"]
        for entry in processes:
            if entry["machine"] == machine:
                cluster.kill_process(entry["id"])
        shutil.rmtree(machines_directory / machine)
        inodes = {path: path.stat().st_ino for path in machines_directory.rglob("part-*")}

        def get_lost_parts():
            return cluster.run_json("job", "show", report["job_id"]).get("lost_parts")

        expected_indexes = [index for index, part in enumerate(parts) if part["machine"] == machine]
        assert wait_until(get_lost_parts, "the machine is lost") == [{"machine": machine, "indexes": expected_indexes}]
        batch_id = report["job_id"].rpartition(".")[0]
        cluster.run_command("batch", "repair", batch_id, "--output", MACHINE_LOCAL_PATH, "--distributed")
        assert get_lost_parts() is None

    assert inodes == {path: path.stat().st_ino for path in inodes}
    check_local_export(cluster, JOB, report, machines_directory, tmp_path / "output/sorted")


def test_exporters_write_only_under_the_export_root(cluster, export_root, tmp_path):
    job_id = store_sort(cluster, JOB)["job_id"]
    (export_root / "link").symlink_to(tmp_path)
    sibling_directory = export_root.with_name(export_root.name + "-sibling")
    for directory in [tmp_path, export_root / "link/a", export_root / ".." / tmp_path.name, sibling_directory]:
        result = cluster.run_command("export", job_id, "--output", directory, "--distributed", expected_status=2)
        assert "outside the export root" in result.stderr
        assert not (directory / MANIFEST_NAME).exists()
        assert not [path for path in directory.rglob("*") if path.is_file()]
