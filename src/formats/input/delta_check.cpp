#include "formats/input/delta_check.h"

#include <arrow/util/uri.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"

namespace tercet {
namespace {

namespace filesystem = std::filesystem;

// `current_paths` are relative to the table, and have no deletion vector.
void apply_commit(const filesystem::path& commit_path, std::set<std::string>& current_paths) try {
  const auto get_path = [](const nlohmann::json& file) {
    return arrow::util::UriUnescape(file.at("path").get<std::string>());
  };
  std::ifstream stream(commit_path);
  std::set<std::string> added_paths;  // A commit can remove and add one path, in either order.
  for (std::string line; std::getline(stream >> std::ws, line);) {
    const auto action = nlohmann::json::parse(line);
    if (action.contains("remove")) current_paths.erase(get_path(action["remove"]));
    if (action.contains("add") && action["add"].value("deletionVector", nlohmann::json()).is_null())
      added_paths.insert(get_path(action["add"]));
  }
  check_input(stream.eof(), "{}: cannot read the Delta commit", commit_path.native());
  current_paths.merge(added_paths);
} catch (const nlohmann::json::exception& error) {
  throw_error(ErrorCode::kInvalidInput, "{}: invalid Delta commit: {}", commit_path.native(), error.what());
}

}  // namespace

void check_delta_files(const filesystem::path& table_directory, std::span<const std::string> paths) {
  std::set<filesystem::path> commit_paths;  // Their names are zero-padded versions.
  for (const auto& entry : filesystem::directory_iterator(table_directory / kDeltaLogName)) {
    if (entry.path().extension() == ".json" &&
        entry.path().stem().native().find_first_not_of("0123456789") == std::string::npos)
      commit_paths.insert(entry.path());
  }
  std::set<std::string> current_paths;
  for (const filesystem::path& commit_path : commit_paths) apply_commit(commit_path, current_paths);
  const std::string prefix = filesystem::canonical(table_directory) / "";
  for (const std::string& path : paths) {
    const filesystem::path file = filesystem::absolute(path);
    const std::string absolute_path = filesystem::canonical(file.parent_path()) / file.filename();
    check_input(!absolute_path.starts_with(prefix) || current_paths.contains(absolute_path.substr(prefix.size())),
                "{}: the JSON commits in {} do not list this file as current, so its rows may be deleted or replaced; "
                "read the table with a Delta Lake reader, or name its current files",
                path, kDeltaLogName);
  }
}

}  // namespace tercet
