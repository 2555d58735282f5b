"""Real files of each collector against the ground truth in their directory's README.md. Skipped without it."""

import csv
import hashlib
import json
import re
import zlib

import duckdb
import pytest

from bench.oracle import read_sorted_output

BACKBONE_RECORD_COUNT = 1000


def read_ground_truth(samples_directory, heading):
    """Return the rows of one README table by file name, without the four descriptive columns."""
    section = (samples_directory / "README.md").read_text().split(f"## {heading}\n")[1].split("\n## ")[0]
    rows = [[cell.strip(" `") for cell in line.split("|")[1:-1]] for line in re.findall(r"^\| `.*", section, re.M)]
    assert rows
    return {row[0]: [cell.replace(",", "") for cell in row[4:]] for row in rows}


def ingest_sample(cluster, path, *options):
    """Return the name of the new dataset, and the acknowledgement."""
    dataset = f"sample_{cluster.create_path().name}"
    return dataset, cluster.ingest_files(dataset, [path], "--timezone", "UTC", *options)


def read_dataset(cluster, dataset, key):
    directory = cluster.create_path()
    cluster.run_batch([{"name": "all", "kind": "sort", "dataset": dataset, "key": [key]}], directory)
    return read_sorted_output(directory / "all")


def test_flow_files(cluster, samples_directory):
    backbone_results = []
    for name, cells in read_ground_truth(samples_directory, "Flow files").items():
        record_count, skipped_count, byte_count, _, packet_count, source_count = (int(cell or 0) for cell in cells)
        dataset, acknowledgement = ingest_sample(
            cluster, samples_directory / name, "--year", 2024, "--no-sampling-rate"
        )
        assert (acknowledgement["record_count"], acknowledgement["skipped_row_count"]) == (
            record_count,
            skipped_count,
        ), name
        if record_count == 0:
            continue
        flows = duckdb.from_arrow(read_dataset(cluster, dataset, "src_addr"))
        totals = flows.aggregate("sum(bytes), sum(packets), count(distinct src_addr)").fetchone()
        assert totals == (byte_count, packet_count, source_count), name
        if record_count == BACKBONE_RECORD_COUNT:
            job = {
                "name": "talkers",
                "kind": "heavy_hitters",
                "dataset": dataset,
                "key": ["src_addr"],
                "weight": "bytes",
                "phi": 0.01,
            }
            # Not every rendering has milliseconds, flags or the exporter.
            columns = "epoch_ms(start_time) // 1000, * exclude (start_time, tcp_flags, exporter_id)"
            backbone_results.append(
                (cluster.run_batch([job])["jobs"][0]["result"], sorted(flows.select(columns).fetchall()))
            )
    assert len(backbone_results) == 6 and backbone_results[0][0]["items"]
    assert all(result == backbone_results[0] for result in backbone_results)


def test_sampling_rate_is_applied_once(cluster, samples_directory):
    dataset, _ = ingest_sample(cluster, samples_directory / "goflow2-v2.json")
    assert sum(read_dataset(cluster, dataset, "bytes")["bytes"].to_pylist()) == 12_653_631


def test_graphs(cluster, samples_directory):
    graphs = read_ground_truth(samples_directory, "Graphs") | {"lldp-nxos.txt": [15, 0, 1, 10, 0]}
    for name, cells in graphs.items():
        record_count, _, *expected = map(int, cells)
        dataset, acknowledgement = ingest_sample(cluster, samples_directory / name)
        assert acknowledgement["record_count"] == record_count, name
        result = cluster.run_batch([{"name": "graph", "kind": "components", "dataset": dataset}])["jobs"][0]["result"]
        assert [result["component_count"], result["device_count"], result["isolated_device_count"]] == expected, name


def test_sort_benchmark_records(cluster, samples_directory):
    for name, (record_count, checksum, digest) in read_ground_truth(
        samples_directory, "Sort Benchmark records"
    ).items():
        dataset, _ = ingest_sample(cluster, samples_directory / name)
        records = [row["key"] + row["value"] for row in read_dataset(cluster, dataset, "key").to_pylist()]
        assert (len(records), sum(map(zlib.crc32, records))) == (int(record_count), int(checksum, 16))
        assert hashlib.sha256(b"".join(records)).hexdigest().startswith(digest)


@pytest.mark.parametrize(
    ("name", "advice"),
    [
        ("nfdump-1.6-backbone.txt", "nfdump -r FILE -o csv"),
        ("nfcapd-1.6-lzo.bin", "nfdump -r FILE -o csv"),
        ("argus-lan-day.csv", "--year"),
    ],
)
def test_unreadable_file_names_the_remedy(cluster, samples_directory, name, advice):
    assert advice in cluster.run_command("ingest", "unreadable", samples_directory / name, expected_status=2).stderr


def compute_case_figure(rows, name):
    """Return "record_count", "sum COLUMN" net of retractions, or the distinct "values COLUMN"."""
    function, _, column = name.partition(" ")
    if function == "sum":
        return sum(int(row[column]) * int(row["sign"]) for row in rows)
    return sorted({row[column] for row in rows}) if function == "values" else len(rows)


def test_regression_cases(cluster, samples_directory, subtests):
    directory = samples_directory.parent / "regressions"
    if not directory.is_dir():
        pytest.skip(f"{directory} does not exist")
    for index, case in enumerate(json.loads((directory / "cases.json").read_text())):
        with subtests.test(case["input"]):
            dataset, expected = f"case_{index}", case["expected"]
            receipt = cluster.run_json(
                "ingest", dataset, directory / case["input"], "--timezone", "UTC", expected_status=None
            )
            if "error" in receipt:
                assert "refusal_pattern" in case and re.search(case["refusal_pattern"], receipt["error"]["message"])
                continue
            if "component_count" in expected:
                report = cluster.run_batch([{"name": "graph", "kind": "components", "dataset": dataset}])
                assert report["jobs"][0]["result"].items() >= expected.items()
                continue
            output_directory = cluster.create_path()
            columns = [
                column["name"] for column in cluster.run_json("dataset", "describe", dataset)["schema"]["columns"]
            ]
            cluster.run_command("sort", dataset, "--key", columns[0], "--output", output_directory, "--format", "csv")
            parts = [path.read_text().splitlines() for path in output_directory.rglob("part-*.csv")]
            rows = [row for lines in parts for row in csv.DictReader(lines)]
            for name, value in expected.items():
                if name.partition(" ")[2] in ["", *columns]:
                    assert compute_case_figure(rows, name) == value, name
                else:
                    assert re.search(case["note_pattern"], "\n".join(receipt["notes"]))
