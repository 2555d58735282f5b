"""Binary exporter addresses in fields that are named like a collector's name field, and unspecified addresses."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_ingest_typed_values
from support.dry_run import read_error
from test_ingest_typed_values import GOFLOW_ROW, SILK_ROW, read_column

write_table = test_ingest_typed_values.write_table

NFDUMP_ROW = {"ts": "2026-01-01 00:00:00", "td": 1.0, "sa": "10.0.0.1", "da": "10.0.0.2", "sp": 1, "dp": 2}
NFDUMP_ROW |= {"pr": "TCP", "ipkt": 1, "ibyt": 5}
PRINTABLE_ADDRESS = bytes([100, 64, 32, 50])


@pytest.mark.parametrize("value_type", [pa.binary(), pa.binary(4)], ids=["binary", "fixed"])
@pytest.mark.parametrize(
    ("row", "field_name", "options"),
    [
        (NFDUMP_ROW, "exporter_id", []),
        (NFDUMP_ROW, "exid", []),
        (NFDUMP_ROW, "host", ["--map", "exporter_id=host"]),
        (GOFLOW_ROW, "sensor", ["--map", "exporter_id=sensor"]),
        (SILK_ROW, "sensor", []),
    ],
)
def test_a_printable_address_beside_another_address_is_not_hashed(write_table, row, field_name, options, value_type):
    addresses = [PRINTABLE_ADDRESS, bytes([10, 0, 0, 1])]
    path = write_table(row, field_name, addresses, value_type)
    assert read_column("exporter_id", path, *options) == list(map(int.from_bytes, addresses))


@pytest.mark.parametrize("field_name", ["exporter_id", "host"])
def test_four_printable_bytes_are_ambiguous_in_another_collectors_name_field(write_table, field_name):
    path = write_table(NFDUMP_ROW, field_name, [PRINTABLE_ADDRESS])
    assert "name or its IPv4 address" in read_error(path, "--map", f"exporter_id={field_name}")


@pytest.mark.parametrize(
    ("value", "value_type"),
    [(bytes(4), pa.binary(4)), (bytes(16), pa.binary(16)), (bytes(16), pa.binary()), ("::", pa.string())],
    ids=["fixed_4", "fixed_16", "binary", "text"],
)
def test_an_unspecified_exporter_address_is_unset(write_table, value, value_type):
    path = write_table(NFDUMP_ROW, "ra", [value] * 2, value_type)
    assert read_column("exporter_id", path) == [0, 0]
    pq.write_table(pq.read_table(path).append_column("exid", pa.array([3, 4])), path)
    assert read_column("exporter_id", path) == [3, 4]
