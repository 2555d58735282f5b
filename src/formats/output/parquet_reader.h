// Reads the pages of a file that RowGroupWriter wrote, without decoding them. Any other file throws kCorrupt.
#pragma once

#include "base/page_pool.h"
#include "formats/objects/random_access_input.h"
#include "formats/output/parquet_writer.h"

namespace tercet {

class RowGroupReader {
 public:
  RowGroupReader(const Path& path, std::span<const OutputColumn> columns);

  size_t get_row_group_count() const { return row_groups_.size(); }
  // The result is valid until the next call.
  std::vector<ColumnChunk> read_row_group(size_t index);

 private:
  struct ChunkLocation {
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    PageCodec codec = PageCodec::kNone;
    std::vector<Word> bounds;
  };
  void read_footer(std::span<const OutputColumn> columns);
  static ColumnChunk parse_chunk(ByteSpan bytes, uint16_t column, const ChunkLocation& location);

  RandomAccessInput file_;
  std::vector<std::vector<ChunkLocation>> row_groups_;
  std::optional<ScratchArray<uint8_t>> buffer_;
};

}  // namespace tercet
