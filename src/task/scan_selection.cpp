#include "task/scan_selection.h"

#include <ranges>

#include "record/codec.h"

namespace tercet {

RangeSelector::RangeSelector(const ScanDeclaration& declaration, size_t word_count)
    : segments_(declaration.segments),
      sort_key_id_(hash_sort_key(declaration.sort_key_words)),
      range_(declaration.range) {
  if (range_.is_unbounded()) return;
  const size_t key_word_count = std::max(range_.first.size(), range_.last.size());
  check_invariant(segments_ == SegmentSelection::kOrdered && declaration.block_kind == BlockKind::kRecords &&
                      key_word_count <= word_count,
                  "a scan's range needs the records of ordered segments, and bounds of at most {} words", word_count);
  key_words_ = list_order_words(declaration.sort_key_words, word_count);
  key_words_.resize(key_word_count);
}

void RangeSelector::add_range(ReadPlan& plan) const {
  if (range_.is_unbounded()) return;
  plan.has_key_range = true;
  if (!range_.last.empty() && (!plan.boundary || plan.boundary->first < range_.last)) {
    plan.boundary = SortKeyRange{.first = range_.last, .last = range_.last};
  }
}

void RangeSelector::mark_key_words(std::span<uint8_t> uses) const {
  for (const uint32_t word : key_words_) mark_deferred_word(uses[word]);
}

std::pair<size_t, size_t> RangeSelector::find_rows(BlockView& block) const {
  if (range_.is_unbounded()) return {0, block.get_row_count()};
  const auto compare_row = [&](size_t row, std::span<const Word> bound) {
    return compare_with_bound([&](size_t index) { return block.get_words(key_words_[index])[row]; }, key_words_.size(),
                              bound);
  };
  const auto count_rows = [&](auto predicate) -> size_t {
    const auto rows = std::views::iota(size_t{0}, block.get_row_count());
    return std::ranges::partition_point(rows, predicate) - rows.begin();
  };
  const size_t begin = count_rows([&](size_t row) { return std::is_lt(compare_row(row, range_.first)); });
  return {begin, std::max(begin, count_rows([&](size_t row) { return std::is_lteq(compare_row(row, range_.last)); }))};
}

bool may_be_within_limit(const BlockView& block, const std::optional<WordLimit>& limit) {
  if (!limit) return true;
  const WordBounds bounds = block.get_bounds(limit->word);
  return bounds.minimum <= limit->bounds.maximum && limit->bounds.minimum <= bounds.maximum;
}

bool try_select_few_rows(BlockView& block, std::span<const uint16_t> rows, const std::optional<WordLimit>& limit,
                         std::vector<uint16_t>& output) {
  output.clear();
  if (!limit || rows.empty()) {
    if (rows.size() <= kMaxSparseWordCount) output.assign_range(rows);
    return output.size() == rows.size();
  }
  const auto is_within_limit = [words = block.get_words(limit->word), bounds = limit->bounds](uint16_t row) {
    return words[row] - bounds.minimum <= bounds.maximum - bounds.minimum;
  };
  for (const uint16_t row : rows | std::views::filter(is_within_limit)) {
    if (output.size() == kMaxSparseWordCount) return false;
    output.push_back(row);
  }
  return true;
}

std::vector<std::pair<uint32_t, Word>> list_probes(const Schema& schema, const FilterSet& batch_filter,
                                                   const FilterSet& filters, std::span<const std::string> expressions) {
  std::vector<std::pair<uint32_t, Word>> probes = batch_filter.list_tested_values();
  if (std::ranges::none_of(expressions, &std::string::empty)) probes.append_range(filters.list_tested_values());
  const std::vector<uint32_t> words = list_filtered_words(schema);
  std::erase_if(probes, [&](const auto& probe) { return !std::ranges::contains(words, probe.first); });
  if (probes.size() > kMaxProbeCount) probes.clear();
  return probes;
}

void DeferralPolicy::resolve_deferred_words(std::span<uint8_t> uses) const {
  const bool is_selective = read_block_count_ >= min_blocks_per_selected_block_ * selected_block_count_;
  if (!is_selective || !std::ranges::contains(uses, kNeededWord))
    std::ranges::replace(uses, kDeferredWord, kNeededWord);
}

}  // namespace tercet
