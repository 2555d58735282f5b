#include "sketch/pending_updates.h"

#include <hwy/contrib/sort/vqsort.h>

#include "record/filter_kernels.h"
#include "sketch/kernels.h"

namespace tercet {
namespace {

// An update that is sorted and encoded alone costs about as much as this many unused counters.
constexpr size_t kCountersPerUpdate = 32;
// Bounds the temporary arrays of drain_records, which no budget is charged for.
constexpr size_t kMaxUpdateCount = 16'384;

size_t get_capacity(CounterRange range) {
  if (range.kind != CounterKind::kSignedCountSketch) return 0;
  return std::min(range.get_counter_count() / kCountersPerUpdate, kMaxUpdateCount);
}

// Kernels access whole groups of 64 rows.
size_t get_array_size(CounterRange range) { return get_capacity(range) + 2 * kArrayPaddingBytes; }

}  // namespace

PendingUpdates::PendingUpdates(TableArena& arena, CounterRange range)
    : range_(range),
      codes_(arena.allocate_array<uint32_t>(get_array_size(range))),
      low_weights_(arena.allocate_array<uint32_t>(get_array_size(range))),
      high_weights_(arena.allocate_array<uint32_t>(get_array_size(range))) {}

size_t PendingUpdates::get_memory_bytes(CounterRange range) {
  return 3 * TableArena::get_aligned_size(get_array_size(range) * sizeof(uint32_t));
}

bool PendingUpdates::try_add_records(const uint32_t* codes, WeightHalves weights, RowSet rows) {
  if (count_ + rows.count > get_capacity(range_)) return false;
  const auto append_values = [&](const uint32_t* values, uint32_t default_value, std::span<uint32_t> output) {
    if (values != nullptr) {
      compress_values(values, rows.bitmap.data(), rows.bitmap.size(), &output[count_]);
    } else {
      std::ranges::fill(output.subspan(count_, rows.count), default_value);
    }
  };
  append_values(codes, 0, codes_);
  append_values(weights.low, 1, low_weights_);
  append_values(weights.high, 0, high_weights_);
  has_high_weights_ |= weights.high != nullptr;
  count_ += rows.count;
  return true;
}

void PendingUpdates::move_records(CounterTable& table) {
  for (size_t begin = 0; begin < count_; begin += kMaxBlockRowCount) {
    const size_t count = std::min(kMaxBlockRowCount, count_ - begin);
    table.add_records(&codes_[begin], {&low_weights_[begin], has_high_weights_ ? &high_weights_[begin] : nullptr},
                      count, {.count = count});
  }
  count_ = 0;
}

void PendingUpdates::drain_records(size_t slice_bucket_count, const PartialSink& sink) {
  std::vector<uint32_t> indexes(count_ + kArrayPaddingBytes);
  map_codes(get_counter_mapping(range_), codes_.data(), count_, indexes.data());
  std::vector<uint64_t> updates(std::exchange(count_, 0));  // The counter's index, then the record's.
  for (size_t record = 0; record < updates.size(); ++record) updates[record] = uint64_t{indexes[record]} << 32 | record;
  hwy::VQSort(updates.data(), updates.size(), hwy::SortAscending());
  const WeightHalves weights{low_weights_.data(), high_weights_.data()};
  CounterEncoder encoder(slice_bucket_count, sink);
  for (auto update = updates.begin(); update != updates.end() && *update >> 32 < range_.get_counter_count();) {
    const size_t index = *update >> 32;
    Int128 sum = 0;
    for (; update != updates.end() && *update >> 32 == index; ++update) {
      const auto record = static_cast<uint32_t>(*update);
      sum += apply_code_sign(codes_[record], weights.get_weight(record));
    }
    encoder.add_counter(index, encode_zigzag(sum));
  }
  encoder.send_partials();
}

}  // namespace tercet
