#pragma once

#include "formats/output/record_writer.h"
#include "pages/output_column.h"

namespace tercet {

// With the buffers of the page lists and of the file, this is within kRecordWriterMemoryBytes.
inline constexpr size_t kWriterDictionaryBytes = 3 * kMiB;

// One column of a row group. It owns no bytes.
struct ColumnChunk {
  std::vector<Page> data_pages;
  std::vector<Page> dictionary_pages;  // The file has them as one page.
  ByteSpan bounds;                     // As in a page of kind kBounds; empty without statistics.
};

// Writes Parquet files from encoded pages. The methods of RecordWriter have the same meaning here.
class RowGroupWriter {
 public:
  virtual ~RowGroupWriter() = default;
  virtual void open_file(const FileDestination& destination) = 0;
  // `chunks` has one element for each column, with at least one row.
  virtual void append_row_group(std::span<const ColumnChunk> chunks) = 0;
  virtual uint64_t finish_file() = 0;
};

std::unique_ptr<RowGroupWriter> create_row_group_writer(const std::vector<OutputColumn>& columns);
std::unique_ptr<RecordWriter> create_parquet_writer(const std::vector<OutputColumn>& columns, size_t word_count);

}  // namespace tercet
