"""Runs processes that the cluster's layout no longer lists."""

import contextlib
import subprocess


def list_members(cluster):
    return [worker["id"] for worker in cluster.run_json("storage", "status")["workers"]]


@contextlib.contextmanager
def run_server(cluster, config_path):
    """Yield the path of the server's log."""
    log_path = cluster.create_path()
    command = [*getattr(cluster, "command_prefix", []), cluster.program.with_name("tercet-server"), config_path]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as server:
        try:
            yield log_path
        finally:
            server.kill()
