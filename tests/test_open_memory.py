"""Open bugs in which a valid request exhausts a server's memory or time."""

import pytest
from support.cluster import is_sanitized_build, read_process_state, wait_until
from support.commands import (
    write_text,
)
from support.open_bugs import mark_open_bug, raise_as_bug
from test_small_leader import count_leader_starts

pytestmark = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")


@mark_open_bug("no check covers the catalog's memory")
def test_ingests_into_a_wide_dataset_end_no_capped_leader(start_cluster):
    cluster = start_cluster(options=["--coordinator-memory", "32MiB"])
    names = [f"counter_{index}" for index in range(400)]
    pid = cluster.get_pid("coordinator-0")

    def has_leader_failed():
        return read_process_state(pid) is None or count_leader_starts(cluster) > 1

    for index in range(200):
        path = write_text(cluster, f"time,{','.join(names)}\n2026-01-01T00:00:00Z{f',{index}' * len(names)}\n")
        process = cluster.start_command("ingest", "counters", path)
        wait_until(lambda process=process: process.poll() is not None or has_leader_failed(), "the ingest ends")
        with raise_as_bug():
            assert not has_leader_failed(), f"after {index} ingests"
        if cluster.finish_command(process, expected_status=None).returncode != 0:
            break
    cluster.run_command("dataset", "drop", "counters")
