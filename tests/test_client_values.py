"""The commands and the Python package use the values and the cluster that they are given."""

import signal
import subprocess

import pandas as pd
import pytest
from support.cluster import TERCET_PROGRAM, Cluster
from support.commands import ingest_values, read_csv_rows, try_command, write_text
from support.failpoint_gate import FailpointGate
from support.http_api import get_token
from support.roles import create_role_client, list_audit_events
from support.storage import kill_workers
from tercet import Client, TercetError
from test_export_faults import MACHINE_LOCAL_PATH, run_exporters_in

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


def test_a_filter_that_is_blank_or_an_empty_parameter_is_refused(cluster):
    ingest_values(cluster, "blank", range(5))
    job = COUNT_JOB | {"dataset": "blank"}
    cluster.run_command("totals", "blank", "--where", " ", expected_status=2)
    manifests = [{"jobs": [job | {"where": "${filter}"}]}]
    manifests += [{"where": where, "jobs": [job]} for where in (" ${filter}", {"blank": "${filter}"})]
    for path in map(cluster.write_json, manifests):
        assert "is empty" in cluster.run_command("run", path, "--param", "filter=", expected_status=2).stderr
        assert cluster.run_json("run", path, "--param", "filter=value < 2")["jobs"][0]["result"]["rows"] == [
            {"count": 2}
        ]


def test_python_stores_no_representation_of_bytes(cluster):
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    schema = cluster.write_schema({"n": "u32", "site": "string(8)"})
    with pytest.raises(TypeError, match="binary"):
        client.ingest_table("sites", pd.DataFrame({"n": [1]}), schema=schema, set={"site": b"ab"})
    with pytest.raises(TypeError, match="to_frame"):
        client.ingest_table("sites", pd.Series([1], name="n"))
    client.ingest_table("sites", pd.DataFrame({"n": [1], "to_frame": [2]}))
    with pytest.raises(TypeError, match="binary"):
        client.add_column("sites", "site", type="string(8)", default=b"ab")
    client.add_column("sites", "site", type="bytes(2)", default=b"ab")
    assert "6162" in read_csv_rows(cluster, "sort", "sites", "--key", "n")[0]["site"]


def test_the_report_has_the_filter_as_it_was_written(cluster):
    ingest_values(cluster, "billed", range(5))
    cluster.run_command("table", "put", "customer", write_text(cluster, "key,label\n1,Acme\n"))
    where, job = "customer(value) = 'Acme'", COUNT_JOB | {"dataset": "billed"}
    assert cluster.run_json("totals", "billed", "--where", where)["jobs"][0]["filter"] == where
    manifest = {"where": {"billed": where}, "jobs": [job, job | {"name": "small", "where": "value < 3"}]}
    reports = cluster.run_json("run", cluster.write_json(manifest), "--run-id", "bills")["jobs"]
    assert [report["filter"] for report in reports] == [where, f"(value < 3) and ({where})"]
    (report,) = cluster.run_json("batch", "rerun", "bills", "--only", "small")["jobs"]
    assert report["filter"] == reports[1]["filter"]


def test_a_token_directory_from_a_url_notices_a_dead_worker(start_cluster, tmp_path):
    cluster, client = start_cluster(), Cluster(tmp_path / "client")
    command = [cluster.program, "--cluster", cluster.run_json("cluster", "up")["url"], "token", "create", "operator"]
    environment = cluster.environment | {"TERCET_TOKEN": get_token(cluster)}
    subprocess.run([*command, "--role", "admin", "--output", client.cluster_directory], env=environment, check=True)
    client.run_command("cluster", "wait")
    text = client.run_command("cluster", "status").stdout
    assert "worker-0" in text and "host:port" not in text
    kill_workers(cluster, ["worker-0"])
    client.run_command("cluster", "wait", "--timeout", 3, expected_status=1)


def test_the_audit_line_of_a_denied_ingest_names_the_dataset(cluster):
    client = create_role_client(cluster, "read")
    client.run_command("ingest", "flows", write_text(cluster, "n\n1\n"), expected_status=1)
    assert list_audit_events(cluster, client.token_name) == [("dataset.ingest", "flows", "denied")]


def test_a_deletion_calls_no_successful_batch_unsuccessful(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "machines").mkdir()
    cluster = start_cluster(2, options=["--export-root", tmp_path / "machines"])
    ingest_values(cluster, "t", range(10))
    monkeypatch.chdir(tmp_path)
    with run_exporters_in(cluster, tmp_path / "machines"):
        cluster.run_command(
            "sort", "t", "--key", "value", "--run-id", "night", "--output", MACHINE_LOCAL_PATH, "--distributed"
        )
        result = cluster.run_command("dataset", "delete", "t", "--where", "value = 1")
    assert "repair of its export" in result.stderr and "unsuccessful" not in result.stderr


@pytest.mark.parametrize(
    ("options", "expected_state"),
    [([], "aborted"), (["--output", "-"], "aborted"), (["--run-id", "night"], "succeeded")],
    ids=["plain", "stdout", "run_id"],
)
def test_an_interrupted_single_job_command_cancels_a_job_without_a_run_id(start_cluster, options, expected_state):
    cluster = start_cluster(2)
    ingest_values(cluster, "t", range(10))
    gate = FailpointGate(cluster, "round.before_open")
    process = cluster.start_command("totals", "t", "--sum", "value", *options)
    gate.wait_for_thread()
    process.send_signal(signal.SIGINT)
    cluster.finish_command(process, expected_status=-signal.SIGINT)
    (batch,) = cluster.run_json("batch", "list")["batches"]
    gate.release_thread()
    (report,) = cluster.run_json("batch", "wait", batch["batch_id"], expected_status=None)["jobs"]
    assert report["state"] == expected_state


def test_an_interrupted_command_ends_without_a_leader(start_cluster):
    cluster = start_cluster(2)
    ingest_values(cluster, "t", range(10))
    gate = FailpointGate(cluster, "round.before_open")
    process = cluster.start_command("totals", "t", "--sum", "value")
    gate.wait_for_thread()
    cluster.kill_process("coordinator-0")
    process.send_signal(signal.SIGINT)
    assert process.wait(timeout=30) == -signal.SIGINT


def test_the_percentiles_command_has_a_flag_for_sum_per(cluster):
    text = "time,site,size\n2026-01-05T00:10:00Z,1,5\n2026-01-05T00:20:00Z,1,7\n2026-01-05T02:00:00Z,1,3\n"
    cluster.run_command("ingest", "bins", write_text(cluster, text))
    command = ["percentiles", "bins", "--column=size", "--percentiles=25,75,100", "--group-by=site", "--sum-per"]
    (row,) = read_csv_rows(cluster, *command, "bin=time/1h,from=2026-01-05,to=2026-01-05T04:00:00Z")
    assert [row[name] for name in ("p25", "p75", "p100")] == ["0", "3", "12"]
    for value in ("time/1h", "bin=time/1h,bin=time/2h"):
        assert "KEY=VALUE" in cluster.run_command(*command, value, expected_status=2).stderr
