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
  std::map<std::pair<uint64_t, uint64_t>, const InputFile*> files;  // By record count and checksum.
  for (const auto& [file, sums] : std::views::zip(files_, sums_)) {
    if (sums.record_count == 0) continue;
    const auto [entry, is_new] = files.try_emplace({sums.record_count, sums.checksum}, &file);
    // The copies of a frequent record can fill several parts.
    const bool is_same_export = file.export_schema && file.export_schema == entry->second->export_schema;
    check_input(is_new || is_same_export,
                "{} has the same {} records as {}; remove one of them, or pass a new --batch-id to store both",
                file.path, sums.record_count.load(), entry->second->path);
  }
}

std::vector<InputFileDigest> FileDigests::list_digests() const {
  std::vector<InputFileDigest> digests;
  for (const auto& [file, sums] : std::views::zip(files_, sums_)) {
    if (sums.record_count == 0) continue;
    digests.push_back({.name = shorten_path(file.path), .record_count = sums.record_count, .checksum = sums.checksum});
  }
  return digests;
}

}  // namespace tercet
