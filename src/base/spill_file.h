#pragma once

#include "base/file.h"

namespace tercet {

// A task's temporary bytes, stored in blocks that each end with a checksum of their payload and index.
// Reads may overlap each other, but not a write. Failpoint: spill.before_read.
class SpillFile {
 public:
  SpillFile() = default;
  // `file` is empty.
  explicit SpillFile(File file) : file_(std::move(file)) {}

  // Fills `output`; throws kCorrupt if a block is damaged or missing.
  void read_at(uint64_t offset, MutableByteSpan output) const;
  // Overwrites or appends; `offset` is at most the size so far.
  void write_at(uint64_t offset, ByteSpan bytes);

 private:
  File file_;
  uint64_t size_ = 0;
};

}  // namespace tercet
