#pragma once

#include "cli/files/tracked_file.h"
#include "client/ingest_session.h"
#include "client/registry_view.h"
#include "formats/input/input_reader.h"

namespace tercet {

inline constexpr size_t kMaxIngestThreadCount = 16;  // Bounds the client's memory.

// Reads the records of files that are not stored yet, and sums each file's record count and checksums, by which a
// second delivery of it is recognized.
class DigestingReader : public InputReader {
 public:
  // `listing` has the paths that are not read. `files` must not be empty, and must outlive the reader.
  DigestingReader(const InputOptions& options, std::span<TrackedFile> files, InputFiles listing = {});

  // Passes each file's records after its `stored_record_count` to `consume_block`, which returns their checksums, and
  // sets its `records`. Shows the progress. Throws FileChangedError unless each file was read as one version, whose
  // omitted records have `stored_checksum`.
  InputReport read_new_records(size_t thread_count, const std::function<BlockChecksums(Block&)>& consume_block);
  // Makes read_new_records set `cancelled_first_checksums`. `registry` must outlive the reader.
  void set_registry(RegistryView& registry) { registry_ = &registry; }
  // Returns `options` with this reader's schema, so that any subset of the files gives the same records.
  InputOptions fix_schema(InputOptions options) const;
  const ChecksumKey& get_checksum_key() const { return key_; }
  BlockChecksums compute_checksums(Block& block) const;
  // With the limit on threads, this keeps the client under 512 MiB.
  size_t choose_open_segment_bytes() const;

 private:
  InputReport read_records(size_t thread_count, const std::function<BlockChecksums(Block&)>& consume_block);

  std::span<TrackedFile> files_;
  ChecksumKey key_;
  RegistryView* registry_ = nullptr;
};

// Throws kInvalidInput if two files have the same records, unless they are parts of one export or table.
void check_files_differ(std::span<const TrackedFile> files);
// The copies of a frequent record can fill several parts, so these may have the same records.
bool are_parts_of_one_table(const InputFile& left, const InputFile& right);
// Omits the files without records.
std::vector<InputFileDigest> list_digests(std::span<const TrackedFile> files);

}  // namespace tercet
