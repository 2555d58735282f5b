"""Neither a URL nor `-` becomes the name of a local file or directory. No cluster exists, so the check comes first."""

import subprocess
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM
from support.minio import set_aws_environment
from tercet import Client, TercetError

# Each ends with an option that names a path to write.
DIRECTORY_COMMANDS = [
    "batch wait night --output",
    "batch rerun night --output",
    "batch repair night --output",
    "generate --records 1 --links 0 --output",
    "cluster up --cluster cluster --export-root",
    "cluster init /dev/null --cluster cluster --export-root",
]
STDOUT_COMMANDS = [
    "run absent.json --output",
    "run absent.json --distributed --output",
    "sort flows --key bytes --output",
    "totals flows --group-by protocol --output",
    "components links --membership --output",
    "export night.0 --output",
    "batch results night --output",
]
URLS = ["s3:/lake/night", "S3A://lake", "file:///night", "web+hdfs://lake/night", "gs:/lake"]
URLS += ["simplecache::s3://lake", "arrow_hdfs://lake", " s3://lake"]


def run_in(directory, *arguments):
    return subprocess.run([TERCET_PROGRAM, *arguments], cwd=directory, capture_output=True, text=True, check=False)


def check_refusal(directory, command, path):
    result = run_in(directory, *command.split(), path)
    assert result.returncode == 2
    assert f'pass "./{path}"' in result.stderr
    assert not list(directory.iterdir())


@pytest.mark.parametrize("command", DIRECTORY_COMMANDS + STDOUT_COMMANDS)
def test_a_url_is_refused(tmp_path, command):
    for url in URLS:
        check_refusal(tmp_path, command, url)


def test_an_s3_url_is_refused_if_it_is_malformed_or_unsupported(tmp_path, monkeypatch):
    set_aws_environment(monkeypatch, "127.0.0.1:0")
    for command in ["generate --records 1 --links 0 --output", "batch results night --output"]:
        check_refusal(tmp_path, command, "s3://lake/night")
    for url in ["s3://", "s3:///night", "s3://lake//night", "s3://lake/../night", "s3://lake/."]:
        result = run_in(tmp_path, "export", "night.0", "--output", url)
        assert result.returncode == 2
        assert "expected s3://BUCKET/PREFIX" in result.stderr


@pytest.mark.parametrize("command", [*DIRECTORY_COMMANDS, "cluster up --cluster"])
def test_stdout_is_refused_as_a_directory(tmp_path, command):
    check_refusal(tmp_path, command, "-")


@pytest.mark.parametrize("path", ["./-", "./s3://lake", "night:1", "2026-01-05T00:/night"])
def test_a_local_path_may_resemble_a_url(tmp_path, path):
    run_in(tmp_path, "generate", "--records", "3", "--links", "0", "--format", "csv", "--output", path)
    assert len((tmp_path / path / "flows/part-000000.csv").read_text().splitlines()) == 1 + 3


@pytest.mark.parametrize("path", ["gs://lake/night", Path("s3://lake/night"), "-"])
def test_python_refuses_the_same_paths(tmp_path, monkeypatch, path):
    monkeypatch.chdir(tmp_path)
    client = Client("cluster", TERCET_PROGRAM)
    manifest = {"jobs": [{"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"]}]}
    for method, argument in [(client.run_batch, manifest), (client.wait_for_batch, "night")]:
        with pytest.raises(TercetError, match="--output") as error:
            method(argument, output_directory=path)
        assert error.value.code == "invalid_input"
    assert not list(tmp_path.iterdir())
