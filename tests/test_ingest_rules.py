"""The rules by which `tercet ingest` refuses a delivery that would store wrong totals."""

import gzip

COLLIDING_EXPORTERS = ["eni-16161", "eni-99979"]  # Their hashes have the same low 32 bits.
HEADER = "firstSeen,proto,srcAddr,dstAddr,bytes,srcAS\n"


def write_flows(path, byte_counts):
    path.write_text(
        HEADER + "".join(f"2024-01-15 12:00:00,6,10.0.0.1,10.0.0.2,{count},64500\n" for count in byte_counts)
    )
    return path


def get_refusal(cluster, *arguments):
    return cluster.run_json("ingest", *arguments, expected_status=2)["error"]["message"]


def count_records(cluster, dataset):
    return cluster.run_json("dataset", "describe", dataset)["record_count"]


def preview_record(cluster, *arguments):
    return cluster.run_json("ingest", *arguments, "--dry-run")["records"][0]


def test_same_records_twice_in_one_ingest(cluster, tmp_path):
    path = write_flows(tmp_path / "a.csv", range(30_000))
    copy = tmp_path / "b.csv.gz"
    copy.write_bytes(gzip.compress(write_flows(tmp_path / ".b", reversed(range(30_000))).read_bytes()))
    for options in ([], ["--dry-run"]):
        message = get_refusal(cluster, "twice", tmp_path, *options)
        assert str(path) in message and str(copy) in message
    assert "named twice" in get_refusal(cluster, "twice", path, path)
    assert cluster.ingest_files("twice", [tmp_path], "--batch-id", "both")["record_count"] == 60_000
    assert count_records(cluster, "twice") == 60_000
    cluster.ingest_files("twice", [write_flows(tmp_path / name, []) for name in ("empty1.csv", "empty2.csv")])


def test_file_of_an_earlier_ingest(cluster, tmp_path):
    paths = [write_flows(tmp_path / f"{index}.csv", range(index, 20_000, 2)) for index in range(2)]
    first_id = cluster.ingest_files("spool", [tmp_path])["batch_id"]
    write_flows(tmp_path / "2.csv", [7])
    assert first_id in get_refusal(cluster, "spool", tmp_path)
    assert first_id in get_refusal(cluster, "spool", paths[1])
    assert count_records(cluster, "spool") == 20_000
    cluster.ingest_files("spool", paths[:1], "--retract")
    assert "0.csv" in get_refusal(cluster, "spool", paths[0], "--retract")
    cluster.run_command("dataset", "undo", "spool", first_id)
    assert cluster.ingest_files("spool", [tmp_path])["record_count"] == 20_001


def test_retraction_does_not_create_a_dataset_by_mistake(cluster, tmp_path):
    path = write_flows(tmp_path / "a.csv", [1])
    assert "does not exist" in get_refusal(cluster, "typo", path, "--retract")
    assert cluster.ingest_files("typo", [path], "--retract", "--schema", "flow")["record_count"] == 1


def test_local_times_need_a_zone_that_the_dataset_remembers(cluster, tmp_path, monkeypatch):
    path = write_flows(tmp_path / "a.csv", [1])
    monkeypatch.setitem(cluster.environment, "TZ", "UTC0")
    assert preview_record(cluster, "zoned", path)["start_time"] == "2024-01-15T12:00:00.000Z"
    for zone in ("EST5", "GMT0BST,M3.5.0/1,M10.5.0"):
        monkeypatch.setitem(cluster.environment, "TZ", zone)
        assert "--timezone" in get_refusal(cluster, "zoned", path)
    cluster.ingest_files("zoned", [path], "--timezone", "Europe/Paris")
    assert preview_record(cluster, "zoned", path)["start_time"] == "2024-01-15T11:00:00.000Z"
    assert preview_record(cluster, "zoned", path, "--timezone", "UTC")["start_time"] == "2024-01-15T12:00:00.000Z"


def test_time_zone_rules_come_from_the_host(cluster, tmp_path, monkeypatch):
    (tmp_path / "tzdata.zi").write_text("# version 2099a\nZ Europe/Paris 5 - +05\nZ Etc/UTC 0 - UTC\n")
    monkeypatch.setitem(cluster.environment, "TZDIR", str(tmp_path))
    record = preview_record(cluster, "rules", write_flows(tmp_path / "a.csv", [1]), "--timezone", "Europe/Paris")
    assert record["start_time"] == "2024-01-15T07:00:00.000Z"


def test_dataset_retains_its_kept_columns(cluster, tmp_path):
    for index in range(2):
        cluster.ingest_files(
            "kept", [write_flows(tmp_path / "a.csv", [index])], "--schema", "flow", "--keep", "src_as,in_if"
        )
    assert preview_record(cluster, "kept", tmp_path / "a.csv").items() >= {"src_as": 64500, "in_if": 0}.items()
    assert "cannot add a column" in get_refusal(cluster, "kept", tmp_path / "a.csv", "--keep", "dst_as")


def test_exporter_with_the_hash_of_an_earlier_one(cluster, tmp_path):
    paths = [tmp_path / name for name in COLLIDING_EXPORTERS]
    for index, path in enumerate(paths):
        path.write_text(f"2 1 {path.name} 10.0.0.1 10.0.0.2 {index} 443 6 6 900 1706976300 1706976302 ACCEPT OK\n")
    cluster.ingest_files("exporters", paths[:1])
    message = get_refusal(cluster, "exporters", paths[1])
    assert all(f'"{name}"' in message for name in COLLIDING_EXPORTERS)
