"""An open bug of logs that are ingested through a pipe."""

import subprocess

import pytest
from support.cluster import TIMEOUT_SECONDS
from support.commands import try_command
from support.open_bugs import mark_open_bug, raise_as_bug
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
