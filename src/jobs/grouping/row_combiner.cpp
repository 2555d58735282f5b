#include "jobs/grouping/row_combiner.h"

#include <numeric>

#include "jobs/row_chunk.h"
#include "sort/block_builder.h"

namespace tercet {
namespace {

constexpr size_t kSlotsPerRow = 3;
constexpr uint32_t kRowIndexMask = RowCombiner::kMaxRowCapacity;
constexpr size_t kPrefetchRowCount = 24;

template <class GetWord>
uint64_t hash_key(size_t word_count, GetWord get_word) {
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  uint64_t hash = kMultiplier;
#pragma GCC unroll 4
  for (size_t word = 0; word < word_count; ++word) {
    const Uint128 product = Uint128{hash ^ get_word(word)} * kMultiplier;
    hash = static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }
  return hash * kMultiplier;
}

size_t scale_hash(uint64_t hash, size_t count) { return static_cast<size_t>(Uint128{hash} * count >> 64); }

[[gnu::always_inline]] inline void prefetch_row(const Word* row, size_t word_count) {
  __builtin_prefetch(row);
  __builtin_prefetch(row + word_count - 1);
}

}  // namespace

RowCombiner::RowCombiner(TaskContext& context, const CombinerOptions& options)
    : options_(options),
      writer_(context.open_output()),
      word_count_(options.key_word_count + options.value_count),
      rows_(context.get_memory(), options.row_capacity * word_count_),
      slots_(context.get_memory(), options.row_capacity * kSlotsPerRow),
      partition_offsets_(context.get_memory(), options.partition_count + 2),
      block_(context.get_memory(), word_count_) {
  writer_.use_run_buffer(options.run_buffer);
  std::ranges::fill(slots_, 0);
}

size_t RowCombiner::get_fixed_bytes(size_t word_count, size_t partition_count) {
  return ChunkWriter::kMemoryBytes + get_block_bytes(word_count) + (partition_count + 2) * sizeof(uint32_t);
}

size_t RowCombiner::get_bytes_per_row(size_t word_count) {
  return word_count * sizeof(Word) + kSlotsPerRow * sizeof(uint32_t);
}

template <size_t kKeyWordCount>
void RowCombiner::find_batch_values(std::span<const Word* const, kKeyWordCount> key_words,
                                    std::span<const uint16_t> rows) {
  // Local copies, since a store to a row could alias a member.
  const std::span<uint32_t> slots(slots_.data(), slots_.size());
  Word* const table_rows = rows_.data();
  const size_t word_count = word_count_;
  std::array<uint64_t, kBatchRowCount> hashes;
  for (size_t index = 0; index < rows.size(); ++index) {
    hashes[index] = hash_key(key_words.size(), [&](size_t word) { return key_words[word][rows[index]]; });
    __builtin_prefetch(&slots[scale_hash(hashes[index], slots.size())]);
  }
  for (const uint64_t hash : std::span(hashes).first(rows.size())) {
    const size_t row_number = slots[scale_hash(hash, slots.size())] & kRowIndexMask;
    prefetch_row(table_rows + (row_number - (row_number != 0)) * word_count, word_count);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    const size_t source_row = rows[index];
    const uint32_t tag = static_cast<uint32_t>(hashes[index]) & ~kRowIndexMask;
    Word* row = nullptr;
    for (size_t slot = scale_hash(hashes[index], slots.size());; slot = (slot == 0 ? slots.size() : slot) - 1) {
      if (slots[slot] == 0) {
        row = table_rows + row_count_ * word_count;
        slots[slot] = tag | ++row_count_;
#pragma GCC unroll 4
        for (size_t word = 0; word < key_words.size(); ++word) row[word] = key_words[word][source_row];
        std::fill(row + key_words.size(), row + word_count, encode_i64(0));
        break;
      }
      if ((slots[slot] & ~kRowIndexMask) != tag) continue;
      row = table_rows + ((slots[slot] & kRowIndexMask) - 1) * word_count;
      Word difference = 0;
#pragma GCC unroll 4
      for (size_t word = 0; word < key_words.size(); ++word) difference |= row[word] ^ key_words[word][source_row];
      if (difference == 0) break;
    }
    batch_values_[index] = row + key_words.size();
  }
}

std::span<Word* const> RowCombiner::find_values(std::span<const Word* const> key_words,
                                                std::span<const uint16_t> rows) {
  if (row_count_ + rows.size() > options_.row_capacity) flush_rows();
  switch (key_words.size()) {
    case 1:
      find_batch_values(key_words.first<1>(), rows);
      break;
    case 2:
      find_batch_values(key_words.first<2>(), rows);
      break;
    case 3:
      find_batch_values(key_words.first<3>(), rows);
      break;
    case 4:
      find_batch_values(key_words.first<4>(), rows);
      break;
    default:
      find_batch_values(key_words, rows);
  }
  return {batch_values_.data(), rows.size()};
}

void RowCombiner::append_row(Row row) {
  if (row_count_ == options_.row_capacity) flush_rows();
  std::ranges::copy(row, &rows_[row_count_++ * word_count_]);
}

uint32_t RowCombiner::choose_partition(size_t row_index) const {
  if (options_.leading_row_count > 0) {
    const uint64_t position = flushed_row_count_ + row_index;
    if (position == options_.leading_row_count) return kBoundaryPartition;
    return position < options_.leading_row_count ? kLeadingPartition : kTrailingPartition;
  }
  const Word* key = &rows_[row_index * word_count_];
  const auto get_word = [key](size_t word) { return key[word]; };
  if (const auto& split = options_.split) {
    if (!split->find_group(key)) return count_boundaries(options_.splitters, split->group_word_count, get_word);
    return options_.splitters.size() / split->group_word_count + 1 +
           count_boundaries(split->splitters, options_.key_word_count, get_word);
  }
  if (!options_.splitters.empty())
    return count_boundaries(options_.splitters, options_.splitters.size() / (options_.partition_count - 1), get_word);
  const uint64_t hash = hash_key(options_.key_word_count, get_word);
  return hash > options_.max_hash ? options_.partition_count : scale_hash(hash, options_.partition_count);
}

void RowCombiner::write_partition(uint32_t partition, std::span<const uint32_t> row_indexes) {
  Word* const columns = block_.get_mutable_words(0);
  const size_t stride = block_.get_stride();
  const size_t word_count = word_count_;
  while (!row_indexes.empty()) {
    const size_t count = std::min(row_indexes.size(), block_.get_capacity());
    for (size_t index = 0; index < count; ++index) {
      prefetch_row(&rows_[row_indexes[std::min(index + kPrefetchRowCount, count - 1)] * word_count], word_count);
      const Word* row = &rows_[row_indexes[index] * word_count];
      for (size_t word = 0; word < word_count; ++word) columns[word * stride + index] = row[word];
    }
    write_row_chunks(writer_, {options_.job, partition}, columns, stride, word_count, count);
    row_indexes = row_indexes.subspan(count);
  }
}

uint32_t choose_hashed_partition(Row key, uint32_t partition_count) {
  return scale_hash(hash_key(key.size(), [key](size_t word) { return key[word]; }), partition_count);
}

void RowCombiner::mark_lost_summary() {
  for (uint32_t partition = 0; partition < options_.partition_count; ++partition)
    writer_.write_chunk({options_.job, partition}, kLostSummaryChunk);
}

void RowCombiner::flush_rows() {
  const std::span<uint32_t> partitions = slots_.first(row_count_);
  const std::span<uint32_t> row_indexes = slots_.subspan(row_count_, row_count_);
  std::ranges::fill(partition_offsets_, 0);
  for (size_t row = 0; row < row_count_; ++row) {
    partitions[row] = choose_partition(row);
    ++partition_offsets_[partitions[row] + 1];
  }
  std::partial_sum(partition_offsets_.begin(), partition_offsets_.end(), partition_offsets_.begin());
  for (size_t row = 0; row < row_count_; ++row) row_indexes[partition_offsets_[partitions[row]]++] = row;
  for (uint32_t partition = 0, begin = 0; partition < options_.partition_count; begin = partition_offsets_[partition++])
    write_partition(partition, row_indexes.subspan(begin, partition_offsets_[partition] - begin));
  std::ranges::fill(slots_, 0);
  flushed_row_count_ += std::exchange(row_count_, 0);
}

}  // namespace tercet
