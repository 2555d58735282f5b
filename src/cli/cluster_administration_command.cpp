// tercet cluster init|decommission|recover|finalize
#include "cli/cluster_options.h"
#include "cli/terminal.h"
#include "deployment/administration.h"
#include "deployment/deployment.h"

namespace tercet {
namespace {

void run_init(CommandContext& context, const Path& host_list_path, const DeploymentOptions& options) {
  const Path directory = get_administrator_directory(context);
  check_provisioning_options(options.provisioning);
  const std::vector<HostEntry> hosts = parse_host_list(read_file(host_list_path));
  create_private_directory(directory);
  const File lock = lock_cluster_directory(directory);
  const ClusterLayout layout = provision_deployment(directory, hosts, options);
  const std::string url = format_url(layout);
  const std::string hosts_directory = layout.directory / "hosts";
  const size_t worker_count = layout.count_role(kWorkerRole);
  context.print_result(
      {{"hosts_directory", hosts_directory},
       {"host_count", hosts.size()},
       {"worker_count", worker_count},
       {"url", url}},
      format_text(
          "Wrote the configuration of {} workers on {} hosts.\nCopy {}/HOST to each host, and there run `tercet "
          "cluster up --cluster COPY` or the systemd units.\nURL: {}\n",
          worker_count, hosts.size(), escape_control_characters(hosts_directory), url));
}

void run_decommission(CommandContext& context, const std::vector<std::string>& worker_ids, bool is_forced) {
  get_administrator_directory(context);
  WaitReporter progress;
  const std::vector<std::string> running_ids =
      decommission_workers(context.get_cluster(), worker_ids, is_forced, progress.get_callback());
  progress.erase_line();
  context.print_result(
      {{"is_removed", running_ids.empty()}, {"running_workers", running_ids}},
      running_ids.empty()
          ? "Decommissioned. The workers' data directories can be deleted.\n"
          : format_text("Drained. Stop {:n:s} on their hosts, then run this command again.\n", running_ids));
}

void run_recover(CommandContext& context, bool is_forced) {
  if (const auto layout = ClusterLayout::read_layout(get_administrator_directory(context));
      layout.is_local && !layout.has_live_process()) {
    const File lock = lock_cluster_directory(layout.directory);
    spawn_stopped_processes(provision_local_cluster(layout.directory, {}));
  }
  WaitReporter progress;
  const Json report = recover_cluster(context.get_cluster(), is_forced, progress.get_callback());
  progress.erase_line();
  std::vector<std::vector<std::string>> rows;
  for (const auto& [name, value] : report.items()) rows.push_back({name, format_json(value)});
  context.print_result(report, format_table(rows));
}

void run_finalize(CommandContext& context) {
  const Json report = request_finalization(context.get_cluster());
  context.print_result(report, format_text("The cluster is finalized: version={} feature_version={}\n",
                                           escape_control_characters(report.at("version").get<std::string>()),
                                           format_json(report.at("feature_version"))));
}

}  // namespace

void add_administration_commands(CLI::App& cluster, CommandContext& context) {
  const auto options = std::make_shared<DeploymentOptions>();
  const auto host_list_path = std::make_shared<std::string>();
  CLI::App* init = cluster.add_subcommand("init", "Write each host's configuration and credentials, or add workers");
  init->add_option("hosts", *host_list_path, "File with one \"HOST [workers=N] [rack=NAME]\" per line")
      ->required()
      ->check(CLI::ExistingFile);
  add_provisioning_options(*init, options->provisioning, "Workers per host (default 1)", "required for a new cluster");
  init->add_option("--base-port", options->base_port,
                   format_text("First port on each host (default {})", kDefaultBasePort))
      ->check(CLI::Range(1, UINT16_MAX));
  init->add_option("--move-control", options->control_move, "Move one coordinator and etcd member to another host")
      ->type_name("OLD_HOST NEW_HOST");
  init->add_flag_callback(
      "--plaintext", [options] { options->provisioning.is_tls = false; },
      "Send records and the token unencrypted, instead of using mutual TLS");
  init->callback([&context, host_list_path, options] { run_init(context, *host_list_path, *options); });

  const auto worker_ids = std::make_shared<std::vector<std::string>>();
  CLI::App* decommission = cluster.add_subcommand("decommission", "Move workers' data to the others and remove them");
  decommission->add_option("worker_ids", *worker_ids, "IDs from `cluster status`")->required();
  const CLI::Option* force_removal = decommission->add_flag(
      "--force", "Proceed although segments have no copy that is up, and give up any on these workers");
  decommission->callback(
      [&context, worker_ids, force_removal] { run_decommission(context, *worker_ids, force_removal->count() > 0); });

  CLI::App* recover = cluster.add_subcommand("recover", "Rebuild a lost catalog from the workers' commit records");
  const CLI::Option* force =
      recover->add_flag("--force", "Proceed without processes that are down; batches can be lost");
  recover->callback([&context, force] { run_recover(context, force->count() > 0); });

  cluster.add_subcommand("finalize", "End a rolling upgrade; the previous version then cannot run")
      ->callback([&context] { run_finalize(context); });
}

}  // namespace tercet
