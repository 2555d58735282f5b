"""A worker's reserved space occupies disk blocks on file systems that compress data or ignore fallocate, as ZFS."""

import os
import zlib

from support.cluster import wait_until


def test_reserved_space_is_neither_sparse_nor_compressible(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.stop_cluster()
    paths = [cluster.get_data_directory(f"worker-{index}") / "reserved_space" for index in range(2)]
    size = paths[1].stat().st_size
    assert size > 0
    for sparse_size in (0, size):  # The result of fallocate on ZFS.
        os.truncate(paths[1], sparse_size)
    cluster.run_command("cluster", "up")
    for path in paths:
        assert len(zlib.compress(path.read_bytes())) >= size
    wait_until(lambda: all(path.stat().st_blocks * 512 >= size for path in paths), "the blocks are allocated")
