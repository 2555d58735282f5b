"""A copy never has the identity of a cluster that still exists, and no failed command loses a directory's identity."""

import contextlib
import json
import shutil
import signal
import subprocess
import tarfile

import pytest
from support.cluster import Cluster
from support.storage import assert_dataset_equals, generate_rows, ingest_rows, start_ingest
from upgrade.create_fixture import get_archive_path

TABLE = generate_rows(200, seed=1)
LAYOUT_VERSION_2_FIELDS = [
    "home_directory_id",
    "previous_home_directories",
    "source_cluster_id",
    "requested_thread_count",
    "control_move_count",
]


@pytest.fixture
def create_cluster(tmp_path):
    """A function that returns a Cluster without a directory, which is stopped after the test."""
    clusters = []

    def add_cluster():
        clusters.append(Cluster(tmp_path / f"other-{len(clusters)}"))
        return clusters[-1]

    yield add_cluster
    for cluster in clusters:
        cluster.close_cluster()


@pytest.fixture
def original(start_cluster):
    cluster = start_cluster()
    ingest_rows(cluster, "events", TABLE)
    cluster.stop_cluster()
    return cluster


def copy_directory(source, destination):
    subprocess.run(["cp", "-aL", source.cluster_directory, destination.cluster_directory], check=True)
    return destination


def move_directory(source, destination):
    source.cluster_directory.rename(destination.cluster_directory)
    return destination


def read_layout(cluster):
    return json.loads((cluster.cluster_directory / "cluster.json").read_text())


def write_version_1_layout(cluster, *omitted_fields, **fields):
    layout = read_layout(cluster) | {"version": 1} | fields
    for name in [*LAYOUT_VERSION_2_FIELDS, *omitted_fields]:
        layout.pop(name, None)
    (cluster.cluster_directory / "cluster.json").write_text(json.dumps(layout))


def read_identity(cluster):
    """Return the set of the cluster's ID, token and addresses."""
    layout = read_layout(cluster)
    tokens = [path.read_text() for path in cluster.cluster_directory.glob("credentials/token")]
    return {layout.get("cluster_id"), *tokens, *(process["address"] for process in layout["processes"])}


def assert_cluster_opens(cluster):
    cluster.run_command("cluster", "up")
    assert not list(cluster.cluster_directory.glob("data/*/foreign-*"))
    assert_dataset_equals(cluster, "events", [TABLE])


def test_a_backup_does_not_take_the_identity_of_a_renamed_original(original, create_cluster):
    identity = read_identity(original)
    backup = copy_directory(original, create_cluster())
    renamed = move_directory(original, create_cluster())
    assert_cluster_opens(backup)
    assert read_identity(backup).isdisjoint(identity)
    backup.run_command("dataset", "drop", "events")
    assert_cluster_opens(renamed)
    assert read_identity(renamed) == identity


def link_data_directories(cluster):
    for path in list(cluster.cluster_directory.glob("data/*")):
        path.symlink_to(path.rename(cluster.create_path()))


def copy_with_links(source, destination):
    subprocess.run(["cp", "-a", source.cluster_directory, destination.cluster_directory], check=True)
    return destination


@pytest.mark.parametrize("omitted_fields", [None, [], ["home_directory"]], ids=["current", "0.2.0", "0.1.0"])
def test_a_copy_with_links_does_not_take_the_identity_of_a_renamed_original(original, create_cluster, omitted_fields):
    link_data_directories(original)
    assert_cluster_opens(original)
    original.stop_cluster()
    if omitted_fields is not None:
        write_version_1_layout(original, *omitted_fields)
    identity = read_identity(original)
    backup = copy_with_links(original, create_cluster())
    renamed = move_directory(original, create_cluster())
    for command in ("up", "recover"):
        assert "cp -aL" in backup.run_command("cluster", command, expected_status=2).stderr
    assert_cluster_opens(renamed)
    assert "is stopped" in backup.run_command("dataset", "drop", "events", expected_status=1).stderr
    assert read_identity(renamed) == identity


def test_a_directory_with_links_moves_to_another_file_system(original, create_cluster):
    link_data_directories(original)
    identity = read_identity(original)
    moved = copy_with_links(original, create_cluster())
    assert "not the link" in moved.run_command("cluster", "up", "--moved", expected_status=2).stderr
    shutil.rmtree(original.cluster_directory)
    moved.run_command("cluster", "up", "--moved")
    moved.stop_cluster()
    assert_cluster_opens(moved)
    assert read_identity(moved) == identity


@pytest.mark.parametrize("is_renamed_running", [False, True])
def test_a_backup_at_the_previous_path_of_its_original_is_another_cluster(original, create_cluster, is_renamed_running):
    identity = read_identity(original)
    backup = copy_directory(original, create_cluster())
    renamed = move_directory(original, create_cluster())
    renamed.run_command("cluster", "up")
    if not is_renamed_running:
        renamed.stop_cluster()
        (renamed.cluster_directory / "run").mkdir()  # As after a reboot.
    restored = copy_directory(backup, original)
    assert_cluster_opens(restored)
    if not is_renamed_running:
        assert "is stopped" in renamed.run_command("dataset", "drop", "events", expected_status=1).stderr
    assert_cluster_opens(renamed)
    assert read_identity(renamed if is_renamed_running else restored) == identity
    assert read_identity(renamed).isdisjoint(read_identity(restored))


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_a_backup_of_a_release_gets_its_own_identity(create_cluster, version):
    backup = create_cluster()
    with tarfile.open(get_archive_path(version, 3)) as archive:
        archive.extractall(
            backup.directory, filter=lambda member, path: tarfile.data_filter(member, path).replace(mtime=1)
        )
    identity = read_identity(backup)
    assert "cluster up" in backup.run_command("cluster", "start", "worker-0", expected_status=2).stderr
    backup.run_command("cluster", "up")
    assert read_identity(backup).isdisjoint(identity)
    for name, expected in json.loads((backup.directory / "expected.json").read_text())["datasets"].items():
        assert backup.run_json("dataset", "describe", name)["record_count"] == expected["record_count"]
    backup.wait_until_healthy()


@pytest.mark.parametrize("failpoint_name", [None, "separation.after_transfer", "separation.before_finish"])
def test_a_backup_restores_after_a_failed_start(original, create_cluster, failpoint_name):
    backup = copy_directory(original, create_cluster())
    if failpoint_name:
        backup.set_failpoint(failpoint_name, "once crash")
        backup.run_command("cluster", "up", expected_status=-signal.SIGKILL)
        backup.run_command("cluster", "start", "worker-0", expected_status=2)
    else:
        backup.run_command("cluster", "up", "--racks", 4, expected_status=2)
    shutil.rmtree(original.cluster_directory)
    assert_cluster_opens(copy_directory(backup, original))
    assert_cluster_opens(backup)
    assert read_identity(backup).isdisjoint(read_identity(original))


def test_a_layout_that_a_release_rewrote_regains_its_id(original):
    identity = read_identity(original)
    write_version_1_layout(original, "cluster_id", "home_directory", "rates")
    assert_cluster_opens(original)
    assert read_identity(original) == identity
    assert read_layout(original)["version"] > 1  # Both releases refuse it before they write.


def test_a_copy_that_a_release_left_half_separated_opens(original):
    identity = read_identity(original)
    write_version_1_layout(original, cluster_id="0123456789abcdef")
    assert_cluster_opens(original)
    assert read_identity(original).isdisjoint(identity)


def test_a_copy_has_its_own_export_root(original, create_cluster):
    original.run_command("cluster", "up", "--export-root", original.cluster_directory / "exports")
    original.stop_cluster()
    backup = copy_directory(original, create_cluster())
    backup.run_command("cluster", "up")
    assert backup.get_data_directory("exporter-0") == backup.cluster_directory / "exports"


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_foreign_files_return_to_their_cluster(original, start_cluster, is_interrupted):
    other = start_cluster()
    worker_ids = other.list_process_ids("worker")
    other.stop_cluster()
    for worker_id in worker_ids:
        other.replace_data_directory(worker_id, original.get_data_directory(worker_id))
    if is_interrupted:
        other.set_failpoint("identity.after_foreign_file", "crash")
        other.run_command("cluster", "up", expected_status=1)
        other.clear_failpoints()
    other.run_command("cluster", "up")
    for worker_id in worker_ids:
        (foreign_directory,) = other.get_data_directory(worker_id).glob("foreign-*")
        original.replace_data_directory(worker_id, foreign_directory)
    assert_cluster_opens(original)


def test_a_deployment_restores_after_a_host_was_added(deployment, create_cluster):
    def start_hosts(numbers):
        deployment.run_init(numbers, "--memory", "64MiB", "--threads", 1)
        for number in numbers:
            deployment.start_host(number)
        deployment.wait_until_healthy()

    def stop_hosts():
        for host in deployment.hosts.values():
            host.stop_cluster()
        return [deployment, *deployment.hosts.values()]

    start_hosts([1, 2])
    ingest_rows(deployment, "events", TABLE)
    backups = [(copy_directory(cluster, create_cluster()), cluster) for cluster in stop_hosts()]
    start_hosts([1, 2, 3])
    deployment.run_command("dataset", "drop", "events")
    for cluster in stop_hosts():
        shutil.rmtree(cluster.cluster_directory)
    for backup, cluster in backups:
        move_directory(backup, cluster)
    start_hosts([1, 2, 3])
    assert_dataset_equals(deployment, "events", [TABLE])


def replace_running_cluster(original, create_cluster):
    """Rename `original` while it runs, and move its backup to its path. Return the renamed cluster."""
    backup = copy_directory(original, create_cluster())
    original.run_command("cluster", "up")
    renamed = move_directory(original, create_cluster())
    move_directory(backup, original)
    return renamed


def stop_after_command(cluster, process):
    """Return whether the command succeeded. The workers detect the replacement within 2 s, and it then waits."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=3)
    process.kill()
    cluster.stop_cluster()
    return process.wait() == 0


def test_a_backup_in_place_of_a_running_cluster_gets_no_acknowledged_segment(original, create_cluster):
    renamed = replace_running_cluster(original, create_cluster)
    is_acknowledged = stop_after_command(renamed, start_ingest(renamed, "late", TABLE, "--batch-id", "late"))
    assert_cluster_opens(renamed)
    if not is_acknowledged:
        ingest_rows(renamed, "late", TABLE, "--batch-id", "late")
    assert_dataset_equals(renamed, "late", [TABLE])


def test_a_backup_in_place_of_a_running_cluster_opens(original, create_cluster):
    renamed = replace_running_cluster(original, create_cluster)
    stop_after_command(renamed, renamed.start_command("dataset", "drop", "events"))
    assert original.run_command("cluster", "up", expected_status=None).returncode == 0
    assert_dataset_equals(original, "events", [TABLE])
