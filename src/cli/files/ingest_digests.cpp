#include "cli/files/ingest_digests.h"

#include <map>
#include <ranges>

#include "base/error.h"

namespace tercet {
namespace {

constexpr size_t kMaxNameSize = 128;

// The end of a path tells files apart best.
std::string shorten_path(const std::string& path) {
  constexpr std::string_view kEllipsis = "...";
  if (path.size() <= kMaxNameSize) return path == "-" ? "stdin" : path;
  return std::string(kEllipsis) + path.substr(path.size() - kMaxNameSize + kEllipsis.size());
}

}  // namespace

void FileDigests::add_block(size_t file_index, size_t record_count, uint64_t checksum) {
  sums_[file_index].record_count += record_count;
  sums_[file_index].checksum += checksum;
}

void FileDigests::check_files_differ() const {
  std::map<std::pair<uint64_t, uint64_t>, std::string_view> paths;  // By record count and checksum.
  for (const auto& [path, sums] : std::views::zip(paths_, sums_)) {
    if (sums.record_count == 0) continue;
    const auto [entry, is_new] = paths.try_emplace({sums.record_count, sums.checksum}, path);
    check_input(is_new, "{} has the same {} records as {}; remove one of them, or pass a new --batch-id to store both",
                path, sums.record_count.load(), entry->second);
  }
}

std::vector<InputFileDigest> FileDigests::list_digests() const {
  std::vector<InputFileDigest> digests;
  for (const auto& [path, sums] : std::views::zip(paths_, sums_)) {
    if (sums.record_count == 0) continue;
    digests.push_back({.name = shorten_path(path), .record_count = sums.record_count, .checksum = sums.checksum});
  }
  return digests;
}

}  // namespace tercet
