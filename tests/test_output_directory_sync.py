"""The name of a new output directory is durable when the command succeeds."""

import re
import subprocess

from support.commands import ingest_values
from support.open_bugs import require_strace

SORT_JOB = {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]}


def test_a_failed_sync_of_a_new_directorys_parent_is_repeated(cluster, tmp_path):
    require_strace()
    ingest_values(cluster, "t", range(10))
    command = cluster.build_command("run", cluster.write_json({"jobs": [SORT_JOB]}), "--output", tmp_path / "output")

    def trace_parent_syncs(*options):
        """Return the exit status, and the traced calls."""
        trace_path = cluster.create_path()
        tracer = ["strace", "-f", "-qq", "-o", trace_path, "-P", tmp_path, "-e", "trace=fsync,fdatasync", *options]
        return subprocess.run(
            [*tracer, *command], env=cluster.environment, check=False
        ).returncode, trace_path.read_text()

    assert "(INJECTED)" in trace_parent_syncs("-e", "inject=fsync,fdatasync:error=EIO")[1]
    exit_status, trace = trace_parent_syncs()
    assert exit_status == 0
    assert re.search(r"sync.*= 0$", trace, re.MULTILINE)
