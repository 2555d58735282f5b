"""Queries that skip blocks, decode single rows or index their groups directly, against Python."""

import random
from collections import Counter
from datetime import datetime

import pytest
from support.data import build_table
from tercet import Client

SCHEMA = {"time": "timestamp", "site": "u8", "host": "u32", "size": "i64"}
HOUR_MS = 3_600_000


@pytest.fixture(scope="module")
def client_and_records(start_module_cluster):
    """The times surround 1970, and one ingest retracts a twentieth of the records."""
    cluster = start_module_cluster(2, "256MiB", 2)
    generator = random.Random(40)
    records = [
        (100 * index, generator.randrange(5), int(50_000 ** generator.random()), generator.randrange(-(2**62), 2**62))
        for index in range(-30_000, 120_000)
    ]
    for rows, sign in [
        *((records[start : start + 25_000], 1) for start in range(0, len(records), 25_000)),
        (records[::20], -1),
    ]:
        columns = dict(zip(SCHEMA, zip(*rows, strict=True), strict=True))
        cluster.ingest_table("events", build_table(SCHEMA, columns, sign), SCHEMA)
    del records[::20]
    return Client(cluster.cluster_directory), records


def query_rows(client, **job):
    """Return tuples of integers, with times in milliseconds."""
    report = client.run_query({"dataset": "events"} | job)
    assert report["error"] is None

    def parse_value(value):
        return round(datetime.fromisoformat(value).timestamp() * 1000) if "T" in str(value) else int(value)

    return [tuple(map(parse_value, row.values())) for row in report["result"]["rows"]]


@pytest.mark.parametrize(
    ("where", "is_selected"),
    [
        ("site < 9", lambda time, host: True),
        ("host = 100", lambda time, host: host == 100),
        ("host = 23", lambda time, host: host == 23),  # About 16 rows per block.
        (f"time >= 1234567 and time < {HOUR_MS}", lambda time, host: 1_234_567 <= time < HOUR_MS),
    ],
)
def test_rows_match_python(client_and_records, where, is_selected):
    client, records = client_and_records
    records = [record for record in records if is_selected(record[0], record[2])]
    for group_by, get_key in [
        (["site"], lambda time, site: (site,)),
        (["time/7s"], lambda time, site: (time - time % 7000,)),
        (["site", "time/5m"], lambda time, site: (site, time - time % 300_000)),
    ]:
        counts, sums = Counter(), Counter()
        for time, site, _, size in records:
            counts[get_key(time, site)] += 1
            sums[get_key(time, site)] += size
        rows = query_rows(client, kind="totals", where=where, group_by=group_by, sum=["size"])
        assert rows == [(*key, counts[key], sums[key]) for key in sorted(counts)]
    for index, column in enumerate(SCHEMA):
        expected_rows = [(*record, 1) for record in sorted(records, key=lambda record: (record[index], record))]
        job = {"kind": "sort", "where": where, "key": [column], "net": True, "limit": 7}
        assert query_rows(client, **job) == expected_rows[:7]
        assert query_rows(client, **job, descending=True) == expected_rows[::-1][:7]
        assert query_rows(client, **job, min_record_count=len(records)) == expected_rows[:7]
