"""The fault model that the simulation and the paced benchmark share."""

import random
from dataclasses import dataclass

KIND_WEIGHTS = {"crash": 3, "pause": 3, "slow_cpu": 1, "slow_disk": 1, "slow_link": 1}
FAULTS_PER_PERMANENT_FAULT = 10


@dataclass(frozen=True)
class ScheduledFault:
    kind: str  # A key of KIND_WEIGHTS, or "leader_crash".
    worker_index: int
    start_seconds: float
    duration_seconds: float | None  # None if it is permanent.


@dataclass(frozen=True)
class FaultModel:
    mean_interval_seconds: float  # Between the faults of the whole cluster.
    duration_seconds: float
    max_leader_crash_seconds: float  # The leader crashes once, before this time.
    failover_seconds: float
    has_permanent_faults: bool = True

    def draw_faults(self, seed: int, worker_count: int, end_seconds: float) -> list[ScheduledFault]:
        """Return a Poisson process until `end_seconds`, in order. A machine has at most one fault at a time."""
        generator = random.Random(seed)
        leader_crash_seconds = generator.uniform(0, self.max_leader_crash_seconds)
        faults = [ScheduledFault("leader_crash", 0, leader_crash_seconds, self.failover_seconds)]
        recovery_seconds = [0.0] * worker_count
        start_seconds = 0.0
        while (start_seconds := start_seconds + generator.expovariate(1 / self.mean_interval_seconds)) < end_seconds:
            healthy_indexes = [index for index, seconds in enumerate(recovery_seconds) if seconds <= start_seconds]
            if not healthy_indexes:
                continue
            index = generator.choice(healthy_indexes)
            [kind] = generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
            is_permanent = self.has_permanent_faults and len(faults) % FAULTS_PER_PERMANENT_FAULT == 0
            faults.append(ScheduledFault(kind, index, start_seconds, None if is_permanent else self.duration_seconds))
            recovery_seconds[index] = end_seconds if is_permanent else start_seconds + self.duration_seconds
        return sorted(faults, key=lambda fault: fault.start_seconds)
