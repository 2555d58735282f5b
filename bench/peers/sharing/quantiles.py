"""Exact percentiles and ranks from shared bucket columns."""

import numpy as np

from bench.peers.sharing.encoding import (
    EncodedDataset,
    compute_buckets,
    list_used_fields,
    quote_fields,
)
from bench.peers.sharing.engine import (
    BUCKET_LEVEL_MAXIMUM,
    Int64Array,
    SharedEngine,
    partition_jobs,
)
from bench.peers.statistics import compute_target_ranks
from bench.values import Document


def run_order_statistics(engine: SharedEngine, encoded: EncodedDataset, jobs: list[Document]) -> list[Document]:
    """Run the percentiles and ranks of one column: a histogram per filter, then one scan for all target buckets."""
    column = jobs[0]["column"]
    minimum, maximum = encoded.ranges[column]
    bucket_column, target_table = f"{column}_bucket", encoded.get_table(f"{column}_targets")
    # Each of these values is alone in its bucket.
    small_values = minimum + np.arange(min(BUCKET_LEVEL_MAXIMUM, maximum - minimum + 1))
    small_buckets = compute_buckets(encoded, column, small_values)

    def fetch_histogram(expression: str, source: str) -> tuple[Int64Array, Int64Array]:
        table = engine.run_query(f"select {expression}::bigint, count(*) from {source} group by {expression}")
        values, counts = (array.to_numpy() for array in table.columns)
        order = np.argsort(values)
        return values[order], counts[order]

    def build_bucket_condition(buckets: Int64Array) -> str:
        return f"{bucket_column} in (select unnest({buckets.tolist()}::usmallint[]))"

    def find_target_buckets(group: list[Document]) -> tuple[Int64Array, Int64Array, Int64Array]:
        condition = encoded.translate_where(group[0].get("where"))
        buckets, counts = fetch_histogram(bucket_column, f"{encoded.get_table('live')} where {condition}")
        is_target = np.zeros(len(buckets), bool)
        for job in group:
            if job["kind"] == "ranks":
                values = np.array([min(max(value, minimum), maximum) for value in job["values"]], np.int64)
                is_target |= np.isin(buckets, compute_buckets(encoded, column, values))
            elif len(buckets):
                is_target[np.searchsorted(np.cumsum(counts), compute_target_ranks(job, int(counts.sum())))] = True
        return buckets, counts, buckets[is_target & (buckets > small_buckets[-1])]

    def refine_targets(index: int) -> dict[str, Document]:
        buckets, counts, target_buckets = histograms[index]
        is_small = buckets <= small_buckets[-1]
        values, value_counts = small_values[np.searchsorted(small_buckets, buckets[is_small])], counts[is_small]
        if len(target_buckets):
            condition = encoded.translate_where(groups[index][0].get("where"))
            large_values, large_counts = fetch_histogram(
                column, f"{target_table} where {condition} and {build_bucket_condition(target_buckets)}"
            )
            values, value_counts = np.append(values, large_values), np.append(value_counts, large_counts)
        # Records in the remaining buckets contribute only their counts.
        is_skipped = ~is_small & ~np.isin(buckets, target_buckets)
        skipped_totals, value_totals = (np.append(0, np.cumsum(array)) for array in (counts[is_skipped], value_counts))

        def count_at_most(limits: Int64Array) -> Int64Array:
            skipped_counts = skipped_totals[
                np.searchsorted(buckets[is_skipped], compute_buckets(encoded, column, limits))
            ]
            return np.asarray(skipped_counts + value_totals[np.searchsorted(values, limits, "right")])

        def compute_rank(value: int) -> Document:
            if not minimum <= value <= maximum:
                return {"less": count if value > maximum else 0, "equal": 0}
            equal_count = int(value_counts[values == value].sum())
            return {"less": int(count_at_most(np.array([value]))[0]) - equal_count, "equal": equal_count}

        count, results = int(counts.sum()), {}
        for job in groups[index]:
            if job["kind"] == "ranks":
                result: Document = {"ranks": [compute_rank(value) for value in job["values"]]}
            elif count == 0:
                result = {"values": [None] * len(job["percentiles"])}
            else:
                result = {
                    "values": values[np.searchsorted(count_at_most(values), compute_target_ranks(job, count))].tolist()
                }
            results[job["name"]] = {"count": count} | result
        return results

    groups = partition_jobs(jobs, lambda job: job.get("where"))
    histograms = engine.map_concurrently(find_target_buckets, groups)
    all_target_buckets = np.unique(np.concatenate([target_buckets for _, _, target_buckets in histograms]))
    if len(all_target_buckets):
        engine.run_query(
            f"create table {target_table} as select {quote_fields(list_used_fields(encoded, jobs))}, {bucket_column} "
            f"from {encoded.get_table('live')} where {build_bucket_condition(all_target_buckets)}"
        )
    group_results = engine.map_concurrently(refine_targets, range(len(groups)))
    result_by_name = {name: result for results in group_results for name, result in results.items()}
    return [result_by_name[job["name"]] for job in jobs]
