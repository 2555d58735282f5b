#include "client/export/markers.h"

#include "base/format.h"
#include "client/export/entries.h"
#include "formats/export_layout.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// For CSV readers, it is not UTF-8, its lines differ in their number of fields, and a quote is not closed.
constexpr std::string_view kInvalidContent = "The export in this directory is incomplete.\n\xFF,\xFF\n\xFF,\xFF,\"\n";

}  // namespace

std::string format_marker_content(const std::set<std::string>& level_names) {
  std::string content(kInvalidContent);
  for (const std::string& name : level_names) content += name + '\n';
  return content;
}

std::string get_marker_name(const Path& name, std::string_view salt) {
  return name.parent_path() /
         format_text("{}{}{}{}", kMarkerStem, salt.empty() ? "" : "-", salt, name.extension().native());
}

MarkerWriter::MarkerWriter(Path directory, const Path& staging, const std::set<std::string>& level_names)
    : directory_(std::move(directory)),
      content_(format_marker_content(level_names)),
      link_source_(directory_ / kIncompleteMarkerName) {
  const Path temporary_path = get_hidden_path(staging / kIncompleteMarkerName);
  write_file_durably(temporary_path, view_bytes(content_), 0666);
  fs::rename(temporary_path, link_source_);
  std::set<std::string> names;
  visit_entries(directory_, level_names, [&](const Path& path) {
    if (is_part_name(path.filename())) names.insert(path);
  });
  mark_directories(names);
}

void MarkerWriter::mark_directories(const std::set<std::string>& names) {
  for (const Path path : names) {
    const std::string stem = path.parent_path() / kMarkerStem;
    const std::string extension = path.extension();
    if (!marker_names_.insert(get_marker_name(path)).second) continue;
    fs::create_directories(directory_ / path.parent_path());
    // No content fails a program such as cat, but a dangling link does. Libraries skip it, and some file systems lack
    // it.
    std::error_code ignored;
    if (extension != ".parquet")
      fs::create_symlink(kMarkerStem, directory_ / format_text("{}-link{}", stem, extension), ignored);
    create_invalid_file(get_marker_name(path));  // Without the link, such a program would read it as rows.
  }
}

void MarkerWriter::create_invalid_file(const Path& name) {
  std::error_code error;
  fs::create_hard_link(link_source_, directory_ / name, error);
  if (!error || error == std::errc::file_exists) return;
  // The file has its maximum of links, or the file system has none.
  link_source_ = directory_ / name;
  File file = File::create_file(link_source_, 0666);
  file.write_at(0, view_bytes(content_));
  file.sync_data();
}

}  // namespace tercet
