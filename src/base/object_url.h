// An object's URL, s3://BUCKET/KEY, takes the position of a path. Its key is literal, without percent-encoding.
#pragma once

#include <filesystem>
#include <string_view>

namespace tercet {

inline constexpr std::string_view kObjectScheme = "s3://";

inline bool is_object_url(const std::filesystem::path& path) { return path.native().starts_with(kObjectScheme); }

// Returns `directory / path`, where a URL counts as an absolute path.
inline std::filesystem::path resolve_location(const std::filesystem::path& directory,
                                              const std::filesystem::path& path) {
  return is_object_url(path) ? path : directory / path;
}

inline std::filesystem::path get_absolute_location(const std::filesystem::path& path) {
  return is_object_url(path) ? path : std::filesystem::absolute(path);
}

}  // namespace tercet
