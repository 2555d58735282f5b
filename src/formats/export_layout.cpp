#include "formats/export_layout.h"

#include <regex>

#include "base/error.h"

namespace tercet {

bool is_marker_name(const std::string& name) {
  static const std::regex pattern(std::string(kMarkerStem) + R"((-link|-[0-9a-f]{16})?\.(parquet|csv|raw))");
  return std::regex_match(name, pattern);
}

void throw_incomplete_export(const std::string& directory) {
  throw_error(ErrorCode::kInvalidInput,
              "{}: the export is being replaced, or its replacement was interrupted; repeat the export", directory);
}

bool is_part_name(const std::string& name) {
  static const std::regex pattern(R"(part-\d{6}(-[0-9a-f]{16})?\.(parquet|csv|raw))");
  return std::regex_match(name, pattern);
}

bool has_part_prefix(const std::string& name) {
  static const std::regex pattern(R"(part-\d{6}(\D.*)?)");
  return std::regex_match(name, pattern);
}

bool has_export_key(const std::string& name) {
  static const std::regex pattern(R"(part-\d{6}-[0-9a-f]{16}\..*)");
  return std::regex_match(name, pattern);
}

}  // namespace tercet
