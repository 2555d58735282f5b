// Each block becomes one data page per column. The pages come from page_encoders.h, and the footer from libparquet.
// journal/parquet-export.md compares this with Arrow's column writer.
#include "formats/output/parquet_writer.h"

#include <arrow/io/memory.h>
#include <arrow/memory_pool.h>
#include <parquet/exception.h>
#include <parquet/file_writer.h>
#include <parquet/metadata.h>
#include <parquet/statistics.h>
#include <snappy.h>

#include <mutex>
#include <ranges>

#include "formats/output/output_file.h"
#include "formats/output/page_encoders.h"
#include "record/codec.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr size_t kRowGroupBytes = 4 * kMiB;
constexpr size_t kMaxRowGroupRowCount = size_t{1} << 20;
// Bounds the encoded size of a block, whose words take about 512 KiB.
constexpr size_t kMaxEncodedBlockBytes = kMiB;
// Longer values would bloat the footer.
constexpr size_t kMaxStatisticsValueBytes = 128;
// After a page that Snappy shrinks by less than a third, this many pages of the column skip it.
constexpr size_t kUncompressedPageCount = 15;
// fastparquet silently misreads wider deltas. A few of them each start a new page. With more, the page is PLAIN, as
// long as that has added at most 5% to the file (1/21 of its new size), or kMinPlainOverheadBytes. See
// journal/export-encoders.md.
constexpr size_t kMaxPortableDeltaWidth = 28;
constexpr size_t kDeltaPageOverheadBytes = 160;  // The headers, and the padding of the last miniblock.
constexpr uint64_t kPlainOverheadDivisor = 21;
constexpr uint64_t kMinPlainOverheadBytes = 256 * kKiB;

struct Page {
  ByteSpan bytes;
  size_t uncompressed_size = 0;
  size_t row_count = 0;
  parquet::Encoding::type encoding = parquet::Encoding::PLAIN;
};

struct ColumnState : OutputColumn {
  // Of the current row group:
  std::vector<Page> pages;
  std::vector<Word> minimum;
  std::vector<Word> maximum;
  ByteDictionary dictionary;
  size_t uncompressed_page_count = 0;  // How many further pages skip compression.
  bool has_zstd_pages = false;         // Of the current file.

  bool is_integer() const { return type.kind != TypeKind::kF64 && type.kind < TypeKind::kIp; }
  bool is_signed() const {
    return type.kind == TypeKind::kI32 || type.kind == TypeKind::kI64 || type.kind == TypeKind::kTimestamp;
  }
  size_t get_integer_bit_count() const { return type.get_word_bit_count(0) <= 32 ? 32 : 64; }
  Word get_sign_bit() const { return is_signed() ? Word{1} << (get_integer_bit_count() - 1) : 0; }
  bool has_statistics() const { return type.length <= kMaxStatisticsValueBytes; }
  bool has_dictionary() const { return is_sign || type.kind == TypeKind::kU8; }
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

// Writes a PageHeader in Thrift's compact protocol.
uint8_t* write_page_header(const Page& page, parquet::PageType::type type, uint8_t* output) {
  const auto write_next_field = [&](int64_t value) {
    *output++ = 0x15;  // The next field ID; type i32.
    output = write_zigzag_varint(value, output);
  };
  write_next_field(type);
  write_next_field(page.uncompressed_size);
  write_next_field(page.bytes.size());
  // A struct: field 5, data_page_header, or field 7, dictionary_page_header.
  *output++ = type == parquet::PageType::DATA_PAGE ? 0x2C : 0x4C;
  write_next_field(page.row_count);
  write_next_field(page.encoding);
  if (type == parquet::PageType::DATA_PAGE) {
    write_next_field(parquet::Encoding::RLE);  // A required column stores no definition or repetition levels.
    write_next_field(parquet::Encoding::RLE);
  }
  return std::fill_n(output, 2, 0);  // The ends of both structs.
}

// Writes a Snappy stream that holds `bytes`, which are not empty, as one literal.
uint8_t* write_snappy_literal(std::string_view bytes, uint8_t* output) {
  output = write_varint(bytes.size(), output);
  *output++ = 63 << 2;  // The literal's length less 1 follows in four bytes.
  const std::array<uint32_t, 1> length = {static_cast<uint32_t>(bytes.size() - 1)};
  return std::ranges::copy(view_bytes(bytes), std::ranges::copy(view_bytes(length), output).out).out;
}

// Returns runs of `words` whose deltas fit kMaxPortableDeltaWidth, or none if there are more than `max_run_count`.
std::vector<std::span<const Word>> split_at_wide_deltas(std::span<const Word> words, size_t max_run_count) {
  constexpr Word kDeltaLimit = Word{1} << (kMaxPortableDeltaWidth - 1);
  const auto is_narrow = [](Word previous, Word next) { return next - previous + kDeltaLimit < 2 * kDeltaLimit; };
  std::vector<std::span<const Word>> runs;
  for (const auto run : std::views::chunk_by(words, is_narrow)) {
    if (runs.size() == max_run_count) return {};
    runs.emplace_back(run);
  }
  return runs;
}

class ParquetWriter final : public RecordWriter {
 public:
  explicit ParquetWriter(const std::vector<OutputColumn>& columns) {
    parquet::schema::NodeVector nodes;
    nodes.reserve(columns.size());
    for (const OutputColumn& column : columns) nodes.push_back(make_schema_node(columns_.emplace_back(column)));
    descriptor_.Init(parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
  }

  void open_file(const Path& path) override {
    reset_row_group();
    chunks_.clear();
    plain_overhead_bytes_ = 0;
    file_.open_file(path);
    file_.append_bytes(view_bytes(std::string_view("PAR1")));
  }

  void append_block(BlockView& block) override {
    const size_t row_count = block.get_row_count();
    if (row_count == 0) return;
    for (ColumnState& column : columns_) {
      words_.clear();
      for (size_t word = 0; word < column.type.get_word_count(); ++word) {
        words_.push_back(block.get_words(column.first_word + word));
      }
      if (column.has_statistics() && !column.has_dictionary()) update_statistics(column, block);
      if (column.is_integer() && !column.has_dictionary()) {
        add_integer_pages(column, block);
      } else {
        add_page(column, encode_page(column, block));
      }
    }
    row_count_ += row_count;
    if (pages_size_ >= kRowGroupBytes || row_count_ >= kMaxRowGroupRowCount) write_row_group();
  }

  uint64_t finish_file() override {
    if (row_count_ > 0) write_row_group();
    file_.append_bytes(view_bytes(*encode_footer()));
    return file_.finish_file();
  }

 private:
  void update_statistics(ColumnState& column, BlockView& block) {
    const size_t row_count = block.get_row_count();
    for (const bool is_greatest : {false, true}) {
      std::vector<Word>& extreme = is_greatest ? column.maximum : column.minimum;
      const auto is_new_extreme = [&] {
        return column.pages.empty() || (is_greatest ? value_ > extreme : value_ < extreme);
      };
      // The block's bounds show for most pages that no row passes the row group's extreme.
      value_.clear();
      size_t varying_word_count = 0;  // From the first word that is not constant.
      for (size_t word = 0; word < words_.size(); ++word) {
        const WordBounds bounds = block.get_bounds(column.first_word + word);
        value_.push_back(is_greatest ? bounds.maximum : bounds.minimum);
        if (varying_word_count > 0 || bounds.minimum != bounds.maximum) ++varying_word_count;
      }
      if (!is_new_extreme()) continue;
      if (varying_word_count <= 1) {
        const WordBounds bounds = compute_bounds({words_.back(), row_count});
        value_.back() = is_greatest ? bounds.maximum : bounds.minimum;
      } else {
        const size_t row = find_extreme_row(words_, row_count, is_greatest);
        for (size_t word = 0; word < words_.size(); ++word) value_[word] = words_[word][row];
      }
      if (is_new_extreme()) extreme = value_;
    }
  }

  // Suffixes take fewer bytes than Snappy elements where neighbouring rows are similar. A file's first page decides.
  Page encode_addresses(ColumnState& column, size_t row_count, uint8_t* start) {
    if (chunks_.empty() && column.pages.empty()) {
      const uint8_t* const snappy_end = encode_address_page(words_, row_count, scratch_.data(), start);
      column.has_zstd_pages = encode_address_suffixes(words_, row_count, scratch_.data(), start) <= snappy_end;
    }
    const auto encode_rows = column.has_zstd_pages ? encode_address_suffixes : encode_address_page;
    return {{start, encode_rows(words_, row_count, scratch_.data(), start)}, 16 * row_count, row_count};
  }

  uint8_t* get_page_buffer() { return pages_.data() + pages_size_; }

  void add_page(ColumnState& column, const Page& page) {
    column.pages.push_back(page);
    pages_size_ += page.bytes.size();
  }

  void add_integer_pages(ColumnState& column, BlockView& block) {
    const std::span words(words_[0], block.get_row_count());
    const size_t bit_count = column.get_integer_bit_count();
    size_t max_width = 0;
    const auto encode_deltas = [&](std::span<const Word> values) {
      const ByteSpan bytes(get_page_buffer(),
                           encode_delta_page(values, block.get_bounds(column.first_word), column.get_sign_bit(),
                                             bit_count, max_width, get_page_buffer()));
      return Page{bytes, bytes.size(), values.size(), parquet::Encoding::DELTA_BINARY_PACKED};
    };
    const Page page = encode_deltas(words);
    if (max_width <= kMaxPortableDeltaWidth) return add_page(column, page);

    const size_t added_size = std::max(words.size() * bit_count / 8, page.bytes.size()) - page.bytes.size();
    const auto runs = split_at_wide_deltas(words, added_size / kDeltaPageOverheadBytes);
    for (const std::span<const Word> run : runs) add_page(column, encode_deltas(run));
    if (!runs.empty()) return;

    const uint64_t file_size = file_.get_size() + pages_size_;
    if (plain_overhead_bytes_ + added_size > std::max(kMinPlainOverheadBytes, file_size / kPlainOverheadDivisor)) {
      return add_page(column, page);
    }
    plain_overhead_bytes_ += added_size;
    const ByteSpan plain(get_page_buffer(),
                         encode_plain_integers(words, column.get_sign_bit(), bit_count, get_page_buffer()));
    add_page(column, {plain, plain.size(), words.size()});
  }

  Page encode_page(ColumnState& column, BlockView& block) {
    const size_t row_count = block.get_row_count();
    uint8_t* const start = get_page_buffer();
    if (column.has_dictionary()) {
      const ByteSpan bytes(start, encode_dictionary_page({words_[0], row_count}, column.dictionary, start));
      return {bytes, bytes.size(), row_count, parquet::Encoding::RLE_DICTIONARY};
    }
    if (column.type.kind == TypeKind::kIp) return encode_addresses(column, row_count, start);
    const std::string_view plain =
        view_text({scratch_.data(), encode_plain_page(column.type, words_, row_count, scratch_.data())});
    if (column.uncompressed_page_count > 0) {
      --column.uncompressed_page_count;
      return {{start, write_snappy_literal(plain, start)}, plain.size(), row_count};
    }
    size_t compressed_size = 0;
    snappy::RawCompress(plain.data(), plain.size(), reinterpret_cast<char*>(start), &compressed_size);
    if (compressed_size * 3 > plain.size() * 2) column.uncompressed_page_count = kUncompressedPageCount;
    return {{start, compressed_size}, plain.size(), row_count};
  }

  void write_page(const Page& page, parquet::PageType::type type, ChunkSummary& chunk) {
    std::array<uint8_t, 64> buffer;
    const ByteSpan header(buffer.data(), write_page_header(page, type, buffer.data()));
    file_.append_bytes(header);
    file_.append_bytes(page.bytes);
    chunk.size += header.size() + page.bytes.size();
    chunk.uncompressed_size += header.size() + page.uncompressed_size;
  }

  // Also derives the column's statistics from its dictionary.
  void write_dictionary(ColumnState& column, ChunkSummary& chunk) {
    std::vector<Word>& entries = column.dictionary.entries;
    std::vector<uint32_t> values;
    values.reserve(entries.size());
    for (Word& entry : entries) {
      if (column.is_sign) entry = encode_i32(entry == 0 ? -1 : 1);
      values.push_back(entry ^ column.get_sign_bit());
    }
    column.minimum = {std::ranges::min(entries)};
    column.maximum = {std::ranges::max(entries)};
    const ByteSpan bytes = view_bytes(values);
    write_page({bytes, bytes.size(), values.size()}, parquet::PageType::DICTIONARY_PAGE, chunk);
  }

  void write_row_group() {
    for (ColumnState& column : columns_) {
      ChunkSummary& chunk = chunks_.emplace_back(file_.get_size());
      if (column.has_dictionary()) write_dictionary(column, chunk);
      chunk.data_offset = file_.get_size();
      for (const Page& page : column.pages) write_page(page, parquet::PageType::DATA_PAGE, chunk);
      chunk.plain_page_count = std::ranges::count(column.pages, parquet::Encoding::PLAIN, &Page::encoding);
      chunk.encoded_page_count = column.pages.size() - chunk.plain_page_count;
      chunk.row_count = row_count_;
      chunk.bounds = column.minimum;
      chunk.bounds.append_range(column.maximum);
    }
    reset_row_group();
  }

  std::shared_ptr<arrow::Buffer> encode_footer() const {
    // A large file's metadata takes tens of MiB, so only one writer at a time builds it.
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    parquet::WriterProperties::Builder properties;
    properties.created_by("tercet version " TERCET_VERSION " (build 0)");
    for (const ColumnState& column : columns_) {
      if (column.is_integer()) continue;
      properties.compression(column.name,
                             column.has_zstd_pages ? parquet::Compression::ZSTD : parquet::Compression::SNAPPY);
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

  void reset_row_group() {
    for (ColumnState& column : columns_) {
      column.pages.clear();
      column.dictionary = {};
      column.uncompressed_page_count = 0;
    }
    pages_size_ = 0;
    row_count_ = 0;
  }

  std::vector<ColumnState> columns_;
  parquet::SchemaDescriptor descriptor_;
  std::vector<ChunkSummary> chunks_;  // By row group, then by column.
  OutputFile file_;
  ScratchArray<uint8_t> pages_{get_unlimited_budget(), kRowGroupBytes + kMaxEncodedBlockBytes};
  Array<uint8_t> scratch_{get_unlimited_budget(), kMaxEncodedBlockBytes};
  size_t pages_size_ = 0;
  size_t row_count_ = 0;
  uint64_t plain_overhead_bytes_ = 0;  // What PLAIN pages in place of delta pages have added to the file.
  std::vector<const Word*> words_;     // Of the column being encoded.
  std::vector<Word> value_;
};

}  // namespace

std::unique_ptr<RecordWriter> create_parquet_writer(const std::vector<OutputColumn>& columns) {
  return std::make_unique<ParquetWriter>(columns);
}

}  // namespace tercet
