#include "graph/labelling.h"

#include <deque>

#include "record/literal.h"

namespace tercet {
namespace {

constexpr size_t kFanOut = 8;
constexpr size_t kMaxDepth = 8;  // The smallest table then serves over 10^9 roots.
constexpr size_t kSamplesPerRange = 32;
constexpr size_t kSampleOverheadBytes = 64;

// Returns false, before any call of `consume`, if there are more than `capacity` roots.
bool try_label_in_memory(const GraphContext& context, const RowSource& members, size_t capacity,
                         const LabelConsumer& consume) {
  const size_t width = context.width;
  const size_t slot_count = 2 * capacity + 2;
  // A slot is a root, its smallest device so far, and whether it is in use.
  Array<Word> slots(context.budget, slot_count * context.get_row_word_count());
  const auto find_slot = [&](const Word* root) {
    for (size_t index = get_device_slot(compute_rank(root, width, context.seed), slot_count);;
         index = (index + 1) % slot_count) {
      Word* const slot = &slots[index * context.get_row_word_count()];
      if (slot[2 * width] == 0 || is_same_device(slot, root, width)) return slot;
    }
  };
  size_t root_count = 0;
  visit_members(members, width, [&](const Word* root, const Word* device) {
    if (root_count > capacity) return;
    Word* const slot = find_slot(root);
    const bool is_new = std::exchange(slot[2 * width], 1) == 0;
    root_count += is_new ? 1 : 0;
    if (is_new || std::lexicographical_compare(device, device + width, slot + width, slot + 2 * width)) {
      std::copy_n(device, width, std::copy_n(root, width, slot));
    }
  });
  if (root_count > capacity) return false;
  visit_members(members, width,
                [&](const Word* root, const Word* device) { consume(device, find_slot(root) + width); });
  return true;
}

void label_recursively(const GraphContext& context, const RowSource& members, size_t capacity, size_t depth,
                       const LabelConsumer& consume) {
  if (try_label_in_memory(context, members, capacity, consume)) return;
  std::deque<RowFile> files;
  while (files.size() < kFanOut) files.emplace_back(context);
  visit_members(members, context.width, [&](const Word* root, const Word* device) {
    files[compute_rank(root, context.width, mix_bits(context.seed + depth)) % kFanOut].append_row(root, device, 0);
  });
  for (; !files.empty(); files.pop_back()) {
    label_recursively(context, std::bind_front(&RowFile::visit_blocks, &files.back()), capacity, depth + 1, consume);
  }
}

}  // namespace

void label_members(const GraphContext& context, const RowSource& members, uint64_t max_root_count, size_t memory_bytes,
                   const LabelConsumer& consume) {
  const size_t max_capacity = memory_bytes / (2 * context.get_row_word_count() * sizeof(Word)) - 1;
  label_recursively(context, members, std::clamp<size_t>(max_root_count, 1, max_capacity), 0, consume);
}

size_t get_labelling_overhead_bytes(size_t width) { return (kFanOut * kMaxDepth + 1) * RowFile::get_page_bytes(width); }

DeviceRanges::DeviceRanges(const GraphContext& context, size_t range_count)
    : context_(context),
      range_count_(range_count),
      reservation_(context.budget, get_memory_bytes(context.width, range_count)) {}

size_t DeviceRanges::get_memory_bytes(size_t width, size_t range_count) {
  return range_count * kSamplesPerRange * (kSampleOverheadBytes + width * sizeof(Word));
}

void DeviceRanges::add_device(const Word* device) {
  const uint64_t rank = compute_rank(device, context_.width, context_.seed);
  const bool is_full = sample_.size() == range_count_ * kSamplesPerRange;
  if (is_full && rank > sample_.front().first) return;
  sample_.emplace_back(rank, std::vector(device, device + context_.width));
  std::ranges::push_heap(sample_);
  if (!is_full) return;
  std::ranges::pop_heap(sample_);
  sample_.pop_back();
}

void DeviceRanges::choose_splitters() {
  std::ranges::sort(sample_, {}, &decltype(sample_)::value_type::second);
  for (size_t range = 1; range < range_count_ && !sample_.empty(); ++range) {
    splitters_.append_range(sample_[range * sample_.size() / range_count_].second);
  }
}

size_t DeviceRanges::find_range(const Word* device) const {
  return count_boundaries(splitters_, context_.width, [&](size_t word) { return device[word]; });
}

}  // namespace tercet
