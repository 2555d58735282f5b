#pragma once

#include <optional>

#include "base/page_pool.h"
#include "formats/output/file_destination.h"

namespace tercet {

// A multiple of any device's block size.
inline constexpr size_t kDirectIoAlignment = 4 * kKiB;

// Returns whether `file` now bypasses the page cache.
bool try_set_direct_io(const File& file, bool is_direct);

// Hashes a file in pieces of 512 KiB, each with the hash of the earlier ones as its seed.
uint64_t read_content_hash(const Path& path);

// Writes files front to back, one after another, bypassing the page cache where the file system allows it.
class OutputFile {
 public:
  // Set `is_cached` for files that are about to be read.
  explicit OutputFile(bool is_cached = false) : is_cached_(is_cached) {}
  void open_file(const FileDestination& destination);
  void append_bytes(ByteSpan bytes);
  uint64_t get_size() const { return written_size_ + buffered_size_; }
  // Fsyncs and closes the file. Returns its size.
  uint64_t finish_file();

 private:
  // Returns the buffered bytes, and adds them to the content hash.
  ByteSpan take_buffered_bytes();
  void write_bytes(ByteSpan bytes);

  bool is_cached_;
  File file_;
  ObjectUpload* upload_ = nullptr;  // If set, it replaces `file_`.
  uint64_t* content_hash_ = nullptr;
  std::optional<ScratchArray<uint8_t>> buffer_;
  size_t buffered_size_ = 0;
  uint64_t written_size_ = 0;
  bool is_direct_ = false;
};

}  // namespace tercet
