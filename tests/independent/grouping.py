"""The definitions of grouped jobs in plain Python, and seeded jobs of those kinds."""

import functools
import ipaddress
import itertools
import math
from collections import Counter, defaultdict
from fractions import Fraction

from independent import generator, model

PREFIX_LABELS = {
    "0.0.0.0/1": "low", "0.0.0.0/32": "zero", "64.0.0.0/3": "", "224.0.0.0/3": "é, \"x\"", "255.255.255.255/32": "low",
    "::/1": "six", "::/96": "a/b=c", "ffff::/16": "z" * 255,
}  # fmt: skip
NETWORKS = sorted(map(ipaddress.ip_network, PREFIX_LABELS), key=lambda network: -network.prefixlen)
UNIT_MILLISECONDS = {"s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
UNSIGNED_COLUMNS = ["a", "tiny", "port", "size"]


def write_prefix_table(path):
    """Return the manifest field `tables`, which names the table `owner`."""
    rows = ['{},"{}"\n'.format(prefix, label.replace('"', '""')) for prefix, label in PREFIX_LABELS.items()]
    path.write_text("".join(["prefix,label\n", *rows]))
    return {"owner": {"file": str(path)}}


def look_up_label(value):
    is_mapped = isinstance(value, bytes) and value.startswith(model.MAPPED_PREFIX)
    address = ipaddress.ip_address(value[12:] if is_mapped else value)
    return next((PREFIX_LABELS[str(network)] for network in NETWORKS if address in network), "").encode()


def parse_term(term, schema):
    """Return a term's output name, its type, its column, and the function from the column's value to its own."""
    if term.endswith(")"):
        column = term[:-1].partition("(")[2]
        return f"owner_{column}", "string(255)", column, look_up_label
    column, *arguments = term.split("/")
    if not arguments:
        return column, schema[column], column, lambda value: value
    if schema[column] != "timestamp":
        return column, schema[column], column, lambda value: model.mask_address(value, *map(int, arguments))
    width = get_bin_milliseconds(term)
    return column, "timestamp", column, lambda value: value // width * width


def get_bin_milliseconds(term):
    return int(term.partition("/")[2][:-1]) * UNIT_MILLISECONDS[term[-1]]


def evaluate_terms(terms, schema, records):
    """Return the tuple of `terms` for each record."""
    columns = []
    for term in terms:
        _, _, column, convert_value = parse_term(term, schema)
        index = list(schema).index(column)
        columns.append(list(map(functools.cache(convert_value), (record[index] for record in records))))
    return zip(*columns, strict=True) if terms else [()] * len(records)


def get_term_schema(job, schema):
    return dict(parse_term(term, schema)[:2] for term in job.get("group_by", []))


def check_exported_rows(expected, output_schema, result, export_directory):
    actual, part_count = model.read_export(export_directory, output_schema, has_sign=False)
    assert (result["record_count"], result["part_count"]) == (len(expected), part_count)
    assert not [pair for pair in itertools.zip_longest(actual, expected) if pair[0] != pair[1]][:1]


def compute_totals(job, schema, records):
    """Return the figures of each group, by its terms."""
    sum_indexes = [list(schema).index(name) for name in job.get("sum", [])]
    keys = list(evaluate_terms(job.get("group_by", []), schema, records))
    figure_count = 1 + len(sum_indexes) + ("distinct" in job)
    groups = {key: [0] * figure_count for key in (keys if "group_by" in job else [()])}
    tuple_counts = Counter()
    for key, values, record in zip(
        keys, evaluate_terms(job.get("distinct", []), schema, records), records, strict=True
    ):
        for index, weight in enumerate([1, *map(record.__getitem__, sum_indexes)]):
            groups[key][index] += weight * record[-1]
        tuple_counts[key, values] += record[-1]
    for (key, _), count in tuple_counts.items() if "distinct" in job else []:
        groups[key][-1] += count != 0
    return {key: figures for key, figures in groups.items() if any(figures) or not key}


def check_totals(job, schema, records, result, export_directory):
    output_schema = get_term_schema(job, schema) | {"count": "i64"}
    output_schema |= {f"sum_{name}": "sum" for name in job.get("sum", [])}
    output_schema |= {"distinct_count": "i64"} if "distinct" in job else {}
    expected = sorted((*key, *figures) for key, figures in compute_totals(job, schema, records).items())
    if "limit" in job:
        prefix_length, figure_index = len(job.get("limit_per", [])), list(output_schema).index(job["order_by"])
        expected = [
            row
            for _, rows in itertools.groupby(expected, lambda row: row[:prefix_length])
            for row in sorted(rows, key=lambda row: -row[figure_index])[: job["limit"]]
        ]
    if "group_by" in job and ("limit" not in job or "limit_per" in job):
        check_exported_rows(expected, output_schema, result, export_directory)
        return True
    assert all(list(row) == list(output_schema) for row in result["rows"])
    actual = [tuple(map(model.parse_value, output_schema.values(), row.values())) for row in result["rows"]]
    assert not [pair for pair in itertools.zip_longest(actual, expected) if pair[0] != pair[1]][:1]
    return True


def select_percentile(value_counts, percentile):
    rank = max(1, math.ceil(Fraction(str(percentile)) * value_counts.total() / 100))
    values = sorted(value_counts)
    prefix_counts = itertools.accumulate(map(value_counts.get, values))
    return next(value for value, count in zip(values, prefix_counts, strict=True) if count >= rank)


def check_percentiles(job, schema, records, result, export_directory):
    value_index, bins = list(schema).index(job["column"]), job.get("sum_per")
    if bins:
        bounds = (model.parse_value("timestamp", bins[name]) for name in ("from", "to"))
        bin_starts = range(*bounds, get_bin_milliseconds(bins["bin"]))
    counts, weights = Counter(), defaultdict(Counter)  # A group's weights are sums by bin, or counts by value.
    keys = evaluate_terms(job["group_by"] + [bins["bin"] if bins else job["column"]], schema, records)
    for key, record in zip(keys, records, strict=True):
        if not bins or key[-1] in bin_starts:
            counts[key[:-1]] += record[-1]
            weights[key[:-1]][key[-1]] += record[-1] * (record[value_index] if bins else 1)
    if -counts:
        return False
    expected = []
    for key, count in sorted((+counts).items()):
        value_counts = Counter(weights[key].values()) if bins else weights[key]
        if bins:
            value_counts[0] += len(bin_starts) - len(weights[key])
        expected.append((*key, count, *(select_percentile(value_counts, value) for value in job["percentiles"])))
    names = [f"p{percentile}".replace(".", "_") for percentile in job["percentiles"]]
    output_schema = get_term_schema(job, schema) | {"count": "i64"}
    output_schema |= dict.fromkeys(names, "sum" if bins else schema[job["column"]])
    check_exported_rows(expected, output_schema, result, export_directory)
    return True


def check_job(job, *arguments):
    """As model.check_job, for a job of any kind."""
    check_result = check_totals if job["kind"] == "totals" else check_percentiles if "group_by" in job else None
    model.check_job(job, *arguments, check_result)


def generate_terms(random):
    ipv4_bits, ipv6_bits = random.choice([0, 1, 24, 32]), random.choice([0, 1, 48, 64, 65, 96, 128])
    derived_terms = {
        "v4": f"v4/{ipv4_bits}",
        "address": f"address/{ipv4_bits}/{ipv6_bits}",
        "time": f"time/{random.choice(['1s', '5m', '1h', '1d'])}",
    }
    names = random.sample([*generator.SCHEMA, "owner(v4)", "owner(peer)"], random.choice([1, 1, 2, 4]))
    return [derived_terms.get(name, name) for name in names]


def generate_totals(random):
    job = {"kind": "totals"}
    if random.random() < 0.7:
        job["sum"] = random.sample(UNSIGNED_COLUMNS, random.choice([1, 3]))
    if random.random() < 0.5:
        job["distinct"] = generate_terms(random)
    if random.random() < 0.15:
        return job
    job["group_by"] = generate_terms(random)
    if random.random() < 0.5:
        figures = ["count", *(f"sum_{name}" for name in job.get("sum", []))] + ["distinct_count"] * ("distinct" in job)
        job |= {"order_by": random.choice(figures), "limit": random.choice([1, 7, 10_000])}
        if random.random() < 0.5:
            job["limit_per"] = job["group_by"][: random.randint(1, len(job["group_by"]))]
    return job


def generate_percentiles(random, records):
    job = {"kind": "percentiles", "group_by": generate_terms(random), "percentiles": [50, 0, 100, 99.9]}
    if random.random() < 0.5:
        return job | {"column": random.choice(list(generator.SCHEMA))}
    term = f"time/{random.choice(['1s', '5m', '1d'])}"
    width, (min_time, max_time) = get_bin_milliseconds(term), generator.INTEGER_RANGES["timestamp"]
    center, radius = generator.pick_value(random, records, "time") // width, random.choice([1, 3, 400_000])
    bounds = max(min_time // width, center - radius), min(max_time // width, center + radius)
    start, end = (model.format_value("timestamp", index * width) for index in bounds)
    return job | {"column": random.choice(UNSIGNED_COLUMNS), "sum_per": {"bin": term, "from": start, "to": end}}


def generate_job(random, records, kind):
    """As generator.generate_job, for the kinds `totals` and `percentiles`."""
    job = generate_totals(random) if kind == "totals" else generate_percentiles(random, records)
    if random.random() < 0.6:
        return job, None
    job["where"], _, predicate = generator.generate_filter(random, records, 2)
    return job, predicate
