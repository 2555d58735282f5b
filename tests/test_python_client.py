import datetime
import pickle
import shutil
import subprocess
import sys
import zipfile

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from support.data import REPOSITORY_DIRECTORY, generate_flows
from tercet import Client, TercetError

COMPONENTS = {"name": "topology", "kind": "components"}


@pytest.fixture
def client(cluster):
    return Client(cluster.cluster_directory, TERCET_PROGRAM)


def test_sorted_output_of_an_ingested_table_matches_arrow(client):
    table = generate_flows(50_000)
    assert client.ingest_table("flows", table, schema="flow")["record_count"] == 50_000
    manifest = {"jobs": [{"name": "sorted", "kind": "sort", "dataset": "flows", "key": ["bytes"]}]}
    assert client.plan_batch(manifest)["jobs"][0]["rounds"]["planned"] == 2
    batch_id = client.submit_batch(manifest)
    report = client.wait_for_batch(batch_id)
    assert client.get_batch(batch_id) == client.cancel_batch(batch_id) == report
    order = ["bytes", *(name for name in table.column_names if name != "bytes")]
    output = pa.Table.from_batches(client.read_output(report["jobs"][0]["job_id"]))
    assert output.cast(table.schema).equals(table.sort_by([(name, "ascending") for name in order]))


def test_data_frame_is_ingested_once_and_retracted(client):
    links = pd.DataFrame({"src_device": [1, 2, 7], "dst_device": [2, 3, 8]}, index=[5, 9, 1])
    receipts = [client.ingest_table("links", links, schema="edge", batch_id="--first") for _ in range(2)]
    assert [receipt["duplicate"] for receipt in receipts] == [False, True]
    client.ingest_table("links", links.tail(1), retract=True)
    result = client.run_batch({"jobs": [COMPONENTS | {"dataset": "links"}]})["jobs"][0]["result"]
    assert (result["component_count"], result["device_count"], result["isolated_device_count"]) == (1, 3, 2)


def test_named_index_is_stored_and_an_integer_batch_id_is_used(client):
    frame = pd.DataFrame({"port": [443, 80], "count": [1, 2]}).set_index("port")
    assert [client.ingest_table("ports", frame, batch_id=0)["duplicate"] for _ in range(2)] == [False, True]
    report = client.run_batch({"jobs": [{"name": "sorted", "kind": "sort", "dataset": "ports", "key": ["port"]}]})
    output = pa.Table.from_batches(client.read_output(report["jobs"][0]["job_id"]))
    assert output.to_pydict() == {"port": [80, 443], "count": [2, 1], "sign": [1, 1]}


def test_manifest_takes_numpy_values_and_literal_text(client):
    client.ingest_table("texts", pa.table({"text": ["${day}", "$${day}", "other"], "number": [1, 2, 3]}))
    job = {"kind": "percentiles", "dataset": "texts", "column": "number", "percentiles": np.array([0, 100])}
    jobs = [job | {"name": text, "where": f"text = '{text}'", "seed": np.int64(1)} for text in ("${day}", "$${day}")]
    assert [job["result"]["values"] for job in client.run_batch({"jobs": jobs})["jobs"]] == [[1, 1], [2, 2]]


def test_empty_output_has_a_schema(client):
    client.ingest_table("numbers", pa.table({"number": [1]}))
    job = {"name": "none", "kind": "sort", "dataset": "numbers", "key": ["number"], "where": "number > 1"}
    output = pa.Table.from_batches(client.read_output(client.run_batch({"jobs": [job]})["jobs"][0]["job_id"]))
    assert output.to_pydict() == {"number": [], "sign": []}


def test_failed_ingest_stores_nothing(client):
    batch = pa.record_batch({"src_device": [1], "dst_device": [2]})

    def generate_batches():
        yield batch
        raise ValueError("source failed")

    with pytest.raises(Exception, match="source failed"):
        client.ingest_table(
            "partial", pa.RecordBatchReader.from_batches(batch.schema, generate_batches()), schema="edge"
        )
    with pytest.raises(TercetError, match="src_device") as error:
        client.ingest_table("partial", pa.table({"src_device": [-1] * 10**6, "dst_device": [2] * 10**6}), schema="edge")
    copy = pickle.loads(pickle.dumps(error.value))
    assert (copy.code, str(copy)) == ("invalid_input", str(error.value))
    assert "does not exist" in client.run_batch({"jobs": [COMPONENTS | {"dataset": "partial"}]})["jobs"][0]["error"]


def test_params_fill_the_manifest(client):
    client.ingest_table("sites", pa.table({"site": ["o'hare=1,2", "other"], "number": [1, 2]}))
    job = {"name": "${name}", "kind": "percentiles", "dataset": "sites", "column": "number", "percentiles": [100]}
    manifest = {"jobs": [job | {"where": "site = '${site}'"}]}
    report = client.run_batch(manifest, params={"name": 7, "site": "o'hare=1,2"})["jobs"][0]
    assert (report["name"], report["result"]["values"]) == ("7", [1])
    with pytest.raises(TercetError, match="site"):
        client.plan_batch(manifest, params={"name": 7})


def test_files_are_ingested_undone_and_expired(client, tmp_path):
    paths = [tmp_path / f"{day}.csv" for day in (1, 2, 3)]
    for path in paths:
        path.write_text(f"time,octets\n2024-01-0{path.stem} 00:30,5\n")
    options = {"timezone": "Europe/Paris", "map": {"size": "octets"}}
    assert client.ingest_files("days", paths[:2], **options)["record_count"] == 2
    client.ingest_files("days", paths[2], batch_id="third", **options)
    assert "days" in [dataset["name"] for dataset in client.list_datasets()]
    client.undo_ingest("days", "third")
    client.expire_records("days", before=datetime.datetime(2024, 1, 1, tzinfo=datetime.timezone.utc))
    assert client.describe_dataset("days")["record_count"] == 1


def test_additional_column_is_kept_or_warned_about(client):
    table = generate_flows(10).append_column("customer_id", pa.array(range(10), pa.uint16()))
    with pytest.warns(UserWarning, match="customer_id"):
        client.ingest_table("plain_flows", table)
    client.ingest_table("customer_flows", table, keep=["customer_id"])
    assert client.describe_dataset("customer_flows")["schema"]["columns"][-1] == {"name": "customer_id", "type": "u16"}


def test_repository_and_python_directory_build_the_same_wheel(tmp_path):
    shutil.copy(REPOSITORY_DIRECTORY / "pyproject.toml", tmp_path)
    shutil.copytree(REPOSITORY_DIRECTORY / "python", tmp_path / "python", ignore=shutil.ignore_patterns("build"))
    (tmp_path / "build/lib").mkdir(parents=True)
    (tmp_path / "build/lib/libarrow.so").touch()
    wheels = []
    for directory in (tmp_path, tmp_path / "python"):
        program = "from setuptools.build_meta import build_wheel; build_wheel('dist')"
        subprocess.run([sys.executable, "-c", program], cwd=directory, check=True)
        with zipfile.ZipFile(next(directory.glob("dist/tercet-*.whl"))) as wheel:
            wheels.append({name: wheel.read(name) for name in wheel.namelist()})
    assert wheels[0] == wheels[1] and {"tercet/client.py", "tercet/py.typed"} <= wheels[0].keys()
