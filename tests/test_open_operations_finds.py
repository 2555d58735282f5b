"""Expected failures for open bugs in the operator's tools. Each has a file in journal/."""

import shutil
import subprocess

from support.open_bugs import mark_open_bug, raise_as_bug
from support.roles import create_role_client


def copy_directory(source_directory, target_directory):
    subprocess.run(["cp", "-aLT", source_directory, target_directory], check=True)


def restore_directory(backup_directory, directory):
    shutil.rmtree(directory)
    copy_directory(backup_directory, directory)


@mark_open_bug("a restore undoes later revocations without a message")
def test_restore_refuses_or_names_a_token_that_was_revoked_after_the_backup(start_cluster):
    cluster = start_cluster(worker_count=2)
    client = create_role_client(cluster, "admin", "former-operator")
    cluster.stop_cluster()
    copy_directory(cluster.cluster_directory, backup_directory := cluster.create_path())
    cluster.run_command("cluster", "up")
    cluster.run_command("token", "revoke", client.token_name)
    cluster.stop_cluster()
    restore_directory(backup_directory, cluster.cluster_directory)
    start_message = cluster.run_command("cluster", "up").stderr
    exit_status = client.run_command("dataset", "list", expected_status=None).returncode
    with raise_as_bug():
        assert exit_status == 1 or client.token_name in start_message
