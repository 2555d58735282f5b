"""What pandas, Python, PostgreSQL and switches write is stored with its meaning, or refused."""

import json

import pandas as pd
import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from tercet import Client, TercetError
from test_ingest_misreads import format_lines, ingest_contents, read_records

LINKS = pd.DataFrame([(10, 20), (20, 30)])
PERIODS = pd.DataFrame({"hour": pd.period_range("2026-01-05", periods=1, freq="h"), "size": [7]})
PORT_SCHEMA = {"port": "u16", "vlan": "string(16)", "site": "string(16)"}
PORT_ROWS = '1\t100\t7\n2\t\tNew York\n3\t200\t"19""rack"\n'
PORT_RECORDS = ["1|100|7", "2||New York", '3|200|19"rack']
DEVICES = "src_device dst_device"


def format_links(*destinations, **fields):
    return format_lines(*({"src_device": "r1", "dst_device": name} | fields for name in destinations))


def format_lldp_table(prompt, neighbor):
    return f"{prompt}\nDevice ID  Local Intf\n{neighbor}  Eth1/1\nTotal entries displayed: 1\n"


LLDP_TABLE = format_lldp_table("r1# show lldp neighbors", "fw1")

# Contents, options, the columns to compare, and the expected records.
STORED_CASES = {
    "first_link_without_source": (",1\n2,3\n", ["--no-header"], DEVICES, ["2|3"]),
    "nan_device": (format_links("r2", float("nan"), "NaN", "[a]"), [], "dst_device", ["NaN", "[a]", "r2"]),
    "nested_state_up": (
        format_links("r2", link={"state": "up"}, audit={"status": "done", "enabled": False, "type": "a", "@type": "b"}),
        [],
        DEVICES,
        ["r1|r2"],
    ),
    "nested_unrelated_types": (
        format_links("r2", fec={"type": "off"}, interface={"type": 0}, meta={"type": "a", "Type": "b", "@type": "c"}),
        [],
        DEVICES,
        ["r1|r2"],
    ),
    "nested_port_features": (
        format_links("r2", poe={"port": {"enabled": False}, "status": "off"}, port={"fec": {"state": "disabled"}}),
        [],
        DEVICES,
        ["r1|r2"],
    ),
    "letters_as_signs": (
        "src_device,dst_device,up\n1,2,t\n1,3,f\n",
        ["--map=sign=up"],
        "dst_device sign",
        ["2|1", "3|-1"],
    ),
    "text_below_numbers": (PORT_ROWS, [PORT_SCHEMA, "--no-header"], "port vlan site", PORT_RECORDS),
    "inferred_text_below_numbers": (
        "1\t100\t7\n2\t\tNew York\n3\tx\ty\n",
        ["--no-header"],
        "column3",
        ["7", "New York", "y"],
    ),
    "links_with_tabs_and_spaces": ("1\t2\n3\t4\n5 6\n", [], DEVICES, ["1|2", "3|4", "5|6"]),
    "quoted_versions": (format_lines({"x": "15.1"}, {"x": "15.10"}), [], "x", ["15.1", "15.10"]),
    "quoted_plus_sign": (format_lines({"x": "33"}, {"x": "+33"}), [], "x", ["'+33", "33"]),
    "index_and_one_field": ("\thost\n0\tr1\n1\tr2\n", [{"host": "string(8)"}], "host", ["r1", "r2"]),
    "record_like_a_separator_line": ("sep=x,1\nb,2\n", ["--no-header"], "column1", ["b", "sep=x"]),
    "lldp_with_carriage_returns": (LLDP_TABLE.replace("\n", "\r"), [], DEVICES, ["r1|fw1"]),
    "unstored_period": (pa.Table.from_pandas(PERIODS), [{"size": "u64"}], "size", ["7"]),
    "abbreviated_lldp_command": (
        LLDP_TABLE + format_lldp_table(" r2(config)# sh lldp nei", "fw2"),
        [],
        DEVICES,
        ["r1|fw1", "r2|fw2"],
    ),
}

# Contents, options, and a part of the expected message.
REFUSED_CASES = {
    "index_and_unnamed_fields": (LINKS.to_csv(), [], "a header or a record"),
    "index_and_unnamed_fields_with_tabs": (LINKS.to_csv(sep="\t"), ["--schema=edge"], "a header or a record"),
    "object_as_device": (LINKS.set_axis(DEVICES.split(), axis=1).to_json(), [], "one JSON record per link"),
    "object_with_state_as_device": (format_links({"name": "r2", "status": "up"}), [], "one JSON record per link"),
    "nested_operational_state": (format_links("r2", interface={"operStatus": 2}), [], "--map sign=interface"),
    "array_as_device": (format_links(["r2", "r3"]), [], "one JSON record per link"),
    "nested_state_down": (format_links("r2", link={"state": "down"}), [], "--map sign=link.state"),
    "nested_type_down": (format_links("r2", notification={"type": "link_down"}), [], "--map sign=notification.type"),
    "nested_type_offline": (format_links("r2", notification={"type": "offline"}), [], "sign=notification.type"),
    "nested_kind_disconnected": (format_links("r2", data={"kind": "Disconnected"}), [], "--map sign=data.kind"),
    "nested_remote_port_disabled": (format_links("r2", remote={"port": {"enabled": False}}), [], "sign=remote.port"),
    "nested_link_below_feature": (format_links("r2", poe={"link": {"enabled": False}}), [], "sign=poe.link"),
    "nested_link_disabled": (format_links("r2", link={"enabled": False}), [], "--map sign=link.enabled"),
    "nested_wrapped_link_disabled": (format_links("r2", data={"link": {"enabled": False}}), [], "sign=data.link"),
    "period": (pa.Table.from_pandas(PERIODS), [{"hour": "timestamp"}], "to_timestamp"),
    "lldp_table_without_prompt": (LLDP_TABLE + format_lldp_table("", "fw2"), [], "no prompt"),
} | {
    f"state_{value}": (f"src_device,dst_device,is_active\n1,2,{value}\n", [], "--map sign=is_active")
    for value in ("f", "N", "0.0", "disconnect")
}


@pytest.mark.parametrize("name", STORED_CASES)
def test_values_keep_their_meaning(cluster, name):
    contents, options, columns, expected_records = STORED_CASES[name]
    dataset, _ = ingest_contents(cluster, contents, options)
    assert read_records(cluster, dataset, columns.split()) == expected_records


@pytest.mark.parametrize("name", REFUSED_CASES)
def test_values_that_would_lose_their_meaning_are_refused(cluster, name):
    contents, options, expected_message = REFUSED_CASES[name]
    assert expected_message in ingest_contents(cluster, contents, options, expected_status=2)[1]["error"]["message"]


def test_quoted_integers_are_inferred_as_integers(cluster):
    _, document = ingest_contents(cluster, json.dumps([{"x": str(2**63)}]), ["--dry-run"])
    assert document["schema"]["columns"] == [{"name": "x", "type": "u64"}]


def test_a_period_in_a_data_frame_is_refused(cluster):
    with pytest.raises(TercetError, match="to_timestamp"):
        Client(cluster.cluster_directory, TERCET_PROGRAM).ingest_table("periods", PERIODS)


def test_output_rows_are_not_multiplied_by_their_sampling_rate_again(cluster):
    schema = {"time_received_ns": "timestamp", "src_addr": "ip", "bytes": "u64", "sampling_rate": "u32"}
    flow = {"time_received_ns": 1767571200 * 10**9, "src_addr": "10.0.0.1", "bytes": 15, "sampling_rate": 1000}
    dataset, _ = ingest_contents(cluster, format_lines(flow), [schema])
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    (report,) = cluster.run_json("sort", dataset, "--key", "bytes")["jobs"]
    client.ingest_table(dataset, pa.Table.from_batches(client.read_output(report["job_id"])), retract=True)
    assert read_records(cluster, dataset, ["bytes", "sign"]) == ["15000|-1", "15000|1"]
    signed_flows = pa.Table.from_pylist([flow | {"bytes": 16}]).append_column("sign", pa.array([1], pa.int8()))
    with pytest.raises(TercetError, match="--apply-sampling-rate"):
        client.ingest_table(dataset, signed_flows)
    client.ingest_table(dataset, signed_flows, apply_sampling_rate=True)
    assert read_records(cluster, dataset, ["bytes"])[-1] == "16000"


def test_a_padded_prefix_table_has_quoted_labels(cluster, tmp_path):
    dataset, _ = ingest_contents(cluster, "addr\n10.0.0.1\n10.1.0.1\n10.2.0.1\n", [])
    path = tmp_path / "customers.csv"
    path.write_text('prefix, label\n10.0.0.0/16, "Acme" \n10.1.0.0/16, Acme\n10.2.0.0/16, "Acme, Inc"\n')
    job = {"name": "usage", "kind": "totals", "dataset": dataset, "where": "customer(addr) = 'Acme'"}
    report = cluster.run_json("run", cluster.write_json({"tables": {"customer": {"file": str(path)}}, "jobs": [job]}))
    assert report["jobs"][0]["result"]["rows"][0]["count"] == 2
