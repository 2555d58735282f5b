"""An error of the input's file system is not taken for an absent file."""

import os
import subprocess

import pytest
from support.cluster import TIMEOUT_SECONDS
from support.commands import try_command
from support.open_bugs import mark_open_bug, raise_as_bug, require_strace
from test_ingest_delta_history import DeltaTable
from test_ingest_piped_logs import run_process
from test_ingest_skip_stored import Spool

STAT_CALLS = "stat,newfstatat,statx"


def ingest_with_faults(spool, path, faults):
    """Ingest the directory of `spool` while strace applies `faults` to the client's system calls on `path`."""
    require_strace()
    cluster, log_path = spool.cluster, spool.cluster.create_path(".log")
    tracer = ["strace", "-f", "-qq", "-o", log_path, "-P", path, *(f"--inject={fault}" for fault in faults)]
    command = [*tracer, *cluster.build_command("ingest", spool.dataset, spool.directory)]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert "(INJECTED)" in log_path.read_text()
    return result


def create_table_with_removed_file(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a.parquet": [1]})
    table.write_commit({"b.parquet": [2]}, removed=["a.parquet"])
    return table


@pytest.mark.parametrize("first_failed_call", [1, 2])
def test_an_inaccessible_subdirectory_fails_the_ingest(cluster, first_failed_call):
    spool = Spool(cluster)
    (spool.directory / "router").mkdir()
    spool.write_file("a.csv", [1])
    spool.write_file("router/b.csv", [2])
    faults = [f"{STAT_CALLS}:error=ESTALE:when={first_failed_call}+", "openat:error=ESTALE"]
    result = ingest_with_faults(spool, spool.directory / "router", faults)
    assert result.returncode > 0 and "router: Stale file handle" in result.stderr, result
    spool.run_ingest()
    assert spool.read_values() == [1, 2]


def test_an_error_of_the_delta_log_admits_no_removed_file(cluster):
    table = create_table_with_removed_file(cluster)
    result = ingest_with_faults(table, table.directory / "_delta_log", [f"{STAT_CALLS}:error=EIO:when=1"])
    assert result.returncode > 0 and "_delta_log: Input/output error" in result.stderr, result
    table.store_new()
    assert table.read_values() == [2]


def test_a_dangling_link_to_the_delta_log_admits_no_removed_file(cluster):
    table = create_table_with_removed_file(cluster)
    log_path, target_path = table.directory / "_delta_log", cluster.create_path()
    moved_path = log_path.rename(cluster.create_path())
    log_path.symlink_to(target_path)
    result = try_command(cluster, "ingest", table.dataset, table.directory)
    assert result.returncode > 0 and "Delta Lake" in result.stderr, result
    moved_path.rename(target_path)
    table.store_new()
    assert table.read_values() == [2]


@pytest.mark.parametrize("system_calls", ["readlink,readlinkat", "statx"])
def test_an_error_does_not_make_a_file_count_as_a_pipe(cluster, system_calls):
    spool = Spool(cluster)
    path = spool.write_file("a.csv", [1])
    result = ingest_with_faults(spool, path, [f"{system_calls}:error=EIO"])
    assert result.returncode > 0 and "a.csv: Input/output error" in result.stderr, result


@mark_open_bug("a file without a canonical path counts as a pipe")
def test_a_removed_file_below_an_unsearchable_directory_is_refused(cluster, request):
    table = create_table_with_removed_file(cluster)
    (parent := cluster.create_path()).mkdir()
    request.addfinalizer(lambda: parent.chmod(0o700))
    # Root searches any directory, unless it lacks these capabilities.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    command = [*prefix, *cluster.build_command("ingest", table.dataset, "a.parquet")]
    result = subprocess.run(
        ["sh", "-c", 'chmod 0 .. && exec "$@"', "sh", *command],
        cwd=table.directory.rename(parent / "table"),
        env=cluster.environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    with raise_as_bug():
        assert result.returncode != 0, result
    assert "a.parquet" in result.stderr


@mark_open_bug("read_inode also throws for the former path of a stored file")
def test_an_error_at_a_former_path_does_not_stop_the_ingest(cluster):
    require_strace()
    former_spool, spool = Spool(cluster), Spool(cluster)
    former_path = former_spool.write_file("log.csv", [1, 2])
    cluster.ingest_files(spool.dataset, [former_path], "--skip-stored")
    spool.write_file("log.csv", [1, 2, 3])  # Before the deletion, so that it has another inode number.
    spool.write_file("other.csv", [7, 8])
    former_path.unlink()
    tracer = ["strace", "-f", "-qq", "-o", cluster.create_path(".log"), "--inject=statx:error=ESTALE"]
    tracer += ["-P", former_path, "-P", former_spool.directory]
    command = cluster.build_command("ingest", spool.dataset, spool.directory, "--skip-stored")
    is_stored = run_process(cluster, [*tracer, *command])
    with raise_as_bug():
        assert is_stored
    assert spool.read_values() == [1, 2, 3, 7, 8]
