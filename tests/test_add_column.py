"""`dataset add-column`."""

import json

import pyarrow.parquet as pq
import pytest
from support.cluster import TERCET_PROGRAM
from support.commands import try_jobs
from support.storage import finish_ingest, list_groups, read_parts
from tercet import Client
from test_ingest_checksum import upgraded_cluster  # noqa: F401
from test_ingest_skip_stored import Spool


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def add_column(spool, name="site", type_name="u8", default=9):
    client = Client(spool.cluster.cluster_directory, TERCET_PROGRAM)
    return client.add_column(spool.dataset, name, type=type_name, default=default)


def read_rows(spool, key="n", **fields):
    """Return the sorted records, without their signs."""
    directory = spool.cluster.create_path()
    spool.cluster.run_batch(
        [{"name": "all", "kind": "sort", "dataset": spool.dataset, "key": [key], **fields}], directory
    )
    rows = [row for table in read_parts(directory / "all") for row in table.to_pylist()]
    return sorted(tuple(value for name, value in row.items() if name != "sign") for row in rows)


def ingest_text(spool, name, text, *options, expected_status=0):
    (spool.directory / name).write_text(text)
    return spool.cluster.run_json(
        "ingest", spool.dataset, spool.directory / name, *options, expected_status=expected_status
    )


@pytest.mark.parametrize(("type_name", "default", "value"), [("i32", -7, 5), ("string(600)", "", "paris")])
def test_earlier_records_have_the_default(cluster, type_name, default, value):
    spool = Spool(cluster)
    spool.write_file("a.parquet", range(10, 30_000))
    spool.run_ingest("--batch-id", "a")
    group_ids = [group["id"] for group in list_groups(cluster, spool.dataset)]
    assert add_column(spool, "site", type_name, default) == add_column(spool, "site", type_name, default)
    assert [group["id"] for group in list_groups(cluster, spool.dataset)] == group_ids
    ingest_text(spool, "b.csv", f"site,n\n{value},1\n", "--schema", cluster.write_schema({"n": "i64"}))
    ingest_text(spool, "c.csv", "n\n2\n")
    ingest_text(spool, "d.json", json.dumps([{"n": 3}, {"n": 4, "site": value}]))
    ingest_text(spool, "e.csv", "n\n10\n", "--retract")
    expected = [(n, value if n in (1, 4) else default) for n in [1, 2, 3, 4, *range(11, 30_000)]]
    assert read_rows(spool, "site", net=True) == expected
    assert read_rows(spool, where=f"site != {default!r}") == [(1, value), (4, value)]
    cluster.run_command("dataset", "delete", spool.dataset, "--where", f"site = {default!r} and n > 20000")
    for options in ([], ["--net"]):
        cluster.run_command("dataset", "compact", spool.dataset, *options)
        assert read_rows(spool, net=True) == [row for row in expected if row[0] <= 20_000]


def test_files_that_always_had_the_field_are_recognized(cluster):
    spool, text = Spool(cluster), "n,site,rack\n1,1,1\n2,2,2\n"
    ingest_text(spool, "a.csv", text, "--batch-id", "a", "--schema", cluster.write_schema({"n": "u64"}))
    ingest_text(spool, "log.csv", "n,site,rack\n3,3,3\n")
    add_column(spool)
    ingest_text(spool, "b.csv", "n,site,rack\n5,5,5\n")
    add_column(spool, "rack")
    assert ingest_text(spool, "copy.csv", text, "--batch-id", "a")["duplicate"]
    for name, content, message in [
        ("copy.csv", text, "has the same 2 records"),
        ("b.csv", "n,site,rack\n5,5,5\n", "has the same 1 records"),
        ("a.csv", "n,site,rack\n7,7,7\n2,2,2\n", "has changed"),
        ("log.csv", "n,site,rack\n3,3,3\n4,4,4\n", "has grown"),
    ]:
        assert message in ingest_text(spool, name, content, expected_status=2)["error"]["message"]
    (spool.directory / "a.csv").write_text("n,site,rack\n1,1,1\n")
    assert "incomplete copy" in spool.get_error("--skip-stored")
    (spool.directory / "a.csv").write_text("n,site,rack\n5,6,5\n")
    (spool.directory / "log.csv").rename(spool.directory / "log-1.csv")
    assert [spool.store_new(), spool.store_new()] == [(2, 2), (0, 4)]
    assert read_rows(spool) == [(1, 9, 9), (2, 9, 9), (3, 9, 9), (4, 4, 4), (5, 5, 9), (5, 6, 5)]


def test_a_field_without_a_name_needs_a_mapping(cluster):
    spool = Spool(cluster)
    ingest_text(spool, "a.csv", "n,m\n1,1\n")
    add_column(spool)
    ingest_text(spool, "b.csv", "2,2\n", "--no-header")
    assert (
        "--map site=column3"
        in ingest_text(spool, "c.csv", "3,3,1\n", "--no-header", expected_status=2)["error"]["message"]
    )
    ingest_text(spool, "c.csv", "3,3,1\n", "--no-header", "--map", "site=column3")
    ingest_text(spool, "d.csv", "4,4,1\n", "--no-header", "--map", "sign=column3")
    ingest_text(spool, "e.csv", "1,1,-1\n", "--no-header", "--set", "site=9")
    assert read_rows(spool, net=True) == [(2, 2, 9), (3, 3, 1), (4, 4, 9)]


def test_a_collector_may_omit_the_field(cluster):
    spool = Spool(cluster)
    flow = {
        "ts": 1.7e9,
        "id.orig_h": "10.0.0.1",
        "id.resp_h": "10.0.0.2",
        "id.resp_p": 1,
        "proto": "tcp",
        "orig_ip_bytes": 1,
    }
    lines = [json.dumps(flow | {"id.orig_p": port} | ({"vlan": 5} if port == 3 else {})) + "\n" for port in range(4)]
    ingest_text(spool, "a.json", lines[0], "--schema", "flow")
    add_column(spool, "vlan")
    add_column(spool, "src_as", "u32", 8)
    ingest_text(spool, "b.json", lines[1], "--schema", "flow")
    ingest_text(spool, "c.json", lines[2] + lines[3])
    assert [row[-2:] for row in read_rows(spool, "vlan")] == [(9, 8), (9, 8), (9, 8), (5, 8)]


def test_an_invalid_column_changes_nothing(cluster):
    spool = Spool(cluster)
    ingest_text(spool, "a.csv", "n\n1\n")
    for name, type_name, default in [
        ("n", "u8", 0),
        ("sign", "u8", 0),
        ("a", "u8", 256),
        ("a", "u8", ""),
        ("a", "u7", 0),
        ("a", "timestamp", "2026-13-01"),
    ]:
        cluster.run_command(
            "dataset", "add-column", spool.dataset, name, "--type", type_name, "--default", default, expected_status=2
        )
    assert read_rows(spool) == [(1,)]


def test_an_ingest_that_overlaps_the_change_is_stored_once(start_cluster):
    spool = Spool(start_cluster(2))
    ingest_text(spool, "a.csv", "n\n0\n")
    for n, options in enumerate([["--batch-id", "b"], ["--skip-stored"], []], 1):
        spool.write_file("a.csv", [n])
        process, gate = spool.start_blocked_ingest("ingest.before_commit", *options)
        add_column(spool, f"site{n}")
        if "--batch-id" not in options:
            spool.store_new()
        gate.release_thread()
        finish_ingest(spool.cluster, process, expected_status=0 if options else 2)
    assert read_rows(spool) == [(n, 9, 9, 9) for n in range(4)]


@pytest.mark.parametrize("upgraded_cluster", ["0.3.1"], indirect=True)
def test_segments_of_an_earlier_release_are_not_rewritten(upgraded_cluster):  # noqa: F811
    spool, path = Spool(upgraded_cluster), upgraded_cluster.directory / "flows-0.parquet"
    cluster, spool.dataset = upgraded_cluster, "flows"
    rows, group_ids = read_rows(spool, "bytes"), [group["id"] for group in list_groups(cluster, "flows")]
    add_column(spool, "site", "string(64)", "paris")
    assert cluster.run_json("ingest", "flows", path, "--batch-id", "flows-0")["duplicate"]
    assert (
        f"same {len(pq.read_table(path))} records"
        in cluster.run_command("ingest", "flows", path, expected_status=2).stderr
    )
    assert cluster.run_json("ingest", "flows", path, "--skip-stored")["skipped_file_count"] == 1
    assert read_rows(spool, "site") == [(*row, "paris") for row in rows]
    assert [group["id"] for group in list_groups(cluster, "flows")] == group_ids


def test_a_first_timestamp_column_can_be_added(cluster):
    spool = Spool(cluster)
    spool.write_file("a.parquet", range(10, 30_000))
    spool.run_ingest("--batch-id", "a")
    add_column(spool, "seen", "timestamp", "2026-01-05T00:00:00Z")
    days = dict.fromkeys(range(10, 30_000), 5)
    filters = {"seen < '2026-01-05'": range(5), "seen = '2026-01-05'": [5], "seen > '2026-01-05'": range(6, 10)}

    def check_jobs():
        for where, selected_days in filters.items():
            expected = sorted(n for n, day in days.items() if day in selected_days)
            assert [row[0] for row in read_rows(spool, "seen", where=where)] == expected
            job = {"name": "sum", "kind": "totals", "dataset": spool.dataset, "sum": ["n"], "where": where}
            job |= {"group_by": ["seen/1d"], "limit": 10, "order_by": "count", "incremental": True}
            rows = try_jobs(cluster, [job])["sum"]["result"]["rows"]
            assert sum(int(row["sum_n"]) for row in rows) == sum(expected)

    check_jobs()
    for n, day in [(1, 2), (2, 9)]:
        ingest_text(spool, f"{n}.csv", f"n,seen\n{n},2026-01-0{day}T00:00:00Z\n")
        days[n] = day
        check_jobs()
    cluster.run_command("dataset", "compact", spool.dataset)
    cluster.run_command("dataset", "delete", spool.dataset, "--where", "seen > '2026-01-08'")
    del days[2]
    check_jobs()
    result = cluster.run_command("dataset", "expire", spool.dataset, "--before", "2026-01-03", expected_status=2)
    assert "created without a timestamp column" in result.stderr
