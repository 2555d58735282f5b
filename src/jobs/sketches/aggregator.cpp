#include "jobs/sketches/aggregator.h"

#include <ranges>

#include "base/message.h"
#include "jobs/sketches/candidates.h"
#include "record/filter_kernels.h"

namespace tercet::statistics {
namespace {

constexpr size_t kMaxRejectionTableSize = size_t{1} << 16;
// With these, few other keys pass the rejection table, and few candidates are displaced from their first slot.
constexpr uint32_t kBucketsPerCandidate = 64;
constexpr uint32_t kSlotsPerCandidate = 8;
// A net table that fills with fewer records per key does not pay for itself. It then keeps its keys, and this multiple
// of their number in other records bypass it, before it is drained and tried again.
constexpr uint64_t kMinRecordsPerEntry = 2;
constexpr uint64_t kBypassedRecordsPerEntry = 32;

const std::vector<BucketFilter>& get_bucket_filters(const Aggregation& aggregation) {
  static const std::vector<BucketFilter> kNoFilters;
  const auto* netting = std::get_if<NettingSpec>(&aggregation.table);
  return netting ? netting->bucket_filters : kNoFilters;
}

std::optional<CandidateSpec> get_candidates(const Aggregation& aggregation) {
  const auto* counters = std::get_if<CounterSpec>(&aggregation.table);
  return counters ? counters->candidates : std::nullopt;
}

// Returns the net table of an aggregation that has one.
std::optional<NettingSpec> get_table_shape(const Aggregation& aggregation) {
  if (const auto* netting = std::get_if<NettingSpec>(&aggregation.table))
    return {{netting->layout, netting->slot_count}};
  return get_candidates(aggregation).transform([](CandidateSpec candidates) {
    return NettingSpec{{true, candidates.key_word_count}, std::bit_ceil(kSlotsPerCandidate * candidates.count)};
  });
}

void add_demand(const Aggregation& aggregation, HashDemand& demand) {
  const size_t half = aggregation.hash_half;
  const auto* netting = std::get_if<NettingSpec>(&aggregation.table);
  if (const auto* counters = std::get_if<CounterSpec>(&aggregation.table)) {
    (counters->uses_low_codes ? demand.needs_low_codes : demand.needs_codes)[half] = true;
  }
  if (netting && (netting->is_pilot || netting->max_hash != UINT64_MAX)) demand.needs_prefixes[half] = true;
  if (get_rejection_table_size(aggregation) > 0) demand.needs_prefixes[0] = true;
  if (const auto shape = get_table_shape(aggregation)) {
    demand.needs_hashes[half] = true;
    if (shape->layout.is_wide) demand.needs_hashes = {true, true};
    if (shape->layout.key_word_count > 0) demand.needs_packed_words = true;
  }
}

}  // namespace

size_t get_rejection_table_size(const Aggregation& aggregation) {
  const auto& filters = get_bucket_filters(aggregation);
  const size_t bucket_count = filters.empty() ? 0 : filters[0].bucket_count;
  const auto candidates = get_candidates(aggregation);
  return std::min(candidates ? std::bit_ceil(kBucketsPerCandidate * candidates->count) : bucket_count,
                  kMaxRejectionTableSize);
}

size_t get_aggregation_bytes(const Aggregation& aggregation) {
  size_t size = get_rejection_table_size(aggregation) * sizeof(uint16_t);
  if (const auto* counters = std::get_if<CounterSpec>(&aggregation.table)) {
    size += CounterTable::get_memory_bytes(counters->range, aggregation.weight_word.has_value());
  } else {
    const auto& netting = std::get<NettingSpec>(aggregation.table);
    size += EntryPartitioner::get_memory_bytes(netting.layout, aggregation.partition_count, netting.buffer_bytes);
  }
  if (const auto shape = get_table_shape(aggregation)) {
    size += NetTable::get_memory_bytes(shape->layout, shape->slot_count) + TableArena::kAlignment;
  }
  if (const auto candidates = get_candidates(aggregation)) size += get_candidate_memory_bytes(*candidates);
  for (const BucketFilter& filter : get_bucket_filters(aggregation)) size += filter.bucket_count / 8;
  return size;
}

size_t get_cached_bytes(const Aggregation& aggregation) {
  if (const auto* counters = std::get_if<CounterSpec>(&aggregation.table)) {
    return CounterTable::get_cached_bytes(counters->range) + get_rejection_table_size(aggregation);
  }
  const auto& netting = std::get<NettingSpec>(aggregation.table);
  if (netting.is_pilot || netting.max_hash < UINT64_MAX / 16) return 0;
  // Most records that pass a bucket filter belong to a few keys.
  return (get_aggregation_bytes(aggregation) - netting.buffer_bytes) / netting.sparsity /
         (netting.bucket_filters.empty() ? 2 : 4);
}

size_t get_arena_bytes(const Aggregation& aggregation) {
  const auto* counters = std::get_if<CounterSpec>(&aggregation.table);
  const auto shape = get_table_shape(aggregation);
  return (counters ? CounterTable::get_arena_bytes(counters->range) : 0) +
         (shape ? NetTable::get_arena_bytes(shape->layout, shape->slot_count) : 0);
}

class GroupAggregator::Aggregator {
 public:
  Aggregator(MemoryBudget& budget, TableArena& arena, const Aggregation& aggregation, ChunkWriter& output)
      : spec(aggregation),
        netting(std::get_if<NettingSpec>(&aggregation.table)),
        candidates(get_candidates(aggregation)),
        output_(output) {
    if (const auto shape = get_table_shape(spec)) net_table_.emplace(budget, shape->layout, shape->slot_count, &arena);
    if (candidates) candidate_reservation_.emplace(budget, get_candidate_memory_bytes(*candidates));
    if (netting == nullptr) {
      counter_table.emplace(budget, std::get<CounterSpec>(spec.table).range, &arena);
      return;
    }
    max_hash = netting->max_hash;
    partitioner_.emplace(budget, netting->layout, spec.partition_count, netting->buffer_bytes, 0,
                         make_sink(ChunkKind::kPartial));
    for (size_t half = 0; half < netting->bucket_filters.size(); ++half) {
      const BucketFilter& filter = netting->bucket_filters[half];
      if (half == 0 && filter.bucket_count <= kMaxRejectionTableSize) continue;
      bucket_bits_[half] = Array<uint64_t>(budget, filter.bucket_count / 64);
      for (const uint32_t bucket : filter.buckets) bucket_bits_[half][bucket / 64] |= uint64_t{1} << (bucket % 64);
    }
  }

  // Applies what 16 bits per row leave undecided of `max_hash` and the bucket filters.
  Rows refine_rows(const HashedKeys& keys, std::span<uint16_t> rows) const {
    const auto remove_rows = [&](auto is_rejected) {
      rows = rows.first(rows.size() - std::ranges::remove_if(rows, is_rejected).size());
    };
    if (max_hash != UINT64_MAX) {
      remove_rows([&](uint16_t row) { return keys.halves[spec.hash_half].hashes[row] > max_hash; });
    }
    for (size_t half = 0; half < bucket_bits_.size(); ++half) {
      const Array<uint64_t>& bits = bucket_bits_[half];
      if (bits.size() == 0) continue;
      remove_rows([&](uint16_t row) {
        const uint64_t bucket = reduce_hash(keys.halves[half].hashes[row], 64 * bits.size());
        return (bits[bucket / 64] >> (bucket % 64) & 1) == 0;
      });
    }
    return rows;
  }

  // Only keys that pass refine_rows enter the table, so those in it need no test.
  void net_records(const HashedKeys& keys, SignedWeights records, std::span<uint16_t> rows) {
    const std::span<uint16_t> missed_rows = net_table_->add_frequent_records(keys, spec.hash_half, records, rows);
    netted_record_count_ += rows.size() - missed_rows.size();
    for (Rows other_rows = refine_rows(keys, missed_rows); !other_rows.empty();) {
      if (bypass_count_ > 0) {
        totals.net_weight += partitioner_->add_records(keys, spec.hash_half, records, other_rows);
        bypass_count_ -= std::min(bypass_count_, other_rows.size());
        if (bypass_count_ == 0) drain_net_table();
        return;
      }
      netted_record_count_ += other_rows.size();
      other_rows = net_table_->add_records(keys, spec.hash_half, records, other_rows);
      netted_record_count_ -= other_rows.size();
      if (!other_rows.empty()) handle_full_table();
    }
  }

  // Returns the first bucket filter. With candidates, chooses them from the keys netted so far, and returns theirs.
  BucketFilter build_first_filter() {
    if (!candidates) return netting->bucket_filters[0];
    net_table_->keep_heaviest_entries(candidates->count);
    net_table_->reset_weights();
    BucketFilter filter{static_cast<uint32_t>(get_rejection_table_size(spec))};
    for (size_t index = 0; index < net_table_->get_entry_count(); ++index) {
      filter.buckets.push_back(reduce_hash(net_table_->get_entry(index).hash, filter.bucket_count));
    }
    return filter;
  }

  // Nets those of `rows` that belong to candidates, and sets the bits of the others in `bitmap`.
  void net_candidates(const HashedKeys& keys, SignedWeights records, std::span<uint16_t> rows, RowBitmap& bitmap) {
    for (const size_t row : net_table_->add_known_records(keys, records, rows))
      bitmap[row / 64] |= uint64_t{1} << (row % 64);
  }

  void drain_table() {
    if (totals.record_count == 0) return;
    if (netting && netting->is_pilot) net_table_->keep_smallest_hashes(kPilotKeyCount);
    if (netting) {
      drain_net_table();
      partitioner_->send_partials();
    } else {
      totals.net_weight += counter_table->drain_table(std::get<CounterSpec>(spec.table).slice_bucket_count,
                                                      make_sink(ChunkKind::kPartial));
    }
    if (candidates) totals.net_weight += send_candidates(*candidates, *net_table_, make_sink(ChunkKind::kCandidates));
    totals.sender_count = 1;
    const Bytes message = encode_message(std::exchange(totals, {}));
    for (uint32_t partition = 0; spec.sends_totals && partition < spec.partition_count; ++partition) {
      make_sink(ChunkKind::kTotals)(partition, message);
    }
  }

  const Aggregation& spec;
  const NettingSpec* netting;
  std::optional<CandidateSpec> candidates;
  uint64_t max_hash = UINT64_MAX;
  uint16_t rejection_bit = 0;
  Totals totals;
  std::optional<CounterTable> counter_table;

 private:
  // The sink stays valid when the aggregator moves.
  PartialSink make_sink(ChunkKind kind) const {
    return [&output = output_, &spec = spec, kind](uint32_t partition, ByteSpan payload) {
      uint8_t* chunk = output.start_chunk(1 + payload.size());
      chunk[0] = std::to_underlying(kind);
      std::ranges::copy(payload, chunk + 1);
      output.finish_chunk({spec.job, spec.first_partition + partition}, 1 + payload.size());
    };
  }

  void handle_full_table() {
    if (candidates) {
      net_table_->keep_heaviest_entries(candidates->count);
    } else if (netting->is_pilot) {
      max_hash = net_table_->keep_smallest_hashes(kPilotKeyCount);
    } else if (netted_record_count_ < kMinRecordsPerEntry * net_table_->get_entry_count()) {
      bypass_count_ = kBypassedRecordsPerEntry * net_table_->get_entry_count();
    } else {
      drain_net_table();
    }
  }

  void drain_net_table() {
    totals.net_weight += net_table_->drain_table(*partitioner_);
    netted_record_count_ = bypass_count_ = 0;
  }

  ChunkWriter& output_;
  std::optional<NetTable> net_table_;
  std::optional<EntryPartitioner> partitioner_;
  size_t netted_record_count_ = 0;  // Since the table was drained.
  size_t bypass_count_ = 0;         // The records that have yet to bypass the table.
  std::optional<Reservation> candidate_reservation_;
  std::array<Array<uint64_t>, 2> bucket_bits_;
};

GroupAggregator::GroupAggregator(MemoryBudget& budget, TableArena& arena, const Schema& schema, const KeyGroup& group,
                                 ChunkWriter& output)
    : layout_(schema, group.key.fields),
      cipher_key_(derive_cipher_key(group.key.seed, group.key.function_index)),
      sign_word_(schema.get_sign_word()) {
  for (const Aggregation& aggregation : group.aggregations) {
    aggregators_.emplace_back(budget, arena, aggregation, output);
    add_demand(aggregation, demand_);
  }
  rejection_table_ =
      Array<uint16_t>(budget, std::ranges::max(group.aggregations | std::views::transform(get_rejection_table_size)));
}

GroupAggregator::GroupAggregator(GroupAggregator&&) noexcept = default;
GroupAggregator::~GroupAggregator() = default;

bool GroupAggregator::has_candidates() const {
  return std::ranges::any_of(aggregators_,
                             [](const Aggregator& aggregator) { return aggregator.candidates.has_value(); });
}

void GroupAggregator::start_records() {
  const size_t size = rejection_table_.size();
  std::ranges::fill(rejection_table_, UINT16_MAX);
  size_t filter_count = 0;
  for (Aggregator& aggregator : aggregators_) {
    if (get_rejection_table_size(aggregator.spec) == 0) continue;
    check_invariant(filter_count < kMaxGroupFilterCount, "a key group has over {} filters", kMaxGroupFilterCount);
    aggregator.rejection_bit = 1U << filter_count++;
    const BucketFilter filter = aggregator.build_first_filter();
    for (const uint64_t bucket : filter.buckets) {
      const size_t end = divide_rounding_up((bucket + 1) * size, filter.bucket_count);
      for (size_t index = bucket * size / filter.bucket_count; index < end; ++index) {
        rejection_table_[index] &= ~aggregator.rejection_bit;
      }
    }
  }
}

void GroupAggregator::visit_aggregators(BlockView& block, ScanState& state, auto visit) {
  std::optional<HashedKeys> keys;
  for (Aggregator& aggregator : aggregators_) {
    if (state.filters.count_rows(aggregator.spec.filter_index) == 0) continue;
    if (!keys) keys = state.hasher.hash_keys(layout_, cipher_key_, demand_, block, block.get_words(sign_word_));
    visit(aggregator, *keys);
  }
}

void GroupAggregator::add_sample_block(BlockView& block, ScanState& state) {
  visit_aggregators(block, state, [&](Aggregator& aggregator, const HashedKeys& keys) {
    if (!aggregator.candidates) return;
    aggregator.net_records(keys, state.scratch.get_signed_weights(block, sign_word_, aggregator.spec.weight_word),
                           state.scratch.list_rows(state.filters.get_bitmap(aggregator.spec.filter_index)));
  });
}

bool GroupAggregator::try_gather_rows(BlockView& block, ScanState& state) const {
  // Each further filter adds the cost of translating its bitmap.
  size_t row_interval = GatheredBlock::kMinRowInterval;
  size_t max_count = 0;
  for (const Aggregator& aggregator : aggregators_) {
    max_count = std::max(max_count, state.filters.count_rows(aggregator.spec.filter_index));
    if (aggregator.spec.filter_index != aggregators_[0].spec.filter_index) ++row_interval;
  }
  if (max_count == 0 || max_count * row_interval > block.get_row_count()) return false;
  RowBitmap bitmap{};
  const size_t group_count = divide_rounding_up(block.get_row_count(), 64);
  for (const Aggregator& aggregator : aggregators_) {
    const std::span<const uint64_t> rows = state.filters.get_bitmap(aggregator.spec.filter_index);
    for (size_t group = 0; group < group_count; ++group) bitmap[group] |= rows[group];
  }
  if (count_set_bits(bitmap.data(), group_count) * row_interval > block.get_row_count()) return false;
  state.gathered_block.select_rows(block, {bitmap.data(), group_count});
  return true;
}

void GroupAggregator::add_block(BlockView& stored_block, ScanState& state) {
  const bool is_gathered = try_gather_rows(stored_block, state);
  BlockView& block = is_gathered ? state.gathered_block : stored_block;
  BlockScratch& scratch = is_gathered ? state.gathered_block.scratch : state.scratch;
  const size_t row_count = block.get_row_count();
  bool has_rejections = false;
  RowBitmap matches{};
  RowBitmap other_rows{};
  visit_aggregators(block, state, [&](Aggregator& aggregator, const HashedKeys& keys) {
    const Aggregation& spec = aggregator.spec;
    const HashArrays& half = keys.halves[spec.hash_half];
    const size_t selected_count = state.filters.count_rows(spec.filter_index);
    std::span<const uint64_t> selected_rows = state.filters.get_bitmap(spec.filter_index);
    if (is_gathered) selected_rows = state.gathered_block.translate_bitmap(selected_rows, selected_count);
    aggregator.totals.record_count += selected_count;
    const auto get_weights = [&] { return scratch.get_signed_weights(block, sign_word_, spec.weight_word); };

    // The rows that may belong in the net table.
    std::span<const uint64_t> netted_rows(matches.data(), selected_rows.size());
    if (aggregator.rejection_bit != 0) {
      if (!std::exchange(has_rejections, true)) {
        look_up_prefixes(keys.halves[0].prefixes, row_count, rejection_table_, scratch.rejections.data());
      }
      match_rows_at_most(scratch.rejections.data(), aggregator.rejection_bit, 0, selected_rows, matches.data());
    } else if (aggregator.max_hash != UINT64_MAX) {
      match_rows_at_most(half.prefixes, UINT16_MAX, aggregator.max_hash >> 48, selected_rows, matches.data());
    } else {
      netted_rows = selected_rows;
    }
    if (!aggregator.counter_table) {
      if (const auto rows = scratch.list_rows(netted_rows); !rows.empty())
        aggregator.net_records(keys, get_weights(), rows);
      return;
    }

    std::span<const uint64_t> counted_rows = selected_count == row_count ? selected_rows.first(0) : selected_rows;
    if (aggregator.candidates) {
      intersect_bitmaps(selected_rows.data(), matches.data(), true, selected_rows.size(), other_rows.data());
      aggregator.net_candidates(keys, get_weights(), scratch.list_rows(netted_rows), other_rows);
      counted_rows = {other_rows.data(), selected_rows.size()};
    }
    const WeightHalves weights = spec.weight_word ? scratch.split_weights(block, *spec.weight_word) : WeightHalves{};
    const uint32_t* codes = std::get<CounterSpec>(spec.table).uses_low_codes ? half.low_codes : half.codes;
    aggregator.counter_table->add_records(codes, weights, row_count, counted_rows);
  });
}

void GroupAggregator::drain_tables() {
  for (Aggregator& aggregator : aggregators_) aggregator.drain_table();
}

}  // namespace tercet::statistics
