#pragma once

#include <arrow/io/interfaces.h>
#include <arrow/result.h>

#include <atomic>
#include <bit>
#include <functional>
#include <optional>

#include "base/error.h"
#include "base/file.h"

namespace tercet {

// Throws kInvalidInput: Arrow reports damaged input under several status codes.
void check_read_status(const arrow::Status& status);

template <class Value>
Value take_read_result(arrow::Result<Value> result) {
  check_read_status(result.status());
  return std::move(result).ValueUnsafe();
}

// Throws kInvalidInput if bytes [begin, end) contain `boundary`, the end of one file and the start of the next. A
// reader that starts from the footer would see only one of several concatenated files. `is_boundary` receives the
// offset of each match, and returns false for one inside a value.
void check_single_file(arrow::io::RandomAccessFile& file, int64_t begin, int64_t end, std::string_view boundary,
                       const std::function<bool(int64_t)>& is_boundary = nullptr);

// Sequential, decompressed bytes of a file, object or pipe, with lookahead.
class ByteStream final : public arrow::io::InputStream {
 public:
  // Opens `path`, or stdin for "-". Adds the number of bytes read from it to `progress_bytes`.
  static std::shared_ptr<ByteStream> open_path(const std::string& path, std::atomic<uint64_t>& progress_bytes,
                                               bool may_be_compressed = true);
  // Takes an uncompressed file whose offset is 0.
  static std::shared_ptr<ByteStream> open_temporary(File file);

  // Returns the next `size` bytes, or all that remain, without consuming them.
  std::string_view peek_bytes(size_t size);
  // Consumes bytes that peek_bytes returned.
  void skip_bytes(size_t size) { lookahead_.erase(0, size); }
  // Converts all unconsumed bytes from UTF-16 to UTF-8. Reads throw kInvalidInput for invalid UTF-16.
  void decode_utf16(std::endian byte_order);
  // Consumes `line_count` lines. Throws kInvalidInput if there are fewer.
  void skip_lines(size_t line_count, char line_end);
  size_t get_skipped_line_count() const { return skipped_line_count_; }
  // Returns less than `size` only at the end.
  size_t read_bytes(char* output, size_t size);
  // Returns true once a read has returned fewer bytes than requested.
  bool has_short_read() const { return has_short_read_; }
  // Returns the whole content for random access; a pipe or compressed file is first copied to a temporary file.
  std::shared_ptr<arrow::io::RandomAccessFile> open_random_access();
  bool is_compressed() const { return decompressor_ != nullptr; }
  size_t get_decompressor_size() const { return decompressor_size_; }
  bool is_regular_file() const { return is_regular_file_; }

  arrow::Result<int64_t> Read(int64_t size, void* output) override;
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override;
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

 private:
  size_t read_source(char* output, size_t size);
  // Appends converted text to lookahead_. Returns false at the end.
  bool read_utf16();

  File file_;
  int descriptor_ = 0;
  std::shared_ptr<arrow::io::RandomAccessFile> object_;  // If set, it replaces the descriptor.
  std::shared_ptr<arrow::util::Codec> codec_;
  std::shared_ptr<arrow::io::InputStream> decompressor_;
  std::atomic<uint64_t>* progress_bytes_ = nullptr;
  std::string lookahead_;
  std::optional<std::endian> utf16_byte_order_;
  std::string utf16_bytes_;       // Read, but not yet converted.
  size_t decompressor_size_ = 0;  // Estimated from the window of the first frame.
  size_t skipped_line_count_ = 0;
  int64_t position_ = 0;
  bool is_regular_file_ = false;
  bool has_short_read_ = false;
};

}  // namespace tercet
