"""Writes the archive of a cluster whose datasets have stored, retracted and undone versions of one file.

PYTHONPATH=.:tests python -m upgrade.create_registry_fixture VERSION RELEASE/bin/tercet WORK_DIRECTORY
"""

import shutil
import subprocess
import sys
from pathlib import Path

from support.cluster import Cluster

from upgrade.archives import write_archive
from upgrade.create_fixture import RETENTION_SECONDS

# By dataset: the steps, and whether it then has the rows [1, 2, 3].
HISTORIES = {
    "stored": (["store"], True),
    "grown": (["store_start", "append"], True),
    "undone": (["store", "undo"], False),
    "retracted": (["store", "retract"], False),
    "grown_and_retracted": (["store_start", "append", "retract"], False),
    "undone_retraction": (["store", "retract", "undo"], True),
    "whole_after_undo": (["store_first", "undo", "store_start", "append"], True),
    "whole_after_retraction": (["store_first", "retract_first", "store_start", "append"], True),
    "stored_again": (["store", "retract", "store"], True),
}
# By dataset: the steps. The registry has no exact record of these.
INEXACT_HISTORIES = {
    "undone_duplicate": ["store", "store", "undo"],
    "retracted_duplicate": ["store", "store", "retract"],
    "retracted_in_parts": ["store", "retract_first", "retract_end"],
    "retracted_among_others": ["store", "retract_mixed"],
    "others_retracted": ["store", "retract_others"],
    "extended": ["store", "extend"],
    "extended_and_retracted": ["store", "extend", "retract"],
}
PARTS = {"first": [1], "start": [1, 2], "end": [2, 3], "": [1, 2, 3], "mixed": [9, 1, 2, 3], "others": [9, 6, 7, 8]}


def write_values(path, values):
    path.write_text("".join(f"{value}\n" for value in ["n", *values]))


def get_archive_path(version):
    return Path(__file__).with_name(f"{version}-registry.tar.xz")


def ingest_mounted_directory(cluster, directory, *options):
    """Ingest `directory` into the dataset `rotated` from a path that is the same on every machine."""
    script = 'mount --bind "$1" /mnt && shift && exec "$@"'
    command = [cluster.program, "--cluster", cluster.cluster_directory, "ingest", "rotated", "/mnt", *options]
    return subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", directory, *command],
        env=cluster.environment,
        capture_output=True,
        text=True,
        check=False,
    )


def store_rotated_log(cluster, directory):
    directory.mkdir()
    (directory / "log.csv").write_text("n\n1\n2\n3\n")
    ingest_mounted_directory(cluster, directory, "--batch-id", "first").check_returncode()
    (directory / "log.csv").rename(directory / "log-1.csv")
    ingest_mounted_directory(cluster, directory, "--skip-stored").check_returncode()


def store_two_logs(cluster, directory):
    """Batch `other` has a file that never grows. Batches `a` and `b` start a log each, and `growth` continues both."""
    directory.mkdir()
    batches = {"other": {"c": [7, 8]}, "a": {"a": [1, 2]}, "b": {"b": [11]}, "growth": {"a": [1, 2, 3], "b": [11, 12]}}
    for batch_id, files in batches.items():
        for name, values in files.items():
            write_values(directory / f"{name}.csv", values)
        cluster.run_command("ingest", "two_logs", directory, "--batch-id", batch_id, "--skip-stored")


def fill_cluster(cluster, input_directory):
    settings = [f"batch_retention_seconds={RETENTION_SECONDS}", "index_buffer_entry_count=4"]
    cluster.run_command("storage", "configure", *settings)
    for dataset, steps in ({name: steps for name, (steps, _) in HISTORIES.items()} | INEXACT_HISTORIES).items():
        path = input_directory / f"{dataset}.csv"
        for index, step in enumerate(steps):
            action, _, part = step.partition("_")
            write_values(path, PARTS[part])
            if action == "undo":
                cluster.run_command("dataset", "undo", dataset, index - 1)
            elif action == "extend":
                cluster.run_command("dataset", "add-column", dataset, "site", "--type", "u32", "--default", "0")
            else:
                options = {"append": ["--skip-stored"], "retract": ["--retract"]}.get(action, [])
                cluster.run_command("ingest", dataset, path, "--batch-id", index, *options)
    path = input_directory / "generated_id.csv"
    path.write_text("n\n1\n2\n3\n")
    cluster.run_command("ingest", "generated_id", path)
    cluster.run_command("ingest", "generated_id", path, "--retract")
    for batch_id in ("a" * 16, "b" * 16):
        cluster.run_command("ingest", "hexadecimal_duplicate", path, "--batch-id", batch_id)
    cluster.run_command("dataset", "undo", "hexadecimal_duplicate", batch_id)
    store_rotated_log(cluster, input_directory / "rotated")
    store_two_logs(cluster, input_directory / "two_logs")
    for index in range(150):  # These cause a checkpoint, so that a later release does not replay the undos.
        cluster.run_command("ingest", "other", path, "--batch-id", index)
    cluster.run_command("dataset", "drop", "other")
    cluster.wait_until_healthy()


def create_archive(version, program, directory):
    cluster = Cluster(directory)
    cluster.program = program
    input_directory, output_directory = directory / "input", directory / "output"
    input_directory.mkdir()
    output_directory.mkdir()
    try:
        cluster.start_cluster(2, "64MiB", 1)
        fill_cluster(cluster, input_directory)
    finally:
        cluster.stop_cluster()
    shutil.rmtree(input_directory)  # A file at another path then counts as the rotated one.
    write_archive(cluster, output_directory, get_archive_path(version))


if __name__ == "__main__":
    create_archive(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]) / "registry")
