// The names in an export's directory, which both the export and the ingest know.
#pragma once

#include <string>
#include <string_view>

namespace tercet {

inline constexpr std::string_view kExportManifestName = "_manifest.json";
// Markers are unreadable files that fail a reader of a pattern during a replacement. Their names start with this.
inline constexpr std::string_view kMarkerStem = "part-incomplete";
// The first marker to appear and the last to disappear, in the top directory and for any format.
inline constexpr std::string_view kIncompleteMarkerName = "part-incomplete.parquet";

bool is_marker_name(const std::string& name);
// Throws kInvalidInput for an input `directory` that has a marker.
[[noreturn]] void throw_incomplete_export(const std::string& directory);

// Accepts the parts of any export, including those of version 0.2.0, whose names have no export key.
bool is_part_name(const std::string& name);
// Also accepts a compressed or renamed copy of a part.
bool has_part_prefix(const std::string& name);
// Like has_part_prefix, but requires the export key, which identifies a part even without its manifest.
bool has_export_key(const std::string& name);

}  // namespace tercet
