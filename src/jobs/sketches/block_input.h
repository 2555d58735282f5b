#pragma once

#include "jobs/sketches/protocol.h"
#include "task/scan_consumer.h"

namespace tercet::statistics {

// The forms of a block that one thread's aggregators read. Each is computed on first access.
class BlockInput {
 public:
  // `parameters` must outlive it.
  BlockInput(MemoryBudget& budget, const Schema& schema, const ScanParameters& parameters);
  // Returns its memory for each weight of the scan.
  static size_t get_weight_bytes(const Schema& schema);

  // The arguments must stay valid until the next call, and so do the results of the other methods.
  void start_block(BlockView& block, ScanFilters& filters);
  BlockView& get_block() const { return *block_; }
  size_t get_row_count() const { return row_count_; }
  const RowBitmap& get_insertions() const { return insertions_; }
  RowSet get_filter_rows(size_t filter_index) const { return filter_rows_[filter_index]; }
  // Returns magnitudes. A negative weight inverts its record's sign in each of the forms below.
  WeightHalves get_weight_halves(size_t weight_index);
  // Returns the rows whose magnitude is added, and not subtracted.
  const RowBitmap& get_added_rows(size_t weight_index);
  // Returns `codes` with get_added_rows in their lowest bits. `buffer` holds the result if it differs.
  const uint32_t* apply_weight_signs(size_t weight_index, const uint32_t* codes, uint32_t* buffer);
  SignedWeights get_signed_weights(size_t weight_index);
  // See compute_rarities. The random values depend on no seed, so chosen data cannot evade a sample.
  const uint8_t* get_rarities(size_t weight_index);

  struct WeightSums {
    size_t filter_index;
    Int128 inserted_weight;
    Int128 retracted_weight;
  };
  // The rows of a sketch are adjacent aggregations, so they share the last sums that a caller stored for this block.
  std::optional<WeightSums>& get_cached_sums(size_t weight_index) { return forms_[weight_index].sums; }

 private:
  struct WeightForms {
    WeightHalves halves;
    std::optional<RowBitmap> added_rows;  // Only if a weight is negative.
    SignedWeights signed_weights;
    const uint8_t* rarities = nullptr;
    std::optional<WeightSums> sums;
  };

  std::span<const WeightSpec> weights_;
  size_t sign_word_;
  size_t stride_;
  Array<uint32_t> halves_;
  Array<Word> signed_weights_;
  Array<uint8_t> rarities_;
  uint64_t random_seed_ = generate_random_bits();
  uint64_t random_stream_count_ = 0;

  BlockView* block_ = nullptr;
  size_t row_count_ = 0;
  RowBitmap insertions_{};
  std::vector<RowSet> filter_rows_;
  std::vector<WeightForms> forms_;
};

}  // namespace tercet::statistics
