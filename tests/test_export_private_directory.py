"""Exporters of another user, without capabilities, and a client that runs as root with a umask of 077."""

import functools
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest

from bench.oracle import read_sorted_output

USER_ID = 65534


@pytest.fixture
def exporter_directory():
    """A directory that USER_ID can reach, unlike tmp_path."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        yield Path(name)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to run a client as another user than the exporters")
def test_a_private_directory_of_root_stays_closed_to_the_exporters(exporter_directory, start_cluster, request):
    root = exporter_directory / "root"
    cluster = start_cluster(worker_count=2, options=["--export-root", root])
    cluster.ingest_table("t", pa.table({"value": [1, 2]}), {"value": "i64"})
    for name in ("config", "credentials"):
        shutil.copytree(cluster.cluster_directory / name, exporter_directory / name)
    subprocess.run(["chown", "-R", str(USER_ID), exporter_directory], check=True)
    for exporter in cluster.list_processes("exporter"):
        program = Path(f"/proc/{exporter['pid']}/exe").readlink()
        cluster.kill_process(exporter["id"])
        config_path = exporter_directory / f"config/{exporter['id']}.json"
        command = ["setpriv", f"--reuid={USER_ID}", "env", program]
        if subprocess.run([*command, "--version"], capture_output=True, check=False).returncode != 0:
            pytest.skip(f"USER_ID={USER_ID} cannot run {program}")
        command += ["exporter", config_path]
        cluster.commands.append(subprocess.Popen(command, stderr=subprocess.PIPE, cwd=exporter_directory))
        assert any(b"started" in line for line in cluster.commands[-1].stderr)  # Another thread can log first.
    request.addfinalizer(functools.partial(os.umask, os.umask(0o077)))
    command = ["sort", "t", "--key", "value", "--output"]
    cluster.run_command(*command, root / "new", "--distributed")
    assert read_sorted_output(root / "new/sort")["value"].to_pylist() == [1, 2]

    cluster.run_command(*command, root / "night")
    cluster.ingest_table("t", pa.table({"value": [3]}), {"value": "i64"})
    report = cluster.run_json(*command, root / "night", "--distributed", expected_status=1)
    assert "Permission denied" in str(report["jobs"][0]["error"])
    for directory in (root / "night", root / "night/sort"):
        assert (directory.stat().st_uid, directory.stat().st_mode & 0o777) == (0, 0o700)
    assert read_sorted_output(root / "night/sort")["value"].to_pylist() == [1, 2]

    subprocess.run(["chown", "-R", str(USER_ID), root / "night"], check=True)
    cluster.run_command(*command, root / "night", "--distributed")
    assert read_sorted_output(root / "night/sort")["value"].to_pylist() == [1, 2, 3]
