#include "formats/input/text_table.h"

namespace tercet {
namespace {

constexpr size_t kChunkSize = 512 * kKiB;
constexpr size_t kMaxRecordSize = 4 * kMiB;

}  // namespace

std::string_view TextTable::read_head() {
  head_ = stream_->peek_bytes(kHeadSize);
  if (head_.size() == kHeadSize) head_.resize(find_chunk_end(head_));
  head_.append(kPaddingSize, ' ');
  return std::string_view(head_).substr(0, head_.size() - kPaddingSize);
}

FieldBatch TextTable::read_first_rows() {
  std::string_view text = read_head();
  FieldBatch sample;
  sample.texts.resize(field_names.size());
  ChunkContext context;
  try {
    for (uint64_t line_number = line_number_; !text.empty();) {
      context.batch.reset_texts(is_field_selected);
      decode_batch(text, line_number, context);
      for (size_t field_index = 0; field_index < field_names.size(); ++field_index) {
        for (const std::string_view value : context.batch.get_texts(field_index)) {
          sample.texts[field_index].push_back(is_null(value) ? value : sample.text_storage.emplace_back(value));
        }
      }
      sample.row_count += context.batch.row_count;
    }
  } catch (const Error&) {
    if (sample.row_count == 0) throw;  // Otherwise the rows so far suffice, and reading reports the error.
  }
  return sample;
}

ChunkStream TextTable::open_stream(size_t /*stream_index*/) {
  return [this] { return read_chunk(); };
}

Chunk TextTable::read_chunk() {
  if (is_finished_) return {};
  std::string buffer = std::move(remainder_);
  size_t chunk_size = 0;
  while (chunk_size == 0 && !is_finished_) {
    check_input(buffer.size() <= kMaxRecordSize, "line {}: the record exceeds {} bytes, or has an unclosed quote",
                line_number_, kMaxRecordSize);
    const size_t old_size = buffer.size();
    buffer.reserve(old_size + kChunkSize + kPaddingSize);
    buffer.resize_and_overwrite(old_size + kChunkSize, [](char*, size_t size) { return size; });
    buffer.resize(old_size + stream_->read_bytes(buffer.data() + old_size, kChunkSize));
    is_finished_ = stream_->has_short_read();
    chunk_size = is_finished_ ? buffer.size() : find_chunk_end(buffer);
  }
  remainder_ = buffer.substr(chunk_size);
  buffer.resize(chunk_size);
  if (const std::string_view content = trim_spaces(buffer); !content.empty()) last_character_ = content.back();
  if (is_finished_) check_last_character(last_character_);
  const uint64_t first_line_number = line_number_;
  line_number_ += count_character(buffer, line_end_);
  buffer.append(kPaddingSize, ' ');
  return [this, buffer = std::move(buffer), chunk_size, line_number = first_line_number,
          preamble_counts = std::exchange(preamble_counts_, {})](ChunkContext& context) mutable {
    for (const auto& [reason, count] : preamble_counts) context.skipped_row_counts[reason] += count;
    for (std::string_view text(buffer.data(), chunk_size); !text.empty();) {
      context.batch.reset_texts(is_field_selected);
      try {
        decode_batch(text, line_number, context);
      } catch (const Error&) {
        context.consume_batch();  // An error in an earlier row takes precedence.
        throw;
      }
      context.consume_batch();
    }
  };
}

}  // namespace tercet
