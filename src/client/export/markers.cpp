#include "client/export/markers.h"

#include <unistd.h>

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

MarkerWriter::MarkerWriter(Path directory, Path staging, const std::set<std::string>& level_names)
    : directory_(std::move(directory)), staging_(std::move(staging)), content_(format_marker_content(level_names)) {
  create_link_source();
  Path temporary_path = get_hidden_path(staging_ / kIncompleteMarkerName);
  fs::remove(temporary_path);
  if (link(link_source_.c_str(), temporary_path.c_str()) != 0) temporary_path = link_source_;
  fs::rename(temporary_path, directory_ / kIncompleteMarkerName);
  std::set<std::string> names;
  visit_entries(directory_, level_names, [&](const Path& path) {
    if (is_part_name(path.filename())) names.insert(path);
  });
  for (const std::string& name : names) create_markers(name);
}

void MarkerWriter::mark_directories(const std::set<std::string>& names) {
  for (const Path path : names) {
    if (!marker_names_.contains(get_marker_name(path))) fs::create_directories(directory_ / path.parent_path());
    create_markers(path);
  }
}

void MarkerWriter::create_markers(const Path& name) {
  if (!marker_names_.insert(get_marker_name(name)).second) return;
  // No content fails a program such as cat, but a dangling link does. Libraries skip it, and some file systems lack it.
  if (name.extension() != ".parquet") {
    const Path temporary_path = get_hidden_path(staging_ / "link");
    std::error_code ignored;
    fs::create_symlink(kMarkerStem, temporary_path, ignored);
    fs::rename(temporary_path, directory_ / get_marker_name(name, "link"), ignored);
  }
  create_invalid_file(get_marker_name(name));  // Without the link, such a program would read it as rows.
}

void MarkerWriter::create_link_source() {
  link_source_ = get_hidden_path(staging_ / kMarkerStem);
  fs::remove(link_source_);
  write_file_durably(link_source_, view_bytes(content_), 0666);
}

void MarkerWriter::create_invalid_file(const Path& name) {
  const auto try_create_link = [&] {
    return link(link_source_.c_str(), (directory_ / name).c_str()) == 0 || errno == EEXIST;
  };
  if (try_create_link()) return;
  // The file has its maximum of links, or the file system has none.
  create_link_source();
  if (!try_create_link() && !fs::exists(directory_ / name)) fs::rename(link_source_, directory_ / name);
}

}  // namespace tercet
