"""Partitioned exports at the documented limits of labels and tables."""

import functools
import os
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM
from support.exports import read_manifest
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in

from bench.oracle import read_sorted_output


def test_partition_values_longer_than_a_file_name(cluster, tmp_path):
    labels = sorted(["short", "x" * 249, "x" * 250, "x" * 251, "é" * 125, "/" * 100])
    table = pa.table({"label": labels, "size": range(len(labels))})
    schema = {"label": "string(255)", "size": "i64"}
    cluster.ingest_table("labels", table, schema)
    for _ in range(2):
        cluster.run_command("sort", "labels", "--key", "size", "--partition-by", "label", "--output", tmp_path)
    options = ["--schema", cluster.write_schema(schema), "--map", "label=label_value"]
    cluster.ingest_files("copy", [tmp_path / "sort"], *options)
    cluster.run_command("sort", "copy", "--key", "size", "--output", tmp_path / "copy")
    assert read_sorted_output(tmp_path / "copy/sort")["label"].to_pylist() == labels


def test_large_label_table(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(worker_count=2, memory="256MiB", options=["--export-root", tmp_path / "root"])
    cluster.ingest_table("t", pa.table({"address": pa.array([1, 2], pa.uint32())}), {"address": "ipv4"})
    rows = (f"0.{index >> 16}.{index >> 8 & 255}.{index & 255},{index:0240}\n" for index in range(72_000))
    job = {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["address"], "partition_by": ["owner(address)"]}
    manifest = {"tables": {"owner": {"content": "prefix,label\n" + "".join(rows)}}, "jobs": [job]}
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, tmp_path / "root"):
        cluster.run_command("run", cluster.write_json(manifest), "--output", MACHINE_LOCAL_PATH, "--distributed")
    names = [part["file"].partition("/")[0] for part in read_manifest(tmp_path / "output/sorted")["parts"]]
    assert names == [f"owner_address={index:0240}" for index in (1, 2)]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to run a client as another user than the exporters")
@pytest.mark.parametrize("umask", [0o022, 0o077], ids=oct)
def test_exporters_of_another_user_share_the_export_root(start_cluster, tmp_path, request, umask):
    root, user_id = tmp_path / "root", 65534
    cluster = start_cluster(worker_count=2, options=["--export-root", root])
    cluster.ingest_table("t", pa.table({"value": [1, 2]}), {"value": "i64"})
    os.chown(root, user_id, user_id)
    # The exporters may read every file, but write only their user's.
    prefix = ["setpriv", f"--reuid={user_id}", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    for exporter in cluster.list_processes("exporter"):
        config_path = Path(f"/proc/{exporter['pid']}/cmdline").read_text().split("\0")[2]
        cluster.kill_process(exporter["id"])
        cluster.commands.append(
            subprocess.Popen([*prefix, TERCET_PROGRAM, "exporter", config_path], stderr=subprocess.PIPE)
        )
        assert any(b"started" in line for line in cluster.commands[-1].stderr)  # Another thread can log first.
    request.addfinalizer(functools.partial(os.umask, os.umask(umask)))
    command = ["sort", "t", "--key", "value", "--distributed", "--output"]
    for options in [[], [], ["--partition-by", "value"], []]:
        cluster.run_command(*command, root / "night", *options)
        paths = [root / "night/sort" / part["file"] for part in read_manifest(root / "night/sort")["parts"]]
        assert [value for path in paths for value in pq.read_table(path)["value"].to_pylist()] == [1, 2]
        for directory in (root / "night", root / "night/sort", paths[0].parent):
            assert (directory.stat().st_uid, directory.stat().st_mode & 0o777) == (user_id, 0o777 & ~umask)

    if umask == 0o022:
        # An export without --distributed leaves directories that root owns.
        cluster.run_command("sort", "t", "--key", "value", "--output", root / "mixed")
        for name in ("sort", "other"):
            report = cluster.run_json(*command, root / "mixed", "--name", name)
            manifest = read_manifest(root / "mixed" / name)
            assert (manifest["batch_id"], manifest["record_count"]) == (report["batch_id"], 2)
        assert (root / "mixed").stat().st_uid == (root / "mixed/sort").stat().st_uid == 0

    # The exporters gain no access to a directory of a third user, nor does that user to the export.
    (root / "private").mkdir()
    os.chown(root / "private", user_id - 1, user_id - 1)
    cluster.run_command(*command, root / "private", expected_status=1)
    assert {path.stat().st_uid for path in (root / "private").rglob("*")} == {0}
