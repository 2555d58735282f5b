"""The job definitions in plain Python. A record is a tuple of order-preserving values, followed by its sign."""

import datetime
import ipaddress
import json
import math
import re
from collections import Counter
from fractions import Fraction
from operator import itemgetter

import pyarrow as pa
import pyarrow.parquet as pq

NAN = (1, 0.0)  # An f64 is (is_nan, value), so that NaN equals itself and orders last.
MAPPED_PREFIX = bytes(10) + b"\xff\xff"
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
MILLISECOND = datetime.timedelta(milliseconds=1)
ARROW_TYPES = {
    "u8": pa.uint8(), "u16": pa.uint16(), "u32": pa.uint32(), "u64": pa.uint64(), "i32": pa.int32(), "i64": pa.int64(),
    "f64": pa.float64(), "timestamp": pa.timestamp("ms", "UTC"), "ipv4": pa.uint32(), "ip": pa.binary(16),
    "sum": pa.decimal128(38, 0),
}  # fmt: skip


def get_arrow_type(type_name):
    if type_name.startswith("bytes"):
        return pa.binary(int(type_name[6:-1]))
    return ARROW_TYPES.get(type_name, pa.string())


def wrap_float(value):
    return NAN if math.isnan(value) else (0, value + 0.0)


def write_records(path, schema, records):
    columns = {}
    for index, (name, type_name) in enumerate(schema.items()):
        values = [record[index] for record in records]
        if type_name == "f64":
            values = [
                math.nan if value == NAN else value[1] or (-0.0, 0.0)[row % 2] for row, value in enumerate(values)
            ]
        columns[name] = pa.array(values, get_arrow_type(type_name))
    pq.write_table(pa.table(columns | {"sign": pa.array([record[-1] for record in records], pa.int8())}), path)
    return path


def read_export(directory, schema, has_sign=True):
    manifest = json.loads((directory / "_manifest.json").read_text())
    suffix = re.fullmatch(r"part-000000((-[0-9a-f]{16})?\.parquet)", manifest["parts"][0]["file"])[1]
    names = [f"part-{index:06}{suffix}" for index in range(manifest["part_count"])]
    assert sorted(path.name for path in directory.iterdir()) == ["_manifest.json", *names]
    records = []
    for name in names:
        table = pq.ParquetFile(directory / name).read(use_threads=False)
        assert table.column_names[: len(schema) + 1] == [*schema] + ["sign"] * has_sign
        assert not has_sign or table["sign"].type == pa.int8()
        columns = []
        for column_name, type_name in schema.items():
            column = table[column_name]
            assert column.type == get_arrow_type(type_name), column_name
            model_type = {"timestamp": pa.int64(), "string": pa.binary()}.get(type_name.partition("(")[0], column.type)
            values = column.cast(model_type).to_pylist()
            columns.append(list(map(wrap_float, values)) if type_name == "f64" else values)
        records += zip(*columns, *(column.to_pylist() for column in table.columns[len(schema) :]), strict=True)
    return records, len(names)


def format_value(type_name, value):
    if type_name == "f64":
        return "nan" if value == NAN else value[1] if math.isfinite(value[1]) else str(value[1])
    if type_name == "timestamp":
        return (EPOCH + value * MILLISECOND).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    if type_name in ("ip", "ipv4"):
        return str(ipaddress.ip_address(value[12:] if type_name == "ip" and value[:12] == MAPPED_PREFIX else value))
    if type_name.startswith("bytes"):
        return value.hex()
    return value.decode() if type_name.startswith("string") else value


def parse_value(type_name, value):
    if type_name == "f64":
        return wrap_float(float(value))
    if type_name == "timestamp":
        return (datetime.datetime.fromisoformat(value) - EPOCH) // MILLISECOND
    if type_name in ("ip", "ipv4"):
        address = ipaddress.ip_address(value.partition("/")[0])
        return int(address) if type_name == "ipv4" else (MAPPED_PREFIX + address.packed)[-16:]
    if type_name.startswith("bytes"):
        return bytes.fromhex(value)
    if type_name.startswith("string"):
        return value.encode()
    assert isinstance(value, str if type_name == "sum" else int), value
    return int(value)


def mask_address(value, ipv4_bits, ipv6_bits=None):
    if isinstance(value, int):
        return value >> (32 - ipv4_bits) << (32 - ipv4_bits)
    shift = 32 - ipv4_bits if value[:12] == MAPPED_PREFIX else 128 - ipv6_bits
    return (int.from_bytes(value) >> shift << shift).to_bytes(16)


def sum_weights(job, schema, records):
    names, key_columns = list(schema), []
    for part in job["key"]:
        name, *bits = part.split("/")
        values = [record[names.index(name)] for record in records]
        masked = {value: mask_address(value, *map(int, bits)) if bits else value for value in set(values)}
        key_columns.append(map(masked.get, values))
    weights = Counter()
    weight_index = names.index(job["weight"]) if "weight" in job else None
    for key, record in zip(zip(*key_columns, strict=True), records, strict=True):
        weights[key] += record[-1] * (1 if weight_index is None else record[weight_index])
    return weights


def check_sort(job, schema, records, result, export_directory):
    policy = job.get("on_unmatched", "fail")
    if job.get("net"):
        counts = sum_weights({"key": list(schema)}, schema, records)
        unmatched_records = [(*values, -1) for values in (-counts).elements()]
        if unmatched_records and policy == "fail":
            return False
        assert result.get("unmatched_count", 0) == len(unmatched_records)
        records = [(*values, 1) for values in counts.elements()] + unmatched_records * (policy == "keep")
    names, output_names = list(schema), job.get("columns", list(schema))
    key_indexes = [names.index(name) for name in job["key"]]
    output_indexes = [names.index(name) for name in output_names]
    unlisted_indexes = sorted(set(range(len(names))) - set(output_indexes)) * (policy == "keep")
    records = sorted(records, key=itemgetter(*key_indexes, *sorted(output_indexes), *unlisted_indexes, -1))
    expected = list(map(itemgetter(*output_indexes, -1), records))
    if job.get("rank_column"):
        ranks, keys = {}, map(itemgetter(*key_indexes), records)
        expected = [(*expected[row], ranks.setdefault(key, row + 1)) for row, key in enumerate(keys)]
    actual, part_count = read_export(export_directory, {name: schema[name] for name in output_names})
    assert (result["record_count"], result["part_count"]) == (len(expected), part_count)
    is_equal = actual == expected  # Keeps pytest from computing a difference of two long lists.
    assert is_equal, "the exported records differ"
    return True


def check_percentiles(job, schema, records, result, _):
    counts = sorted(sum_weights({"key": [job["column"]]}, schema, records).items())
    total = sum(count for _, count in counts)
    if total < 0:
        return False
    assert result["count"] == total
    for percentile, actual in zip(job["percentiles"], result["values"], strict=True):
        if total == 0:
            assert actual is None
            continue
        remaining = max(1, math.ceil(Fraction(str(percentile)) * total / 100))
        for (value,), count in counts:
            if (remaining := remaining - count) <= 0:
                assert parse_value(schema[job["column"]], actual) == value, (percentile, value)
                break
    return True


def check_ranks(job, schema, records, result, _):
    counts = sum_weights({"key": [job["column"]]}, schema, records)
    keys = [(parse_value(schema[job["column"]], value),) for value in job["values"]]
    ranks = [{"less": sum(n for other, n in counts.items() if other < key), "equal": counts[key]} for key in keys]
    assert result["count"] == counts.total()
    assert [{name: rank[name] for name in ("less", "equal")} for rank in result["ranks"]] == ranks, ranks
    return True


def check_estimate(job, schema, records, result, _):
    weights = sum_weights(job, schema, records).values()
    expected = sum(weight * weight if job["kind"] == "f2" else weight != 0 for weight in weights)
    assert isinstance(result["estimate"], str if job["kind"] == "f2" else int)
    assert abs(int(result["estimate"]) - expected) <= Fraction(str(job.get("epsilon", 0.02))) * expected, expected
    assert int(result["lower_bound"]) <= expected <= int(result["upper_bound"]), expected
    return True


def check_heavy_hitters(job, schema, records, result, _):
    weights = sum_weights(job, schema, records)
    total = weights.total()
    if total < 0:
        return False
    assert result["total_weight"] == str(total)
    types = [schema[part.partition("/")[0]] for part in job["key"]]
    threshold = Fraction(str(job["phi"])) * total
    expected = sorted((-weight, key) for key, weight in weights.items() if total and weight >= threshold)
    actual = [(-int(item["weight"]), tuple(map(parse_value, types, item["key"]))) for item in result["items"]]
    assert actual == expected, expected[:5]
    return True


def check_components(job, schema, records, result, export_directory):
    names = job.get("columns", list(schema)[:2])
    first, second = map(list(schema).index, names)
    counts, parents = Counter(), {}
    for record in records:
        counts[tuple(sorted((record[first], record[second])))] += record[-1]

    def find_root(device):
        while parents.setdefault(device, device) != device:
            parents[device] = parents[parents[device]]
            device = parents[device]
        return device

    for (source, target), count in counts.items():
        if count > 0 and source != target:
            smaller_root, larger_root = sorted(map(find_root, (source, target)))
            parents[larger_root] = smaller_root
    isolated_devices = {device for link in counts for device in link} - parents.keys()
    expected = [sum(device == parent for device, parent in parents.items()), len(parents), len(isolated_devices)]
    assert [result[name] for name in ("component_count", "device_count", "isolated_device_count")] == expected, expected
    sizes = Counter(map(find_root, parents))
    assert result["largest_component_sizes"] == [size for _, size in sizes.most_common(10)]
    if job.get("membership"):
        device_type = max((schema[name] for name in names), key=lambda name: (len(name), name))
        actual, _ = read_export(export_directory, dict.fromkeys(["device", "component"], device_type), has_sign=False)
        is_equal = actual == [(device, find_root(device)) for device in sorted([*parents, *isolated_devices])]
        assert is_equal, "the exported components differ"
    return True


# Each function returns False if the definitions require the job to fail.
CHECKS = {
    "sort": check_sort, "percentiles": check_percentiles, "ranks": check_ranks, "f2": check_estimate,
    "distinct": check_estimate, "heavy_hitters": check_heavy_hitters, "components": check_components,
}  # fmt: skip


def check_refusal(job, report):
    """Allow two reasons: a plan of at most 3 rounds above the budget, or a forced sketch above a task's memory."""
    rounds = report["rounds"]
    assert rounds["used"] == 0, report
    if rounds["budget"] < rounds["planned"] <= 3:
        assert f"rounds={rounds['budget']} is below planned_rounds={rounds['planned']};" in report["error"], report
        return
    match = re.search(r"one sketch column of \d+ devices takes (\S+) MiB, and a task has (\S+) MiB", report["error"])
    assert job.get("plan") == "sketches" and match, report
    sketch_mib, task_mib = map(float, match.groups())
    assert sketch_mib > task_mib / 2, report  # A task also holds its buffers and its forest.


def check_job(job, schema, selected_records, report, export_directory, check_result=None):
    rounds = report["rounds"]
    assert rounds["budget"] == job.get("rounds", 3)
    max_shuffle_count = 2 if "distinct" in job or "limit" in job else 1  # Totals can need a second partitioning.
    assert rounds["used"] <= rounds["budget"] and rounds["full_shuffles"] <= max_shuffle_count
    if report["state"] == "succeeded":
        assert report["error"] is None
    else:
        assert report["error"] and report.get("result") is None
        assert not (export_directory / "_manifest.json").exists()
    if report["state"] == "refused":
        check_refusal(job, report)
        return
    assert report["state"] in ("succeeded", "failed"), (job, report["error"])
    check_result = check_result or CHECKS[job["kind"]]
    is_defined = check_result(job, schema, selected_records, report.get("result"), export_directory)
    assert is_defined == (report["state"] == "succeeded"), (job, report["error"])
