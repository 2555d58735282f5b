#pragma once

#include "client/export/late_rows.h"
#include "formats/output/page_decoder.h"
#include "protocol/export_reuse.h"
#include "protocol/part.h"

namespace tercet {

// Returns the columns of an export's files, which omit those of the partition levels.
Schema get_file_schema(const PartLayout& layout);

// Divides a part of a partitioned export into one file per partition, and further at the bounds of gaps.
class PartitionWriter {
 public:
  // `file_writer` has get_file_schema(layout).
  PartitionWriter(const PartLayout& layout, const std::optional<ReuseRules>& reuse, RecordWriter& file_writer,
                  PartStager& stager);

  void append_block(BlockView& block);
  PageConsumer& get_page_consumer();
  PartFiles finish_files();

 private:
  void start_file();
  void close_file();
  // Returns the words of `row` in the order of ReuseRules::order_words.
  std::vector<Word> get_ordered_row(BlockView& block, size_t row) const;
  // Returns the number of gap bounds that do not exceed `row`, which is in the current partition.
  size_t count_gap_bounds(BlockView& block, size_t row) const;
  RecordWriter& get_writer() { return files_.back().has_late_rows ? late_row_writer_ : file_writer_; }
  // Returns the file's words of the rows from `begin` to `end`.
  BlockView& select_rows(BlockView& block, size_t begin, size_t end);
  // Applies `action` to `rows`, and returns the remaining rows after adding them to the file's totals.
  BlockView& summarize_rows(BlockView& rows, UnmatchedAction action);

  const PartLayout& layout_;
  const std::optional<ReuseRules>& reuse_;
  RecordWriter& file_writer_;
  PartStager& stager_;
  Block file_block_;
  BlockProjection projection_{file_block_.get_word_count()};
  LateRowWriter late_row_writer_{file_block_.get_word_count()};
  std::vector<Word> partition_words_;  // Of the last of `files_`.
  size_t gap_bound_count_ = 0;         // Likewise.
  std::optional<PageDecoder> page_decoder_;
  PartFiles files_;
};

}  // namespace tercet
