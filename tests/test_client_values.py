"""The commands and the Python package use the values and the cluster that they are given."""

import subprocess

import pandas as pd
import pytest
from support.cluster import TERCET_PROGRAM, Cluster
from support.commands import ingest_values, read_csv_rows, try_command, write_text
from tercet import Client, TercetError

COUNT_JOB = {"name": "count", "kind": "totals", "dataset": "t"}


def test_a_query_on_a_backup_does_not_reach_the_original(request, start_cluster, tmp_path):
    original = start_cluster(2)
    ingest_values(original, "t", range(100))
    original_client = Client(original.cluster_directory, "no-program")
    assert original_client.run_query(COUNT_JOB)["result"]["rows"] == [{"count": 100}]
    original.stop_cluster()
    with pytest.raises(TercetError, match="the cluster is stopped"):
        original_client.run_query(COUNT_JOB)
    backup = Cluster(tmp_path / "backup")
    subprocess.run(["cp", "-aLT", original.cluster_directory, backup.cluster_directory], check=True)
    request.addfinalizer(backup.close_cluster)
    original.run_command("cluster", "up")
    ingest_values(original, "t", range(50))
    client = Client(backup.cluster_directory, "no-program")
    with pytest.raises(TercetError, match="the cluster is stopped"):
        client.run_query(COUNT_JOB)
    # The copy of a running cluster has the original's process IDs.
    subprocess.run(["cp", "-a", original.cluster_directory / "run", backup.cluster_directory], check=True)
    with pytest.raises(TercetError, match="the cluster is stopped"):
        client.run_query(COUNT_JOB)
    backup.run_command("cluster", "up")
    assert client.run_query(COUNT_JOB)["result"]["rows"] == [{"count": 100}]
    assert original_client.run_query(COUNT_JOB)["result"]["rows"] == [{"count": 150}]


@pytest.mark.parametrize("default", ["2026", "20260106", "1700000000"])
def test_add_column_refuses_the_times_that_expire_refuses(cluster, default):
    dataset = f"times{default}"
    cluster.run_command("ingest", dataset, write_text(cluster, "time,n\n2026-01-05T00:00:00Z,1\n"))
    cluster.run_command("dataset", "expire", dataset, "--before", default, expected_status=2)
    arguments = ["dataset", "add-column", dataset, "seen", "--type", "timestamp", "--default"]
    result = try_command(cluster, *arguments, default)
    assert (result.returncode, "looks like" in result.stderr) == (2, True)
    cluster.run_command(*arguments, "1700000000000")
    assert read_csv_rows(cluster, "sort", dataset, "--key", "n")[0]["seen"].startswith("2023-11-14T22:13:20")


@pytest.mark.parametrize("is_category", [False, True], ids=["object", "category"])
def test_time_objects_keep_their_nanoseconds(cluster, is_category):
    def build_frame(name, values):
        column = pd.Series(values, dtype=object)
        return pd.DataFrame({name: pd.Categorical(column, pd.Index(column, dtype=object)) if is_category else column})

    client, dataset = Client(cluster.cluster_directory, TERCET_PROGRAM), f"rtt{is_category:d}"
    client.ingest_table(dataset, build_frame("rtt_ns", [pd.Timedelta(1000), pd.Timedelta(1500)]))
    assert [row["rtt_ns"] for row in read_csv_rows(cluster, "sort", dataset, "--key", "rtt_ns")] == ["1000", "1500"]
    with pytest.raises(TercetError, match="not exactly"):
        client.ingest_table(f"{dataset}_times", build_frame("time", [pd.Timestamp(1767600000 * 10**9 + 5, tz="UTC")]))


def test_a_parameter_fills_a_dataset_name_in_the_batch_filter(cluster):
    ingest_values(cluster, "named", range(5))
    manifest = {"where": {"${name}": "value < 2"}, "jobs": [COUNT_JOB | {"dataset": "${name}"}]}
    (report,) = cluster.run_json("run", cluster.write_json(manifest), "--param", "name=named")["jobs"]
    assert report["result"]["rows"] == [{"count": 2}]
    manifest["where"]["named"] = "value < 3"
    result = try_command(cluster, "run", cluster.write_json(manifest), "--param", "name=named")
    assert (result.returncode, "repeats" in result.stderr) == (2, True)
