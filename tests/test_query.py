"""Rows on a terminal, from `POST /v1/query` and in Python."""

import json
import pickle
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

import pytest
from support.cluster import TERCET_PROGRAM, wait_until
from support.data import build_table
from support.http_api import get_http_address, get_token, send_request
from tercet import Client, TercetError

SCHEMA = {"n": "u32", "label": "string(600)"}
LABELS = ["007", "a\x1b[2J\nb"]
RECORD_COUNT = 10_500
BY_LABEL = {"kind": "totals", "dataset": "items", "group_by": ["label"]}
LABEL_ROWS = [{"label": label, "count": RECORD_COUNT // 2} for label in LABELS]


def ingest_items(cluster):
    columns = {"n": range(RECORD_COUNT), "label": LABELS * (RECORD_COUNT // 2)}
    cluster.ingest_table("items", build_table(SCHEMA, columns), SCHEMA)
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return ingest_items(start_module_cluster())


@pytest.fixture(scope="module")
def client(cluster):
    return Client(cluster.cluster_directory, TERCET_PROGRAM)


@pytest.mark.parametrize(
    ("fields", "make_row"),
    [
        ({"kind": "sort", "key": ["n"], "columns": ["n"]}, lambda n: {"sign": 1}),
        (
            {"kind": "sort", "key": ["n"], "rank_column": True},
            lambda n: {"label": LABELS[n % 2], "sign": 1, "rank": n + 1},
        ),
        ({"kind": "sort", "key": ["n"], "columns": ["n"], "partition_by": ["n"]}, lambda n: {"sign": 1}),
        ({"kind": "totals", "group_by": ["n"], "sum": ["n"]}, lambda n: {"count": 1, "sum_n": str(n)}),
        ({"kind": "totals", "group_by": ["n"], "distinct": ["n"]}, lambda n: {"count": 1, "distinct_count": 1}),
        (
            {"kind": "totals", "group_by": ["n"], "order_by": "count", "limit": 1, "limit_per": ["n"]},
            lambda n: {"count": 1},
        ),
        (
            {"kind": "percentiles", "group_by": ["n"], "column": "n", "percentiles": [50]},
            lambda n: {"count": 1, "p50": n},
        ),
    ],
)
def test_a_query_has_the_first_rows(client, fields, make_row):
    for count in (0, 10_000, 10_001):
        result = client.run_query({"dataset": "items", "where": f"n < {count}"} | fields)["result"]
        assert result["rows"] == [{"n": n} | make_row(n) for n in range(min(count, 10_000))]
        assert result["is_truncated"] == (count > 10_000)


def test_each_query_reads_a_new_snapshot_and_retains_nothing(cluster, client):
    job = {"kind": "percentiles", "dataset": "growing", "group_by": ["n"], "column": "n", "percentiles": [50]}
    assert "does not exist" in client.run_query(job)["error"]
    for count in (1, 2):
        cluster.ingest_table("growing", build_table({"n": "u8"}, {"n": [count]}), {"n": "u8"})
        assert len(client.run_query(job)["result"]["rows"]) == count
        result = pickle.loads(pickle.dumps(client)).run_query({"kind": "totals", "dataset": "growing"})["result"]
        assert result == {"rows": [{"count": count}], "is_truncated": False}
    assert client.run_query(job | {"min_record_count": 3})["state"] == "failed"
    with pytest.raises(TercetError, match="is not one of"):
        client.run_query({"kind": "select"})
    assert "query:" not in send_request(cluster, "get", "/v1/batches")[1]
    event = f"output_collected output={client.run_query(job)['job_id'].removesuffix('.0')}"
    log_path = cluster.cluster_directory / "logs/coordinator-0.log"
    wait_until(lambda: event in log_path.read_text(), "the query's output is deleted")


def test_commands_print_rows_as_text(cluster):
    lines = cluster.run_command("totals", "items", "--group-by", "label").stdout.splitlines()
    index = [line.split() for line in lines].index(["label", "count"])
    assert [line.split() for line in lines[index + 1 : index + 3]] == [["007", "5250"], [r"a\x1b[2J\x0ab", "5250"]]
    assert len({line.rindex(" ") for line in lines[index : index + 3]}) == 1
    assert not any("more than" in line for line in lines)

    text = cluster.run_command("sort", "items", "--key", "n", "--columns", "n").stdout
    assert [int(line.split()[0]) for line in text.splitlines() if line[:1].isdigit()] == list(range(10_000))
    remedy = text.split("`")[1].split()[1:]
    assert len(cluster.run_command(*remedy).stdout.splitlines()) == RECORD_COUNT + 1


def test_queries_reach_the_leader_through_a_standby_and_a_failover(start_cluster):
    cluster = ingest_items(start_cluster(coordinator_count=3))

    def is_redirected_to_leader():
        leader = cluster.wait_for_leader()
        standby = min(set(cluster.list_process_ids("coordinator")) - {leader})
        with closing(HTTPConnection(get_http_address(cluster, standby))) as connection:
            connection.request(
                "POST", "/v1/query", json.dumps(BY_LABEL), {"Authorization": f"Bearer {get_token(cluster)}"}
            )
            response = connection.getresponse()
            return (response.status, response.getheader("Location")) == (
                307,
                f"http://{get_http_address(cluster, leader)}/v1/query",
            )

    wait_until(is_redirected_to_leader, "the standby redirects to the leader")
    client = Client(cluster.cluster_directory)
    failpoint_path = cluster.set_failpoint("job.before_store_outcome", "once crash")
    with ThreadPoolExecutor(4) as pool:
        reports = list(pool.map(client.run_query, [BY_LABEL] * 12))
    assert [report["result"]["rows"] for report in reports] == [LABEL_ROWS] * 12
    assert not failpoint_path.exists()
