// Writes records to Parquet, CSV or raw files.
#pragma once

#include <memory>

#include "formats/output/file_destination.h"
#include "pages/page.h"
#include "record/block.h"

namespace tercet {

enum class OutputFormat : uint8_t {
  kParquet,
  kCsv,
  kRaw,  // The values of bytes(N) columns back to back, as in the Sort Benchmark. It cannot hold a retraction.
};

// Accepts "parquet", "csv", and "raw" or its synonym "gensort". Throws kInvalidInput.
OutputFormat parse_output_format(std::string_view name);
// The name is also the file name extension.
std::string_view get_format_name(OutputFormat format);

// Writes files one after another with one set of buffers. After an exception, the next call must be open_file.
class RecordWriter {
 public:
  virtual ~RecordWriter() = default;
  virtual void open_file(const FileDestination& destination) = 0;
  // `block` has the schema's words and the sign word.
  virtual void append_block(BlockView& block) = 0;
  // Returns the receiver of blocks that are already encoded as Parquet pages. A file has those or append_block's.
  virtual PageConsumer& get_page_consumer() = 0;
  // Completes, fsyncs and closes the file. Returns its size.
  virtual uint64_t finish_file() = 0;
};

// An upper bound on the memory of one writer.
inline constexpr size_t kRecordWriterMemoryBytes = 12 * kMiB;

// `has_sign` adds the column `sign`, before the last `trailing_column_count` columns of `schema`. Throws kInvalidInput
// if `format` cannot hold `schema`.
std::unique_ptr<RecordWriter> create_record_writer(OutputFormat format, const Schema& schema, bool has_sign,
                                                   size_t trailing_column_count = 0);

}  // namespace tercet
