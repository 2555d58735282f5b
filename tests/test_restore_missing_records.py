"""A backup starts at another path although the database of its most recent etcd log lacks a record."""

import mmap
import re
import shutil
import signal
import struct

import pytest
from support.cluster import Cluster, wait_until
from support.etcd import MEMBER_IDS, EtcdHistory
from test_member_convergence import FIRST, THIRD, check_three_voters, stop_coordinators, store_data
from test_metadata import kill_members

LEAF_PAGE_FLAG = 2


def hide_last_records(data_directory, key_prefix):
    """Decrement the element count of each leaf page whose last record has `key_prefix`."""
    path = data_directory / "etcd/member/snap/db"
    content = bytearray(path.read_bytes())
    for offset in range(0, len(content), mmap.PAGESIZE):
        page_id, flags, count = struct.unpack_from("<QHH", content, offset)
        if page_id == offset // mmap.PAGESIZE and flags == LEAF_PAGE_FLAG and count > 1:
            element_offset = offset + 16 * count
            _, key_offset, key_size = struct.unpack_from("<III", content, element_offset)
            if content.startswith(key_prefix, element_offset + key_offset + key_size + 2):
                struct.pack_into("<H", content, offset + 10, count - 1)
    if content == path.read_bytes():
        pytest.fail(f"no leaf page ends with {key_prefix=}")
    path.write_bytes(content)


def compact_history(history, member_id):
    revision = history.call_until_answered(member_id, "maintenance/status", {})["header"]["revision"]
    assert history.call_member(member_id, "kv/compaction", {"revision": revision, "physical": True}, timeout_seconds=60)


def wait_until_damage_is_reported(cluster):
    def is_damage_reported():
        member = cluster.get_process(FIRST)
        assert member["state"] != "up"
        return re.search("database is damaged.*tercet cluster recover", member["detail"] or "")

    wait_until(is_damage_reported, f"{FIRST} reports the damage")


@pytest.mark.parametrize("case", ["last_revision", "compacted", "two_databases"])
def test_a_backup_keeps_a_key_that_its_first_member_lacks(start_cluster, tmp_path, case):
    cluster = start_cluster(coordinator_count=3)
    history = EtcdHistory(cluster)
    history.acknowledged_keys, table = store_data(cluster)
    stop_coordinators(cluster)
    # After a snapshot, a joining member receives the database instead of the log.
    history.write_keys(FIRST, 600)
    if case == "compacted":
        compact_history(history, FIRST)
    for member_id in MEMBER_IDS:
        history.check_member(member_id)
        history.call_until_answered(member_id, "maintenance/hash", {})  # Commits the database's open transaction.
    kill_members(cluster, MEMBER_IDS)
    cluster.stop_cluster()
    key_prefix = f"test/{len(history.acknowledged_keys) - 1}" if case == "last_revision" else "test/"
    hide_last_records(cluster.get_data_directory(FIRST), key_prefix.encode())
    if case == "two_databases":
        shutil.rmtree(cluster.get_data_directory(THIRD) / "etcd")
    backup = Cluster(tmp_path / "backup")
    shutil.copytree(cluster.cluster_directory, backup.cluster_directory)
    try:
        backup.run_command("cluster", "up")
        check_three_voters(backup, history.acknowledged_keys, table)
    finally:
        backup.close_cluster()


@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_restore_discards_no_intact_database(start_cluster, tmp_path, is_compacted):
    cluster = start_cluster(coordinator_count=3)
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "stop", THIRD)
    history = EtcdHistory(cluster)
    history.write_keys(FIRST)
    stop_coordinators(cluster)
    if is_compacted:
        history.write_keys(FIRST)
        compact_history(history, FIRST)
    cluster.stop_cluster()
    backup = Cluster(tmp_path / "backup")
    shutil.copytree(cluster.cluster_directory, backup.cluster_directory)
    try:
        backup.set_failpoint("separation.before_finish", "once crash")
        backup.run_command("cluster", "up", expected_status=-signal.SIGKILL)
        paths = backup.cluster_directory.glob("data/*/relocated")
        assert sorted(path.parent.name for path in paths) == MEMBER_IDS
    finally:
        backup.close_cluster()
