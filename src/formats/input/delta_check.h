// A Delta Lake table keeps the files of earlier versions beside those of its current version.
#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace tercet {

inline constexpr std::string_view kDeltaLogName = "_delta_log";

// Throws kInvalidInput if one of `paths` is below `table_directory`, and the table's JSON commits do not show that all
// its rows are current.
void check_delta_files(const std::filesystem::path& table_directory, std::span<const std::string> paths);

}  // namespace tercet
