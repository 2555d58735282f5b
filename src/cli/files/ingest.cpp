// `tercet ingest`.
#include <boost/algorithm/string/join.hpp>
#include <ranges>

#include "base/error.h"
#include "base/file.h"
#include "base/parallel.h"
#include "cli/command.h"
#include "cli/files/follower.h"
#include "cli/files/input_arguments.h"
#include "cli/files/stored_devices.h"
#include "cli/sort_key_option.h"
#include "cli/terminal.h"
#include "record/earlier_schema_view.h"
#include "record/value.h"
#include "storage/sort_key.h"

namespace tercet {
namespace {

constexpr size_t kPreviewRowCount = 10;

struct IngestArguments : InputArguments, IngestRequest {
  std::string schema_name;
  bool is_dry_run = false;
  bool is_following = false;
  double interval_seconds = 30;
};

Schema load_schema(const std::string& name) {
  if (auto schema = find_builtin_schema(name)) return *schema;
  check_input(std::filesystem::exists(name), "--schema \"{}\" is neither flow, edge nor an existing file", name);
  return parse_schema(parse_json(read_file(name), name));
}

std::map<std::string, std::string> parse_assignments(std::string_view option,
                                                     const std::vector<std::string>& assignments) {
  std::map<std::string, std::string> values;
  for (const std::string& assignment : assignments) {
    const size_t offset = assignment.find('=');
    check_input(offset != std::string::npos, "{} \"{}\" has no '='", option, assignment);
    check_input(values.emplace(assignment.substr(0, offset), assignment.substr(offset + 1)).second,
                "{} names the column \"{}\" twice", option, assignment.substr(0, offset));
  }
  return values;
}

// The dataset must have the columns of --schema, if any, followed by those of --keep.
void check_dataset_schema(const IngestArguments& arguments, std::optional<Schema> expected, const Schema& schema) {
  const auto names = schema.columns | std::views::transform(&Column::name) | std::ranges::to<std::vector>();
  std::set<size_t> kept_indexes;
  for (const std::string& name : arguments.input.kept_fields) {
    const std::vector<size_t> indexes = match_field_name(names, name);
    check_input(!indexes.empty(), "--keep {} cannot add a column to the existing dataset \"{}\": {}", name,
                arguments.dataset, describe_columns(schema));
    kept_indexes.insert(indexes[0]);
  }
  if (!expected) return;
  for (const size_t index : kept_indexes) {
    if (!expected->find_column(names[index])) expected->columns.push_back(schema.columns[index]);
  }
  check_input(is_earlier_schema(*expected, schema), "--schema {} does not match the schema of dataset \"{}\": {}",
              arguments.schema_name, arguments.dataset, describe_columns(schema));
}

InputOptions resolve_input_options(const IngestArguments& arguments, CommandContext& context) {
  InputOptions options = arguments.input;
  options.field_names = parse_assignments("--map", arguments.mappings);
  options.constants = parse_assignments("--set", arguments.constants);
  if (!arguments.schema_name.empty()) options.schema = load_schema(arguments.schema_name);
  if (arguments.is_dry_run && context.cluster_location.empty()) return options;
  const auto [defaults, checksum_key] = describe_ingest_target(context.get_cluster(), arguments.dataset);
  options.checksum_key = checksum_key;
  options.needs_existing_dataset = options.is_retraction && !options.schema;
  if (!defaults) {
    check_input(!options.needs_existing_dataset,
                "--retract: dataset \"{}\" does not exist; to create it with retractions, pass --schema",
                arguments.dataset);
    return options;
  }
  check_dataset_schema(arguments, options.schema, defaults->schema);
  options.schema = defaults->schema;
  options.kept_fields.clear();
  options.dataset_timezone = defaults->timezone;
  options.list_stored_devices =
      std::bind_front(list_stored_devices, std::ref(context.get_cluster()), arguments.dataset, defaults->schema);
  return options;
}

// Adds the report to `document`, prints its notes on stderr and returns what was skipped as text.
std::string report_input(const InputReport& report, size_t skipped_file_count, Json& document) {
  for (const std::string& note : report.notes) print_diagnostic("note: " + note);
  uint64_t skipped_row_count = 0;
  std::vector<std::string> reasons;
  for (const auto& [reason, count] : report.skipped_row_counts) {
    skipped_row_count += count;
    reasons.push_back(format_text("{} {}", count, escape_control_characters(reason)));
  }
  document["skipped_file_count"] = skipped_file_count;
  document["skipped_row_count"] = skipped_row_count;
  document["skipped_rows"] = Json::object();
  for (const auto& [reason, count] : report.skipped_row_counts) document["skipped_rows"][reason] = count;
  document["notes"] = report.notes;
  std::string text;
  if (skipped_file_count > 0) text += format_text("Skipped {} files without new records.\n", skipped_file_count);
  if (!reasons.empty()) text += format_text("Skipped {} rows: {}.\n", skipped_row_count, boost::join(reasons, ", "));
  return text;
}

Json format_record(const Schema& schema, Block& block, size_t row) {
  Json record;
  for (size_t index = 0; index < schema.columns.size(); ++index) {
    std::vector<Word> words;
    for (const uint32_t word : schema.list_words(index)) words.push_back(block.get_words(word)[row]);
    record[schema.columns[index].name] = format_json_value(schema.columns[index].type, words);
  }
  record["sign"] = block.get_words(schema.get_sign_word())[row] == 1 ? 1 : -1;
  return record;
}

void print_outcome(const IngestOutcome& outcome, const IngestArguments& arguments, const CommandContext& context) {
  const IngestReceipt receipt = outcome.receipt.value_or(IngestReceipt());
  Json document = {{"batch_id", outcome.receipt ? Json(outcome.batch_id) : Json()},
                   {"sequence", outcome.receipt ? Json(receipt.sequence) : Json()},
                   {"record_count", receipt.record_count},
                   {"duplicate", receipt.is_duplicate},
                   {"restored", receipt.is_restored},
                   {"expired_record_count", receipt.expired_record_count}};
  std::string text = format_text("{} {} records in {}", receipt.is_duplicate ? "Already stored:" : "Stored",
                                 receipt.record_count, arguments.dataset);
  if (outcome.receipt)
    text += format_text(" as batch {}, sequence {}", escape_control_characters(outcome.batch_id), receipt.sequence);
  text += ".\n";
  if (receipt.is_restored) text += "Restored the records of this batch that the cluster had lost.\n";
  text += report_input(outcome.report, outcome.skipped_file_count, document);
  if (receipt.expired_record_count > 0)
    text += format_text("Skipped {} records below the dataset's expiry watermark.\n", receipt.expired_record_count);
  if (arguments.is_following && context.is_json) return write_to_stdout(format_json(document) + '\n');
  context.print_result(document, text);
}

void preview_input(const IngestArguments& arguments, CommandContext& context) {
  std::optional<RegistryView> registry;
  if (arguments.skips_stored_files) registry.emplace(context.get_cluster(), arguments.dataset);
  FileSelection selection =
      select_files(resolve_input_options(arguments, context), registry ? &*registry : nullptr, arguments);
  if (selection.files.empty())
    return print_outcome({.skipped_file_count = selection.skipped_file_count}, arguments, context);
  DigestingReader reader(selection.options, selection.files, selection.listing);
  const Schema& schema = reader.get_schema();
  if (arguments.sort_key) parse_sort_key(schema, *arguments.sort_key);
  Json records = Json::array();
  // One thread keeps the records in input order.
  InputReport report = reader.read_new_records(1, [&](Block& block) {
    for (size_t row = 0; row < block.get_row_count() && records.size() < kPreviewRowCount; ++row) {
      records.push_back(format_record(schema, block, row));
    }
    return reader.compute_checksums(block);
  });
  report.notes.merge(selection.skipped_files.notes);
  if (arguments.batch_id.empty()) check_files_differ(selection.files);
  const MappingDescription& mapping = reader.get_mapping();
  Json document = {{"format", mapping.format_name},
                   {"schema", format_schema(schema)},
                   {"mapping", Json::object()},
                   {"records", records},
                   {"record_count", report.record_count}};
  std::vector<std::vector<std::string>> mapping_rows = {{"COLUMN", "TYPE", "FROM"}};
  for (const auto& [name, source] : mapping.column_sources) {
    const auto index = schema.find_column(name);
    document["mapping"][name] = source;
    mapping_rows.push_back({name, index ? format_column_type(schema.columns[*index].type) : "", source});
  }
  std::vector<std::vector<std::string>> record_rows(1);
  for (const Json& record : records) {
    record_rows.emplace_back();
    for (const auto& [name, value] : record.items()) {
      if (record_rows.size() == 2) record_rows[0].push_back(name);
      record_rows.back().push_back(value.is_string() ? value.get<std::string>() : format_json(value));
    }
  }
  const std::string skipped_text = report_input(report, selection.skipped_file_count, document);
  context.print_result(
      document, format_text("Format: {}\n\n{}\n{}{} records are valid; nothing was stored.\n{}", mapping.format_name,
                            format_table(mapping_rows), records.empty() ? "" : format_table(record_rows) + '\n',
                            report.record_count, skipped_text));
}

void run_ingest(const IngestArguments& arguments, CommandContext& context) {
  if (arguments.is_dry_run) return preview_input(arguments, context);
  const auto resolve_options = [&] { return resolve_input_options(arguments, context); };
  const auto print_receipt = [&](const IngestOutcome& outcome) { print_outcome(outcome, arguments, context); };
  if (!arguments.is_following) return print_receipt(ingest_files(context.get_cluster(), arguments, resolve_options));
  for (const std::string& path : arguments.input.paths)
    check_input(std::filesystem::is_directory(path), "--follow needs directories, but {} is not one", path);
  check_input(arguments.interval_seconds >= 0.1 && arguments.interval_seconds <= 86'400,
              "--interval {} must be from 0.1 to 86400", arguments.interval_seconds);
  validate_value_options(arguments.input.values);
  follow_files(context, arguments, Duration(std::llround(1000 * arguments.interval_seconds)), resolve_options,
               print_receipt);
}

void add_ingest_command(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<IngestArguments>();
  arguments->thread_count = std::min(get_cpu_count(), kMaxIngestThreadCount);
  CLI::App& command = *app.add_subcommand("ingest", "Store files as one atomic batch");
  command.add_option("DATASET", arguments->dataset, "Dataset, created on first use")->required();
  command
      .add_option("FILE", arguments->input.paths, "Files, directories, or - for stdin; gzip and zstd are decompressed")
      ->required();
  command.add_option("--schema", arguments->schema_name,
                     "flow, edge or a JSON file; by default, the dataset's or inferred");
  command.add_option("--batch-id", arguments->batch_id,
                     "Makes a repeat of this batch store nothing; by default, generated");
  command.add_flag("--skip-stored", arguments->skips_stored_files,
                   "Store only the files that are not stored yet, and the new rows of those that have grown");
  command.add_flag("--store-rewritten", arguments->input.stores_rewritten_files,
                   "Store a file in full if it has replaced a stored one at its path, even if they share rows");
  command.add_option("--replace", arguments->replaced_id, "Remove the records of this batch in the same commit")
      ->type_name("BATCH_ID")
      ->excludes("--skip-stored");
  command.add_flag("--retract", arguments->input.is_retraction, "Negate the sign of every record");
  command.add_option("--replicas", arguments->replica_count, "Copies of each segment, at least 2");
  add_sort_key_option(command, "--sort-key", arguments->sort_key,
                      "Storage order of a new dataset; by default, the 5-tuple of flows");
  command.add_option("--threads", arguments->thread_count, "Reader threads; by default, one per CPU")
      ->check(CLI::Range(size_t{1}, kMaxIngestThreadCount));
  command.add_flag("--dry-run", arguments->is_dry_run,
                   "Show the mapping and first records, check every row and store nothing");
  command
      .add_flag("--follow", arguments->is_following,
                "Keep storing each finished file of the directories once, until SIGTERM")
      ->excludes("--batch-id", "--replace", "--dry-run");
  command
      .add_option("--interval", arguments->interval_seconds,
                  "A file is finished once it is unchanged for this long; by default, 30")
      ->type_name("SECONDS")
      ->needs("--follow");
  add_input_options(command, *arguments);
  command.footer(R"(Examples:
  tercet ingest flows flows/*.parquet --schema flow --batch-id 2026-01-05
  tercet ingest flows /var/spool/flows --skip-stored
  tercet ingest flows /var/spool/flows --follow
  tercet ingest flows corrected.csv --batch-id 2026-01-05b --replace 2026-01-05
  nfdump -r nfcapd.202601050000 -o csv | tercet ingest flows - --timezone Europe/Paris
  tercet ingest links links.csv --map src_device=local --map dst_device=remote --dry-run)");
  command.callback([arguments, &context] { run_ingest(*arguments, context); });
}

const CommandRegistration kRegistration(20, add_ingest_command);

}  // namespace
}  // namespace tercet
