"""A day of files from 500 routers fits the ingest client's memory."""

import os

import pytest
from support.cluster import is_sanitized_build
from support.open_bugs import mark_open_bug, raise_as_bug
from test_ingest import measure_ingest

HEADER = "start_time,duration_ms,src_addr,dst_addr,src_port,dst_port,protocol,tcp_flags,packets,bytes,exporter_id\n"


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer adds memory")
@mark_open_bug("with 16 threads, the peak is 500 to 550 MiB, by the length of the paths", is_strict=False)
def test_the_commit_of_144000_files_stays_under_512_mib(start_cluster, tmp_path):
    cluster = start_cluster()
    for router in range(500):
        path = tmp_path / f"spool/router-{router:04}/flows-20260105-0000.csv"
        path.parent.mkdir(parents=True)
        path.write_text(HEADER + f"2026-01-05T00:00:00Z,1,10.0.0.1,10.0.0.2,1,2,6,0,1,40,{router}\n")
        for interval in range(1, 288):
            os.link(path, path.with_name(f"flows-20260105-{interval:04}.csv"))
    receipt, peak_bytes = measure_ingest(cluster, "flows", tmp_path / "spool", "--batch-id", "day")
    assert receipt["record_count"] == 500 * 288
    with raise_as_bug():
        assert peak_bytes < 512 << 20
