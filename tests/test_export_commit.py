"""After any fault and a repeat, the output directories hold the one whole export that the job's state implies."""

import contextlib
import shutil
import signal
import tempfile
import uuid
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from support.cluster import read_process_state, wait_until
from support.data import build_table
from support.exports import MANIFEST_NAME, check_manifest, make_sort_job, read_manifest, store_sort
from support.failpoint_gate import FailpointGate
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in

SCHEMA = {"n": "u64"}
OLD_VALUES, NEW_VALUES = range(100_000), range(100_000, 200_000)
OLD_JOB = make_sort_job("numbers", key=["n"], where="n < 100000")
NEW_JOB = make_sort_job("numbers", key=["n"], where="n >= 100000")
UNCOMMITTED_STEPS = ["after_clear", "after_install", "before_commit"]
EXCHANGE_STEPS = ["before_manifest", "before_exchange", "after_exchange", "after_manifest"]
IN_PLACE_STEPS = ["before_remove_parts", "after_replace_part", "after_manifest"]
DISTRIBUTED_STEPS = ["before_commit", "after_commit", "before_client_manifest", "after_manifest"]
# A repair exchanges no directory, and in the layout "local" its client moves no part.
REPAIR_STEPS = ["after_clear", "before_manifest", "before_remove_parts", *DISTRIBUTED_STEPS]


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export-root")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, export_root):
    cluster = start_module_cluster(options=["--export-root", export_root])
    cluster.ingest_table("numbers", build_table(SCHEMA, {"n": [*NEW_VALUES, *OLD_VALUES]}), SCHEMA)
    return cluster


class Output:
    """The directories that one --output path names, with the layout "client", "in_place", "shared" or "local"."""

    def __init__(self, cluster, root, layout, exporter_stack):
        self.cluster, self.root, self.layout, self.exporter_stack = cluster, root, layout, exporter_stack
        self.directory = self.get_directory("client")
        self.options = ["--output", MACHINE_LOCAL_PATH if layout == "local" else self.directory.parent]
        self.options += ["--distributed"] * (layout in ("shared", "local"))
        (self.directory / ("notes" if layout == "in_place" else "")).mkdir(parents=True)
        if layout == "local":
            self.restart_exporters()

    def get_directory(self, machine):
        return self.root / machine / "output/sorted"

    def restart_exporters(self):
        self.exporter_stack.close()
        self.cluster.run_command("cluster", "up")
        self.exporter_stack.enter_context(run_exporters_in(self.cluster, self.root))

    def make_run_command(self, job, has_deadline=False):
        """Return a batch ID and the command that runs it. Only the failpoint job.expire_deadline ends the deadline."""
        batch_id = f"night-{uuid.uuid4().hex[:8]}"
        manifest = {"jobs": [job]} | ({"deadline_seconds": 3600} if has_deadline else {})
        return batch_id, ["run", self.cluster.write_json(manifest), "--run-id", batch_id, *self.options]

    def run_job(self, job):
        batch_id, command = self.make_run_command(job)
        self.cluster.run_command(*command)
        return batch_id

    def get_first_machine(self):
        return read_manifest(self.directory)["parts"][0]["machine"]

    def check_export(self, expected_values, lost_machines=()):
        """Assert that the directories hold one whole export of `expected_values`, and no other file."""
        manifest = read_manifest(self.directory)
        paths = [self.get_directory(part.get("machine", "client")) / part["file"] for part in manifest["parts"]]
        assert [value for path in paths for value in pq.read_table(path)["n"].to_pylist()] == list(expected_values)
        machines = {path.name for path in self.root.iterdir()} - set(lost_machines)
        assert all(read_manifest(self.get_directory(machine)) == manifest for machine in machines)
        actual_paths = {path for machine in machines for path in (self.root / machine).rglob("*") if path.is_file()}
        assert actual_paths == {*paths, *(self.get_directory(machine) / MANIFEST_NAME for machine in machines)}

    def check_repeat(self, command, is_successful):
        self.cluster.run_command(*command, expected_status=0 if is_successful else 4)
        batch_id = command[command.index("--run-id") + 1]
        self.cluster.run_command("batch", "wait", batch_id, expected_status=0 if is_successful else 4)
        self.check_export(NEW_VALUES if is_successful else OLD_VALUES)


@pytest.fixture
def create_output(cluster, export_root, monkeypatch):
    cluster.wait_until_healthy()
    root = Path(tempfile.mkdtemp(dir=export_root))
    (root / "client").mkdir()
    monkeypatch.chdir(root / "client")
    with contextlib.ExitStack() as stack:
        yield lambda layout: Output(cluster, root, layout, stack)
    cluster.clear_failpoints()
    cluster.run_command("cluster", "up")


def start_staged_client(cluster, command):
    """Start `command`, and return its process once that has paused with all parts staged."""
    cluster.set_failpoint("export.before_assemble", "once pause")
    process = cluster.start_command(*command)
    wait_until(lambda: read_process_state(process.pid) == "T", "the client has staged all parts")
    return process


def resume_client_until(cluster, process, step, action):
    path = cluster.set_failpoint(f"export.{step}@{process.pid}", f"once {action}")
    process.send_signal(signal.SIGCONT)
    cluster.wait_for_failpoint(path)
    wait_until(lambda: read_process_state(process.pid) in ("T", None), f"the client stops at {step}")


def check_abandoned_job(cluster, batch_id, is_committed=True):
    """Wait for the job of a dead client, without --output. Even a committed one must not give exit status 0."""
    (report,) = cluster.run_json("batch", "wait", batch_id, expected_status=1 if is_committed else 4)["jobs"]
    expected = ("committed", True) if is_committed else ("aborted", None)
    assert (report["state"], report.get("is_publication_unconfirmed")) == expected


def restart_leader(cluster):
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    cluster.wait_until_healthy()


def restart_leader_at(cluster, process, step, has_deadline):
    """Resume the paused client, and kill the leader at `step` of the client or of the leader itself."""
    if step.startswith("job."):
        path = cluster.set_failpoint(step, "once crash")
        process.send_signal(signal.SIGCONT)
        cluster.wait_for_failpoint(path)
        pid = cluster.known_processes["coordinator-0"]["pid"]
        wait_until(lambda: read_process_state(pid) is None, "the leader exits")
    else:
        resume_client_until(cluster, process, step, "pause")
        cluster.kill_process("coordinator-0")
    if has_deadline:
        cluster.set_failpoint("job.expire_deadline", "enable")
    cluster.start_process("coordinator-0")
    process.send_signal(signal.SIGCONT)


def expire_deadline_before(cluster, process, step):
    """End the deadline as early as the paused client can still reach `step`."""
    if step in ("after_commit", "job.after_commit_export"):
        return  # No step is between the commit and these, so the caller ends the deadline after its fault.
    if step not in [*UNCOMMITTED_STEPS, "job.before_commit_export"]:
        resume_client_until(cluster, process, "after_commit", "pause")
    cluster.set_failpoint("job.expire_deadline", "enable")


def kill_exporter_at(output, process, step):
    """Resume the paused client, kill an exporter that has a staged part at `step`, and wait for the client."""
    machine = next(output.root.glob("worker-*/output/sorted/_staging-*/[0-9]*-*")).parents[3].name
    expire_deadline_before(output.cluster, process, step)
    path = output.cluster.set_failpoint(f"export.{step}", "once crash", machine.replace("worker", "exporter"))
    process.send_signal(signal.SIGCONT)
    output.cluster.wait_for_failpoint(path)
    return output.cluster.finish_command(process, None).returncode


@pytest.mark.parametrize("timeout", [None, "deadline", "client"])
@pytest.mark.parametrize(
    ("layout", "step"),
    [
        *(("client", step) for step in [*UNCOMMITTED_STEPS, "after_commit", *EXCHANGE_STEPS]),
        *(("in_place", step) for step in IN_PLACE_STEPS),
        *(("shared", step) for step in ["before_commit", "before_exchange"]),
        *(("local", step) for step in DISTRIBUTED_STEPS),
    ],
)
def test_a_client_is_killed_at_each_step(cluster, create_output, layout, step, timeout):
    output = create_output(layout)
    output.run_job(OLD_JOB)
    batch_id, command = output.make_run_command(NEW_JOB, has_deadline=timeout == "deadline")
    resume_client_until(cluster, start_staged_client(cluster, command), step, "crash")
    is_successful = not timeout or step not in UNCOMMITTED_STEPS
    if timeout:
        cluster.set_failpoint(f"job.expire_{timeout}", "enable")
    if timeout == "client" or not is_successful:
        check_abandoned_job(cluster, batch_id, is_successful)
    if not is_successful:
        assert batch_id not in {read_manifest(path)["batch_id"] for path in output.root.glob("*/output/sorted")}
    cluster.set_failpoint("export.before_part", "error")  # The repeat must not export a part again.
    output.check_repeat(command, is_successful)


@pytest.mark.parametrize("has_deadline", [False, True])
@pytest.mark.parametrize("step", ["after_clear", "after_install", *EXCHANGE_STEPS, *IN_PLACE_STEPS[:-1]])
def test_an_exporter_is_killed_at_each_step(cluster, create_output, step, has_deadline):
    output = create_output("local")
    output.run_job(OLD_JOB)
    if step in IN_PLACE_STEPS[:-1]:
        for directory in output.root.glob("*/output/sorted"):
            (directory / "notes").mkdir()
    _, command = output.make_run_command(NEW_JOB | {"rounds": 4}, has_deadline)
    process = start_staged_client(cluster, command)
    is_successful = not has_deadline or step not in UNCOMMITTED_STEPS
    assert kill_exporter_at(output, process, step) == (0 if is_successful else 4)
    output.restart_exporters()
    output.check_repeat(command, is_successful)


@pytest.mark.parametrize("has_deadline", [False, True])
@pytest.mark.parametrize(
    ("layout", "step"),
    [
        *(("client", step) for step in ["job.before_commit_export", "job.after_commit_export", "after_exchange"]),
        *(("client", step) for step in ["after_clear", "after_install", "before_manifest", "before_exchange"]),
        *(("in_place", step) for step in IN_PLACE_STEPS[:-1]),
        *(("local", step) for step in DISTRIBUTED_STEPS),
    ],
)
def test_the_leader_is_killed_at_each_step(cluster, create_output, layout, step, has_deadline):
    output = create_output(layout)
    output.run_job(OLD_JOB)
    _, command = output.make_run_command(NEW_JOB, has_deadline)
    process = start_staged_client(cluster, command)
    restart_leader_at(cluster, process, step, has_deadline)
    status = cluster.finish_command(process, None).returncode
    # The new leader may receive the commit before it checks the deadline.
    assert status in ((0, 4) if has_deadline and step in [*UNCOMMITTED_STEPS, "job.before_commit_export"] else (0,))
    output.check_export(NEW_VALUES if status == 0 else OLD_VALUES)
    output.check_repeat(command, status == 0)


def test_a_new_leader_cannot_abort_a_committed_job(cluster, create_output):
    output = create_output("client")
    output.run_job(OLD_JOB)
    batch_id, command = output.make_run_command(NEW_JOB)
    resume_client_until(cluster, start_staged_client(cluster, command), "after_commit", "crash")
    cluster.kill_process("coordinator-0")
    cluster.set_failpoint("job.expire_client", "enable")
    cluster.start_process("coordinator-0")
    assert cluster.run_json("batch", "cancel", batch_id)["jobs"][0]["state"] == "committed"
    cluster.clear_failpoints()
    output.check_repeat(command, is_successful=True)
    next(output.directory.glob("part-*")).unlink()
    cluster.run_command("batch", "repair", batch_id, *output.options)
    output.check_export(NEW_VALUES)


@pytest.mark.parametrize("step", ["before_manifest", "after_exchange"])
def test_a_disk_error_after_the_commit_loses_no_export(cluster, create_output, step):
    output = create_output("client")
    output.run_job(OLD_JOB)
    _, command = output.make_run_command(NEW_JOB)
    cluster.set_failpoint(f"export.{step}", "error")
    cluster.set_failpoint("export.before_remove_parts", "error")
    assert "is not published" in cluster.run_command(*command, expected_status=1).stderr
    cluster.clear_failpoints()
    output.check_repeat(command, is_successful=True)


@pytest.mark.parametrize("remedy", ["wait", "repair", "repair_of_lost_part"])
def test_an_unconfirmed_publication_is_an_error_until_a_client_completes_it(cluster, create_output, remedy):
    output = create_output("client")
    old_batch_id = output.run_job(OLD_JOB)
    batch_id, command = output.make_run_command(NEW_JOB)
    resume_client_until(cluster, start_staged_client(cluster, command), "after_commit", "crash")
    cluster.set_failpoint("job.expire_client", "enable")
    check_abandoned_job(cluster, batch_id)
    cluster.clear_failpoints()
    assert read_manifest(output.directory)["batch_id"] == old_batch_id
    restart_leader(cluster)
    check_abandoned_job(cluster, batch_id)
    assert "no client has confirmed" in cluster.run_command("batch", "show", batch_id, "--failed").stdout
    assert "no client has confirmed" in cluster.run_command("job", "show", f"{batch_id}.0").stdout
    if remedy == "repair_of_lost_part":
        next(output.directory.glob("_staging-*/assembly/_part-*")).unlink()
    (report,) = cluster.run_json("batch", remedy.partition("_")[0], batch_id, *output.options)["jobs"]
    assert "is_publication_unconfirmed" not in report
    output.check_export(NEW_VALUES)
    restart_leader(cluster)
    cluster.run_command("batch", "wait", batch_id)


def test_a_paused_client_confirms_its_publication_after_the_job_has_ended(cluster, create_output):
    output = create_output("client")
    batch_id, command = output.make_run_command(NEW_JOB)
    process = start_staged_client(cluster, command)
    resume_client_until(cluster, process, "after_commit", "pause")
    cluster.set_failpoint("job.expire_client", "enable")
    check_abandoned_job(cluster, batch_id)
    process.send_signal(signal.SIGCONT)
    cluster.finish_command(process)
    cluster.run_command("batch", "wait", batch_id)
    output.check_export(NEW_VALUES)


def test_the_client_of_a_deleted_job_cannot_commit_its_successor(cluster, create_output, tmp_path):
    output = create_output("client")
    output.run_job(OLD_JOB)
    batch_id, command = output.make_run_command(NEW_JOB)
    process = start_staged_client(cluster, command)
    cluster.set_failpoint("job.expire_client", "enable")
    cluster.run_command("batch", "wait", batch_id, expected_status=4)
    cluster.clear_failpoints()
    cluster.run_command("batch", "delete", batch_id)
    successor = start_staged_client(cluster, [*command[:-1], tmp_path])
    process.send_signal(signal.SIGCONT)
    cluster.finish_command(process, expected_status=1)
    assert read_manifest(output.directory)["batch_id"] != batch_id
    assert cluster.run_json("job", "show", f"{batch_id}.0")["state"] == "running"
    successor.send_signal(signal.SIGCONT)
    cluster.finish_command(successor)


def test_a_repeat_computes_the_parts_that_a_committed_export_has_lost(cluster, create_output):
    output = create_output("local")
    output.run_job(OLD_JOB)
    batch_id, command = output.make_run_command(NEW_JOB)
    resume_client_until(cluster, start_staged_client(cluster, command), "after_commit", "crash")
    cluster.set_failpoint("job.expire_client", "enable")
    check_abandoned_job(cluster, batch_id)
    cluster.clear_failpoints()
    machine = next(output.root.glob("*/output/sorted/_staging-*/assembly/_part-*")).parents[4].name
    cluster.kill_process(machine.replace("worker", "exporter"))
    cluster.run_command(*command)
    output.check_export(NEW_VALUES, [machine])


def test_a_failed_export_keeps_a_committed_one_that_is_partly_published(cluster, create_output):
    output = create_output("local")
    batch_id, command = output.make_run_command(NEW_JOB)
    resume_client_until(cluster, start_staged_client(cluster, command), "before_client_manifest", "crash")
    cluster.set_failpoint("job.expire_client", "enable")
    check_abandoned_job(cluster, batch_id)
    cluster.clear_failpoints()
    cluster.set_failpoint("export.before_commit", "once disk_full")
    cluster.run_command(*output.make_run_command(OLD_JOB)[1], expected_status=1)
    output.check_repeat(command, is_successful=True)


@pytest.mark.parametrize("has_deadline", [False, True])
@pytest.mark.parametrize(
    ("role", "step"),
    [
        *(("client", step) for step in REPAIR_STEPS),
        *(("exporter", step) for step in ["after_clear", "after_install", "before_manifest", *IN_PLACE_STEPS]),
        *(("leader", step) for step in [*REPAIR_STEPS, "job.before_commit_export", "job.after_commit_export"]),
    ],
)
def test_a_repair_is_interrupted_at_each_step(cluster, create_output, role, step, has_deadline):
    output = create_output("local")
    batch_id, command = output.make_run_command(NEW_JOB | {"rounds": 5}, has_deadline)
    cluster.run_command(*command)
    machine = output.get_first_machine()
    cluster.kill_process(machine.replace("worker", "exporter"))
    shutil.rmtree(output.root / machine)
    repair = ["batch", "repair", batch_id, *output.options]
    process = start_staged_client(cluster, repair)
    if role != "exporter":
        expire_deadline_before(cluster, process, step)
    if role == "client":
        resume_client_until(cluster, process, step, "crash")
        if has_deadline and step == "after_commit":
            repair_batch = cluster.run_json("batch", "list")["batches"][0]
            cluster.set_failpoint("job.expire_deadline", "enable")
            cluster.set_failpoint("job.expire_client", "enable")  # The job ends only after a check of both timeouts.
            check_abandoned_job(cluster, repair_batch["batch_id"])
    elif role == "exporter":
        kill_exporter_at(output, process, step)
        output.restart_exporters()
    else:
        restart_leader_at(cluster, process, step, has_deadline)
        cluster.finish_command(process, None)
    cluster.clear_failpoints()
    cluster.run_command(*repair)
    # An exporter that has returned takes part only if the repeat had work to do.
    output.check_export(NEW_VALUES, [] if (output.get_directory(machine) / MANIFEST_NAME).exists() else [machine])


@pytest.mark.parametrize("has_deadline", [False, True])
@pytest.mark.parametrize("step", ["after_install", "after_replace_part"])
def test_a_repair_is_killed_while_its_client_moves_parts(cluster, create_output, step, has_deadline):
    output = create_output("client")
    batch_id, command = output.make_run_command(NEW_JOB, has_deadline)
    cluster.run_command(*command)
    next(output.directory.glob("part-*")).unlink()
    repair = ["batch", "repair", batch_id, *output.options]
    process = start_staged_client(cluster, repair)
    expire_deadline_before(cluster, process, step)
    resume_client_until(cluster, process, step, "crash")
    cluster.clear_failpoints()
    cluster.run_command(*repair)
    output.check_export(NEW_VALUES)


def test_a_repair_uses_the_copy_on_a_machine_that_has_returned(cluster, create_output):
    output = create_output("local")
    values = range(100)  # One part, so that the second repair has nothing to compute.
    cluster.ingest_table("small", build_table(SCHEMA, {"n": values}), SCHEMA)
    batch_id = output.run_job(make_sort_job("small", key=["n"], rounds=5))
    for _ in range(2):
        output.restart_exporters()
        machine = output.get_first_machine()
        cluster.kill_process(machine.replace("worker", "exporter"))
        cluster.run_command("batch", "repair", batch_id, *output.options)
        assert output.get_first_machine() != machine
        output.check_export(values, [machine])


def test_a_repair_keeps_a_newer_export(cluster, create_output):
    output = create_output("client")
    jobs = [OLD_JOB, OLD_JOB | {"name": "archive"}]
    batch_id = cluster.run_batch(jobs, output.directory.parent)["batch_id"]
    newer_batch_id = output.run_job(NEW_JOB)
    part_path = next(output.directory.parent.glob("archive/part-*"))
    part_path.unlink()
    stderr = cluster.run_command("batch", "repair", batch_id, *output.options).stderr
    assert part_path.exists()
    shutil.rmtree(part_path.parent)
    output.check_export(NEW_VALUES)
    assert newer_batch_id in stderr
    assert newer_batch_id in cluster.run_command("batch", "wait", batch_id, *output.options, expected_status=1).stderr


def test_a_repair_keeps_a_newer_export_from_another_host(cluster, create_output, tmp_path):
    output = create_output("local")
    with contextlib.chdir(tmp_path):
        batch_id = output.run_job(OLD_JOB)
    output.run_job(NEW_JOB)
    with contextlib.chdir(tmp_path):
        cluster.run_command("batch", "repair", batch_id, *output.options)
    output.check_export(NEW_VALUES)


def test_parts_on_the_client_machine_are_tracked(cluster, create_output):
    output = create_output("local")
    # The other machines take no part, so that worker-0 certainly has some.
    for process_id in ("exporter-1", "exporter-2"):
        cluster.kill_process(process_id)
    with contextlib.chdir(output.root / "worker-0"):
        batch_id = output.run_job(NEW_JOB)
    parts = read_manifest(output.get_directory("worker-0"))["parts"]
    assert {part.get("machine") for part in parts} == {"worker-0"}
    cluster.kill_process("worker-0")
    lost_parts = wait_until(lambda: cluster.run_json("job", "show", f"{batch_id}.0").get("lost_parts"), "lost_parts")
    assert lost_parts == [{"machine": "worker-0", "indexes": list(range(len(parts)))}]


def test_an_export_from_another_host_is_refused(cluster, create_output, tmp_path):
    output = create_output("local")
    _, command = output.make_run_command(NEW_JOB)
    path = cluster.set_failpoint("export.before_commit", "once sleep 600000")
    process = cluster.start_command(*command)
    cluster.wait_for_failpoint(path)
    with contextlib.chdir(tmp_path):
        batch_id, other_command = output.make_run_command(OLD_JOB)
        assert "another export" in cluster.run_command(*other_command, expected_status=1).stderr
    cluster.run_command("batch", "cancel", batch_id)
    process.kill()
    process.wait()
    output.check_repeat(command, is_successful=True)


def test_a_client_export_is_refused_in_a_directory_that_another_host_has_leased(cluster, create_output):
    output = create_output("local")
    job_id = store_sort(cluster, OLD_JOB)["job_id"]
    gate = FailpointGate(cluster, "export.before_client_manifest")
    process = cluster.start_command(*output.make_run_command(NEW_JOB)[1])
    gate.wait_for_thread()
    cluster.clear_failpoints()
    result = cluster.run_command("export", job_id, "--output", output.get_directory("worker-0"), expected_status=1)
    assert "another export" in result.stderr
    gate.release_thread()
    cluster.finish_command(process)
    output.check_export(NEW_VALUES)


def test_a_distributed_export_is_refused_while_a_client_on_an_exporters_host_has_the_lock(cluster, create_output):
    output = create_output("local")
    job_id = store_sort(cluster, OLD_JOB)["job_id"]
    directory = output.get_directory("worker-0")
    process = start_staged_client(cluster, ["export", job_id, "--output", directory])
    command = ["export", store_sort(cluster, NEW_JOB)["job_id"], "--output", MACHINE_LOCAL_PATH / "sorted"]
    assert "another export" in cluster.run_command(*command, "--distributed", expected_status=1).stderr
    process.send_signal(signal.SIGCONT)
    cluster.finish_command(process)
    assert check_manifest(directory)["job_id"] == job_id


def test_a_client_export_waits_until_the_lease_of_a_dead_client_expires(cluster, create_output):
    output = create_output("local")
    job_id = store_sort(cluster, OLD_JOB)["job_id"]
    process = start_staged_client(
        cluster, ["export", job_id, "--output", MACHINE_LOCAL_PATH / "sorted", "--distributed"]
    )
    process.kill()
    process.wait()
    directory = output.get_directory("worker-0")
    cluster.run_command("export", job_id, "--output", directory)
    assert check_manifest(directory)["record_count"] == len(OLD_VALUES)
    wait_until(lambda: not list(output.root.glob("worker-*/**/_export.lock")), "the exporters remove their lock files")


def test_a_paused_client_loses_its_directories_to_another_host(cluster, create_output, tmp_path):
    output = create_output("local")
    with contextlib.chdir(tmp_path):
        process = start_staged_client(cluster, output.make_run_command(OLD_JOB)[1])
    output.run_job(NEW_JOB)
    process.send_signal(signal.SIGCONT)
    assert "another export" in cluster.finish_command(process, expected_status=1).stderr
    output.check_export(NEW_VALUES)


def test_one_of_two_exports_that_each_lock_an_exporters_directory_succeeds(cluster, create_output):
    output = create_output("local")
    clients = []
    for machine, job in [("worker-0", NEW_JOB), ("worker-1", OLD_JOB)]:
        command = ["export", store_sort(cluster, job)["job_id"], "--output", MACHINE_LOCAL_PATH / "sorted"]
        gate = FailpointGate(cluster, "export.before_lease")
        with contextlib.chdir(output.root / machine):
            clients.append((gate, cluster.start_command(*command, "--distributed")))
        gate.wait_for_thread()
    clients[0][0].release_thread()
    wait_until((output.get_directory("worker-2") / "_export.lock").exists, "the first client requests its leases")
    clients[1][0].release_thread()
    assert "another export" in cluster.finish_command(clients[1][1], expected_status=1).stderr
    cluster.finish_command(clients[0][1])
    output.directory = output.get_directory("worker-0")
    output.check_export(NEW_VALUES, lost_machines=["client"])
