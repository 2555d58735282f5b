#include "record/search_tree.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "record/search_tree.cpp"
#include <hwy/foreach_target.h>

#include "record/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tercet::HWY_NAMESPACE {

// Replaces each node index by that of a key in the node. All values descend together, so their cache misses overlap.
template <class Key>
void descend_level(const Key* keys, size_t key_count, std::span<const Key> values, uint32_t* indexes) {
  constexpr size_t kNodeKeyCount = SearchTree<Key>::kNodeKeyCount;
  const hn::CappedTag<Key, kNodeKeyCount> tag;
  for (size_t row = 0; row < values.size(); ++row) {
    const size_t first = indexes[row] * kNodeKeyCount;
    const auto value = hn::Set(tag, values[row]);
    size_t end = first + kNodeKeyCount;
    TERCET_UNROLL(4)
    for (size_t offset = 0; offset < kNodeKeyCount; offset += hn::Lanes(tag))
      end -= hn::CountTrue(tag, hn::Gt(hn::Load(tag, keys + first + offset), value));
    indexes[row] = std::min(end, key_count) - 1;
  }
}

}  // namespace tercet::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tercet {

template <class Key>
void SearchTree<Key>::find_indexes(std::span<const Key> values, uint32_t* indexes) const {
  std::fill_n(indexes, values.size(), 0);
  size_t stride = 1;
  while (stride < key_count_) stride *= kNodeKeyCount;
  for (const Key* level = keys_.data() + keys_.size(); stride > 1;) {
    stride /= kNodeKeyCount;
    level -= get_level_size(key_count_, stride);
    HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(descend_level<Key>)(level, divide_rounding_up(key_count_, stride), values,
                                                          indexes);
  }
}

template class SearchTree<uint32_t>;
template class SearchTree<uint64_t>;

}  // namespace tercet
#endif
