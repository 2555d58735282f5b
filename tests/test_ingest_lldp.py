"""Each device of an LLDP table is stored under one whole name, or the table is refused."""

import random

import pytest
from support.dry_run import read_error, read_rows

LEGEND = "Capability codes:\n  (R) Router, (B) Bridge, (S) Station, (O) Other\n"
OTHER_VENDOR_TABLE = (
    "eos1#show lldp neighbors\nPort   Neighbor Device ID   Neighbor Port ID   TTL\nEt1    sw1   Et2   120\n"
)


def format_table(prompt, names, is_ios=False, command="show lldp neighbors"):
    """NX-OS puts a name of more than 20 characters on its own line, and IOS truncates it."""
    width = 20 if is_ios else 21
    lines = [f"{'Device ID':<{width}}Local Intf      Hold-time  Capability  Port ID"]
    for index, name in enumerate(names):
        start = f"{name[:20]:<{width}}" if is_ios or len(name) <= 20 else f"{name}\n{'':<{width}}"
        lines.append(f"{start}Eth1/{index:<11}120        B           NIC {index}")
    return f"{prompt}{command}\n{LEGEND}" + "\n".join(lines) + f"\n\nTotal entries displayed: {len(names)}\n"


@pytest.mark.parametrize("is_ios", [False, True])
def test_random_names_are_stored_whole(is_ios):
    generator = random.Random(1)
    words = ["Rack", "Server", "11", "120", "Eth1/1", "#4", "ap#2", "leaf-a", "x"]
    for _ in range(30):
        names = [" ".join(generator.choices(words, k=generator.randint(1, 7))) for _ in range(10)]
        text = format_table("sw1# ", names, is_ios).replace("\n", generator.choice(["\n", "\r\n", "\r", "  \n"]))
        expected = [f"sw1,{name[:20].strip() if is_ios else name}" for name in names]
        assert read_rows(text, *(["--device-names=exact"] if is_ios else [])) == expected


@pytest.mark.parametrize("prompt", ["sw1# ", "sw1#", "sw1>", "sw1(config-if)#do ", "RP/0/RP0/CPU0:sw1#"])
def test_a_terminal_log_is_recognized(prompt):
    for command in ["sh lldp neighbors", "sho  lldp nei", "SHOW LLDP NEIGHBORS | no-more"]:
        for banner in ["", f"Authorized use only\n{prompt}terminal length 0\n"]:
            assert read_rows(banner + format_table(prompt, ["fw1"], command=command) + prompt) == ["sw1,fw1"]


@pytest.mark.parametrize(
    "command",
    [
        "show clock ; show lldp neighbors\n08:00:00.000 UTC Mon Jan 05 2026",
        'terminal length 0;show version | include "NXOS" ; sh lldp nei',
        "show clock ; show lldp neighbors\n`show clock`\n08:00:00.000 UTC Mon Jan 05 2026\n`show lldp neighbors`",
        "do-exec show lldp neighbors",
        "show lldp neighbors\nshow lldp neighbors",
        "sh lldp nei\n\n show lldp neighbors",
        "show clock ; show lldp neighbors\nshow clock ; show lldp neighbors",
    ],
)
def test_a_chained_or_echoed_command_keeps_its_device(command):
    text = format_table("sw1# ", ["sw2"], command=command) + format_table("sw3(config)#", ["sw4"], command=command)
    assert read_rows(text) == ["sw1,sw2", "sw3,sw4"]


@pytest.mark.parametrize(
    "command",
    [
        'echo "show clock ; show lldp neighbors" | ssh sw1',
        "sudo ssh sw1 'show clock ; show lldp neighbors'",
        "sudo ssh sw1 show clock \\; show lldp neighbors",
        "switchto vdc sw1 ; show lldp neighbors",
        "show lldp neighbors\n% LLDP is not enabled\n$ ssh sw1\nshow lldp neighbors",
    ],
)
def test_a_chained_or_repeated_command_of_another_device_is_refused(command):
    assert "no prompt that names its device" in read_error(format_table("jump# ", ["sw2"], command=command))


def test_a_switch_without_neighbors_and_a_neighbor_without_a_name_add_no_link():
    text = "sw2# show lldp neighbors\nERROR: No neighbour information\n" + format_table("sw1# ", ["", "fw1"])
    assert read_rows(text) == ["sw1,fw1"]


def test_another_layout_is_refused_wherever_it_is():
    table = format_table("sw1# ", ["fw1"])
    for text in [OTHER_VENDOR_TABLE, OTHER_VENDOR_TABLE + table, table + OTHER_VENDOR_TABLE]:
        assert "the LLDP output of eos1 has no table with Cisco's columns" in read_error(text)
    assert "not an entry" in read_error(table.replace("fw1", "Chassis id: 1\nPort id: 2\nfw1"))


def test_a_name_that_displaces_the_next_column_is_refused():
    text = format_table("sw1# ", ["fw1"]).replace("fw1".ljust(21), "firewall-1.example.org.")
    assert "put two spaces after" in read_error(text)
    assert read_rows(text.replace("org.", "org  ")) == ["sw1,firewall-1.example.org"]


def test_delimited_text_that_mentions_the_command_is_not_a_log():
    assert read_rows("# show lldp neighbors\nsrc_device,dst_device\nr1,r2\n") == ["r1,r2"]
    table = format_table("sw1# ", ["fw1"])
    assert read_rows(f'id,output\n1,"{table}"\n') == [f"1,{table}"]


@pytest.mark.parametrize("file_count", [1, 2])
def test_a_name_with_and_without_its_domain_needs_an_option(tmp_path, file_count):
    others = ["10.0.0.1", "10.0.0.12", "00a1.b2c3.d4e5", "Phone v1.2"]
    tables = [format_table("sw1# ", ["sw2.example.org"]), format_table("sw2# ", others)]
    for index, text in enumerate(tables if file_count == 2 else ["".join(tables)]):
        (tmp_path / f"{index}.txt").write_text(text)
    message = read_error(tmp_path)
    for choice, name in [("short", "sw2"), ("exact", "sw2.example.org")]:
        assert f"--device-names {choice}" in message
        assert read_rows(tmp_path, "--device-names", choice, "--threads=1") == [
            f"sw1,{name}",
            *(f"sw2,{other.lower() if choice == 'short' else other}" for other in others),
        ]


def test_hosts_of_two_domains_are_not_joined():
    text = format_table("core# ", ["sw.paris.example", "sw.lyon.example"])
    assert read_rows(text) == ["core,sw.paris.example", "core,sw.lyon.example"]
    assert "would join" in read_error(text + format_table("sw# ", ["ap"]), "--device-names=short")
    assert read_rows(text + format_table("sw.lyon.example# ", ["ap"]))[-1] == "sw.lyon.example,ap"


def test_a_truncated_name_is_refused_if_another_name_can_be_the_same_device():
    name = "distribution-switch-01"
    table = format_table("sw1#", [name], is_ios=True)
    assert read_rows(table) == [f"sw1,{name[:20]}"]
    own_table = format_table(f"{name}#", ["ap"], is_ios=True)
    for text in [table + own_table, own_table + table, table + table.replace("sw1", "sw2")]:
        assert "may be truncated" in read_error(text)
        assert f"sw1,{name[:20]}" in read_rows(text, "--device-names=exact")
    assert read_rows(table.replace(name[:20], f"{name}\n{'':20}") + own_table) == [f"sw1,{name}", f"{name},ap"]


def test_a_truncated_domain_is_removed():
    text = format_table("sw1#", ["sw2.campus.example.org"], is_ios=True) + format_table("sw2#", ["ap"], is_ios=True)
    assert "--device-names short" in read_error(text)
    assert read_rows(text, "--device-names=short") == ["sw1,sw2", "sw2,ap"]


@pytest.mark.parametrize("output", ["--More--        ", "\x1b[7m--More--\x1b[m\r\x1b[K", " --More-- " + "\b" * 10])
def test_terminal_output_does_not_become_part_of_a_name(output):
    text = format_table("sw1# ", ["sw2", "sw3"])
    assert "terminal length 0" in read_error(text.replace("sw3", output + "sw3"))
    assert "terminal length 0" in read_error("\x1b[?1034h" + text)
    assert read_rows(text) == ["sw1,sw2", "sw1,sw3"]


def test_names_that_differ_in_case_need_an_option():
    text = format_table("sw1# ", ["SW2"]) + format_table("sw2# ", ["ap"])
    assert "--device-names short" in read_error(text)
    assert read_rows(text, "--device-names=short") == ["sw1,sw2", "sw2,ap"]
    assert read_rows(text, "--device-names=exact") == ["sw1,SW2", "sw2,ap"]


def format_details(command, entry_count):
    entry = "-----\nLocal Intf: Gi1/0/1\nChassis id: 0000.5e00.5301\nSystem Name: sw2\n\n"
    return f"sw1#{command}\n{entry * entry_count}Total entries displayed: {entry_count}\n"


@pytest.mark.parametrize("command", ["show lldp neighbors detail", "sh lldp nei Gi1/0/1 det"])
def test_details_may_only_repeat_a_table(command):
    table, details = format_table("sw1#", ["sw2", "sw3"]), format_details(command, 2)
    for content in (table + details, details + table):
        assert read_rows(content + "sw1#exit\n") == ["sw1,sw2", "sw1,sw3"]
    for content in (details, format_table("sw4#", ["sw2", "sw3"]) + details, table + format_details(command, 3)):
        assert "add the output of `show lldp neighbors` on sw1" in read_error(content)
    assert "has no table" in read_error(table + details.partition("Total")[0])
