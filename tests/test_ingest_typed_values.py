"""A collector's value gives the same record in every type and spelling, whichever other rows its file has."""

import ipaddress
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.dry_run import preview_input, read_error

GOFLOW_ROW = {"time_received_ns": 1767600000 * 10**9, "src_addr": "10.0.0.1", "dst_addr": "10.0.0.2", "bytes": 100}
SILK_ROW = {"sIP": "10.0.0.1", "dIP": "10.0.0.2", "protocol": 6, "packets": 1, "bytes": 40}
SILK_ROW |= {"sPort": 1, "dPort": 2, "sTime": "2026/01/05T10:00:00"}


@pytest.fixture
def write_table(tmp_path):
    def write(row, name, values, value_type=None):
        table = pa.table(
            {key: [value] * len(values) for key, value in row.items()} | {name: pa.array(values, value_type)}
        )
        pq.write_table(table, tmp_path / "flows.parquet")
        return tmp_path / "flows.parquet"

    return write


def read_column(name, content, *options):
    document = preview_input(content, *options)
    assert "error" not in document, document
    return [record[name] for record in document["records"]]


@pytest.mark.parametrize("value_type", [pa.binary(), pa.binary(4)], ids=["binary", "fixed"])
def test_a_binary_exporter_address_is_its_number(write_table, value_type):
    generator = random.Random(1)
    addresses = [bytes([100, 64, 32, 50]), b"1234", bytes([100, 64, 0, 0]), bytes(4), bytes([10, 0, 0, 9])]
    addresses += [bytes(generator.randrange(32, 127) for _ in range(4)) for _ in range(5)]
    for values in [[address] for address in addresses] + [addresses[:5]]:
        path = write_table(GOFLOW_ROW, "sampler_address", values, value_type)
        assert read_column("exporter_id", path) == [int.from_bytes(value) for value in values]


def write_padded_exporter(write_table, address, value_type):
    """ClickHouse pads goflow's 4 bytes in a FixedString(16) column."""
    row = {"TimeReceived": 1767600000, "SrcAddr": "10.0.0.1", "DstAddr": "10.0.0.2", "Bytes": 100, "EType": 0x86DD}
    return write_table(row, "SamplerAddress", [address.packed.ljust(16, b"\0")], value_type)


@pytest.mark.parametrize("value_type", [pa.binary(), pa.binary(16)], ids=["binary", "fixed"])
@pytest.mark.parametrize("text", ["10.0.0.9", "100.64.32.50", "192.0.2.0", "31.255.0.1", "64.0.0.1", "42.65.65.66"])
def test_a_zero_padded_ipv4_exporter_address_is_its_number(write_table, text, value_type):
    address = ipaddress.ip_address(text)
    ipv6_text = str(ipaddress.ip_address(address.packed.ljust(16, b"\0")))
    ipv6_ids = read_column("exporter_id", write_table(SILK_ROW, "sensor", [ipv6_text]))
    path = write_padded_exporter(write_table, address, value_type)
    if ipaddress.ip_address(ipv6_text) in ipaddress.ip_network("2000::/3"):
        assert "--padded-exporters ipv4 or --padded-exporters ipv6" in read_error(path)
    else:
        assert read_column("exporter_id", path) == [int(address)]
    assert read_column("exporter_id", path, "--padded-exporters=ipv4") == [int(address)]
    assert read_column("exporter_id", path, "--padded-exporters=ipv6") == ipv6_ids != [int(address)]


def test_a_padded_exporter_that_was_stored_as_a_hash_gets_no_second_id(cluster, write_table):
    path = write_padded_exporter(write_table, ipaddress.ip_address("10.0.0.9"), pa.binary(16))
    cluster.run_command("ingest", "padded", path, "--batch-id=hashed", "--padded-exporters=ipv6")
    assert "--padded-exporters" in cluster.run_command("ingest", "padded", path, expected_status=2).stderr
    cluster.run_command("ingest", "padded", path, "--batch-id=number", "--replace=hashed", "--padded-exporters=ipv4")


@pytest.mark.parametrize(
    ("value", "value_type", "text"),
    [
        (b"10.0.0.9", pa.binary(), "10.0.0.9"),
        (b"10.0.0.9".ljust(16, b"\0"), pa.binary(16), "10.0.0.9"),
        (b"2001:db8::aa:100", pa.binary(), "2001:db8::aa:100"),
        (ipaddress.ip_address("fd00:1::").packed, pa.binary(16), "fd00:1::"),
        (ipaddress.ip_address("2001:db8::1").packed, pa.binary(), "2001:db8::1"),
        (b"", pa.binary(), ""),
    ],
)
def test_a_binary_exporter_equals_its_text_beside_any_other(write_table, value, value_type, text):
    (expected_id,) = read_column("exporter_id", write_table(GOFLOW_ROW, "sampler_address", [text]))
    for values in ([value], [value, ipaddress.ip_address("2001:db8::2").packed]):
        assert (
            read_column("exporter_id", write_table(GOFLOW_ROW, "sampler_address", values, value_type))[0] == expected_id
        )


@pytest.mark.parametrize("names", [["eth0"], ["eth0", "zürich"], ["eth0", "router-1"]])
def test_binary_sensor_names_equal_their_text(write_table, names):
    expected_ids = read_column("exporter_id", write_table(SILK_ROW, "sensor", names))
    assert read_column("exporter_id", write_table(SILK_ROW, "sensor", names, pa.binary())) == expected_ids


def test_a_mapped_exporter_of_four_printable_bytes_needs_other_values(write_table):
    options = ["--map", "exporter_id=box"]
    assert "name or its IPv4 address" in read_error(write_table(GOFLOW_ROW, "box", [b"d@ 2"]), *options)
    path = write_table(GOFLOW_ROW, "box", [b"d@ 2", bytes([10, 0, 0, 9])])
    assert read_column("exporter_id", path, *options) == [1681924146, 167772169]
    expected_ids = read_column("exporter_id", write_table(GOFLOW_ROW, "box", ["eth0", "router-1"]), *options)
    assert read_column("exporter_id", write_table(GOFLOW_ROW, "box", [b"eth0", b"router-1"]), *options) == expected_ids


def format_silk_row(sensor):
    row = SILK_ROW | {"sensor": sensor}
    return "|".join(row) + "\n" + "|".join(map(str, row.values())) + "\n"


@pytest.mark.parametrize(
    ("text", "options", "plain_text"),
    [
        ("7.0", [], "7"),
        ("7,0", ["--decimal-comma"], "7"),
        ("1e+05", [], "100000"),
        ("1.681924146E9", [], "100.64.32.50"),
        ("5000000000.0", [], "5000000000"),
    ],
)
def test_an_exporter_number_has_one_id_in_every_spelling(text, options, plain_text):
    expected_ids = read_column("exporter_id", format_silk_row(plain_text))
    assert read_column("exporter_id", format_silk_row(text), *options) == expected_ids


def test_names_that_resemble_numbers_stay_distinct():
    names = ["1E5", "100000", "7.10", "7.1", "7", "nan", "0"]
    assert len({read_column("exporter_id", format_silk_row(name))[0] for name in names}) == len(names)


@pytest.mark.parametrize("value_type", [pa.float32(), pa.float64()], ids=str)
def test_a_nan_exporter_is_missing(write_table, value_type):
    assert read_column("exporter_id", write_table(SILK_ROW, "sensor", [7.0, float("nan")], value_type)) == [7, 0]


def test_a_float32_is_exact_or_refused(write_table):
    assert read_column("bytes", write_table(GOFLOW_ROW, "bytes", [2.0**24 - 1], pa.float32())) == [2**24 - 1]
    assert read_column("bytes", write_table(GOFLOW_ROW, "bytes", [2.0**30], pa.float64())) == [2**30]
    assert "rounded" in read_error(write_table(GOFLOW_ROW, "bytes", [1.0, 2.0**30], pa.float32()))
    path = write_table(GOFLOW_ROW, "score", [0.5, 2.0**30], pa.float32())
    assert read_column("score", path, "--keep", "score") == [0.5, 2**30]


def test_an_integer_option_with_a_leading_zero_is_decimal():
    content = "".join(f"{index}\n" for index in range(12))
    assert read_column("column1", content, "--skip-lines", "010", "--no-header") == [10, 11]
    assert len(read_column("column1", content, "--skip-lines", "00", "--no-header", "--year", "02026")) > 2


def test_a_constant_time_that_is_a_year_is_refused():
    assert "YYYY" in read_error(format_silk_row("7"), "--set", "start_time=2026")
