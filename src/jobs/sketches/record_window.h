// The blocks that a scan thread has filtered, but not yet aggregated. The tables of all keys exceed the CPU cache, so
// the thread adds a whole window to the tables of a few keys, which is one pass, before it turns to the next ones. Each
// pass reads its columns from main memory, so they are packed.
#pragma once

#include <deque>

#include "jobs/sketches/protocol.h"
#include "record/filter.h"
#include "sketch/packed_words.h"

namespace tercet::statistics {

struct WeightArrays {
  WeightHalves halves;
  const uint8_t* rarities = nullptr;  // Only for the weight of a Count-Min row.
};

// It has a word or a weight only if an aggregation that reads it selects a row.
struct WindowBlock {
  size_t row_count = 0;
  std::vector<PackedWords> key_words;
  std::vector<RowSet> filter_rows;    // By filter index.
  std::vector<WeightArrays> weights;  // By weight index.
  RowBitmap all_rows{};
  RowBitmap insertions{};
};

// As a BlockView, it has the key words of its open block, which it unpacks on first access.
class RecordWindow final : public BlockView {
 public:
  // `parameters` must outlive the window.
  RecordWindow(MemoryBudget& budget, const Schema& schema, const ScanParameters& parameters);
  static size_t get_memory_bytes(const Schema& schema, const ScanParameters& parameters);
  static std::vector<uint32_t> list_words(const Schema& schema, const ScanParameters& parameters);

  // `filter_rows` has one element per filter. A window of one block refers to its arguments instead of copying them,
  // and so must be used and cleared while they are valid.
  void append_block(BlockView& block, std::span<const RowSet> filter_rows);
  bool is_full() const;
  size_t get_block_count() const { return block_count_; }
  void clear_blocks() { block_count_ = used_bytes_ = 0; }

  const WindowBlock& open_block(size_t index);
  size_t get_row_count() const override { return open_block_->row_count; }
  const Word* get_words(size_t word) override;
  SignedWeights get_signed_weights(size_t weight_index);

 private:
  using FilterIndexes = std::vector<uint32_t>;

  struct WordDemand {
    uint32_t word = 0;
    FilterIndexes filters;
  };

  struct WeightDemand {
    FilterIndexes filters;
    bool needs_rarities = false;
  };

  // The arrays that the aggregations read, with the filters of those aggregations.
  struct Demand {
    Demand(const Schema& schema, const ScanParameters& parameters);

    std::vector<WordDemand> key_words;
    std::vector<std::optional<uint32_t>> key_word_indexes;  // By word of the record.
    std::vector<WeightDemand> weights;
  };

  static size_t get_max_block_bytes(const Demand& demand, size_t capacity, const ScanParameters& parameters);
  bool copies_blocks() const { return parameters_.window_block_count > 1; }
  template <class T>
  T* allocate_array(size_t count);
  WeightArrays prepare_weights(BlockView& block, const WindowBlock& target, size_t weight_index);
  // Indexes count the weights, and then the key words.
  Word* get_unpacked_array(size_t index);

  const ScanParameters& parameters_;
  Demand demand_;
  size_t block_capacity_;
  size_t sign_word_;
  size_t max_block_bytes_;
  std::deque<WindowBlock> blocks_;
  size_t block_count_ = 0;
  ScratchArray<uint8_t> bytes_;  // The blocks' arrays from the start, and the unpacked arrays from the end.
  size_t used_bytes_ = 0;
  uint64_t random_seed_ = generate_random_bits();
  uint64_t random_stream_count_ = 0;
  BlockView* appended_block_ = nullptr;
  const WindowBlock* open_block_ = nullptr;
  // Of the open block; null until they are unpacked.
  std::vector<const Word*> key_words_;
  std::vector<SignedWeights> signed_weights_;
};

}  // namespace tercet::statistics
