#include "cli/files/file_comparison.h"

#include <ranges>

#include "cli/files/ingest_digests.h"
#include "formats/input/byte_stream.h"
#include "record/checksum.h"

namespace tercet {
namespace {

// Compares the first record, and the other sampled ones among the first `record_count`.
bool have_equal_samples(const FileRecords& records, const FileVersion& version, uint64_t record_count) {
  if (records.first_checksum != version.first_record_checksum) return false;
  for (uint64_t index = 1; const auto [left, right] : std::views::zip(records.samples, version.record_samples)) {
    if (index < record_count && left != right) return false;
    index *= 2;
  }
  return true;
}

bool is_file_compressed(const std::string& path) {
  std::atomic<uint64_t> progress_bytes = 0;
  return ByteStream::open_path(path, progress_bytes)->is_compressed();
}

// `file` does not start with the records of `version`. Requires that it does not start with its bytes either.
void check_file_is_new(const TrackedFile& file, const FileVersion& version, bool differs_only_in_last_record) {
  const std::string& path = file.input.path;
  const auto has_stored_bytes = [&] {
    return version.sample_hash != 0 && hash_file_sample(path, version.size) == version.sample_hash;
  };
  if (differs_only_in_last_record) {
    if (version.is_last_record_complete) return;
    // The bytes of a file that was compressed afterwards cannot be compared.
    if (version.is_size_exact && !has_stored_bytes() && !is_file_compressed(path)) return;
  } else {
    // If the file grew while it was read, `size` can be that of its header alone.
    const bool has_sampled_record = version.is_size_exact || version.size >= kFileSampleBytes;
    if (file.records.first_checksum == version.first_record_checksum || !has_sampled_record || !has_stored_bytes())
      return;
  }
  // An undo is no remedy, since the batch can also have the new rows of other files.
  throw_error(ErrorCode::kInvalidInput,
              "{} was stored by {}, but its record {} now differs, so nothing is stored. If the options differ, pass "
              "those of that batch. If that row was incomplete{}, ingest the incomplete row with --retract, and delete "
              "the rows above it from the file",
              path, describe_ingests(version), differs_only_in_last_record ? version.record_count : 1,
              version.is_size_exact ? format_text(" when the file had {} bytes", version.size) : "");
}

}  // namespace

void compute_prefix_checksums(const TrackedFile& file, const InputOptions& options, PrefixChecksums& checksums) {
  if (checksums.empty()) return;
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  auto next_prefix = checksums.upper_bound(0);
  InputReader reader(options, InputFiles{.files = {file.input}});
  const InputReport report = reader.read_blocks(1, [&](Block& block, size_t /*file_index*/) {
    for (const uint64_t record_checksum : list_ingest_checksums(block, block.get_word_count())) {
      checksum += record_checksum;
      ++record_count;
      if (next_prefix != checksums.end() && next_prefix->first == record_count) (next_prefix++)->second = checksum;
    }
  });
  if (record_count < file.records.count || report.end_records[0].first_checksum != file.records.first_checksum)
    throw_error(ErrorCode::kConflict, "{} was replaced while it was read, so nothing is stored; repeat the ingest",
                file.input.path);
}

std::string describe_ingests(const FileVersion& version) {
  if (version.ingest_id.empty()) return "an earlier batch";
  return format_text("batch \"{}\"{}", version.ingest_id, version.is_appended ? " and earlier ones" : "");
}

bool may_start_with(const TrackedFile& file, const FileVersion& version) {
  return version.record_count <= file.records.count &&
         have_equal_samples(file.records, version, version.record_count - (version.is_last_record_complete ? 0 : 1));
}

bool may_be_start_of(const TrackedFile& file, const FileVersion& longer_version) {
  return file.records.count < longer_version.record_count &&
         have_equal_samples(file.records, longer_version, file.get_complete_record_count());
}

std::optional<RegistryMatch> find_stored_prefix(const TrackedFile& file, std::vector<RegistryMatch> predecessors,
                                                const InputOptions& options) {
  std::ranges::sort(predecessors, std::greater(),
                    [](const RegistryMatch& match) { return match.version.value().record_count; });
  PrefixChecksums checksums;
  for (const auto& [version, is_undone] : predecessors) {
    if (may_start_with(file, version.value()))
      checksums.insert({{version->record_count - 1, 0}, {version->record_count, 0}});
  }
  compute_prefix_checksums(file, options, checksums);
  const auto prefix = std::ranges::find_if(predecessors, [&](const RegistryMatch& match) {
    const FileVersion& version = match.version.value();
    return may_start_with(file, version) && checksums.at(version.record_count) == version.checksum;
  });
  for (const RegistryMatch& match : predecessors) {
    const FileVersion& version = match.version.value();
    if (prefix != predecessors.end() && version.record_count == prefix->version.value().record_count) return *prefix;
    check_file_is_new(file, version,
                      may_start_with(file, version) &&
                          checksums.at(version.record_count - 1) + version.last_record_checksum == version.checksum);
  }
  return std::nullopt;
}

void check_rows_not_inserted(TrackedFile file, const FileVersion& version, const InputOptions& options,
                             size_t thread_count) {
  if (file.records.count <= version.record_count) return;
  std::atomic<bool> has_first_record = false;
  std::atomic<bool> has_last_record = false;
  DigestingReader(options, {&file, 1}).read_new_records(thread_count, [&](Block& block) {
    const std::vector<uint64_t> checksums = list_ingest_checksums(block, block.get_word_count());
    if (std::ranges::contains(checksums, version.first_record_checksum)) has_first_record = true;
    if (std::ranges::contains(checksums, version.last_record_checksum)) has_last_record = true;
    return BlockChecksums();
  });
  check_input(!has_first_record || !has_last_record,
              "{} has grown and still has records that {} stored from it, but does not start with all of them, so "
              "nothing is stored; delete the stored rows from the file, or to store all its rows, ingest it alone with "
              "a new --batch-id and without --skip-stored",
              file.input.path, describe_ingests(version));
}

}  // namespace tercet
