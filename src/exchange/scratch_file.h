#pragma once

#include <memory>

#include "base/file.h"

namespace tercet {

// Returns `file`, which is deleted with its last reference unless it has been renamed.
std::shared_ptr<File> share_scratch_file(File file);

// Returns when the bytes are in the page cache. Reads no other bytes if the file has no read-ahead.
void load_into_page_cache(const File& file, uint64_t offset, uint64_t size);
void disable_read_ahead(const File& file);

// Of the offsets, sizes and buffers of direct I/O.
inline constexpr size_t kDirectIoAlignment = 4 * kKiB;
// Makes reads and writes bypass the page cache, or ends that. Has no effect where the file system lacks direct I/O.
void set_direct_io(const File& file, bool is_direct);

}  // namespace tercet
