#include "formats/output/output_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "formats/objects/object_client.h"

namespace tercet {
namespace {

// The buffer is one huge page, so that a write is one physically contiguous transfer. That nearly doubles the
// throughput of a virtual disk; see journal/design/parquet-export.md.
constexpr size_t kBufferBytes = 2 * kMiB;
constexpr size_t kCachedBufferBytes = 512 * kKiB;

}  // namespace

bool try_set_direct_io(const File& file, bool is_direct) {
  return file.get_descriptor() >= 0 && fcntl(file.get_descriptor(), F_SETFL, is_direct ? O_DIRECT : 0) == 0 &&
         is_direct;
}

void OutputFile::open_file(const FileDestination& destination) {
  upload_ = destination.upload;
  const size_t buffer_size = upload_ != nullptr ? kUploadPartBytes : is_cached_ ? kCachedBufferBytes : kBufferBytes;
  if (!buffer_ || buffer_->size() != buffer_size) buffer_.emplace(get_unlimited_budget(), buffer_size);
  buffered_size_ = 0;
  written_size_ = 0;
  file_ = upload_ != nullptr ? File() : File::create_file(destination.path, 0666);
  is_direct_ = try_set_direct_io(file_, !is_cached_);
}

void OutputFile::append_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), buffer_->size() - buffered_size_);
    std::memcpy(buffer_->data() + buffered_size_, bytes.data(), size);
    buffered_size_ += size;
    bytes = bytes.subspan(size);
    if (buffered_size_ == buffer_->size()) write_bytes(buffer_->first(std::exchange(buffered_size_, 0)));
  }
}

void OutputFile::write_bytes(ByteSpan bytes) {
  if (bytes.empty()) return;
  if (upload_ != nullptr) {
    get_object_client().upload_part(*upload_, bytes);
  } else {
    file_.write_at(written_size_, bytes);
    if (!is_direct_) file_.start_writeback();
  }
  written_size_ += bytes.size();
}

uint64_t OutputFile::finish_file() {
  const ByteSpan bytes = buffer_->first(std::exchange(buffered_size_, 0));
  if (upload_ != nullptr) {
    if (!bytes.empty() || written_size_ == 0) get_object_client().upload_part(*upload_, bytes);
    return written_size_ + bytes.size();
  }
  const size_t tail_size = bytes.size() % kDirectIoAlignment;
  write_bytes(bytes.first(bytes.size() - tail_size));
  is_direct_ = try_set_direct_io(file_, false);
  write_bytes(bytes.last(tail_size));
  file_.sync_data();
  file_ = {};
  return written_size_;
}

}  // namespace tercet
