// The messages between a statistics plan and its tasks. Every round is a scan, which aggregates the records of many
// jobs into partials, and reducers, which merge the partials of one partition each and report on it.
#pragma once

#include <optional>
#include <variant>

#include "sketch/bucket_summary.h"
#include "sketch/counter_table.h"
#include "sketch/key_sample.h"
#include "sketch/net_table.h"
#include "sketch/sampled_count_min.h"
#include "task/summary_access.h"

namespace tercet::statistics {

inline constexpr std::string_view kScanFunction = "statistics.scan.v5";
inline constexpr std::string_view kReduceFunction = "statistics.reduce.v5";

// Returns whether a scan reads `term` from its TermSet. Address masks are applied while a key is hashed.
inline bool is_computed_term(const ColumnTerm& term) {
  return term.kind != TermKind::kColumn && term.kind != TermKind::kMaskedAddress;
}

// A key and its hash function.
struct KeySpec {
  std::vector<ColumnTerm> terms;
  uint64_t seed = 0;
  uint32_t function_index = 0;
  auto operator<=>(const KeySpec&) const = default;
};

struct WeightSpec {
  std::optional<uint32_t> word;  // Without one, every weight is 1.
  Word zero_word = 0;            // The encoding of 0, which is not 0 for a signed type.
  bool operator==(const WeightSpec&) const = default;
};

// Adds records to a range of a CountSketch row.
struct CounterSpec {
  CounterRange range;
  uint32_t slice_bucket_count = 0;  // The buckets of one partition.
  bool uses_low_codes = false;      // Of its hash half.
  uint8_t weight_bit_count = 0;
};

// Adds a random sample of the records to a Count-Min row. Attempts differ, which is an exception to the purity contract
// in task/task.h. That is safe because each partition bounds its own keys, and the keys that pass are netted exactly.
struct CountMinSpec {
  uint32_t bucket_count = 0;
  uint32_t slice_bucket_count = 0;
  SamplingPolicy sampling;
};

// Passes the keys that hash to one of `buckets` in a row of `bucket_count` buckets, a power of two.
struct BucketFilter {
  uint32_t bucket_count = 0;
  std::vector<uint32_t> buckets;
};

inline constexpr NetTableSize kPilotTableSize{.max_entry_count = 3 * kPilotKeyCount / 2,
                                              .slot_count = 4 * kPilotKeyCount};

// Nets the weights of some keys exactly.
struct NettingSpec {
  NetLayout layout;
  NetTableSize table_size;
  uint64_t max_hash = UINT64_MAX;
  bool is_pilot = false;                     // Keeps only the kPilotKeyCount smallest hashes.
  std::vector<BucketFilter> bucket_filters;  // Filter i tests hash half i.
  uint32_t buffer_bytes = 0;                 // Of the EntryPartitioner.
  bool sums_weights = false;                 // Into the Totals.
  // If not 0, a narrow entry has an invertible function of its key, which this odd number selects, in place of the
  // hash. The key is one packed word, and never has all bits set.
  uint64_t key_multiplier = 0;
  // If so, a key's negative weights have their own entry, whose second hash is even. Nothing then cancels.
  bool separates_signs = false;
};

struct Aggregation {
  JobIndex job = 0;
  uint32_t filter_index = 0;
  uint32_t weight_index = 0;
  uint8_t hash_half = 0;
  uint32_t first_partition = 0;
  uint32_t partition_count = 0;
  uint32_t totals_partition_count = 0;  // Its first partitions, which receive the Totals.
  std::variant<CounterSpec, CountMinSpec, NettingSpec> table;
};

// The aggregations of a group look up their first bucket filters in one shared table of 16-bit masks.
inline constexpr size_t kMaxGroupFilterCount = 16;

struct KeyGroup {
  KeySpec key;
  std::vector<uint32_t> words;  // Of the key, in a TermBlock.
  std::vector<Aggregation> aggregations;
};

// How an incremental job treats one slice of the scan.
struct SliceScan {
  uint32_t slice_index = 0;
  // For a NettingSpec: the hash that replaces its `max_hash`, and whether its `bucket_filters` apply.
  uint64_t max_hash = UINT64_MAX;
  bool uses_bucket_filters = false;
};

struct ScanParameters {
  std::vector<std::string> filters;
  std::vector<WeightSpec> weights;
  TermSet terms;
  std::vector<KeyGroup> groups;
  uint64_t update_log_bytes = 0;                          // Per thread.
  std::map<JobIndex, std::vector<SliceScan>> job_slices;  // Of incremental jobs, which skip the other slices.
};

// Returns the index of `value` in `values`, and appends it if it is missing.
template <class T>
uint32_t find_or_append(std::vector<T>& values, const T& value) {
  const size_t index = std::ranges::find(values, value) - values.begin();
  if (index == values.size()) values.push_back(value);
  return index;
}

// The first byte of a chunk.
enum class ChunkKind : uint8_t { kPartial, kTotals };

// Of the records that the job's filters select.
struct Totals {
  uint64_t record_count = 0;  // Includes the retractions.
  uint64_t retraction_count = 0;
  Int128 net_weight = 0;  // Only for heavy hitters.
  uint8_t max_sampling_exponent = 0;

  int64_t get_net_count() const { return static_cast<int64_t>(record_count - 2 * retraction_count); }
  void add_totals(const Totals& other) {
    record_count += other.record_count;
    retraction_count += other.retraction_count;
    net_weight += other.net_weight;
    max_sampling_exponent = std::max(max_sampling_exponent, other.max_sampling_exponent);
  }
};

// What a reducer computes, and the member of Report that holds it.
enum class ReductionKind : uint8_t {
  kSummarizeBuckets,  // bucket_summary
  kSumBucketSquares,  // square_sum
  kFindHeavyBuckets,  // heavy_bucket_bits, kept_bucket_bits, max_heavy_key_count
  kSumKeySquares,     // square_sum
  kCountKeys,         // sample
  kCountPilotKeys,    // sample
  kListHeavyKeys,     // heavy_keys
};

struct Reduction {
  Partition partition;
  ReductionKind kind = ReductionKind::kSumKeySquares;
  std::variant<CounterRange, NetLayout> input;
  uint64_t expected_key_count = 0;  // Sizes the net table.
  uint32_t max_list_size = 0;       // Of top buckets, or of heavy keys.
  double phi = 0;
  std::optional<Int128> total_weight;  // If absent, phi applies to the partition's Totals.
  // For an incremental job: its SummarySeries, its step's partitions, and the keys to take from the summaries.
  uint32_t demand_index = 0;
  uint32_t partition_count = 0;
  uint64_t max_hash = UINT64_MAX;
  bool joins_signs = false;  // See NettingSpec::separates_signs.
};

struct ReduceTask {
  StageId scan = 0;
  std::vector<Reduction> reductions;
  std::optional<SummaryParameters> summaries;  // Set for incremental jobs.
};

struct ReduceParameters {
  uint64_t buffer_bytes = 0;  // Input beyond this is spilled.
  uint64_t table_bytes = 0;
  std::map<uint32_t, std::vector<BucketFilter>> bucket_filters;  // Step::summary_filters, by Reduction::demand_index.
  std::map<uint32_t, Bytes> weighed_buckets;                     // Step::is_bucket_weighed, likewise.
};

inline constexpr size_t kMaxHeavyKeyWordBytes = 10;

struct HeavyKey {
  Bytes packed_key;  // A varint for each word, since zeros pad strings.
  Int128 weight = 0;
};

// The pilot of one slice, and its selected records.
struct SliceSample {
  KeySample keys;
  uint64_t record_count = 0;
};

// A summary of heavy hitters nets the keys of the buckets that reach this fraction of a heavy one's weight, so that it
// stays sufficient while the weights change.
inline constexpr int kKeptWeightDivisor = 3;

// A reducer reports one of these for each of its reductions.
struct Report {
  Totals totals;
  SquareSum square_sum;
  KeySample sample;  // Of every reduction that nets keys.
  BucketSummary bucket_summary;
  std::vector<uint64_t> heavy_bucket_bits;
  uint32_t max_heavy_key_count = 0;  // Saturates.
  std::vector<HeavyKey> heavy_keys;
  bool has_too_many_keys = false;  // They would fill Reduction::max_list_size, so `heavy_keys` is empty.
  bool has_negative_keys = false;
  // Only for an incremental job.
  std::vector<uint64_t> kept_bucket_bits;
  // With `joins_signs`: at most the netted records', by bucket of the filter. A task reports only the weighed buckets.
  std::vector<Uint128> gross_weights;
  std::vector<SliceSample> slice_samples;  // Of a pilot, in the order of SummarySeries::slice_indexes.
  // The plan sets it in a job's first report: for each bucket of the filter, 1 if a summary lacks its keys.
  Bytes is_bucket_incomplete;
};

struct TaskReport {
  std::vector<Report> reports;
  SummaryReport summaries;
};

}  // namespace tercet::statistics
