"""A command does what it was asked, or reports an error."""

import subprocess

import pytest
from support.cluster import TERCET_PROGRAM, TIMEOUT_SECONDS
from support.storage import assert_dataset_equals, build_sort_job, count_rows, generate_rows, ingest_rows, read_parts
from tercet import Client, TercetError

TABLE = generate_rows(1000, seed=1)


@pytest.fixture(scope="module")
def client(cluster):
    ingest_rows(cluster, "t", TABLE)
    return Client(cluster.cluster_directory, TERCET_PROGRAM)


def run_with_full_stream(cluster, stream_name, *arguments):
    with open("/dev/full", "w") as full_device:
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, stream_name: full_device}
        command = cluster.build_command(*arguments)
        return subprocess.run(command, env=cluster.environment, text=True, timeout=TIMEOUT_SECONDS, **streams)


@pytest.mark.parametrize("option", ["--batch-id=", "--batch-id", "--keep=", "--cluster="])
def test_option_without_a_value_does_not_take_the_next_option(cluster, option):
    dataset = cluster.create_path().name
    ingest_rows(cluster, dataset, TABLE)
    result = cluster.run_command("ingest", dataset, cluster.write_table(TABLE), option, "--retract", expected_status=2)
    assert option.rstrip("=") in result.stderr
    assert_dataset_equals(cluster, dataset, [TABLE])


def test_python_refuses_an_empty_run_id(client):
    with pytest.raises(TercetError, match="--run-id: must not be empty"):
        client.run_batch({"jobs": [build_sort_job("t")]}, run_id="")


def test_python_passes_a_false_option(cluster, client, tmp_path):
    path = tmp_path / "labels.csv"
    path.write_text("acme,paris,fr\nglobex,rome,it\ninitech,oslo,no\n")
    assert client.ingest_files("labels", path, header=False)["record_count"] == 3


@pytest.mark.parametrize("result_format", ["csv", "json", "parquet"])
def test_results_report_a_write_error(cluster, client, result_format):
    batch_id = client.run_batch({"jobs": [build_sort_job("t")]})["batch_id"]
    result = run_with_full_stream(cluster, "stdout", "batch", "results", batch_id, "--format", result_format)
    assert (result.returncode, "cannot write to stdout" in result.stderr) == (1, True)


def test_commands_finish_although_stderr_cannot_be_written(cluster, tmp_path):
    assert run_with_full_stream(cluster, "stderr", "ingest", "logged", cluster.write_table(TABLE)).returncode == 0
    manifest_path = cluster.write_json({"jobs": [build_sort_job("logged")]})
    assert run_with_full_stream(cluster, "stderr", "run", manifest_path, "--output", tmp_path).returncode == 0
    assert count_rows(read_parts(tmp_path / "all")) == count_rows([TABLE])
    assert run_with_full_stream(cluster, "stderr", "dataset", "describe", "absent").returncode == 1


def test_python_raises_for_an_incomplete_export(client, tmp_path):
    manifest = {"jobs": [build_sort_job("t"), build_sort_job("absent") | {"name": "invalid"}]}
    client.run_batch(manifest, output_directory=tmp_path, run_id="exported")
    next((tmp_path / "all").glob("part-*")).unlink()
    with pytest.raises(TercetError, match='job "all" succeeded earlier'):
        client.run_batch(manifest, output_directory=tmp_path, run_id="exported")
    with pytest.raises(TercetError, match='job "all" succeeded earlier'):
        client.wait_for_batch("exported", output_directory=tmp_path)


def test_python_raises_for_a_replay_whose_stored_output_is_deleted(cluster, client):
    manifest = {"jobs": [build_sort_job("t")]}
    cluster.run_command("job", "delete-output", client.run_batch(manifest, run_id="stored")["jobs"][0]["job_id"])
    with pytest.raises(TercetError, match='job "all" succeeded earlier'):
        client.run_batch(manifest, run_id="stored")
