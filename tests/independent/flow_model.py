"""A dataset of flows and its jobs, in NumPy. A row has one order-preserving int64 for each of COLUMNS."""

import functools
import ipaddress
import math
from dataclasses import dataclass, field
from fractions import Fraction

import numpy as np
import pyarrow as pa

from independent.model import ARROW_TYPES, parse_value

FLOW_TYPES = {
    "start_time": "timestamp", "duration_ms": "u32", "src_addr": "ip", "dst_addr": "ip", "src_port": "u16",
    "dst_port": "u16", "protocol": "u8", "tcp_flags": "u8", "packets": "u64", "bytes": "u64", "exporter_id": "u32",
}  # fmt: skip
ADDED_DEFAULTS = {"site": 7, "tenant": 0, "zone": 4_000_000_000}
TYPES = FLOW_TYPES | dict.fromkeys(ADDED_DEFAULTS, "u32") | {"sign": "i32"}
COLUMNS = list(TYPES)
FLOW_KEY = ["src_addr", "dst_addr", "src_port", "dst_port", "protocol"]
TIME, SIGN = 0, -1
DAY_MS, DAY_COUNT = 86_400_000, 6
START_MS = 20_000 * DAY_MS
IPV6_PREFIX = 0x2001_0DB8 << 32
# A filter is a function of `get`, which returns the values of a term.
FILTERS = {
    None: lambda get: get("sign") != 0,
    "protocol = 6": lambda get: get("protocol") == 6,
    "dst_port < 20 or bytes > 1000000": lambda get: (get("dst_port") < 20) | (get("bytes") > 1_000_000),
    "src_addr <<= '10.0.0.0/10'": lambda get: get("src_addr") >> 22 == 40,
    "src_addr = '10.0.48.3'": lambda get: get("src_addr") == 0x0A00_3003,
    "service(dst_port) = 's1'": lambda get: get("service(dst_port)") == 1,
    "end_time >= '2024-10-07T00:00:00Z'": lambda get: get("start_time") + get("duration_ms") >= START_MS + 3 * DAY_MS,
    "start_time < '2024-10-08T12:00:00Z'": lambda get: get("start_time") < START_MS + 4.5 * DAY_MS,
}


def generate_rows(generator, count, days, added_count):
    """Return rows of `days`. A fifth have one flow key, and half of those are one record for each day."""
    draw = generator.integers

    def draw_addresses():
        hosts = np.minimum(generator.zipf(1.15, count), draw(1, 4000, count))
        return np.where(hosts % 5 == 4, hosts << 36 | hosts, 0x0A00_0000 + hosts * 4097)

    times = START_MS + generator.choice(days, count) * DAY_MS + draw(0, DAY_MS, count)
    columns = [times, draw(0, 600_000, count), draw_addresses(), draw_addresses(), draw(0, 65536, count)]
    columns += [draw(0, 200, count), generator.choice([1, 6, 6, 17], count), draw(0, 64, count), draw(1, 50, count)]
    columns += [draw(0, 2**36, count) >> draw(0, 36, count), draw(0, 3000, count)]
    for index, default in enumerate(ADDED_DEFAULTS.values()):
        columns.append(draw(0, 12, count) if index < added_count else np.full(count, default))
    rows = np.column_stack([*columns, np.ones(count, np.int64)])
    rows[::5, 2:7] = [0x0A00_2002, 0x0A00_1001, 5000, 53, 6]
    rows[::10, [1, 7, 8, 9, 10]] = 1
    rows[::10, TIME] -= rows[::10, TIME] % DAY_MS - DAY_MS // 2
    return rows[np.argsort(rows[:, TIME] // DAY_MS, kind="stable")]


def convert_to_table(rows, names):
    arrays = []
    for name in names:
        values = rows[:, COLUMNS.index(name)]
        if TYPES[name] == "ip":
            high_words = np.where(values >> 32, IPV6_PREFIX | values >> 32, 0)
            low_words = np.where(values >> 32, values & 0xFFFF_FFFF, 0xFFFF << 32 | values)
            content = pa.py_buffer(np.c_[high_words, low_words].astype(">u8").tobytes())
            arrays.append(pa.Array.from_buffers(pa.binary(16), len(rows), [None, content]))
        else:
            arrays.append(pa.array(values).cast(ARROW_TYPES[TYPES[name]]))
    return pa.table(arrays, names)


def convert_addresses(content):
    high_words, low_words = np.frombuffer(content, ">u8").reshape(-1, 2).astype(np.int64).T
    assert np.array_equal(low_words >> 32, np.where(high_words, 0, 0xFFFF)), "an address was not generated"
    assert np.all((high_words == 0) | (high_words >> 32 << 32 == IPV6_PREFIX)), "an address was not generated"
    return (high_words & 0xFFFF_FFFF) << 32 | low_words & 0xFFFF_FFFF


@functools.lru_cache(50_000)
def convert_value(name, value):
    """Return the model's integer for a `value` of JSON or CSV."""
    if name.startswith("service"):
        return int(value[1:] or -1)
    if name.endswith("_addr"):
        return int(convert_addresses(parse_value("ip", value))[0])
    return parse_value("timestamp", value) if name.startswith("start_time") else int(value)


def convert_column(name, column):
    array = column.combine_chunks()
    if array.type == pa.string():
        array = array.dictionary_encode()
        values = np.array([convert_value(name, value) for value in array.dictionary.to_pylist()], np.int64)
        return values[array.indices.to_numpy()]
    if array.type == pa.binary(16):
        return convert_addresses(array.buffers()[1][array.offset * 16 : (array.offset + len(array)) * 16])
    return array.cast(pa.int64()).to_numpy()


def convert_table(table):
    return np.column_stack([convert_column(name, table[name]) for name in table.column_names])


def convert_objects(objects, names):
    return np.array([[convert_value(name, row[name]) for name in names] for row in objects]).reshape(-1, len(names))


def format_address_literal(value):
    number = (IPV6_PREFIX | value >> 32) << 64 | value & 0xFFFF_FFFF if value >> 32 else value
    return f"'{ipaddress.ip_address(number)}'"


def find_run_starts(keys):
    return np.flatnonzero(np.r_[True, (keys[1:] != keys[:-1]).any(axis=1)][: len(keys)])


def sum_by_key(keys, weights):
    """Return the distinct rows of `keys` in ascending order, and the sum of `weights` for each."""
    order = np.lexsort(keys.T[::-1])
    starts = find_run_starts(keys[order])
    return keys[order[starts]], np.add.reduceat(weights[order], starts)


def net_rows(rows):
    keys, counts = sum_by_key(rows[:, :SIGN], rows[:, SIGN])
    return np.repeat(np.c_[keys, np.sign(counts)], np.abs(counts), axis=0)


def assert_rows_equal(actual, expected):
    if not np.array_equal(actual, expected):
        keys, counts = sum_by_key(np.r_[actual, expected], np.r_[np.ones(len(actual)), -np.ones(len(expected))])
        surplus, missing = keys[counts > 0], keys[counts < 0]
        raise AssertionError(
            f"{actual.shape=} {expected.shape=} {len(surplus)=} {len(missing)=}: "
            f"surplus={surplus[:3].tolist()} missing={missing[:3].tolist()}"
        )


@dataclass
class Snapshot:
    ingests: dict = field(default_factory=dict)  # The remaining rows, by batch ID.
    watermark: int = 0
    added_count: int = 0
    labels: np.ndarray = None  # The table `service`: the number in the label of each port, or -1.

    def apply_change(self, kind, *arguments):
        getattr(self, f"apply_{kind}")(*arguments)

    def apply_ingest(self, batch_id, rows, replaced_id=None):
        assert batch_id not in self.ingests, batch_id
        self.apply_undo(replaced_id)
        self.ingests[batch_id] = rows[rows[:, TIME] >= self.watermark]

    def apply_undo(self, batch_id):
        self.ingests = {other_id: rows for other_id, rows in self.ingests.items() if other_id != batch_id}

    def apply_expiry(self, watermark):
        self.watermark = watermark
        self.apply_deletion(lambda rows: rows[:, TIME] < watermark)

    def apply_deletion(self, predicate, removed_count=None):
        masks = {batch_id: predicate(rows) for batch_id, rows in self.ingests.items()}
        expected_count = sum(mask.sum() for mask in masks.values())
        assert removed_count in (None, expected_count), f"{removed_count=} {expected_count=}"
        self.ingests = self.ingests | {key: self.ingests[key][~mask] for key, mask in masks.items() if mask.any()}

    def apply_netting(self):
        self.ingests = {"netted": net_rows(self.select_rows(None))}

    def apply_column(self):
        self.added_count += 1

    def apply_table(self, labels):
        self.labels = labels

    def get_term(self, rows, term):
        if term == "service(dst_port)":
            return self.labels[self.get_term(rows, "dst_port")]
        return rows[:, TIME] // DAY_MS * DAY_MS if term == "start_time/1d" else rows[:, COLUMNS.index(term)]

    def get_terms(self, rows, terms):
        return np.array([self.get_term(rows, term) for term in terms], np.int64).reshape(len(terms), len(rows)).T

    def select_rows(self, where):
        rows = np.concatenate(list(self.ingests.values()))
        return rows[FILTERS[where](lambda term: self.get_term(rows, term))]

    def compute_sort(self, job, rows):
        """Return the output's names and rows. The rows end with the terms of `partition_by`."""
        if job.get("net"):
            rows = net_rows(rows)
            rows = rows[rows[:, SIGN] > 0] if job["on_unmatched"] == "drop" else rows
        names = [*job.get("columns", COLUMNS[: len(FLOW_TYPES) + self.added_count]), "sign"]
        partition_terms = job.get("partition_by", [])
        terms = list(dict.fromkeys(partition_terms + job["key"] + sorted(names, key=COLUMNS.index)))
        rows = rows[np.lexsort(self.get_terms(rows, terms).T[::-1])]
        output = self.get_terms(rows, names + partition_terms)
        if job.get("rank_column"):
            starts = find_run_starts(self.get_terms(rows, job["key"]))
            names, output = [*names, "rank"], np.c_[output, np.repeat(starts + 1, np.diff(np.r_[starts, len(rows)]))]
        return names, output[:: -1 if job.get("descending") else 1][: job.get("limit")]

    def compute_totals(self, job, rows):
        weights = np.c_[np.ones(len(rows), np.int64), self.get_terms(rows, job["sum"])] * rows[:, SIGN:]
        keys, sums = sum_by_key(self.get_terms(rows, job["group_by"]), weights)
        names = [term.partition("/")[0].replace("(", "_").rstrip(")") for term in job["group_by"]]
        names += ["count", *(f"sum_{name}" for name in job["sum"])]
        output = np.c_[keys, sums][sums.any(axis=1)]
        if "limit" in job:
            output = output[np.argsort(-output[:, names.index(job["order_by"])], kind="stable")[: job["limit"]]]
        return names, output

    def check_job(self, job, result, read_output):
        """`read_output` takes the expected column names, and returns the exported rows."""
        rows = self.select_rows(job.get("where"))
        if job["kind"] in ("sort", "totals"):
            names, expected = getattr(self, f"compute_{job['kind']}")(job, rows)
            assert_rows_equal(
                convert_objects(result["rows"], names) if "limit" in job else read_output(names), expected
            )
            assert "limit" in job or result["record_count"] == len(expected), result
            return
        weights = rows[:, SIGN] * (self.get_term(rows, job["weight"]) if "weight" in job else 1)
        check_statistic(job, result, *sum_by_key(self.get_terms(rows, job.get("key") or [job["column"]]), weights))


def check_statistic(job, result, keys, weights):
    kind, total = job["kind"], int(weights.sum())
    if kind in ("f2", "distinct"):
        expected = sum(weight * weight if kind == "f2" else weight != 0 for weight in weights.tolist())
        assert int(result["lower_bound"]) <= expected <= int(result["upper_bound"]), (result, expected)
        assert abs(int(result["estimate"]) - expected) * 50 <= expected, (result, expected)
        return
    if kind == "heavy_hitters":
        is_heavy = weights >= max(1, math.ceil(Fraction(str(job["phi"])) * total))
        expected = sorted(zip((-weights[is_heavy]).tolist(), keys[is_heavy].tolist(), strict=True))
        actual = [(-int(item["weight"]), list(map(convert_value, job["key"], item["key"]))) for item in result["items"]]
    elif kind == "ranks":
        expected = [(weights[keys[:, 0] < value].sum(), weights[keys[:, 0] == value].sum()) for value in job["values"]]
        actual = [(rank["less"], rank["equal"]) for rank in result["ranks"]]
    else:
        ranks = [max(1, math.ceil(Fraction(str(percentile)) * total / 100)) for percentile in job["percentiles"]]
        expected = [keys[np.argmax(np.cumsum(weights) >= rank), 0] for rank in ranks if total]
        actual = [convert_value(job["column"], value) for value in result["values"] if value is not None]
    assert actual == expected, (actual, expected)
    assert int(result["total_weight" if kind == "heavy_hitters" else "count"]) == total, (result, total)
