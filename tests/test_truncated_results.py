"""A command that prints only a job's first rows says so, and exits with status 1."""

import json

import pytest
from support.cluster import TERCET_PROGRAM
from support.data import build_table
from support.http_api import send_request
from tercet import Client

SCHEMA = {"n": "u64"}
JOB = {"name": "groups", "kind": "totals", "dataset": "numbers", "group_by": ["n"]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.ingest_table("numbers", build_table(SCHEMA, {"n": range(10_001)}), SCHEMA)
    return cluster


@pytest.mark.parametrize("is_preview", [False, True])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_truncated_rows_are_an_error(cluster, is_preview, is_truncated):
    job = JOB | {"preview": is_preview} | ({} if is_truncated else {"where": "n < 10000"})
    batch_id = cluster.run_batch([job])["batch_id"]
    commands = [["batch", "results", batch_id]]
    commands += [["run", cluster.write_json({"jobs": [job]}), "--output", "-"]] * is_preview
    for command in commands:
        result = cluster.run_command(*command, expected_status=int(is_truncated))
        assert len(result.stdout.splitlines()) == 10_001
        assert ('job "groups"' in result.stderr) == is_truncated
    document = json.loads(send_request(cluster, "get", f"/v1/batches/{batch_id}/results")[1])
    assert [job["name"] for job in document.get("truncated_jobs", [])] == ["groups"] * is_truncated
    if is_truncated:
        with pytest.warns(UserWarning, match='job "groups"'):
            Client(cluster.cluster_directory, TERCET_PROGRAM).read_results(batch_id)
