#include "formats/input/byte_stream.h"

#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/memory_pool.h>
#include <arrow/util/compression.h>
#include <arrow/util/io_util.h>
#include <unistd.h>
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <cstring>

#include "base/object_url.h"
#include "formats/input/object_file.h"

namespace tercet {

void check_read_status(const arrow::Status& status) {
  if (status.ok()) return;
  if (status.code() == kObjectErrorCode || arrow::internal::ErrnoFromStatus(status) != 0)
    throw Error(ErrorCode::kIo, status.message());
  if (status.IsOutOfMemory()) throw_error(ErrorCode::kResourceExhausted, "{}", status.message());
  throw_error(ErrorCode::kInvalidInput, "the input is truncated, corrupt or unsupported: {}", status.message());
}

void check_single_file(arrow::io::RandomAccessFile& file, int64_t begin, int64_t end, std::string_view boundary,
                       const std::function<bool(int64_t)>& is_boundary) {
  constexpr int64_t kStepSize = kMiB;
  std::string buffer;
  for (int64_t offset = begin; offset < end; offset += kStepSize) {
    buffer.resize(std::min(kStepSize, end - offset) + boundary.size());
    buffer.resize(take_read_result(file.ReadAt(offset, std::ssize(buffer), buffer.data())));
    for (size_t index = buffer.find(boundary); index != buffer.npos; index = buffer.find(boundary, index + 1)) {
      check_input(is_boundary && !is_boundary(offset + static_cast<int64_t>(index)),
                  "the input consists of several concatenated files; name each as an argument");
    }
  }
}

std::shared_ptr<ByteStream> ByteStream::open_path(const std::string& path, std::atomic<uint64_t>& progress_bytes,
                                                  bool may_be_compressed) {
  auto source = std::make_shared<ByteStream>();
  source->progress_bytes_ = &progress_bytes;
  if (is_object_url(path)) {
    source->object_ = open_object_file(path);
    source->is_regular_file_ = true;
  } else if (path != "-") {
    source->file_ = File::open_for_reading(path);
    source->descriptor_ = source->file_.get_descriptor();
    source->is_regular_file_ = std::filesystem::is_regular_file(path);
  }
  if (!may_be_compressed) return source;
  const std::string_view magic = source->peek_bytes(4);
  const bool is_gzip = magic.starts_with("\x1f\x8b\x08");
  const bool is_skippable_frame = magic.size() == 4 && magic.ends_with("\x2a\x4d\x18") && (magic[0] & 0xF0) == 0x50;
  if (!is_gzip && !is_skippable_frame && magic != "\x28\xb5\x2f\xfd") return source;
  auto stream = std::make_shared<ByteStream>();
  if (!is_gzip) {
    const std::string_view header = source->peek_bytes(ZSTD_FRAMEHEADERSIZE_MAX);
    const size_t size = ZSTD_estimateDStreamSize_fromFrame(header.data(), header.size());
    stream->decompressor_size_ = ZSTD_isError(size) ? 0 : size;
  }
  stream->codec_ =
      take_read_result(arrow::util::Codec::Create(is_gzip ? arrow::Compression::GZIP : arrow::Compression::ZSTD));
  stream->decompressor_ = take_read_result(
      arrow::io::CompressedInputStream::Make(stream->codec_.get(), source, arrow::system_memory_pool()));
  stream->is_regular_file_ = source->is_regular_file_;
  return stream;
}

std::shared_ptr<ByteStream> ByteStream::open_temporary(File file) {
  auto stream = std::make_shared<ByteStream>();
  stream->descriptor_ = file.get_descriptor();
  stream->file_ = std::move(file);
  return stream;
}

size_t ByteStream::read_source(char* output, size_t size) {
  if (decompressor_) return take_read_result(decompressor_->Read(size, output));
  size_t total_size = object_ ? take_read_result(object_->Read(size, output)) : 0;
  while (!object_ && total_size < size) {
    const ssize_t read_size = ::read(descriptor_, output + total_size, size - total_size);
    if (read_size == 0) break;
    if (read_size < 0 && errno != EINTR) throw_error(ErrorCode::kIo, "read failed: {}", std::strerror(errno));
    total_size += std::max<ssize_t>(read_size, 0);
  }
  if (progress_bytes_ != nullptr) *progress_bytes_ += total_size;
  return total_size;
}

void ByteStream::decode_utf16(std::endian byte_order) {
  utf16_byte_order_ = byte_order;
  utf16_bytes_ = std::exchange(lookahead_, {});
}

bool ByteStream::read_utf16() {
  constexpr size_t kStepSize = 64 * kKiB;
  const size_t old_size = utf16_bytes_.size();
  utf16_bytes_.resize(old_size + kStepSize);
  const size_t read_size = read_source(utf16_bytes_.data() + old_size, kStepSize);
  utf16_bytes_.resize(old_size + read_size);
  const bool is_last = read_size < kStepSize;
  check_input(!is_last || utf16_bytes_.size() % 2 == 0, "the UTF-16 file has an odd size; it is truncated");
  std::u16string units(utf16_bytes_.size() / 2, 0);
  std::memcpy(units.data(), utf16_bytes_.data(), 2 * units.size());
  if (utf16_byte_order_ != std::endian::native) std::ranges::transform(units, units.begin(), std::byteswap<char16_t>);
  if (!is_last && (units.back() & 0xFC00) == 0xD800) units.pop_back();  // Its low surrogate is in the next step.
  utf16_bytes_.erase(0, 2 * units.size());
  try {
    lookahead_ += boost::locale::conv::utf_to_utf<char>(units, boost::locale::conv::stop);
  } catch (const boost::locale::conv::conversion_error&) {
    throw_error(ErrorCode::kInvalidInput, "the UTF-16 file has an unpaired surrogate; it is truncated or corrupt");
  }
  return !is_last;
}

std::string_view ByteStream::peek_bytes(size_t size) {
  if (utf16_byte_order_) {
    while (lookahead_.size() < size && read_utf16()) {
    }
  } else if (const size_t old_size = lookahead_.size(); old_size < size) {
    lookahead_.resize(size);
    lookahead_.resize(old_size + read_source(lookahead_.data() + old_size, size - old_size));
  }
  return std::string_view(lookahead_).substr(0, size);
}

void ByteStream::skip_lines(size_t line_count, char line_end) {
  constexpr size_t kStepSize = 4 * kKiB;
  while (skipped_line_count_ < line_count) {
    const std::string_view text = peek_bytes(kStepSize);
    check_input(!text.empty(), "--skip-lines {} exceeds the file's {} lines", line_count, skipped_line_count_);
    const size_t offset = text.find(line_end);
    skip_bytes(offset == text.npos ? text.size() : offset + 1);
    skipped_line_count_ += offset != text.npos || peek_bytes(1).empty() ? 1 : 0;
  }
}

size_t ByteStream::read_bytes(char* output, size_t size) {
  if (utf16_byte_order_) peek_bytes(size);
  size_t total_size = lookahead_.copy(output, size);
  skip_bytes(total_size);
  if (total_size < size && !utf16_byte_order_) total_size += read_source(output + total_size, size - total_size);
  has_short_read_ |= total_size < size;
  position_ += total_size;
  return total_size;
}

std::shared_ptr<arrow::io::RandomAccessFile> ByteStream::open_random_access() {
  if (object_) return object_;
  if (is_regular_file_ && !decompressor_) return take_read_result(arrow::io::ReadableFile::Open(::dup(descriptor_)));
  File copy = File::create_temporary(std::filesystem::temp_directory_path());
  std::string buffer(kMiB, '\0');
  for (uint64_t offset = 0; !has_short_read_; offset += buffer.size()) {
    copy.write_at(offset, view_bytes(buffer).first(read_bytes(buffer.data(), buffer.size())));
  }
  return take_read_result(arrow::io::ReadableFile::Open(::dup(copy.get_descriptor())));
}

arrow::Result<int64_t> ByteStream::Read(int64_t size, void* output) {
  return read_bytes(static_cast<char*>(output), size);
}

arrow::Result<std::shared_ptr<arrow::Buffer>> ByteStream::Read(int64_t size) {
  ARROW_ASSIGN_OR_RAISE(std::shared_ptr<arrow::Buffer> buffer,
                        arrow::AllocateBuffer(size, arrow::system_memory_pool()));
  return arrow::SliceBuffer(buffer, 0, read_bytes(buffer->mutable_data_as<char>(), size));
}

}  // namespace tercet
