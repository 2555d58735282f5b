"""Archives of stopped clusters."""

import random
import re
import shutil
import tarfile


def write_archive(cluster, output_directory, archive_path):
    """Archive `output_directory` together with the cluster's directory, without its credentials."""
    omitted_names = shutil.ignore_patterns("credentials", "logs", "*.tmp", "reserved_space")
    shutil.copytree(cluster.cluster_directory, output_directory / "cluster", ignore=omitted_names)
    for path in output_directory.rglob("*.wal"):  # etcd fills each log file with zeros in advance.
        content = path.read_bytes()
        path.write_bytes(content[: (len(content.rstrip(b"\0")) // 4096 + 2) * 4096])
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(output_directory, ".")


def extract_archive(cluster, archive_path, coordinator_count=1):
    with tarfile.open(archive_path) as archive:
        archive.extractall(cluster.directory, filter="data")
    # A file that was written after the extraction makes it the directory in which the release ran, and not a backup.
    (cluster.cluster_directory / "data/metadata-0/etcd/member/snap/db").touch()
    if coordinator_count == 1:  # Concurrent tests need different addresses. Three etcd members must keep theirs.
        path, octet = cluster.cluster_directory / "cluster.json", lambda: random.SystemRandom().randint(1, 254)
        path.write_text(re.sub(r'"127\.\d+\.\d+\.', f'"127.{octet()}.{octet()}.', path.read_text()))
