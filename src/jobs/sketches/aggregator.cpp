#include "jobs/sketches/aggregator.h"

#include "base/message.h"
#include "record/filter_kernels.h"
#include "sketch/pending_updates.h"

namespace tercet::statistics {
namespace {

// A rejection table is as small as lets few other rows pass it. A wider filter is applied in full to those rows.
constexpr size_t kRejectionEntriesPerBucket = 16;
constexpr size_t kMinRejectionTableSize = size_t{1} << 14;
constexpr size_t kMaxRejectionTableSize = size_t{1} << 16;
// A net table that fills with fewer records per key does not pay for itself. It then keeps its keys, and this multiple
// of their number in other records bypass it, before it is drained and tried again.
constexpr uint64_t kMinRecordsPerEntry = 2;
constexpr uint64_t kBypassedRecordsPerEntry = 32;
constexpr size_t kMinKeyRepeatCount = 16;  // Fewer adjacent repetitions in a block do not end a bypass.

std::span<uint16_t> list_rows(std::span<const uint64_t> bitmap, RowList& rows) {
  return {rows.data(), list_unordered_rows(bitmap, rows.data())};
}

// Returns the bits of `rows` that are in `other`, or with `negates_other` those that are not. Stores them in `bitmap`.
RowSet intersect_rows(std::span<const uint64_t> rows, const RowBitmap& other, bool negates_other, RowBitmap& bitmap) {
  intersect_bitmaps(rows.data(), other.data(), negates_other, rows.size(), bitmap.data());
  return {.bitmap = {bitmap.data(), rows.size()}, .count = count_set_bits(bitmap.data(), rows.size())};
}

Int128 sum_weights(WeightHalves weights, RowSet rows) {
  if (weights.low == nullptr || rows.count == 0) return rows.count;
  const Int128 high_sum = weights.high != nullptr ? sum_selected_values(weights.high, rows.bitmap) : 0;
  return (high_sum << 32) + sum_selected_values(weights.low, rows.bitmap);
}

class CounterAggregator final : public Aggregator {
 public:
  CounterAggregator(const ShardState& state, const Aggregation& aggregation, const CounterSpec& spec)
      : Aggregator(state, aggregation), spec_(spec), state_(state), pending_(state.arena, spec.range) {}

  void add_demand(HashDemand& demand) const override {
    (spec_.uses_low_codes ? demand.needs_low_codes : demand.needs_codes)[get_aggregation().hash_half] = true;
  }

  std::span<uint16_t> add_rows(const BlockKeys& keys, RowSet rows, RowList& /*buffer*/) override {
    const HashArrays& half = keys.hashed.halves[get_aggregation().hash_half];
    const size_t weight_index = get_aggregation().weight_index;
    alignas(64) std::array<uint32_t, kMaxBlockRowCount + kArrayPaddingBytes> codes;
    const uint32_t* const signed_codes =
        get_input().apply_weight_signs(weight_index, spec_.uses_low_codes ? half.low_codes : half.codes, codes.data());
    const WeightHalves weights = get_input().get_weight_halves(weight_index);
    if (!table_) {
      if (pending_.try_add_records(signed_codes, weights, rows)) return {};
      pending_.move_records(table_.emplace(state_.arena, state_.update_log, spec_.range, spec_.weight_bit_count));
    }
    table_->add_records(signed_codes, weights, get_input().get_row_count(), rows);
    if (table_->is_full()) drain_table();
    return {};
  }

  void drain_table() override {
    table_ ? table_->drain_table(spec_.slice_bucket_count, make_sink())
           : pending_.drain_records(spec_.slice_bucket_count, make_sink());
  }

 private:
  const CounterSpec& spec_;
  const ShardState& state_;
  PendingUpdates pending_;
  std::optional<CounterTable> table_;
};

class CountMinAggregator final : public Aggregator {
 public:
  CountMinAggregator(const ShardState& state, const Aggregation& aggregation, const CountMinSpec& spec)
      : Aggregator(state, aggregation),
        spec_(spec),
        table_(state.arena, state.update_log, spec.bucket_count, spec.sampling) {}

  void add_demand(HashDemand& demand) const override { demand.needs_codes[get_aggregation().hash_half] = true; }

  RowSet sample_rows(RowSet rows) override {
    BlockInput& input = get_input();
    const size_t weight_index = get_aggregation().weight_index;
    const auto sum_sign = [&](bool is_retraction) {
      return sum_weights(input.get_weight_halves(weight_index),
                         intersect_rows(rows.bitmap, input.get_added_rows(weight_index), is_retraction, bitmap_));
    };
    std::optional<BlockInput::WeightSums>& sums = input.get_cached_sums(weight_index);
    if (!sums || sums->filter_index != get_aggregation().filter_index)
      sums = {get_aggregation().filter_index, sum_sign(false), sum_sign(true)};
    get_totals().net_weight += sums->inserted_weight - sums->retracted_weight;
    return table_.sample_rows(rows, sums->inserted_weight, input.get_rarities(weight_index), bitmap_);
  }

  std::span<uint16_t> add_rows(const BlockKeys& keys, RowSet rows, RowList& buffer) override {
    table_.add_records(keys.hashed.halves[get_aggregation().hash_half].codes,
                       get_input().get_weight_halves(get_aggregation().weight_index), list_rows(rows.bitmap, buffer));
    return {};
  }

  void drain_table() override {
    table_.drain_table(spec_.slice_bucket_count, make_sink());
    get_totals().max_sampling_exponent = table_.get_exponent();
  }

 private:
  const CountMinSpec& spec_;
  SampledCountMin table_;
  RowBitmap bitmap_{};
};

class NettingAggregator final : public Aggregator {
 public:
  NettingAggregator(const ShardState& state, const Aggregation& aggregation, const NettingSpec& spec,
                    uint16_t rejection_bit)
      : Aggregator(state, aggregation),
        spec_(spec),
        hash_half_(aggregation.hash_half),
        rejection_bit_(rejection_bit),
        max_hash_(spec.max_hash),
        table_(state.arena, spec.layout, spec.table_size),
        partitioner_(state.budget, spec.layout, aggregation.partition_count, spec.buffer_bytes, 0, make_sink()),
        key_images_(state.budget, spec.key_multiplier != 0 || spec.separates_signs ? kMaxBlockRowCount : 0) {
    for (size_t half = 0; half < spec.bucket_filters.size(); ++half) {
      const BucketFilter& filter = spec.bucket_filters[half];
      if (half == 0 && filter.bucket_count == get_rejection_table_size(aggregation)) continue;
      refines_first_ |= filter.buckets.size() * kRejectionEntriesPerBucket > kMaxRejectionTableSize;
      bucket_bits_[half] = Array<uint64_t>(state.budget, filter.bucket_count / 64);
      for (const uint32_t bucket : filter.buckets) bucket_bits_[half][bucket / 64] |= uint64_t{1} << (bucket % 64);
    }
  }

  void add_demand(HashDemand& demand) const override {
    if (spec_.key_multiplier != 0) return;
    demand.needs_hashes[hash_half_] = true;
    demand.needs_hashes[1 - hash_half_] |= spec_.layout.is_wide;
    demand.needs_prefixes[hash_half_] |= spec_.is_pilot() || max_hash_ != UINT64_MAX || rejection_bit_ != 0;
  }

  std::span<uint16_t> add_rows(const BlockKeys& keys, RowSet rows, RowList& buffer) override {
    RowBitmap matches;
    std::span<const uint64_t> bitmap(matches.data(), rows.bitmap.size());

    if (rejection_bit_ != 0) {
      match_rows_at_most(keys.rejections, rejection_bit_, 0, rows.bitmap, matches.data());
    } else if (max_hash_ != UINT64_MAX) {
      match_rows_at_most(keys.hashed.halves[hash_half_].prefixes, UINT16_MAX, max_hash_ >> 48, rows.bitmap,
                         matches.data());
    } else {
      bitmap = rows.bitmap;
    }
    if (!keys.runs.empty()) bitmap = add_key_runs(keys, bitmap, matches);
    std::span<uint16_t> listed_rows = list_rows(bitmap, buffer);
    if (refines_first_) listed_rows = refine_rows(keys.hashed, listed_rows);
    if (const uint64_t multiplier = spec_.key_multiplier; multiplier != 0) {
      for (const size_t row : listed_rows)
        key_images_[row] = mix_bits((keys.hashed.pack_word(0, row) + 1) * multiplier);
    }
    if (spec_.separates_signs) {
      const uint64_t* const added_rows = get_input().get_added_rows(get_aggregation().weight_index).data();
      const uint64_t* const hashes = keys.hashed.halves[1 - hash_half_].hashes;
      for (const size_t row : listed_rows) key_images_[row] = hashes[row] ^ (has_row(added_rows, row) ? 0 : 1);
    }
    table_.prefetch_slots(identify_keys(keys.hashed).halves[hash_half_].hashes, listed_rows);
    return listed_rows;
  }

  void add_prefetched_rows(const HashedKeys& keys, std::span<uint16_t> rows) override {
    add_records(identify_keys(keys), get_input().get_signed_weights(get_aggregation().weight_index), rows);
  }

  void drain_table() override {
    if (spec_.is_pilot()) table_.keep_smallest_hashes(spec_.pilot_key_count);
    send_entries();
    partitioner_.send_partials();
  }

 private:
  // Only keys that pass refine_rows enter the table, so those in it need no test.
  void add_records(const HashedKeys& keys, SignedWeights weights, std::span<uint16_t> rows) {
    if (spec_.sums_weights) {
      Int128 net_weight = 0;
      for (const size_t row : rows) net_weight += weights.get_weight(row);
      get_totals().net_weight += net_weight;
    }
    const std::span<uint16_t> missed_rows = table_.add_frequent_records(keys, hash_half_, weights, rows);
    netted_record_count_ += rows.size() - missed_rows.size();
    for (Rows other_rows = refine_rows(keys, missed_rows); !other_rows.empty();) {
      if (bypass_count_ > 0 && has_key_runs(keys, other_rows)) send_entries();
      if (bypass_count_ > 0) {
        partitioner_.add_records(keys, hash_half_, weights, other_rows);
        bypass_count_ -= std::min(bypass_count_, other_rows.size());
        if (bypass_count_ == 0) send_entries();
        return;
      }
      netted_record_count_ += other_rows.size();
      other_rows = table_.add_records(keys, hash_half_, weights, other_rows);
      netted_record_count_ -= other_rows.size();
      if (!other_rows.empty()) handle_full_table();
    }
  }

  // Adds the rows of `bitmap` in each run as one record. Returns the other rows, which `buffer` may hold.
  std::span<const uint64_t> add_key_runs(const BlockKeys& keys, std::span<const uint64_t> bitmap, RowBitmap& buffer) {
    const size_t weight_index = get_aggregation().weight_index;
    // The runs are not those of the key images, and a sum of wider weights could overflow.
    if (key_images_.size() > 0 || get_input().get_weight_halves(weight_index).high != nullptr) return bitmap;
    if (bitmap.data() != buffer.data()) std::ranges::copy(bitmap, buffer.begin());
    std::array<uint16_t, kMaxBlockRowCount / 64> first_rows;
    std::array<Word, kMaxBlockRowCount> net_weights;  // By row.
    size_t run_count = 0;
    for (const KeyRun& run : keys.runs) {
      const std::span<uint64_t> groups = std::span(buffer).subspan(run.first_group, run.group_count);
      if (std::ranges::all_of(groups, std::logical_not())) continue;
      const size_t row = first_rows[run_count++] = 64 * run.first_group;
      net_weights[row] = sum_selected_words(get_input().get_signed_weights(weight_index).words + row, groups);
      std::ranges::fill(groups, 0);
    }
    if (run_count > 0) add_records(keys.hashed, {.words = net_weights.data()}, {first_rows.data(), run_count});
    return {buffer.data(), bitmap.size()};
  }

  HashedKeys identify_keys(HashedKeys keys) {
    if (spec_.key_multiplier != 0) keys.halves[hash_half_].hashes = key_images_.data();
    if (spec_.separates_signs) keys.halves[1 - hash_half_].hashes = key_images_.data();
    return keys;
  }

  // Applies what 16 bits per row leave undecided of the greatest hash and the bucket filters.
  std::span<uint16_t> refine_rows(const HashedKeys& keys, std::span<uint16_t> rows) const {
    const auto remove_rows = [&](auto is_rejected) {
      size_t count = 0;
      for (const uint16_t row : rows) {
        rows[count] = row;
        count += static_cast<size_t>(!is_rejected(row));
      }
      rows = rows.first(count);
    };
    if (max_hash_ != UINT64_MAX)
      remove_rows([&](uint16_t row) { return keys.halves[hash_half_].hashes[row] > max_hash_; });
    for (size_t half = 0; half < bucket_bits_.size(); ++half) {
      const Array<uint64_t>& bits = bucket_bits_[half];
      if (bits.size() == 0) continue;
      remove_rows([&](uint16_t row) {
        return !has_row(bits.data(), reduce_hash(keys.halves[half].hashes[row], 64 * bits.size()));
      });
    }
    return rows;
  }

  // In an ordered segment a frequent key arrives all at once, possibly while the table is bypassed.
  bool has_key_runs(const HashedKeys& keys, Rows rows) const {
    const uint64_t* const hashes = keys.halves[hash_half_].hashes;
    size_t repeat_count = 0;
    for (size_t index = 1; index < rows.size(); ++index)
      repeat_count += hashes[rows[index]] == hashes[rows[index - 1]] ? 1 : 0;
    return repeat_count >= std::max(rows.size() / kMinRecordsPerEntry, kMinKeyRepeatCount);
  }

  void handle_full_table() {
    if (spec_.is_pilot()) {
      max_hash_ = table_.keep_smallest_hashes(spec_.pilot_key_count);
    } else if (netted_record_count_ < kMinRecordsPerEntry * table_.get_entry_count()) {
      bypass_count_ = kBypassedRecordsPerEntry * table_.get_entry_count();
    } else {
      send_entries();
    }
  }

  // A sample also counts the keys whose records cancel.
  void send_entries() {
    table_.drain_table(partitioner_, spec_.is_pilot() || max_hash_ != UINT64_MAX);
    netted_record_count_ = bypass_count_ = 0;
  }

  const NettingSpec& spec_;
  size_t hash_half_;
  uint16_t rejection_bit_;
  uint64_t max_hash_;
  NetTable table_;
  EntryPartitioner partitioner_;
  Array<uint64_t> key_images_;  // By row: what identify_keys substitutes for a hash.
  std::array<Array<uint64_t>, 2> bucket_bits_;
  bool refines_first_ = false;      // If so, too many rows pass the rejection table to probe for them all.
  size_t netted_record_count_ = 0;  // Since the table was drained.
  size_t bypass_count_ = 0;         // The records that have yet to bypass the table.
};

}  // namespace

size_t get_rejection_table_size(const Aggregation& aggregation) {
  const auto* netting = std::get_if<NettingSpec>(&aggregation.table);
  if (netting == nullptr || netting->bucket_filters.empty()) return 0;
  const BucketFilter& filter = netting->bucket_filters[0];
  return std::min<size_t>(filter.bucket_count,
                          std::clamp(std::bit_ceil(kRejectionEntriesPerBucket * filter.buckets.size()),
                                     kMinRejectionTableSize, kMaxRejectionTableSize));
}

size_t get_arena_bytes(const Aggregation& aggregation) {
  if (const auto* counters = std::get_if<CounterSpec>(&aggregation.table)) {
    return CounterTable::get_memory_bytes(counters->range, counters->weight_bit_count) +
           PendingUpdates::get_memory_bytes(counters->range);
  }
  if (const auto* row = std::get_if<CountMinSpec>(&aggregation.table))
    return SampledCountMin::get_memory_bytes(row->bucket_count);
  const auto& netting = std::get<NettingSpec>(aggregation.table);
  return NetTable::get_memory_bytes(netting.layout, netting.table_size);
}

size_t get_aggregation_bytes(const Aggregation& aggregation) {
  size_t size = get_arena_bytes(aggregation);
  if (const auto* netting = std::get_if<NettingSpec>(&aggregation.table)) {
    size += EntryPartitioner::get_memory_bytes(netting->layout, aggregation.partition_count, netting->buffer_bytes);
    if (netting->key_multiplier != 0 || netting->separates_signs) size += kMaxBlockRowCount * sizeof(uint64_t);
    for (const BucketFilter& filter : netting->bucket_filters) size += filter.bucket_count / 8;
  }
  return size;
}

RowSet Aggregator::select_rows(RowSet rows, HashDemand& demand) {
  totals_.record_count += rows.count;
  if (aggregation_.totals_partition_count > 0) {
    RowBitmap retractions;
    totals_.retraction_count += intersect_rows(rows.bitmap, state_.input->get_insertions(), true, retractions).count;
  }
  add_demand(demand);
  return sample_rows(rows);
}

void Aggregator::finish_output() {
  if (totals_.record_count == 0) return;
  drain_table();
  const Bytes message = encode_message(totals_);
  for (uint32_t partition = 0; partition < aggregation_.totals_partition_count; ++partition) {
    make_sink(ChunkKind::kTotals)(partition, message);
  }
}

PartialSink Aggregator::make_sink(ChunkKind kind) const {
  return [this, kind](uint32_t partition, ByteSpan payload) {
    uint8_t* chunk = state_.output->start_chunk(1 + payload.size());
    chunk[0] = std::to_underlying(kind);
    std::ranges::copy(payload, chunk + 1);
    state_.output->finish_chunk({aggregation_.job, aggregation_.first_partition + partition}, 1 + payload.size());
  };
}

std::unique_ptr<Aggregator> create_aggregator(const ShardState& state, const Aggregation& aggregation,
                                              uint16_t rejection_bit) {
  if (const auto* spec = std::get_if<CounterSpec>(&aggregation.table))
    return std::make_unique<CounterAggregator>(state, aggregation, *spec);
  if (const auto* spec = std::get_if<CountMinSpec>(&aggregation.table))
    return std::make_unique<CountMinAggregator>(state, aggregation, *spec);
  return std::make_unique<NettingAggregator>(state, aggregation, std::get<NettingSpec>(aggregation.table),
                                             rejection_bit);
}

}  // namespace tercet::statistics
