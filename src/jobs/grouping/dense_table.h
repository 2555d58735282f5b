#pragma once

#include "jobs/grouping/row_combiner.h"

namespace tercet {

// Adds up a block whose key words have few possible values, such as time bins or protocols, in a directly indexed
// array. The RowCombiner then sees each of the block's groups once.
class DenseTable {
 public:
  DenseTable(const Schema& schema, const RecordMapping& source);

  // Returns false, and adds nothing, if the keys of `block` have too many possible values.
  bool try_add_rows(BlockView& block, std::span<const uint16_t> rows, RowCombiner& combiner);

 private:
  // The key word is the value of `word`, rounded down to a multiple of `step`.
  struct Dimension {
    uint32_t word = 0;
    Word step = 1;
    // Of the current block.
    Word first_key = 0;
    size_t key_count = 0;
  };

  // Returns 0 if there are more than `max_count`.
  size_t count_cells(BlockView& block, size_t max_count);
  void find_cells(BlockView& block, std::span<const uint16_t> rows, uint16_t* cells) const;

  const RecordMapping& source_;
  size_t sign_word_;
  std::vector<Dimension> dimensions_;
};

}  // namespace tercet
