#include "deployment/administration.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/failpoint.h"
#include "client/cluster_processes.h"
#include "deployment/deployment.h"
#include "metadata/supervisor/protocol.h"

namespace tercet {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kStepTimeout = 60s;
// Lets processes that have just started answer, before a blocked etcd is replaced.
constexpr Duration kBlockedDuration = 3s;

auto list_members(const ClusterStatus& status) {
  return status.processes |
         std::views::filter([](const ProcessStatus& entry) { return entry.process.role == kMetadataRole; });
}

bool has_quorum(const ClusterStatus& status) {
  return std::ranges::contains(list_members(status), ProcessState::kUp, &ProcessStatus::state);
}

// etcd may have exited for a cause that has passed, so each log gets another start before it is replaced.
void retry_members(ClusterClient& cluster) {
  const ClusterStatus status = read_cluster_status(cluster.get_layout(), cluster.get_credentials());
  for (const ProcessStatus& member : list_members(status)) {
    if (member.is_answering) cluster.get_rpc_client().call_method(member.process.address, RetryMemberRequest{});
  }
}

std::string describe_missing_quorum(const ClusterStatus& status) {
  std::string text = "the etcd members are trying to restore a quorum";
  for (const ProcessStatus& member : list_members(status)) {
    text += format_text("; {}: {}", member.process.id,
                        member.is_answering ? member.detail : "it does not answer, so start it");
  }
  return text;
}

ClusterStatus wait_until_serving_or_blocked(ClusterClient& cluster, bool is_forced,
                                            const ProgressCallback& show_progress) {
  const ClusterLayout& layout = cluster.get_layout();
  auto majority_time = Clock::now();  // When a majority last answered. A single probe can time out.
  auto unblocked_time = majority_time;
  return wait_for_status(layout, kStepTimeout, show_progress, [&](const ClusterStatus& status) -> std::string {
    if (has_quorum(status)) return "";
    const size_t answer_count = std::ranges::count_if(list_members(status), &ProcessStatus::is_answering);
    if (answer_count <= layout.count_role(kMetadataRole) / 2) {
      unblocked_time = Clock::now();
      if (Clock::now() - majority_time < kBlockedDuration) return "too few metadata processes answer";
      throw_error(ErrorCode::kUnavailable, "only {} of {} metadata processes answer: start the others first",
                  answer_count, layout.count_role(kMetadataRole));
    }
    majority_time = Clock::now();
    // One member can be blocked while the others are starting.
    const size_t active_count = answer_count - std::ranges::count_if(list_members(status), &ProcessStatus::is_waiting);
    if (active_count > layout.count_role(kMetadataRole) / 2 ||
        std::ranges::none_of(list_members(status), &ProcessStatus::is_blocked)) {
      unblocked_time = Clock::now();
    }
    for (const ProcessStatus& member : list_members(status)) {
      if (!is_forced || member.block_cause != BlockCause::kUnconfirmedLog) continue;
      cluster.get_rpc_client().call_method(member.process.address, ForceMemberStartRequest{});
      unblocked_time = Clock::now();
    }
    return Clock::now() - unblocked_time >= kBlockedDuration ? "" : describe_missing_quorum(status);
  });
}

// Throws kConflict if etcd may yet start on its state.
void check_metadata_lost(const ClusterStatus& status, bool is_forced) {
  for (const ProcessStatus& member : list_members(status)) {
    if (!member.has_host_problem) continue;
    throw_error(ErrorCode::kConflict, "{} cannot start: {}; its state is kept, and needs no recovery",
                member.process.id, member.detail);
  }
  for (const ProcessStatus& member : list_members(status)) {
    if (!member.is_blocked() || member.block_cause == BlockCause::kLostLog) continue;
    if (is_forced && member.block_cause != BlockCause::kIsolated) continue;
    throw_error(ErrorCode::kConflict, "nothing was changed, because {} waits: {}", member.process.id, member.detail);
  }
}

void replace_metadata(ClusterClient& cluster, const ClusterStatus& before, const ProgressCallback& show_progress) {
  // The clock exceeds the generations of directories that are lost or out of reach.
  uint64_t generation = get_unix_milliseconds();
  for (const ProcessStatus& member : list_members(before)) generation = std::max(generation, member.generation + 1);
  for (const ProcessStatus& member : list_members(before)) {
    if (member.is_answering)
      cluster.get_rpc_client().call_method(member.process.address, ResetMemberRequest{generation});
  }
  const auto get_epoch = [](const ClusterStatus& status) {
    return status.leader_view.is_null() ? 0 : status.leader_view.at("epoch").get<uint64_t>();
  };
  wait_for_status(cluster.get_layout(), kStepTimeout, show_progress, [&](const ClusterStatus& status) {
    return !has_quorum(status)                     ? "etcd is starting"
           : get_epoch(status) > get_epoch(before) ? ""
                                                   : "no new leader serves";
  });
}

// Returns the removed processes, which include the exporter of a machine that has no worker left.
std::vector<ProcessEntry> remove_workers(ClusterLayout& layout, std::span<const std::string> worker_ids) {
  std::set<std::string> machines;
  for (const ProcessEntry& worker : layout.list_role(kWorkerRole)) {
    if (!std::ranges::contains(worker_ids, worker.id)) machines.insert(worker.machine);
  }
  check_input(machines.size() >= 2, "workers would remain on {} machines, but each record needs 2", machines.size());
  const auto is_removed = [&](const ProcessEntry& process) {
    return process.role == kExporterRole ? !machines.contains(process.machine)
                                         : std::ranges::contains(worker_ids, process.id);
  };
  const auto removed = layout.processes | std::views::filter(is_removed) | std::ranges::to<std::vector>();
  std::erase_if(layout.processes, is_removed);
  check_worker_racks(layout);
  return removed;
}

Json call_worker_route(ClusterClient& cluster, std::string_view method, const ProcessEntry& worker,
                       std::string_view suffix, const Json& body) {
  return cluster.call_api(method, format_text("/v1/workers/{}{}", worker.index, suffix), body);
}

// Returns false if a failure since the drain has made segments depend on a worker again.
bool try_remove_members(ClusterClient& cluster, std::span<const ProcessEntry> workers, const Json& loss_limit) {
  try {
    for (const ProcessEntry& worker : workers)
      call_worker_route(cluster, "DELETE", worker, "",
                        {{"is_configured", true}, {"max_lost_segment_count", loss_limit}});
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict) throw;
    return false;
  }
}

std::vector<std::string> list_running_workers(ClusterClient& cluster, std::span<const ProcessEntry> workers,
                                              const ProgressCallback& show_progress) {
  const ClusterStatus status = wait_for_status(
      cluster.get_layout(), kStepTimeout, show_progress,
      [](const ClusterStatus& current) { return current.leader_view.is_null() ? "no coordinator leads" : ""; });
  std::vector<std::string> ids;
  for (const ProcessEntry& worker : workers) {
    if (status.get_process(worker.id).state != ProcessState::kDown) ids.push_back(worker.id);
  }
  return ids;
}

// Returns how many segments have no copy that is up, once the leader has noticed the workers that are down now.
uint64_t count_unavailable_segments(ClusterClient& cluster, const ProcessEntry& draining_worker,
                                    const ProgressCallback& show_progress) {
  wait_for_heartbeats(cluster.get_layout(), kStepTimeout, show_progress);
  return call_worker_route(cluster, "POST", draining_worker, "/drain", Json::object())
      .value("unavailable_segment_count", uint64_t{0});
}

// `loss_limit` is null without --force. It falls when segments return, so that a later outage cannot use it.
void drain_workers(ClusterClient& cluster, std::span<const ProcessEntry> workers, Json& loss_limit,
                   const ProgressCallback& show_progress) {
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    uint64_t segment_count = 0;
    uint64_t unavailable_count = 0;
    bool is_finished = true;
    bool is_needed_by_jobs = false;
    bool are_archives_pending = false;
    bool may_hold_last_archive = false;
    for (const ProcessEntry& worker : workers) {
      const Json state = call_worker_route(cluster, "POST", worker, "/drain", {{"max_lost_segment_count", loss_limit}});
      segment_count += state.value("remaining_segment_count", uint64_t{0});
      unavailable_count = state.value("unavailable_segment_count", uint64_t{0});
      if (!loss_limit.is_null() && loss_limit > unavailable_count) loss_limit = unavailable_count;
      is_needed_by_jobs |= state.value("is_needed_by_jobs", false);
      are_archives_pending |= state.value("are_archives_pending", false);
      may_hold_last_archive |= state.value("may_hold_last_archive", false);
      is_finished &= state.at("is_finished").get<bool>();
    }
    if (is_finished) return;
    std::string progress = format_text("{} segments remain to be moved", segment_count);
    if (unavailable_count > 0) {
      progress += format_text("; {} segments have no copy that is up: start their workers and mount their disks",
                              unavailable_count);
      if (loss_limit.is_null()) {
        progress += ", or pass --force if they are lost for good";
      } else if (loss_limit < unavailable_count) {
        progress += format_text(", or repeat the command if they are lost for good, since this --force covers only {}",
                                format_json(loss_limit));
      }
    }
    if (are_archives_pending) progress += "; the archives of finished batches are being copied";
    if (may_hold_last_archive) {
      progress +=
          "; no remaining worker has the archive of a finished batch: free disk space, delete the batch, or pass "
          "--force to give up the archive";
    }
    if (is_needed_by_jobs) progress += "; a job without a spare round must end or be cancelled";
    show_progress(progress);
  }
}

}  // namespace

std::vector<std::string> decommission_workers(ClusterClient& cluster, std::span<const std::string> worker_ids,
                                              bool is_forced, const ProgressCallback& show_progress) {
  ClusterLayout layout = cluster.get_layout();
  check_input(layout.host.empty(), "use the directory that `tercet cluster init` wrote, not that of a host");
  std::vector<ProcessEntry> workers;
  for (const std::string& id : std::set(std::from_range, worker_ids)) {
    workers.push_back(layout.get_process(id));
    check_input(workers.back().role == kWorkerRole, "{} is not a worker", id);
  }
  remove_workers(layout, worker_ids);  // Checks what would remain.
  Json loss_limit;
  if (is_forced && !workers.empty()) loss_limit = count_unavailable_segments(cluster, workers.front(), show_progress);
  do {
    drain_workers(cluster, workers, loss_limit, show_progress);
    if (layout.is_local) continue;
    if (auto ids = list_running_workers(cluster, workers, show_progress); !ids.empty()) return ids;
  } while (!try_remove_members(cluster, workers, loss_limit));
  evaluate_failpoint("decommission.after_removal");
  const File lock = lock_cluster_directory(layout.directory);
  layout = ClusterLayout::read_layout(layout.directory);
  const std::vector<ProcessEntry> removed = remove_workers(layout, worker_ids);
  if (layout.is_local) stop_processes(layout, removed);
  write_all_layouts(layout);
  return {};
}

Json recover_cluster(ClusterClient& cluster, bool is_forced, const ProgressCallback& show_progress) {
  retry_members(cluster);
  const ClusterStatus status = wait_until_serving_or_blocked(cluster, is_forced, show_progress);
  const bool is_replaced = !has_quorum(status);
  if (is_replaced) {
    check_metadata_lost(status, is_forced);
    replace_metadata(cluster, status, show_progress);
  }
  evaluate_failpoint("recover.before_rebuild");
  const Json request = {{"force", is_forced},
                        {"worker_count", cluster.get_layout().count_role(kWorkerRole)},
                        {"removed_workers", cluster.get_layout().list_removed_workers()}};
  cluster.call_api("GET", "/v1/storage");  // Finds the leader, so that a silent coordinator does not cost kStepTimeout.
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    show_progress("rebuilding the catalog from the workers");
    Json report = cluster.call_api("POST", "/v1/recover", request, kStepTimeout);
    report["is_metadata_replaced"] = is_replaced;
    if (report.value("is_finished", true)) return report;
  }
}

}  // namespace tercet
