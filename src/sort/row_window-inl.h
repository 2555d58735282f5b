// Branch-free comparison of a *window*: 8 consecutive words of a packed row. Included once per Highway target.
#if defined(TERCET_SORT_ROW_WINDOW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TERCET_SORT_ROW_WINDOW_INL_H
#undef TERCET_SORT_ROW_WINDOW_INL_H
#else
#define TERCET_SORT_ROW_WINDOW_INL_H
#endif

#include "record/vector-inl.h"
#include "sort/row_layout.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {

// One bit per word, the first word in the lowest bit.
struct WindowOrder {
  uint64_t less_words = 0;
  uint64_t greater_words = 0;

  // Ignores the words from `word_count` on.
  HWY_INLINE WindowOrder keep_words(size_t word_count) const {
    return {less_words, greater_words | uint64_t{1} << word_count};
  }
  HWY_INLINE bool is_less() const { return (less_words & ~greater_words & (greater_words - 1)) != 0; }
  HWY_INLINE bool is_equal() const { return (less_words | greater_words) == 0; }
};

HWY_INLINE WindowOrder compare_windows(const Word* left, const Word* right) {
  WindowOrder order;
#pragma GCC unroll 8
  for (size_t word = 0; word < kWindowWordCount; word += kLaneCount) {
    const WordVector left_words = hn::LoadU(kWordTag, left + word);
    const WordVector right_words = hn::LoadU(kWordTag, right + word);
    order.less_words |= hn::BitsFromMask(kWordTag, hn::Lt(left_words, right_words)) << word;
    order.greater_words |= hn::BitsFromMask(kWordTag, hn::Gt(left_words, right_words)) << word;
  }
  return order;
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
