#pragma once

#include <functional>
#include <map>

#include "base/file.h"

namespace tercet {

// A task's temporary bytes, stored in blocks that each end with a checksum of their payload and index.
// It can exceed the free space of one disk, so each further extent asks for a file, and goes to that file system.
// Reads may overlap each other, but not a write. Failpoint: spill.before_read.
class SpillFile {
 public:
  SpillFile() = default;
  // `create_file` returns an empty file.
  explicit SpillFile(std::function<File()> create_file) : create_file_(std::move(create_file)) {}

  // Fills `output`; throws kCorrupt if a block is damaged or missing.
  void read_at(uint64_t offset, MutableByteSpan output) const;
  // Overwrites or appends; `offset` is at most the size so far.
  void write_at(uint64_t offset, ByteSpan bytes);

 private:
  struct Extent {
    File* file = nullptr;
    uint64_t skipped_block_count = 0;  // The earlier blocks that are in other files.
  };
  struct DeviceFile {
    File file;
    uint64_t block_count = 0;
  };

  void add_extent(uint64_t first_index);

  std::function<File()> create_file_;
  std::map<uint64_t, DeviceFile> files_;  // By device.
  std::map<uint64_t, Extent> extents_;    // By the index that follows the last block.
  uint64_t size_ = 0;
};

}  // namespace tercet
