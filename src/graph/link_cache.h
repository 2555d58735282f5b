#pragma once

#include <array>
#include <cstring>

#include "base/page_pool.h"
#include "graph/device.h"

namespace tercet {

// Sums the counts of repeated links in a two-way set-associative table, and evicts a link when another needs its slot.
// A link enters a set's second slot and moves to the first when it repeats, so links seen once do not evict it.
//
// A link row is (device, device, job mask, count). Rows with equal devices and masks are summed. An evicted row has its
// smaller device first. A row whose sum is 0 is evicted too, since it shows that its devices exist.
class LinkCache {
 public:
  static constexpr size_t get_row_word_count(size_t width) { return 2 * width + 2; }
  static constexpr size_t get_memory_bytes(size_t width, size_t slot_count) {
    return (slot_count + 2 + 2 * kBatchRowCount) * get_row_word_count(width) * sizeof(Word);
  }

  LinkCache(MemoryBudget& budget, size_t width, uint64_t seed, size_t memory_bytes)
      : width_(width),
        seed_(seed),
        set_count_(memory_bytes / sizeof(Word) / get_row_word_count(width) / 2 - kBatchRowCount),
        words_(budget, 2 * (set_count_ + kBatchRowCount) * get_row_word_count(width)) {
    std::ranges::fill(words_, 0);
  }

  // Ignores rows whose mask is 0. Calls `evict(row, width)`.
  template <class Evict>
  void add_links(BlockView& block, Evict evict) {
    const RowReader reader(block, get_row_word_count(width_));
    const size_t row_count = block.get_row_count();
    dispatch_width(width_, [&](auto width) {
      // Each batch is staged, and its sets are prefetched, while the previous one is applied.
      std::array<Batch, 2> batches;
      const size_t batch_word_count = kBatchRowCount * get_row_word_count(width);
      batches[0].links = words_.last(batch_word_count).data();
      batches[1].links = words_.last(2 * batch_word_count).data();
      for (size_t row = 0, index = 0; row < row_count + kBatchRowCount; row += kBatchRowCount, index ^= 1) {
        stage_links(reader, row, std::min(row + kBatchRowCount, row_count), width, batches[index]);
        const Batch& batch = batches[index ^ 1];
        for (size_t offset = 0; offset < batch.row_count; ++offset) {
          add_link(batch.links + offset * get_row_word_count(width), batch.sets[offset], width, evict);
        }
      }
    });
  }

  // Evicts every link.
  template <class Evict>
  void flush_links(Evict evict) {
    dispatch_width(width_, [&](auto width) {
      for (size_t index = 0; index < 2 * set_count_; ++index) {
        Word* slot = words_.data() + index * get_row_word_count(width);
        if (slot[2 * width] == 0) continue;
        evict(slot, width);
        slot[2 * width] = 0;
      }
    });
  }

 private:
  static constexpr size_t kBatchRowCount = 16;

  struct Batch {
    Word* links = nullptr;
    std::array<Word*, kBatchRowCount> sets{};
    size_t row_count = 0;
  };

  void stage_links(const RowReader& reader, size_t row, size_t end_row, auto width, Batch& batch) {
    const size_t stride = get_row_word_count(width);
    const uint64_t seed = seed_;
    const size_t set_count = set_count_;
    Word* link = batch.links;
    size_t row_count = 0;
    for (; row < end_row; ++row) {
      reader.copy_words(row, 0, stride, link);
      const bool is_reversed = width == 1
                                   ? link[1] < link[0]
                                   : std::lexicographical_compare(link + width, link + 2 * width, link, link + width);
      swap_devices_if(is_reversed, link, width);
      const uint64_t hash = std::rotl(hash_device(link, width, seed), 32) + hash_device(link + width, width, seed);
      Word* set = words_.data() + get_device_slot(hash + link[2 * width], set_count) * 2 * stride;
      __builtin_prefetch(set, 1);
      batch.sets[row_count] = set;
      const size_t is_selected = link[2 * width] != 0;
      row_count += is_selected;
      link += is_selected * stride;
    }
    batch.row_count = row_count;
  }

  template <class Evict>
  static void add_link(const Word* link, Word* set, auto width, Evict& evict) {
    const size_t stride = get_row_word_count(width);
    const auto is_in_slot = [&](const Word* slot) {
      Word difference = 0;
#pragma GCC unroll 4
      for (size_t word = 0; word + 1 < stride; ++word) difference |= link[word] ^ slot[word];
      return difference == 0;
    };
    Word* slot = set + stride;
    if (is_in_slot(set)) {
      set[stride - 1] += link[stride - 1];
    } else if (is_in_slot(slot)) {
      const Word count = slot[stride - 1] + link[stride - 1];
      std::memcpy(slot, set, stride * sizeof(Word));
      std::memcpy(set, link, stride * sizeof(Word));
      set[stride - 1] = count;
    } else {
      if (slot[2 * width] != 0) {
        if (set[2 * width] == 0) {
          slot = set;
        } else {
          evict(slot, width);
        }
      }
      std::memcpy(slot, link, stride * sizeof(Word));
    }
  }

  size_t width_;
  uint64_t seed_;
  size_t set_count_;
  ScratchArray<Word> words_;  // The sets, then two batches.
};

}  // namespace tercet
