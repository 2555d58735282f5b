// What the scan driver reads beyond what the filters' bounds decide: key ranges, value filters and deferred words.
#pragma once

#include "task/scan_consumer.h"

namespace tercet {

inline void mark_deferred_word(uint8_t& use) {
  if (use == kUnusedWord) use = kDeferredWord;
}

// The segments and the key range of one ScanDeclaration.
class RangeSelector {
 public:
  RangeSelector() = default;
  RangeSelector(const ScanDeclaration& declaration, size_t word_count);

  bool selects_segment(const SegmentInfo& segment) const {
    const bool is_ordered = sort_key_id_ != 0 && segment.sort_key_id == sort_key_id_;
    return segments_ != (is_ordered ? SegmentSelection::kUnordered : SegmentSelection::kOrdered);
  }
  bool may_select_rows(const BlockSummary& summary) const {
    return selects_segment(summary.get_segment()) && summary.may_intersect_range(range_);
  }
  // Declares the range in the plan of a scan that it is part of.
  void add_range(ReadPlan& plan) const;
  // Marks the words that find_rows may access.
  void mark_key_words(std::span<uint8_t> uses) const;
  // Returns the first row of `block` in the range, and the end of those rows.
  std::pair<size_t, size_t> find_rows(BlockView& block) const;

 private:
  SegmentSelection segments_ = SegmentSelection::kOrdered;
  uint32_t sort_key_id_ = 0;
  SortKeyRange range_;
  std::vector<uint32_t> key_words_;  // Those of the longer bound.
};

// Returns false if the bounds of `block` show that no row is within `limit`.
bool may_be_within_limit(const BlockView& block, const std::optional<WordLimit>& limit);
// Sets `output` to those of `rows` that are within `limit`. Returns false if they are more than kMaxSparseWordCount.
bool try_select_few_rows(BlockView& block, std::span<const uint16_t> rows, const std::optional<WordLimit>& limit,
                         std::vector<uint16_t>& output);

// Returns ReadPlan::probes. `expressions` are those of `filters`.
std::vector<std::pair<uint32_t, Word>> list_probes(const Schema& schema, const FilterSet& batch_filter,
                                                   const FilterSet& filters, std::span<const std::string> expressions);

// Decides whether a scan reads its filters' words first, and the others only for the blocks that have a selected row.
// That takes a device request per word and block, so it pays only while such blocks are rare. Thread-safe.
class DeferralPolicy {
 public:
  // The blocks of a lookup are scattered, and so need those requests anyway.
  explicit DeferralPolicy(bool is_lookup)
      : min_blocks_per_selected_block_(is_lookup ? 2 : 16), read_block_count_(is_lookup ? 16 : 0) {}

  void record_read_block() { ++read_block_count_; }
  void record_selected_block() { ++selected_block_count_; }
  // Makes the deferred words of a block needed, unless its needed words are likely to show that no row is selected.
  void resolve_deferred_words(std::span<uint8_t> uses) const;

 private:
  uint64_t min_blocks_per_selected_block_;
  std::atomic<uint64_t> read_block_count_;
  std::atomic<uint64_t> selected_block_count_ = 1;
};

}  // namespace tercet
