"""Draws a fault schedule from a seed.

A schedule never destroys more than one copy of anything: one worker and one etcd member have the bad disks. Every
fault ends. So every acknowledged batch must survive, and every job must succeed.
"""

import random
from dataclasses import dataclass, field

DIRECTIONS = ["in", "out", "both"]
DISK_FAULT_KINDS = ["read_errors", "stalled_disk", "hidden_disk", "lost_disk"]
SINGLE_DISK_FAULT_KINDS = ["read_only_disk", "late_disk", "full_disk", "damaged_disk"]
WORKER_FAILPOINTS = [
    "segment.before_sync",
    "segment.after_sync",
    "commit_record.before_write",
    "commit_record.after_write",
    "task.scan.before_start",
    "task.scan.before_report",
    "task.round.before_start",
    "task.round.before_report",
    "exchange.before_serve",
    "part.before_serve",
    "repair.before_copy",
    "group.before_publish",
]
LEADER_FAILPOINTS = [
    "commit.before_catalog",
    "catalog.after_write",
    "index.before_commit",
    "commit.before_acknowledgement",
    "metadata.before_commit",
    "metadata.after_commit",
    "batch.after_submit",
    "round.before_open",
    "round.after_open",
    "round.after_barrier",
    "job.before_commit_output",
    "job.before_store_outcome",
    "job.after_store_outcome",
]


@dataclass(frozen=True)
class Fault:
    kind: str  # A key of INJECTORS or MOUNT_INJECTORS.
    target: str  # A process ID, or "leader", "standby" or "etcd-leader", which are resolved when the fault starts.
    arguments: tuple = ()
    delay_seconds: float = 0
    duration_seconds: float = 1


@dataclass(frozen=True)
class Phase:
    """Faults that overlap. The next phase starts when they have all ended."""

    faults: list[Fault]
    is_held: bool = False  # The fault lasts until an ingest and a batch have started and finished under it.
    needs_healthy_cluster: bool = False  # The faults start only once every process is up.


@dataclass(frozen=True)
class Schedule:
    seed: int
    phases: list[Phase] = field(default_factory=list)
    worker_count: int = 5
    thread_count: int = 1
    memory: str = "64MiB"
    replica_count: int = 3
    stall_timeout_seconds: float = 60  # For a job without progress, and for a command that keeps failing.
    has_racks: bool = False
    has_small_groups: bool = False  # Makes the small datasets use segment groups and the ingest index on disk.
    recovery_fault: Fault | None = None  # If set, etcd is lost after the last phase, and recovered under this fault.
    disk_count: int = 1
    mounted_worker_id: str | None = None  # Each disk of this worker is a file system.


def draw_worker_fault(generator, worker_id, other_ids, has_bad_disk):
    choices = [
        ("kill",),
        ("pause",),
        ("partition", None, generator.choice(DIRECTIONS)),
        ("partition", [generator.choice(other_ids)], generator.choice(DIRECTIONS)),
        ("partition", ["leader"], generator.choice(DIRECTIONS)),
        ("failpoint", generator.choice(WORKER_FAILPOINTS), "once crash"),
        ("failpoint", generator.choice(WORKER_FAILPOINTS), "once pause"),
        ("failpoint", generator.choice(["file.write", "file.sync"]), generator.choice(["error", "disk_full"])),
        ("failpoint", generator.choice(["file.write", "file.sync", "task.scan.before_report"]), "sleep 200"),
        ("failpoint", generator.choice(["exchange.duplicate_delivery", "exchange.drop_delivery"]), "once enable"),
    ]
    if has_bad_disk:
        choices += 4 * [("empty_disk",), ("old_disk",), ("corrupt_files", generator.getrandbits(32))]
    return worker_id, generator.choice(choices)


def draw_coordinator_fault(generator):
    choices = [
        ("kill",),
        ("pause",),
        ("empty_disk",),
        ("partition", None, generator.choice(DIRECTIONS)),
        ("partition", ["metadata"], generator.choice(DIRECTIONS)),
        ("partition", ["worker"], generator.choice(DIRECTIONS)),
        ("failpoint", "metadata.lose_reply", "once enable"),
        *(("failpoint", generator.choice(LEADER_FAILPOINTS), action) for action in 3 * ["once crash", "once pause"]),
    ]
    return "leader" if generator.random() < 0.9 else "standby", generator.choice(choices)


def draw_metadata_fault(generator, bad_disk_member_id):
    if generator.random() < 0.4:
        return bad_disk_member_id, (generator.choice(["empty_disk", "old_disk"]),)
    choices = [("kill",), ("pause",), ("partition", None, generator.choice(DIRECTIONS))]
    return generator.choice(["etcd-leader", f"metadata-{generator.randrange(3)}"]), generator.choice(choices)


def draw_recovery_fault(generator, worker_ids, bad_disk_worker_id):
    kind, target, *arguments = generator.choice(
        [
            ("failpoint", "leader", "recover.before_write", "once crash"),
            ("failpoint", "leader", "recover.before_write", "once pause"),
            ("failpoint", "leader", "metadata.after_commit", "once crash"),
            (generator.choice(["kill", "pause"]), generator.choice(["leader", "etcd-leader"])),
            (generator.choice(["kill", "pause"]), generator.choice(worker_ids)),
            ("corrupt_files", bad_disk_worker_id, generator.getrandbits(32)),
            ("empty_disk", bad_disk_worker_id),
        ]
    )
    delay_seconds = 0 if kind == "failpoint" else round(generator.uniform(0, 1.2), 2)
    return Fault(kind, target, tuple(arguments), delay_seconds, generator.choice([0, 1, 3]))


def draw_schedule(seed, phase_count=4, has_partitions=True):
    generator = random.Random(seed)
    worker_ids = [f"worker-{index}" for index in range(generator.randint(4, 7))]
    bad_disk_worker_id, bad_disk_member_id = generator.choice(worker_ids), f"metadata-{generator.randrange(3)}"
    replica_count = generator.choice([2, 3])

    def draw_fault():
        worker_id = generator.choice([*worker_ids, bad_disk_worker_id])
        other_ids = [other_id for other_id in worker_ids if other_id != worker_id]
        target, (kind, *arguments) = generator.choice(
            3 * [draw_worker_fault(generator, worker_id, other_ids, worker_id == bad_disk_worker_id)]
            + 2 * [draw_coordinator_fault(generator)]
            + [draw_metadata_fault(generator, bad_disk_member_id)]
        )
        if kind == "partition" and not has_partitions:
            kind, arguments = "pause", ()
        times = round(generator.uniform(0, 1), 2), generator.choice([0, 0.3, 1, 3, 6])
        return Fault(kind, target, tuple(arguments), *times)

    phases, has_corrupt_copy = [], False
    for _ in range(phase_count):
        faults = [draw_fault() for _ in range(generator.choice([1, 1, 2, 3]))]
        if generator.random() < 0.06:
            faults = [Fault("kill_all", "leader")]
        # With two copies, one of them corrupt, a job has to wait for the other's worker.
        has_corrupt_copy |= any(fault.kind == "corrupt_files" for fault in faults)
        is_tolerated = faults[0].kind != "kill_all" and not (has_corrupt_copy and replica_count == 2)
        phases.append(Phase(faults, is_held=len(faults) == 1 and is_tolerated))
    memory = generator.choice(["32MiB", "64MiB"])
    if generator.random() < 0.4:
        arguments = generator.choice(["snap/db", "snap/db", "wal/*.wal", "snap/*"]), generator.getrandbits(32)
        fault = Fault("corrupt_member", bad_disk_member_id, arguments, duration_seconds=0)
        phases.append(Phase([fault], needs_healthy_cluster=True))
    recovery_fault = draw_recovery_fault(generator, worker_ids, bad_disk_worker_id)
    return Schedule(
        seed,
        phases,
        worker_count=len(worker_ids),
        thread_count=1 if memory == "32MiB" else 2,
        memory=memory,
        replica_count=replica_count,
        has_racks=generator.random() < 0.3,
        recovery_fault=recovery_fault if generator.random() < 0.4 else None,
        has_small_groups=generator.random() < 0.5,
    )


def draw_disk_schedule(seed):
    """One worker's disk fails under its running process: first alone, then together with a coordinator's fault.

    Consecutive seeds start with consecutive DISK_FAULT_KINDS.
    """
    generator = random.Random(seed)
    worker_count = generator.randint(4, 6)
    worker_id = f"worker-{generator.randrange(worker_count)}"

    def draw_disk_fault(kind):
        arguments = (generator.choice([0.3, 1]), generator.getrandbits(32)) if kind == "read_errors" else ()
        return Fault(kind, worker_id, arguments, round(generator.uniform(0, 1), 2), generator.choice([1, 3, 6]))

    first_fault = draw_disk_fault(DISK_FAULT_KINDS[seed % len(DISK_FAULT_KINDS)])
    leader_fault = Fault(generator.choice(["kill", "pause"]), "leader", delay_seconds=round(generator.uniform(0, 2), 2))
    return Schedule(
        seed,
        [
            Phase([first_fault], is_held=True),
            Phase([draw_disk_fault(generator.choice(DISK_FAULT_KINDS)), leader_fault]),
        ],
        worker_count=worker_count,
        replica_count=generator.choice([2, 3]),
        has_racks=generator.random() < 0.3,
        has_small_groups=generator.random() < 0.5,
    )


def draw_single_disk_schedule(seed):
    """Single disks of one worker fail: first alone, then during a fault of the leader, then of another worker.

    Consecutive seeds start with consecutive SINGLE_DISK_FAULT_KINDS.
    """
    generator = random.Random(seed)
    worker_count, disk_count = generator.randint(4, 5), generator.randint(2, 4)
    worker_id, other_id = (f"worker-{index}" for index in generator.sample(range(worker_count), 2))

    def draw_disk_fault(kind):
        arguments = generator.randrange(disk_count), *[generator.getrandbits(32)] * (kind == "damaged_disk")
        return Fault(kind, worker_id, arguments, round(generator.uniform(0, 1), 2), generator.choice([1, 3, 6]))

    phases = [Phase([draw_disk_fault(SINGLE_DISK_FAULT_KINDS[seed % len(SINGLE_DISK_FAULT_KINDS)])], is_held=True)]
    for target in ("leader", other_id):
        fault = Fault(generator.choice(["kill", "pause"]), target, delay_seconds=round(generator.uniform(0, 2), 2))
        phases.append(Phase([draw_disk_fault(generator.choice(SINGLE_DISK_FAULT_KINDS)), fault]))
    return Schedule(
        seed,
        phases,
        worker_count=worker_count,
        replica_count=generator.choice([2, 3]),
        has_small_groups=generator.random() < 0.5,
        recovery_fault=Fault("pause", other_id) if generator.random() < 0.4 else None,
        disk_count=disk_count,
        mounted_worker_id=worker_id,
    )


def draw_decommission_schedule(seed):
    """Two workers are decommissioned: the first alone, the second during a fault of the leader or of another worker."""
    generator = random.Random(seed)
    worker_count = generator.randint(5, 6)
    first_id, second_id, other_id = (f"worker-{index}" for index in generator.sample(range(worker_count), 3))
    other_fault = Fault(
        generator.choice(["kill", "pause"]),
        ["leader", other_id][seed % 2],
        delay_seconds=round(generator.uniform(0, 1), 2),
    )
    return Schedule(
        seed,
        [
            Phase([Fault("decommission", first_id)], is_held=True),
            Phase([Fault("decommission", second_id), other_fault]),
        ],
        worker_count=worker_count,
        replica_count=generator.choice([2, 3]),
        has_small_groups=generator.random() < 0.5,
        recovery_fault=Fault("pause", other_id) if seed % 2 else None,
    )
