// One atomic ingest of files, from their listing to the receipt.
#pragma once

#include "cli/files/stored_files.h"

namespace tercet {

struct IngestRequest {
  std::string dataset;
  std::string batch_id;     // Generated if empty.
  std::string replaced_id;  // Of the ingest to undo, if not empty.
  std::optional<uint32_t> replica_count;
  size_t thread_count = 1;
  bool skips_stored_files = false;
  std::optional<std::vector<std::string>> sort_key;
  // If set, these replace the listing of the options' paths, and a change of one throws FileChangedError.
  std::optional<std::vector<TrackedFile>> listed_files;
};

// Returns the names and types of the columns.
std::string describe_columns(const Schema& schema);

// The files that an ingest reads.
struct FileSelection {
  InputOptions options;
  std::vector<TrackedFile> files;
  InputFiles listing;  // Has only the paths that are not read.
  size_t skipped_file_count = 0;
  SkippedFiles skipped_files;
};

// Lists `options.paths`. With a `registry`, omits the files that it shows to have no new records.
FileSelection select_files(InputOptions options, RegistryView* registry, const IngestRequest& request,
                           const FileReader& read_new_files = {});

struct IngestOutcome {
  std::string batch_id;
  std::optional<IngestReceipt> receipt;  // Absent if every file was skipped.
  InputReport report;
  size_t skipped_file_count = 0;
};

// Starts again, with another call of `resolve_options`, if a concurrent ingest or a writer of the files invalidates the
// selection.
IngestOutcome ingest_files(ClusterClient& cluster, const IngestRequest& request,
                           const std::function<InputOptions()>& resolve_options);

}  // namespace tercet
