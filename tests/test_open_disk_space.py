"""Open bugs on full disks."""

import numpy as np
from support.commands import FIRST_DAY_MS, try_command
from support.data import build_table
from support.disks import limit_free_space, mount_small_disks
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import DAY_MS


@mark_open_bug("a folding is one stored sort, sized for all expired events")
def test_the_expiry_of_a_link_log_works_on_full_disks(start_cluster):
    cluster = start_cluster()
    mount_small_disks(cluster, cluster.list_process_ids("worker"), "32m")
    names = ("src_device", "dst_device")
    schema = {"time": "timestamp"} | dict.fromkeys(names, "u64")
    random = np.random.default_rng(1)
    devices = {name: random.integers(0, 2**60, 200_000) for name in names}
    for day, sign in [(0, 1), (1, -1), (2, 1), (3, -1), (4, 1)]:
        table = build_table(schema, {"time": np.full(200_000, FIRST_DAY_MS + day * DAY_MS)} | devices, sign)
        cluster.ingest_table("t", table, schema, "--batch-id", f"day-{day}")
    cluster.wait_until_healthy()
    limit_free_space(cluster, 600 << 10)
    result = try_command(cluster, "dataset", "expire", "t", "--before", FIRST_DAY_MS + 4 * DAY_MS)
    with raise_as_bug():
        assert result.returncode == 0, result.stderr
