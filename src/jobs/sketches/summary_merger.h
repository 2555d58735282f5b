// A summary of a statistics job has the chunks of a scan's output, merged. Its counters are as in counter_partial.h.
#pragma once

#include "jobs/sketches/key_netter.h"

namespace tercet::statistics {

// What a reducer has received for one partition, or for one slice of it.
struct PartitionChunks {
  PartialLog::List partials;
  Totals totals;
};

// Adds a chunk with Totals to `totals`, and passes any other's partial to `consume`.
void dispatch_chunk(ByteSpan chunk, Totals& totals, const PartialConsumer& consume);
// Adds a scan's partial to `counters`.
void merge_scan_partial(CounterKind kind, ByteSpan partial, std::span<Uint128> counters);

// Finds a hash's bucket in the list of a filter, which must outlive it.
class BucketIndex {
 public:
  explicit BucketIndex(const BucketFilter& filter);
  std::optional<size_t> find_index(uint64_t hash) const;

 private:
  static constexpr size_t kMaxRangeCount = 4096;

  const BucketFilter& filter_;
  int shift_ = 0;                                         // From a bucket to its range.
  std::array<uint32_t, kMaxRangeCount> first_indexes_{};  // By range.
};

// For one reduction of an incremental job: writes a summary of each scanned slice, and adds those to the kept ones.
class SummaryMerger {
 public:
  // `slices` are by slice index. Sets the `totals` and the `slice_samples` of `report`.
  SummaryMerger(MemoryBudget& budget, SummaryAccess& access, const SummarySeries& series, PartialLog& log,
                const Reduction& reduction, std::span<const BucketFilter> bucket_filters,
                std::map<uint32_t, PartitionChunks>& slices, Report& report)
      : budget_(budget),
        access_(access),
        series_(series),
        log_(log),
        reduction_(reduction),
        bucket_filters_(bucket_filters),
        slices_(slices),
        report_(report),
        bucket_indexes_(bucket_filters.begin(), bucket_filters.end()) {}

  // Charges the size of `counters` again.
  void add_counters(std::span<Uint128> counters);
  // Like KeyNetter::net_keys, for the keys that the reduction selects.
  uint64_t net_keys(KeyNetter& netter, const KeyNetter::TableConsumer& consume);

 private:
  // Calls `write_partials` within the summary of each slice.
  void write_summaries(const std::function<void(PartitionChunks&)>& write_partials);
  void write_chunk(ChunkKind kind, ByteSpan payload);
  // `is_wider` says that the partial can have keys of other partitions.
  void read_summaries(const std::function<void(ByteSpan partial, bool is_wider)>& consume);
  // The result is valid until the next call of any method.
  ByteSpan select_entries(ByteSpan partial, bool is_wider);

  MemoryBudget& budget_;
  SummaryAccess& access_;
  const SummarySeries& series_;
  PartialLog& log_;
  const Reduction& reduction_;
  std::span<const BucketFilter> bucket_filters_;
  std::map<uint32_t, PartitionChunks>& slices_;
  Report& report_;
  const std::vector<BucketIndex> bucket_indexes_;
  std::array<uint8_t, 1 + kMaxPartialBytes + kArrayPaddingBytes> buffer_;
};

}  // namespace tercet::statistics
