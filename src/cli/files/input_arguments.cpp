#include "cli/files/input_arguments.h"

namespace tercet {
namespace {

// Adds an option that sets `target` to the value of one of `choices`.
template <class Value>
CLI::Option* add_choice(CLI::App& command, const std::string& name, std::optional<Value>& target,
                        const std::map<std::string, Value>& choices, const std::string& description) {
  return command
      .add_option_function<std::string>(
          name, [&target, choices](const std::string& key) { target = choices.at(key); }, description)
      ->check(CLI::IsMember(choices));
}

// Adds an option whose values are separated by commas.
void add_list(CLI::App& command, const std::string& name, std::vector<std::string>& target,
              const std::string& type_name, const std::string& description) {
  command.add_option(name, target, description)->type_name(type_name)->delimiter(',')->allow_extra_args(false);
}

}  // namespace

void add_input_options(CLI::App& command, InputArguments& arguments) {
  InputOptions& input = arguments.input;
  ValueOptions& values = input.values;
  command.option_defaults()->group("Input");
  command.add_option("--format", input.format, "File format; by default, recognized from the content")
      ->check(CLI::IsMember({"csv", "json", "parquet", "arrow", "gensort", "raw"}));
  command
      .add_option("--map", arguments.mappings,
                  "Read a column from a field of another name, or from a nested key such as a.b")
      ->type_name("COLUMN=FIELD")
      ->allow_extra_args(false);
  command.add_option("--set", arguments.constants, "Give a column one value in every record")
      ->type_name("COLUMN=VALUE")
      ->allow_extra_args(false);
  add_list(command, "--keep", input.kept_fields, "FIELD,...",
           "Also store src_as, dst_as, in_if or out_if, or other fields by their names");
  add_list(command, "--drop", input.dropped_fields, "FIELD,...", "Leave fields out of an inferred schema");
  add_list(command, "--optional", input.optional_columns, "COLUMN,...",
           "Store 0 if a collector's JSON record lacks the key of these columns");
  add_choice(command, "--padded-exporters", input.pads_ipv4_exporters, {{"ipv4", true}, {"ipv6", false}},
             "Address family of goflow's 16-byte exporters that end in 12 zeros");
  command.add_flag("--plain-files", input.assumes_plain_files,
                   "The Parquet objects of a partition belong to no Delta Lake table, if its log is inaccessible");
  command.add_flag("--allow-truncated", input.allows_truncation,
                   "Store the complete rows of a collector's unfinished file");
  add_choice<char>(command, "--separator", input.separator,
                   {{",", ','}, {";", ';'}, {"|", '|'}, {"tab", '\t'}, {"space", ' '}},
                   "Field separator; by default, recognized");
  command.add_flag("--header,!--no-header", input.has_header,
                   "Whether the first row names the fields; by default, recognized");
  command
      .add_option("--skip-lines", input.skipped_line_count,
                  "Skip this many lines of each text file; the next is its header or first record")
      ->type_name("N");
  add_choice(command, "--device-names", input.removes_domains, {{"short", true}, {"exact", false}},
             "Store the names in LLDP tables in lower case without their domain, or as written");
  command.add_option("--timezone", values.timezone,
                     "Zone of times without an offset, such as Europe/Paris or +05:30; a new dataset remembers it");
  add_choice(command, "--repeated-hour", values.repeated_hour,
             {{"first", std::chrono::choose::earliest}, {"second", std::chrono::choose::latest}},
             "Meaning of a local time that occurs twice");
  add_choice(command, "--time-unit", values.time_unit,
             {{"s", TimeUnit::kSeconds},
              {"ms", TimeUnit::kMilliseconds},
              {"us", TimeUnit::kMicroseconds},
              {"ns", TimeUnit::kNanoseconds}},
             "Unit of times written as numbers");
  add_choice(command, "--date-order", values.date_order,
             {{"dmy", DateOrder::kDayFirst}, {"mdy", DateOrder::kMonthFirst}}, "Order in dates such as 01/02/2024");
  command.add_option("--year", values.year, "Year of dates without one")->check(CLI::Range(1970, 9999));
  command.add_flag("--decimal-comma", values.has_decimal_comma, "Numbers are written as 1,5");
  command.add_flag("--apply-sampling-rate,!--no-sampling-rate", input.applies_sampling_rate,
                   "Whether to multiply counters by the sampling rate field; by default, only in a collector's file");
  add_list(command, "--scale-column", input.scaled_columns, "NAME,...", "The sampling rate applies to these columns");
  add_list(command, "--no-scale-column", input.unscaled_columns, "NAME,...",
           "The sampling rate does not apply to these columns");
  command.add_flag("--clamp-duration", input.clamps_duration,
                   "Store a flow of more than 49.7 days with duration_ms = 4294967295");
  add_list(command, "--store-type", input.stored_row_types, "NAME,...",
           "Store the rows of these Zeek logs or firewall events as flows");
  add_list(command, "--skip-type", input.skipped_row_types, "NAME,...",
           "Skip the rows of these Zeek logs or firewall events");
  command.add_flag("--remove-apostrophes,!--keep-apostrophes", input.removes_formula_guards,
                   "Whether a CSV string such as '=1 loses its apostrophe; by default, only in Tercet's exports");
}

}  // namespace tercet
