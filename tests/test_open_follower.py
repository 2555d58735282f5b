"""Open bugs in which `ingest --follow` never stores a file."""

import select
import shutil
import subprocess

import pytest
from support.cluster import wait_until
from support.commands import try_command, write_text
from support.open_bugs import mark_open_bug, poll_until, raise_as_bug, require_strace
from support.roles import create_role_client
from test_ingest_follow import count_records
from test_ingest_skip_stored import Spool

FOLLOW_OPTIONS = ["--follow", "--interval", 0.2]


def check_record_count(spool, expected_count, timeout_seconds=10):
    poll_until(lambda: count_records(spool) == expected_count, timeout_seconds)
    record_count = count_records(spool)
    with raise_as_bug():
        assert record_count == expected_count


@mark_open_bug("the client reads only once whether the cluster is stopped")
def test_a_follower_that_starts_before_its_cluster_catches_up(start_cluster):
    spool = Spool(start_cluster(2))
    spool.cluster.stop_cluster()
    spool.write_file("a.csv", range(100))
    follower = spool.start_ingest(*FOLLOW_OPTIONS)
    select.select([follower.stderr], [], [], 30)  # It reports the stopped cluster.
    spool.cluster.run_command("cluster", "up")
    check_record_count(spool, 100)


@mark_open_bug("Arrow's I/O errors count as invalid input")
def test_a_parquet_file_is_read_again_after_one_read_error(start_cluster):
    require_strace()
    cluster = start_cluster(2)
    spool, trace_path = Spool(cluster), cluster.create_path()
    cluster.run_command("ingest", spool.dataset, write_text(cluster, "n\n0\n"))
    path = spool.write_file("a.parquet", range(1, 200_000))
    # With -D, the follower is the child of this process, and strace ends with it.
    tracer = ["strace", "-D", "-f", "-o", trace_path, "-P", path, "-e", "inject=pread64:error=EIO:when=6"]
    command = cluster.build_command("ingest", spool.dataset, spool.directory, *FOLLOW_OPTIONS, "--threads", 1)
    cluster.commands.append(subprocess.Popen([*tracer, *command], env=cluster.environment))
    wait_until(lambda: trace_path.exists() and "(INJECTED)" in trace_path.read_text(), "a read fails")
    check_record_count(spool, 200_000)


@mark_open_bug("a file counts as stored until it changes")
@pytest.mark.parametrize("loss", ["drop", "restore", "recovery"])
def test_a_follower_stores_the_files_that_the_cluster_has_given_up(start_cluster, loss):
    cluster = start_cluster(4 if loss == "recovery" else 2)
    spool, collector = Spool(cluster), create_role_client(cluster, "ingest")
    arguments = ["ingest", spool.dataset, spool.directory, *FOLLOW_OPTIONS]
    follower = collector.start_command(*arguments)

    def deliver_file(value):
        spool.write_file("new.csv.tmp", [value]).rename(spool.directory / f"{value}.csv")

        def is_stored():
            nonlocal follower
            if follower.poll() is not None:  # The systemd unit restarts a follower that exits.
                follower = collector.start_command(*arguments)
            return count_records(spool) > 0 and value in spool.read_values()

        wait_until(is_stored, f"{value}.csv is stored", interval_seconds=0.2)

    deliver_file(0)
    if loss != "drop":
        cluster.stop_cluster()
        backup_directory = shutil.copytree(cluster.cluster_directory, cluster.create_path())
        cluster.run_command("cluster", "up")
    deliver_file(1)
    if loss == "drop":
        cluster.run_command("dataset", "drop", spool.dataset)
    else:
        cluster.stop_cluster()
        shutil.rmtree(cluster.cluster_directory)
        backup_directory.rename(cluster.cluster_directory)
        if loss == "recovery":
            shutil.rmtree(cluster.get_data_directory("worker-3"))
            cluster.get_data_directory("worker-3").touch()  # The worker cannot start.
            try_command(cluster, "cluster", "up")
        cluster.run_command("cluster", *(["recover", "--force"] if loss == "recovery" else ["up"]))
    deliver_file(2)
    check_record_count(spool, 3)
