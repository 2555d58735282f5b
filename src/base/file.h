#pragma once

#include <filesystem>
#include <string>
#include <utility>

#include "base/types.h"

namespace tercet {

using Path = std::filesystem::path;

// An owned file descriptor. Failures throw kNotFound, kResourceExhausted (full disk) or kIo, naming the path.
// Failpoints: file.write, file.sync.
class File {
 public:
  File() = default;
  static File open_for_reading(const Path& path);
  // Creates or truncates `path` for reading and writing.
  static File create_file(const Path& path, int mode = 0600);
  // Creates a file without a name in `directory`.
  static File create_temporary(const Path& directory);
  // Calls open(2) with `flags`.
  File(const Path& path, int flags, int mode = 0600);
  File(File&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  File& operator=(File&& other) noexcept;
  ~File();

  // Fills `output`; throws kCorrupt if the file ends first.
  void read_at(uint64_t offset, MutableByteSpan output) const;
  void write_at(uint64_t offset, ByteSpan bytes);
  void sync_data();
  // Starts to write the file's changed pages to the disk, so that a later sync_data has less to wait for.
  void start_writeback() const;
  // Calls write_at, and start_writeback every few MiB. For a file that is written front to back and then synced.
  void write_with_writeback(uint64_t offset, ByteSpan bytes);
  void set_size(uint64_t size);
  uint64_t get_size() const;
  // Throws if the path no longer leads to this file.
  void check_path() const;
  int get_descriptor() const { return descriptor_; }
  const Path& get_path() const { return path_; }

 private:
  int descriptor_ = -1;
  Path path_;
};

std::string read_file(const Path& path);
// Replaces `path` atomically. The content and the name are durable on return.
void write_file_durably(const Path& path, ByteSpan content, int mode = 0600);
void sync_directory(const Path& directory);

}  // namespace tercet
