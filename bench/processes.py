"""CPU affinity, and the resource use of running processes from /proc."""

import multiprocessing
import os
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

AVAILABLE_CORES = frozenset(os.sched_getaffinity(0))  # Before a benchmark pins itself.


@contextmanager
def use_cores(cores: Iterable[int]) -> Iterator[None]:
    """Pin the calling thread to `cores`. The threads and processes that it starts inherit them."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def create_process_pool(process_count: int) -> Executor:
    """The processes fork from a server that has imported the oracle, so they start in milliseconds."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["bench.oracle"])
    return ProcessPoolExecutor(process_count, context, os.sched_setaffinity, (0, os.sched_getaffinity(0)))


def read_cpu_seconds(process_ids: Iterable[int]) -> float:
    """Processes that have exited count as 0."""
    tick_count = 0
    for pid in process_ids:
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def read_core_seconds(column_indexes: list[int]) -> float:
    """Sum these columns of /proc/stat over this process's cores."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[index]) for row in rows if row[0] in names for index in column_indexes) / os.sysconf(
        "SC_CLK_TCK"
    )


def read_steal_seconds() -> float:
    """Return the time that this process's cores have waited for a hypervisor."""
    return read_core_seconds([8])


def read_idle_seconds() -> float:
    """Return the time that this process's cores have been idle, also while waiting for a disk."""
    return read_core_seconds([4, 5])


def read_peak_memory_bytes(pid: int) -> int:
    """Return VmHWM, or 0 if the process has exited."""
    try:
        fields = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return int(fields[0]) * 1024 if fields else 0
