#include "cli/files/ingest_digests.h"

#include <map>
#include <ranges>

#include "base/error.h"
#include "catalog/digest_name.h"

namespace tercet {
namespace {

constexpr size_t kMaxNameSize = kMaxInputFileNameBytes - kDigestNameSuffixBytes;

// The end of a path tells files apart best.
std::string shorten_path(const std::string& path) {
  constexpr std::string_view kEllipsis = "...";
  if (path.size() <= kMaxNameSize) return path == "-" ? "stdin" : path;
  return std::string(kEllipsis) + path.substr(path.size() - kMaxNameSize + kEllipsis.size());
}

}  // namespace

void FileDigests::add_block(size_t file_index, size_t record_count, BlockChecksums checksums) {
  sums_[file_index].record_count += record_count;
  sums_[file_index].checksum += checksums.multiset_checksum;
  sums_[file_index].ingest_checksum += checksums.ingest_checksum;
}

void FileDigests::check_files_differ() const {
  std::map<std::pair<uint64_t, uint64_t>, const InputFile*> files;  // By record count and checksum.
  for (const auto& [file, sums] : std::views::zip(files_, sums_)) {
    if (sums.record_count == 0) continue;
    const auto [entry, is_new] = files.try_emplace({sums.record_count, sums.ingest_checksum}, &file);
    // The copies of a frequent record can fill several parts.
    const bool is_same_export = file.export_schema && file.export_schema == entry->second->export_schema;
    check_input(is_new || is_same_export,
                "{} has the same {} records as {}; remove one of them, or pass a new --batch-id to store both",
                file.path, sums.record_count.load(), entry->second->path);
  }
}

std::vector<InputFileDigest> FileDigests::list_digests() const {
  // The index keeps one entry per ingest and multiset checksum, so the entry of colliding files must match them all.
  std::map<uint64_t, std::optional<uint64_t>> ingest_checksums;
  for (const Sums& sums : sums_) {
    auto& checksum = ingest_checksums.try_emplace(sums.checksum, sums.ingest_checksum.load()).first->second;
    if (checksum != sums.ingest_checksum.load()) checksum.reset();
  }
  std::vector<InputFileDigest> digests;
  for (const auto& [file, sums] : std::views::zip(files_, sums_)) {
    if (sums.record_count == 0) continue;
    digests.push_back({.name = format_digest_name({shorten_path(file.path), ingest_checksums.at(sums.checksum)}),
                       .record_count = sums.record_count,
                       .checksum = sums.checksum});
  }
  return digests;
}

}  // namespace tercet
