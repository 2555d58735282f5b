#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "record/checksum.h"
#include "record/schema.h"

namespace tercet {

enum class TimeUnit : uint8_t { kSeconds, kMilliseconds, kMicroseconds, kNanoseconds };
enum class DateOrder : uint8_t { kDayFirst, kMonthFirst };

// How to read values that do not describe themselves.
struct ValueOptions {
  std::string timezone;                              // For times without an offset; empty if unknown.
  std::optional<std::chrono::choose> repeated_hour;  // For a local time that occurs twice.
  std::optional<TimeUnit> time_unit;                 // For times written as numbers.
  std::optional<DateOrder> date_order;               // For dates such as 01/02/2024.
  std::optional<int> year;                           // For dates without one.
  bool has_decimal_comma = false;
  bool has_argus_dates = false;   // Without date_order, a date without a year has its month first.
  bool infers_time_unit = false;  // From a time's magnitude, without a time_unit. A flow's time is recent.
};

struct InputOptions {
  std::vector<std::string> paths;  // Files, directories, or "-" for stdin.
  std::optional<Schema> schema;    // Without it, the first file determines the schema.
  std::string format;              // csv, json, parquet, arrow or gensort; empty to recognize each file.
  std::optional<char> separator;
  std::optional<bool> has_header;
  std::optional<uint32_t> skipped_line_count;      // Of each text file. The next line is its header or first record.
  std::map<std::string, std::string> field_names;  // The input field of a column.
  std::map<std::string, std::string> constants;    // The value of a column in every record.
  std::vector<std::string> kept_fields;            // Stored as further columns.
  ValueOptions values;
  std::string dataset_timezone;     // That of an earlier ingest; values.timezone takes precedence.
  bool has_inferred_types = false;  // Set by the reader if it chose the types from the first rows.
  bool allows_truncation = false;
  bool is_retraction = false;
  bool needs_existing_dataset = false;  // Set for a retraction that takes its schema from the dataset.
  // Whether to multiply counters by a sampling rate field. By default, the file's writer decides.
  std::optional<bool> applies_sampling_rate;
  std::vector<std::string> scaled_columns;     // The rate applies to these columns, whatever their names,
  std::vector<std::string> unscaled_columns;   // and not to these.
  bool clamps_duration = false;                // Store a duration above 2^32 - 1 ms as that value.
  std::vector<std::string> stored_row_types;   // Zeek logs or firewall events whose rows are flows,
  std::vector<std::string> skipped_row_types;  // and those whose rows are not.
  std::vector<std::string> dropped_fields;     // Left out of an inferred schema.
  std::vector<std::string> optional_columns;   // A collector's JSON record may lack their keys.
  // Whether goflow's 16-byte exporter that ends in 12 zeros is an IPv4 address. By default, its first byte decides.
  std::optional<bool> pads_ipv4_exporters;
  bool assumes_plain_files = false;  // Objects whose table log is inaccessible belong to no table.
  // Whether LLDP names are stored in lower case without a domain. By default, two spellings of a name are an error.
  std::optional<bool> removes_domains;
  std::function<std::set<std::string>()> list_stored_devices;  // Null for a new dataset.
  // Whether to remove the apostrophe that a CSV export writes before =, +, - or @. By default, only in an export.
  std::optional<bool> removes_formula_guards;
  bool stores_rewritten_files = false;  // Even if they share records with the last stored file at their path.
  ChecksumKey checksum_key{};
};

// Only these columns decide how a file is read, so that `dataset add-column` changes no other value.
inline std::span<const Column> list_original_columns(const Schema& schema) {
  return std::span(schema.columns).first(schema.get_original_column_count());
}

// Returns how many fields of a file without a header are columns. An added column has a field only through --map.
inline size_t count_positional_fields(const Schema& schema, const InputOptions& options) {
  size_t count = schema.get_original_column_count();
  for (const Column& column : std::span(schema.columns).subspan(count)) count += options.field_names.count(column.name);
  return count;
}

}  // namespace tercet
