// tercet cluster up|status|start|stop|down|restart|wait
#include <unistd.h>

#include "base/object_url.h"
#include "base/units.h"
#include "cli/cluster_options.h"
#include "cli/output_path.h"
#include "cli/terminal.h"
#include "client/cluster_processes.h"
#include "rpc/caller.h"

namespace tercet {
namespace {

constexpr uint32_t kDefaultWaitSeconds = 600;
constexpr Duration kFirstReportDelay = 2s;
constexpr Duration kReportInterval = 10s;
constexpr Duration kRepeatInterval = 60s;

std::string format_status(const ClusterStatus& cluster) {
  std::vector<std::vector<std::string>> rows = {
      {"ID", "STATE", "PID", "ADDRESS", "RACK", "PEAK MEMORY", "VERSION", "NOTE"}};
  for (const ProcessStatus& status : cluster.processes) {
    const ProcessEntry& process = status.process;
    const std::string role = status.is_leader ? "leader" : status.is_draining ? "draining" : "";
    rows.push_back(
        {process.id, std::string(get_state_name(status.state)), status.pid ? std::to_string(*status.pid) : "-",
         get_public_address(process), process.rack.empty() ? "-" : process.rack,
         status.peak_memory_bytes > 0 ? format_byte_size(status.peak_memory_bytes) : "-", status.version.value_or("-"),
         role + (role.empty() || status.detail.empty() ? "" : "; ") + status.detail});
  }
  if (!cluster.refusal.empty()) return format_table(rows) + escape_control_characters(cluster.refusal) + '\n';
  if (cluster.leader_view.is_null()) return format_table(rows) + "No coordinator leads.\n";
  const bool is_finalized = cluster.leader_view.value("is_finalized", true);
  return format_table(rows) + (is_finalized ? "" : "An upgrade is in progress; `tercet cluster finalize` ends it.\n") +
         format_text("Under-replicated segments: {}\n",
                     format_json(cluster.leader_view.at("under_replicated_segment_count")));
}

void run_up(CommandContext& context, const ProvisioningOptions& options) {
  const Path directory = get_administrator_directory(context);
  check_provisioning_options(options);
  const bool is_new = !ClusterLayout::has_layout(directory);
  check_input(!is_new || options.worker_count, "--workers is required to create the cluster {}", directory.string());
  create_private_directory(directory);
  const File lock = lock_cluster_directory(directory);
  const bool is_local = !ClusterLayout::has_layout(directory) || ClusterLayout::read_layout(directory).is_local;
  check_input(is_local || options == ProvisioningOptions{},
              "{} comes from `tercet cluster init`, which sets its options", directory.string());
  const ClusterLayout layout =
      is_local ? provision_local_cluster(directory, options) : ClusterLayout::read_layout(directory);
  WaitReporter progress;
  ClusterStatus status = start_cluster(layout, progress.get_callback());
  if (is_new && !status.leader_view.value("is_finalized", true)) {
    // The leader does this too, but possibly after the first ingest.
    request_finalization(context.get_cluster());
    status = read_cluster_status(layout, context.get_cluster().get_credentials());
  }
  progress.erase_line();
  const std::string name = escape_control_characters(layout.directory.string());
  const std::string url = format_url(layout);
  Json document = describe_status(layout, status);
  document["url"] = url;
  context.print_result(
      document, is_local
                    ? format_text("Cluster {} is up: workers={} coordinators={}\nURL: {}\n"
                                  "A browser shows the status page there; the password is in {}/credentials/token.\n",
                                  name, layout.count_role(kWorkerRole), layout.count_role(kCoordinatorRole), url, name)
                    : format_text("The processes of host {} are running.\nURL: {}\n", layout.host, url));
}

void run_status(CommandContext& context) {
  const ClusterClient& client = context.get_cluster();
  const ClusterStatus status = read_cluster_status(client.get_layout(), client.get_credentials());
  context.print_result(describe_status(client.get_layout(), status), format_status(status));
}

void run_start(CommandContext& context, const std::string& process_id) {
  const ClusterLayout layout = ClusterLayout::read_layout(get_administrator_directory(context));
  const ProcessStatus status = start_process(layout, layout.get_process(process_id));
  context.print_result(describe_process(layout, status),
                       format_text("{} is {}{}{}\n", process_id, get_state_name(status.state),
                                   status.detail.empty() ? "" : ": ", escape_control_characters(status.detail)));
}

void run_down(CommandContext& context) {
  const Path directory = ClusterLayout::read_layout(get_administrator_directory(context)).directory;
  const File lock = lock_cluster_directory(directory);
  const size_t stopped_count = stop_cluster(ClusterLayout::read_layout(directory));
  context.print_result({{"stopped_process_count", stopped_count}},
                       format_text("Stopped {} processes.\n", stopped_count));
}

void run_stop(CommandContext& context, const std::string& process_id) {
  const ClusterLayout layout = ClusterLayout::read_layout(get_administrator_directory(context));
  const ProcessEntry& process = layout.get_process(process_id);
  check_input(layout.is_managed(process), "{} runs on the host {}: stop it there", process.id, process.machine);
  const File lock = lock_cluster_directory(layout.directory);
  stop_processes(layout, {&process, 1});
  context.print_result(describe_process(layout, {process}), process_id + " is down\n");
}

void run_wait(CommandContext& context, Duration timeout, bool is_restart) {
  const ClusterLayout layout =
      ClusterLayout::read_layout(is_restart ? get_administrator_directory(context) : get_cluster_directory(context));
  WaitReporter progress;
  const ProgressCallback show_progress = progress.get_callback();
  if (is_restart) restart_cluster(layout, timeout, show_progress);
  const ClusterStatus status = wait_until_healthy(layout, timeout, show_progress);
  progress.erase_line();
  context.print_result(describe_status(layout, status), "The cluster is healthy.\n");
}

void add_cluster_commands(CLI::App& app, CommandContext& context) {
  CLI::App* cluster = app.add_subcommand("cluster", "Start, inspect, change and stop a cluster")->require_subcommand(1);

  const auto options = std::make_shared<ProvisioningOptions>();
  CLI::App* up = cluster->add_subcommand("up", "Create or reopen a local cluster, or start a host's processes");
  add_provisioning_options(*up, *options, "Number of workers; a larger number adds workers", "default 256MiB");
  up->add_option("--racks", options->rack_count, "Divide the workers into this many racks, at least 3");
  up->add_option("--disks", options->disk_count,
                 "Disks per worker, in data/worker-I/disk-J; a larger number adds disks");
  up->add_flag_callback("--tls", [options] { options->is_tls = true; }, "Use mutual TLS on loopback too");
  up->add_flag("--moved", options->is_moved, "Confirm that a directory with links to its data was moved, not copied");
  up->callback([&context, options] { run_up(context, *options); });

  cluster->add_subcommand("status", "Show the state of each process")->callback([&context] { run_status(context); });

  for (const auto& [name, description, run_command] :
       {std::tuple("start", "Restart one stopped process on its data directory", run_start),
        std::tuple("stop", "Stop one process", run_stop)}) {
    const auto process_id = std::make_shared<std::string>();
    CLI::App* command = cluster->add_subcommand(name, description);
    command->add_option("process_id", *process_id, "An ID from `cluster status`")->required();
    command->callback([&context, process_id, run_command] { run_command(context, *process_id); });
  }

  cluster->add_subcommand("down", "Stop every process; the data stays")->callback([&context] { run_down(context); });

  for (const bool is_restart : {false, true}) {
    CLI::App* command =
        is_restart ? cluster->add_subcommand("restart", "Restart the processes one machine at a time")
                   : cluster->add_subcommand("wait", "Wait until every process is up and every segment is replicated");
    const auto timeout_seconds = std::make_shared<uint32_t>(kDefaultWaitSeconds);
    command->add_option("--timeout", *timeout_seconds, "Seconds to wait for a healthy cluster")->capture_default_str();
    command->callback([&context, timeout_seconds, is_restart] {
      run_wait(context, std::chrono::seconds(*timeout_seconds), is_restart);
    });
  }
  add_administration_commands(*cluster, context);
}

const CommandRegistration kRegistration(0, add_cluster_commands);

}  // namespace

ProgressCallback WaitReporter::get_callback() {
  return [this](const std::string& reason) {
    line_.show_text(reason);
    const Duration interval = reason == printed_reason_ ? kRepeatInterval
                              : printed_reason_.empty() ? kFirstReportDelay
                                                        : kReportInterval;
    if (isatty(STDERR_FILENO) != 0 || Clock::now() - print_time_ < interval) return;
    print_time_ = Clock::now();
    printed_reason_ = reason;
    print_diagnostic("Waiting: " + reason);
  };
}

std::string format_url(const ClusterLayout& layout) {
  return layout.list_urls() | std::views::join_with(',') | std::ranges::to<std::string>();
}

Path get_cluster_directory(const CommandContext& context) {
  const std::string& location = context.get_cluster_location();
  check_input(!location.contains("://"), "this command needs a cluster directory, not the URL {}", location);
  const std::string error = describe_output_path_error(location);
  check_input(error.empty(), "--cluster: {}", error);
  return location;
}

Path get_administrator_directory(const CommandContext& context) {
  Path directory = get_cluster_directory(context);
  const Path token_path = ClusterLayout{.directory = directory}.get_credentials_directory() / kTokenFileName;
  if (std::error_code error;
      std::filesystem::exists(token_path, error) && parse_token(read_file(token_path)).has_role_token()) {
    throw_error(ErrorCode::kPermissionDenied,
                "{} has a role token, and this command needs the administrator's cluster directory",
                directory.string());
  }
  return directory;
}

void add_provisioning_options(CLI::App& command, ProvisioningOptions& options, const std::string& workers_description,
                              std::string_view default_memory) {
  const auto add_size_option = [&](const char* name, std::optional<uint64_t>& size, const std::string& description) {
    command
        .add_option_function<std::string>(
            name, [&size](const std::string& text) { size = parse_byte_size(text); }, description)
        ->type_name("SIZE");
  };
  command.add_option("--workers", options.worker_count, workers_description);
  add_size_option("--memory", options.memory_bytes, format_text("Each worker's memory cap ({})", default_memory));
  command.add_option("--threads", options.thread_count, "Each worker's task threads, within what its cap supports");
  command
      .add_option_function<std::vector<std::string>>(
          "--export-root",
          [&options](const std::vector<std::string>& paths) {
            for (const std::string& path : paths) options.export_roots.push_back(get_absolute_location(path));
          },
          "Where each machine's exporter writes, for `export --distributed`; repeat it for further prefixes")
      ->allow_extra_args(false)
      ->type_name("DIR|s3://BUCKET/PREFIX");
  command.add_option("--coordinators", options.coordinator_count, "1 or 3 coordinators, with as many etcd members");
  add_size_option("--coordinator-memory", options.coordinator_memory_bytes,
                  "Each coordinator's memory cap (default none)");
  add_size_option("--link-rate", options.link_bytes_per_second, "Bytes per second of each machine's network link");
  add_size_option("--disk-rate", options.disk_bytes_per_second, "Bytes per second of each machine's disks");
}

}  // namespace tercet
