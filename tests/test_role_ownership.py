"""Names that two tokens use: run IDs, export directories and metrics series. Also the logs and revoked tokens."""

import json
import re
import shutil
import time

import pytest
from support.browser import Browser
from support.clocks import restart_with_adjustable_clock
from support.cluster import wait_until
from support.http_api import get_token
from support.roles import call_http, create_role_client, get_address, list_audit_events, read_error_code, try_call_rpc
from support.storage import build_sort_job, count_rows, generate_rows, ingest_rows, read_parts
from tercet import Client, TercetError
from test_object_storage import minio  # noqa: F401

from bench.minio import BUCKET

ROWS = generate_rows(1000, seed=1)
JOB = build_sort_job("events")
COUNT_JOB = {"name": "count", "kind": "distinct", "dataset": "events", "key": ["time"]}
FORGED_TEXT = "event=audit token=alice action=dataset.drop object=flows outcome=done"


@pytest.fixture(scope="module")
def export_root(tmp_path_factory):
    return tmp_path_factory.mktemp("export")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, export_root):
    cluster = start_module_cluster(2, options=["--export-root", export_root])
    ingest_rows(cluster, "events", ROWS)
    return cluster


@pytest.fixture
def reader(cluster):
    return create_role_client(cluster, "read")


def build_partitioned_command(cluster, directory):
    cluster.run_command("ingest", "pairs", write_pairs(cluster), "--batch-id", "pairs")
    job = {"name": "all", "kind": "sort", "dataset": "pairs", "key": ["n"], "partition_by": ["site", "rack"]}
    return ["run", cluster.write_json({"jobs": [job]}), "--distributed", "--output", directory]


def write_pairs(cluster):
    path = cluster.create_path(".csv")
    path.write_text("n,site,rack\n1,a,x\n2,b,y\n")
    return path


def build_export_command(client):
    return ["export", client.run_batch([JOB])["jobs"][0]["job_id"], "--distributed", "--output"]


@pytest.mark.parametrize("is_rerun", [False, True])
def test_a_run_does_not_reattach_to_another_tokens_batch(cluster, reader, export_root, is_rerun):
    dataset = f"night_{int(is_rerun)}"
    ingest_rows(cluster, dataset, ROWS)
    manifest, directory = {"jobs": [build_sort_job(dataset)]}, export_root / dataset
    command = ["run", cluster.write_json(manifest), "--distributed", "--output", directory, "--run-id"]
    cluster.run_command(*command, f"{dataset}-1")
    body = {"rerun_of": f"{dataset}-1", "all": True} if is_rerun else {"manifest": manifest}
    assert call_http(reader, "PUT", f"/v1/batches/{dataset}-2", body | {"is_streaming": True})[0] == 200
    added_rows = generate_rows(100, seed=2)
    ingest_rows(cluster, dataset, added_rows)
    assert (
        f'belongs to token "{reader.token_name}"'
        in cluster.run_command(*command, f"{dataset}-2", expected_status=1).stderr
    )
    assert read_error_code(reader, *command, f"{dataset}-1") == "conflict"

    cluster.run_command("batch", "cancel", f"{dataset}-2")
    wait_until(lambda: call_http(cluster, "DELETE", f"/v1/batches/{dataset}-2")[0] == 200, "the batch is deleted")
    assert cluster.run_json(*command, f"{dataset}-2")["owner"] == "admin"
    assert count_rows(read_parts(directory / "all")) == count_rows([ROWS, added_rows])


def test_a_run_does_not_reattach_to_a_rerun(cluster):
    command = ["run", cluster.write_json({"jobs": [COUNT_JOB]}), "--run-id"]
    cluster.run_command(*command, "original")
    for _ in range(2):
        assert call_http(cluster, "PUT", "/v1/batches/rerun", {"rerun_of": "original", "all": True})[0] == 200
    assert read_error_code(cluster, *command, "rerun") == "conflict"


@pytest.mark.parametrize("partition", ["site_value=a/rack_value=x", "site_value=a", "site_value=unused"])
def test_an_export_is_refused_if_another_lies_among_its_partitions(cluster, reader, export_root, partition):
    directory = export_root / cluster.create_path().name
    reader.run_command(*build_export_command(reader), directory / "all" / partition)
    expected_paths, command = set(directory.rglob("part-*")), build_partitioned_command(cluster, directory)
    process = cluster.run_command(*command, expected_status=1)
    assert f"{partition} holds another export" in process.stdout + process.stderr
    assert set(directory.rglob("part-*")) == expected_paths and not list(directory.rglob("_staging-*"))
    assert count_rows(read_parts(directory / "all" / partition)) == count_rows([ROWS])
    shutil.rmtree(directory / "all" / partition)
    cluster.run_command(*command)
    assert len(list(directory.rglob("part-*"))) == 2


def test_a_manifest_in_a_partition_does_not_give_it_to_a_read_token(cluster, reader, export_root):
    directory, command = export_root / "published", build_export_command(reader)
    cluster.run_command(*build_partitioned_command(cluster, directory))
    reader.run_command(*command, export_root / "of-reader")
    # Version 0.4.0 could publish both exports in one directory.
    shutil.copytree(export_root / "of-reader", directory / "all/site_value=a/rack_value=x", dirs_exist_ok=True)
    expected_paths = set(directory.rglob("part-*"))
    assert (
        read_error_code(reader, *build_export_command(reader), directory / "all/site_value=a/rack_value=x")
        == "permission_denied"
    )
    assert set(directory.rglob("part-*")) == expected_paths


def test_a_read_token_cannot_export_above_another_tokens_export(cluster, reader, export_root):
    owner = create_role_client(cluster, "read")
    command = [*build_export_command(owner), export_root / "team/night/all"]
    owner.run_command(*command)
    assert read_error_code(reader, *build_export_command(reader), export_root / "team") == "permission_denied"
    owner.run_command(*command)
    owner.run_command(*command[:-1], export_root / "team")


def test_nested_exports_are_refused_in_a_bucket(start_cluster, minio):  # noqa: F811
    cluster, url = start_cluster(2, options=["--export-root", f"s3://{BUCKET}"]), f"s3://{BUCKET}/nested"
    ingest_rows(cluster, "events", ROWS)
    owner, reader = (create_role_client(cluster, "read") for _ in range(2))
    owner.run_command(*build_export_command(owner), f"{url}/all/site_value=a/rack_value=x")
    expected_names = minio.list_names(url)
    process = cluster.run_command(*build_partitioned_command(cluster, url), expected_status=1)
    assert "holds another export" in process.stdout + process.stderr
    assert read_error_code(reader, *build_export_command(reader), url) == "permission_denied"
    assert minio.list_names(url) == expected_names


def test_each_token_has_its_own_metrics_series(cluster, reader):
    failing_manifest = cluster.write_json({"jobs": [COUNT_JOB | {"dataset": "absent"}]})
    cluster.run_command("run", failing_manifest, "--run-id", "series-1", expected_status=2)
    reader.run_command("run", cluster.write_json({"jobs": [COUNT_JOB]}), "--run-id", "series-2")

    def read_samples():
        samples = re.findall(r'unsuccessful_jobs\{batch="series"(.*)\} (\d+)', call_http(cluster, "GET", "/metrics")[1])
        return dict(samples)

    expected_samples = {"": "1", f',owner="{reader.token_name}"': "0"}
    wait_until(lambda: read_samples() == expected_samples, "each token has a series")
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    wait_until(lambda: read_samples() == expected_samples, "the next leader has both series")


@pytest.mark.parametrize("separator", ["\n", "\r", "\u2028", " "])
def test_a_clients_text_adds_no_line_or_event_to_a_log(cluster, separator):
    text = f"{cluster.create_path().name}{separator}{FORGED_TEXT}{separator}"
    assert read_error_code(create_role_client(cluster, "admin"), "dataset", "undo", "events", text) == "not_found"
    lines = (cluster.cluster_directory / "logs/coordinator-0.log").read_text().splitlines()
    assert any(text.partition(separator)[0] in line for line in lines)
    assert all(re.match(r"time=\S+ level=\w+ process=\S+ event=", line) and line.count("event=") == 1 for line in lines)
    assert list_audit_events(cluster, "alice") == []


def test_the_exporters_log_in_the_servers_format(cluster):
    paths = list(cluster.cluster_directory.glob("logs/exporter-*.log"))
    assert paths and all(
        re.match(r"time=\S+ level=info process=\S+ event=started ", path.read_text()) for path in paths
    )


@pytest.mark.parametrize("options", [[], ["--tls"]])
def test_run_query_checks_and_rereads_the_credentials(start_cluster, options):
    cluster = start_cluster(2, options=options)
    ingest_rows(cluster, "events", ROWS)
    reader = create_role_client(cluster, "read")
    client, directory = Client(reader.cluster_directory), reader.cluster_directory / "credentials"
    for name in ["token", "key.pem"] if options else ["token"]:
        (directory / name).chmod(0o640)
        with pytest.raises(TercetError, match=f"{name} is accessible to other users"):
            client.run_query(COUNT_JOB)
        (directory / name).chmod(0o600)
        assert client.run_query(COUNT_JOB)["state"] == "succeeded"
    cluster.run_command("token", "revoke", reader.token_name)
    with pytest.raises(TercetError, match="is revoked"):
        client.run_query(COUNT_JOB)
    successor = create_role_client(cluster, "read", reader.token_name)
    shutil.copytree(successor.cluster_directory / "credentials", directory, dirs_exist_ok=True)
    assert client.run_query(COUNT_JOB)["state"] == "succeeded"


def test_a_slow_clock_does_not_extend_a_revoked_tokens_capability(start_cluster):
    cluster = start_cluster(2)
    ingest_rows(cluster, "events", ROWS)
    reader, job_id = create_role_client(cluster, "read"), cluster.run_batch([JOB])["jobs"][0]["job_id"]
    restart_with_adjustable_clock(cluster, "worker-0")(-10)
    capability = json.loads(call_http(reader, "GET", f"/v1/jobs/{job_id}/parts")[1])["parts"][0]["capability"]
    cluster.run_command("token", "revoke", reader.token_name)
    cluster.kill_process("coordinator-0")
    time.sleep(10)
    assert try_call_rpc(reader, "worker-0", "segment.read", b"", capability) == "token_unconfirmed"


def test_the_status_page_removes_its_data_after_a_revocation(cluster, reader, tmp_path):
    cluster.run_command("run", cluster.write_json({"jobs": [COUNT_JOB]}), "--run-id", "shown")
    browser, address = Browser(tmp_path), get_address(reader, "coordinator-0", "http_address")
    try:
        browser.open_url(f"http://user:{get_token(reader)}@{address}/health")
        browser.open_url(f"http://{address}/#shown")
        browser.wait_for_text("#jobs", "count")
        cluster.run_command("token", "revoke", reader.token_name)
        browser.wait_for_text("#error", "is revoked")
        browser.evaluate_script("location.hash = '#shown/0'; showJobs()")
        assert "".join(browser.list_texts("#summary, #workers, #datasets, #batches, #jobs, #batch-title")) == ""
    finally:
        browser.close_browser()
