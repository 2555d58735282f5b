"""The backup and restore commands of docs/operations.md, with several disks per worker, keep every record."""

import json
import os
import re
import shutil
import subprocess
import tarfile

import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM, Cluster, wait_until
from support.data import REPOSITORY_DIRECTORY
from support.storage import assert_dataset_equals, build_sort_job, generate_rows, ingest_rows
from upgrade.create_fixture import SCHEMAS, get_archive_path

TABLES = [generate_rows(100, seed) for seed in range(6)]
LATER_TABLE = generate_rows(100, seed=99)


def read_documented_scripts():
    text = (REPOSITORY_DIRECTORY / "docs/operations.md").read_text()
    section = text.partition("### Back up and restore\n")[2].partition("\n### ")[0]
    scripts = re.findall(r"```bash\n(.*?)```", section, re.DOTALL)
    return dict(zip(["local_backup", "host_backup", "host_erase", "host_restore"], scripts, strict=True))


def run_script(cluster, script):
    environment = cluster.environment | {"PATH": f"{TERCET_PROGRAM.parent}:{os.environ['PATH']}"}
    script = script.replace("/var/lib/tercet", str(cluster.cluster_directory))
    subprocess.run(["bash", "-ec", script], cwd=cluster.directory, env=environment, check=True)


def erase_host(host):
    scripts = read_documented_scripts()
    function = re.match(r"list_paths.*?^}\n", scripts["host_backup"], re.DOTALL | re.MULTILINE)[0]
    run_script(host, function + scripts["host_erase"])


def ingest_tables(cluster):
    for table in TABLES:
        ingest_rows(cluster, "t", table)
    cluster.wait_until_healthy()


def change_dataset(cluster):
    ingest_rows(cluster, "t", LATER_TABLE)
    cluster.run_command("dataset", "delete", "t", "--where", f"value < {2**62}")


@pytest.fixture
def original(start_cluster):
    cluster = start_cluster(options=["--disks", 2])
    ingest_tables(cluster)
    return cluster


@pytest.fixture
def restored(tmp_path):
    cluster = Cluster(tmp_path / "restored")
    yield cluster
    cluster.close_cluster()


def test_a_local_backup_restores_at_both_paths(original, restored):
    original.stop_cluster()
    disk = original.cluster_directory / "data/worker-0/disk-1"
    disk.symlink_to(disk.rename(original.create_path()))
    run_script(original, read_documented_scripts()["local_backup"])
    change_dataset(original)
    original.stop_cluster()
    shutil.rmtree(original.cluster_directory)
    for cluster in (original, restored):
        subprocess.run(["cp", "-a", original.directory / "backup", cluster.cluster_directory], check=True)
        cluster.run_command("cluster", "up")
        assert_dataset_equals(cluster, "t", TABLES)


@pytest.mark.parametrize("is_copy_changed", [True, False])
def test_a_copy_with_hard_links_is_independent(original, restored, is_copy_changed):
    original.stop_cluster()
    subprocess.run(["cp", "-al", original.cluster_directory, restored.cluster_directory], check=True)
    changed, unchanged = (restored, original) if is_copy_changed else (original, restored)

    def read_files():
        return {path: hash(path.read_bytes()) for path in unchanged.cluster_directory.rglob("*") if path.is_file()}

    expected_hashes = read_files()
    changed.run_command("cluster", "up")
    change_dataset(changed)
    assert read_files() == expected_hashes
    unchanged.run_command("cluster", "up")
    assert_dataset_equals(unchanged, "t", TABLES)


def test_a_backup_of_the_first_release_starts_with_disks(restored):
    with tarfile.open(get_archive_path("0.1.0", 1)) as archive:
        archive.extractall(
            restored.directory, filter=lambda member, path: tarfile.data_filter(member, path).replace(mtime=1)
        )
    restored.run_command("cluster", "up", "--disks", 2)
    assert not list(restored.cluster_directory.rglob("foreign-*"))
    for name, schema in SCHEMAS.items():
        restored.oracle.set_dataset(name, schema, pq.read_table(restored.directory / f"{name}.parquet"))
        restored.run_checked_batch([build_sort_job(name) | {"key": list(schema)[:1]}])


def start_hosts(deployment, lines):
    deployment.run_init(lines, "--memory", "64MiB", "--threads", 1)
    for number in range(1, len(lines) + 1):
        deployment.start_host(number)
    deployment.wait_until_healthy()


def link_data_directory(deployment, number, worker_id):
    target = deployment.create_path()
    target.mkdir(mode=0o700)
    link = deployment.directory / f"host-{number}/cluster/data/{worker_id}"
    link.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    link.symlink_to(target)
    return target


@pytest.mark.parametrize("are_machines_replaced", [False, True])
def test_a_deployment_with_disks_restores(deployment, are_machines_replaced):
    scripts = read_documented_scripts()
    disks = [deployment.create_path() for _ in range(4)]
    linked_disk = link_data_directory(deployment, 3, "worker-2")
    start_hosts(deployment, [f"1 disks={disks[0]},{disks[1]}", f"2 disks={disks[2]},{disks[3]}", "3"])
    ingest_tables(deployment)
    hosts = deployment.hosts.values()
    for host in hosts:
        host.stop_cluster()
    for host in hosts:
        run_script(host, scripts["host_backup"])
    for host in hosts:
        host.run_command("cluster", "up")
    deployment.wait_until_healthy()
    change_dataset(deployment)
    for host in hosts:
        host.stop_cluster()

    directories = [*disks, linked_disk, *(host.cluster_directory for host in hosts)]
    if are_machines_replaced:
        for directory in directories:
            shutil.rmtree(directory)
    else:
        for host in hosts:
            erase_host(host)
        assert not [path for directory in directories for path in directory.iterdir()]
    for host in hosts:
        run_script(host, scripts["host_restore"])
        host.run_command("cluster", "up")
    deployment.wait_until_healthy()
    assert_dataset_equals(deployment, "t", TABLES)


def test_listed_link_targets_stay_with_their_workers(deployment):
    targets = {worker_id: link_data_directory(deployment, 2, worker_id) for worker_id in ("worker-1", "worker-2")}
    start_hosts(deployment, ["1", "2 workers=2"])
    ingest_tables(deployment)
    deployment.hosts[2].stop_cluster()
    deployment.run_init(["1", f"2 workers=2 disks={targets['worker-2']},{targets['worker-1']}"])
    deployment.start_host(2)
    deployment.wait_until_healthy()
    workers = deployment.run_json("storage", "status")["workers"]
    disks = {worker["id"]: [(disk["path"], disk["state"]) for disk in worker["disks"]] for worker in workers[1:]}
    assert disks == {worker_id: [(str(target), "up")] for worker_id, target in targets.items()}
    deployment.hosts[1].run_command("cluster", "stop", "worker-0")
    assert_dataset_equals(deployment, "t", TABLES)


@pytest.mark.parametrize("name", ["data", "data/worker-0", "credentials", "config"])
def test_the_host_backup_restores_the_target_of_a_link(start_cluster, name):
    cluster = start_cluster()
    ingest_tables(cluster)
    cluster.stop_cluster()
    link = cluster.cluster_directory / name
    target = link.rename(cluster.directory / "disk [2] *")
    link.symlink_to(target)
    run_script(cluster, read_documented_scripts()["host_backup"])
    shutil.rmtree(target)
    shutil.rmtree(cluster.cluster_directory)
    run_script(cluster, read_documented_scripts()["host_restore"])
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", TABLES)


def create_host_files(tmp_path, disks):
    host = Cluster(tmp_path)
    for name in ("data", "config", "credentials"):
        (host.cluster_directory / name).mkdir(parents=True)
    (host.cluster_directory / "config/worker-0.json").write_text(json.dumps({"disks": disks}, indent=2))
    (host.cluster_directory / "cluster.json").write_text(json.dumps({"processes": [{"id": "worker-0"}]}, indent=2))
    return host


def test_the_host_scripts_omit_the_disks_of_a_removed_worker(tmp_path):
    host = create_host_files(tmp_path, [])
    disks = [str(tmp_path / "deleted"), str(tmp_path / "reused")]
    (host.cluster_directory / "config/worker-1.json").write_text(json.dumps({"disks": disks}, indent=2))
    (tmp_path / "reused").mkdir()
    (tmp_path / "reused/file").touch()
    run_script(host, read_documented_scripts()["host_backup"])
    erase_host(host)
    assert (tmp_path / "reused/file").exists()


def test_the_host_loops_omit_a_removed_host(deployment):
    deployment.run_init("12345", "--memory", "64MiB", "--threads", 1)
    for number in range(1, 6):
        deployment.start_host(number)
    deployment.run_command("cluster", "wait")
    deployment.hosts[4].stop_cluster()
    wait_until(lambda: deployment.run_json("cluster", "decommission", "worker-3")["is_removed"], "worker-3 is removed")
    deployment.run_init("1235")
    (deployment.directory / "production").symlink_to(deployment.cluster_directory)
    loops = re.findall(r"^for host in .*; do$", (REPOSITORY_DIRECTORY / "docs/operations.md").read_text(), re.MULTILINE)
    script = "\n".join(f"{loop} echo $host; done" for loop in loops)
    output = subprocess.check_output(["bash", "-ec", script], cwd=deployment.directory, text=True)
    assert output.split() == [f"{deployment.network}.{number}" for number in "1235"] * 2


@pytest.mark.parametrize("target_name", ["disk 2", "disk\n2", "disk*"])
def test_the_erase_command_empties_only_the_target_of_a_link(tmp_path, target_name):
    host = create_host_files(tmp_path, [str(tmp_path / "missing")])
    for name in ("disk", target_name):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").touch()
    (host.cluster_directory / "data/worker-0").symlink_to(tmp_path / target_name)
    erase_host(host)
    assert list(tmp_path.glob("*/file")) == [tmp_path / "disk/file"]


@pytest.mark.parametrize("directory_name", ["disk", "disk/backups", "cluster"])
def test_the_erase_command_keeps_an_archive_in_a_listed_directory(tmp_path, directory_name):
    host = create_host_files(tmp_path, [str(tmp_path / "disk")])
    for name in ("disk/backups", "disk/segments"):
        (tmp_path / name).mkdir(parents=True)
    segment_path = tmp_path / "disk/segments/1.segment"
    segment_path.write_text("records")
    scripts = read_documented_scripts()
    run_script(host, f"cd {directory_name}\n" + scripts["host_backup"])
    erase_host(host)
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == [tmp_path / directory_name / "host-backup.tar"]
    run_script(host, f"cd {directory_name}\n" + scripts["host_restore"])
    assert segment_path.read_text() == "records"
