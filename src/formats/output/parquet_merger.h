// Merges a few sorted rows into an exported Parquet file. Only the blocks that they fall in are decoded and encoded
// again; the other pages are copied. See journal/design/incremental-sort.md.
#pragma once

#include "formats/output/file_destination.h"
#include "record/schema.h"

namespace tercet {

// Ascending rows, each with the schema's words and the sign word.
class AddedRows {
 public:
  virtual ~AddedRows() = default;
  // Returns the current row, or an empty span after the last.
  virtual std::span<const Word> get_row() = 0;
  // Returns whether the current row, a retraction, removes an equal insertion from the file.
  virtual bool can_cancel_row() = 0;
  // Returns whether the current row is written if it removes none.
  virtual bool can_insert_row() = 0;
  virtual void advance_row(bool has_cancelled) = 0;
};

// Both files have the columns of `schema` and the sign, and ascend by the words `order_words`, which end with the sign.
// Returns the size of the new file.
uint64_t merge_parquet_file(const Path& source, const FileDestination& destination, const Schema& schema,
                            std::span<const uint32_t> order_words, AddedRows& rows);

}  // namespace tercet
