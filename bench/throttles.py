"""Gives each machine of a local cluster a disk and a link of limited speed. See src/base/throttle.h."""

import ctypes
import json
import mmap
import os
from dataclasses import dataclass
from pathlib import Path

from bench.cluster import LocalCluster

# A reader is charged for one response at a time, whereas real senders fill its other sockets meanwhile. This is the
# size of its 13 outstanding responses in bench.paced.
SEND_BURST_BYTES = 128 * 1024


class Device(ctypes.Structure):
    """Shared with the cluster's processes, so a new rate applies at once. A rate of 0 is unlimited."""

    _fields_ = (
        ("bytes_per_second", ctypes.c_int64),
        ("operations_per_second", ctypes.c_int64),
        ("burst_bytes", ctypes.c_int64),
        ("max_dirty_bytes", ctypes.c_int64),
        ("dirty_nanoseconds", ctypes.c_int64),
        ("reservation_end_nanoseconds", ctypes.c_int64),
        ("total_bytes", ctypes.c_int64),
    )


@dataclass(frozen=True)
class Link:
    send_device: Device
    receive_device: Device

    def set_rate(self, bytes_per_second: float) -> None:
        self.send_device.bytes_per_second = self.receive_device.bytes_per_second = round(bytes_per_second)


def get_throttle_directory(cluster: LocalCluster) -> Path:
    return cluster.directory / "throttles"


def enable_throttles(cluster: LocalCluster) -> None:
    """Call it before `cluster` starts. Its program must be a test build."""
    directory = get_throttle_directory(cluster)
    directory.mkdir(exist_ok=True)
    (directory / "topology").unlink(missing_ok=True)
    cluster.environment = dict(cluster.environment or os.environ, TERCET_THROTTLE_DIRECTORY=str(directory))


class Throttles:
    """The devices of a running cluster, which start without limits. A cluster can have only one instance.

    A worker shares its devices with its machine's exporter. Traffic with coordinators and clients is not limited.
    """

    def __init__(self, cluster: LocalCluster) -> None:
        processes = [process for process in cluster.list_processes() if process["role"] in ("worker", "exporter")]
        racks = {process["machine"]: process.get("rack") or "" for process in processes if process["role"] == "worker"}
        indexes: dict[tuple[str, str], int] = {}

        def get_index(owner: str, kind: str) -> int:
            return indexes.setdefault((owner, kind), len(indexes))

        path_prefix = json.dumps(str(cluster.directory.resolve()), ensure_ascii=False)  # Excludes files in memory.
        lines = []
        for process in processes:
            host, machine = process["address"].rpartition(":")[0], process["machine"]
            for path in Path(process["data_directory"]).resolve().glob("disk-*"):
                prefix = json.dumps(f"{path}/", ensure_ascii=False)
                lines.append(f"{host} disk {get_index(str(path), 'listed disk')} {prefix}\n")
            lines.append(f"{host} disk {get_index(machine, 'disk')} {path_prefix}\n")
            for owner in (machine, racks[machine]):
                lines.append(f"{host} link {get_index(owner, 'send')} {get_index(owner, 'receive')}\n")

        directory = get_throttle_directory(cluster)
        with (directory / "devices").open("w+b") as file:
            file.truncate(len(indexes) * ctypes.sizeof(Device))
            devices = (Device * len(indexes)).from_buffer(mmap.mmap(file.fileno(), 0))
        (directory / "topology.partial").write_text("".join(lines))
        (directory / "topology.partial").rename(directory / "topology")

        def get_link(owner: str) -> Link:
            return Link(devices[indexes[owner, "send"]], devices[indexes[owner, "receive"]])

        self.disks: dict[str, Device] = {machine: devices[indexes[machine, "disk"]] for machine in racks}
        # Those of `cluster up --disks`. The machine's device above has only the files outside them.
        self.listed_disks: list[Device] = [
            devices[index] for (_, kind), index in indexes.items() if kind == "listed disk"
        ]
        self.links = {machine: get_link(machine) for machine in racks}
        self.uplinks = {rack: get_link(rack) for rack in racks.values()}

    def set_rates(self, disk_bytes_per_second: float, link_bytes_per_second: float, max_dirty_bytes: float = 0) -> None:
        for machine, disk in self.disks.items():
            disk.bytes_per_second = round(disk_bytes_per_second)
            disk.max_dirty_bytes = round(max_dirty_bytes)
            self.links[machine].set_rate(link_bytes_per_second)
            self.links[machine].send_device.burst_bytes = SEND_BURST_BYTES
