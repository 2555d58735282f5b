#pragma once

#include <deque>

#include "jobs/sort/tasks.h"
#include "record/filter.h"

namespace tercet {

// Turns one part's ascending sort records into one output's rows: it cancels retractions, and adds ranks.
class OutputPartBuilder {
 public:
  OutputPartBuilder(TaskContext& context, const SortSpec& spec, size_t output_index, BlockWriter& writer);
  static size_t get_memory_bytes(const SortSpec& spec, const SortOutput& output);

  void add_block(BlockView& block) { canceller_ ? canceller_->add_block(block) : write_block(block); }
  void add_copies(std::span<const Word> record, uint64_t insertion_count, uint64_t retraction_count) {
    canceller_.value().add_copies(record, insertion_count, retraction_count);
  }
  PartReport finish_part();

 private:
  void write_block(BlockView& block);
  // Makes a row's entry of ranks_ non-zero if its first `word_count` words differ from its predecessor's.
  void mark_changed_rows(BlockView& block, size_t word_count);
  void compute_ranks(BlockView& block);

  const SortSpec& spec_;
  const SortOutput& output_;
  std::vector<uint32_t> row_words_ = spec_.partition_words;  // Then the output words.
  PartReport report_;
  BlockWriter& writer_;
  Array<Word> ranks_;
  BlockProjection rows_;
  std::optional<RetractionCanceller> canceller_;
};

// Passes one part's ascending sort records to each output whose filter selects them. Threads may call it in turn.
class SortedOutputs {
 public:
  using WriterFactory = std::function<BlockWriter&(size_t output_index, size_t dictionary_bytes)>;

  SortedOutputs(TaskContext& context, const SortSpec& spec, size_t dictionary_bytes, const WriterFactory& open_writer);
  // Excludes `dictionary_bytes`.
  static size_t get_memory_bytes(const Schema& schema, const SortSpec& spec);

  void add_block(BlockView& block);
  // Nets the copies of `record`, whose sign is ignored, among themselves.
  void add_copies(std::span<const Word> record, uint64_t insertion_count, uint64_t retraction_count);
  std::vector<PartReport> finish_parts();

 private:
  void start_filters(BlockView& block);
  void flush_buffers();

  const SortSpec& spec_;
  std::deque<OutputPartBuilder> builders_;
  std::deque<std::optional<BlockBuilder>> buffers_;  // By output. They give selective outputs pages of full size.
  // If the outputs' filters differ.
  std::optional<FilterSet> filters_;
  std::optional<Block> selected_;
  BlockProjection source_record_;
};

}  // namespace tercet
