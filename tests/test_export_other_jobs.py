"""An export or a repair, in a directory or a bucket, keeps what belongs to other jobs."""

import json
import uuid

import pytest
import test_object_storage
from support.commands import ingest_values
from support.exports import MANIFEST_NAME
from support.failpoint_gate import FailpointGate

from bench.minio import BUCKET

minio = test_object_storage.minio


@pytest.fixture(scope="module")
def cluster(minio, start_module_cluster):
    return start_module_cluster(2)


class Output:
    """The CSV exports of one dataset, below a directory or a prefix."""

    def __init__(self, cluster, minio, directory):
        self.cluster, self.minio, self.directory = cluster, minio, directory
        self.dataset = f"events_{uuid.uuid4().hex[:8]}"
        self.location = directory or f"s3://{BUCKET}/{self.dataset}"
        self.options = ["--output", self.location, "--format", "csv"]

    def make_command(self, run_name, job_name="sorted"):
        job = {"name": job_name, "kind": "sort", "dataset": self.dataset, "key": ["value"]}
        return ["run", self.cluster.write_json({"jobs": [job]}), "--run-id", self.dataset + run_name, *self.options]

    def repair_batch(self, run_name):
        return self.cluster.run_command("batch", "repair", self.dataset + run_name, *self.options)

    def read_file(self, name):
        if self.directory:
            return (self.directory / name).read_bytes()
        return self.minio.read_object(f"{self.location}/{name}")

    def write_file(self, name, content):
        if self.directory:
            (self.directory / name).write_bytes(content)
        else:
            self.minio.write_object(f"{self.location}/{name}", content)

    def list_parts(self, job_name="sorted"):
        parts = json.loads(self.read_file(f"{job_name}/{MANIFEST_NAME}"))["parts"]
        return [f"{job_name}/{part['file']}" for part in parts]

    def read_values(self, job_name="sorted"):
        values = []
        for name in self.list_parts(job_name):
            header, *rows = (line.split(",") for line in self.read_file(name).decode().splitlines())
            values += [int(row[header.index("value")]) for row in rows]
        return values


@pytest.fixture(params=["directory", "bucket"])
def output(request, cluster, minio, tmp_path):
    output = Output(cluster, minio, tmp_path / "output" if request.param == "directory" else None)
    ingest_values(cluster, output.dataset, range(1000, 2000))
    yield output
    cluster.clear_failpoints()


def test_an_export_keeps_a_nested_export_that_is_named_like_a_staging_directory(cluster, output):
    name = "_staging-0123456789abcdef"
    cluster.run_command(*output.make_command("nested", name))
    job_id = cluster.run_json("sort", output.dataset, "--key", "value")["jobs"][0]["job_id"]
    for _ in range(2):
        cluster.run_command("export", job_id, *output.options)
        assert output.read_values(name) == list(range(1000, 2000))


def test_a_repair_replaces_a_part_that_is_damaged_at_the_same_size(cluster, output):
    cluster.run_command(*output.make_command("night"))
    for name in output.list_parts():
        if b",1500," in (content := output.read_file(name)):
            output.write_file(name, content.replace(b",1500,", b",9500,"))
    assert 9500 in output.read_values()
    cluster.run_command(*output.make_command("night"), expected_status=1)
    output.repair_batch("night")
    assert output.read_values() == list(range(1000, 2000))
    assert "No exported part is missing" in output.repair_batch("night").stdout


@pytest.mark.parametrize(
    "output, failpoint",
    [("directory", "export.before_manifest"), ("bucket", "export.before_manifest"), ("bucket", "export.after_install")],
    indirect=["output"],
)
def test_a_repair_keeps_the_committed_export_of_an_overlapping_later_batch(cluster, output, failpoint, tmp_path):
    """The later batch is submitted before the earlier one is published."""
    gate = FailpointGate(cluster, "export.before_publish")
    earlier = cluster.start_command(*output.make_command("earlier"))
    gate.wait_for_thread()
    ingest_values(cluster, output.dataset, range(2000, 3000))
    later_command = output.make_command("later")
    lease_gate = FailpointGate(cluster, "export.before_lease")
    submitter = cluster.start_command(*later_command[:4], "--output", tmp_path / "unused")
    lease_gate.wait_for_thread()
    submitter.kill()
    submitter.wait()
    lease_gate.release_thread()
    gate.release_thread()
    cluster.finish_command(earlier)

    gate = FailpointGate(cluster, "export.after_commit")
    later = cluster.start_command(*later_command)
    gate.wait_for_thread()
    cluster.set_failpoint(failpoint, "error")
    gate.release_thread()
    cluster.finish_command(later, expected_status=1)
    cluster.clear_failpoints()

    output.write_file(output.list_parts()[0], b"damage")
    output.repair_batch("earlier")
    assert output.read_values() == list(range(1000, 2000))
    stdout = output.repair_batch("later").stdout
    assert output.read_values() == list(range(1000, 3000))
    if failpoint == "export.before_manifest":
        assert "No exported part is missing" in stdout
    if not output.directory:
        test_object_storage.wait_for_objects(output.minio, f"{output.location}/sorted")
    else:
        assert not list(output.directory.glob("sorted/_staging-*"))
