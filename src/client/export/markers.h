// Markers fail a reader that selects an export's files by a pattern, while that reader could get a part of the rows.
//
// Such a reader lists and checks the files in many system calls, and skips what is missing. So each directory that it
// can list gets a marker and the new export's names, kListingGracePeriod before the markers disappear. A reader that
// lists and checks the files within that time either sees a marker, or sees one whole export. See
// journal/export-pattern-readers.md.
#pragma once

#include <set>

#include "base/file.h"

namespace tercet {

inline constexpr Duration kListingGracePeriod = 1s;

std::string format_marker_content(const std::set<std::string>& level_names);
// Returns the marker that has the directory and the format of the part `name`, and `salt` in its name.
std::string get_marker_name(const Path& name, std::string_view salt = {});

class MarkerWriter {
 public:
  // Creates kIncompleteMarkerName, which lists `level_names`, and markers beside every existing part. Each is a link
  // to or a rename of an entry of `staging`, so none appears once that directory is gone.
  MarkerWriter(Path directory, Path staging, const std::set<std::string>& level_names);

  // Creates markers in the directories of the relative paths `names`, in their format.
  void mark_directories(const std::set<std::string>& names);
  // Creates an invalid file at the relative path `name`, unless a file is there.
  void create_invalid_file(const Path& name);
  const std::set<std::string>& get_marker_names() const { return marker_names_; }

 private:
  void create_markers(const Path& name);
  // Creates an invalid file in the staging directory, which becomes `link_source_`.
  void create_link_source();

  Path directory_;
  Path staging_;
  std::string content_;
  Path link_source_;  // An invalid file. Hard links to it need no free block.
  std::set<std::string> marker_names_;
};

}  // namespace tercet
