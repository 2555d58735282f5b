#include "client/cluster_status.h"

#include <algorithm>
#include <mutex>

#include "base/memory.h"
#include "base/parallel.h"
#include "client/cluster_processes.h"
#include "client/export/service.h"
#include "metadata/data_directory.h"
#include "metadata/process_probe.h"
#include "metadata/supervisor/protocol.h"
#include "rpc/client.h"
#include "rpc/http.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

constexpr Duration kProbeTimeout = 1s;
// The resolver asks the second name server after 5 s.
constexpr Duration kLookupTimeout = 8s;
constexpr size_t kProbeThreadCount = 32;

void visit_in_parallel(std::span<ProcessStatus* const> statuses, const auto& visit_status) {
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::min(statuses.size(), kProbeThreadCount), [&](size_t) {
    for (size_t index = next_index++; index < statuses.size(); index = next_index++) visit_status(*statuses[index]);
  });
}

void report_foreign_directory(const std::string& path, ProcessStatus& status) {
  if (!path.empty()) status.detail = "the files of another cluster were moved to " + path;
}

// Returns false if the process is known not to run, or to be paused.
bool inspect_local_process(const ClusterLayout& layout, ProcessStatus& status) {
  if (!layout.is_managed(status.process)) return true;
  if (status.process.role != kExporterRole) {
    report_foreign_directory(find_foreign_directory(layout.get_data_directory(status.process)), status);
  }
  auto live_process = find_live_process(layout, status.process);
  // A host's processes may be run by a service manager, which leaves no pid file.
  if (!live_process) return !layout.is_local && !has_pid_file(layout, status.process);
  if (status.process.role == kMetadataRole) {
    status.supervisor_pid = live_process->pid;
    live_process = find_child_process(*live_process).value_or(*live_process);
  }
  if (live_process->is_exiting) return false;
  status.pid = live_process->pid;
  status.peak_memory_bytes = read_peak_memory_bytes(live_process->pid);
  status.is_paused = live_process->is_paused;
  status.state = status.is_paused ? ProcessState::kDown : ProcessState::kRecovering;
  if (status.is_paused) status.detail = "paused";
  return !status.is_paused;
}

void probe_foreign_directory(RpcClient& client, ProcessStatus& status) {
  try {
    const auto response =
        client.call_method(status.process.address, FindForeignDirectoryRequest{}, {.timeout = kProbeTimeout});
    report_foreign_directory(response.path, status);
  } catch (const Error& error) {
    status.detail = error.what();
  }
}

void probe_supervisor(RpcClient& client, ProcessStatus& status) {
  const MemberStatus member =
      client.call_method(status.process.address, ReadMemberStatusRequest{}, {.timeout = kProbeTimeout});
  // A pid that is still the supervisor's was read before etcd started.
  const bool has_etcd_pid = !status.pid || status.pid != status.supervisor_pid;
  status.state = member.is_serving && has_etcd_pid ? ProcessState::kUp : ProcessState::kRecovering;
  status.is_leader = member.is_raft_leader;
  status.is_waiting = member.is_waiting;
  status.block_cause = member.block_cause;
  status.has_host_problem = member.has_host_problem;
  status.is_answering = true;
  status.generation = member.generation;
  if (!member.detail.empty()) status.detail = member.detail;
}

void probe_exporter(RpcClient& client, ProcessStatus& status) {
  client.call_method(status.process.address, PingExporterRequest{}, {.timeout = kProbeTimeout});
  status.state = ProcessState::kUp;
}

Json probe_coordinator(HttpClient& client, ProcessStatus& status) {
  try {
    Json view =
        parse_json_response(client.send_request(status.process.http_address, "GET", "/v1/cluster", "", kProbeTimeout));
    const bool is_confirmed = view.value("is_lease_confirmed", true);
    status.state = is_confirmed ? ProcessState::kUp : ProcessState::kRecovering;
    if (!is_confirmed) status.detail = "etcd does not confirm its lease";
    return view;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotLeader) throw;
    status.state = ProcessState::kUp;
    return nullptr;
  }
}

void apply_leader_view(const Json& worker, ProcessStatus& status) {
  status.is_draining = worker.value("is_draining", false);
  const int pid = worker.value("pid", 0);
  if (status.pid && status.pid != pid) return;  // The leader has not heard from this run yet.
  if (const Json version = worker.value("version", Json()); version.is_string())
    status.version = version.get<std::string>();
  const std::string state = worker.value("state", "");
  status.state = state == "up"           ? ProcessState::kUp
                 : state == "recovering" ? ProcessState::kRecovering
                                         : ProcessState::kDown;
  if (const Json path = worker.value("foreign_directory", Json()); path.is_string()) {
    report_foreign_directory(path, status);
  }
  for (const Json& disk : worker.value("disk_problems", Json::array())) {
    if (disk.at("state") == "failed") status.detail = format_text("its disk {} has failed", disk.value("path", ""));
  }
  if (const Json error = worker.value("disk_error", Json()); error.is_string()) {
    status.has_failed_disk = true;
    status.detail = "its disk has failed: " + error.get<std::string>();
  }
  const Json rack = worker.value("rack", Json());
  const std::string declared_rack = std::exchange(status.process.rack, rack.is_string() ? rack.get<std::string>() : "");
  if (status.state == ProcessState::kUp && !declared_rack.empty() && declared_rack != status.process.rack) {
    status.state = ProcessState::kRecovering;
    status.detail =
        format_text("it has not loaded a configuration with rack={}, which cluster.json declares", declared_rack);
  }
  if (status.pid || status.state == ProcessState::kDown) return;
  status.pid = pid;
  status.peak_memory_bytes = worker.value("peak_memory_bytes", uint64_t{0});
}

// The caller's credentials are wrong if most coordinators, or all running processes, reject them. Otherwise those of
// the rejecting processes are.
void check_own_credentials(const ClusterLayout& layout, const ClusterStatus& cluster) {
  const auto rejecting = std::ranges::find_if(cluster.processes, &ProcessStatus::is_rejecting);
  if (rejecting == cluster.processes.end()) return;
  const size_t coordinator_count = std::ranges::count_if(cluster.processes, [](const ProcessStatus& status) {
    return status.is_rejecting && status.process.role == kCoordinatorRole;
  });
  const bool has_other_process = std::ranges::any_of(cluster.processes, [](const ProcessStatus& status) {
    return !status.is_rejecting && status.state != ProcessState::kDown;
  });
  if (!has_other_process || 2 * coordinator_count > layout.count_role(kCoordinatorRole))
    throw Error(ErrorCode::kUnauthenticated, rejecting->detail);
}

Json describe_optional(const std::optional<int>& value) { return value ? Json(*value) : Json(); }

}  // namespace

const ProcessStatus& ClusterStatus::get_process(std::string_view id) const {
  const auto status = std::ranges::find(processes, id, [](const ProcessStatus& entry) { return entry.process.id; });
  check_invariant(status != processes.end(), "the status lacks process {:?}", id);
  return *status;
}

ClusterStatus read_cluster_status(const ClusterLayout& layout, const Credentials& credentials) {
  // A URL names only coordinators, and so does a token's directory that was created through one.
  const bool is_from_url = layout.count_role(kCoordinatorRole) == layout.processes.size();
  ClusterStatus cluster;
  cluster.processes.reserve(layout.processes.size());
  std::map<uint32_t, ProcessStatus*> workers;
  std::vector<ProcessStatus*> probed;
  for (const ProcessEntry& process : layout.processes) {
    ProcessStatus& status = cluster.processes.emplace_back(process);
    if (!inspect_local_process(layout, status)) continue;
    if (process.role == kWorkerRole) {
      workers[process.index] = &status;
    } else {
      probed.push_back(&status);
    }
  }

  HttpClient http_client(credentials);
  RpcClient rpc_client(credentials, kMiB);
  std::mutex mutex;
  ProcessStatus* leader = nullptr;
  // All lookups precede all probes, so that a slow lookup does not outdate the answers. A probe reports a failed one.
  visit_in_parallel(probed, [](const ProcessStatus& status) {
    try_cache_address(get_public_address(status.process), kLookupTimeout);
  });
  visit_in_parallel(probed, [&](ProcessStatus& status) {
    try {
      if (status.process.role == kMetadataRole) probe_supervisor(rpc_client, status);
      if (status.process.role == kExporterRole) probe_exporter(rpc_client, status);
      Json view = status.process.role == kCoordinatorRole ? probe_coordinator(http_client, status) : Json();
      if (view.contains("version")) {
        status.version = view["version"].get<std::string>();
      } else if (!status.process.address.empty()) {
        status.version = try_read_release(rpc_client, status.process.address, kProbeTimeout);
      }
      const std::scoped_lock lock(mutex);
      if (view.is_null() || (leader != nullptr && view.at("epoch") < cluster.leader_view.at("epoch"))) return;
      cluster.leader_view = std::move(view);
      leader = &status;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kPermissionDenied) throw;
      status.is_rejecting = error.get_code() == ErrorCode::kUnauthenticated;
      status.detail = error.what();
    }
  });
  check_own_credentials(layout, cluster);
  for (ProcessStatus* status : probed) {
    const bool is_remote = !is_from_url && !layout.is_managed(status->process);
    if (is_remote && status->process.role != kExporterRole && status->state == ProcessState::kUp &&
        status->detail.empty()) {
      probe_foreign_directory(rpc_client, *status);
    }
  }
  if (leader == nullptr) return cluster;
  leader->is_leader = true;
  if (const Json refusal = cluster.leader_view.value("refusal", Json()); refusal.is_string()) cluster.refusal = refusal;
  for (const Json& worker : cluster.leader_view.at("workers")) {
    if (is_from_url) {
      const ProcessEntry process{.id = worker.at("id"),
                                 .role = std::string(kWorkerRole),
                                 .machine = worker.at("machine"),
                                 .address = worker.at("address"),
                                 .data_directory = worker.at("data_directory")};
      apply_leader_view(worker, cluster.processes.emplace_back(process));
    }
    if (const auto entry = workers.find(worker.at("index")); entry != workers.end()) {
      apply_leader_view(worker, *entry->second);
    }
  }
  const auto removed_indexes = cluster.leader_view.value("removed_workers", std::set<uint32_t>());
  for (ProcessStatus& status : cluster.processes) {
    status.is_removed =
        status.process.role == kWorkerRole && !is_from_url && removed_indexes.contains(status.process.index);
    if (status.is_removed) status.detail = "its ID was decommissioned, but cluster.json still lists it";
  }
  return cluster;
}

std::string_view get_state_name(ProcessState state) {
  return state == ProcessState::kUp ? "up" : state == ProcessState::kRecovering ? "recovering" : "down";
}

const std::string& get_public_address(const ProcessEntry& process) {
  return process.role == kCoordinatorRole || process.role == kMetadataRole ? process.http_address : process.address;
}

Json describe_process(const ClusterLayout& layout, const ProcessStatus& status) {
  const ProcessEntry& process = status.process;
  Json addresses = Json::array();
  for (const std::string& address : {process.address, process.http_address, process.peer_address}) {
    if (!address.empty()) addresses.push_back(address);
  }
  return {{"id", process.id},
          {"role", process.role},
          {"pid", describe_optional(status.pid)},
          {"address", get_public_address(process)},
          {"data_directory",
           layout.is_managed(process) ? layout.get_data_directory(process).string() : process.data_directory},
          {"state", get_state_name(status.state)},
          {"version", status.version ? Json(*status.version) : Json()},
          {"is_leader", status.is_leader},
          {"peak_memory_bytes", status.peak_memory_bytes},
          {"machine", process.machine},
          {"rack", process.rack.empty() ? Json() : Json(process.rack)},
          {"addresses", std::move(addresses)},
          {"supervisor_pid", describe_optional(status.supervisor_pid)},
          {"is_paused", status.is_paused},
          {"is_draining", status.is_draining},
          {"detail", status.detail}};
}

Json describe_status(const ClusterLayout& layout, const ClusterStatus& cluster) {
  Json document =
      cluster.leader_view.is_null() ? Json{{"under_replicated_segment_count", nullptr}} : cluster.leader_view;
  if (!layout.cluster_id.empty()) document["cluster_id"] = layout.cluster_id;
  document.erase("workers");
  document.erase("exporters");
  document["refusal"] = cluster.refusal.empty() ? Json() : Json(cluster.refusal);
  Json& processes = document["processes"] = Json::array();
  for (const ProcessStatus& status : cluster.processes) processes.push_back(describe_process(layout, status));
  return document;
}

}  // namespace tercet
