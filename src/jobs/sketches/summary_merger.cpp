#include "jobs/sketches/summary_merger.h"

#include "base/message.h"

namespace tercet::statistics {
namespace {

// Within the eighth of a reducer's table memory that KeyNetter leaves.
constexpr size_t kEntryBufferBytes = 16 * kKiB;

}  // namespace

BucketIndex::BucketIndex(const BucketFilter& filter) : filter_(filter) {
  const size_t range_count = std::min<size_t>(filter.bucket_count, kMaxRangeCount);
  shift_ = std::countr_zero(filter.bucket_count / range_count);
  for (uint32_t range = 0, index = 0; range < range_count; ++range) {
    while (index < filter.buckets.size() && filter.buckets[index] >> shift_ < range) ++index;
    first_indexes_[range] = index;
  }
}

std::optional<size_t> BucketIndex::find_index(uint64_t hash) const {
  const uint32_t bucket = reduce_hash(hash, filter_.bucket_count);
  for (size_t index = first_indexes_[bucket >> shift_]; index < filter_.buckets.size(); ++index) {
    if (filter_.buckets[index] == bucket) return index;
    if (filter_.buckets[index] > bucket) break;
  }
  return std::nullopt;
}

void dispatch_chunk(ByteSpan chunk, Totals& totals, const PartialConsumer& consume) {
  check_invariant(chunk.size() > 1, "a statistics chunk has {} bytes", chunk.size());
  if (static_cast<ChunkKind>(chunk[0]) == ChunkKind::kPartial) return consume(chunk.subspan(1));
  totals.add_totals(decode_message<Totals>(chunk.subspan(1)));
}

void merge_scan_partial(CounterKind kind, ByteSpan partial, std::span<Uint128> counters) {
  kind == CounterKind::kCountMin ? merge_sampled_partial(partial, counters)
                                 : merge_counter_partial(kind, partial, counters);
}

void SummaryMerger::write_chunk(ChunkKind kind, ByteSpan payload) {
  buffer_[0] = std::to_underlying(kind);
  access_.write_chunk({buffer_.data(), std::ranges::copy(payload, &buffer_[1]).out});
}

void SummaryMerger::write_summaries(const std::function<void(PartitionChunks&)>& write_partials) {
  for (const uint32_t slice_index : series_.slice_indexes) {
    PartitionChunks& chunks = slices_[slice_index];
    report_.totals.add_totals(chunks.totals);
    access_.start_partition(series_, slice_index, reduction_.partition.index);
    write_chunk(ChunkKind::kTotals, encode_message(chunks.totals));
    write_partials(chunks);
    access_.finish_partition();
  }
}

void SummaryMerger::read_summaries(const std::function<void(ByteSpan, bool)>& consume) {
  for (const KeptSummary& kept : series_.kept_summaries) {
    const bool is_wider = kept.partition_count % reduction_.partition_count != 0;
    const auto [first, end] = kept.find_partitions(reduction_.partition.index, reduction_.partition_count);
    for (uint32_t index = first; index < end; ++index) {
      Totals repeated_totals;
      access_.read_partition(series_, kept, index, [&](ByteSpan chunk) {
        dispatch_chunk(chunk, index == first ? report_.totals : repeated_totals,
                       [&](ByteSpan partial) { consume(partial, is_wider); });
      });
    }
  }
}

void SummaryMerger::add_counters(std::span<Uint128> counters) {
  const CounterKind kind = std::get<CounterRange>(reduction_.input).kind;
  const bool is_signed = kind == CounterKind::kSignedCountSketch;
  const ScratchArray<Uint128> slice_counters(budget_, counters.size());
  write_summaries([&](PartitionChunks& chunks) {
    if (chunks.partials.total_size == 0) return;
    std::ranges::fill(slice_counters, 0);
    for (ByteSpan partial; !(partial = log_.pop_partial(chunks.partials)).empty();)
      merge_scan_partial(kind, partial, slice_counters);
    encode_counters(slice_counters, is_signed, [&](uint32_t /*partition*/, ByteSpan partial) {
      write_chunk(ChunkKind::kPartial, partial);
      add_counter_partial({&buffer_[1], partial.size()}, is_signed, counters);
    });
  });
  read_summaries([&](ByteSpan partial, bool is_wider) {
    check_invariant(!is_wider, "a summary of counters does not have {} partitions", reduction_.partition_count);
    add_counter_partial(partial, is_signed, counters);
  });
}

// Summaries differ in the keys that they hold beyond the reduction's, so the sums of those would be incomplete.
ByteSpan SummaryMerger::select_entries(ByteSpan partial, bool is_wider) {
  if (!is_wider && !reduction_.joins_signs && reduction_.max_hash == UINT64_MAX && bucket_filters_.empty())
    return partial;
  const auto layout = std::get<NetLayout>(reduction_.input);
  uint8_t* output = buffer_.data();
  while (!partial.empty()) {
    const EncodedNetEntry entry = read_net_entry(layout, partial);
    if (entry.get_word(0) > reduction_.max_hash) continue;
    std::optional<size_t> bucket_index = 0;
    for (size_t half = bucket_indexes_.size(); bucket_index && half-- > 0;)
      bucket_index = bucket_indexes_[half].find_index(entry.get_word(half));
    if (!bucket_index) continue;
    if (is_wider && EntryPartitioner::find_partition(layout, entry.get_word(0), layout.is_wide ? entry.get_word(1) : 0,
                                                     0, reduction_.partition_count) != reduction_.partition.index)
      continue;
    uint8_t* const copy = std::exchange(output, std::copy(entry.bytes, partial.data(), output));
    if (!reduction_.joins_signs) continue;
    copy[sizeof(Word)] |= 1;
    if (!bucket_indexes_.empty())
      report_.gross_weights[*bucket_index] += entry.weight < 0 ? -entry.weight : entry.weight;
  }
  return {buffer_.data(), output};
}

uint64_t SummaryMerger::net_keys(KeyNetter& netter, const KeyNetter::TableConsumer& consume) {
  const bool is_pilot = reduction_.kind == ReductionKind::kCountPilotKeys;
  if (reduction_.joins_signs && !bucket_filters_.empty())
    report_.gross_weights.resize(bucket_filters_[0].buckets.size());
  PartialLog::List partials;
  const PartialSink add_partial = [&](uint32_t /*partition*/, ByteSpan partial) {
    write_chunk(ChunkKind::kPartial, partial);
    if (const ByteSpan entries = select_entries(partial, false); !entries.empty())
      log_.append_partial(reduction_.partition.job, partials, entries);
  };
  write_summaries([&](PartitionChunks& chunks) {
    SliceSample sample{.record_count = chunks.totals.record_count};
    sample.keys.max_hash = netter.net_keys(chunks.partials, nullptr, [&](NetTable& table) {
      for (size_t index = 0; is_pilot && index < table.get_entry_count(); ++index)
        sample.keys.add_key(table.get_entry(index).weight != 0);
      EntryPartitioner encoder(budget_, std::get<NetLayout>(reduction_.input), 1, kEntryBufferBytes, 0, add_partial);
      table.drain_table(encoder, is_pilot);
      encoder.send_partials();
    });
    if (is_pilot) report_.slice_samples.push_back(sample);
  });
  const auto read_kept_partials = [&](const PartialConsumer& add_kept_partial) {
    read_summaries([&](ByteSpan partial, bool is_wider) { add_kept_partial(select_entries(partial, is_wider)); });
  };
  return netter.net_keys(partials, read_kept_partials, consume);
}

}  // namespace tercet::statistics
