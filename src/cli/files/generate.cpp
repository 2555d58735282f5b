// `tercet generate`.
#include <atomic>

#include "base/error.h"
#include "base/parallel.h"
#include "cli/command.h"
#include "cli/files/generate_records.h"
#include "cli/terminal.h"
#include "formats/output/record_writer.h"

namespace tercet {
namespace {

constexpr uint64_t kRecordsPerFile = 1'000'000;
constexpr uint64_t kMaxRecordCount = kRecordsPerFile * 1'000'000;  // File numbers have six digits.
constexpr size_t kMaxThreadCount = 16;

struct GenerateArguments {
  Path output_directory;
  uint64_t flow_count = 1'000'000;
  uint64_t link_event_count = 200'000;
  uint64_t seed = 0;
  std::string format = "parquet";
};

struct Dataset {
  Path directory;
  Schema schema;
  uint64_t record_count = 0;
  void (*generate_record)(uint64_t seed, uint64_t record_count, uint64_t index, std::span<Word> words) = nullptr;
};

void write_part(const GenerateArguments& arguments, const Dataset& dataset, uint64_t file_index,
                const std::function<void(size_t)>& report_rows) {
  const std::string name = format_text("part-{:06}.{}", file_index, arguments.format);
  const Path temporary_path = dataset.directory / ('.' + name);
  const auto writer = create_record_writer(parse_output_format(arguments.format), dataset.schema, /*has_sign=*/true);
  writer->open_file(temporary_path);
  Block block(get_unlimited_budget(), dataset.schema.get_word_count());
  std::vector<Word> words(block.get_word_count());
  const uint64_t end = std::min((file_index + 1) * kRecordsPerFile, dataset.record_count);
  for (uint64_t start = file_index * kRecordsPerFile; start < end; start += block.get_capacity()) {
    block.set_row_count(std::min<uint64_t>(block.get_capacity(), end - start));
    for (size_t row = 0; row < block.get_row_count(); ++row) {
      dataset.generate_record(arguments.seed, dataset.record_count, start + row, words);
      for (size_t word = 0; word < words.size(); ++word) block.get_mutable_words(word)[row] = words[word];
    }
    writer->append_block(block);
    report_rows(block.get_row_count());
  }
  writer->finish_file();
  std::filesystem::rename(temporary_path, dataset.directory / name);
}

void run_generate(const GenerateArguments& arguments, const CommandContext& context) {
  const std::array<Dataset, 2> datasets = {
      {{arguments.output_directory / "flows", *find_builtin_schema("flow"), arguments.flow_count, generate_flow},
       {arguments.output_directory / "links", *find_builtin_schema("edge"), arguments.link_event_count,
        generate_link_event}}};
  std::vector<std::pair<const Dataset*, uint64_t>> parts;
  for (const Dataset& dataset : datasets) {
    if (dataset.record_count == 0) continue;
    check_input(!exists(dataset.directory) || is_empty(dataset.directory), "{} is not empty",
                dataset.directory.string());
    create_directories(dataset.directory);
    for (uint64_t index = 0; index * kRecordsPerFile < dataset.record_count; ++index)
      parts.emplace_back(&dataset, index);
  }
  std::atomic<size_t> next_part_index = 0;
  std::atomic<uint64_t> written_count = 0;
  ProgressLine progress_line;
  run_in_parallel(std::min(get_cpu_count(), kMaxThreadCount), [&](size_t) {
    for (size_t index = next_part_index++; index < parts.size(); index = next_part_index++) {
      write_part(arguments, *parts[index].first, parts[index].second, [&](size_t row_count) {
        progress_line.show_text(format_text("generate: {} of {} records", written_count += row_count,
                                            arguments.flow_count + arguments.link_event_count));
      });
    }
  });
  progress_line.erase_line();
  context.print_result(
      {{"flow_count", arguments.flow_count},
       {"link_event_count", arguments.link_event_count},
       {"file_count", parts.size()}},
      format_text("Wrote {} flows and {} link events under {}.\n", arguments.flow_count, arguments.link_event_count,
                  escape_control_characters(arguments.output_directory.string())));
}

void add_generate_command(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<GenerateArguments>();
  const CLI::Range count_range(uint64_t{0}, kMaxRecordCount);
  CLI::App& command =
      *app.add_subcommand("generate", "Write synthetic flows and link events, skewed and with retractions");
  command.option_defaults()->always_capture_default();
  command.add_option("--output", arguments->output_directory, "Directory that receives flows/ and links/")->required();
  command.add_option("--records", arguments->flow_count, "Flow records")->check(count_range);
  command.add_option("--links", arguments->link_event_count, "Link events")->check(count_range);
  command.add_option("--seed", arguments->seed, "The same seed and counts give the same records");
  command.add_option("--format", arguments->format, "File format")->check(CLI::IsMember({"parquet", "csv"}));
  command.footer(
      "Example:\n  tercet generate --output data --records 2000000 --links 400000 && tercet ingest flows data/flows");
  command.callback([arguments, &context] { run_generate(*arguments, context); });
}

const CommandRegistration kRegistration(90, add_generate_command);

}  // namespace
}  // namespace tercet
