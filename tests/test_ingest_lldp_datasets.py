"""The names of an LLDP table are compared with those that its dataset has."""

import itertools

import pytest
from support.failpoint_gate import FailpointGate
from test_ingest_lldp import format_table
from test_ingest_misreads import ingest_contents, read_records, write_files

COLUMNS = ["src_device", "dst_device"]
LONG_NAME = "distribution-switch-01"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def ingest_log(cluster, dataset, text, *options, expected_status=0):
    return cluster.run_json("ingest", dataset, write_files(cluster, text), *options, expected_status=expected_status)


def read_refusal(cluster, dataset, text, *options):
    return ingest_log(cluster, dataset, text, *options, expected_status=2)["error"]["message"]


@pytest.mark.parametrize("name", ["sw2.example.org", "SW2"])
def test_another_spelling_of_a_stored_short_name_needs_an_option(cluster, name):
    dataset, _ = ingest_contents(cluster, format_table("sw2# ", ["ap"]), [])
    text = format_table("sw1# ", [name])
    assert "pass --device-names short" in read_refusal(cluster, dataset, text)
    ingest_log(cluster, dataset, text, "--device-names=short")
    ingest_log(cluster, dataset, text, "--device-names=exact")
    assert read_records(cluster, dataset, COLUMNS) == sorted(["sw1|sw2", f"sw1|{name}", "sw2|ap"])


def test_a_stored_name_with_a_domain_must_be_ingested_again(cluster):
    logs = [format_table("sw1# ", ["sw2.example.org"]), format_table("sw2# ", ["ap"])]
    dataset, receipt = ingest_contents(cluster, logs[0], [])
    for options in [[], ["--device-names=short"]]:
        assert "undo the earlier ingests" in read_refusal(cluster, dataset, logs[1], *options)
    cluster.run_command("dataset", "undo", dataset, receipt["batch_id"])
    for text in logs:
        ingest_log(cluster, dataset, text, "--device-names=short")
    assert read_records(cluster, dataset, COLUMNS) == ["sw1|sw2", "sw2|ap"]


def test_a_truncated_name_is_compared_in_either_order(cluster):
    logs = [format_table("sw1#", [LONG_NAME], is_ios=True), format_table(f"{LONG_NAME}#", ["ap"])]
    for first_log, second_log in [logs, logs[::-1]]:
        dataset, _ = ingest_contents(cluster, first_log, [])
        assert "write the full name" in read_refusal(cluster, dataset, second_log)
    ingest_log(cluster, dataset, format_table("sw1#", [LONG_NAME]))
    assert read_records(cluster, dataset, COLUMNS) == [f"{LONG_NAME}|ap", f"sw1|{LONG_NAME}"]


def test_consistent_names_need_no_option(cluster):
    dataset, _ = ingest_contents(cluster, format_table("sw1# ", ["sw2", "fw.paris"]), [])
    ingest_log(cluster, dataset, format_table("sw2# ", ["sw10", "fw.lyon"]))
    assert read_records(cluster, dataset, COLUMNS) == ["sw1|fw.paris", "sw1|sw2", "sw2|fw.lyon", "sw2|sw10"]
    ingest_log(cluster, dataset, format_table("sw2# ", ["sw10", "fw.lyon"]), "--skip-stored")
    ingest_log(cluster, dataset, format_table("sw1# ", ["sw2", "fw.paris"]), "--retract")
    assert len(read_records(cluster, dataset, COLUMNS)) == 6


def test_all_names_of_a_large_dataset_are_compared(cluster):
    dataset, _ = ingest_contents(cluster, format_table("sw1# ", [f"it's-{index}" for index in range(20_001)]), [])
    for name in ("it's-0", "it's-2", "it's-9999"):
        assert "--device-names short" in read_refusal(cluster, dataset, format_table("sw2# ", [f"{name}.org"]))


def test_concurrent_ingests_see_each_others_names(start_cluster):
    cluster = start_cluster(2)
    for index, (options, is_new, name) in enumerate(
        itertools.product([[], ["--batch-id=a"], ["--skip-stored"]], [True, False], ["sw2", "sw2.example.org"])
    ):
        dataset, expected_links = f"links{index}", ["sw2|ap"]
        if not is_new:
            ingest_log(cluster, dataset, format_table("sw3# ", ["fw"]))
            expected_links.append("sw3|fw")
        gate = FailpointGate(cluster, "ingest.before_commit")
        process = cluster.start_command(
            "ingest", dataset, write_files(cluster, format_table("sw1# ", [name])), *options
        )
        gate.wait_for_thread()
        ingest_log(cluster, dataset, format_table("sw2# ", ["ap"]))
        gate.release_thread()
        if name == "sw2":
            cluster.finish_command(process)
            expected_links.append("sw1|sw2")
        else:
            assert "pass --device-names short" in cluster.finish_command(process, 2).stderr
        assert read_records(cluster, dataset, COLUMNS) == sorted(expected_links)
