"""Consecutive days of flows, and the corrections that arrive after their day."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.workload import RECORDS_PER_FILE
from bench.workload.counter_random import Int64Array
from bench.workload.flows import DAY_MS, DAY_START_MS, FlowDistribution, build_flows

WINDOW_DAY_COUNT = 30
CORRECTED_DAY_COUNT = 20
LATE_ROW_COUNT = 10  # Of records, and of retractions, per corrected day and night.
MIDNIGHT_DELAY_MS = 30_000
ATTACK_SHARE = 0.3
ATTACK_DISTRIBUTION = FlowDistribution(hot_key_fraction=0.9, ipv6_fraction=0, records_per_host=1000)


@dataclass(frozen=True)
class DayGenerator:
    """Writes DIRECTORY/ARRIVAL_DAY/DAY-INDEX.parquet, where DAY is that of the records' start times."""

    directory: Path
    seed: int
    day_record_count: int
    correction_days: range  # The days on which corrections and attacks arrive.

    def build_rows(self, positions: Int64Array) -> pa.Table:
        return build_flows(self.seed, self.day_record_count, positions, host_day_count=WINDOW_DAY_COUNT)

    def build_other_records(self, arrival_day: int, positions: Int64Array, distribution: FlowDistribution) -> pa.Table:
        table = build_flows(self.seed + arrival_day, self.day_record_count, positions, distribution)
        return table.filter(table["sign"].to_numpy() > 0)

    def list_late_arrival_days(self, day: int) -> list[int]:
        def draw_ages(arrival_day: int) -> Int64Array:
            random = np.random.default_rng([self.seed, arrival_day])
            return 1 + random.permutation(WINDOW_DAY_COUNT - 1)[:CORRECTED_DAY_COUNT]

        return [arrival_day for arrival_day in self.correction_days if arrival_day - day in draw_ages(arrival_day)]

    def generate_tables(self, day: int) -> Iterator[tuple[int, pa.Table]]:
        """Yield the records of `day`, with the day of their arrival."""
        begin, end = day * self.day_record_count, (day + 1) * self.day_record_count
        random = np.random.default_rng([self.seed, day, 1])
        late_days = self.list_late_arrival_days(day)
        table = pa.concat_tables(
            self.build_rows(np.arange(first, min(first + RECORDS_PER_FILE, end)))
            for first in range(begin, end, RECORDS_PER_FILE)
        )
        table = select_day(table, day)
        retraction_indexes = np.flatnonzero(table["sign"].to_numpy() < 0)
        late_indexes = random.choice(retraction_indexes, (len(late_days), LATE_ROW_COUNT), replace=False)
        yield day, table.take(np.delete(np.arange(len(table)), late_indexes))
        for arrival_day, indexes in zip(late_days, late_indexes, strict=True):
            yield arrival_day, table.take(indexes)
            positions = random.integers(begin, end, LATE_ROW_COUNT)
            yield arrival_day, self.build_other_records(arrival_day, positions, FlowDistribution())

        # A retraction follows its record by at most a twelfth of a day.
        retractions = select_day(self.build_rows(np.arange(end, end + self.day_record_count // 10)), day)
        yield day + (day + 1 in self.correction_days), retractions
        if day + 1 in self.correction_days:
            positions = np.arange(end - 1 - self.day_record_count * MIDNIGHT_DELAY_MS // DAY_MS, end)
            yield day + 1, self.build_other_records(day + 1, positions, FlowDistribution())
        if day in self.correction_days:
            positions = np.arange(begin, begin + int(ATTACK_SHARE * self.day_record_count))
            yield day, self.build_other_records(day, positions, ATTACK_DISTRIBUTION)

    def write_day(self, day: int) -> None:
        for index, (arrival_day, table) in enumerate(self.generate_tables(day)):
            path = self.directory / str(arrival_day) / f"{day}-{index}.parquet"
            path.parent.mkdir(parents=True, exist_ok=True)
            pq.write_table(table, path, compression="zstd", row_group_size=250_000)

    def list_window_files(self, last_day: int) -> list[Path]:
        """Return the files that have arrived by `last_day` and have not expired."""
        days = range(last_day + 1 - WINDOW_DAY_COUNT, last_day + 1)
        paths = (path for day in days for path in self.directory.glob(f"*/{day}-*.parquet"))
        return sorted(path for path in paths if int(path.parent.name) <= last_day)


def select_day(table: pa.Table, day: int) -> pa.Table:
    return table.filter((table["start_time"].cast(pa.int64()).to_numpy() - DAY_START_MS) // DAY_MS == day)
