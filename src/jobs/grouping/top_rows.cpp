#include "jobs/grouping/top_rows.h"

#include "sort/row_layout.h"

namespace tercet {

TopRows::TopRows(MemoryBudget& budget, const GroupingSpec& spec, GroupSink sink)
    : spec_(spec),
      limit_(spec.limit.value()),
      sink_(std::move(sink)),
      word_count_(spec.list_row_bounds(false).size()),
      rows_(budget, limit_.row_count * word_count_),
      heap_(budget, limit_.row_count) {}

size_t TopRows::get_memory_bytes(const GroupingSpec& spec) {
  return spec.limit.value().row_count * (spec.list_row_bounds(false).size() * sizeof(Word) + sizeof(Candidate));
}

void TopRows::add_row(Row row) {
  if (heap_size_ > 0 && !is_row_equal(row.data(), rows_.data(), limit_.prefix_word_count)) flush_rows();
  Candidate candidate{.negated_figure = -spec_.compute_figure(limit_.figure, row.subspan(spec_.group_bounds.size())),
                      .arrival_index = arrival_count_++,
                      .row = rows_.data() + heap_size_ * word_count_};
  if (heap_size_ == limit_.row_count) {
    if (candidate > heap_[0]) return;
    candidate.row = heap_[0].row;
    std::pop_heap(heap_.begin(), heap_.begin() + heap_size_--);
  }
  std::ranges::copy(row, candidate.row);
  heap_[heap_size_++] = candidate;
  std::push_heap(heap_.begin(), heap_.begin() + heap_size_);
}

void TopRows::flush_rows() {
  const std::span candidates(heap_.data(), std::exchange(heap_size_, 0));
  std::ranges::sort_heap(candidates);
  for (const Candidate& candidate : candidates) sink_({candidate.row, word_count_});
}

}  // namespace tercet
