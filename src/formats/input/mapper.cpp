#include "formats/input/mapper.h"

#include <boost/algorithm/string/join.hpp>
#include <ranges>

#include "base/error.h"
#include "formats/input/link_states.h"
#include "formats/input/row_types.h"
#include "formats/input/sampling_rate.h"
#include "record/time_notation.h"
#include "record/value.h"

namespace tercet {
namespace {

// Returns true if `table` names its Zeek log, in a #path line or a _path key.
bool is_zeek_log(const Table& table) {
  return !table.zeek_log_name.empty() ||
         (table.has_optional_fields && std::ranges::contains(table.field_names, "_path") &&
          (table.has_field("ts") || std::ranges::contains(table.field_names, "_write_ts")));
}

// For a Zeek log that starts without the fields of flows. Returns null if it should have them.
std::unique_ptr<RecordMapper> create_other_log_mapper(Table& table, const Schema& schema, const InputOptions& options) {
  const auto column_names = schema.columns | std::views::transform(&Column::name) | std::ranges::to<std::vector>();
  if (!has_all_columns(column_names, get_flow_schema(), {})) return nullptr;
  const FlowFormat& format = get_zeek_format();
  if (table.has_optional_fields) return create_flow_mapper(table, format, schema, options);  // Flows can follow.
  const bool has_flows = RowTypeRule(table, format, options).choose_action({}) == RowAction::kStore;
  return has_flows ? nullptr : create_skipping_mapper(table);
}

}  // namespace

std::optional<std::array<size_t, 2>> find_device_columns(const Schema& schema) {
  const auto column_names =
      list_original_columns(schema) | std::views::transform(&Column::name) | std::ranges::to<std::vector>();
  for (const auto& [names, is_specific] : kDeviceNames) {
    if (!is_specific && column_names.size() > names.size()) continue;
    const std::vector<size_t> sources = match_field_name(column_names, names[0]);
    const std::vector<size_t> destinations = match_field_name(column_names, names[1]);
    if (!sources.empty() && !destinations.empty()) return std::array{sources[0], destinations[0]};
  }
  return std::nullopt;
}

const Schema& get_flow_schema() {
  static const Schema kSchema = find_builtin_schema("flow").value();
  return kSchema;
}

bool has_all_columns(std::span<const std::string> field_names, const Schema& schema, const InputOptions& options) {
  return std::ranges::all_of(list_original_columns(schema), [&](const Column& column) {
    const auto mapped = options.field_names.find(column.name);
    return options.constants.contains(column.name) ||
           !match_field_name(field_names, mapped == options.field_names.end() ? column.name : mapped->second).empty();
  });
}

std::unique_ptr<RecordMapper> create_mapper(Table& table, const Schema& schema, const InputOptions& options) {
  for (const auto& [column_name, field_name] : options.field_names) {
    if (column_name != "sign") schema.get_column_index(column_name);
  }
  for (const auto& [column_name, text] : options.constants) {
    if (column_name != "sign") schema.get_column_index(column_name);
    check_input(!options.field_names.contains(column_name), "column \"{}\" has both --map and --set", column_name);
  }
  for (const std::string& type : options.stored_row_types) {
    check_input(match_field_name(options.skipped_row_types, type).empty(),
                "type \"{}\" has both --store-type and --skip-type", type);
  }
  for (const std::string& name : options.dropped_fields) {
    check_input(!schema.find_column(name), "--drop {} cannot remove a column of the dataset or of --schema", name);
  }
  for (const std::string& name : options.optional_columns) schema.get_column_index(name);
  validate_scaled_columns(schema, options);
  const auto device_columns = find_device_columns(schema);
  const auto is_copied = [&](size_t column_index) {
    const std::string& name = schema.columns[column_index].name;
    return std::ranges::contains(table.field_names, name) && !options.field_names.contains(name);
  };
  // The rules for links were applied to an export's own device columns when they were ingested.
  if (table.is_export_part && (!device_columns || std::ranges::all_of(*device_columns, is_copied)))
    return create_column_mapper(table, schema, options);
  // The unmapped names decide, so that --map can adjust a collector's format and keep its units.
  const FlowFormat* format = table.is_export_part || has_all_columns(table.field_names, get_flow_schema(), {})
                                 ? nullptr
                                 : find_flow_format(table.list_known_names());
  if (is_zeek_log(table) && !has_all_columns(table.list_known_names(), schema, options)) {
    check_input(!options.has_inferred_types,
                "this Zeek log lacks columns of the first file; pass --schema flow to store the conn logs and skip the "
                "others, or name the files of one log");
    if (auto mapper = format == nullptr ? create_other_log_mapper(table, schema, options) : nullptr) return mapper;
  }
  if (format != nullptr && !table.is_job_output) return create_flow_mapper(table, *format, schema, options);
  return device_columns ? create_link_mapper(table, schema, *device_columns, options)
                        : create_column_mapper(table, schema, options);
}

ValueOptions resolve_value_options(const InputOptions& options, bool has_utc_times) {
  ValueOptions values = options.values;
  if (values.timezone.empty()) values.timezone = has_utc_times ? "UTC" : options.dataset_timezone;
  return values;
}

std::string describe_unstored_fields(const std::vector<std::string>& field_names) {
  constexpr size_t kMaxListSize = 2000;
  const std::string list = boost::join(field_names, ", ");
  return format_text("fields not stored: {:.{}}{}", list, kMaxListSize, list.size() > kMaxListSize ? "..." : "");
}

void note_unstored_fields(const Table& table, MappingDescription& description) {
  std::vector<std::string> names;
  for (size_t index = table.has_optional_fields ? table.stored_field_count : 0; index < table.field_names.size();
       ++index) {
    if (!table.is_field_selected[index] && !table.field_names[index].empty()) names.push_back(table.field_names[index]);
  }
  if (!names.empty()) description.notes.insert(describe_unstored_fields(names));
}

size_t select_mapped_field(Table& table, const std::string& column_name, const std::string& field_name) {
  check_input(table.has_field(field_name) || (table.has_optional_fields && !table.has_known_fields),
              "--map {}={} names no field; the fields are {:.1000}", column_name, field_name,
              boost::join(table.list_known_names(), ", "));
  return table.select_field(field_name).value();
}

std::vector<Word> parse_constant(const Column& column, const std::string& text, const InputOptions& options) {
  std::vector<Word> words(column.type.get_word_count());
  try {
    const ValueOptions value_options = resolve_value_options(options, /*has_utc_times=*/false);
    FieldParser(value_options).parse_field(column.type, text, words.data(), 1);
    Word number = 0;
    if (column.type.kind == TypeKind::kTimestamp && !value_options.time_unit &&
        try_parse_value({TypeKind::kI64}, text, &number)) {
      const auto notation = find_other_time_bound_notation(decode_i64(number));
      check_input(!notation, "the time looks like {}; write ISO 8601, or pass --time-unit", notation.value_or(""));
    }
  } catch (const Error& error) {
    throw_error(error.get_code(), "--set {}={}: {}", column.name, text, error.what());
  }
  return words;
}

std::optional<size_t> select_sign_field(Table& table, const InputOptions& options) {
  if (options.constants.contains("sign")) return std::nullopt;
  const auto mapped = options.field_names.find("sign");
  return mapped == options.field_names.end() ? table.select_field("sign")
                                             : select_mapped_field(table, "sign", mapped->second);
}

Word parse_sign(std::string_view text, const InputOptions& options) {
  const auto encode_sign = [&](bool is_positive) -> Word { return is_positive != options.is_retraction ? 1 : 0; };
  if (text.data() == nullptr || text == "1" || text == "-1") return encode_sign(text != "-1");
  text = trim_spaces(text);
  if (Word word = 0; try_parse_value({TypeKind::kF64}, text, &word) && std::abs(decode_f64(word)) == 1)
    return encode_sign(decode_f64(word) > 0);
  check_input(options.field_names.contains("sign"), "a sign is 1 or -1");
  check_input(means_link_up(text) || means_link_down(text), "a sign is 1 or -1, or a word such as up or down");
  return encode_sign(means_link_up(text));
}

Word get_default_sign(const InputOptions& options) {
  const auto constant = options.constants.find("sign");
  return parse_sign(constant == options.constants.end() ? "1" : constant->second, options);
}

void reject_field(const FieldBatch& batch, size_t row, std::string_view field_name, std::string_view text,
                  std::string_view reason) {
  constexpr size_t kMaxShownSize = 100;
  const std::string value = text.data() == nullptr ? "the key is absent"
                            : is_null(text)        ? "value null"
                                                   : format_text("value {:?}{}", text.substr(0, kMaxShownSize),
                                                                 text.size() > kMaxShownSize ? "..." : "");
  throw_error(ErrorCode::kInvalidInput, "{}, column \"{}\", {}: {}", batch.describe_row(row), field_name, value,
              reason);
}

}  // namespace tercet
