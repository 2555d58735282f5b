// A step is one job's share of a round. This file sizes steps for a cluster; no result depends on those sizes.
#pragma once

#include <cmath>

#include "jobs/sketches/protocol.h"
#include "planning/plan.h"

namespace tercet::statistics {

// Up to this many records, netting every key costs less than sketching, and its traffic is bounded by a constant.
inline constexpr uint64_t kMaxSmallRecordCount = uint64_t{1} << 17;

// Up to this many records, a few more days can multiply a job's keys. An incremental job therefore takes steps that
// suit any number of keys, which cost more per record.
inline constexpr uint64_t kMaxGrowingRecordCount = uint64_t{1} << 22;

// A netting step is a full shuffle if it is expected to send this many entries per record of the dataset.
inline constexpr double kMinFullShuffleShare = 0.25;

// The fields of a statistics job.
struct Query {
  JobSpec job;
  uint64_t fields_hash = 0;  // Of hash_job_fields, if the job is incremental.
  std::vector<ColumnTerm> key;
  WeightSpec weight;
  uint8_t weight_bit_count = 0;  // Of the greatest magnitude; 0 without a weight column.
  bool may_have_negative_weights = false;
  bool has_short_key = false;  // If so, the packed key is one word, and never has all bits set.
  double epsilon = 0;
  double delta = 0;
  double phi = 0;
  // An estimate from the dataset's summary, which may cover more than the snapshot. No result may depend on it.
  double max_key_count = INFINITY;
  double key_domain_size = INFINITY;  // A bound from the key's types alone.
  uint64_t filter_bytes = 0;          // Per scan thread.
  uint64_t scan_overhead_bytes = 0;   // The buffers of a scan thread, for this key, weight and filter.
};

// The dataset, the cluster, and how the statistics on the dataset use a worker.
struct Resources {
  Resources(const DatasetProfile& dataset, const ClusterProfile& cluster, bool is_incremental = false);

  // Returns the memory that one table of `query` may take in a scan thread, in any step.
  uint64_t get_max_table_bytes(const Query& query) const;

  Schema schema;
  uint64_t record_count;
  uint64_t retraction_count;
  uint64_t stored_bytes;  // Of one replica.
  ClusterProfile cluster;
  bool is_incremental;  // Of all the jobs.
  uint32_t scan_thread_count;
  uint64_t producer_count;  // Scan threads, over the cluster, that have records.
  uint64_t task_bytes;      // The memory that a task should stay within.
  uint64_t reducer_table_bytes;
};

// What a netting step expects to pass its filters, over the cluster.
struct NettingLoad {
  double record_count = 0;
  double key_count = 0;
  double hot_key_count = 0;  // Keys that may repeat often, and that are not in `record_count`.
};

// The keys that the summary of a slice holds, as in NettingSpec. All slices of a step that have filters have the same.
struct SliceKeys {
  uint64_t max_hash = UINT64_MAX;
  std::vector<BucketFilter> bucket_filters;
  NettingLoad load;
};

struct Step {
  std::string name;
  const Query* query = nullptr;
  std::vector<std::pair<KeySpec, Aggregation>> aggregations;
  std::vector<Reduction> reductions;  // Reduction i has partition index i.
  double expected_bytes = 0;          // Of the partials, over the cluster.
  uint64_t max_report_bytes = 0;      // Of the lists in all reports.
  double local_record_count = 0;      // Expected in one producer's net table.
  bool is_full_shuffle = false;
  bool nets_all_keys = false;  // Unless it is a pilot with more keys than it keeps.
  NettingLoad load;
  double merged_bytes = 0;  // Of the reducers' sums.

  // The remaining members are for incremental jobs.
  // If set, widens `keys`, which start as the step's, so that a slice's summary also serves other nights.
  // `record_count` estimates the slice's records. `pilot` may be null.
  std::function<void(double record_count, const SliceSample* pilot, SliceKeys& keys)> select_slice_keys;
  uint64_t kept_filter_bytes = 0;     // Of the encoded filters that it selects.
  bool accepts_missing_keys = false;  // Whether a summary serves even if it lacks some of the step's keys.
  bool is_repetition = false;         // It computes the last step again, because its summaries lacked too many.
  std::vector<SliceScan> slices;
  std::vector<BucketFilter> summary_filters;  // Of the keys that the reducers take from the summaries.
  // Report::is_bucket_incomplete, or empty if the gross weights of those buckets would exceed `max_report_bytes`.
  Bytes is_bucket_weighed;
  double kept_bytes = 0;  // Of the summaries that the reducers read.

  double get_partition_bytes() const { return expected_bytes / reductions.size(); }
};

// The rows of a sketch. Row i uses half i % 2 of hash function i / 4: its low codes if i % 4 >= 2.
struct CounterRows {
  CounterKind kind = CounterKind::kCountMin;
  uint32_t row_count = 0;
  uint32_t bucket_count = 0;
  SamplingPolicy sampling;  // Of Count-Min rows.
};

// The reports of the step are in row order, with equally many per row. `reduction` is the template of the reductions.
Step build_counter_step(std::string name, const Query& query, const Resources& resources, CounterRows rows,
                        Reduction reduction);

// Chooses the sizes in `netting`, and the partitions. A pilot uses half 1 of hash function `function_index`, and any
// other table half 0.
Step build_netting_step(std::string name, const Query& query, const Resources& resources, NettingSpec netting,
                        NettingLoad load, Reduction reduction, uint32_t function_index = 0);

// Returns the size of the partials that the producers send for `record_count` records.
double estimate_counter_bytes(const Step& step, const Resources& resources, double record_count);
// Returns the size of the partials that the producers send for `load`.
double estimate_netting_bytes(const Query& query, const Resources& resources, const NettingSpec& netting,
                              NettingLoad load);
// Returns whether a netting step that sends `size` bytes is a full shuffle.
bool is_full_shuffle(const Resources& resources, const NettingSpec& netting, double size);
// Sizes the producers' table and buffer of a netting step for `load`.
void size_net_table(Step& step, const Resources& resources, NettingLoad load);

}  // namespace tercet::statistics
