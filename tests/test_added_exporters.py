"""A leader knows the exporter of a host that was added after its start."""

import json

from support.storage import build_sort_job, generate_rows, ingest_rows

OUTPUT = "/proc/self/cwd/export/night"  # Each process has its own working directory, so this is machine-local.


def test_an_export_reaches_an_added_host_without_a_restart(deployment, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for hosts in ["12", "123"]:
        deployment.run_init(hosts, "--memory", "32MiB", "--threads", 1, "--coordinators", 1)
        for number in hosts:
            deployment.start_host(int(number))
        deployment.run_command("cluster", "wait")
    ingest_rows(deployment, "t", generate_rows(1000, 0))
    manifest_path = deployment.write_json({"jobs": [build_sort_job("t")]})
    deployment.run_command("run", manifest_path, "--output", OUTPUT, "--distributed")
    added_path = deployment.hosts[3].cluster_directory / "export/night/all/_manifest.json"
    assert json.loads(added_path.read_text()) == json.loads((tmp_path / "export/night/all/_manifest.json").read_text())
