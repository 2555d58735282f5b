// In a *table format*, a log defines which files of a directory make up the table. Such a file is read as its log
// defines it (Delta Lake) or refused (Hudi, Iceberg, Paimon), by whichever path it is reached.
#pragma once

#include <set>

#include "base/error.h"
#include "formats/input/delta_log.h"

namespace tercet {

// Returns true if an Iceberg writer names its data files like `name`.
bool has_iceberg_file_name(const std::string& name);

// The tables that one input touches. Each method throws kInvalidInput for a table that cannot be read.
class TableResolver {
 public:
  // Notes a directory whose files are all part of the input.
  void add_directory(const Path& directory);
  // Returns whether a table's log lists `path`, an entry of an added directory, or a file beneath it.
  bool is_path_logged(const Path& path);
  // Adds to `file` what its table's log says about it. Returns false if it is in an added directory of a table, but not
  // in the table's latest version. Throws for such a file that is named by itself or through a link.
  bool resolve_file(InputFile& file, bool is_directory_entry);
  // Requires that resolve_file has seen every file that the logs place in the added directories. Passes the directory
  // and error of each table that fails to `handle_error`.
  void check_completeness(const std::function<void(const Path&, const Error&)>& handle_error) const;
  // See InputFiles::unverified_directory.
  std::string find_unverified_directory() const;

 private:
  struct LoggedTable {
    Path directory;
    std::string_view format_name;
    std::optional<DeltaSnapshot> snapshot;  // Read on first use.
  };

  // Returns the innermost table that contains the canonical `directory`, or null.
  LoggedTable* find_table(const Path& directory);
  void check_table_complete(LoggedTable& table, const std::set<Path>& directories) const;
  static const DeltaSnapshot& load_snapshot(LoggedTable& table);
  [[noreturn]] static void refuse_table(const LoggedTable& table, std::string_view reason);

  std::map<Path, std::shared_ptr<LoggedTable>> tables_;  // By each directory that was examined; null outside a table.
  std::map<Path, std::set<Path>> added_directories_;     // By the directory of their table.
  std::set<Path> plain_directories_;                     // Those that were checked for commit markers.
  std::set<Path> resolved_paths_;
};

}  // namespace tercet
