#include "formats/output/parquet_reader.h"

#include <parquet/exception.h>
#include <parquet/metadata.h>
#include <parquet/statistics.h>

#include <mutex>

#include "formats/output/output_file.h"
#include "formats/output/page_decoder.h"

namespace tercet {
namespace {

constexpr size_t kTrailerBytes = 8;  // The footer's size, and "PAR1".

void check_format(bool is_valid, std::string_view structure) {
  if (!is_valid) throw_error(ErrorCode::kCorrupt, "an exported Parquet file has an invalid {}", structure);
}

// The inverse of write_page_header. It consumes the header from `bytes`.
PageDescriptor take_page_header(ByteSpan& bytes) {
  const auto take_byte = [&] {
    check_format(!bytes.empty(), "page header");
    return std::exchange(bytes, bytes.subspan(1))[0];
  };
  const auto skip_byte = [&](uint8_t expected) { check_format(take_byte() == expected, "page header"); };
  const auto take_next_field = [&] {
    skip_byte(0x15);
    uint32_t value = 0;
    for (uint32_t shift = 0, byte = 0x80; byte >= 0x80 && shift < 32; shift += 7) {
      byte = take_byte();
      value |= (byte & 0x7F) << shift;
    }
    return value / 2;
  };
  const bool is_dictionary = take_next_field() == parquet::PageType::DICTIONARY_PAGE;
  PageDescriptor page{.uncompressed_size = take_next_field()};
  page.size = take_next_field();
  skip_byte(is_dictionary ? 0x4C : 0x2C);
  page.value_count = take_next_field();
  const uint32_t encoding = take_next_field();
  if (encoding == parquet::Encoding::DELTA_BINARY_PACKED) page.kind = PageKind::kDelta;
  if (encoding == parquet::Encoding::RLE_DICTIONARY) page.kind = PageKind::kIndexes;
  if (is_dictionary) page.kind = PageKind::kDictionary;
  for (int level_field = 0; level_field < (is_dictionary ? 0 : 2); ++level_field) take_next_field();
  skip_byte(0);
  skip_byte(0);
  return page;
}

std::vector<Word> decode_bounds(const OutputColumn& column, const parquet::ColumnChunkMetaData& chunk) {
  const std::shared_ptr<parquet::EncodedStatistics> statistics = chunk.encoded_statistics();
  if (!statistics || !statistics->has_min || !statistics->has_max) return {};
  std::vector<Word> bounds(2 * column.type.get_word_count());
  check_format(try_decode_plain_value(column, statistics->min(), bounds.data()) &&
                   try_decode_plain_value(column, statistics->max(), &bounds[bounds.size() / 2]),
               "statistic");
  return bounds;
}

PageCodec get_codec(parquet::Compression::type compression) {
  if (compression == parquet::Compression::ZSTD) return PageCodec::kZstd;
  return compression == parquet::Compression::SNAPPY ? PageCodec::kSnappy : PageCodec::kNone;
}

}  // namespace

RowGroupReader::RowGroupReader(const Path& path, std::span<const OutputColumn> columns) : file_(path) {
  try {
    read_footer(columns);
  } catch (const parquet::ParquetException& exception) {
    throw_error(ErrorCode::kCorrupt, "{} has an invalid footer: {}", path.string(), exception.what());
  }
}

void RowGroupReader::read_footer(std::span<const OutputColumn> columns) {
  const uint64_t file_size = file_.get_size();
  uint32_t footer_size = 0;
  check_format(file_size >= kTrailerBytes, "size");
  file_.read_at(file_size - kTrailerBytes, view_mutable_bytes(std::span(&footer_size, 1)));
  check_format(footer_size <= file_size - kTrailerBytes, "footer");
  Bytes footer(footer_size);
  file_.read_at(file_size - kTrailerBytes - footer_size, footer);
  // A large file's metadata takes tens of MiB, so only one reader at a time holds it.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const auto metadata = parquet::FileMetaData::Make(footer.data(), &footer_size);
  check_format(metadata->num_row_groups() > 0 && std::cmp_equal(metadata->num_columns(), columns.size()), "footer");
  uint64_t end_offset = 0;
  for (int index = 0; index < metadata->num_row_groups(); ++index) {
    const auto row_group = metadata->RowGroup(index);
    std::vector<ChunkLocation>& locations = row_groups_.emplace_back();
    for (const OutputColumn& column : columns) {
      const auto chunk = row_group->ColumnChunk(static_cast<int>(locations.size()));
      const uint64_t data_offset = chunk->data_page_offset();
      const uint64_t offset = chunk->has_dictionary_page() ? chunk->dictionary_page_offset() : data_offset;
      check_format(offset >= end_offset, "column chunk");
      end_offset = offset + chunk->total_compressed_size();
      check_format(offset <= data_offset && data_offset < end_offset && end_offset < file_size, "column chunk");
      locations.push_back({offset, end_offset, get_codec(chunk->compression()), decode_bounds(column, *chunk)});
    }
  }
}

ColumnChunk RowGroupReader::parse_chunk(ByteSpan bytes, uint16_t column, const ChunkLocation& location) {
  ColumnChunk chunk{.bounds = view_bytes(location.bounds)};
  while (!bytes.empty()) {
    Page page{take_page_header(bytes)};
    check_format(page.size <= bytes.size() && page.value_count > 0, "page");
    page.column = column;
    page.codec = location.codec;
    page.bytes = std::exchange(bytes, bytes.subspan(page.size)).first(page.size);
    (page.kind == PageKind::kDictionary ? chunk.dictionary_pages : chunk.data_pages).push_back(page);
  }
  check_format(!chunk.data_pages.empty(), "column chunk");
  return chunk;
}

std::vector<ColumnChunk> RowGroupReader::read_row_group(size_t index) {
  const std::vector<ChunkLocation>& locations = row_groups_.at(index);
  const uint64_t offset = locations.front().offset / kDirectIoAlignment * kDirectIoAlignment;
  const size_t size = locations.back().end_offset - offset;
  if (!buffer_ || buffer_->size() < size)
    buffer_.emplace(get_unlimited_budget(), std::max(size, 3 * kRowGroupBytes / 2));
  // The page cache would add an allocation and a copy to each byte of a file that is about to be deleted.
  const size_t direct_size = size / kDirectIoAlignment * kDirectIoAlignment;
  try_set_direct_io(file_.get_file(), true);
  file_.read_at(offset, buffer_->first(direct_size));
  try_set_direct_io(file_.get_file(), false);
  file_.read_at(offset + direct_size, buffer_->subspan(direct_size, size - direct_size));
  std::vector<ColumnChunk> chunks;
  for (const ChunkLocation& location : locations) {
    const ByteSpan bytes = buffer_->subspan(location.offset - offset, location.end_offset - location.offset);
    chunks.push_back(parse_chunk(bytes, chunks.size(), location));
  }
  return chunks;
}

}  // namespace tercet
