#pragma once

#include <memory>
#include <set>

#include "base/file.h"
#include "formats/input/delta_statistics.h"
#include "record/schema.h"

namespace tercet {

// A directory NAME=VALUE of Hive's layout, which gives every row beneath it a field.
struct PartitionField {
  std::string name;
  std::optional<std::string> value;  // Absent for a null.
  bool is_logged = false;            // A table's log gives the value, so it replaces the file's field of that name.
  bool is_string = false;            // The table's schema declares so.
};

// What the log says about the latest version of a table.
struct LoggedTableVersion {
  std::string table_id;  // Empty if the log has none.
  std::set<std::string> file_paths;
  std::vector<std::string> column_names;  // Empty if the log has no schema.
};

// Where the rows of a table's file may have been before.
struct RowProvenance {
  bool may_be_rewritten = false;  // Its commit may have moved them from any other file, or has expired.
  // The files that the table has removed from this partition, oldest first. The first `source_count` may have had them.
  std::shared_ptr<const std::vector<std::string>> removed_paths;
  size_t source_count = 0;
  size_t undescribed_count = 0;  // Likewise, but the log no longer has statistics that could show otherwise.
};

struct InputFile {
  std::string path;
  std::vector<PartitionField> partition_fields;  // Outermost first.
  std::shared_ptr<const Schema> export_schema;   // Set for a part of a Tercet export.
  bool may_be_empty = true;
  std::optional<uint64_t> size;      // Absent for a pipe.
  std::string canonical_path;        // Empty unless it is a regular file with a name.
  bool may_have_denied_log = false;  // It was listed in a partition of a directory whose log may not be listed.
  // These four are set if the log of a table format lists the file.
  std::string table_directory;
  std::shared_ptr<const LoggedTableVersion> table_version;
  RowProvenance provenance;
  ColumnRanges column_ranges;
};

struct InputFiles {
  std::vector<InputFile> files;
  std::vector<std::string> temporary_paths;  // Skipped, because their names mark them as unfinished.
  std::vector<std::string> obsolete_paths;   // Skipped, because their table's latest version does not have them.
  std::string unverified_directory;  // The outermost one that may be a table, since the listing of its log is denied.
};

// Replaces each directory by the files beneath it, in name order and without those that start with '.' or '_'. Throws
// kInvalidInput for a URL other than s3://, a missing path, a file that is listed twice, and unless allowed an empty
// directory. With `entry_errors`, a file, subdirectory, table or export that cannot be listed is omitted, and adds its
// error there instead.
InputFiles list_input_files(const std::vector<std::string>& arguments, bool allows_empty_input = false,
                            std::set<std::string>* entry_errors = nullptr);

}  // namespace tercet
