"""The statistics as exact queries."""

import argparse
import math
from fractions import Fraction

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from bench.peers.engines import Engine
from bench.peers.sql import build_key_expressions, decode_key, translate_comparison, translate_where
from bench.peers.staging import BIAS, Dataset
from bench.values import Document

TIMESTAMP_BUCKET_MS = 8192
KEYED_KINDS = ("f2", "distinct", "heavy_hitters")


def build_net_sums(dataset: Dataset, jobs: list[Document]) -> tuple[str, str]:
    """Return the aggregates `net_0`, `net_1`, ... of `jobs` and the FROM and WHERE clauses they share."""
    conditions = [translate_where(dataset, job.get("where")) for job in jobs]
    aggregates = []
    for index, (job, condition) in enumerate(zip(jobs, conditions, strict=True)):
        weight = f"sign * {job['weight']}" if job.get("weight") else "sign"
        if dataset.encodings.get(job.get("weight", "")) == "biased":
            raise ValueError(f"job {job['name']}: weight column {job['weight']} has values of 2^63 or more")
        filter_clause = f" filter (where {condition})" if len(set(conditions)) > 1 and condition != "true" else ""
        aggregates.append(f"coalesce(cast(sum({weight}){filter_clause} as bigint), 0) as net_{index}")
    # A disjunction of many conditions costs more than the rows that it removes.
    unique_conditions = sorted(set(conditions))
    shared_condition = "true" if "true" in conditions or len(unique_conditions) > 8 else " or ".join(unique_conditions)
    return ", ".join(aggregates), f"from {dataset.name} where {shared_condition}"


def compute_target_ranks(job: Document, count: int) -> list[int]:
    return [max(1, math.ceil(Fraction(str(percentile)) * count / 100)) for percentile in job["percentiles"]]


def run_percentiles(engine: Engine, dataset: Dataset, jobs: list[Document]) -> list[Document]:
    column = jobs[0]["column"]
    encoding = dataset.encodings[column]
    aggregates, source = build_net_sums(dataset, jobs)

    def fetch_histogram(expression: str, row_source: str) -> pa.Table:
        return engine.run_query(f"select {expression} as bucket, {aggregates} {row_source} group by 1")

    expression = column
    if encoding == "timestamp":
        # Timestamps have high cardinality: find the target buckets first, then refine only those.
        expression = f"({column} & -{TIMESTAMP_BUCKET_MS})"
        histogram = fetch_histogram(expression, source).sort_by("bucket")
        buckets = set()
        for index, job in enumerate(jobs):
            cumulative_counts = np.cumsum(histogram[f"net_{index}"].to_numpy())
            if len(cumulative_counts) and cumulative_counts[-1] > 0:
                positions = np.searchsorted(cumulative_counts, compute_target_ranks(job, int(cumulative_counts[-1])))
                buckets.update(histogram["bucket"].take(positions).to_pylist())
        if buckets:
            expression = (
                f"case when {expression} in ({', '.join(map(str, buckets))}) then {column} else {expression} end"
            )
    histogram = fetch_histogram(expression, source)
    values = histogram["bucket"].to_numpy()
    order = np.argsort(values)
    results: list[Document] = []
    for index, job in enumerate(jobs):
        net_counts = histogram[f"net_{index}"].to_numpy()[order]
        count = int(net_counts.sum())
        if (net_counts < 0).any():
            results.append({"error": f"negative net count in column {column}"})
        elif count == 0:
            results.append({"count": 0, "values": [None] * len(job["percentiles"])})
        else:
            selected = values[order[np.searchsorted(np.cumsum(net_counts), compute_target_ranks(job, count))]].tolist()
            results.append(
                {"count": count, "values": [v + BIAS for v in selected] if encoding == "biased" else selected}
            )
    return results


def run_ranks(engine: Engine, dataset: Dataset, job: Document) -> Document:
    aggregates = ["sum(sign) as total"] + [
        f"sum(case when {translate_comparison(dataset, job['column'], operator, repr(value))} then sign else 0 end) "
        f"as {name}_{index}"
        for index, value in enumerate(job["values"])
        for name, operator in (("less", "<"), ("equal", "="))
    ]
    condition = translate_where(dataset, job.get("where"))
    row = engine.run_query(f"select {', '.join(aggregates)} from {dataset.name} where {condition}").to_pylist()[0]
    return {
        "count": int(row["total"] or 0),
        "ranks": [
            {name: int(row[f"{name}_{index}"] or 0) for name in ("less", "equal")}
            for index in range(len(job["values"]))
        ],
    }


def run_keyed_statistics(
    engine: Engine, dataset: Dataset, jobs: list[Document], options: argparse.Namespace
) -> list[Document]:
    """Run f2, distinct and heavy_hitters jobs that share a key in one GROUP BY."""
    expressions = build_key_expressions(dataset, jobs[0]["key"])
    aggregates, source = build_net_sums(dataset, jobs)
    heavy_hitter_jobs = [job for job in jobs if job["kind"] == "heavy_hitters"]
    total_weights = {}
    if heavy_hitter_jobs:
        totals = engine.run_query("select " + " ".join(build_net_sums(dataset, heavy_hitter_jobs))).to_pylist()[0]
        total_weights = {job["name"]: total for job, total in zip(heavy_hitter_jobs, totals.values(), strict=True)}
    elif options.hash_keys and len(expressions) > 1:
        # The error from 64-bit hash collisions is far below any job's epsilon.
        expressions = [f"{engine.hash_function}({', '.join(expressions)})"]
    key_names = [f"key_{index}" for index in range(len(expressions))]
    outputs = []
    for index, job in enumerate(jobs):
        net = f"net_{index}"
        if job["kind"] == "f2":
            outputs.append(f"sum(cast({net} as double) * {net}) as output_{index}")
        elif job["kind"] == "distinct":
            outputs.append(f"count(*) filter (where {net} != 0) as output_{index}")
        else:
            threshold = max(1, math.ceil(Fraction(str(job["phi"])) * total_weights[job["name"]]))
            item = f"{engine.struct_function}({net}, {', '.join(key_names)})"
            outputs.append(f"{engine.list_function}({item}) filter (where {net} >= {threshold}) as output_{index}")
            outputs.append(f"min({net}) as minimum_{index}")
    keys = ", ".join(f"{expression} as {name}" for expression, name in zip(expressions, key_names, strict=True))
    row = engine.run_query(
        f"select {', '.join(outputs)} from (select {keys}, {aggregates} {source} group by {', '.join(key_names)})"
    ).to_pylist()[0]
    results: list[Document] = []
    for index, job in enumerate(jobs):
        output = row[f"output_{index}"]
        if job["kind"] != "heavy_hitters":
            results.append({"estimate": str(int(output or 0)) if job["kind"] == "f2" else output})
        elif (row[f"minimum_{index}"] or 0) < 0:
            results.append({"error": f"negative net weight {row[f'minimum_{index}']}"})
        else:
            items = sorted((list(item.values()) for item in output or []), key=lambda item: (-item[0], item[1:]))
            results.append(
                {
                    "total_weight": str(total_weights[job["name"]]),
                    "items": [
                        {"key": decode_key(dataset, job["key"], item[1:]), "weight": str(item[0])} for item in items
                    ],
                }
            )
    return results


def run_components(engine: Engine, dataset: Dataset, job: Document) -> Document:
    source, destination = list(dataset.encodings)[:2]
    if dataset.encodings[source] != dataset.encodings[destination]:
        raise ValueError(f"columns {source} and {destination} have different staged encodings")
    links = engine.run_query(
        f"select least({source}, {destination}) as low, greatest({source}, {destination}) as high, "
        f"cast(sum(sign) as bigint) as net_count from {dataset.name} "
        f"where {translate_where(dataset, job.get('where'))} group by 1, 2"
    )
    net_counts = links["net_count"].to_numpy()
    if (net_counts < 0).any():
        return {"error": "a link has a negative net count"}
    devices = pc.dictionary_encode(pa.concat_arrays([links["low"].combine_chunks(), links["high"].combine_chunks()]))
    logged_device_count = len(devices.dictionary)
    endpoints = devices.indices.to_numpy().reshape(2, -1)
    endpoints = endpoints[:, (net_counts > 0) & (endpoints[0] != endpoints[1])]
    graph = coo_matrix((np.ones(endpoints.shape[1]), tuple(endpoints)), shape=(logged_device_count,) * 2)
    label_count = connected_components(graph, directed=False, return_labels=False)
    device_count = int(np.count_nonzero(np.bincount(endpoints.ravel())))
    isolated_device_count = logged_device_count - device_count
    return {
        "component_count": int(label_count) - isolated_device_count,
        "device_count": device_count,
        "isolated_device_count": isolated_device_count,
    }
