// Arranges page lists into row groups. The footer comes from libparquet.
#include "formats/output/parquet_writer.h"

#include <arrow/io/memory.h>
#include <arrow/memory_pool.h>
#include <parquet/exception.h>
#include <parquet/file_writer.h>
#include <parquet/metadata.h>
#include <parquet/statistics.h>

#include <mutex>
#include <ranges>

#include "formats/output/output_file.h"
#include "pages/block_encoder.h"
#include "pages/zstd_frame.h"
#include "record/value.h"

namespace tercet {
namespace {

// What the footer needs of a column chunk. libparquet's own description is about ten times as large.
struct ChunkSummary {
  int64_t offset = 0;
  int64_t data_offset = 0;  // After the dictionary page, if any.
  int64_t size = 0;
  int64_t uncompressed_size = 0;
  int32_t row_count = 0;
  std::array<int32_t, std::to_underlying(PageKind::kDictionary)> data_page_counts{};  // By kind.
  PageCodec codec = PageCodec::kNone;
  std::vector<Word> bounds;  // The minimum's words, then the maximum's; empty without statistics.
};

parquet::schema::NodePtr make_schema_node(const OutputColumn& column) {
  using parquet::LogicalType;
  const auto make_node = [&](std::shared_ptr<const LogicalType> logical_type, parquet::Type::type type, int size = -1) {
    return parquet::schema::PrimitiveNode::Make(column.name, parquet::Repetition::REQUIRED, std::move(logical_type),
                                                type, size);
  };
  switch (column.type.kind) {
    case TypeKind::kF64:
      return make_node(LogicalType::None(), parquet::Type::DOUBLE);
    case TypeKind::kTimestamp:
      return make_node(LogicalType::Timestamp(true, LogicalType::TimeUnit::MILLIS), parquet::Type::INT64);
    case TypeKind::kIp:
      return make_node(LogicalType::None(), parquet::Type::FIXED_LEN_BYTE_ARRAY, 16);
    case TypeKind::kBytes:
      return make_node(LogicalType::None(), parquet::Type::FIXED_LEN_BYTE_ARRAY, static_cast<int>(column.type.length));
    case TypeKind::kDecimal128:
      return make_node(LogicalType::Decimal(/*precision=*/38), parquet::Type::FIXED_LEN_BYTE_ARRAY, sizeof(Int128));
    case TypeKind::kString:
      return make_node(LogicalType::String(), parquet::Type::BYTE_ARRAY);
    default:
      return make_node(LogicalType::Int(column.is_sign ? 8 : column.type.get_word_bit_count(0), column.is_signed()),
                       column.get_integer_bit_count() == 32 ? parquet::Type::INT32 : parquet::Type::INT64);
  }
}

// Returns a value's PLAIN encoding, without the length of a string.
std::string encode_statistics_value(const OutputColumn& column, std::span<const Word> words) {
  if (column.is_integer()) {
    const Word value = words[0] ^ column.get_sign_bit();
    return {reinterpret_cast<const char*>(&value), column.get_integer_bit_count() / 8};
  }
  std::vector<const Word*> pointers;
  for (const Word& word : words) pointers.push_back(&word);
  std::array<uint8_t, kMaxStatisticsValueBytes + kArrayPaddingBytes> bytes;
  uint8_t* const end = encode_plain_page(column.type, pointers, 1, bytes.data());
  return {bytes.data() + (column.type.kind == TypeKind::kString ? sizeof(uint32_t) : 0), end};
}

parquet::EncodedStatistics encode_statistics(const OutputColumn& column, std::span<const Word> bounds) {
  parquet::EncodedStatistics statistics;
  statistics.set_null_count(0);
  // Parquet's bounds cannot describe NaN.
  if (bounds.empty() || (column.type.kind == TypeKind::kF64 && std::isnan(decode_f64(bounds[1])))) return statistics;
  statistics.set_is_signed(column.is_signed() || column.type.kind == TypeKind::kF64);
  std::string minimum = encode_statistics_value(column, bounds.first(bounds.size() / 2));
  // Parquet requires a minimum of zero to be written as -0.0.
  if (column.type.kind == TypeKind::kF64 && decode_f64(bounds[0]) == 0) minimum.back() = '\x80';
  statistics.set_min(minimum);
  statistics.set_max(encode_statistics_value(column, bounds.last(bounds.size() / 2)));
  return statistics;
}

parquet::Encoding::type get_encoding(PageKind kind) {
  if (kind == PageKind::kDelta) return parquet::Encoding::DELTA_BINARY_PACKED;
  return kind == PageKind::kIndexes ? parquet::Encoding::RLE_DICTIONARY : parquet::Encoding::PLAIN;
}

std::map<parquet::Encoding::type, int32_t> count_data_pages(const ChunkSummary& chunk) {
  std::map<parquet::Encoding::type, int32_t> counts;
  for (const auto [kind, count] : std::views::enumerate(chunk.data_page_counts)) {
    if (count > 0) counts[get_encoding(static_cast<PageKind>(kind))] = count;
  }
  return counts;
}

// Writes a PageHeader in Thrift's compact protocol.
uint8_t* write_page_header(const PageDescriptor& page, uint8_t* output) {
  const auto type =
      page.kind == PageKind::kDictionary ? parquet::PageType::DICTIONARY_PAGE : parquet::PageType::DATA_PAGE;
  const auto write_next_field = [&](int64_t value) {
    *output++ = 0x15;  // The next field ID; type i32.
    output = write_zigzag_varint(value, output);
  };
  write_next_field(type);
  write_next_field(page.uncompressed_size);
  write_next_field(page.size);
  // A struct: field 5, data_page_header, or field 7, dictionary_page_header.
  *output++ = type == parquet::PageType::DATA_PAGE ? 0x2C : 0x4C;
  write_next_field(page.value_count);
  write_next_field(get_encoding(page.kind));
  if (type == parquet::PageType::DATA_PAGE) {
    write_next_field(parquet::Encoding::RLE);  // A required column stores no definition or repetition levels.
    write_next_field(parquet::Encoding::RLE);
  }
  return std::fill_n(output, 2, 0);  // The ends of both structs.
}

class ParquetFile final : public RowGroupWriter {
 public:
  explicit ParquetFile(const std::vector<OutputColumn>& columns) {
    parquet::schema::NodeVector nodes;
    nodes.reserve(columns.size());
    for (const OutputColumn& column : columns) nodes.push_back(make_schema_node(columns_.emplace_back(column)));
    descriptor_.Init(parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
  }

  void open_file(const FileDestination& destination) override {
    chunks_.clear();
    file_.open_file(destination);
    file_.append_bytes(view_bytes(std::string_view("PAR1")));
  }

  void append_row_group(std::span<const ColumnChunk> chunks) override {
    for (const ColumnChunk& pages : chunks) {
      ChunkSummary& chunk = chunks_.emplace_back(file_.get_size());
      if (std::ranges::contains(pages.data_pages, PageKind::kIndexes, &Page::kind))
        write_dictionary(pages.dictionary_pages, chunk);
      chunk.data_offset = file_.get_size();
      for (const Page& page : pages.data_pages) {
        start_page(page, chunk);
        file_.append_bytes(page.bytes);
        chunk.codec = page.codec;
        chunk.row_count += page.value_count;
        ++chunk.data_page_counts.at(std::to_underlying(page.kind));
      }
      chunk.bounds.resize(divide_rounding_up(pages.bounds.size(), sizeof(Word)));
      std::ranges::copy(pages.bounds, view_mutable_bytes(chunk.bounds).begin());
    }
  }

  uint64_t finish_file() override {
    file_.append_bytes(view_bytes(*encode_footer()));
    return file_.finish_file();
  }

 private:
  void start_page(const PageDescriptor& page, ChunkSummary& chunk) {
    std::array<uint8_t, 64> buffer;
    const ByteSpan header(buffer.data(), write_page_header(page, buffer.data()));
    file_.append_bytes(header);
    chunk.size += header.size() + page.size;
    chunk.uncompressed_size += header.size() + page.uncompressed_size;
  }

  void write_dictionary(std::span<const Page> pages, ChunkSummary& chunk) {
    const bool is_frame = std::ranges::contains(pages, PageCodec::kZstd, &Page::codec);
    PageDescriptor joined{.kind = PageKind::kDictionary};
    std::array<uint8_t, kZstdFrameHeaderSize> frame_header{};
    std::vector<ByteSpan> pieces;
    if (is_frame) pieces.emplace_back(frame_header);
    for (const Page& page : pages) {
      pieces.push_back(is_frame ? get_zstd_blocks(page.bytes) : page.bytes);
      joined.value_count += page.value_count;
      joined.uncompressed_size += page.uncompressed_size;
    }
    if (is_frame) pieces.emplace_back(kZstdFrameEnd);
    write_zstd_frame_header(joined.uncompressed_size, frame_header.data());
    for (const ByteSpan piece : pieces) joined.size += piece.size();
    start_page(joined, chunk);
    for (const ByteSpan piece : pieces) file_.append_bytes(piece);
  }

  // Returns the metadata of a file with only the row group of `chunks`, or with none. libparquet takes the codecs from
  // the properties of a file.
  std::unique_ptr<parquet::FileMetaData> describe_row_group(std::span<const ChunkSummary> chunks) const {
    parquet::WriterProperties::Builder properties;
    properties.created_by("tercet version " TERCET_VERSION " (build 0)");
    for (const auto& [column, chunk] : std::views::zip(columns_, chunks)) {
      if (chunk.codec == PageCodec::kSnappy) properties.compression(column.name, parquet::Compression::SNAPPY);
      if (chunk.codec == PageCodec::kZstd) properties.compression(column.name, parquet::Compression::ZSTD);
    }
    const auto metadata = parquet::FileMetaDataBuilder::Make(&descriptor_, properties.build());
    if (chunks.empty()) return metadata->Finish();
    parquet::RowGroupMetaDataBuilder* const row_group = metadata->AppendRowGroup();
    row_group->set_num_rows(chunks[0].row_count);
    int64_t total_size = 0;
    for (const auto& [column, chunk] : std::views::zip(columns_, chunks)) {
      const bool has_dictionary = chunk.data_offset > chunk.offset;
      std::map<parquet::Encoding::type, int32_t> dictionary_page_counts;
      if (has_dictionary) dictionary_page_counts[parquet::Encoding::PLAIN] = 1;
      parquet::ColumnChunkMetaDataBuilder* const builder = row_group->NextColumnChunk();
      builder->SetStatistics(encode_statistics(column, chunk.bounds));
      builder->Finish(chunk.row_count, has_dictionary ? chunk.offset : 0, -1, chunk.data_offset, chunk.size,
                      chunk.uncompressed_size, has_dictionary, false, dictionary_page_counts, count_data_pages(chunk));
      total_size += chunk.uncompressed_size;
    }
    row_group->Finish(total_size);
    return metadata->Finish();
  }

  std::shared_ptr<arrow::Buffer> encode_footer() const {
    // A large file's metadata takes tens of MiB, so only one writer at a time builds it.
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    std::unique_ptr<parquet::FileMetaData> metadata =
        describe_row_group(std::views::take(std::span(chunks_), columns_.size()));
    for (size_t first = columns_.size(); first < chunks_.size(); first += columns_.size())
      metadata->AppendRowGroups(*describe_row_group(std::span(chunks_).subspan(first, columns_.size())));
    PARQUET_ASSIGN_OR_THROW(const auto stream,
                            arrow::io::BufferOutputStream::Create(4 * kKiB, arrow::system_memory_pool()));
    parquet::WriteFileMetaData(*metadata, stream.get());
    PARQUET_ASSIGN_OR_THROW(auto footer, stream->Finish());
    return footer;
  }

  std::vector<OutputColumn> columns_;
  parquet::SchemaDescriptor descriptor_;
  std::vector<ChunkSummary> chunks_;  // By row group, then by column.
  OutputFile file_;
};

class ParquetWriter final : public RecordWriter, PageConsumer {
 public:
  ParquetWriter(const std::vector<OutputColumn>& columns, size_t word_count)
      : file_(columns),
        chunks_(columns.size()),
        encoder_(get_unlimited_budget(), word_count, columns, kWriterDictionaryBytes),
        lists_(get_unlimited_budget(), kRowGroupBytes + BlockEncoder::get_max_list_size(word_count)) {}

  void open_file(const FileDestination& destination) override {
    encoder_.start_row_group();
    reset_row_group();
    file_.open_file(destination);
  }

  void append_block(BlockView& block) override {
    if (block.get_row_count() > 0) finish_page_list(encoder_.encode_block(block, start_page_list().data()));
  }

  PageConsumer& get_page_consumer() override { return *this; }

  uint64_t finish_file() override {
    if (lists_size_ > 0) file_.append_row_group(chunks_);
    return file_.finish_file();
  }

 private:
  MutableByteSpan start_page_list() override { return lists_.subspan(lists_size_); }

  void finish_page_list(size_t size) override {
    const ByteSpan list = start_page_list().first(size);
    lists_size_ += size;
    visit_pages(list, chunks_.size(), [&](const Page& page) {
      ColumnChunk& chunk = chunks_[page.column];
      if (page.kind == PageKind::kRowGroupEnd) {
        file_.append_row_group(chunks_);
        reset_row_group();
      } else if (page.kind == PageKind::kDictionary) {
        chunk.dictionary_pages.push_back(page);
      } else if (page.kind == PageKind::kBounds) {
        chunk.bounds = page.bytes;
      } else {
        chunk.data_pages.push_back(page);
      }
    });
  }

  void reset_row_group() {
    for (ColumnChunk& chunk : chunks_) {
      chunk.data_pages.clear();
      chunk.dictionary_pages.clear();
    }
    lists_size_ = 0;
  }

  ParquetFile file_;
  std::vector<ColumnChunk> chunks_;  // Of the current row group.
  BlockEncoder encoder_;
  ScratchArray<uint8_t> lists_;  // The page lists of the current row group.
  size_t lists_size_ = 0;
};

}  // namespace

std::unique_ptr<RowGroupWriter> create_row_group_writer(const std::vector<OutputColumn>& columns) {
  return std::make_unique<ParquetFile>(columns);
}

std::unique_ptr<RecordWriter> create_parquet_writer(const std::vector<OutputColumn>& columns, size_t word_count) {
  return std::make_unique<ParquetWriter>(columns, word_count);
}

}  // namespace tercet
