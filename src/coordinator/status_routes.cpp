#include "coordinator/status_routes.h"

#include "base/parallel.h"
#include "base/program_version.h"
#include "coordinator/api/batch_metrics.h"
#include "coordinator/scheduling/scheduler.h"
#include "coordinator/storage_service.h"
#include "metadata/process_probe.h"
#include "rpc/client.h"
#include "rpc/monitoring.h"

namespace tercet {
namespace {

constexpr unsigned char kStatusPage[] = {
#embed "status_page.html"
};
constexpr unsigned char kOpenApiDocument[] = {
#embed "../../docs/openapi.json"
};

constexpr Duration kConfirmationTimeout = 500ms;  // Below the timeout of `cluster status`.
constexpr Duration kExporterProbeTimeout = 1500ms;
constexpr size_t kMaxExporterProbeThreadCount = 16;

// An exporter is removed with its machine's last worker.
Json describe_exporters(const ProcessConfig& config, const Membership& membership) {
  std::set<std::string> removed_names;
  for (const WorkerId id : membership.list_removed_workers()) removed_names.insert(format_text("worker-{}", id));
  std::set<std::string> machines;
  for (const WorkerEndpoint& worker : config.workers) {
    if (!removed_names.contains(worker.id)) machines.insert(worker.machine);
  }
  for (const WorkerInfo& worker : membership.list_workers()) machines.insert(worker.description.machine);
  Json exporters = Json::array();
  for (const WorkerEndpoint& exporter : config.exporters) {
    if (machines.contains(exporter.machine))
      exporters.push_back({{"machine", exporter.machine}, {"address", exporter.address}});
  }
  return exporters;
}

// Adds each exporter's state. No probe starts after one timeout, so that the status page gets its answer in time.
void probe_exporters(const ProcessConfig& config, Json& exporters) {
  RpcClient client(config.credentials, 0);
  const auto deadline = Clock::now() + kExporterProbeTimeout;
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::clamp<size_t>(exporters.size(), 1, kMaxExporterProbeThreadCount), [&](size_t) {
    for (size_t index = next_index++; index < exporters.size(); index = next_index++) {
      Json& exporter = exporters[index];
      exporter["state"] = "unknown";
      if (Clock::now() > deadline) continue;
      try {
        client.call_method(exporter["address"], PingExporterRequest{}, {.timeout = kExporterProbeTimeout});
        exporter["state"] = "up";
      } catch (const Error&) {
        exporter["state"] = "down";
      }
    }
  });
}

Json describe_disk_problems(std::span<const DiskStatus> disks) {
  Json problems = Json::array();
  for (const DiskStatus& disk : disks)
    problems.push_back(
        {{"path", disk.path}, {"state", disk.state == DiskState::kUp ? "emptied" : disk.get_state_name()}});
  return problems;
}

Json describe_cluster(const ProcessConfig& config, const LeaderServices& services) {
  const auto start_time = Clock::now();
  const bool is_inventory_pending = services.storage.is_inventory_pending();  // Before the figures that it qualifies.
  auto disk_problems = services.storage.list_disk_problems();
  Json workers = Json::array();
  bool has_other_release = false;
  for (const WorkerInfo& worker : services.membership.list_workers()) {
    const WorkerDescription& description = worker.description;
    has_other_release |= description.release != kProgramVersion.release;
    workers.push_back(
        {{"id", description.name},
         {"index", description.id},
         {"machine", description.machine},
         {"rack", description.rack.empty() ? Json() : Json(description.rack)},
         {"address", description.address},
         {"pid", description.pid},
         {"data_directory", description.data_directory},
         {"state", get_worker_state_name(worker.state)},
         {"version", description.release.empty() ? Json() : Json(description.release)},
         {"is_draining", worker.is_draining},
         {"heartbeat_count", worker.heartbeat_count},
         {"thread_count", description.thread_count},
         {"memory_bytes", description.memory_cap_bytes},
         {"peak_memory_bytes", worker.load.peak_memory_bytes},
         {"free_disk_bytes", worker.load.free_disk_bytes},
         {"total_disk_bytes", worker.load.total_disk_bytes},
         {"foreign_directory", worker.load.foreign_directory.empty() ? Json() : Json(worker.load.foreign_directory)},
         {"disk_problems", describe_disk_problems(disk_problems[description.id])},
         {"disk_error", worker.disk_error.empty() ? Json() : Json(worker.disk_error)}});
  }
  const bool is_confirmation_pending = services.storage.is_confirmation_pending();  // It can end in a refusal.
  const std::optional<std::string> refusal = services.storage.get_refusal();
  return {{"leader_id", config.id},
          {"cluster_id", config.cluster_id},
          {"is_lease_confirmed", services.store.wait_for_confirmation(start_time, kConfirmationTimeout)},
          {"refusal", refusal ? Json(*refusal) : Json()},
          {"is_confirmation_pending", is_confirmation_pending},
          {"epoch", services.store.get_epoch()},
          {"version", kProgramVersion.release},
          {"feature_version", get_cluster_feature_version()},
          {"is_finalized", get_cluster_feature_version() >= kProgramVersion.feature_version && !has_other_release},
          {"is_inventory_pending", is_inventory_pending},
          {"has_low_budget_tasks", services.scheduler.has_low_budget_tasks()},
          {"under_replicated_segment_count", services.storage.count_under_replicated_segments()},
          {"workers", workers},
          {"removed_workers", services.membership.list_removed_workers()},
          {"exporters", describe_exporters(reload_config(config), services.membership)}};
}

void collect_leader_metrics(MetricsPage& page, BatchService& batches, PublicationCache& publications) {
  const LeaderServices& services = batches.get_services();
  std::map<std::string, double> worker_counts = {{"up", 0}, {"down", 0}, {"recovering", 0}};
  for (const WorkerInfo& worker : services.membership.list_workers())
    ++worker_counts[std::string(get_worker_state_name(worker.state))];
  page.add_metric("epoch", "The leader's epoch.", services.store.get_epoch());
  page.add_metric("workers", "Workers by state.", "state", worker_counts);
  const auto disk_problems = services.storage.list_disk_problems();
  page.add_metric("failed_disks", "Disks of workers that have failed.",
                  std::ranges::count(disk_problems | std::views::values | std::views::join, DiskState::kFailed,
                                     &DiskStatus::state));
  add_batch_metrics(page, batches, publications);
  services.storage.collect_ingest_metrics(page);
  page.add_metric("under_replicated_segments", "Segments that lack a replica.",
                  services.storage.count_under_replicated_segments());
}

}  // namespace

ProcessConfig reload_config(const ProcessConfig& initial_config) try {
  ProcessConfig config = read_process_config(initial_config.path);
  return config.cluster_id == initial_config.cluster_id ? config : initial_config;
} catch (const std::exception&) {
  return initial_config;
}

void add_standby_routes(HttpServer& server, const std::atomic<BatchService*>& batches) {
  server.add_route("GET", "/", [](const HttpRequest&) {
    return HttpResponse{.content_type = "text/html; charset=utf-8", .body = std::string(view_text(kStatusPage))};
  });
  server.add_route("GET", "/openapi.json",
                   [](const HttpRequest&) { return HttpResponse{.body = std::string(view_text(kOpenApiDocument))}; });
  const auto collect_metrics = [&batches, publications = std::make_shared<PublicationCache>()](MetricsPage& page) {
    page.add_metric("is_leader", "1 on the leading coordinator.", batches != nullptr ? 1 : 0);
    if (batches != nullptr) collect_leader_metrics(page, *batches, *publications);
  };
  add_monitoring_routes(server, collect_metrics, [&batches] {
    return batches == nullptr ? "" : batches.load()->get_services().storage.get_refusal().value_or("");
  });
}

void add_cluster_route(HttpServer& server, const ProcessConfig& config, const LeaderServices& services) {
  server.add_json_route("GET", "/v1/cluster", [&config, services](const HttpRequest& request, const Json&) {
    Json cluster = describe_cluster(config, services);
    if (request.parameters.contains("probe_exporters")) probe_exporters(config, cluster["exporters"]);
    return cluster;
  });
}

}  // namespace tercet
