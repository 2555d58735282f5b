#pragma once

#include "formats/input/byte_stream.h"
#include "formats/input/character_scanner.h"
#include "formats/input/table.h"

namespace tercet {

// The part of a text file that determines its layout and an inferred schema.
inline constexpr size_t kHeadSize = 256 * kKiB;

// A text file, which one thread at a time cuts between records.
class TextTable : public Table {
 public:
  ChunkStream open_stream(size_t stream_index) override;

 protected:
  // A chunk's text is followed by this many readable bytes.
  static constexpr size_t kPaddingSize = 64;

  static constexpr std::string_view kTruncatedRowReason = "truncated";
  static constexpr std::string_view kMissingLineEndMessage =
      "the last row has no line ending, so the file is truncated or still being written; --allow-truncated stores its "
      "complete rows";

  TextTable(std::shared_ptr<ByteStream> stream, bool allows_truncation)
      : stream_(std::move(stream)),
        allows_truncation_(allows_truncation),
        line_number_(1 + stream_->get_skipped_line_count()) {
    if (line_number_ > 1) preamble_counts_["--skip-lines"] = line_number_ - 1;
  }

  FieldBatch read_first_rows() override;

  // Returns the size of the complete records that `text` starts with.
  virtual size_t find_chunk_end(std::string_view text) const = 0;
  // Decodes records, of which the first is on `line_number`, until `batch` is full. Advances `text` and `line_number`.
  virtual void decode_batch(std::string_view& text, uint64_t& line_number, ChunkContext& context) const = 0;
  // Receives the last character of the file that is not a space, or 0.
  virtual void check_last_character(char /*character*/) const {}
  // Returns a padded copy of the complete records within the first kHeadSize bytes.
  std::string_view read_head();

  std::shared_ptr<ByteStream> stream_;
  bool allows_truncation_;
  uint64_t line_number_;  // Of the next unread byte.
  char line_end_ = '\n';
  SkippedRowCounts preamble_counts_;

 private:
  Chunk read_chunk();

  std::string head_;
  std::string remainder_;
  char last_character_ = 0;
  bool is_finished_ = false;
};

}  // namespace tercet
