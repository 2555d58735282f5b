#include <arrow/array.h>

#include <boost/algorithm/string.hpp>

#include "base/error.h"
#include "formats/input/arrow_column.h"
#include "formats/input/arrow_text.h"
#include "formats/input/header_inference.h"
#include "formats/input/mapper.h"

namespace tercet {
namespace {

using enum TypeKind;

constexpr size_t kMinStringLength = 32;
constexpr size_t kMinDeviceNameLength = 64;

// The type of most values wins, so that a stray "n/a" or "1,234.5" is reported and does not turn numbers into text.
ColumnType infer_text_type(std::span<const std::string_view> texts, bool is_typed_as_text) {
  std::map<TypeKind, size_t> counts;
  size_t value_count = 0;
  size_t maximum_size = 0;
  bool has_padded_code = false;   // Such as 007.
  bool has_long_integer = false;  // Which f64 would round.
  for (const std::string_view text : texts) {
    maximum_size = std::max(maximum_size, is_null(text) ? 0 : text.size());
    if (is_null(text) || trim_spaces(text).empty()) continue;
    const TypeKind kind = has_number_separators(text) ? kF64 : classify_text(text);
    ++counts[kind];
    ++value_count;
    const size_t digit_count = std::min(text.find_first_not_of("-0123456789"), text.size());
    has_padded_code |= kind == kString && digit_count == text.size() && text != "-";
    has_long_integer |= digit_count > std::numeric_limits<double>::digits10;
  }
  if (2 * counts[kIp] > value_count && (!is_typed_as_text || counts[kIp] == texts.size())) return {kIp};
  if (!is_typed_as_text && 2 * counts[kTimestamp] > value_count) return {kTimestamp};
  if (!is_typed_as_text && !has_padded_code && 2 * (counts[kU64] + counts[kI64] + counts[kF64]) > value_count) {
    const bool has_negative = std::ranges::any_of(
        texts, [](std::string_view text) { return trim_spaces(text).starts_with('-') && text != "-"; });
    return {counts[kF64] > 0 && !has_long_integer ? kF64 : has_negative ? kI64 : kU64};
  }
  return {kString,
          static_cast<uint32_t>(std::clamp(std::bit_ceil(2 * maximum_size), kMinStringLength, kMaxValueBytes))};
}

// Binary values are text if they spell addresses, or are printable and too uneven for bytes(N).
ArrayPointer decode_unannotated_text(const ArrayPointer& array) {
  if (!is_binary(*array) || !holds_printable_text(*array)) return array;
  for (int64_t row = 1; row < array->length(); ++row) {
    if (get_bytes(*array, row).size() != get_bytes(*array, 0).size()) return decode_text_values(array, kString);
  }
  return decode_text_values(array, kIp);
}

ColumnType infer_field_type(const Table& table, FieldBatch& sample, size_t field_index) {
  if (sample.find_array(field_index) == nullptr) {
    const auto texts = sample.get_texts(field_index);
    if (table.string_field_indexes.contains(field_index)) return infer_text_type(texts, /*is_typed_as_text=*/true);
    // JSON writers quote 64-bit integers, which lose nothing as numbers, unlike "15.10" or "+33".
    const bool is_typed_as_text = table.quoted_number_field_names.contains(table.field_names[field_index]) &&
                                  std::ranges::any_of(texts, [](std::string_view text) {
                                    return text.starts_with('+') || classify_text(text) == kF64;
                                  });
    return infer_text_type(texts, is_typed_as_text);
  }
  sample.arrays[field_index] = decode_unannotated_text(sample.arrays[field_index]);
  const arrow::DataType& arrow_type = *sample.arrays[field_index]->type();
  const std::string& name = table.field_names[field_index];
  std::optional<ColumnType> type = find_column_type(arrow_type);
  if (arrow_type.id() == arrow::Type::LARGE_BINARY && sample.row_count > 0) {
    type = {kBytes, static_cast<uint32_t>(
                        static_cast<const arrow::LargeBinaryArray&>(*sample.arrays[field_index]).value_length(0))};
  }
  if (type == ColumnType{kBytes, 16}) {
    const bool has_ipv4 = std::ranges::any_of(sample.get_texts(field_index), [](std::string_view text) {
      return text.starts_with("0x00000000000000000000FFFF");
    });
    if (has_ipv4 || boost::icontains(name, "addr") || boost::iends_with(name, "ip")) return {kIp};
  }
  if (type) return *type;
  const bool is_string = arrow_type.id() == arrow::Type::LARGE_STRING;
  check_input(is_string || arrow::is_decimal(arrow_type.id()),
              "field \"{0}\" has the type {1}, which no column holds; pass --drop {0:?}, or a --schema without it",
              name, arrow_type.ToString());
  return infer_text_type(sample.get_texts(field_index), is_string);
}

// A link's further field is often blank or mixed, as a VLAN is. It is then a string, which holds every value.
ColumnType infer_link_field_type(const Table& table, FieldBatch& sample, size_t field_index) {
  if (!table.is_delimited_text) return infer_field_type(table, sample, field_index);
  const auto texts = sample.get_texts(field_index);
  return infer_text_type(texts, std::ranges::any_of(texts, [](std::string_view text) {
                           return is_null(text) || (!is_typed_value(text) && !has_number_separators(text));
                         }));
}

// Returns the two fields of an edge list, if the table is one.
std::optional<std::array<size_t, 2>> find_device_fields(const Table& table, const InputOptions& options) {
  const auto get_name = [&](const std::string& name) {
    return options.field_names.contains(name) ? options.field_names.at(name) : name;
  };
  std::vector<std::array<std::string, 2>> candidates = {{get_name("src_device"), get_name("dst_device")},
                                                        {"StartDevice", "EndDevice"}};
  if (!table.has_header && table.stored_field_count <= kMaxEdgeListFieldCount)
    candidates.push_back({"column1", "column2"});
  for (const auto& [source_name, destination_name] : candidates) {
    const auto source = table.find_field(source_name);
    const auto destination = table.find_field(destination_name);
    if (source && destination) return std::array{*source, *destination};
  }
  return std::nullopt;
}

std::optional<Schema> infer_device_columns(const Table& table, FieldBatch& sample, std::array<size_t, 2> fields) {
  ColumnType type = infer_field_type(table, sample, fields[0]);
  const ColumnType other_type = infer_field_type(table, sample, fields[1]);
  if (sample.row_count == 0 || (type.kind <= kF64 && other_type.kind <= kF64)) return find_builtin_schema("edge");
  // Names may look like numbers or addresses in most rows of one field.
  if (table.has_header && other_type.kind == kString) type.kind = kString;
  if ((type.kind != other_type.kind && !(table.has_header && type.kind == kString)) || type.kind == kTimestamp)
    return std::nullopt;
  if (type.kind == kString) type.length = std::max<uint32_t>({type.length, other_type.length, kMinDeviceNameLength});
  return Schema{{{"src_device", type}, {"dst_device", type}}};
}

// Returns true for a port's setting in SONiC's link table, which like a collector's file has a fixed schema.
bool is_sonic_port_field(const Table& table, std::string_view name) {
  return table.has_field("StartDevice") &&
         contains_word({"StartPort", "EndPort", "BandWidth", "VlanID", "VlanMode", "AutoNeg"}, name);
}

std::string make_column_name(std::string_view field_name) {
  std::string name;
  for (const uint8_t byte : field_name) {
    if (std::isalnum(byte) || byte == '_') {
      name += static_cast<char>(byte);
    } else {
      check_input(byte < 0x80, "field \"{0}\" cannot name a column; pass --map NAME=\"{0}\"", field_name);
      if (!name.empty() && !name.ends_with('_')) name += '_';
    }
  }
  if (name.ends_with('_') && !field_name.ends_with('_')) name.pop_back();
  return name.empty() || !std::isdigit(static_cast<uint8_t>(name[0])) ? name : '_' + name;
}

}  // namespace

Schema infer_schema(Table& table, const InputOptions& options) {
  const std::vector<std::string> known_names = table.list_known_names();
  if (table.is_empty_interval || has_all_columns(known_names, get_flow_schema(), options) ||
      find_flow_format(known_names) != nullptr) {
    return get_flow_schema();
  }
  // A nested key becomes a field when it is selected.
  for (const auto& [column_name, field_name] : options.field_names) {
    if (table.has_field(field_name)) table.select_field(field_name);
  }
  FieldBatch sample = table.read_sample();
  std::set<size_t> excluded_indexes = table.undeclared_field_indexes;
  for (const std::string& name : options.dropped_fields) {
    check_input(table.has_field(name), "--drop {} names no field; the fields are {:.1000}", name,
                boost::join(table.field_names, ", "));
    excluded_indexes.insert_range(match_field_name(table.field_names, name));
  }
  const auto device_fields = find_device_fields(table, options);
  const auto device_schema =
      device_fields.and_then([&](auto fields) { return infer_device_columns(table, sample, fields); });
  const bool has_types = sample.row_count > 0 || !sample.arrays.empty();
  if (device_schema) {
    // The graph formats of SNAP, KONECT, Matrix Market and Rocketfuel have a fixed schema, which --keep extends.
    const bool is_graph_format = !table.has_header && table.is_space_separated && !options.has_header.has_value();
    if (is_graph_format || !options.kept_fields.empty()) return *device_schema;
    excluded_indexes.insert_range(*device_fields);
  }
  check_input(table.has_header || options.has_header == false || device_schema,
              "the first row has a number, time or address; pass --header if it names the fields, or else "
              "--no-header, and --schema to name the columns");
  constexpr std::string_view kNoRowsMessage = "the file has no rows from which to infer a schema; pass --schema";
  check_input(has_types || device_schema, "{}", kNoRowsMessage);

  Schema schema = device_schema.value_or(Schema{});
  for (size_t index = 0; index < table.field_names.size(); ++index) {
    const std::string& field_name = table.field_names[index];
    if (excluded_indexes.contains(index) || (device_schema && is_sonic_port_field(table, field_name))) continue;
    const auto mapped = std::ranges::find_if(
        options.field_names, [&](const auto& entry) { return table.find_field(entry.second) == index; });
    const std::string name = mapped != options.field_names.end() ? mapped->first : make_column_name(field_name);
    const bool has_mapped_member = mapped == options.field_names.end() && table.has_optional_fields &&
                                   std::ranges::any_of(options.field_names, [&](const auto& entry) {
                                     return entry.second.starts_with(field_name + '.');
                                   });
    if (name.empty() || has_mapped_member || boost::iequals(name, "sign")) continue;
    check_input(has_types, "{}", kNoRowsMessage);
    check_input(!device_schema || !schema.find_column(name),
                "two fields have the name \"{0}\"; rename one, or pass --drop {0:?}", field_name);
    schema.columns.push_back(
        {name, device_schema ? infer_link_field_type(table, sample, index) : infer_field_type(table, sample, index)});
  }
  for (const auto& [name, text] : options.constants) {
    if (name != "sign" && !schema.find_column(name))
      schema.columns.push_back({name, infer_text_type(std::array{std::string_view(text)}, false)});
  }
  return parse_schema(format_schema(schema));  // Validates the names and the record's size.
}

Schema add_kept_columns(Schema schema, Table& table, const InputOptions& options) {
  for (const std::string& name : options.kept_fields) {
    Column column{make_column_name(name), {kU32}};
    if (schema.find_column(column.name)) continue;
    if (find_optional_flow_column(name) == nullptr) {
      const std::string& field_name = options.field_names.contains(name) ? options.field_names.at(name) : name;
      check_input(table.has_field(field_name),
                  "--keep {} names neither src_as, dst_as, in_if, out_if nor a field; the fields are {:.1000}", name,
                  boost::join(table.list_known_names(), ", "));
      const size_t field_index = table.select_field(field_name).value();
      FieldBatch sample = table.read_sample();
      column.type = infer_field_type(table, sample, field_index);
    }
    schema.columns.push_back(std::move(column));
  }
  return parse_schema(format_schema(schema));
}

}  // namespace tercet
