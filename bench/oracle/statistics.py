"""For each kind of statistic, a function that computes the exact answer and one that checks a result against it.

An expected value is JSON. It is {"error": reason} if the job must fail.
"""

import math
from fractions import Fraction
from typing import Any

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from bench.oracle.dataset import Dataset
from bench.oracle.mismatch import check_condition, check_equal
from bench.values import EDGE_SCHEMA, Document, format_literal, get_order_key, parse_value


def parse_fraction(number: float) -> Fraction:
    return Fraction(str(number))


def parse_printed_value(value: Any, column_type: str) -> tuple[bool, Any]:
    if column_type in ("ip", "ipv4", "timestamp"):
        check_condition(isinstance(value, str), f"the {column_type} value {value!r} is not text")
    return get_order_key(parse_value(value, column_type))


def parse_decimal_string(description: str, value: Any) -> int:
    check_condition(isinstance(value, str), f"{description} is {value!r}, expected a decimal string")
    return int(value)


def compute_percentiles(dataset: Dataset, job: Document) -> Document:
    source = dataset.build_source(job)
    (count,) = dataset.fetch_row(f"select coalesce(sum(sign), 0) {source}")
    if count < 0:
        return {"error": "the net count is negative"}
    if count == 0 or not job["percentiles"]:
        return {"count": count, "values": [None] * len(job["percentiles"])}
    targets = (max(1, math.ceil(parse_fraction(percentile) * count / 100)) for percentile in job["percentiles"])
    # The memory of FILTER clauses grows with the square of their number.
    minimums = (f"min(case when cumulative_count >= {target} then value end)" for target in targets)
    column = dataset.get_column(job["column"])
    histograms = (
        f"select {column} as value, sum(sign)::bigint as net_count {share} group by 1"
        for share in dataset.list_sources(job, [column])
    )
    values = dataset.fetch_row(
        f"create temp table counts as {'; insert into counts '.join(histograms)}; select {', '.join(minimums)} from ("
        "select value, sum(net_count) over (order by value rows unbounded preceding) as cumulative_count from counts)"
    )
    return {"count": count, "values": list(values)}


def check_percentiles(dataset: Dataset, job: Document, result: Document, expected: Document) -> None:
    check_equal("count", result["count"], expected["count"])
    column_type = dataset.schema[job["column"]]
    check_equal(
        f"the canonical form of values={result['values']}",
        [None if value is None else parse_printed_value(value, column_type) for value in result["values"]],
        [None if value is None else get_order_key(value) for value in expected["values"]],
    )


def compute_ranks(dataset: Dataset, job: Document) -> Document:
    column, column_type = dataset.get_column(job["column"]), dataset.schema[job["column"]]
    literals = [format_literal(parse_value(value, column_type), column_type) for value in job["values"]]
    conditions = ["true", *(f"{column} {operator} {literal}" for literal in literals for operator in "<=")]
    sums = ", ".join(f"coalesce(sum(case when {condition} then sign end), 0)" for condition in conditions)
    count, *counts = dataset.fetch_row(f"select {sums} {dataset.build_source(job)}")
    ranks = [{"less": less, "equal": equal} for less, equal in zip(counts[::2], counts[1::2], strict=True)]
    return {"count": count, "ranks": ranks}


def check_exact_fields(dataset: Dataset, job: Document, result: Document, expected: Document) -> None:
    for name, value in expected.items():
        check_equal(name, result[name], value)


def build_weight(dataset: Dataset, job: Document) -> str:
    if not job.get("weight"):
        return "sum(sign)"
    column = dataset.get_column(job["weight"])
    return f"sum(case when sign > 0 then {column} else 0 end) - sum(case when sign < 0 then {column} else 0 end)"


def query_net_weights(dataset: Dataset, job: Document, selection: str) -> list[tuple[Any, ...]]:
    """Apply `selection` to the keys' fields and net `weight`, in each pass over a share of the keys."""
    fields = list(map(dataset.build_key_field, job["key"]))
    key, weight = ", ".join(fields), build_weight(dataset, job)
    return [
        row
        for source in dataset.list_sources(job, fields)
        for row in dataset.execute_query(
            f"from (select {key}, {weight} as weight {source} group by {key}) {selection}"
        ).fetchall()
    ]


def compute_f2(dataset: Dataset, job: Document) -> Document:
    # A square can pass 2^128. The rounding error of a double is far below any epsilon.
    rows = query_net_weights(dataset, job, "select fsum(weight::double ** 2)")
    return {"estimate": sum(int(total or 0) for (total,) in rows)}


def compute_distinct(dataset: Dataset, job: Document) -> Document:
    return {"estimate": sum(count for (count,) in query_net_weights(dataset, job, "select count(*) where weight != 0"))}


def check_estimate(dataset: Dataset, job: Document, result: Document, expected: Document) -> None:
    estimate, exact_value, epsilon = result["estimate"], expected["estimate"], job.get("epsilon", 0.02)
    if job["kind"] == "f2":
        estimate = parse_decimal_string("estimate", estimate)
    check_condition(
        abs(estimate - exact_value) <= parse_fraction(epsilon) * exact_value,
        f"estimate={estimate} is not within epsilon={epsilon} of {exact_value}",
    )


def get_heavy_hitter_bounds(job: Document) -> tuple[Fraction, Fraction]:
    phi = parse_fraction(job["phi"])
    return phi, parse_fraction(job["epsilon"]) if "epsilon" in job else phi / 2


def compute_heavy_hitters(dataset: Dataset, job: Document) -> Document:
    """List every key that may be reported, as its fields followed by its net weight."""
    (total_weight,) = dataset.fetch_row(f"select coalesce({build_weight(dataset, job)}, 0) {dataset.build_source(job)}")
    if total_weight < 0:
        return {"error": "the total weight is negative"}
    phi, epsilon = get_heavy_hitter_bounds(job)
    threshold = math.ceil((phi - epsilon) * total_weight)
    keys = query_net_weights(dataset, job, f"where weight >= {threshold}") if total_weight else []
    return {"total_weight": total_weight, "keys": keys}


def parse_printed_key(dataset: Dataset, job: Document, key: list[Any]) -> tuple[Any, ...]:
    values = []
    for field, value in zip(job["key"], key, strict=True):
        name, *prefix_lengths = field.split("/")
        if prefix_lengths:
            address, _, prefix_length = value.partition("/")
            check_equal(f"the prefix length of {value}", prefix_length, prefix_lengths[":" in address])
            value = address
        values.append(parse_printed_value(value, dataset.schema[name]))
    return tuple(values)


def check_heavy_hitters(dataset: Dataset, job: Document, result: Document, expected: Document) -> None:
    total_weight = expected["total_weight"]
    check_equal("total_weight", result["total_weight"], str(total_weight))
    phi, epsilon = get_heavy_hitter_bounds(job)
    unreported_weights = {tuple(map(get_order_key, row[:-1])): row[-1] for row in expected["keys"]}
    order_keys = []
    for item in result["items"]:
        key, weight = parse_printed_key(dataset, job, item["key"]), parse_decimal_string("weight", item["weight"])
        check_condition(key in unreported_weights, f"item {item} is repeated or below (phi - epsilon) * total_weight")
        exact_weight = unreported_weights.pop(key)
        check_condition(
            abs(weight - exact_weight) <= epsilon * total_weight, f"item {item} has the net weight {exact_weight}"
        )
        order_keys.append((-weight, key))
    check_condition(order_keys == sorted(order_keys), "items are not ordered by descending weight, then by key")
    missing = {key: weight for key, weight in unreported_weights.items() if weight >= phi * total_weight}
    check_condition(not missing, f"items lacks these keys and weights: {missing}")


def compute_components(dataset: Dataset, job: Document) -> Document:
    default_columns = EDGE_SCHEMA if EDGE_SCHEMA.keys() <= dataset.schema.keys() else dataset.schema
    first, second = map(dataset.get_column, job.get("columns") or default_columns)
    cursor = dataset.execute_query(
        f"create temp table links as select least({first}, {second}) as low, greatest({first}, {second}) as high,"
        f" sum(sign) as net_count {dataset.build_source(job)} group by 1, 2;"
        "create temp table devices as select device, row_number() over () - 1 as index"
        " from (select low as device from links union select high from links)"
    )
    (logged_device_count,) = cursor.execute("select count(*) from devices").fetchall()[0]
    live_links = cursor.execute(
        "select low_device.index as low, high_device.index as high from links, devices low_device, devices high_device"
        " where links.low = low_device.device and links.high = high_device.device"
        " and net_count > 0 and links.low != links.high"
    ).to_arrow_table()
    endpoints = tuple(column.to_numpy() for column in live_links.columns)
    graph = coo_matrix((np.ones(len(live_links)), endpoints), shape=(logged_device_count,) * 2)
    component_sizes = np.bincount(connected_components(graph, directed=False)[1])
    return {
        "component_count": int((component_sizes > 1).sum()),
        "device_count": int(component_sizes[component_sizes > 1].sum()),
        "isolated_device_count": int((component_sizes == 1).sum()),
    }
