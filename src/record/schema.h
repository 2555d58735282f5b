// Every value is held as one or more unsigned 64-bit *words*, chosen so that comparing a value's words in order
// compares the value. Codecs, filters, hashes and sorts therefore handle one data type.
//
//   u8 u16 u32 u64 ipv4   the value
//   i32 i64 timestamp     the two's complement value with its top bit (31 or 63) inverted
//   f64                   the IEEE bits: all inverted if negative, else the top bit set; -0 is 0, and NaN is
//                         0xFFF8000000000000, above +infinity
//   ip                    2 words: bytes 0-7 and 8-15, big-endian
//   bytes(N)              ceil(N / 8) big-endian words; a last word of k < 8 bytes holds them in its low 8k bits
//   string(N)             as bytes(N), padded with zero bytes, then one word with the length
//   decimal128(38, 0)     only in output; 2 words: the two's complement value with its top bit inverted
//
// A record is its columns' words in schema order, then the sign word: 0 for a retraction, 1 for an insertion.
#pragma once

#include <optional>
#include <string>

#include "base/feature_version.h"
#include "base/json.h"
#include "base/types.h"

namespace tercet {

using Word = uint64_t;

enum class TypeKind : uint8_t {
  kU8,
  kU16,
  kU32,
  kU64,
  kI32,
  kI64,
  kF64,
  kTimestamp,
  kIpv4,
  kIp,
  kBytes,
  kString,
  kDecimal128
};

struct ColumnType {
  TypeKind kind = TypeKind::kU64;
  uint32_t length = 0;  // N of bytes(N) and string(N).

  size_t get_word_count() const;
  // Returns the number of low bits that word `word_offset` of a value can use.
  size_t get_word_bit_count(size_t word_offset) const;
  bool is_unsigned() const { return kind <= TypeKind::kU64; }
  bool operator==(const ColumnType&) const = default;
};

ColumnType parse_column_type(std::string_view text);
std::string format_column_type(ColumnType type);

struct Column {
  std::string name;
  ColumnType type;
  bool operator==(const Column&) const = default;
};

inline constexpr size_t kMaxValueBytes = 1024;  // The limit on N.
// The limit on a record's values, each rounded up to whole words.
inline constexpr size_t kMaxRecordBytes = 4 * kKiB;
// kMaxRecordBytes with the lengths of its strings.
inline constexpr size_t kMaxRecordBytesWithLengths = 5 * kKiB;
// Includes the sign, and the rank that a sort may add.
inline constexpr size_t kMaxRecordWordCount = kMaxRecordBytesWithLengths / sizeof(Word) + 2;

struct Schema {
  std::vector<Column> columns;
  SinceVersion<6> since_version_6;
  // For each of the last columns that was added to a dataset, the words of its value in the records that lack it.
  std::vector<std::vector<Word>> default_values;

  size_t get_original_column_count() const { return columns.size() - default_values.size(); }
  // Returns null unless `column_index` was added.
  const std::vector<Word>* find_default_value(size_t column_index) const;
  std::vector<Word> list_default_words() const;
  // Returns the schema as it was when it had `column_count` columns.
  Schema make_earlier_schema(size_t column_count) const;
  // Includes the sign word.
  size_t get_word_count() const { return get_sign_word() + 1; }
  size_t get_sign_word() const { return get_first_word(columns.size()); }
  size_t get_first_word(size_t column_index) const;
  // Returns the indexes of the words of `column_index`.
  std::vector<uint32_t> list_words(size_t column_index) const;
  // Returns each word's number of usable bits, the sign word's included.
  std::vector<uint8_t> list_word_bit_counts() const;
  // Returns the size of a record without compression, with one byte for the sign.
  size_t get_raw_record_size() const;
  std::optional<size_t> find_column(std::string_view name) const;
  // Throws kInvalidInput, listing the columns, if `name` is absent.
  size_t get_column_index(std::string_view name) const;
  bool operator==(const Schema& other) const { return columns == other.columns; }
};

// Returns the schema named "flow" or "edge".
std::optional<Schema> find_builtin_schema(std::string_view name);
// Parses and validates {"columns": [{"name", "type"}]}. Throws kInvalidInput.
Schema parse_schema(const Json& document);
Json format_schema(const Schema& schema);

}  // namespace tercet
