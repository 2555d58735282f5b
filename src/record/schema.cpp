#include "record/schema.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <numeric>

#include "base/error.h"
#include "base/number.h"

namespace tercet {
namespace {

struct TypeDescription {
  std::string_view name;
  size_t size;  // 0 if the type has a length.
};

// Indexed by TypeKind.
constexpr auto kTypes = std::to_array<TypeDescription>({{"u8", 1},
                                                        {"u16", 2},
                                                        {"u32", 4},
                                                        {"u64", 8},
                                                        {"i32", 4},
                                                        {"i64", 8},
                                                        {"f64", 8},
                                                        {"timestamp", 8},
                                                        {"ipv4", 4},
                                                        {"ip", 16},
                                                        {"bytes", 0},
                                                        {"string", 0},
                                                        {"decimal128(38, 0)", 16}});

size_t get_value_size(ColumnType type) { return kTypes.at(static_cast<size_t>(type.kind)).size + type.length; }

bool is_identifier(std::string_view name) {
  return !name.empty() && name.size() <= 128 && !std::isdigit(static_cast<unsigned char>(name[0])) &&
         std::ranges::all_of(name, [](unsigned char character) { return std::isalnum(character) || character == '_'; });
}

}  // namespace

size_t ColumnType::get_word_count() const {
  return divide_rounding_up(get_value_size(*this), sizeof(Word)) + (kind == TypeKind::kString ? 1 : 0);
}

size_t ColumnType::get_word_bit_count(size_t word_offset) const {
  const size_t size = get_value_size(*this);
  const size_t byte_offset = word_offset * sizeof(Word);
  return byte_offset < size ? 8 * std::min(size - byte_offset, sizeof(Word)) : std::bit_width(length);
}

ColumnType parse_column_type(std::string_view text) {
  for (size_t index = 0; index < kTypes.size(); ++index) {
    const auto [name, size] = kTypes[index];
    ColumnType type{static_cast<TypeKind>(index)};
    if (size > 0 && text == name) return type;
    if (size == 0 && text.starts_with(format_text("{}(", name)) && text.ends_with(')')) {
      const std::string_view digits(text.begin() + name.size() + 1, text.end() - 1);
      type.length = try_parse_number<decltype(type.length)>(digits).value_or(0);
      check_input(type.length >= 1 && type.length <= kMaxValueBytes, "type \"{}\" needs a length from 1 to {}", text,
                  kMaxValueBytes);
      return type;
    }
  }
  throw_error(ErrorCode::kInvalidInput,
              "unknown type \"{}\"; the types are u8 u16 u32 u64 i32 i64 f64 timestamp ipv4 ip bytes(N) string(N)",
              text);
}

std::string format_column_type(ColumnType type) {
  const auto [name, size] = kTypes.at(static_cast<size_t>(type.kind));
  return size > 0 ? std::string(name) : format_text("{}({})", name, type.length);
}

const std::vector<Word>* Schema::find_default_value(size_t column_index) const {
  const size_t original_count = get_original_column_count();
  return column_index < original_count ? nullptr : &default_values.at(column_index - original_count);
}

std::vector<Word> Schema::list_default_words() const {
  std::vector<Word> words;
  for (const std::vector<Word>& value : default_values) words.append_range(value);
  return words;
}

Schema Schema::make_earlier_schema(size_t column_count) const {
  Schema schema = *this;
  schema.columns.resize(column_count);
  schema.default_values.resize(column_count - get_original_column_count());
  return schema;
}

size_t Schema::get_first_word(size_t column_index) const {
  size_t word = 0;
  for (size_t index = 0; index < column_index; ++index) word += columns[index].type.get_word_count();
  return word;
}

std::vector<uint32_t> Schema::list_words(size_t column_index) const {
  std::vector<uint32_t> words(columns[column_index].type.get_word_count());
  std::ranges::iota(words, get_first_word(column_index));
  return words;
}

std::vector<uint8_t> Schema::list_word_bit_counts() const {
  std::vector<uint8_t> bit_counts;
  for (const Column& column : columns) {
    for (size_t offset = 0; offset < column.type.get_word_count(); ++offset) {
      bit_counts.push_back(column.type.get_word_bit_count(offset));
    }
  }
  bit_counts.push_back(1);
  return bit_counts;
}

size_t Schema::get_raw_record_size() const {
  size_t size = 1;
  for (const Column& column : columns) size += get_value_size(column.type);
  return size;
}

std::optional<size_t> Schema::find_column(std::string_view name) const {
  const auto match = std::ranges::find(columns, name, &Column::name);
  return match == columns.end() ? std::nullopt : std::optional<size_t>(match - columns.begin());
}

size_t Schema::get_column_index(std::string_view name) const {
  if (const auto index = find_column(name)) return *index;
  std::vector<std::string> names;
  std::ranges::transform(columns, std::back_inserter(names), &Column::name);
  throw_error(ErrorCode::kInvalidInput, "unknown column \"{}\"; the columns are {}", name, boost::join(names, ", "));
}

std::optional<Schema> find_builtin_schema(std::string_view name) {
  using enum TypeKind;
  if (name == "edge") return Schema{{{"src_device", {kU64}}, {"dst_device", {kU64}}}};
  if (name != "flow") return std::nullopt;
  return Schema{{{"start_time", {kTimestamp}},
                 {"duration_ms", {kU32}},
                 {"src_addr", {kIp}},
                 {"dst_addr", {kIp}},
                 {"src_port", {kU16}},
                 {"dst_port", {kU16}},
                 {"protocol", {kU8}},
                 {"tcp_flags", {kU8}},
                 {"packets", {kU64}},
                 {"bytes", {kU64}},
                 {"exporter_id", {kU32}}}};
}

Schema parse_schema(const Json& document) {
  check_input(document.contains("columns") && document["columns"].is_array() && !document["columns"].empty(),
              "a schema needs a non-empty array \"columns\"");
  Schema schema;
  size_t length_bytes = 0;
  for (const Json& column : document["columns"]) {
    check_input(
        column.contains("name") && column["name"].is_string() && column.contains("type") && column["type"].is_string(),
        "schema column {} needs the strings \"name\" and \"type\"", schema.columns.size() + 1);
    const std::string name = column["name"];
    check_input(is_identifier(name), "column name \"{}\" must match [A-Za-z_][A-Za-z0-9_]* within 128 bytes", name);
    check_input(!boost::iequals(name, "sign"), "column name \"{}\" is reserved: every record has a sign", name);
    check_input(
        std::ranges::none_of(schema.columns, [&](const Column& other) { return boost::iequals(other.name, name); }),
        "column name \"{}\" appears twice", name);
    schema.columns.push_back({name, parse_column_type(column["type"].get<std::string>())});
    check_input(schema.columns.back().type.kind != TypeKind::kDecimal128,
                "column \"{}\" is a decimal, which only the output of a job can hold", name);
    if (schema.columns.back().type.kind == TypeKind::kString) length_bytes += sizeof(Word);
    const size_t size = schema.get_sign_word() * sizeof(Word);
    check_input(size - length_bytes <= kMaxRecordBytes && size <= kMaxRecordBytesWithLengths,
                "column \"{}\" exceeds the limit of a record: {} bytes with each value rounded up to 8, and {} with 8 "
                "more for each string",
                name, kMaxRecordBytes, kMaxRecordBytesWithLengths);
  }
  return schema;
}

Json format_schema(const Schema& schema) {
  Json columns = Json::array();
  for (const Column& column : schema.columns) {
    columns.push_back({{"name", column.name}, {"type", format_column_type(column.type)}});
  }
  return {{"columns", columns}};
}

}  // namespace tercet
