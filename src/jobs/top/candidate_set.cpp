#include "jobs/top/candidate_set.h"

#include <numeric>

#include "record/value.h"
#include "sort/row_layout.h"

namespace tercet {

CandidateSet::CandidateSet(MemoryBudget& budget, size_t key_word_count, size_t min_record_count)
    : stride_(key_word_count + 1),
      min_record_count_(min_record_count),
      words_(budget, get_capacity(min_record_count) * stride_),
      slots_(budget, get_capacity(min_record_count)) {
  std::ranges::iota(slots_, 0);
}

size_t CandidateSet::get_capacity(size_t min_record_count) {
  constexpr size_t kMinSpareRowCount = 32;
  return min_record_count + std::max(min_record_count / 2, kMinSpareRowCount);
}

size_t CandidateSet::get_memory_bytes(size_t key_word_count, size_t min_record_count) {
  return get_capacity(min_record_count) * ((key_word_count + 1) * sizeof(Word) + sizeof(uint32_t));
}

void CandidateSet::add_record(std::span<const Word> key, int64_t count) {
  *std::ranges::copy(key, &words_[slots_[row_count_++] * stride_]).out = encode_i64(count);
  if (row_count_ == slots_.size()) compact_rows();
}

size_t CandidateSet::compact_rows() {
  const size_t key_word_count = stride_ - 1;
  const auto get_slot_row = [&](uint32_t slot) { return &words_[slot * stride_]; };
  const auto is_less = [&](const Word* left, const Word* right) { return is_row_less(left, right, key_word_count); };
  const std::span slots(slots_.data(), std::exchange(row_count_, 0));
  std::ranges::sort(slots, is_less, get_slot_row);
  for (size_t index = 0; index < slots.size(); ++index) {
    const Word* row = get_slot_row(slots[index]);
    if (!threshold_.empty() && is_less(threshold_.data(), row)) break;
    if (index + 1 < slots.size() && !is_less(row, get_slot_row(slots[index + 1]))) {
      get_slot_row(slots[index + 1])[key_word_count] += decode_i64(row[key_word_count]);
    } else if (decode_i64(row[key_word_count]) != 0) {
      std::swap(slots[row_count_++], slots[index]);
      if (row_count_ == min_record_count_) lower_threshold({row, key_word_count});
    }
  }
  return row_count_;
}

}  // namespace tercet
