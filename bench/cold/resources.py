"""A host's use of its resources, as the kernel counts it, and the process that holds its spare memory."""

import mmap
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from bench.processes import read_cpu_seconds

Counters = dict[str, float]
SECTOR_BYTES = 512
SAMPLE_INTERVAL_SECONDS = 2


def read_counters(directory: Path, pids: dict[str, list[int]]) -> Counters:
    """Count the disk of `directory`, all CPUs, all IP traffic, and the CPU time of each role in `pids`."""
    device = directory.stat().st_dev
    disk = list(map(int, Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()))
    cpu = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in Path("/proc/stat").read_text().split()[1:9]]
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines() if "IpExt" in line)
    return {
        "seconds": time.monotonic(),
        "user_seconds": cpu[0] + cpu[1],
        "system_seconds": cpu[2] + cpu[5] + cpu[6],
        "steal_seconds": cpu[7],
        "read_bytes": disk[2] * SECTOR_BYTES,
        "written_bytes": disk[6] * SECTOR_BYTES,
        "read_count": disk[0],
        "write_count": disk[4],
        "sent_bytes": int(values[names.index("OutOctets")]),
    } | {f"{role}_seconds": read_cpu_seconds(role_pids) for role, role_pids in pids.items()}


@contextmanager
def record_counters(directory: Path, pids: dict[str, list[int]]) -> Iterator[list[Counters]]:
    """Yield a list that receives the counters' growth since the start, periodically and at the end."""
    start = read_counters(directory, pids)
    samples: list[Counters] = []
    stop_event = threading.Event()

    def take_samples() -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = stop_event.wait(SAMPLE_INTERVAL_SECONDS)
            growth = {name: value - start[name] for name, value in read_counters(directory, pids).items()}
            samples.append(growth | {"page_cache_bytes": read_size_field(Path("/proc/meminfo"), "Cached")})

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop_event.set()
        thread.join()


def read_size_field(path: Path, name: str) -> int:
    return int(path.read_text().partition(f"{name}:")[2].split()[0]) * 1024


def evict_file(path: Path) -> None:
    with suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def evict_files(directory: Path) -> None:
    os.sync()
    for path in directory.rglob("*"):
        evict_file(path)


@contextmanager
def hold_spare_memory(free_bytes: int, pids: list[int]) -> Iterator[None]:
    """Leave `free_bytes` for the page cache and the heaps of `pids` together. The host must have no swap."""
    heap_bytes = sum(read_size_field(Path(f"/proc/{pid}/status"), "RssAnon") for pid in pids)
    size = read_size_field(Path("/proc/meminfo"), "MemAvailable") + heap_bytes - free_bytes
    with mmap.mmap(-1, max(size, mmap.PAGESIZE), flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
        yield
