"""A cold start does not depend on the length of etcd's log, which grows by about 26 records per idle second."""

import struct

from support.etcd import MEMBER_IDS
from support.storage import assert_dataset_equals, generate_rows, ingest_rows


def append_checksum_records(path, record_count):
    """Append records that repeat the running checksum of a write-ahead log file, and so change nothing."""
    content = path.read_bytes()
    end_offset = 0
    while header := struct.unpack_from("<Q", content, end_offset)[0]:
        record_offset = end_offset + 8
        end_offset = record_offset + header % 2**56 + (header >> 56 & 7)
    # A record starts with two bytes for its type, one tag byte, and the checksum as a varint.
    varint_end = next(offset for offset in range(record_offset + 3, end_offset) if content[offset] < 0x80) + 1
    record = b"\x08\x04" + content[record_offset + 2 : varint_end]
    padding_size = -len(record) % 8
    header = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
    with path.open("r+b") as file:
        file.seek(end_offset)
        file.write((struct.pack("<Q", header) + record + bytes(padding_size)) * record_count)


def test_three_members_start_with_long_logs(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    table = generate_rows(1_000, 0)
    ingest_rows(cluster, "t", table)
    cluster.get_status()
    cluster.pause_processes(MEMBER_IDS)  # A kill during a write could tear the last record.
    for member_id in MEMBER_IDS:
        cluster.kill_process(member_id)
    cluster.stop_cluster()
    for member_id in MEMBER_IDS:
        (path,) = cluster.get_data_directory(member_id).glob("etcd/member/wal/*.wal")
        append_checksum_records(path, 2_000_000)
    cluster.run_command("cluster", "up")
    assert_dataset_equals(cluster, "t", [table])
