"""Runs the examples of the README and docs/ on a real cluster. docs/internals/testing.md lists the fence languages."""

import json
import os
import re
import shutil
import subprocess
import sys
from typing import NamedTuple

import pytest
from support.cluster import TERCET_PROGRAM, TIMEOUT_SECONDS, Cluster
from support.data import REPOSITORY_DIRECTORY, generate_flows, generate_links

from bench.oracle import EDGE_SCHEMA, FLOW_SCHEMA

PAGE_PATHS = [REPOSITORY_DIRECTORY / "README.md", *sorted(REPOSITORY_DIRECTORY.glob("docs/**/*.md"))]
RUNNABLE_LANGUAGES = {"sh", "python", "json", "sql"}
FENCE_PATTERN = re.compile(r"^```(\w*)(?: file=(\S+))?\n(.*?)^```$", re.MULTILINE | re.DOTALL)


class Example(NamedTuple):
    language: str
    file_name: str
    text: str


def read_examples(page_path):
    return [Example(*groups) for groups in FENCE_PATTERN.findall(page_path.read_text())]


def parametrize_pages(page_paths):
    page_ids = [str(path.relative_to(REPOSITORY_DIRECTORY)) for path in page_paths]
    return pytest.mark.parametrize("page_path", page_paths, ids=page_ids)


def parse_jobs(text):
    """Return the jobs of one manifest, of one job, or of one job per line."""
    jobs = []
    for document_text in re.split(r"\n(?=\{)", text):
        document = json.loads(document_text)
        jobs += document.get("jobs", [document])
    return [{"name": f"job-{index}"} | job for index, job in enumerate(jobs)]


def run_script(cluster, command):
    environment = cluster.environment | {
        "PATH": f"{TERCET_PROGRAM.parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY_DIRECTORY / "python"),
        "TERCET_CLUSTER": str(cluster.cluster_directory),
    }
    subprocess.run(command, cwd=cluster.directory, env=environment, timeout=TIMEOUT_SECONDS, check=True)


def run_example(cluster, example):
    if example.file_name:
        (cluster.directory / example.file_name).write_text(example.text)
    elif example.language == "sh":
        run_script(cluster, ["bash", "-euxo", "pipefail", "-c", example.text])
    elif example.language == "python":
        run_script(cluster, [sys.executable, "-c", example.text])
    elif example.language == "json":
        report = cluster.run_checked_batch(parse_jobs(example.text))
        assert {job["state"] for job in report["jobs"]} == {"succeeded"}
    elif example.language == "sql":
        for expression in example.text.splitlines():
            cluster.run_command("distinct", "flows", "--key", "src_addr", "--where", expression)


@pytest.fixture
def stopped_cluster(tmp_path):
    """A cluster whose directory is also the examples' working directory, with stand-ins for the files they name."""
    cluster = Cluster(tmp_path)
    shutil.copytree(REPOSITORY_DIRECTORY / "examples", tmp_path / "examples")
    shutil.copy(tmp_path / "examples/demo.json", tmp_path / "nightly.json")
    yield cluster
    cluster.close_cluster()


@parametrize_pages([path for path in PAGE_PATHS if RUNNABLE_LANGUAGES & {fence[0] for fence in read_examples(path)}])
def test_examples_run(page_path, stopped_cluster, capfd):
    examples = read_examples(page_path)
    first_example = next(example for example in examples if example.language in RUNNABLE_LANGUAGES)
    if page_path.parent.name != "guide" and "tercet cluster up" not in first_example.text:
        stopped_cluster.start_cluster(4, "64MiB", 1)
        stopped_cluster.ingest_table("flows", generate_flows(20_000), FLOW_SCHEMA)
        stopped_cluster.ingest_table("links", generate_links(), EDGE_SCHEMA)
    previous_stdout = ""
    for example in examples:
        if example.language == "console":
            assert example.text in previous_stdout
        run_example(stopped_cluster, example)
        previous_stdout = capfd.readouterr().out


@parametrize_pages(PAGE_PATHS)
def test_every_fence_has_a_known_language(page_path):
    examples = read_examples(page_path)
    assert 2 * len(examples) == page_path.read_text().count("```")
    for example in examples:
        assert example.language in RUNNABLE_LANGUAGES | {"bash", "console", "text"}, example.text
        if example.language == "bash":
            subprocess.run(["bash", "-n", "-c", example.text], check=True)


@parametrize_pages(PAGE_PATHS)
def test_relative_links_resolve(page_path):
    for file_name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page_path.read_text()):
        target_path = page_path.parent / file_name if file_name else page_path
        assert target_path.exists()
        if anchor:
            headings = re.findall(r"^#+ (.*)", target_path.read_text(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_demo_runs():
    command = [REPOSITORY_DIRECTORY / "examples/demo.sh", TERCET_PROGRAM]
    output = subprocess.run(command, timeout=TIMEOUT_SECONDS, check=True, stdout=subprocess.PIPE, text=True).stdout
    for job in json.loads((REPOSITORY_DIRECTORY / "examples/demo.json").read_text())["jobs"]:
        assert re.search(rf" {job['name']} +{job['kind']} +succeeded", output)
