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
#include "record/value.h"

namespace tercet {
namespace {

struct ColumnState : OutputColumn {
  PageCodec codec = PageCodec::kNone;
};

// What the footer needs of a column chunk. libparquet's own description is about ten times as large.
struct ChunkSummary {
  int64_t offset = 0;
  int64_t data_offset = 0;  // After the dictionary page, if any.
  int64_t size = 0;
  int64_t uncompressed_size = 0;
  int32_t row_count = 0;
  int32_t plain_page_count = 0;
  int32_t encoded_page_count = 0;  // Data pages of dictionary indexes or deltas.
  std::vector<Word> bounds;        // The minimum's words, then the maximum's; empty without statistics.
};

std::map<parquet::Encoding::type, int32_t> count_data_pages(const ColumnState& column, const ChunkSummary& chunk) {
  using enum parquet::Encoding::type;
  std::map<parquet::Encoding::type, int32_t> counts;
  if (chunk.plain_page_count > 0) counts[PLAIN] = chunk.plain_page_count;
  if (chunk.encoded_page_count > 0) {
    counts[column.has_dictionary() ? RLE_DICTIONARY : DELTA_BINARY_PACKED] = chunk.encoded_page_count;
  }
  return counts;
}

parquet::schema::NodePtr make_schema_node(const ColumnState& column) {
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
std::string encode_statistics_value(const ColumnState& column, std::span<const Word> words) {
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

parquet::EncodedStatistics encode_statistics(const ColumnState& column, std::span<const Word> bounds) {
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

// Writes a PageHeader in Thrift's compact protocol.
uint8_t* write_page_header(const Page& page, uint8_t* output) {
  const auto type =
      page.kind == PageKind::kDictionary ? parquet::PageType::DICTIONARY_PAGE : parquet::PageType::DATA_PAGE;
  const auto write_next_field = [&](int64_t value) {
    *output++ = 0x15;  // The next field ID; type i32.
    output = write_zigzag_varint(value, output);
  };
  write_next_field(type);
  write_next_field(page.uncompressed_size);
  write_next_field(page.bytes.size());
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
    for (const auto& [column, pages] : std::views::zip(columns_, chunks)) {
      ChunkSummary& chunk = chunks_.emplace_back(file_.get_size());
      if (column.has_dictionary()) write_page(pages.dictionary, chunk);
      chunk.data_offset = file_.get_size();
      for (const Page& page : pages.data_pages) {
        write_page(page, chunk);
        column.codec = page.codec;
        chunk.row_count += page.value_count;
        ++(page.kind == PageKind::kPlain ? chunk.plain_page_count : chunk.encoded_page_count);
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
  void write_page(const Page& page, ChunkSummary& chunk) {
    std::array<uint8_t, 64> buffer;
    const ByteSpan header(buffer.data(), write_page_header(page, buffer.data()));
    file_.append_bytes(header);
    file_.append_bytes(page.bytes);
    chunk.size += header.size() + page.bytes.size();
    chunk.uncompressed_size += header.size() + page.uncompressed_size;
  }

  std::shared_ptr<arrow::Buffer> encode_footer() const {
    // A large file's metadata takes tens of MiB, so only one writer at a time builds it.
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    parquet::WriterProperties::Builder properties;
    properties.created_by("tercet version " TERCET_VERSION " (build 0)");
    for (const ColumnState& column : columns_) {
      if (column.codec == PageCodec::kSnappy) properties.compression(column.name, parquet::Compression::SNAPPY);
      if (column.codec == PageCodec::kZstd) properties.compression(column.name, parquet::Compression::ZSTD);
    }
    const auto metadata = parquet::FileMetaDataBuilder::Make(&descriptor_, properties.build());
    for (auto chunk = chunks_.begin(); chunk != chunks_.end();) {
      parquet::RowGroupMetaDataBuilder* const row_group = metadata->AppendRowGroup();
      row_group->set_num_rows(chunk->row_count);
      int64_t total_size = 0;
      for (const ColumnState& column : columns_) {
        std::map<parquet::Encoding::type, int32_t> dictionary_page_counts;
        if (column.has_dictionary()) dictionary_page_counts[parquet::Encoding::PLAIN] = 1;
        parquet::ColumnChunkMetaDataBuilder* const builder = row_group->NextColumnChunk();
        builder->SetStatistics(encode_statistics(column, chunk->bounds));
        builder->Finish(chunk->row_count, column.has_dictionary() ? chunk->offset : 0, -1, chunk->data_offset,
                        chunk->size, chunk->uncompressed_size, column.has_dictionary(), false, dictionary_page_counts,
                        count_data_pages(column, *chunk));
        total_size += chunk++->uncompressed_size;
      }
      row_group->Finish(total_size);
    }
    PARQUET_ASSIGN_OR_THROW(const auto stream,
                            arrow::io::BufferOutputStream::Create(4 * kKiB, arrow::system_memory_pool()));
    parquet::WriteFileMetaData(*metadata->Finish(), stream.get());
    PARQUET_ASSIGN_OR_THROW(auto footer, stream->Finish());
    return footer;
  }

  std::vector<ColumnState> columns_;
  parquet::SchemaDescriptor descriptor_;
  std::vector<ChunkSummary> chunks_;  // By row group, then by column.
  OutputFile file_;
};

class ParquetWriter final : public RecordWriter, PageConsumer {
 public:
  ParquetWriter(const std::vector<OutputColumn>& columns, size_t word_count)
      : file_(columns),
        chunks_(columns.size()),
        encoder_(get_unlimited_budget(), word_count, columns),
        lists_(get_unlimited_budget(), kRowGroupBytes + BlockEncoder::get_max_list_size(word_count)) {}

  void open_file(const FileDestination& destination) override {
    encoder_.start_file();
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
        chunk.dictionary = page;
      } else if (page.kind == PageKind::kBounds) {
        chunk.bounds = page.bytes;
      } else {
        chunk.data_pages.push_back(page);
      }
    });
  }

  void reset_row_group() {
    for (ColumnChunk& chunk : chunks_) chunk.data_pages.clear();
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
