#include "sketch/update_log.h"

#include <hwy/cache_control.h>

#include "base/prefetch.h"
#include "record/block.h"
#include "sketch/kernels.h"

namespace tercet {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr size_t kMaxEntryBytes = 2 * kMaxBlockRowCount * sizeof(uint32_t);
// Fewer updates are not worth an entry.
constexpr size_t kMinEntryUpdateCount = 64;
// The lists of entries, with their spare capacity, take one in this many bytes.
constexpr size_t kBytesPerListByte = 8;
// The updates of a block touch each cache line of a smaller table several times.
constexpr size_t kMaxUnprefetchedBytes = 40 * kKiB;

void prefetch_bytes(const void* bytes, size_t size) {
  if (bytes == nullptr) return;
#pragma GCC unroll 8
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes)
    prefetch_to_second_level(static_cast<const uint8_t*>(bytes) + offset);
}

// A CPU may drop a long burst of prefetches, but not of loads.
void load_cache_lines(std::span<const volatile uint32_t> counters) {
#pragma GCC unroll 8
  for (size_t index = 0; index < counters.size(); index += kCacheLineBytes / sizeof(uint32_t)) {
    [[maybe_unused]] const uint32_t counter = counters[index];
  }
}

template <class Index>
void add_amounts(const CounterArray& array, std::span<const Index> indexes, const uint32_t* amounts,
                 uint32_t constant_amount, bool should_prefetch) {
  uint32_t* const counters = array.counters.data();
  if (should_prefetch) {
#pragma GCC unroll 8
    for (const size_t index : indexes) prefetch_to_second_level(counters + index);
  }
  const auto add_each = [&]<class Counter>(Counter* typed_counters, auto get_amount) {
#pragma GCC unroll 8
    for (size_t update = 0; update < indexes.size(); ++update) {
      Counter& counter = typed_counters[indexes[update]];
      const uint32_t amount = get_amount(update);
      if (__builtin_add_overflow(counter, static_cast<Counter>(amount), &counter)) [[unlikely]] {
        counters[indexes[update]] -= amount;
        array.handle_overflow(indexes[update], amount);
      }
    }
  };
  const auto add_to = [&](auto* typed_counters) {
    if (amounts == nullptr) return add_each(typed_counters, [=](size_t) { return constant_amount; });
    add_each(typed_counters, [=](size_t update) { return amounts[update]; });
  };
  array.is_signed ? add_to(reinterpret_cast<int32_t*>(counters)) : add_to(counters);
}

}  // namespace

UpdateLog::UpdateLog(MemoryBudget& budget, size_t size)
    : entry_reservation_(budget, size / kBytesPerListByte),
      max_entry_count_(size / kBytesPerListByte / (2 * sizeof(Entry))),
      bytes_(budget, size - size / kBytesPerListByte) {}

size_t UpdateLog::register_table(CounterArray array) {
  tables_.push_back({.array = std::move(array)});
  return tables_.size() - 1;
}

void* UpdateLog::allocate_bytes(size_t size) {
  return &bytes_[std::exchange(used_bytes_, used_bytes_ + divide_rounding_up(size, kCacheLineBytes) * kCacheLineBytes)];
}

const uint32_t* UpdateLog::store_amounts(const CounterUpdates& updates) {
  if (updates.amounts == nullptr) return nullptr;
  for (const auto& [amounts, copy] : shared_amounts_) {
    if (amounts == updates.amounts) return copy;
  }
  auto* const copy = static_cast<uint32_t*>(allocate_bytes(updates.indexes.size_bytes()));
  stream_values({updates.amounts, updates.indexes.size()}, sizeof(uint32_t), copy);
  if (updates.shares_amounts) shared_amounts_.emplace_back(updates.amounts, copy);
  return copy;
}

void UpdateLog::add_updates(size_t table_index, CounterUpdates updates) {
  Table& table = tables_[table_index];
  const size_t count = updates.indexes.size();
  if (bytes_.size() < kMaxEntryBytes || count < kMinEntryUpdateCount) {
    return add_amounts(table.array, updates.indexes, updates.amounts, updates.constant_amount,
                       table.array.counters.size_bytes() > kMaxUnprefetchedBytes);
  }
  if (used_bytes_ + kMaxEntryBytes > bytes_.size() || ++entry_count_ > max_entry_count_) {
    for (size_t index = 0; index < tables_.size(); ++index) apply_updates(index);
    used_bytes_ = entry_count_ = 0;
    shared_amounts_.clear();
  }
  void* const indexes = allocate_bytes(count * table.get_index_bytes());
  stream_values(updates.indexes, table.get_index_bytes(), indexes);
  table.entries.push_back({.indexes = indexes,
                           .amounts = store_amounts(updates),
                           .constant_amount = updates.constant_amount,
                           .count = static_cast<uint32_t>(count)});
  table.update_count += count;
}

void UpdateLog::finish_block() {
  shared_amounts_.clear();
  hwy::FlushStream();
}

void UpdateLog::apply_updates(size_t table_index) {
  Table& table = tables_[table_index];
  const std::span<uint32_t> counters = table.array.counters;
  const bool is_dense = std::exchange(table.update_count, 0) * kCacheLineBytes > counters.size_bytes();
  if (is_dense) load_cache_lines(counters);
  for (size_t index = 0; index < table.entries.size(); ++index) {
    const Entry& entry = table.entries[index];
    if (index + 1 < table.entries.size()) {
      const Entry& next_entry = table.entries[index + 1];
      prefetch_bytes(next_entry.indexes, next_entry.count * table.get_index_bytes());
      prefetch_bytes(next_entry.amounts, next_entry.count * sizeof(uint32_t));
    }
    const auto apply_entry = [&](const auto* indexes) {
      add_amounts(table.array, std::span(indexes, entry.count), entry.amounts, entry.constant_amount, !is_dense);
    };
    table.get_index_bytes() == sizeof(uint16_t) ? apply_entry(static_cast<const uint16_t*>(entry.indexes))
                                                : apply_entry(static_cast<const uint32_t*>(entry.indexes));
  }
  table.entries.clear();
}

}  // namespace tercet
