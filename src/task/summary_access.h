// A reducer's side of a round with summaries; planning/summary_planner.h describes the whole. For each of its
// partitions, the reducer merges and writes the chunks of each scanned slice, and adds those and the kept summaries up.
#pragma once

#include <set>

#include "task/slice_output.h"
#include "task/summary_file.h"

namespace tercet {

struct KeptSummary {
  SummaryId id;
  uint32_t partition_count = 0;
  uint32_t holder_list_index = 0;
  uint32_t set_index = 0;
  uint64_t size = 0;

  SummaryPartitionName get_partition_name(uint32_t index) const { return {id, index, set_index}; }
  // Returns the partitions [first, end) that overlap partition `index` of `count`, if both divide one range evenly.
  std::pair<uint32_t, uint32_t> find_partitions(uint64_t index, uint64_t count) const {
    return {index * partition_count / count, divide_rounding_up((index + 1) * partition_count, count)};
  }
};

// The kept summaries and the scanned slices of one SummaryDemand. They cover each of its records exactly once.
struct SummarySeries {
  uint16_t kernel_version = 0;
  std::vector<KeptSummary> kept_summaries;
  std::vector<uint32_t> slice_indexes;      // Ascending.
  std::optional<uint32_t> first_new_index;  // Slice k of the series gets this SummaryId::index plus k, if it is kept.
};

// Part of a task's parameters.
struct SummaryParameters {
  SliceNumbering numbering;
  uint64_t writer_id = 0;
  uint32_t first_set_index = 0;                        // That of slice 0.
  std::vector<std::vector<std::string>> holder_lists;  // Addresses. List i is for the new summaries of slice i.
  std::map<uint32_t, SummarySeries> series;            // By the index of the demand.
  std::vector<StageId> counted_scans;
};

struct WrittenSummary {
  uint32_t partition_count = 0;
  uint64_t size = 0;
};

// Part of a task's report. It differs between attempts.
struct SummaryReport {
  SliceCounts slice_counts;
  std::map<uint32_t, WrittenSummary> written_summaries;  // By SummaryId::index.
  std::vector<SummaryId> lost_ids;
};

// Not thread-safe.
class SummaryAccess {
 public:
  static constexpr size_t kPrefetchBytes = kMiB;
  static constexpr size_t kWriteBatchBytes = 480 * kKiB;  // Fits one request.
  static constexpr size_t kMemoryBytes = kPrefetchBytes + 2 * (kWriteBatchBytes + kMaxSummaryPageBytes + 8 * kKiB);

  // Reads the slice counts, with one ChunkReader. Both arguments must outlive this object.
  SummaryAccess(TaskContext& context, const SummaryParameters& parameters);

  // Passes the chunks of one partition of `kept` to `consume`, in their order. Returns false, possibly after some
  // chunks, if no holder delivers them. The task then goes on, and the plan discards its results for the series.
  bool read_partition(const SummarySeries& series, const KeptSummary& kept, uint32_t partition_index,
                      const std::function<void(ByteSpan)>& consume);

  // Starts one partition of the new summary of a slice. A summary is kept only if all its partitions are finished, even
  // empty ones. A failure to store it is ignored.
  void start_partition(const SummarySeries& series, uint32_t slice_index, uint32_t partition_index);
  void write_chunk(ByteSpan chunk);
  void finish_partition();

  // Sends the remaining pages first.
  const SummaryReport& get_report();

 private:
  // Fetches, in one request, the partition and those that the task will probably read next from `address`.
  void prefetch_partitions(const SummarySeries& series, const KeptSummary& kept, uint32_t partition_index,
                           const std::string& address);
  void finish_page(bool is_last);
  void send_pages();

  TaskContext& context_;
  const SummaryParameters& parameters_;
  SummaryReport report_;
  std::unique_ptr<SummaryTransport> transport_;
  Reservation reservation_;

  SummaryPage input_page_;
  std::vector<const KeptSummary*> tiny_summaries_;    // Not yet requested.
  std::map<SummaryPartitionName, Bytes> prefetched_;  // Empty if the holder omitted it.
  uint64_t prefetched_bytes_ = 0;

  SummaryPage output_page_;
  SummaryPageHeader header_;  // Of `output_page_`.
  bool is_kept_ = false;      // Of the started partition.
  Bytes unsent_pages_;
  Bytes request_pages_;
  std::set<std::string> failed_holders_;  // They lack a page, and get no more.
};

}  // namespace tercet
