"""F2, distinct counts and heavy hitters, estimated only where a job's `epsilon` and `delta` hold."""

import math
from collections.abc import Iterable
from fractions import Fraction

import numpy as np
import pyarrow as pa

from bench.peers import sql
from bench.peers.sharing.encoding import (
    EncodedDataset,
    list_used_fields,
    quote_fields,
)
from bench.peers.sharing.engine import (
    MAXIMUM_CANDIDATE_COUNT,
    PERFECT_HASH_BITS,
    SAMPLE_DIVISOR,
    SharedEngine,
    partition_jobs,
)
from bench.peers.sharing.sorts import (
    format_projections,
    pack_fields,
)
from bench.values import Document


def get_weight(job: Document) -> str:
    return job.get("weight") or "1"


def build_weight_sum(weight: str) -> str:
    return "count(*)" if weight == "1" else f"sum({weight})::bigint"


def create_sample(engine: SharedEngine, encoded: EncodedDataset, jobs: list[Document]) -> int:
    """Sample each live record with probability min(1, weight / sampling_interval), and return sampling_interval."""
    weight = get_weight(jobs[0])
    (total_weight,) = engine.fetch_row(f"select coalesce(sum({weight}), 0) from {encoded.get_table('live')}")
    sampling_interval = SAMPLE_DIVISOR * total_weight // max(1, encoded.live_count) + 1
    engine.run_query(
        f"create table {encoded.get_table(f'sample_{weight}')} as "
        f"select {quote_fields(list_used_fields(encoded, jobs))}, "
        f"greatest({weight}::double, {sampling_interval}::double) as sample_weight "
        f"from {encoded.get_table('live')} where hash(rowid + 1) % {sampling_interval}::ubigint < {weight}::ubigint"
    )
    return int(sampling_interval)


def build_key_expression(encoded: EncodedDataset, key: list[str]) -> str:
    """Return the packed key if it fits in one word, and otherwise its 64-bit hash."""
    words = list(pack_fields(encoded, key, "word")[0].values())
    return words[0] if len(words) == 1 else f"hash({', '.join(words)})"


def has_perfect_hash(encoded: EncodedDataset, key: list[str]) -> bool:
    # DuckDB reserves two additional values per field.
    return (
        sum((encoded.ranges[field][1] - encoded.ranges[field][0] + 2).bit_length() for field in key)
        <= PERFECT_HASH_BITS
    )


def format_heavy_hitters(
    encoded: EncodedDataset, job: Document, total_weight: int, rows: Iterable[list[int]]
) -> Document:
    """Each element of `rows` is a candidate's exact weight followed by its encoded key fields."""
    threshold = max(1, math.ceil(Fraction(str(job["phi"])) * total_weight))
    items = []
    for weight, *codes in (row for row in rows if row[0] >= threshold):
        values = []
        for field, code in zip(job["key"], codes, strict=True):
            dictionary = encoded.dictionaries.get(field)
            values += [int(dictionary.high[code]), int(dictionary.low[code])] if dictionary else [code]
        items.append((-weight, values))
    return {
        "total_weight": str(total_weight),
        "items": [
            {"key": sql.decode_key(encoded.source, job["key"], values), "weight": str(-negated_weight)}
            for negated_weight, values in sorted(items)
        ],
    }


def aggregate_exactly(engine: SharedEngine, encoded: EncodedDataset, jobs: list[Document]) -> list[Document]:
    """Run jobs with the same `key` and `where` in one GROUP BY."""
    key = jobs[0]["key"]
    source = f"{encoded.get_table('live')} where {encoded.translate_where(jobs[0].get('where'))}"
    groups, fields = pack_fields(encoded, key, "word")
    if has_perfect_hash(encoded, key):
        groups = fields = {field: f'"{field}"' for field in key}
    elif all(job["kind"] != "heavy_hitters" for job in jobs):
        groups = {"word": build_key_expression(encoded, key)}
    sums = {f"sum_{get_weight(job)}": build_weight_sum(get_weight(job)) for job in jobs if job["kind"] != "distinct"}
    outputs = []
    for job in jobs:
        weight = f"sum_{get_weight(job)}"
        if job["kind"] == "distinct":
            outputs.append("count(*)")
        elif job["kind"] == "f2":
            outputs.append(f"coalesce(sum({weight}::double * {weight}), 0)")
        else:
            # format_heavy_hitters applies the exact threshold.
            outputs.append(
                f"row(coalesce(sum({weight}), 0), "
                f"(select list([{weight}, {', '.join(fields[field] for field in key)}]) "
                f"from key_sums where {weight} > (select sum({weight})::double * {job['phi'] * 0.99:e} from key_sums)))"
            )
    row = engine.fetch_row(
        f"with key_sums as (select {format_projections(groups | sums)} from {source} group by {quote_fields(groups)}) "
        f"select {', '.join(outputs)} from key_sums"
    )
    return [
        format_heavy_hitters(encoded, job, output[0], output[1] or [])
        if job["kind"] == "heavy_hitters"
        else {"estimate": str(int(output)) if job["kind"] == "f2" else output}
        for job, output in zip(jobs, row, strict=True)
    ]


def aggregate_candidates(
    engine: SharedEngine, encoded: EncodedDataset, sampling_intervals: dict[str, int], jobs: list[Document]
) -> list[Document] | None:
    """Run f2 and heavy_hitters jobs with the same `key` and `where` from exact sums of their largest keys.

    By the Chernoff bound, the sample estimate of a key of weight w is below w / 4 with probability at most
    exp(-0.4 * w / sampling_interval). With probability 1 - delta, every key that is no candidate therefore
    weighs less than `cutoff`, and these keys add at most cutoff * remaining_weight to F2.
    Return None if that does not meet the bounds of every job.
    """
    key, condition = jobs[0]["key"], encoded.translate_where(jobs[0].get("where"))
    key_expression = build_key_expression(encoded, key)
    cutoffs, candidate_tables = {}, []
    for group in partition_jobs(jobs, get_weight):
        weight = get_weight(group[0])
        source = f"{encoded.get_table(f'sample_{weight}')} where {condition}"
        delta = min(job.get("delta", 1e-6) for job in group)
        minimum_cutoff = sampling_intervals[weight] * math.log((1 + encoded.live_count / SAMPLE_DIVISOR) / delta) / 0.4
        (estimated_total,) = engine.fetch_row(f"select coalesce(sum(sample_weight), 0) from {source}")
        table = engine.run_query(
            f"select {key_expression} as candidate, [{quote_fields(key)}]::bigint[] as codes, "
            "sum(sample_weight) as estimate "
            f"from {source} group by {quote_fields(key)} having estimate >= {minimum_cutoff / 4:.17e}"
        )
        estimates = table["estimate"].to_numpy()
        estimated_remainder = max(estimated_total - estimates.sum(), minimum_cutoff)
        maximum_cutoffs = []
        for job in group:
            if job["kind"] == "f2":
                allowed_error = job.get("epsilon", 0.02) * float(np.square(estimates).sum())
                if minimum_cutoff * estimated_remainder > 1.9 * allowed_error:
                    return None
                maximum_cutoffs.append(allowed_error / estimated_total)
            elif minimum_cutoff > job["phi"] * estimated_total:
                return None
            else:
                maximum_cutoffs.append(job["phi"] * estimated_total)
        cutoffs[weight] = max(minimum_cutoff, 0.8 * min(maximum_cutoffs))
        candidate_tables.append(table.filter(estimates >= cutoffs[weight] / 4))
    candidates = pa.concat_tables(candidate_tables)
    candidates = candidates.take(np.unique(candidates["candidate"].to_numpy(), return_index=True)[1])
    if len(candidates) > MAXIMUM_CANDIDATE_COUNT:
        return None
    # Group len(candidates) has the records of all other keys.
    table = engine.run_query(
        f"select coalesce(candidate_index, {len(candidates)})::smallint, {', '.join(map(build_weight_sum, cutoffs))} "
        f"from {encoded.get_table('live')} left join candidates on candidate = {key_expression} "
        f"where {condition} group by 1",
        candidates=pa.table(
            {
                "candidate": candidates["candidate"],
                "candidate_index": np.arange(len(candidates), dtype=np.int16),
            }
        ),
    )
    results = []
    for job in jobs:
        weight = get_weight(job)
        sums = np.zeros(len(candidates) + 1, np.int64)
        sums[table.column(0).to_numpy()] = table.column(1 + list(cutoffs).index(weight)).to_numpy()
        if job["kind"] == "f2":
            lower_bound, epsilon = float(np.square(sums[:-1], dtype=float).sum()), job.get("epsilon", 0.02)
            estimate = max(lower_bound, (1 - epsilon) * (lower_bound + cutoffs[weight] * int(sums[-1])))
            if math.ceil(estimate) > (1 + epsilon) * lower_bound:
                return None
            results.append({"estimate": str(math.ceil(estimate))})
        else:
            total_weight = sum(sums.tolist())
            if cutoffs[weight] > job["phi"] * total_weight:
                return None
            indexes = np.flatnonzero(sums[:-1] > 0.99 * job["phi"] * total_weight)
            rows = ([int(sums[index]), *candidates["codes"][index].as_py()] for index in indexes)
            results.append(format_heavy_hitters(encoded, job, total_weight, rows))
    return results


def estimate_distinct(engine: SharedEngine, encoded: EncodedDataset, jobs: list[Document]) -> list[Document] | None:
    """Run distinct jobs with the same `key` and `where` on a k-partition MinHash sketch of the live records.

    The maximum-likelihood estimate has a relative variance of at most 1 / partition_count, and the sketch is
    sized by the Chernoff bound of the gamma distribution. Return None if the sketch would exceed
    2^17 partitions, or if there are so few keys that single collisions could exceed `epsilon`.
    """
    epsilon = min(job.get("epsilon", 0.02) for job in jobs)
    exponent = math.log(2 / min(job.get("delta", 1e-6) for job in jobs))
    partition_count = 1 << math.ceil(2 * exponent * (1 + epsilon) ** 2 / epsilon**2).bit_length()
    if partition_count > 2**17:
        return None
    # DuckDB infers the value range, which perfect hashing needs, from a 16-bit type or a CASE expression.
    groups = f"(key_hash & {(partition_count - 1) & 0xFFFF})::usmallint"
    if partition_count == 2**17:
        groups = f"case when key_hash & {2**16} = 0 then 0 else 1 end, {groups}"
    occupied_count, minimum_sum = engine.fetch_row(
        f"select count(*), sum(minimum_hash::double) from (select min(key_hash) as minimum_hash from "
        f"(select hash({build_key_expression(encoded, jobs[0]['key'])}) as key_hash from {encoded.get_table('live')} "
        f"where {encoded.translate_where(jobs[0].get('where'))}) group by {groups})"
    )
    if occupied_count < 2 * exponent / epsilon:
        return None
    estimate = partition_count * occupied_count / (minimum_sum / 2**64 + partition_count - occupied_count)
    return [{"estimate": round(estimate)}] * len(jobs)


def run_keyed_statistics(
    engine: SharedEngine, encoded: EncodedDataset, sampling_intervals: dict[str, int], jobs: list[Document]
) -> list[Document]:
    """Run f2, distinct and heavy_hitters jobs with the same `key` and `where`."""
    if engine.options.exact or has_perfect_hash(encoded, jobs[0]["key"]):
        return aggregate_exactly(engine, encoded, jobs)
    result_by_name: dict[str, Document] = {}
    for group in partition_jobs(jobs, lambda job: job["kind"] == "distinct"):
        if group[0]["kind"] == "distinct":
            results = estimate_distinct(engine, encoded, group)
        else:
            results = aggregate_candidates(engine, encoded, sampling_intervals, group)
        if results is None:
            return aggregate_exactly(engine, encoded, jobs)
        result_by_name |= {job["name"]: result for job, result in zip(group, results, strict=True)}
    return [result_by_name[job["name"]] for job in jobs]
