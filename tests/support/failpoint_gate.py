"""Fixes the order of a server's threads in a test."""

import contextlib
import os

from support.cluster import wait_until


class FailpointGate:
    """Blocks the first thread that reaches a failpoint: its file is a FIFO, which the thread reads until released."""

    def __init__(self, cluster, name):
        self.path = cluster.failpoint_directory / name
        self.descriptor = None
        cluster.has_injected_fault = True
        os.mkfifo(self.path)

    def try_open_writer(self):
        with contextlib.suppress(OSError):  # ENXIO until there is a reader.
            return os.open(self.path, os.O_WRONLY | os.O_NONBLOCK)

    def try_block_thread(self):
        """Return whether a thread has reached the failpoint, and now waits for its release."""
        self.descriptor = self.try_open_writer()
        if self.descriptor is not None:
            self.path.unlink()
        return self.descriptor is not None

    def wait_for_thread(self):
        wait_until(self.try_block_thread, f"a thread reaches failpoint {self.path.name}")

    def release_thread(self):
        os.close(self.descriptor)


class FailpointBarrier(FailpointGate):
    """Blocks every thread that reaches a failpoint before the release."""

    def wait_for_thread(self):
        self.descriptor = wait_until(self.try_open_writer, f"a thread reaches failpoint {self.path.name}")

    def release_thread(self):
        self.path.unlink()
        super().release_thread()
