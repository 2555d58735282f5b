import json
import re
import shlex
import subprocess
from pathlib import Path

import pytest
from support.cluster import TERCET_PROGRAM


def read_help_pages(path=()):
    """Yield the path and help text of a command and of every command below it."""
    text = subprocess.run([TERCET_PROGRAM, *path, "--help"], capture_output=True, text=True, check=True).stdout
    yield path, text
    section = text.partition("SUBCOMMANDS:\n")[2].partition("\nExample")[0]
    for name in re.findall(r"^  ([a-z][\w-]*) ", section, re.MULTILINE):
        yield from read_help_pages((*path, name))


def test_every_command_has_an_example_that_uses_its_own_options():
    pages = dict(read_help_pages())
    assert {("ingest",), ("dataset", "drop")} < set(pages)
    for path, text in pages.items():
        usage, _, examples = text.partition("\nExample")
        lines = re.findall(" ".join(["tercet", *path]) + r"\b.*", examples)
        assert lines, path
        if "SUBCOMMANDS:" not in usage:
            options = set(re.findall(r" (--[\w-]+)", " ".join(lines)))
            assert options <= set(re.findall(r"--[\w-]+", usage + pages[()].partition("\nExample")[0])), path


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["heavy_hitters", "flows"], 'heavy-hitters, .*found "heavy_hitters"\n.*`tercet --help`'),
        (["dataset", "erase", "flows"], 'drop.*found "erase"\n.*`tercet dataset --help`'),
        (["sort", "flows", "--output", ""], "--output: must not be empty\n.*`tercet sort --help`"),
    ],
)
def test_usage_error_names_the_argument_and_the_help_page(arguments, expected_text):
    result = subprocess.run([TERCET_PROGRAM, *arguments], capture_output=True, text=True, check=False)
    assert result.returncode == 2
    assert re.search(expected_text, result.stderr)


@pytest.mark.parametrize("job_count", [1, 100])
def test_a_failed_write_to_stdout_fails_the_command(job_count):
    jobs = [{"name": str(index), "kind": "components", "dataset": "links"} for index in range(job_count)]
    command = [TERCET_PROGRAM, "plan", "-", "--json", "--workers=4", "--records=1000", "--schema=edge"]
    with Path("/dev/full").open("w") as stdout:
        result = subprocess.run(
            command, input=json.dumps({"jobs": jobs}), stdout=stdout, stderr=subprocess.PIPE, text=True, check=False
        )
    assert result.returncode == 1
    assert "cannot write to stdout: No space left" in result.stderr


def test_the_example_of_a_deletion_runs(start_cluster):
    cluster = start_cluster(worker_count=2)
    path = cluster.create_path(".csv")
    path.write_text("src_addr,dst_addr\n192.0.2.7,192.0.2.1\n192.0.2.1,192.0.2.7\n192.0.2.1,192.0.2.2\n")
    cluster.run_command("ingest", "flows", path)
    (example,) = re.findall(r"tercet (dataset delete flows .*)", next(read_help_pages(("dataset", "delete")))[1])
    assert cluster.run_json(*shlex.split(example))["removed_record_count"] == 2
