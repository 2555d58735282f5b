"""A wrong wall clock for one process. The host's clock is unchanged."""

import re
import struct
import subprocess
from pathlib import Path
from unittest import mock

import pytest

from support.cluster import TERCET_PROGRAM, is_sanitized_build


def restart_with_adjustable_clock(cluster, process_id):
    """Return a function that sets the offset of the process's wall clock, in seconds."""
    if is_sanitized_build():
        pytest.skip("a sanitizer's runtime must be the first library")
    compiler = re.search(r"CMAKE_CXX_COMPILER:\w+=(.+)", (TERCET_PROGRAM.parents[1] / "CMakeCache.txt").read_text())[1]
    library_path, offset_path = cluster.create_path(".so"), cluster.create_path()
    source_path = Path(__file__).with_name("clock_offset.cpp")
    subprocess.run([compiler, "-shared", "-fPIC", "-static-libstdc++", "-o", library_path, source_path], check=True)
    offset_path.write_bytes(bytes(8))
    cluster.kill_process(process_id)
    with mock.patch.dict(cluster.environment, LD_PRELOAD=str(library_path), CLOCK_OFFSET_PATH=str(offset_path)):
        cluster.start_process(process_id)

    def set_offset(offset_seconds):
        with offset_path.open("r+b") as file:
            file.write(struct.pack("q", offset_seconds))

    return set_offset
