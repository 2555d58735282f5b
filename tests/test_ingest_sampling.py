"""In a sampled row, each numeric column is scaled, known not to count traffic, or named in a refusal."""

import pandas as pd
import pytest
from support.commands import sum_column
from test_ingest_collectors import (
    ENCODERS,
    HEAD_RECORD_COUNT,
    ZEEK_ENCODERS,
    format_csv,
    format_zeek_json,
    list_values,
    make_connection,
    omit_keys,
    preview_files,  # noqa: F401
)
from test_ingest_misreads import START_SECONDS, format_lines, make_flow, read_records

# ruff: noqa: F811

APPLY = "--apply-sampling-rate"
GOFLOW2_FLOW = {
    "time_received_ns": START_SECONDS * 10**9,
    "src_addr": "192.0.2.1",
    "dst_addr": "10.0.0.1",
    "packets": 1,
    "bytes": 5,
    "sampling_rate": 100,
}


@ENCODERS
@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"samplingPacketInterval": 1, "samplingPacketSpace": 999}, 1_501_000),
        ({"samplingPacketInterval": 3, "samplingPacketSpace": 2}, 2502),  # 2501.67
        ({"samplingTimeInterval": 100, "samplingTimeSpace": 900}, 15_010),
        ({"samplingFlowInterval": 1, "samplingFlowSpacing": 1}, 3002),
        ({"samplingSize": 2, "samplingPopulation": 200}, 150_100),
        ({"samplingProbability": 0.001}, 1_501_000),
        ({"samplingPacketInterval": 1, "samplingPacketSpace": 9, "samplingInterval": 10}, 15_010),
    ],
)
def test_ipfix_sampling_fields_give_the_rate(preview_files, encode, fields, expected):
    row = {"octetDeltaCount": 1501, **fields}
    assert APPLY in preview_files(encode(row), is_refused=True)
    assert preview_files(encode(row), APPLY)["records"] == [row | {"octetDeltaCount": expected, "sign": 1}]


@ENCODERS
@pytest.mark.parametrize("name", ["sampling_size", "samplingTimeInterval", "samplingFlowInterval"])
def test_a_sample_size_without_its_partner_is_ordinary_data(preview_files, encode, name):
    row = {"bytes": 7, name: 128}
    assert preview_files(encode(row))["records"] == [row | {"sign": 1}]
    for rate in (1, 1000):
        (record,) = preview_files(encode(row | {"sampling_rate": rate}), APPLY)["records"]
        assert (record["bytes"], record[name]) == (7 * rate, 128)


@ENCODERS
@pytest.mark.parametrize(
    ("rate", "probability"), [(1024, 0.001), (1024, 0.000977), (1024, 0.000976), (3, 0.33), (1000, 0.0010000000475)]
)
def test_a_rounded_probability_agrees_with_the_rate(preview_files, encode, rate, probability):
    fields = [("sampling_rate", rate), ("samplingProbability", probability)]
    for ordered_fields in (fields, fields[::-1]):
        assert list_values(preview_files(encode({"bytes": 1000, **dict(ordered_fields)}), APPLY)) == [1000 * rate]


def test_an_interval_without_skipped_packets_is_not_sampling(preview_files):
    content = format_csv({"bytes": 7, "samplingPacketInterval": 100, "samplingPacketSpace": 0})
    assert list_values(preview_files(content)) == list_values(preview_files(content, APPLY)) == [7]


@pytest.mark.parametrize(
    "fields",
    [
        {"samplingPacketSpace": 999},
        {"samplingPacketInterval": 0, "samplingPacketSpace": 999},
        {"samplingPacketInterval": 2, "samplingPacketSpace": 2**64 - 1},
        {"samplingSize": 5, "samplingPopulation": 4},
        {"samplingProbability": 1.5},
        {"hashSelectedRangeMax": 100},
        {"sampling_rate": 10, "samplingInterval": 20},
        {"samplingSize": 5},
        {"sampling_rate": 1024, "samplingProbability": 0.002},
        {"sampling_rate": 1024, "samplingProbability": 0.00099},
    ],
)
def test_sampling_fields_without_one_rate_are_refused(preview_files, fields):
    content = format_csv({"bytes": 7, **fields})
    assert "--no-sampling-rate" in preview_files(content, APPLY, is_refused=True)
    assert list_values(preview_files(content, "--no-sampling-rate")) == [7]


@pytest.mark.parametrize("row", [make_flow(7), make_connection(7)], ids=["flow", "zeek"])
@pytest.mark.parametrize(
    "fields",
    [
        {"SAMPLING_INTERVAL": 1000},
        {"exporter_sample_rate": 1000},
        {"meta": {"sampling": {"rate": 1000}}},
        {"samplingPacketInterval": 1, "samplingPacketSpace": 999},
    ],
)
def test_a_late_json_key_is_a_sampling_rate(preview_files, row, fields):
    content = format_lines(*[row] * HEAD_RECORD_COUNT, row | fields)
    assert APPLY in preview_files(content, is_refused=True)
    assert preview_files(content, APPLY)["record_count"] == HEAD_RECORD_COUNT + 1
    # A preview shows only the first records, so the overflow of 7 * 1000 shows that the last one is multiplied.
    message = preview_files(content, APPLY, schema={"bytes": "u8"}, is_refused=True)
    assert f"line {HEAD_RECORD_COUNT + 1}" in message and "exceeds 255" in message


@ENCODERS
def test_a_kept_column_of_a_collector_has_a_role(preview_files, encode):
    content = encode(GOFLOW2_FLOW | {"out_bytes": 3, "src_vlan": 4, "sequence_num": 6, "volume": 8})
    (record,) = preview_files(content, "--keep=out_bytes,src_vlan,sequence_num")["records"]
    assert [record[name] for name in ("bytes", "out_bytes", "src_vlan", "sequence_num")] == [500, 300, 4, 6]
    message = preview_files(content, "--keep=volume", is_refused=True)
    for option, expected in {"--scale-column": 800, "--no-scale-column": 8}.items():
        assert option in message and "volume" in message
        (record,) = preview_files(content, "--keep=volume", f"{option}=volume")["records"]
        assert (record["bytes"], record["volume"]) == (500, expected)


def test_column_names_decide_what_is_scaled(preview_files):
    counters = ["bytes_sent", "bytes_recv", "bytes_up", "bytes_down", "IN_PKTS", "postOctetDeltaCount", "txbytes"]
    attributes = ["mtu_bytes", "max_packet_bytes", "L4_SRC_PORT", "customer_id", "SrcAS", "iface_in", "tcpflags"]
    attributes += ["MPLS_LABEL_1", "outer_vlan1", "dot1q_vlan2", "src_port2", "customer_id2", "frame_type"]
    attributes += ["backend_port", "postNAPTSourceTransportPort", "ipClassOfService", "ingressPhysicalInterface"]
    attributes += ["ipv4_tos", "switch_port", "geo_asn"]
    row = dict.fromkeys(counters + attributes, 3) | {"sampling_rate": 100}
    assert preview_files(format_csv(row), APPLY)["records"] == [row | dict.fromkeys(counters, 300) | {"sign": 1}]


@pytest.mark.parametrize(
    "name",
    [
        "volume",
        "rx",
        "window_bytes",
        "bytes_per_port",
        "traffic_vlan10",
        "frames_vlan10",
        "rx_mbit_port1",
        "frames_native_vlan",
        "rxKbpsIf",
        "retransmits_port_443",
        "broadcasts_if3_in",
        "retransmits_port",
        "broadcastsVlan",
    ],
)
def test_a_column_of_unknown_role_is_refused_only_in_a_sampled_row(preview_files, name):
    rows = [{"bytes": 7, name: 3, "sampling_rate": rate} for rate in (1, 100)]
    assert list_values(preview_files(format_csv(rows[0]), APPLY), name) == [3]
    assert f"applies to {name};" in preview_files(format_csv(*rows), APPLY, is_refused=True)
    assert list_values(preview_files(format_csv(*rows), APPLY, f"--scale-column={name}"), name) == [3, 300]
    assert list_values(preview_files(format_csv(*rows), APPLY, f"--no-scale-column={name}"), name) == [3, 3]


def test_scaled_columns_are_validated(preview_files):
    content = format_csv({"host": "a", "bytes": 7, "sampling_rate": 100})
    assert "volume" in preview_files(content, APPLY, "--scale-column=volume", is_refused=True)
    assert "numeric" in preview_files(content, APPLY, "--scale-column=host", is_refused=True)
    assert "both" in preview_files(content, APPLY, "--scale-column=bytes", "--no-scale-column=bytes", is_refused=True)


def test_a_partly_scaled_file_can_be_retracted_and_stored_again(start_cluster, tmp_path):
    cluster = start_cluster()
    path = tmp_path / "flows.json"
    path.write_text(format_lines(GOFLOW2_FLOW | {"out_bytes": 3}))
    cluster.run_json("ingest", "flows", path, "--keep=out_bytes", "--no-scale-column=out_bytes")
    cluster.run_json("ingest", "flows", path, "--no-scale-column=out_bytes", "--retract")
    cluster.run_json("ingest", "flows", path, "--batch-id=corrected")
    assert read_records(cluster, "flows", ["bytes", "out_bytes", "sign"]) == ["500|300|1", "500|3|-1", "500|3|1"]


@ZEEK_ENCODERS
def test_a_zeek_row_without_the_responder_bytes_is_refused(preview_files, encode):
    row = make_connection(7, resp_ip_bytes=2)
    partial_row = omit_keys(row, "resp_ip_bytes") if encode is format_zeek_json else row | {"resp_ip_bytes": "-"}
    content = encode("conn", partial_row, row)
    assert "--map bytes=orig_ip_bytes" in preview_files(content, is_refused=True)
    assert list_values(preview_files(content, "--map=bytes=orig_ip_bytes")) == [7, 7]


@ENCODERS
@pytest.mark.parametrize("name", ["sampling_ratio", "SampleFactor", "sflow_sampling_multiplier"])
def test_a_synonym_of_the_rate_needs_an_option(preview_files, encode, name):
    content = encode(omit_keys(GOFLOW2_FLOW, "sampling_rate") | {name: 100})
    assert APPLY in preview_files(content, is_refused=True)
    assert list_values(preview_files(content, APPLY)) == [500]
    assert list_values(preview_files(content, "--no-sampling-rate")) == [5]


@ENCODERS
def test_multiples_of_the_rate_need_an_option_only_in_a_file_with_an_exports_fields(preview_files, encode):
    rows = [GOFLOW2_FLOW | {"packets": 2 * rate, "bytes": 90 * rate, "sampling_rate": rate} for rate in (100, 2, 1)]
    assert list_values(preview_files(encode(*rows))) == [900_000, 360, 90]
    assert list_values(preview_files(encode(omit_keys(GOFLOW2_FLOW, "packets") | {"bytes": 1500}))) == [150_000]
    schema = {"time_received_ns": "timestamp", "src_addr": "ip", "dst_addr": "ip"}
    schema |= dict.fromkeys(["packets", "bytes", "sampling_rate"], "u64")
    message = preview_files(encode(*rows), schema=schema, is_refused=True)
    assert APPLY in message and "--no-sampling-rate" in message
    assert list_values(preview_files(encode(*rows), "--no-sampling-rate", schema=schema)) == [9000, 180, 90]
    assert list_values(preview_files(encode(*rows), APPLY, schema=schema)) == [900_000, 360, 90]
    content = encode(*rows, GOFLOW2_FLOW | {"bytes": 100})
    assert list_values(preview_files(content, schema=schema)) == [900_000, 360, 90, 10_000]


def test_a_converted_export_is_not_scaled_again(start_cluster, tmp_path):
    cluster = start_cluster()
    schema = {"time_received_ns": "timestamp", "src_addr": "ip", "bytes": "u64", "sampling_rate": "u32"}
    options = ["--schema", cluster.write_schema(schema)]
    path = tmp_path / "flows.json"
    path.write_text(format_lines(GOFLOW2_FLOW))
    cluster.run_command("ingest", "flows", path, *options)
    cluster.run_command("sort", "flows", "--key", "bytes", "--output", tmp_path / "export", "--addresses", "text")
    frame = pd.read_parquet(next(tmp_path.glob("export/sort/part-*"))).drop(columns="sign")
    frame.to_json(path, orient="records", lines=True, date_unit="ns")
    assert "--no-sampling-rate" in cluster.run_command("ingest", "copy", path, *options, expected_status=2).stderr
    cluster.run_command("ingest", "copy", path, *options, "--no-sampling-rate")
    assert sum_column(cluster, "copy", "bytes") == 500
