"""No file or socket takes the descriptor of a closed stdin, stdout or stderr."""

import os
import subprocess

import pytest
from support.cluster import wait_until
from support.storage import SCHEMA, count_rows, generate_rows, read_parts


def add_redirection(command, redirection):
    return ["sh", "-c", f'exec "$@" {redirection}', "sh", *command]


def run_redirected(cluster, redirection, *arguments):
    command = add_redirection(cluster.build_command(*arguments), redirection)
    return subprocess.run(command, env=cluster.environment, timeout=cluster.timeout_seconds).returncode


@pytest.mark.parametrize("redirection", [">&-", "2>&-", "<&- >&- 2>&-"], ids=["stdout", "stderr", "all"])
def test_commands_succeed_with_closed_descriptors(start_cluster, redirection):
    cluster = start_cluster(2)
    table, directory = generate_rows(1000, 1), cluster.create_path()
    schema_path = cluster.write_schema(SCHEMA)
    assert run_redirected(cluster, redirection, "ingest", "t", cluster.write_table(table), "--schema", schema_path) == 0
    manifest_path = cluster.write_json({"jobs": [{"name": "all", "kind": "sort", "dataset": "t", "key": ["time"]}]})
    assert run_redirected(cluster, redirection, "run", manifest_path, "--output", directory) == 0
    assert count_rows(read_parts(directory / "all")) == count_rows([table])


def test_a_closed_stdin_is_not_an_empty_input(cluster):
    assert run_redirected(cluster, "<&-", "ingest", "t", "-", "--schema", cluster.write_schema(SCHEMA)) in (1, 2)
    assert cluster.run_json("dataset", "list")["datasets"] == []


def test_a_server_logs_into_no_data_file(start_cluster):
    cluster = start_cluster(2)
    cluster.run_command("cluster", "stop", "worker-0")
    (config_path,) = cluster.cluster_directory.rglob("worker-0.json")
    command = add_redirection([cluster.program.with_name("tercet-server"), config_path], "<&- >&- 2>&-")
    server = subprocess.Popen(command, env=cluster.environment)
    try:
        directory = f"/proc/{server.pid}/fd"
        wait_until(lambda: len(os.listdir(directory)) > 5, "the worker opens its files")
        assert [os.readlink(f"{directory}/{descriptor}") for descriptor in range(3)] == ["/dev/null"] * 3
    finally:
        server.kill()
        server.wait()
