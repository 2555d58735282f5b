// `tercet plan`, for the live cluster or a hypothetical one.

#include "base/number.h"
#include "base/units.h"
#include "cli/batch_report.h"
#include "cli/command.h"
#include "cli/hypothetical_days.h"
#include "cli/manifest_file.h"
#include "cli/terminal.h"
#include "jobs/planner.h"
#include "planning/manifest_resolution.h"
#include "storage/sort_key.h"
#include "task/worker_memory.h"

namespace tercet {
namespace {

// Typical of packed flow records, without and with a sort key.
constexpr double kStoredFraction = 0.42;
constexpr double kOrderedStoredFraction = 0.271;
constexpr double kRetractionFraction = 0.05;
// A hypothetical machine has 10 Gbit/s and an NVMe disk.
constexpr double kHypotheticalNetworkBytesPerSecond = 1.25e9;
constexpr double kHypotheticalDiskBytesPerSecond = 2e9;

struct PlanArguments {
  Path manifest_path;
  std::vector<std::string> parameters;
  uint32_t worker_count = 0;
  uint32_t thread_count = 16;
  std::string memory = "64GB";
  std::string free_disk = "4TB";
  std::optional<double> disk_operations;
  std::optional<uint32_t> machine_count;
  std::optional<uint32_t> core_count;
  std::optional<std::string> machine_memory;
  std::optional<std::string> bandwidth;
  std::optional<std::string> disk_bandwidth;
  std::optional<uint32_t> rack_size;
  std::optional<std::string> rack_bandwidth;
  bool exports_to_worker_disks = false;
  std::optional<uint32_t> day_count;
  // Each entry is VALUE, for every dataset, or DATASET=VALUE.
  std::vector<std::string> record_counts;
  std::vector<std::string> sizes;
  std::vector<std::string> schemas;
  std::vector<std::string> device_counts;
  std::vector<std::string> link_counts;
};

std::optional<std::string> find_dataset_value(const std::vector<std::string>& entries, const std::string& dataset) {
  std::optional<std::string> value;
  for (const std::string& entry : entries) {
    if (entry.starts_with(dataset + '=')) return entry.substr(dataset.size() + 1);
    if (!entry.contains('=')) value = entry;
  }
  return value;
}

uint64_t parse_count(std::string_view option, std::string_view text) {
  const double count = try_parse_number<double>(text).value_or(-1);
  check_input(count >= 0 && count <= 1e17, "{} \"{}\" is not a number from 0 to 1e17", option, text);
  return static_cast<uint64_t>(count);
}

DatasetProfile build_dataset_profile(const PlanArguments& arguments, const JobSpec& job) {
  const bool is_graph = job.kind == "components";
  const std::string schema = find_dataset_value(arguments.schemas, job.dataset).value_or(is_graph ? "edge" : "flow");
  const std::optional<Schema> builtin_schema = find_builtin_schema(schema);
  DatasetProfile profile{builtin_schema ? *builtin_schema : parse_schema(parse_json(read_file(schema), schema))};
  const auto record_count = find_dataset_value(arguments.record_counts, job.dataset);
  const auto size = find_dataset_value(arguments.sizes, job.dataset);
  check_input(record_count || size, "dataset \"{}\" needs --records or --bytes", job.dataset);
  profile.sort_key_words = list_sort_key_words(profile.schema, get_default_sort_key(profile.schema));
  const bool is_ordered = !profile.sort_key_words.empty();
  const double record_size =
      (is_ordered ? kOrderedStoredFraction : kStoredFraction) * profile.schema.get_raw_record_size();
  profile.record_count = record_count ? parse_count("--records", *record_count)
                                      : static_cast<uint64_t>(parse_byte_size(*size) / record_size);
  profile.stored_bytes = size ? parse_byte_size(*size) : static_cast<uint64_t>(profile.record_count * record_size);
  profile.retraction_count = static_cast<uint64_t>(profile.record_count * kRetractionFraction);
  profile.segment_count =
      std::max<uint64_t>(profile.stored_bytes / (32 * kMiB),
                         std::min<uint64_t>(20 * arguments.worker_count, profile.record_count / 4096 + 1));
  if (is_ordered) {
    profile.ordered_record_count = profile.record_count;
    profile.sorted_run_count = profile.segment_count;
  }
  const auto device_count = find_dataset_value(arguments.device_counts, job.dataset);
  const auto link_count = find_dataset_value(arguments.link_counts, job.dataset);
  if (is_graph && (device_count || link_count)) {
    profile.summary =
        RecordSummary::assume_graph(device_count ? parse_count("--devices", *device_count) : 2 * profile.record_count,
                                    link_count ? parse_count("--links", *link_count) : profile.record_count);
  }
  return profile;
}

std::optional<double> parse_rate(const std::optional<std::string>& text) {
  return text.transform([](const std::string& size) { return std::max<double>(1, parse_byte_size(size)); });
}

ClusterProfile build_hypothetical_cluster(const PlanArguments& arguments) {
  const uint64_t memory_bytes = parse_byte_size(arguments.memory);
  check_input(memory_bytes >= kMinWorkerMemoryBytes, "--memory {} is below the minimum of 32MiB", arguments.memory);
  ClusterProfile cluster = build_cluster_profile(
      arguments.worker_count, std::min<uint64_t>(arguments.thread_count, memory_bytes / (32 * kMiB)), memory_bytes);
  cluster.machine_count = arguments.machine_count.value_or(cluster.worker_count);
  check_input(cluster.machine_count <= cluster.worker_count, "--machines {} exceeds --workers {}",
              cluster.machine_count, cluster.worker_count);
  const uint32_t machine_worker_count = divide_rounding_up(cluster.worker_count, cluster.machine_count);
  cluster.machine_core_count = arguments.core_count.value_or(machine_worker_count * cluster.thread_count);
  cluster.machine_memory_bytes =
      arguments.machine_memory.transform(parse_byte_size).value_or(machine_worker_count * memory_bytes);
  cluster.has_tls = cluster.machine_count > 1;
  cluster.free_disk_bytes = parse_byte_size(arguments.free_disk) / machine_worker_count;
  cluster.file_system_worker_count = machine_worker_count;
  cluster.task_memory_bytes = divide_worker_memory(memory_bytes, cluster.thread_count, cluster.has_tls).task_bytes;
  set_machine_rates(cluster, {parse_rate(arguments.bandwidth).value_or(kHypotheticalNetworkBytesPerSecond),
                              parse_rate(arguments.disk_bandwidth).value_or(kHypotheticalDiskBytesPerSecond),
                              arguments.disk_operations});
  cluster.holds_exports = arguments.exports_to_worker_disks;
  cluster.rack_machine_count = arguments.rack_size.value_or(0);
  cluster.rack_bytes_per_second = parse_rate(arguments.rack_bandwidth).value_or(0);
  return cluster;
}

Json plan_on_cluster(CommandContext& context, const PlanArguments& arguments, const Json& manifest) {
  Json request = {{"manifest", manifest}};
  if (const auto rate = parse_rate(arguments.bandwidth)) request["network_bytes_per_second"] = *rate;
  if (const auto rate = parse_rate(arguments.disk_bandwidth)) request["disk_bytes_per_second"] = *rate;
  if (arguments.disk_operations) request["disk_operations_per_second"] = *arguments.disk_operations;
  if (arguments.rack_size) request["rack_size"] = *arguments.rack_size;
  if (const auto rate = parse_rate(arguments.rack_bandwidth)) request["rack_bytes_per_second"] = *rate;
  if (arguments.exports_to_worker_disks) request["export_to_worker_disks"] = true;
  return context.get_cluster().call_api("POST", "/v1/plan", request);
}

Json plan_hypothetically(const PlanArguments& arguments, const Json& document) {
  Manifest manifest = parse_manifest(document);
  const ClusterProfile cluster = build_hypothetical_cluster(arguments);
  DatasetProfiles datasets;
  for (const JobSpec& job : manifest.jobs) {
    if (!manifest.invalid_reasons.contains(job.index) && !datasets.contains(job.dataset))
      datasets[job.dataset] = build_dataset_profile(arguments, job);
  }
  manifest = resolve_manifest(std::move(manifest), datasets, get_unix_milliseconds());
  for (auto& [name, dataset] : datasets)
    dataset.time_buckets = build_day_buckets(manifest, name, dataset, arguments.day_count);
  return describe_plan(manifest, datasets, cluster);
}

void add_plan_command(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<PlanArguments>();
  CLI::App* command = app.add_subcommand("plan", "Print each job's rounds, bytes and memory; run nothing");
  command->footer(
      "Examples:\n  tercet plan nightly.json\n  tercet plan nightly.json --workers 1000 --memory 64GB --records "
      "flows=3e13 --records links=1e10");
  command->add_option("manifest", arguments->manifest_path, "The batch's JSON file, or - for stdin")->required();
  command->add_option("--param", arguments->parameters, "Replace ${NAME} in the manifest")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  CLI::Option* workers =
      command->add_option("--workers", arguments->worker_count, "Plan for a hypothetical cluster of this size")
          ->check(CLI::Range(1, 100'000));
  command->add_option("--threads", arguments->thread_count, "Threads per worker")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str()
      ->needs(workers);
  command->add_option("--memory", arguments->memory, "Memory per worker")->capture_default_str()->needs(workers);
  command->add_option("--disk", arguments->free_disk, "Free disk space per machine")
      ->capture_default_str()
      ->needs(workers);
  command->add_option("--machines", arguments->machine_count, "Machines; by default one per worker")
      ->check(CLI::Range(1, 100'000))
      ->needs(workers);
  command->add_option("--cores", arguments->core_count, "Cores per machine; by default one per thread")
      ->check(CLI::Range(1, 100'000))
      ->needs(workers);
  command
      ->add_option("--machine-memory", arguments->machine_memory, "Memory per machine; by default that of its workers")
      ->needs(workers);
  command->add_option(
      "--bandwidth", arguments->bandwidth,
      "Bytes per second that a machine sends in an all-to-all; by default the cluster's, or 1.25GB with --workers");
  command->add_option("--disk-bandwidth", arguments->disk_bandwidth,
                      "Bytes per second of a machine's disks; by default the cluster's, or 2GB with --workers");
  command
      ->add_option("--disk-operations", arguments->disk_operations,
                   "Operations per second of a machine's disks; by default 20000")
      ->check(CLI::Range(1.0, 1e9));
  CLI::Option* rack_size =
      command->add_option("--rack-size", arguments->rack_size, "Machines per rack")->check(CLI::Range(1, 100'000));
  command
      ->add_option("--rack-bandwidth", arguments->rack_bandwidth,
                   "Bytes per second of a rack's uplink, in each direction; by default unlimited")
      ->needs(rack_size);
  command->add_flag("--export-to-worker-disks", arguments->exports_to_worker_disks,
                    "Reserve space for the exports on the workers' disks");
  command
      ->add_option("--days", arguments->day_count,
                   "Days over which the records are spread; by default those that the time filters span")
      ->check(CLI::Range(1U, kMaxHypotheticalDayCount))
      ->needs(workers);
  const auto add_dataset_option = [&](const std::string& name, std::vector<std::string>& values,
                                      const std::string& description) {
    command->add_option(name, values, description)
        ->type_name("[DATASET=]VALUE")
        ->allow_extra_args(false)
        ->needs(workers);
  };
  add_dataset_option("--records", arguments->record_counts, "Record count, such as 3e13");
  add_dataset_option("--bytes", arguments->sizes, "Stored size of one replica, such as 60TB");
  add_dataset_option("--schema", arguments->schemas, "flow, edge or a file; by default edge for components, else flow");
  add_dataset_option("--devices", arguments->device_counts, "Distinct devices of a link log; by default 2 per record");
  add_dataset_option("--links", arguments->link_counts, "Distinct links of a link log; by default 1 per record");
  command->callback([&context, arguments] {
    std::vector<std::string> warnings;
    const Json manifest = read_manifest_file(arguments->manifest_path, arguments->parameters, warnings);
    for (const std::string& warning : warnings) print_warning(warning);
    const Json plan = arguments->worker_count > 0 ? plan_hypothetically(*arguments, manifest)
                                                  : plan_on_cluster(context, *arguments, manifest);
    context.exit_status = get_exit_status(plan["jobs"]);
    context.print_result(plan, format_plan(plan));
  });
}

const CommandRegistration kRegistration(39, add_plan_command);

}  // namespace
}  // namespace tercet
