// Replays the transaction log of a Delta Lake table.
#pragma once

#include <map>

#include "formats/input/delta_statistics.h"
#include "formats/input/input_files.h"

namespace tercet {

inline constexpr std::string_view kDeltaLogName = "_delta_log";

struct DeltaFile {
  std::optional<uint64_t> size;
  std::vector<PartitionField> partition_fields;
  bool has_deletion_vector = false;
  RowProvenance provenance;
  ColumnRanges column_ranges;
};

// A table's latest version.
struct DeltaSnapshot {
  std::map<Path, DeltaFile> files;  // By absolute path or by URL.
  std::shared_ptr<const LoggedTableVersion> version;
};

// `table_directory` is canonical. Throws kInvalidInput, without naming the table, if the log is incomplete or requires
// more of a reader than to read its files.
DeltaSnapshot read_delta_snapshot(const Path& table_directory);

}  // namespace tercet
