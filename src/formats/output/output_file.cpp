#include "formats/output/output_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/hash.h"
#include "formats/objects/object_client.h"

namespace tercet {
namespace {

// The buffer is one huge page, so that a write is one physically contiguous transfer. That nearly doubles the
// throughput of a virtual disk; see journal/parquet-export.md.
constexpr size_t kBufferBytes = 2 * kMiB;
constexpr size_t kCachedBufferBytes = 512 * kKiB;
constexpr size_t kHashPieceBytes = 512 * kKiB;
static_assert(kBufferBytes % kHashPieceBytes == 0 && kCachedBufferBytes % kHashPieceBytes == 0);

uint64_t hash_pieces(ByteSpan bytes, uint64_t hash) {
  for (size_t offset = 0; offset < bytes.size(); offset += kHashPieceBytes)
    hash = hash_bytes(bytes.subspan(offset, std::min(kHashPieceBytes, bytes.size() - offset)), hash);
  return hash;
}

}  // namespace

uint64_t read_content_hash(const Path& path) {
  const File file = File::open_for_reading(path);
  Bytes buffer(kHashPieceBytes);
  uint64_t hash = 0;
  for (uint64_t offset = 0, size = file.get_size(); offset < size; offset += buffer.size()) {
    buffer.resize(std::min<uint64_t>(buffer.size(), size - offset));
    file.read_at(offset, buffer);
    hash = hash_pieces(buffer, hash);
  }
  return hash;
}

bool try_set_direct_io(const File& file, bool is_direct) {
  return file.get_descriptor() >= 0 && fcntl(file.get_descriptor(), F_SETFL, is_direct ? O_DIRECT : 0) == 0 &&
         is_direct;
}

void OutputFile::open_file(const FileDestination& destination) {
  upload_ = destination.upload;
  content_hash_ = destination.content_hash;
  if (content_hash_ != nullptr) *content_hash_ = 0;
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
    if (buffered_size_ == buffer_->size()) write_bytes(take_buffered_bytes());
  }
}

ByteSpan OutputFile::take_buffered_bytes() {
  const ByteSpan bytes = buffer_->first(std::exchange(buffered_size_, 0));
  if (content_hash_ != nullptr) *content_hash_ = hash_pieces(bytes, *content_hash_);
  return bytes;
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
  const ByteSpan bytes = take_buffered_bytes();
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
