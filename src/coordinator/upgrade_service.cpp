#include "coordinator/upgrade_service.h"

#include <boost/algorithm/string/join.hpp>

#include "base/parallel.h"
#include "base/program_version.h"
#include "metadata/process_probe.h"
#include "metadata/upgrade_check.h"
#include "rpc/audit_log.h"
#include "rpc/client.h"

namespace tercet {
namespace {

constexpr Duration kProbeTimeout = 5s;
constexpr size_t kMaxProbeThreadCount = 16;
constexpr size_t kMaxListedProcessCount = 10;

struct ProbedProcess {
  std::string id;
  std::string address;
  bool must_answer = true;
};

std::string describe_version(const std::string& process_id, const std::string& release) {
  return format_text("{} has version={}", process_id, release.empty() ? "unknown" : release);
}

// An exporter has no state, and the workers of its machine stand for it while it is down.
std::vector<ProbedProcess> list_probed_processes(const ProcessConfig& config) {
  std::vector<ProbedProcess> processes;
  for (const auto& [index, address] : std::views::enumerate(config.coordinator_addresses))
    processes.push_back({format_text("coordinator-{}", index), address});
  for (const MetadataMember& member : config.metadata_members)
    processes.push_back({member.id, member.supervisor_address});
  for (const WorkerEndpoint& exporter : config.exporters)
    processes.push_back({"the exporter of " + exporter.machine, exporter.address, false});
  return processes;
}

// Describes each process that is not known to run this release.
std::set<std::string> list_other_versions(const ProcessConfig& config, const Membership& membership) {
  const std::vector<ProbedProcess> processes = list_probed_processes(config);
  RpcClient client(config.credentials, 0);
  std::set<std::string> descriptions;
  std::mutex mutex;
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::min(processes.size(), kMaxProbeThreadCount), [&](size_t) {
    for (size_t index = next_index++; index < processes.size(); index = next_index++) {
      const ProbedProcess& process = processes[index];
      const std::optional<std::string> release = try_read_release(client, process.address, kProbeTimeout);
      if (release ? *release == kProgramVersion.release : !process.must_answer) continue;
      const std::scoped_lock lock(mutex);
      descriptions.insert(release ? describe_version(process.id, *release) : process.id + " does not answer");
    }
  });
  for (const WorkerInfo& worker : membership.list_workers()) {
    if (worker.description.release != kProgramVersion.release)
      descriptions.insert(describe_version(worker.description.name, worker.description.release));
  }
  return descriptions;
}

// Returns whether it has raised the feature version.
bool finalize_upgrade(const ProcessConfig& config, const Membership& membership, CatalogService& catalog,
                      const std::function<void()>& wait_for_migrations) {
  if (const std::set<std::string> others = list_other_versions(config, membership); !others.empty()) {
    const std::vector listed(std::from_range, others | std::views::take(kMaxListedProcessCount));
    throw_error(ErrorCode::kConflict,
                "the upgrade cannot be finalized: the leader has version={}, but {}{}; start every process with the "
                "new version, or decommission a worker that will not return",
                kProgramVersion.release, boost::join(listed, ", "),
                others.size() > listed.size() ? format_text(" ({} processes in all)", others.size()) : "");
  }
  catalog.lock_for_serving();  // Its error names the cause if the leader does not serve.
  wait_for_migrations();
  Lock lock = catalog.lock_for_serving();
  const bool is_changed = catalog.get_catalog().feature_version < kProgramVersion.feature_version;
  catalog.raise_feature_version(lock, kProgramVersion.feature_version);
  catalog.wait_until_durable(lock);
  // A recovery does not restore a catalog without a sequence, and a cluster of one machine records nothing.
  const DatasetCatalog& state = catalog.get_catalog();
  const bool is_recoverable = state.position.sequence > 0 && state.recorders.ids.size() >= kAcknowledgedCopyCount;
  if (is_recoverable && !catalog.wait_until_recorded(lock, state.position.index))
    throw Error(ErrorCode::kUnavailable, "the upgrade is finalized, but too few workers have recorded that");
  return is_changed;
}

}  // namespace

void start_upgrade_service(const ProcessConfig& config, const Membership& membership, CatalogService& catalog,
                           HttpServer& server, const std::function<void()>& wait_for_migrations) {
  publish_cluster_feature_version();
  server.add_json_route("POST", "/v1/finalize", [&, wait_for_migrations](const HttpRequest& request, const Json&) {
    const bool is_changed = finalize_upgrade(config, membership, catalog, wait_for_migrations);
    log_audit_event(request.caller.token_name, "cluster.finalize", std::string(kProgramVersion.release));
    return Json{{"version", kProgramVersion.release},
                {"feature_version", kProgramVersion.feature_version},
                {"is_changed", is_changed}};
  });
}

}  // namespace tercet
