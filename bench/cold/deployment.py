"""Deploys one build on all hosts, and loads its data."""

import shutil
import subprocess
import time
from pathlib import Path

from bench.cluster import LocalCluster
from bench.cold.hosts import HostGroup

FLOWS_PER_LINK_EVENT = 10


def generate_shard(program: Path, directory: Path, record_count: int, seed: int) -> None:
    marker_path = directory / f"{record_count}-{seed}.generated"
    if marker_path.exists():
        return
    shutil.rmtree(directory, ignore_errors=True)
    sizes = [f"--records={record_count}", f"--links={record_count // FLOWS_PER_LINK_EVENT}"]
    command = [str(program), "generate", *sizes, f"--seed={seed}", f"--output={directory}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    marker_path.touch()


def start_cluster(hosts: HostGroup, cluster: LocalCluster, init_options: list[object]) -> None:
    host_files = []
    if hosts.is_first:
        administrator = LocalCluster(cluster.program, cluster.directory / "administrator")
        list_path = cluster.directory / "hosts.txt"
        list_path.write_text("\n".join(hosts.names) + "\n")
        administrator.run_command("cluster", "init", list_path, *init_options)
        for name in hosts.names:
            root = administrator.cluster_directory / "hosts" / name
            paths = filter(Path.is_file, root.rglob("*"))
            host_files.append({str(path.relative_to(root)): path.read_text() for path in paths})
    for name, text in hosts.scatter_values(host_files).items():
        path = cluster.cluster_directory / name
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        path.touch(mode=0o600)
        path.write_text(text)
    cluster.run_command("cluster", "up")
    hosts.wait_for_hosts()
    if hosts.is_first:
        cluster.run_command("cluster", "wait")
    hosts.wait_for_hosts()


def ingest_shards(hosts: HostGroup, cluster: LocalCluster, shard_directory: Path) -> None:
    """Every host ingests its own shard. Return once all records have all their replicas."""
    for dataset, schema in (("flows", "flow"), ("links", "edge")):
        cluster.ingest_files(dataset, [shard_directory / dataset], "--schema", schema)
    hosts.wait_for_hosts()
    while hosts.is_first and cluster.get_status()["under_replicated_segment_count"] != 0:
        time.sleep(1)
    hosts.wait_for_hosts()


def list_local_pids(cluster: LocalCluster) -> dict[str, list[int]]:
    return {
        role: [int(path.read_text().split()[0]) for path in cluster.cluster_directory.glob(f"run/{role}-*.pid")]
        for role in ("worker", "exporter")
    }
