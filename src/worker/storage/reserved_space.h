#pragma once

#include "base/file.h"

namespace tercet {

// A file that occupies disk blocks, and releases them for writes that must succeed on a full disk. Not thread-safe.
class ReservedSpace {
 public:
  // Deletes the file in the disk's directory `root` if it is sparse. `root` must outlive this object.
  explicit ReservedSpace(const File& root);

  // Extends the file to `size` bytes plus a margin. Returns false if the disk is too full for that.
  bool try_reserve_bytes(uint64_t size) const;
  // Shrinks the file by as much as the disk lacks for a write of `size` bytes.
  void release_bytes(uint64_t size) const;

 private:
  const File& root_;
  Path path_;
};

}  // namespace tercet
