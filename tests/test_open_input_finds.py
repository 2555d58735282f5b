"""Open bugs of ingests: pipes, device names, Delta Lake tables, followers and errors of the input's file system."""

import subprocess

import pytest
from support.cluster import TIMEOUT_SECONDS, wait_until
from support.commands import try_command
from support.failpoint_gate import FailpointGate
from support.open_bugs import mark_open_bug, raise_as_bug, require_strace
from test_ingest_delta_history import DeltaTable
from test_ingest_follow import stop_follower
from test_ingest_skip_stored import Spool


def run_process(cluster, command, stdin=""):
    """Run `command` in the environment of `cluster`, and return whether it has succeeded."""
    result = subprocess.run(
        command,
        input=stdin,
        env=cluster.environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=False,
    )
    assert result.returncode >= 0, result
    return result.returncode == 0


def try_ingest_stdin(cluster, dataset, text):
    return run_process(cluster, cluster.build_command("ingest", dataset, "-"), text)


def try_ingest_with_faults(spool, path, faults):
    """Ingest the directory of `spool` while strace applies `faults` to the client's system calls on `path`."""
    require_strace()
    log_path = spool.cluster.create_path(".log")
    tracer = ["strace", "-f", "-qq", "-o", log_path, "-P", path, *(f"--inject={fault}" for fault in faults)]
    is_stored = run_process(
        spool.cluster, [*tracer, *spool.cluster.build_command("ingest", spool.dataset, spool.directory)]
    )
    assert "(INJECTED)" in log_path.read_text()
    return is_stored


@mark_open_bug("a pipe has no version in the file registry, and is compared with none")
@pytest.mark.parametrize("piped_version", ["earlier", "later"])
def test_a_grown_log_with_a_piped_version_stores_no_row_twice(cluster, piped_version):
    spool = Spool(cluster)
    path = spool.write_file("log.csv", range(100))
    if piped_version == "earlier":
        assert try_ingest_stdin(cluster, spool.dataset, path.read_text())
    else:
        spool.run_ingest()
    spool.write_file("log.csv", range(150))
    if piped_version == "earlier":
        is_stored = try_command(cluster, "ingest", spool.dataset, path, "--skip-stored").returncode == 0
    else:
        is_stored = try_ingest_stdin(cluster, spool.dataset, path.read_text())
    values = spool.read_values()
    with raise_as_bug():
        assert values == list(range(150 if is_stored else 100))


@mark_open_bug("kAbsentDeviceNames lacks Python's texts for a missing value")
@pytest.mark.parametrize("name", ["None", "nan"])
def test_a_missing_value_of_python_joins_no_components(cluster, name):
    dataset = cluster.create_path().name
    assert try_ingest_stdin(cluster, dataset, "src_device,dst_device\na,b\nc,d\n")
    try_ingest_stdin(cluster, dataset, f"src_device,dst_device\na,{name}\nc,{name}\n")
    (job,) = cluster.run_json("components", dataset)["jobs"]
    with raise_as_bug():
        assert job["result"]["component_count"] == 2


@mark_open_bug("is_content_stored finds the table's other file only by its first record")
def test_skip_stored_stores_a_table_file_with_the_reordered_rows_of_another(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a.parquet": [1, 2]})
    table.store_new()
    table.write_commit({"b.parquet": [2, 1]})
    table.store_new()
    values = table.read_values()
    with raise_as_bug():
        assert values == [1, 1, 2, 2]


@mark_open_bug("the follower attributes the outdated schema to the file")
def test_a_follower_stores_a_file_whose_dataset_is_created_during_the_commit(cluster):
    spool, other_spool = Spool(cluster), Spool(cluster)
    spool.write_file("a.csv", [1])  # Its inferred type is u64.
    gate = FailpointGate(cluster, "ingest.before_first_read")
    follower = spool.start_ingest("--follow", "--interval", 0.1)
    gate.wait_for_thread()
    cluster.run_command("ingest", spool.dataset, other_spool.write_file("b.csv", [-1]))
    # The follower commits this file only after it has finished with the first.
    spool.write_file("c.csv", [2])
    gate.release_thread()
    wait_until(lambda: 2 in spool.read_values(), "c.csv is stored")
    stop_follower(spool, follower)
    values = spool.read_values()
    with raise_as_bug():
        assert values == [-1, 1, 2]


@mark_open_bug("is_input_directory takes any error of stat for a deleted directory")
def test_an_ingest_omits_no_inaccessible_subdirectory(cluster):
    spool = Spool(cluster)
    (spool.directory / "router").mkdir()
    spool.write_file("a.csv", [1])
    spool.write_file("router/b.csv", [2])
    faults = ["stat,newfstatat:error=ESTALE:when=2+", "openat:error=ESTALE"]
    values = spool.read_values() if try_ingest_with_faults(spool, spool.directory / "router", faults) else None
    with raise_as_bug():
        assert values in (None, [1, 2])


@mark_open_bug("is_input_directory takes any error of stat for an absent _delta_log")
def test_an_error_of_the_delta_log_admits_no_removed_file(cluster):
    table = DeltaTable(cluster)
    table.write_commit({"a.parquet": [1]})
    table.write_commit({"b.parquet": [2]}, removed=["a.parquet"])
    faults = ["stat,newfstatat:error=EIO:when=1"]
    values = table.read_values() if try_ingest_with_faults(table, table.directory / "_delta_log", faults) else None
    with raise_as_bug():
        assert values in (None, [2])
