#include "formats/input/object_file.h"

#include <arrow/buffer.h>
#include <arrow/memory_pool.h>
#include <arrow/result.h>

#include <mutex>

#include "base/error.h"
#include "formats/input/input_paths.h"

namespace tercet {
namespace {

// Sequential reads fetch at least this much, and twice as much each time up to the maximum.
constexpr int64_t kMinReadaheadBytes = 256 * kKiB;
constexpr int64_t kMaxReadaheadBytes = 2 * kMiB;

class ObjectFile final : public arrow::io::RandomAccessFile {
 public:
  explicit ObjectFile(const Path& url) : input_(open_input(url)), size_(static_cast<int64_t>(input_.get_size())) {}

  using RandomAccessFile::ReadAt;

  arrow::Result<int64_t> ReadAt(int64_t offset, int64_t size, void* output) override {
    if (offset < 0 || size < 0) return arrow::Status::Invalid("negative offset or size");
    if (offset >= size_) return 0;
    size = std::min(size, size_ - offset);
    const MutableByteSpan bytes(static_cast<uint8_t*>(output), size);
    try {
      if (!try_read_buffer(offset, bytes)) input_.read_at(offset, bytes);
    } catch (const Error& error) {
      return arrow::Status(kObjectErrorCode, error.what());
    }
    return size;
  }

  arrow::Result<std::shared_ptr<arrow::Buffer>> ReadAt(int64_t offset, int64_t size) override {
    ARROW_ASSIGN_OR_RAISE(std::shared_ptr<arrow::Buffer> buffer,
                          arrow::AllocateBuffer(std::min(size, size_), arrow::system_memory_pool()));
    ARROW_ASSIGN_OR_RAISE(size, ReadAt(offset, size, static_cast<void*>(buffer->mutable_data())));
    return arrow::SliceBuffer(buffer, 0, size);
  }

  arrow::Result<int64_t> Read(int64_t size, void* output) override {
    ARROW_RETURN_NOT_OK(read_ahead(size));
    ARROW_ASSIGN_OR_RAISE(size, ReadAt(position_, size, output));
    position_ += size;
    return size;
  }

  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override {
    ARROW_ASSIGN_OR_RAISE(auto buffer, ReadAt(position_, size));
    position_ += buffer->size();
    return buffer;
  }

  arrow::Status Seek(int64_t position) override {
    position_ = position;
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Result<int64_t> GetSize() override { return size_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

 private:
  bool is_buffered(int64_t offset, int64_t size) const {
    return buffer_ && offset >= buffer_offset_ && std::min(offset + size, size_) <= buffer_offset_ + buffer_->size();
  }

  bool try_read_buffer(int64_t offset, MutableByteSpan output) {
    const std::lock_guard lock(mutex_);
    if (!is_buffered(offset, std::ssize(output))) return false;
    std::copy_n(buffer_->data() + (offset - buffer_offset_), output.size(), output.data());
    return true;
  }

  arrow::Status read_ahead(int64_t size) {
    const int64_t readahead_size = std::clamp(position_, kMinReadaheadBytes, kMaxReadaheadBytes);
    if (size >= readahead_size || is_buffered(position_, size)) return arrow::Status::OK();
    ARROW_ASSIGN_OR_RAISE(auto buffer, ReadAt(position_, readahead_size));
    const std::lock_guard lock(mutex_);
    buffer_ = std::move(buffer);
    buffer_offset_ = position_;
    return arrow::Status::OK();
  }

  RandomAccessInput input_;
  int64_t size_;
  int64_t position_ = 0;
  std::mutex mutex_;  // Guards the buffer against ReadAt, which may be called on any thread.
  std::shared_ptr<arrow::Buffer> buffer_;
  int64_t buffer_offset_ = 0;
};

}  // namespace

std::shared_ptr<arrow::io::RandomAccessFile> open_object_file(const Path& url) {
  return std::make_shared<ObjectFile>(url);
}

}  // namespace tercet
