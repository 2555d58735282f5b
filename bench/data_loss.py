"""Estimate the yearly probability that a cluster loses any record, for several placements of its copies.

It is a calculation from assumed failure rates, not a measurement. Each assumption is varied by itself.
"""

import argparse
import math
from dataclasses import dataclass, replace
from typing import Any

YEAR_SECONDS = 365 * 86400


@dataclass(frozen=True)
class Placement:
    replica_count: int
    copysets_per_machine: int

    def count_peers(self) -> int:
        """Return the number of machines that can repeat a lost machine's scan."""
        return self.copysets_per_machine * self.replica_count * (self.replica_count - 1)


@dataclass(frozen=True)
class Assumptions:
    machine_count: int = 1000
    rack_count: int = 25
    bytes_per_machine: float = 550e9  # Of one copy of the data.
    link_bytes_per_second: float = 1.25e9
    repair_grace_seconds: float = 600
    exposure_seconds: float = 10  # Until a group with one copy left is copied, without a rate limit.
    disk_losses_per_machine_year: float = 0.04
    # A power outage destroys this share of the machines' disks at once, in any racks.
    outages_per_year: float = 1
    outage_loss_share: float = 0.005
    # A fire or a flood destroys this many racks at once.
    disasters_per_year: float = 0.001
    disaster_rack_count: int = 3


PLACEMENTS = [Placement(3, 2), Placement(3, 4), Placement(3, 8), Placement(4, 2)]
VARIATIONS: list[tuple[str, list[Any]]] = [
    ("disk_losses_per_machine_year", [0.01, 1, 12]),  # The simulated night has 12.
    ("outage_loss_share", [0, 0.01, 0.05]),
    ("disasters_per_year", [0]),
    ("disaster_rack_count", [5]),
    ("link_bytes_per_second", [0.125e9]),
    ("machine_count", [500, 4000]),
]


def compute_independent_rate(placement: Placement, assumptions: Assumptions) -> float:
    """Return the losses per year in which each holder fails before the previous failure is repaired."""
    copy_seconds = assumptions.bytes_per_machine / placement.copysets_per_machine / assumptions.link_bytes_per_second
    copyset_count = placement.copysets_per_machine * assumptions.machine_count
    rate = copyset_count * placement.replica_count * assumptions.disk_losses_per_machine_year
    for holder_count in range(1, placement.replica_count):
        # An ordinary repair gets a third of the link.
        seconds = assumptions.repair_grace_seconds + 3 * copy_seconds
        if holder_count == 1:
            seconds = assumptions.exposure_seconds + copy_seconds
        rate *= holder_count * assumptions.disk_losses_per_machine_year * seconds / YEAR_SECONDS
    return rate


def compute_correlated_rate(placement: Placement, assumptions: Assumptions) -> float:
    """Return the losses per year in which one event destroys all holders. No repair is fast enough for those."""
    copyset_count = placement.copysets_per_machine * assumptions.machine_count
    outage_probability = -math.expm1(-copyset_count * assumptions.outage_loss_share**placement.replica_count)
    destroyed_share = math.comb(assumptions.disaster_rack_count, placement.replica_count) / math.comb(
        assumptions.rack_count, placement.replica_count
    )
    disaster_probability = -math.expm1(-copyset_count * destroyed_share)
    return assumptions.outages_per_year * outage_probability + assumptions.disasters_per_year * disaster_probability


def print_row(label: str, cells: list[str]) -> None:
    print(f"{label:<40}" + "".join(f"{cell:>20}" for cell in cells))


def print_rates(label: str, assumptions: Assumptions) -> None:
    cells = [
        f"{compute_independent_rate(placement, assumptions):.1e} + "
        f"{compute_correlated_rate(placement, assumptions):.1e}"
        for placement in PLACEMENTS
    ]
    print_row(label, cells)


def main() -> None:
    argparse.ArgumentParser(prog="python -m bench.data_loss", description=__doc__).parse_args()
    print(f"Losses per year, from independent + correlated failures.\n{Assumptions()}\n")
    print_row("Copies", [str(placement.replica_count) for placement in PLACEMENTS])
    print_row("Copysets per machine", [str(placement.copysets_per_machine) for placement in PLACEMENTS])
    print_row("Peers that share a recovery", [str(placement.count_peers()) for placement in PLACEMENTS])
    print_rates("As assumed", Assumptions())
    for name, values in VARIATIONS:
        for value in values:
            print_rates(f"{name}={value:g}", replace(Assumptions(), **{name: value}))


if __name__ == "__main__":
    main()
