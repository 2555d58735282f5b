#include "formats/output/record_writer.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <parquet/api/reader.h>

#include <ranges>

#include "base/error.h"
#include "base/hash.h"
#include "formats/output/parquet_merger.h"
#include "formats/output/parquet_writer.h"
#include "pages/page_stream.h"
#include "record/codec.h"
#include "record/value.h"
#include "record/word_patterns.h"

namespace tercet {
namespace {

using Value = std::vector<Word>;
using Values = std::vector<Value>;

constexpr SegmentId kStreamId = 7;

Schema make_schema(const std::vector<std::string>& types) {
  Schema schema;
  for (const std::string& type : types) {
    schema.columns.push_back({format_text("c{}", schema.columns.size()), parse_column_type(type)});
  }
  return schema;
}

Values generate_values(ColumnType type, size_t count, std::mt19937_64& random) {
  Values values(count);
  const size_t pattern = random();
  for (size_t word = 0; word < type.get_word_count(); ++word) {
    std::mt19937_64 word_random(pattern % 2 == 0 ? pattern : random());
    const std::vector<Word> words = generate_words(word_random() % kPatternCount, count, word_random);
    for (size_t row = 0; row < count; ++row) {
      values[row].push_back(words[row] & (~Word{0} >> (64 - type.get_word_bit_count(word))));
    }
  }
  for (Value& value : values) {
    if (type.kind == TypeKind::kF64) value[0] = encode_f64(decode_f64(value[0]));
    if (type.kind == TypeKind::kIp && pattern % 3 == 0 && value[1] % 4 != 0)
      value = {0, 0xFFFF00000000 | value[1] % 999};
    if (type.kind != TypeKind::kString) continue;
    std::string text(value[0] % (type.length + 1), ' ');
    for (size_t index = 0; index < text.size(); ++index) text[index] = view_bytes(value)[index] % 128;
    EXPECT_TRUE(encode_bytes(type, text, value.data()));
  }
  return values;
}

// Converts the bytes of a value that libparquet decoded.
Value convert_plain_value(ColumnType type, std::string_view bytes) {
  Value value(type.get_word_count());
  if (type.kind >= TypeKind::kIp) {
    EXPECT_TRUE(
        encode_bytes(type.kind == TypeKind::kIp ? ColumnType{TypeKind::kBytes, 16} : type, bytes, value.data()));
    return value;
  }
  std::memcpy(value.data(), bytes.data(), bytes.size());
  if (type.kind == TypeKind::kF64) return {encode_f64(std::bit_cast<double>(value[0]))};
  if (type.kind == TypeKind::kI32) return {encode_i32(static_cast<int32_t>(value[0]))};
  if (type.kind == TypeKind::kI64 || type.kind == TypeKind::kTimestamp) return {encode_i64(value[0])};
  return value;
}

template <class Physical>
Values read_typed_values(ColumnType type, parquet::ColumnReader& reader) {
  Values values;
  while (reader.HasNext()) {
    typename Physical::c_type value;
    int64_t count = 0;
    static_cast<parquet::TypedColumnReader<Physical>&>(reader).ReadBatch(1, nullptr, nullptr, &value, &count);
    ByteSpan bytes = view_bytes(std::span(&value, 1));
    if constexpr (std::same_as<Physical, parquet::ByteArrayType>) bytes = {value.ptr, value.len};
    if constexpr (std::same_as<Physical, parquet::FLBAType>) bytes = ByteSpan(value.ptr, reader.descr()->type_length());
    values.push_back(convert_plain_value(type, view_text(bytes)));
  }
  return values;
}

Values read_values(ColumnType type, parquet::ColumnReader& reader) {
  if (reader.type() == parquet::Type::INT32) return read_typed_values<parquet::Int32Type>(type, reader);
  if (reader.type() == parquet::Type::INT64) return read_typed_values<parquet::Int64Type>(type, reader);
  if (reader.type() == parquet::Type::DOUBLE) return read_typed_values<parquet::DoubleType>(type, reader);
  if (reader.type() == parquet::Type::BYTE_ARRAY) return read_typed_values<parquet::ByteArrayType>(type, reader);
  return read_typed_values<parquet::FLBAType>(type, reader);
}

class RecordWriterTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  // `columns` ends with the signs.
  static void append_columns(auto& writer, const Schema& schema, const std::vector<Values>& columns) {
    std::mt19937_64 random(columns[0].size());
    Block block(get_unlimited_budget(), schema.get_word_count());
    for (size_t first_row = 0; first_row < columns[0].size(); first_row += block.get_row_count()) {
      const size_t row_count = random() % 2 == 0 || first_row == 0 ? block.get_capacity() : random() % 129;
      block.set_row_count(std::min(row_count, columns[0].size() - first_row));
      for (size_t row = 0; row < block.get_row_count(); ++row) {
        size_t word = 0;
        for (const Values& column : columns) {
          for (const Word value : column[first_row + row]) block.get_mutable_words(word++)[row] = value;
        }
      }
      writer.append_block(block);
    }
  }

  static Bytes encode_page_stream(const Schema& schema, const std::vector<Values>& columns, bool has_sign) {
    Bytes stream;
    MemoryBudget budget(PageStreamWriter::get_memory_bytes(schema.get_word_count()) + kWriterDictionaryBytes);
    PageStreamWriter writer(budget, kStreamId, schema, has_sign, kWriterDictionaryBytes,
                            [&](ByteSpan bytes) { stream.append_range(bytes); });
    append_columns(writer, schema, columns);
    EXPECT_EQ(writer.finish_segment().record_count, columns[0].size());
    return stream;
  }

  std::string write_page_stream(RecordWriter& writer, ByteSpan stream, SegmentId id = kStreamId) {
    const auto read_bytes = [&](MutableByteSpan output) {
      if (output.size() > stream.size()) throw Error(ErrorCode::kCorrupt, "end of stream");
      std::ranges::copy(stream.first(output.size()), output.begin());
      stream = stream.subspan(output.size());
    };
    writer.open_file(path);
    read_page_stream(id, read_bytes, writer.get_page_consumer());
    writer.finish_file();
    return read_file(path);
  }

  std::string write_columns(RecordWriter& writer, const Schema& schema, const std::vector<Values>& columns) {
    writer.open_file(path);
    append_columns(writer, schema, columns);
    const uint64_t size = writer.finish_file();
    EXPECT_EQ(size, std::filesystem::file_size(path));
    return read_file(path);
  }

  // Checks every value and every chunk's statistics with libparquet's reader.
  void verify_parquet_column(size_t column_index, ColumnType type, const Values& expected) const {
    const auto file = parquet::ParquetFileReader::OpenFile(path);
    Values actual;
    for (int group = 0; group < file->metadata()->num_row_groups(); ++group) {
      const Values values = read_values(type, *file->RowGroup(group)->Column(column_index));
      const auto statistics = file->metadata()->RowGroup(group)->ColumnChunk(column_index)->statistics();
      const bool has_nan = type.kind == TypeKind::kF64 && std::isnan(decode_f64(std::ranges::max(values)[0]));
      ASSERT_EQ(statistics->HasMinMax(), !has_nan && type.length <= 128);
      if (statistics->HasMinMax()) {
        ASSERT_EQ(convert_plain_value(type, statistics->EncodeMin()), std::ranges::min(values));
        ASSERT_EQ(convert_plain_value(type, statistics->EncodeMax()), std::ranges::max(values));
      }
      actual.append_range(values);
    }
    ASSERT_TRUE(actual == expected) << format_column_type(type);
  }

  Path path = Path(testing::TempDir()) / generate_random_id();
};

TEST_F(RecordWriterTest, ParquetHoldsEveryTypeWithTheSameBytesOnEveryTarget) {
  const std::vector<Schema> schemas = {
      make_schema({"u8", "u16", "u32", "u64", "i32", "i64", "f64", "timestamp", "ipv4", "ip", "ip"}),
      make_schema({"bytes(1)", "bytes(8)", "bytes(13)", "string(1)", "string(16)", "string(21)", "ip"}),
      make_schema({"bytes(1024)", "string(1024)", "bytes(1001)", "bytes(1000)"})};
  std::mt19937_64 random(1);
  for (size_t trial = 0; trial < 60; ++trial) {
    const Schema& schema = schemas[trial % schemas.size()];
    const auto writer = create_record_writer(OutputFormat::kParquet, schema, true);
    const size_t row_count = trial < 9 ? trial / 3 : (trial == 9 ? 150'000 : random() % (trial % 3 == 2 ? 2500 : 9000));
    std::vector<Values> columns;
    columns.reserve(schema.columns.size() + 1);
    for (const Column& column : schema.columns) columns.push_back(generate_values(column.type, row_count, random));
    Values signs(row_count);
    for (Value& sign : signs) sign = {random() % 2};
    columns.push_back(signs);

    const std::string expected = write_columns(*writer, schema, columns);
    for (size_t index = 0; index < schema.columns.size(); ++index) {
      verify_parquet_column(index, schema.columns[index].type, columns[index]);
    }
    for (Value& sign : signs) sign = {encode_i32(sign[0] == 0 ? -1 : 1)};
    verify_parquet_column(schema.columns.size(), {TypeKind::kI32}, signs);
    const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
    hwy::SetSupportedTargetsForTest(targets[random() % targets.size()]);
    EXPECT_TRUE(write_columns(*writer, schema, columns) == expected) << "trial " << trial;
    hwy::SetSupportedTargetsForTest(0);
  }
}

// Every retraction cancels an equal insertion or is dropped.
class NettedRows final : public AddedRows {
 public:
  explicit NettedRows(std::span<const Value> rows) : rows_(rows) {}
  std::span<const Word> get_row() override { return rows_.empty() ? std::span<const Word>() : rows_.front(); }
  bool can_cancel_row() override { return rows_.front().back() == 0; }
  bool can_insert_row() override { return !can_cancel_row(); }
  void advance_row(bool /*has_cancelled*/) override { rows_ = rows_.subspan(1); }

 private:
  std::span<const Value> rows_;
};

Values generate_insertions(const Schema& schema, size_t count, std::mt19937_64& random) {
  Values rows(count);
  for (const Column& column : schema.columns) {
    for (size_t row = 0; const Value& value : generate_values(column.type, count, random))
      rows[row++].append_range(value);
  }
  for (Value& row : rows) row.push_back(1);
  std::ranges::sort(rows);
  return rows;
}

std::vector<Values> split_columns(const Schema& schema, const Values& rows) {
  std::vector<Values> columns;
  for (const OutputColumn& column : list_output_columns(schema, /*has_sign=*/true)) {
    Values& values = columns.emplace_back();
    for (const Value& row : rows)
      values.emplace_back(std::from_range, std::span(row).subspan(column.first_word, column.type.get_word_count()));
  }
  return columns;
}

TEST_F(RecordWriterTest, MergedParquetFileHasExactRowsAndStatistics) {
  const std::vector<Schema> schemas = {
      make_schema({"ip", "u8", "u16", "u32", "u64", "i32", "i64", "f64", "timestamp", "ipv4"}),
      make_schema({"string(3)", "bytes(13)", "ip", "u8"}), make_schema({"u8"}),
      make_schema({"u64", "bytes(1024)", "string(1024)", "u8"})};  // Its row groups grow and split.
  const Path source = path.string() + ".source";
  std::mt19937_64 random(3);
  for (size_t trial = 0; trial < 16; ++trial) {
    const Schema& schema = schemas[trial % schemas.size()];
    Values rows = generate_insertions(schema, 1 + random() % 12'000, random);
    write_columns(*create_record_writer(OutputFormat::kParquet, schema, true), schema, split_columns(schema, rows));
    const std::vector<uint32_t> order_words(std::from_range,
                                            std::views::iota(0U, static_cast<uint32_t>(schema.get_word_count())));
    for (const size_t count : {1, 30, 5000}) {
      Values added = generate_insertions(schema, count, random);
      const auto removed =
          rows | std::views::drop(random() % 2 * (random() % rows.size())) | std::views::take(random() % (count + 1));
      Values retractions(std::from_range, removed);
      rows.erase(removed.begin(), removed.end());
      rows.append_range(added);
      std::ranges::sort(rows);
      for (Value& row : retractions) added.emplace_back(row).back() = 0;
      std::ranges::sort(added);

      std::filesystem::rename(path, source);
      NettedRows cursor(added);
      merge_parquet_file(source, path, schema, order_words, cursor);
      std::filesystem::remove(source);
      const std::vector<Values> columns = split_columns(schema, rows);
      for (size_t index = 0; index < schema.columns.size(); ++index)
        ASSERT_NO_FATAL_FAILURE(verify_parquet_column(index, schema.columns[index].type, columns[index]))
            << "trial " << trial;
    }
  }
}

TEST_F(RecordWriterTest, ParquetPacksDifferencesOfEveryWidthOnEveryTarget) {
  const Schema schema = make_schema({"u32", "u64"});
  const auto writer = create_record_writer(OutputFormat::kParquet, schema, false);
  std::mt19937_64 random(2);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (size_t width = 0; width <= 33; ++width) {
      std::vector<Values> columns(3);
      for (size_t row = 0; row < 1000; ++row) {
        const Word value = random() & ((Word{1} << width) - 1);
        columns[0].push_back({value & UINT32_MAX});
        columns[1].push_back({kTopBit - 5 + value});
        columns[2].push_back({1});
      }
      write_columns(*writer, schema, columns);
      for (size_t index = 0; index < 2; ++index)
        verify_parquet_column(index, schema.columns[index].type, columns[index]);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_F(RecordWriterTest, APageStreamGivesTheSameFileAsItsBlocks) {
  const Schema schema = make_schema({"u8", "u16", "u32", "u64", "i32", "i64", "timestamp", "ipv4", "ip", "ip"});
  ASSERT_TRUE(is_page_stream_supported(schema));
  std::mt19937_64 random(5);
  for (size_t trial = 0; trial < 20; ++trial) {
    const size_t row_count = trial < 3 ? trial : (trial == 3 ? 200'000 : random() % 9000);
    const bool has_sign = trial % 4 != 0;
    std::vector<Values> columns;
    columns.reserve(schema.columns.size() + 1);
    for (const Column& column : schema.columns) columns.push_back(generate_values(column.type, row_count, random));
    for (Value& sign : columns.emplace_back(row_count)) sign = {random() % 2};
    const Bytes stream = encode_page_stream(schema, columns, has_sign);
    for (const OutputFormat format : {OutputFormat::kParquet, OutputFormat::kCsv}) {
      const auto writer = create_record_writer(format, schema, has_sign);
      const std::string expected = write_columns(*writer, schema, columns);
      EXPECT_TRUE(write_page_stream(*writer, stream) == expected) << "trial " << trial;
    }
  }
}

TEST_F(RecordWriterTest, APageStreamDetectsAChangeOfAnyByteAndAnotherStream) {
  const Schema schema = make_schema({"u16"});
  const auto writer = create_record_writer(OutputFormat::kParquet, schema, true);
  Bytes stream = encode_page_stream(schema, {{{3}, {900}}, {{1}, {0}}}, true);
  EXPECT_THROW(write_page_stream(*writer, stream, kStreamId + 1), Error);
  for (uint8_t& byte : stream) {
    byte ^= 0x10;
    ASSERT_THROW(write_page_stream(*writer, stream), Error);
    byte ^= 0x10;
  }
}

// fastparquet misreads deltas of more than 28 bits.
TEST_F(RecordWriterTest, ParquetAvoidsWideDeltas) {
  std::mt19937_64 random(4);
  const auto count_delta_pages = [&](const std::string& type, size_t value_width, size_t page_count) {
    const Schema schema = make_schema({type});
    std::vector<Values> columns(2, Values(page_count * kMaxBlockRowCount, {1}));
    for (Value& value : columns[0]) value = {random() >> (64 - value_width)};
    write_columns(*create_record_writer(OutputFormat::kParquet, schema, false), schema, columns);
    verify_parquet_column(0, schema.columns[0].type, columns[0]);
    const auto metadata = parquet::ParquetFileReader::OpenFile(path)->metadata();
    const auto chunk = metadata->RowGroup(0)->ColumnChunk(0);
    const auto& counts = chunk->encoding_stats().back();
    return counts.encoding == parquet::Encoding::DELTA_BINARY_PACKED ? counts.count : 0;
  };
  EXPECT_GE(count_delta_pages("u32", 27, 3), 3);
  EXPECT_EQ(count_delta_pages("u32", 28, 1), 0);
  EXPECT_EQ(count_delta_pages("u64", 33, 1), 0);
  EXPECT_EQ(count_delta_pages("u64", 64, 1), 0);
  EXPECT_EQ(count_delta_pages("u64", 33, 60), 0);
}

// Polars and others cannot read DELTA_BYTE_ARRAY for this type, so every page must be PLAIN.
TEST_F(RecordWriterTest, ParquetChoosesTheAddressCodecByFirstPage) {
  const Schema schema = make_schema({"ip"});
  const auto writer = create_record_writer(OutputFormat::kParquet, schema, false);
  std::mt19937_64 random(3);
  for (size_t trial = 0; trial < 40; ++trial) {
    const bool is_ascending = trial % 4 != 3;
    std::vector<Values> columns(2);
    // The first page either shares prefixes, or mixes IPv4 and IPv6. It has no repeats for a dictionary.
    for (Word row = 0; row < kMaxBlockRowCount; ++row) {
      const Value unordered =
          row % 4 == 0 ? Value{0, 0xFFFF00000000 | mix_bits(row) >> 32} : Value{mix_bits(row), mix_bits(~row)};
      columns[0].push_back(is_ascending ? Value{7, row * row} : unordered);
    }
    // Then come runs of every magnitude, in which rows change from a given byte on.
    while (columns[0].size() < 40'000) {
      const size_t kept_bit_count = random() % 3 == 0 ? 128 * (random() % 2) : 8 * (random() % 17);
      for (size_t count = 1 + random() % (size_t{1} << random() % 14); count > 0; --count) {
        Value value = columns[0].back();
        if (kept_bit_count < 64) value[0] ^= random() >> kept_bit_count;
        if (kept_bit_count < 128) value[1] ^= random() >> (std::max<size_t>(kept_bit_count, 64) - 64);
        columns[0].push_back(value);
      }
    }
    columns[1].assign(columns[0].size(), {1});
    write_columns(*writer, schema, columns);
    verify_parquet_column(0, schema.columns[0].type, columns[0]);
    const auto metadata = parquet::ParquetFileReader::OpenFile(path)->metadata();
    const auto chunk = metadata->RowGroup(0)->ColumnChunk(0);
    EXPECT_EQ(chunk->compression(), is_ascending ? parquet::Compression::ZSTD : parquet::Compression::SNAPPY);
    EXPECT_EQ(chunk->encoding_stats().at(0).encoding, parquet::Encoding::PLAIN);
  }
}

// Rows in the order of their first column. The others have skewed values of a growing set, and later unique ones.
Values generate_skewed_rows(size_t row_count, size_t first_unique_row, std::mt19937_64& random) {
  Values rows;
  for (size_t row = 0; row < row_count; ++row) {
    const Word key = row < first_unique_row ? random() % (Word{1} << random() % (7 + row / 9000)) : random();
    const bool is_ipv4 = key % 3 != 0;
    rows.push_back({2 * row, is_ipv4 ? 0 : mix_bits(key), is_ipv4 ? 0xFFFF00000000 | (key & UINT32_MAX) : key % 2,
                    key % 2 == 0 ? key : mix_bits(key), encode_i32(-static_cast<int32_t>(key % INT32_MAX)), 1});
  }
  return rows;
}

TEST_F(RecordWriterTest, DictionariesHoldEveryRowWhenTheyFillAndAfterAMerge) {
  const Schema schema = make_schema({"u64", "ip", "u64", "i32"});
  std::mt19937_64 random(6);
  const auto verify_rows = [&](const Values& rows) {
    const std::vector<Values> columns = split_columns(schema, rows);
    const auto metadata = parquet::ParquetFileReader::OpenFile(path)->metadata();
    for (int index = 0; index < std::ssize(schema.columns); ++index) {
      verify_parquet_column(index, schema.columns[index].type, columns[index]);
      EXPECT_EQ(metadata->RowGroup(0)->ColumnChunk(index)->has_dictionary_page(), index > 0);
    }
  };
  // The dictionaries fill before and after a row group may end.
  for (const size_t first_unique_row : {10'000, 70'000}) {
    Values rows = generate_skewed_rows(90'000, first_unique_row, random);
    const std::vector<Values> columns = split_columns(schema, rows);
    const Bytes stream = encode_page_stream(schema, columns, true);
    for (const OutputFormat format : {OutputFormat::kCsv, OutputFormat::kParquet}) {
      const auto writer = create_record_writer(format, schema, true);
      EXPECT_THROW(write_page_stream(*writer, ByteSpan(stream).first(stream.size() / 4)), Error);
      const std::string actual = write_page_stream(*writer, stream);
      EXPECT_TRUE(write_columns(*writer, schema, columns) == actual);
    }
    verify_rows(rows);

    Values added = generate_skewed_rows(20'000, 5000, random);
    for (Value& row : added) row[0] = 3 * row[0] + 1;
    const Path source = path.string() + ".source";
    std::filesystem::rename(path, source);
    NettedRows cursor(added);
    merge_parquet_file(source, path, schema, std::array{0U, 1U, 2U, 3U, 4U, 5U}, cursor);
    std::filesystem::remove(source);
    rows.append_range(added);
    std::ranges::sort(rows);
    verify_rows(rows);
  }
}

TEST_F(RecordWriterTest, ParquetWritesAMinimumOfZeroAsNegativeZero) {
  const Schema schema = make_schema({"f64"});
  write_columns(*create_record_writer(OutputFormat::kParquet, schema, false), schema, {{{encode_f64(0)}}, {{1}}});
  const auto metadata = parquet::ParquetFileReader::OpenFile(path)->metadata();
  const auto statistics = metadata->RowGroup(0)->ColumnChunk(0)->encoded_statistics();
  EXPECT_EQ(statistics->min(), std::string(7, '\0') + '\x80');
  EXPECT_EQ(statistics->max(), std::string(8, '\0'));
}

TEST_F(RecordWriterTest, WritesDecimalsOfEitherSign) {
  const Schema schema{{{"sum", {TypeKind::kDecimal128}}}};
  std::vector<Values> columns = {{}, Values(3, {1})};
  for (const Int128 value : {Int128{7}, Int128{1} << 100, Int128{-2}})
    columns[0].emplace_back(std::from_range, encode_decimal128(value));
  EXPECT_EQ(write_columns(*create_record_writer(OutputFormat::kCsv, schema, false), schema, columns),
            "sum\n7\n1267650600228229401496703205376\n-2\n");
  write_columns(*create_record_writer(OutputFormat::kParquet, schema, false), schema, columns);
  const auto file = parquet::ParquetFileReader::OpenFile(path);
  const ColumnType physical_type{TypeKind::kBytes, 16};
  const Values expected = {{0, 7}, {Word{1} << 36, 0}, {~Word{0}, ~Word{1}}};
  EXPECT_EQ(file->metadata()->schema()->Column(0)->type_precision(), 38);
  EXPECT_EQ(read_values(physical_type, *file->RowGroup(0)->Column(0)), expected);
  const auto statistics = file->metadata()->RowGroup(0)->ColumnChunk(0)->statistics();
  EXPECT_EQ(convert_plain_value(physical_type, statistics->EncodeMin()), expected[2]);
  EXPECT_EQ(convert_plain_value(physical_type, statistics->EncodeMax()), expected[1]);
}

TEST_F(RecordWriterTest, CsvQuotesTextAndDisarmsFormulas) {
  const Schema schema = make_schema({"string(8)", "i32"});
  std::vector<Values> columns(3);
  for (const std::string_view text : {"", "a,\"b\"\n", "=1+1", "'@x", "'x", "-", "\tx"}) {
    ASSERT_TRUE(encode_bytes(schema.columns[0].type, text, columns[0].emplace_back(2).data()));
    columns[1].push_back({encode_i32(-2)});
    columns[2].push_back({text.empty() ? 0U : 1U});
  }
  EXPECT_EQ(write_columns(*create_record_writer(OutputFormat::kCsv, schema, true), schema, columns),
            "c0,c1,sign\n\"\",-2,-1\n\"a,\"\"b\"\"\n\",-2,1\n\"'=1+1\",-2,1\n\"''@x\",-2,1\n\"'x\",-2,1\n\"'-\",-2,1\n"
            "\"'\tx\",-2,1\n");
}

TEST_F(RecordWriterTest, CsvHasTheTextOfEachValueOnEveryTarget) {
  const Schema schema = make_schema({"u8", "u32", "u64", "i64", "f64", "timestamp", "ipv4", "ip", "bytes(30)"});
  const auto writer = create_record_writer(OutputFormat::kCsv, schema, true);
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  std::mt19937_64 random(7);
  for (size_t trial = 0; trial < 60; ++trial) {
    hwy::SetSupportedTargetsForTest(targets[trial % targets.size()]);
    const size_t row_count = random() % 500;
    std::vector<Values> columns(schema.columns.size() + 1, Values(row_count));
    for (size_t index = 0; index < schema.columns.size(); ++index)
      columns[index] = generate_values(schema.columns[index].type, row_count, random);
    std::string expected = "c0,c1,c2,c3,c4,c5,c6,c7,c8,sign\n";
    for (size_t row = 0; row < row_count; ++row) {
      const auto power = static_cast<Word>(std::pow(10, random() % 9));
      columns[1][row] = {row % 3 == 0 ? random() % power : power - (row % 100 == 1 ? 0 : 1)};
      columns.back()[row] = {random() % 2};
      for (size_t index = 0; index < schema.columns.size(); ++index) {
        append_value_text(schema.columns[index].type, columns[index][row], expected);
        expected += ',';
      }
      expected += columns.back()[row][0] == 0 ? "-1\n" : "1\n";
    }
    EXPECT_TRUE(write_columns(*writer, schema, columns) == expected) << "trial " << trial;
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_F(RecordWriterTest, CsvAbbreviatesEveryPatternOfZeroGroupsAsInetNtopDoes) {
  const Schema schema = make_schema({"ip"});
  std::vector<Values> columns(2);
  std::string expected = "c0\n";
  // inet_ntop writes the first four patterns, which are in ::/96, in dotted form.
  for (size_t pattern = 4; pattern < 256; ++pattern) {
    Uint128 address = 0;
    for (size_t group = 0; group < 8; ++group)
      address |= Uint128{pattern >> group & 1} * (0xA90F >> (pattern + group) % 16) << 16 * group;
    columns[0].push_back({static_cast<Word>(address >> 64), static_cast<Word>(address)});
    columns[1].push_back({1});
    const Uint128 bytes = std::byteswap(address);
    std::array<char, INET6_ADDRSTRLEN> text{};
    expected.append(inet_ntop(AF_INET6, &bytes, text.data(), text.size())) += '\n';
  }
  EXPECT_EQ(write_columns(*create_record_writer(OutputFormat::kCsv, schema, false), schema, columns), expected);
}

TEST_F(RecordWriterTest, RawConcatenatesBytesAndRejectsWhatItCannotHold) {
  const Schema schema = make_schema({"bytes(10)", "bytes(2)"});
  const auto writer = create_record_writer(OutputFormat::kRaw, schema, true);
  std::vector<Values> columns = {{{0x3031323334353637, 0x3839}}, {{0x0D0A}}, {{1}}};
  EXPECT_EQ(write_columns(*writer, schema, columns), "0123456789\r\n");
  columns[2] = {{0}};
  EXPECT_THROW(write_columns(*writer, schema, columns), Error);
  EXPECT_THROW(create_record_writer(OutputFormat::kRaw, make_schema({"u8"}), true), Error);
}

}  // namespace
}  // namespace tercet
