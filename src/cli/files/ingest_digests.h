#pragma once

#include <atomic>

#include "client/ingest_session.h"
#include "formats/input/input_files.h"

namespace tercet {

// Sums each input file's record count and checksums, by which a second delivery of a file is recognized.
class FileDigests {
 public:
  explicit FileDigests(std::span<const InputFile> files) : files_(files), sums_(files.size()) {}

  // Thread-safe.
  void add_block(size_t file_index, size_t record_count, BlockChecksums checksums);
  // Throws kInvalidInput if two files have the same records, unless they are parts of one export.
  void check_files_differ() const;
  // Omits the files without records.
  std::vector<InputFileDigest> list_digests() const;

 private:
  struct Sums {
    std::atomic<uint64_t> record_count = 0;
    std::atomic<uint64_t> checksum = 0;
    std::atomic<uint64_t> ingest_checksum = 0;
  };

  std::span<const InputFile> files_;
  std::vector<Sums> sums_;
};

}  // namespace tercet
