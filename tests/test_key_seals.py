"""An etcd member that starts alone detects a record that damage hid in its database."""

import mmap
import re
import shutil
import struct

import pytest
from support.cluster import Cluster, wait_until
from support.etcd import EtcdHistory, encode_text
from support.storage import assert_dataset_equals, generate_rows, ingest_rows
from test_member_convergence import FIRST, THIRD, stop_coordinators
from test_metadata import kill_members
from test_restore_missing_records import LEAF_PAGE_FLAG, compact_history, wait_until_damage_is_reported

TABLE = generate_rows(100, 0)
# A record is a revision of 17 bytes, a "t" for a deletion, and a protobuf message that starts with the key.
RECORD_PATTERNS = {
    "put": rb".{17}\n.value/[ -~]*kept",
    "compacted_put": rb".{17}\n.value/[ -~]*kept",
    "deletion": rb".{17}t\n.value/[ -~]*deleted",
    "transaction": rb".{17}\n.(value/[ -~]*kept|epoch/lane/)",
}


def hide_records(data_directory, pattern):
    """Remove the records that match `pattern` from the element list of each leaf page."""
    path = data_directory / "etcd/member/snap/db"
    content = bytearray(path.read_bytes())
    expression = re.compile(pattern, re.DOTALL)
    for offset in range(0, len(content), mmap.PAGESIZE):
        page_id, flags, count = struct.unpack_from("<QHH", content, offset)
        if page_id != offset // mmap.PAGESIZE or flags != LEAF_PAGE_FLAG:
            continue
        shift = 0
        for element_offset in range(offset + 16, offset + 16 + 16 * count, 16):
            element_flags, key_offset, *sizes = struct.unpack_from("<4I", content, element_offset)
            if expression.match(content, element_offset + key_offset):
                shift += 16
            else:
                struct.pack_into("<4I", content, element_offset - shift, element_flags, key_offset + shift, *sizes)
        struct.pack_into("<H", content, offset + 10, count - shift // 16)
    assert content != path.read_bytes()
    path.write_bytes(content)


def read_result(cluster):
    return cluster.run_json("batch", "show", "kept")["jobs"][0]["result"]


def store_batches(cluster, is_compacted):
    """Run the batches "kept" and "deleted", delete the second, and stop the coordinators. Return the first's result."""
    ingest_rows(cluster, "t", TABLE)
    for run_id in ("kept", "deleted"):
        cluster.run_command("totals", "t", "--run-id", run_id)
    cluster.run_command("batch", "delete", "deleted")
    result = read_result(cluster)
    if is_compacted:
        history = EtcdHistory(cluster)
        revision = history.call_until_answered(FIRST, "maintenance/status", {})["header"]["revision"]
        stop_coordinators(cluster)
        cluster.set_failpoint("metadata.maintain_often", "enable")
        cluster.run_command("cluster", "up")
        request = {"key": encode_text("leader"), "revision": revision, "serializable": True}
        wait_until(lambda: not history.call_member(FIRST, "kv/range", request, 60), "the leader compacts the history")
        cluster.clear_failpoints()
    stop_coordinators(cluster)
    return result


def stop_members(cluster):
    """Stop the cluster with equal logs, so that FIRST starts first, and with every write in the databases."""
    history = EtcdHistory(cluster)
    member_ids = cluster.list_process_ids("metadata")
    for member_id in member_ids:
        history.check_member(member_id)
        history.call_until_answered(member_id, "maintenance/hash", {})
    kill_members(cluster, member_ids)
    cluster.stop_cluster()


@pytest.fixture
def backup(tmp_path):
    cluster = Cluster(tmp_path / "backup")
    yield cluster
    cluster.close_cluster()


def copy_two_databases(cluster, backup):
    shutil.rmtree(cluster.get_data_directory(THIRD) / "etcd")
    shutil.copytree(cluster.cluster_directory, backup.cluster_directory)


@pytest.mark.parametrize("case", RECORD_PATTERNS)
def test_a_single_member_that_lacks_a_record_waits_for_a_recovery(start_cluster, case):
    cluster = start_cluster(coordinator_count=1)
    store_batches(cluster, case == "compacted_put")
    stop_members(cluster)
    hide_records(cluster.get_data_directory(FIRST), RECORD_PATTERNS[case])
    cluster.run_command("cluster", "up", expected_status=1)
    wait_until_damage_is_reported(cluster)
    assert cluster.run_json("cluster", "recover")["is_metadata_replaced"]
    assert_dataset_equals(cluster, "t", [TABLE])


@pytest.mark.parametrize("case", ["put", "compacted_put"])
def test_a_restore_from_two_databases_keeps_a_result_that_one_lacks(start_cluster, backup, case):
    cluster = start_cluster(coordinator_count=3)
    expected_result = store_batches(cluster, case == "compacted_put")
    stop_members(cluster)
    hide_records(cluster.get_data_directory(FIRST), RECORD_PATTERNS[case])
    copy_two_databases(cluster, backup)
    backup.run_command("cluster", "up")
    assert read_result(backup) == expected_result


def test_a_restore_from_two_databases_without_key_seals_must_be_forced(start_cluster, backup):
    cluster = start_cluster(coordinator_count=3)
    expected_result = store_batches(cluster, is_compacted=False)
    compact_history(EtcdHistory(cluster), FIRST)  # Without a sealed key count, as in version 0.3.1.
    stop_members(cluster)
    copy_two_databases(cluster, backup)
    assert re.search("no key seals.*recover --force", backup.run_command("cluster", "up", expected_status=1).stderr)
    assert not backup.run_json("cluster", "recover", "--force")["is_metadata_replaced"]
    backup.run_command("cluster", "wait")
    assert read_result(backup) == expected_result
    assert_dataset_equals(backup, "t", [TABLE])
