// `tercet ingest`.
#include <malloc.h>
#include <boost/algorithm/string/join.hpp>
#include <ranges>

#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "cli/command.h"
#include "cli/files/ingest_digests.h"
#include "cli/files/input_arguments.h"
#include "cli/terminal.h"
#include "client/ingest_session.h"
#include "formats/input/input_reader.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr size_t kMaxThreadCount = 16;  // Bounds the client's memory.
constexpr size_t kPreviewRowCount = 10;
// Limits on the exporters that the leader compares with those of earlier ingests.
constexpr size_t kMaxReportedExporterCount = 4096;
constexpr size_t kMaxReportedExporterSize = 64;

struct IngestArguments : InputArguments {
  std::string dataset;
  std::string batch_id;
  std::string schema_name;
  std::optional<uint32_t> replica_count;
  size_t thread_count = std::min(get_cpu_count(), kMaxThreadCount);
  bool is_dry_run = false;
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

std::string describe_columns(const Schema& schema) {
  std::vector<std::string> columns;
  columns.reserve(schema.columns.size());
  for (const Column& column : schema.columns) columns.push_back(column.name + ' ' + format_column_type(column.type));
  return boost::join(columns, ", ");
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
  check_input(*expected == schema, "--schema {} does not match the schema of dataset \"{}\": {}", arguments.schema_name,
              arguments.dataset, describe_columns(schema));
}

InputOptions resolve_input_options(const IngestArguments& arguments, CommandContext& context) {
  InputOptions options = arguments.input;
  options.field_names = parse_assignments("--map", arguments.mappings);
  options.constants = parse_assignments("--set", arguments.constants);
  if (!arguments.schema_name.empty()) options.schema = load_schema(arguments.schema_name);
  if (arguments.is_dry_run && context.cluster_location.empty()) return options;
  const auto defaults = find_dataset_defaults(context.get_cluster(), arguments.dataset);
  if (!defaults) {
    check_input(!options.is_retraction || options.schema,
                "--retract: dataset \"{}\" does not exist; to create it with retractions, pass --schema",
                arguments.dataset);
    return options;
  }
  check_dataset_schema(arguments, options.schema, defaults->schema);
  options.schema = defaults->schema;
  options.kept_fields.clear();
  options.dataset_timezone = defaults->timezone;
  return options;
}

InputReport read_with_progress(InputReader& reader, size_t thread_count, const BlockConsumer& consume_block) {
  ProgressLine progress_line;
  std::atomic<uint64_t> record_count = 0;
  const auto start_time = Clock::now();
  return reader.read_blocks(thread_count, [&](Block& block, size_t file_index) {
    consume_block(block, file_index);
    const uint64_t total_count = record_count += block.get_row_count();
    const auto fraction = reader.get_progress();
    progress_line.show_text(format_text("ingest: {}{} records, {:.1f}M/s",
                                        fraction ? format_text("{:.0f}%, ", 100 * *fraction) : "", total_count,
                                        total_count / 1e6 / get_seconds_since(start_time)));
  });
}

// Adds the report to `document`, prints its notes on stderr and returns its skipped rows as text.
std::string report_input(const InputReport& report, Json& document) {
  for (const std::string& note : report.notes) print_diagnostic("note: " + note);
  uint64_t skipped_row_count = 0;
  std::vector<std::string> reasons;
  for (const auto& [reason, count] : report.skipped_row_counts) {
    skipped_row_count += count;
    reasons.push_back(format_text("{} {}", count, escape_control_characters(reason)));
  }
  document["skipped_row_count"] = skipped_row_count;
  document["skipped_rows"] = Json::object();
  for (const auto& [reason, count] : report.skipped_row_counts) document["skipped_rows"][reason] = count;
  document["notes"] = report.notes;
  return reasons.empty() ? "" : format_text("Skipped {} rows: {}.\n", skipped_row_count, boost::join(reasons, ", "));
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

void preview_input(InputReader& reader, bool has_batch_id, const CommandContext& context) {
  const Schema& schema = reader.get_schema();
  Json records = Json::array();
  FileDigests digests(reader.get_files());
  // One thread keeps the records in input order.
  const InputReport report = read_with_progress(reader, 1, [&](Block& block, size_t file_index) {
    digests.add_block(file_index, block.get_row_count(), compute_block_checksums(block, schema.get_word_count()));
    for (size_t row = 0; row < block.get_row_count() && records.size() < kPreviewRowCount; ++row) {
      records.push_back(format_record(schema, block, row));
    }
  });
  if (!has_batch_id) digests.check_files_differ();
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
  const std::string skipped_text = report_input(report, document);
  context.print_result(
      document, format_text("Format: {}\n\n{}\n{}{} records are valid; nothing was stored.\n{}", mapping.format_name,
                            format_table(mapping_rows), records.empty() ? "" : format_table(record_rows) + '\n',
                            report.record_count, skipped_text));
}

struct MemoryLimits {
  size_t thread_count = kMaxThreadCount;
  size_t open_segment_bytes = 0;
};

// Keeps the client under 512 MiB. Flows compress well, and wide records need the largest buffers per thread.
MemoryLimits choose_memory_limits(const Schema& schema) {
  constexpr size_t kMaxNarrowWordCount = 32;
  if (schema.get_word_count() > kMaxNarrowWordCount) return {.thread_count = 6, .open_segment_bytes = 96 * kMiB};
  const std::vector<Column> flow_columns = find_builtin_schema("flow").value().columns;
  if (std::ranges::equal(schema.columns | std::views::take(flow_columns.size()), flow_columns))
    return {.open_segment_bytes = 192 * kMiB};
  return {.open_segment_bytes = 128 * kMiB};
}

void run_ingest(const IngestArguments& arguments, CommandContext& context) {
  InputReader reader(resolve_input_options(arguments, context));
  const bool has_batch_id = !arguments.batch_id.empty();
  if (arguments.is_dry_run) return preview_input(reader, has_batch_id, context);
  if (reader.is_schema_inferred())
    print_diagnostic("note: inferred the schema " + describe_columns(reader.get_schema()));
  const std::string batch_id = has_batch_id ? arguments.batch_id : generate_random_id();
  if (!has_batch_id) print_diagnostic("batch_id: " + batch_id);

  const MemoryLimits limits = choose_memory_limits(reader.get_schema());
  const size_t thread_count = std::min(arguments.thread_count, limits.thread_count);
  // Otherwise glibc raises its mmap threshold, and each thread's heap keeps the Parquet pages that it has freed.
  // Segment chunks of 256 KiB and text chunks of 512 KiB stay in the heap.
  const bool is_parquet = reader.get_mapping().format_name.contains("Parquet");
  mallopt(M_MMAP_THRESHOLD, is_parquet ? 300 * kKiB : 768 * kKiB);
  mallopt(M_TRIM_THRESHOLD, is_parquet ? 512 * kKiB : 2 * kMiB);
  if (is_parquet) mallopt(M_ARENA_MAX, 4);
  IngestSession session(context.get_cluster(), {.dataset = arguments.dataset,
                                                .batch_id = batch_id,
                                                .schema = reader.get_schema(),
                                                .replica_count = arguments.replica_count,
                                                .estimated_record_count = reader.estimate_record_count(),
                                                .has_explicit_batch_id = has_batch_id,
                                                .open_segment_bytes = limits.open_segment_bytes});
  FileDigests digests(reader.get_files());
  const InputReport report = read_with_progress(reader, thread_count, [&](Block& block, size_t file_index) {
    digests.add_block(file_index, block.get_row_count(), session.append_block(block));
  });
  if (!has_batch_id) digests.check_files_differ();
  IngestProvenance provenance{.files = digests.list_digests(), .timezone = arguments.input.values.timezone};
  for (const auto& [id, name] : report.exporter_names | std::views::take(kMaxReportedExporterCount)) {
    provenance.exporter_names.emplace(id, name.substr(0, kMaxReportedExporterSize));
  }
  const IngestReceipt receipt = session.commit_batch(provenance);

  Json document = {{"batch_id", batch_id},
                   {"sequence", receipt.sequence},
                   {"record_count", receipt.record_count},
                   {"duplicate", receipt.is_duplicate},
                   {"restored", receipt.is_restored},
                   {"expired_record_count", receipt.expired_record_count}};
  std::string text = format_text("{} {} records in {} as batch {}, sequence {}.\n",
                                 receipt.is_duplicate ? "Already stored:" : "Stored", receipt.record_count,
                                 arguments.dataset, escape_control_characters(batch_id), receipt.sequence);
  if (receipt.is_restored) text += "Restored the records of this batch that the cluster had lost.\n";
  text += report_input(report, document);
  if (receipt.expired_record_count > 0)
    text += format_text("Skipped {} records below the dataset's expiry watermark.\n", receipt.expired_record_count);
  context.print_result(document, text);
}

void add_ingest_command(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<IngestArguments>();
  CLI::App& command = *app.add_subcommand("ingest", "Store files as one atomic batch");
  command.add_option("DATASET", arguments->dataset, "Dataset, created on first use")->required();
  command
      .add_option("FILE", arguments->input.paths, "Files, directories, or - for stdin; gzip and zstd are decompressed")
      ->required();
  command.add_option("--schema", arguments->schema_name,
                     "flow, edge or a JSON file; by default, the dataset's or inferred");
  command.add_option("--batch-id", arguments->batch_id,
                     "Makes a repeat of this batch store nothing; by default, generated");
  command.add_flag("--retract", arguments->input.is_retraction, "Negate the sign of every record");
  command.add_option("--replicas", arguments->replica_count, "Copies of each segment, at least 2");
  command.add_option("--threads", arguments->thread_count, "Reader threads; by default, one per CPU")
      ->check(CLI::Range(size_t{1}, kMaxThreadCount));
  command.add_flag("--dry-run", arguments->is_dry_run,
                   "Show the mapping and first records, check every row and store nothing");
  add_input_options(command, *arguments);
  command.footer(R"(Examples:
  tercet ingest flows flows/*.parquet --schema flow --batch-id 2026-01-05
  nfdump -r nfcapd.202601050000 -o csv | tercet ingest flows - --timezone Europe/Paris
  tercet ingest links links.csv --map src_device=local --map dst_device=remote --dry-run)");
  command.callback([arguments, &context] { run_ingest(*arguments, context); });
}

const CommandRegistration kRegistration(20, add_ingest_command);

}  // namespace
}  // namespace tercet
