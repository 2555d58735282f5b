"""The properties of test_ingest_properties.py for formats with a built-in schema, and for each compression."""

import gzip
import json
import random
import subprocess

import pytest

from bench.oracle import read_sorted_output

SEEDS = range(3)
VPC_ROW = "2 1 3 10.0.0.1 10.0.0.2 80 443 6 6 %d 1706976300 1706976302 ACCEPT OK"


def encode_with_template(header, row_template, trailer="\n", separator="\n"):
    return lambda values: (header + separator.join(row_template % value for value in values) + trailer).encode()


def encode_nfdump(values):
    summary = f"flows,bytes,packets,avg_bps,avg_pps,avg_bpp\n{len(values)},{sum(values)},{len(values)},0,0,0\n"
    row_template = "2024-02-03 16:05:00,2024-02-03 16:05:02,2.000,10.0.0.1,10.0.0.2,80,443,TCP,1,%d"
    return encode_with_template("ts,te,td,sa,da,sp,dp,pr,ipkt,ibyt\n", row_template, "\nSummary\n" + summary)(values)


# Each value is the byte count of one flow.
COLLECTOR_ENCODERS = {
    "nfdump": encode_nfdump,
    "silk": encode_with_template(
        "   sIP|   dIP|sPort|dPort|pro|packets|bytes|flags|sTime|duration|sen|\n",
        " 10.0.0.1| 10.0.0.2| 80|443| 6|6|%d| S  A |2024/02/03T16:05:00.000|2.000| 3|",
    ),
    "zeek": encode_with_template(
        "#separator \\x09\n#fields\tts\tid.orig_h\tid.resp_h\tproto\tresp_ip_bytes\torig_ip_bytes\n",
        "1706976300.000999\t10.0.0.1\t10.0.0.2\ttcp\t0\t%d",
        "\n#close\t2024\n",
    ),
    "suricata": encode_with_template(
        "",
        '{"timestamp":0,"flow_id":1,"event_type":"flow","src_ip":"::1","dest_ip":"::2","proto":"UDP",'
        '"flow":{"start":"2024-02-03T16:05:00+0000","bytes_toserver":%d,"bytes_toclient":0}}',
    ),
    "goflow2": encode_with_template(
        "", '{"time_received_ns":1706976300000000000,"src_addr":"::1","dst_addr":"::2","bytes":%d}'
    ),
    "pmacct": encode_with_template(
        "TIMESTAMP_START,SRC_IP,DST_IP,PROTOCOL,PACKETS,BYTES\n", "2024-02-03 16:05:00,10.0.0.1,10.0.0.2,tcp,1,%d"
    ),
    "argus": encode_with_template(
        "StartTime,Proto,SrcAddr,DstAddr,TotBytes\n", "2024/02/03 16:05:00.000100,tcp,10.0.0.1,10.0.0.2,%d"
    ),
    "cicflowmeter": encode_with_template(
        "Src IP,Src Port,Dst IP,Dst Port,Protocol,Timestamp,Flow Duration,Tot Fwd Pkts,Tot Bwd Pkts,"
        "TotLen Fwd Pkts,TotLen Bwd Pkts\n",
        "10.0.0.1,80,10.0.0.2,443,6,03/02/2024 04:05:00 PM,2000400,2,4,0,%d",
    ),
    "aws": encode_with_template("", VPC_ROW),
    "cloudwatch": encode_with_template('{"logEvents":[', f'{{"message":"{VPC_ROW}"}}', "]}", ","),
    "google": encode_with_template(
        "[",
        '{"jsonPayload":{"connection":{"src_ip":"10.0.0.1","dest_ip":"10.0.0.2","protocol":6},"bytes_sent":"%d",'
        '"start_time":"2024-02-03T16:05:00Z"}}',
        "]",
        ",",
    ),
    "azure": encode_with_template(
        '{"records":[{"flowRecords":{"flows":[{"flowGroups":[{"flowTuples":[',
        '"1706976300000,10.0.0.1,10.0.0.2,80,443,6,O,E,NX,2,0,4,%d"',
        ']}]}]},"macAddress":"3"}]}',
        ",",
    ),
}
ENCODERS = COLLECTOR_ENCODERS | {
    "edge_list": encode_with_template("# Undirected graph\n", "1\t%d"),
    "gensort": encode_with_template("", "%010d" + "x" * 90, "", ""),
}
COMPRESSORS = {
    "gzip": lambda content: gzip.compress(content, mtime=0),
    "zstd": lambda content: subprocess.check_output(["zstd", "--check"], input=content),
}


def generate_values(generator, count=50):
    return [generator.randrange(1000, 10**9) for _ in range(count)]


def try_ingest(cluster, format_name, content):
    """Return the stored values in order, or None if `content` is refused."""
    path = cluster.create_path()
    path.write_bytes(content)
    options = ["--format", "gensort"] if format_name == "gensort" else ["--timezone", "UTC", "--date-order", "dmy"]
    result = cluster.run_command("ingest", path.name, path, *options, "--json", expected_status=None)
    assert result.returncode in (0, 2), result.stdout
    if result.returncode == 2:
        return None
    if json.loads(result.stdout)["record_count"] == 0:
        return []
    column = {"edge_list": "dst_device", "gensort": "key"}.get(format_name, "bytes")
    directory = cluster.create_path()
    cluster.run_batch([{"name": "all", "kind": "sort", "dataset": path.name, "key": [column]}], directory)
    return [int(value) for value in read_sorted_output(directory / "all")[column].to_pylist()]


@pytest.mark.parametrize("format_name", ENCODERS)
def test_concatenated_files(cluster, format_name):
    generator = random.Random(0)
    values = generate_values(generator)
    content = ENCODERS[format_name](values)
    assert try_ingest(cluster, format_name, content) == sorted(values)
    # With the larger count, the second file starts past the 256 KiB that inference reads.
    for count in (4, 400 * 1024 * len(values) // len(content)):
        first_values = generate_values(generator, count)
        actual = try_ingest(cluster, format_name, ENCODERS[format_name](first_values) + content)
        assert actual == sorted(first_values + values)


@pytest.mark.parametrize("format_name", [*COLLECTOR_ENCODERS, "gensort"])
def test_files_truncated_within_a_value(cluster, format_name):
    for generator in map(random.Random, SEEDS):
        values = generate_values(generator)
        content = ENCODERS[format_name](values)
        size = content.index(b"%d" % generator.choice(values)) + generator.randint(1, 3)
        assert try_ingest(cluster, format_name, content[:size]) is None


@pytest.mark.parametrize("compression", COMPRESSORS)
@pytest.mark.parametrize("format_name", ENCODERS)
def test_compressed_files_are_concatenated_truncated_and_damaged(cluster, format_name, compression):
    generator = random.Random(f"{format_name}.{compression}")
    parts = [generate_values(generator) for _ in range(2)]
    first, second = (COMPRESSORS[compression](ENCODERS[format_name](values)) for values in parts)
    expected = sorted(parts[0] + parts[1])
    assert try_ingest(cluster, format_name, first + second) == expected
    for _ in range(3):
        assert try_ingest(cluster, format_name, first + second[: generator.randrange(1, len(second))]) is None
        content = bytearray(first + second)
        content[generator.randrange(10, len(content))] ^= 1 << generator.randrange(8)
        assert try_ingest(cluster, format_name, content) in (None, expected)
