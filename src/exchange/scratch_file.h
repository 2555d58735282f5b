#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/file.h"

namespace tercet {

// Deletes `file`, unless it has been renamed.
void delete_scratch_file(File& file);

// A file that takes a descriptor only while it is in use, since any number of them can wait for their readers. It is
// deleted after its last owner and its last descriptor, unless it has been renamed. Thread-safe.
class ScratchFile : public std::enable_shared_from_this<ScratchFile> {
 public:
  explicit ScratchFile(Path path, std::function<void(File&)> delete_file = delete_scratch_file)
      : path_(std::move(path)), delete_file_(std::move(delete_file)) {}
  ~ScratchFile();

  const Path& get_path() const { return path_; }
  // Concurrent users share a descriptor. create_file keeps the content of an existing file.
  std::shared_ptr<File> create_file();
  std::shared_ptr<File> open_file();
  std::shared_ptr<File> open_direct_file();

 private:
  std::shared_ptr<File> share_descriptor(std::weak_ptr<File>& shared_file, int flags);

  const Path path_;
  const std::function<void(File&)> delete_file_;
  std::mutex mutex_;
  std::weak_ptr<File> file_;
  std::weak_ptr<File> direct_file_;
};

// Returns when the bytes are in the page cache. Reads no other bytes if the file has no read-ahead.
void load_into_page_cache(const File& file, uint64_t offset, uint64_t size);
void disable_read_ahead(const File& file);

// Of the offsets, sizes and buffers of direct I/O.
inline constexpr size_t kDirectIoAlignment = 4 * kKiB;
// Makes reads and writes bypass the page cache, or ends that. Has no effect where the file system lacks direct I/O.
void set_direct_io(const File& file, bool is_direct);

}  // namespace tercet
