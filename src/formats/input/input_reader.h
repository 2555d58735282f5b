#pragma once

#include <functional>

#include "formats/input/device_name_registry.h"
#include "formats/input/input_files.h"
#include "formats/input/mapper.h"

namespace tercet {

// The values of compute_keyed_checksum for a file's first and last record.
struct EndRecords {
  uint64_t first_checksum = 0;
  uint64_t last_checksum = 0;
  std::vector<uint32_t> samples;  // The low bits for the records 1, 2, 4, 8 and so on, from 0, of the first chunk.
};

struct InputReport {
  uint64_t record_count = 0;
  SkippedRowCounts skipped_row_counts;
  std::set<std::string> notes;
  ExporterNames exporter_names;
  LldpNames device_names;
  std::shared_ptr<const ConnectionRegistry> connections;
  std::vector<std::vector<EndRecords>>
      end_records;  // By the number of added columns that they cover, then by file index.
};

// Receives records of one file, which `file_index` identifies in InputFiles::files.
using BlockConsumer = std::function<void(Block& block, size_t file_index)>;

// Lists `options.paths` unless `files` are given, and completes the options that depend on the whole list.
InputFiles list_input(InputOptions& options, bool allows_empty_input = false,
                      const std::optional<std::vector<InputFile>>& files = std::nullopt);

// Reads files of any supported format as records of one schema, in parallel and in bounded memory. Bad input throws
// kInvalidInput naming the file and, for a bad row, its line, column and value.
class InputReader {
 public:
  // Opens the first file that has rows. Without `input`, it reads what list_input returns.
  explicit InputReader(InputOptions options, std::optional<InputFiles> input = std::nullopt);
  ~InputReader();

  const Schema& get_schema() const;
  bool is_schema_inferred() const;

  // Describes the first file that has rows.
  const MappingDescription& get_mapping() const;
  // Returns 0 if the size is unknown.
  uint64_t estimate_record_count() const;
  // Returns the fraction of the input that was read, if its size is known. Thread-safe.
  std::optional<double> get_progress() const;

  // Calls `consume_block` from up to `thread_count` threads at once; with one thread, in input order. Of several bad
  // rows, the first is reported. Call it once.
  InputReport read_blocks(size_t thread_count, const BlockConsumer& consume_block);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
