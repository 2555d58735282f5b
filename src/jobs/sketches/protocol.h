// The messages between a statistics plan and its tasks. Every round is a scan, which aggregates the records of many
// jobs into partials, and reducers, which merge the partials of one partition each and report on it.
#pragma once

#include <optional>
#include <variant>

#include "sketch/bucket_summary.h"
#include "sketch/counter_table.h"
#include "sketch/key_sample.h"
#include "sketch/net_table.h"
#include "task/task.h"

namespace tercet::statistics {

inline constexpr std::string_view kScanFunction = "statistics.scan.v3";
inline constexpr std::string_view kReduceFunction = "statistics.reduce.v3";

// A key and its hash function.
struct KeySpec {
  std::vector<KeyField> fields;
  uint64_t seed = 0;
  uint32_t function_index = 0;
  auto operator<=>(const KeySpec&) const = default;
};

// Each producer takes the `count` heaviest keys of its stored sample as candidates, and nets them exactly.
struct CandidateSpec {
  uint32_t count = 0;
  uint32_t key_word_count = 0;
};

// Adds records to a range of a sketch row.
struct CounterSpec {
  CounterRange range;
  uint32_t slice_bucket_count = 0;  // The buckets of one partition.
  bool uses_low_codes = false;      // Of its hash half.
  // Only for a Count-Min row of one partition. The counters then omit the records of the candidates.
  std::optional<CandidateSpec> candidates;
};

// Passes the keys that hash to one of `buckets` in a row of `bucket_count` buckets, a power of two.
struct BucketFilter {
  uint32_t bucket_count = 0;
  std::vector<uint32_t> buckets;
};

// Nets the weights of some keys exactly.
struct NettingSpec {
  NetLayout layout;
  uint32_t slot_count = 0;
  uint64_t max_hash = UINT64_MAX;
  bool is_pilot = false;                     // Keeps only the kPilotKeyCount smallest hashes.
  std::vector<BucketFilter> bucket_filters;  // Filter i tests hash half i.
  uint32_t buffer_bytes = 0;                 // Of the EntryPartitioner.
  uint32_t sparsity = 1;                     // The factor by which `slot_count` exceeds what the expected keys need.
};

struct Aggregation {
  JobIndex job = 0;
  uint32_t filter_index = 0;
  std::optional<uint32_t> weight_word;
  uint8_t hash_half = 0;
  uint32_t first_partition = 0;
  uint32_t partition_count = 0;
  bool sends_totals = false;  // To each of its partitions.
  std::variant<CounterSpec, NettingSpec> table;
};

// The aggregations of a group look up their first bucket filters in one shared table of 16-bit masks.
inline constexpr size_t kMaxGroupFilterCount = 16;

struct KeyGroup {
  KeySpec key;
  std::vector<Aggregation> aggregations;
};

struct PassSpec {
  std::vector<std::string> filters;
  std::vector<KeyGroup> groups;
};

struct ScanParameters {
  std::vector<PassSpec> passes;
};

// The first byte of a chunk.
enum class ChunkKind : uint8_t { kPartial, kTotals, kCandidates };

struct Totals {
  uint64_t record_count = 0;  // Selected by the job's `where`.
  Int128 net_weight = 0;      // Of a Count-Min row, or of the netted keys.
  uint64_t sender_count = 0;  // Of the messages in this sum. Each follows one list of candidates.
};

// What a reducer computes, and the member of Report that holds it.
enum class ReductionKind : uint8_t {
  kSummarizeBuckets,  // bucket_summary
  kSumBucketSquares,  // square_sum
  kFindHeavyBuckets,  // heavy_bucket_bits, max_heavy_key_count; or certified_keys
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
  std::optional<CandidateSpec> candidates;
};

struct ReduceParameters {
  StageId scan = 0;
  uint64_t buffer_bytes = 0;  // Input beyond this is spilled.
  uint64_t table_bytes = 0;
};

struct HeavyKey {
  std::vector<Word> packed_key;
  Int128 weight = 0;
};

// A reducer takes a vector of Reduction, and reports one of these for each.
struct Report {
  Totals totals;
  SquareSum square_sum;
  KeySample sample;
  BucketSummary bucket_summary;
  std::vector<uint64_t> heavy_bucket_bits;
  uint32_t max_heavy_key_count = 0;  // Saturates.
  std::vector<HeavyKey> heavy_keys;
  std::optional<std::vector<HeavyKey>> certified_keys;  // Set if no other key can be heavy.
};

}  // namespace tercet::statistics
