#pragma once

#include <atomic>

#include "client/ingest_session.h"

namespace tercet {

// Sums each input file's record count and multiset checksum, by which a second delivery of a file is recognized.
class FileDigests {
 public:
  explicit FileDigests(std::vector<std::string> paths) : paths_(std::move(paths)), sums_(paths_.size()) {}

  // Thread-safe.
  void add_block(size_t file_index, size_t record_count, uint64_t checksum);
  // Throws kInvalidInput if two files have the same records.
  void check_files_differ() const;
  // Omits the files without records.
  std::vector<InputFileDigest> list_digests() const;

 private:
  struct Sums {
    std::atomic<uint64_t> record_count = 0;
    std::atomic<uint64_t> checksum = 0;
  };

  std::vector<std::string> paths_;
  std::vector<Sums> sums_;
};

}  // namespace tercet
