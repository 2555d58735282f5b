#include "jobs/sort/sorted_output.h"

#include <ranges>

#include "record/codec.h"

namespace tercet {
namespace {

size_t get_part_word_count(const SortSpec& spec, const SortOutput& output) {
  return spec.partition_words.size() + spec.output_words.size() + (output.has_rank ? 1 : 0);
}

// Outputs without a filter have the most rows, so the others share what they leave.
std::vector<size_t> divide_dictionary_bytes(const SortSpec& spec, size_t free_bytes) {
  std::vector<size_t> sizes(spec.outputs.size());
  for (const bool has_filter : {false, true}) {
    const auto is_selected = [&](size_t index) { return spec.outputs[index].where.empty() != has_filter; };
    auto indexes = std::views::iota(size_t{0}, spec.outputs.size()) | std::views::filter(is_selected);
    for (size_t remaining_count = std::ranges::distance(indexes); const size_t index : indexes) {
      sizes[index] = std::min(free_bytes / remaining_count--, kMaxDictionaryBytes);
      free_bytes -= sizes[index];
    }
  }
  return sizes;
}

}  // namespace

OutputPartBuilder::OutputPartBuilder(TaskContext& context, const SortSpec& spec, size_t output_index)
    : spec_(spec),
      output_(spec.outputs[output_index]),
      writer_(context.open_part(output_index)),
      ranks_(context.get_memory(), kMaxBlockRowCount),
      rows_(get_part_word_count(spec, output_)) {
  row_words_.append_range(spec.output_words);
  if (!spec.is_net) return;
  canceller_.emplace(
      context.get_memory(), spec.get_word_count(), output_.unmatched_policy == UnmatchedPolicy::kKeep,
      std::bind_front(&OutputPartBuilder::write_block, this),
      [this](BlockView& block) { report_.removed.add_block(spec_, block); }, output_.keeps_last_pair);
}

size_t OutputPartBuilder::get_memory_bytes(const SortSpec& spec, const SortOutput& output) {
  return get_part_writer_bytes(get_part_word_count(spec, output)) + kMaxBlockRowCount * sizeof(Word) +
         (spec.is_net ? RetractionCanceller::get_memory_bytes(spec.get_word_count()) : 0);
}

PartReport OutputPartBuilder::finish_part() {
  if (canceller_) report_.unmatched = canceller_->finish_records();
  return report_;
}

void OutputPartBuilder::write_block(BlockView& block) {
  const size_t row_count = block.get_row_count();
  if (!spec_.partition_words.empty()) {
    mark_changed_rows(block, spec_.get_partition_word_count());
    const size_t change_count = row_count - count_zero_words({ranks_.data(), row_count});
    report_.partition_count = std::min<uint64_t>(report_.partition_count + change_count, UINT32_MAX);
  }
  if (output_.has_rank) compute_ranks(block);
  if (report_.first_record.empty()) {
    report_.first_record.resize(spec_.get_word_count());
    report_.last_record.resize(spec_.get_word_count());
    copy_record(block, 0, report_.first_record);
  }
  copy_record(block, row_count - 1, report_.last_record);
  report_.output.add_block(spec_, block);

  const size_t capacity = get_block_capacity(get_part_word_count(spec_, output_));
  for (size_t first_row = 0; first_row < row_count; first_row += capacity) {
    rows_.project_block(block, row_words_, first_row, std::min(capacity, row_count - first_row));
    if (output_.has_rank) {
      const size_t rank_word = row_words_.size() - 1;
      rows_.set_words(rank_word + 1, rows_.get_words(rank_word));
      rows_.set_words(rank_word, ranks_.data() + first_row);
    }
    writer_.append_block(rows_);
  }
}

void OutputPartBuilder::mark_changed_rows(BlockView& block, size_t word_count) {
  const size_t row_count = block.get_row_count();
  Word* __restrict differences = ranks_.data();
  std::fill_n(differences, row_count, 0);
  for (size_t word = 0; word < word_count; ++word) {
    const Word* __restrict words = block.get_words(word);
    differences[0] |= report_.last_record.empty() ? 1 : words[0] ^ report_.last_record[word];
    for (size_t row = 1; row < row_count; ++row) differences[row] |= words[row] ^ words[row - 1];
  }
}

void OutputPartBuilder::compute_ranks(BlockView& block) {
  mark_changed_rows(block, spec_.key_word_count);
  const size_t row_count = block.get_row_count();
  Word* differences = ranks_.data();
  const uint64_t first_rank = report_.output.record_count + 1;
  uint64_t rank = report_.last_rank;
  for (size_t row = 0; row < row_count; ++row) {
    rank = std::max(rank, (first_rank + row) * static_cast<uint64_t>(differences[row] != 0));
    differences[row] = rank;
  }
  report_.last_rank = rank;
}

SortedOutputs::SortedOutputs(TaskContext& context, const SortSpec& spec, size_t dictionary_bytes)
    : spec_(spec), source_record_(std::ranges::max(spec.source_words) + 1) {
  const size_t block_bytes = get_block_bytes(spec.get_word_count());
  for (size_t size : divide_dictionary_bytes(spec, dictionary_bytes)) {
    const size_t index = builders_.size();
    std::optional<BlockBuilder>& buffer = buffers_.emplace_back();
    if (spec.has_different_filters() && !spec.outputs[index].where.empty() && size >= block_bytes) {
      size -= block_bytes;
      buffer.emplace(context.get_memory(), spec.get_word_count(), get_block_capacity(spec.get_word_count()),
                     [this, index](BlockView& block) { builders_[index].add_block(block); });
    }
    context.set_part_dictionary_bytes(index, size);
    builders_.emplace_back(context, spec, index);
  }
  if (!spec.has_different_filters()) return;
  filters_.emplace(context.get_memory(), context.get_schema(), spec.list_filters());
  selected_.emplace(context.get_memory(), spec.get_word_count());
}

size_t SortedOutputs::get_memory_bytes(const Schema& schema, const SortSpec& spec) {
  size_t size = 0;
  for (const SortOutput& output : spec.outputs) size += OutputPartBuilder::get_memory_bytes(spec, output);
  if (!spec.has_different_filters()) return size;
  return size + FilterSet::get_memory_bytes(schema, spec.list_filters()) + get_block_bytes(spec.get_word_count());
}

void SortedOutputs::start_filters(BlockView& block) {
  for (size_t word = 0; word < spec_.get_word_count(); ++word) {
    source_record_.set_words(spec_.source_words[word], block.get_words(word));
  }
  source_record_.set_row_count(block.get_row_count());
  filters_.value().start_block(source_record_);
}

void SortedOutputs::add_block(BlockView& block) {
  if (filters_) start_filters(block);
  for (size_t index = 0; index < builders_.size(); ++index) {
    const size_t row_count = filters_ ? filters_->count_rows(index) : block.get_row_count();
    if (std::optional<BlockBuilder>& buffer = buffers_[index]) {
      buffer->append_rows(block, filters_.value().select_rows(index));
    } else if (row_count == block.get_row_count()) {
      builders_[index].add_block(block);
    } else if (row_count > 0) {
      const std::span<const uint16_t> rows = filters_.value().select_rows(index);
      Block& selected = selected_.value();
      for (size_t word = 0; word < spec_.get_word_count(); ++word) {
        gather_words(block.get_words(word), rows, selected.get_mutable_words(word));
      }
      selected.set_row_count(row_count);
      builders_[index].add_block(selected);
    }
  }
}

void SortedOutputs::flush_buffers() {
  for (std::optional<BlockBuilder>& buffer : buffers_) {
    if (buffer) buffer->flush_rows();
  }
}

void SortedOutputs::add_copies(std::span<const Word> record, uint64_t insertion_count, uint64_t retraction_count) {
  flush_buffers();
  if (selected_) {
    for (size_t word = 0; word < spec_.get_word_count(); ++word) *selected_->get_mutable_words(word) = record[word];
    selected_->set_row_count(1);
    start_filters(*selected_);
  }
  for (size_t index = 0; index < builders_.size(); ++index) {
    if (!filters_ || filters_->count_rows(index) > 0)
      builders_[index].add_copies(record, insertion_count, retraction_count);
  }
}

std::vector<PartReport> SortedOutputs::finish_parts() {
  flush_buffers();
  std::vector<PartReport> reports;
  reports.reserve(builders_.size());
  for (OutputPartBuilder& builder : builders_) reports.push_back(builder.finish_part());
  return reports;
}

}  // namespace tercet
