"""`--addresses text` writes the addresses of a Parquet export as strings."""

import ipaddress
import random

import pyarrow as pa
import pyarrow.parquet as pq
from support.exports import check_manifest, store_sort
from test_incremental_sort import JOBS, Nights, count_reused_days

SCHEMA = {"id": "u32", "host": "ip", "router": "ipv4", "port": "u16"}


def test_addresses_are_written_as_text(cluster, tmp_path):
    draw_bits = random.Random(1).getrandbits
    rows = [
        {
            "id": index,
            "host": str(ipaddress.ip_address(draw_bits(128 if index % 2 else 32))),
            "router": str(ipaddress.IPv4Address(draw_bits(32))),
            "port": draw_bits(16),
        }
        for index in range(30_000)
    ]
    path = cluster.write_table(pa.Table.from_pylist(rows))
    cluster.run_command("ingest", "hosts", path, "--schema", cluster.write_schema(SCHEMA))
    job = {"name": "sorted", "kind": "sort", "dataset": "hosts", "key": ["id"]}
    directory = tmp_path / "sorted"
    stored_job = store_sort(cluster, job)
    export_command = ["export", stored_job["job_id"], "--output", directory]
    for command in [["run", cluster.write_json({"jobs": [job]}), "--output", tmp_path], export_command]:
        cluster.run_command(*export_command)
        assert pq.read_table(directory).schema.field("host").type == pa.binary(16)
        cluster.run_command(*command, "--addresses", "text")
        assert check_manifest(directory)["addresses"] == "text"
        assert pq.read_table(directory).to_pylist() == [row | {"sign": 1} for row in rows]
    cluster.run_command("ingest", "hosts_copy", directory)
    assert (
        store_sort(cluster, job | {"dataset": "hosts_copy"})["result"]["checksum"] == stored_job["result"]["checksum"]
    )


def test_an_incremental_export_keeps_only_files_with_the_same_addresses(cluster, tmp_path):
    nights = Nights(cluster, tmp_path, "client", {"plain": JOBS["plain"]}, "parquet")

    def run_night(addresses):
        report = cluster.run_json(*nights.make_command(), "--addresses", addresses)
        actual = [value for path in nights.list_paths("plain") for value in pq.read_table(path)["address"].to_pylist()]
        expected = map(ipaddress.IPv4Address, cluster.tables[nights.dataset]["address"].to_pylist())
        assert sorted(actual) == sorted(map(str if addresses == "text" else int, expected))
        return count_reused_days({"plain": report["jobs"][0]["reuse"]})["plain"]

    nights.ingest_days([0, 1])
    assert [run_night(addresses) for addresses in ["binary", "text", "text"]] == [0, 0, 2]
    nights.ingest_days([1], 10)
    assert run_night("text") < 2
    assert run_night("binary") == 0
