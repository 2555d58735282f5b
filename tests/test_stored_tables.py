"""`tercet table`, and lookups in its tables."""

import contextlib
import itertools
import random
from collections import Counter
from ipaddress import IPv4Address, IPv6Address, ip_network
from pathlib import Path

import numpy as np
import pytest
from support.cluster import TERCET_PROGRAM, is_sanitized_build
from support.data import build_table
from tercet import Client, TercetError

SCHEMA = {"addr": "ip", "exporter_id": "u32", "in_if": "i64", "device": "u64"}
ADDRESSES = [IPv4Address(0x0A000000 + index * 37) for index in range(400)] + [
    IPv6Address(f"2001:db8::{index:x}") for index in range(100)
]
INTERFACES = [-(2**63), -1, 0, 1, 2**32, 2**63 - 1]
DEVICES = [0, 1, 2**32, 0xFFFF << 32, 2**63, 2**64 - 1]
GENERATOR = random.Random(1)
RECORDS = [tuple(map(GENERATOR.choice, [ADDRESSES, [0, 1, 0x7F000002], INTERFACES, DEVICES])) for _ in range(9000)]
NETWORKS = ["10.0.0.0/19", "10.0.4.0/22", "10.0.0.37/32", "2001:db8::/122", "2001:db8::8/125", "2001:db8::9/128"]


def ingest_records(cluster):
    columns = dict(zip(SCHEMA, zip(*RECORDS, strict=True), strict=True))
    columns["addr"] = [address.packed.rjust(6, b"\xff").rjust(16, b"\0") for address in columns["addr"]]
    cluster.ingest_table("flows", build_table(SCHEMA, columns), SCHEMA)
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return ingest_records(start_module_cluster())


def write_lines(cluster, lines):
    path = cluster.create_path(".csv")
    path.write_text("\n".join(lines), errors="surrogateescape")
    return path


def put_table(cluster, name, lines, expected_status=0):
    return cluster.run_json("table", "put", name, write_lines(cluster, lines), expected_status=expected_status)


def make_job(term, **fields):
    return {"name": "labels", "kind": "totals", "dataset": "flows", "group_by": [term], "preview": True} | fields


def get_counts(report):
    return dict(row.values() for row in report["jobs"][0]["result"]["rows"])


def find_network(address):
    matches = [network for network in NETWORKS if address in ip_network(network)]
    return max(matches, key=lambda network: int(network.split("/")[1]), default=None)


def list_pairs(first_keys, second_keys):
    return [f"{first},{second}" for first, second in itertools.product(first_keys, second_keys)]


@pytest.mark.parametrize(
    ("header", "keys", "columns", "get_key"),
    [
        ("prefix", NETWORKS, "addr", lambda record: find_network(record[0])),
        ("key", ADDRESSES[:50], "addr", lambda record: record[0]),
        ("key", INTERFACES[:-1], "in_if", lambda record: record[2]),
        ("key", INTERFACES, "device", lambda record: record[3]),
        ("key1,key2", ["0,1", "1,1", "1,0"], "device,in_if", lambda record: f"{record[3]},{record[2]}"),
        ("key", DEVICES, "in_if", lambda record: record[2]),
        (
            "key1,key2",
            list_pairs(["127.0.0.2", "0.0.0.0"], INTERFACES),
            "exporter_id, in_if",
            lambda record: f"{IPv4Address(record[1])},{record[2]}",
        ),
        ("key1,key2", list_pairs(DEVICES, INTERFACES[1:]), "device,in_if", lambda record: f"{record[3]},{record[2]}"),
    ],
)
def test_terms_and_filters_match_python(cluster, tmp_path, header, keys, columns, get_key):
    labels = {key: f"it's-{index}" for index, key in enumerate(keys)}
    put_table(cluster, "names", [f"{header},label", *(f"{key},{label}" for key, label in labels.items())])
    counts = Counter(labels.get(get_key(record), "") for record in RECORDS)
    term = f"names({columns})"
    output_name = "_".join(["names", *columns.replace(" ", "").split(",")])
    batch_id = cluster.run_json("totals", "flows", "--group-by", term)["batch_id"]
    assert [(row[output_name], row["count"]) for row in cluster.run_json("batch", "results", batch_id)] == sorted(
        counts.items()
    )
    jobs = [
        make_job(term, where=f"{term} not in ('', 'it''s-2', 'absent')"),
        {"name": "heavy", "kind": "heavy_hitters", "dataset": "flows", "key": [term], "phi": 0.0001},
        {"name": "parts", "kind": "sort", "dataset": "flows", "key": ["device"], "partition_by": [term]},
    ]
    report = cluster.run_json(
        "run", cluster.write_json({"where": f"{term} != 'it''s-1'", "jobs": jobs}), "--output", tmp_path
    )
    del counts["it's-1"]
    assert get_counts(report) == {label: count for label, count in counts.items() if label not in ("", "it's-2")}
    assert {item["key"][0]: int(item["weight"]) for item in report["jobs"][1]["result"]["items"]} == counts
    assert len(list(tmp_path.glob(f"parts/{output_name}=*"))) == len(counts)


def test_a_table_may_exceed_the_parameter_filter_and_request_limits(cluster):
    addresses = range(0x0A000000, 0x0A000000 + 600_000, 2)
    put_table(cluster, "large", ["prefix,label", *(f"{IPv4Address(address)}/32,é{address}" for address in addresses)])
    report = cluster.run_json(
        "run", cluster.write_json({"where": "large(addr) != ''", "jobs": [make_job("large(addr)")]})
    )
    assert get_counts(report) == Counter(f"é{int(record[0])}" for record in RECORDS if int(record[0]) in addresses)
    cluster.check_peak_memory(64 << 20)


def test_a_bad_file_keeps_the_stored_table(cluster):
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    client.put_table("kept", write_lines(cluster, ["key,label", "1,one"]))
    expected_tables = client.list_tables()
    for lines, message in [
        (["key,label", "1,a", "1.5,b"], "row 3"),
        (["key,label", "1,a", "0.0.0.1,b"], "two labels"),
        (["key,label", "1,\udcff"], "row 2"),
        (["key,label", "-1,a", f"{2**64 - 1},b"], "negative keys"),
        (["prefix,key,label"], "more than one"),
        ([], "no header"),
    ]:
        assert message in put_table(cluster, "kept", lines, expected_status=2)["error"]["message"]
    assert client.list_tables() == expected_tables
    assert "takes one column" in client.run_query(make_job("kept(device, in_if)"))["error"]
    client.drop_table("kept")
    assert "not stored" in client.run_query(make_job("kept(device)"))["error"]
    with pytest.raises(TercetError, match="does not exist"):
        client.drop_table("kept")


def test_a_rerun_reads_the_table_of_its_snapshot(cluster):
    def list_lines(label):
        return ["prefix,label", f"0.0.0.0/0,{label}", f"::/0,{label}"]

    put_table(cluster, "owner", list_lines("old"))
    jobs = [make_job("owner(addr)")]
    rerun = ["batch", "rerun", cluster.run_batch(jobs)["batch_id"], "--all"]
    put_table(cluster, "owner", list_lines("new"))
    assert get_counts(cluster.run_json(*rerun, "--current-data")) == {"new": len(RECORDS)}
    manifest = {"tables": {"owner": {"content": "\n".join(list_lines("own"))}}, "jobs": jobs}
    assert get_counts(cluster.run_json("run", cluster.write_json(manifest))) == {"own": len(RECORDS)}
    cluster.run_command("table", "drop", "owner")
    assert get_counts(cluster.run_json(*rerun)) == {"old": len(RECORDS)}


def test_a_table_survives_a_failover_and_the_loss_of_etcd_and_a_disk(start_cluster):
    cluster = start_cluster()
    failpoint_path = cluster.set_failpoint("table.after_commit", "once crash")
    process = cluster.start_command("table", "put", "router", write_lines(cluster, ["key,label", "127.0.0.2,edge"]))
    cluster.wait_for_failpoint(failpoint_path)
    cluster.kill_process("coordinator-0")
    cluster.start_process("coordinator-0")
    cluster.finish_command(process)
    (table,) = cluster.run_json("table", "list")["tables"]
    assert (table["sequence"], table["row_count"]) == (1, 1)

    cluster.stop_cluster()
    for process_id in ["metadata-0", "worker-0"]:
        cluster.replace_data_directory(process_id)
    cluster.run_command("cluster", "up", expected_status=None)
    cluster.run_command("cluster", "recover")
    assert cluster.run_json("table", "list")["tables"] == [table]
    report = ingest_records(cluster).run_batch([make_job("router(exporter_id)")])
    assert get_counts(report) == Counter("edge" if record[1] == 0x7F000002 else "" for record in RECORDS)


def list_cached_copies(cluster, content):
    """Return the descriptors of the servers' unnamed files that contain `content`."""
    paths = []
    for process in cluster.list_processes("worker") + cluster.list_processes("coordinator"):
        for path in Path(f"/proc/{process['pid']}/fd").iterdir():
            with contextlib.suppress(OSError):
                if str(path.readlink()).endswith("(deleted)") and content in path.read_bytes():
                    paths.append(path)
    return paths


@pytest.mark.parametrize("damage", ["label", "index", "truncation"])
def test_a_damaged_cached_copy_changes_no_result(start_cluster, damage):
    cluster, label = ingest_records(start_cluster()), "customer-of-paris"
    put_table(cluster, "site", ["prefix,label", f"10.0.0.0/8,{label}"])
    jobs = [
        make_job("site(addr)", where=f"site(addr) = '{label}'"),
        {"name": "heavy", "kind": "heavy_hitters", "dataset": "flows", "key": ["site(addr)"], "phi": 0.5},
    ]
    expected_count = sum(record[0].version == 4 for record in RECORDS)
    for _ in range(3):
        report = cluster.run_batch(jobs, cluster.create_path())
        assert get_counts(report) == {label: expected_count}
        assert [item["key"] for item in report["jobs"][1]["result"]["items"]] == [[label]]
        paths = list_cached_copies(cluster, label.encode())
        assert paths
        for path in paths:
            image = path.read_bytes()
            with path.open("r+b") as file:
                if damage == "truncation":
                    file.truncate(64)
                elif damage == "label":
                    file.write(image.replace(b"customer", b"bustomer"))
                else:
                    file.write(image.replace((10 << 24).to_bytes(4, "little"), (11 << 24).to_bytes(4, "little")))
    assert all(process["state"] == "up" for process in cluster.list_processes())


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_the_labels_of_a_stored_table_stay_within_the_leaders_cap(start_cluster):
    cluster, schema, label_count = start_cluster(2), {"key": "u32"}, 700_000
    table_path = cluster.create_path(".csv")
    table_path.write_text("key,label\n" + "".join(f"{key},{key:062}\n" for key in range(label_count)))
    cluster.run_command("table", "put", "zone", table_path)
    cluster.ingest_table("keys", build_table(schema, {"key": np.arange(0, label_count, 500)}), schema)
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up", "--coordinator-memory", "32MiB")
    cluster.run_batch([{"name": "top", "kind": "heavy_hitters", "dataset": "keys", "key": ["zone(key)"], "phi": 1e-4}])

    lines = Path(f"/proc/{cluster.get_pid('coordinator-0')}/status").read_text().splitlines()
    anonymous_kibibytes = sum(int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "RssShmem")))
    assert anonymous_kibibytes <= 32 << 10
