#pragma once

#include "client/export/store.h"

namespace tercet {

// The locations below which an exporter writes: at most one directory, and any number of prefixes in buckets.
class ExportRoots {
 public:
  // Only the first of `roots` can be a directory, which must exist.
  explicit ExportRoots(std::vector<Path> roots);

  bool has_bucket() const;
  uint64_t read_root_file_system_id() const;  // Returns 0 without a directory.
  // Resolves symbolic links in the target's directory, and throws kInvalidInput if it is outside the roots.
  void confine_target(ExportTarget& target) const;
  // Returns the outermost root of `directory`. Throws kInvalidInput if it has none.
  const Path& get_root(const Path& directory) const;

 private:
  std::vector<Path> roots_;  // Ascending, so a directory is first.
};

}  // namespace tercet
