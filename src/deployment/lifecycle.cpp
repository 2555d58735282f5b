#include "deployment/lifecycle.h"

#include <algorithm>
#include <map>
#include <thread>

#include "base/error.h"
#include "client/cluster_home.h"
#include "client/cluster_processes.h"
#include "deployment/provisioning.h"
#include "metadata/upgrade_check.h"

namespace tercet {
namespace {

constexpr Duration kClusterStartTimeout = 120s;
constexpr Duration kProcessStartTimeout = 15s;
// How long a process that waits for others is given before a command returns without it.
constexpr Duration kDependencyTimeout = 1s;
constexpr Duration kBlockedTimeout = 10s;
constexpr Duration kLowBudgetTaskTimeout = 30s;

std::string read_last_log_line(const Path& path) {
  const File file = File::open_for_reading(path);
  std::string tail(std::min<uint64_t>(file.get_size(), 2 * kKiB), '\0');
  file.read_at(file.get_size() - tail.size(), view_mutable_bytes(tail));
  if (tail.ends_with('\n')) tail.pop_back();
  return tail.substr(tail.rfind('\n') + 1);
}

// Returns "" if `process` runs.
std::string describe_exit(const ClusterLayout& layout, const ProcessEntry& process) {
  if (find_live_process(layout, process)) return "";
  const Path log_path = layout.get_log_path(process);
  return format_text("{} has exited; {} ends with: {}", process.id, log_path.string(), read_last_log_line(log_path));
}

// Describes the first of `processes` that has exited, or returns "". Throws if a local cluster lacks a required role.
std::string check_exits(const ClusterLayout& layout, const std::vector<ProcessEntry>& processes) {
  const auto is_live = [&](const ProcessEntry& process) { return find_live_process(layout, process).has_value(); };
  for (const ProcessEntry& process : processes) {
    std::string reason = describe_exit(layout, process);
    if (reason.empty()) continue;
    if (layout.is_local && process.role != kExporterRole &&
        std::ranges::none_of(layout.list_role(process.role), is_live))
      throw Error(ErrorCode::kUnavailable, reason);
    return reason;
  }
  return "";
}

// A supervisor without etcd may be about to exit, because its etcd was killed.
bool is_running(const ClusterLayout& layout, const ProcessEntry& process) {
  const auto deadline = Clock::now() + (process.role == kMetadataRole ? 2s : 0s);
  for (;; std::this_thread::sleep_for(10ms)) {
    const auto live_process = find_live_process(layout, process);
    if (!live_process) return false;
    if (live_process->is_exiting) continue;
    if (Clock::now() >= deadline) return true;
    if (const auto child = find_child_process(*live_process); child && !child->is_exiting) return true;
  }
}

bool is_confirmation_pending(const ClusterStatus& cluster) {
  return !cluster.leader_view.is_null() && cluster.leader_view.value("is_confirmation_pending", false);
}

std::string describe_unavailable_processes(const ClusterStatus& cluster) {
  auto pending = cluster.processes | std::views::filter([](const ProcessStatus& status) {
                   return status.state != ProcessState::kUp && !status.is_removed;
                 });
  if (!cluster.refusal.empty()) return cluster.refusal;
  if (pending.empty() && is_confirmation_pending(cluster))
    return "the workers have not confirmed the catalog's history";
  if (pending.empty()) return cluster.leader_view.is_null() ? "no coordinator leads" : "";
  const ProcessStatus& first = pending.front();
  return format_text("{} of {} processes are not up; {} is {}{}{}", std::ranges::distance(pending),
                     cluster.processes.size(), first.process.id, get_state_name(first.state),
                     first.detail.empty() ? "" : ": ", first.detail);
}

// The leader takes a worker that has just ended for up. This tells the workers that it has heard from since.
class HeartbeatWatch {
 public:
  // Names a worker that has sent no heartbeat since the first call, or returns an empty string.
  std::string describe_silent_worker(const Json& leader_view) {
    std::string silent_id;
    for (const Json& worker : leader_view.at("workers")) {
      if (!worker.contains("heartbeat_count") || worker.at("state") != "up") continue;  // Release 0.4.0 has no count.
      const std::pair<uint64_t, uint64_t> position(leader_view.at("epoch"), worker["heartbeat_count"]);
      if (first_positions_.try_emplace(worker.at("id"), position).first->second == position)
        silent_id = worker.at("id");
    }
    return silent_id.empty() ? "" : silent_id + " has sent no heartbeat since this command began";
  }

 private:
  std::map<std::string, std::pair<uint64_t, uint64_t>> first_positions_;  // The epoch and the count, by worker.
};

std::vector<ProcessEntry> list_managed_processes(const ClusterLayout& layout) {
  auto processes = layout.processes | std::views::filter(std::bind_front(&ClusterLayout::is_managed, &layout)) |
                   std::ranges::to<std::vector>();
  check_input(layout.is_local || !layout.host.empty(),
              "no process runs from {}: use the directory of a host, on that host", layout.directory.string());
  return processes;
}

std::vector<ProcessEntry> list_obsolete_processes(const ClusterLayout& layout) {
  return layout.list_obsolete_processes(layout.get_run_directory(), ".pid");
}

// A running worker does not adopt a replaced disk, so starting it means restarting it. Returns the stopped workers.
std::vector<ProcessEntry> stop_workers_with_failed_disks(const ClusterLayout& layout,
                                                         std::vector<ProcessEntry> processes) {
  std::erase_if(processes, [&](const ProcessEntry& process) {
    return process.role != kWorkerRole || !is_running(layout, process);
  });
  if (processes.empty()) return {};
  const ClusterStatus cluster =
      read_cluster_status(layout, read_credentials(layout.get_credentials_directory(), layout.is_tls));
  std::erase_if(processes,
                [&](const ProcessEntry& process) { return !cluster.get_process(process.id).has_failed_disk; });
  stop_processes(layout, processes);
  return processes;
}

}  // namespace

ClusterStatus wait_for_status(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress,
                              const std::function<std::string(const ClusterStatus&)>& get_unready_reason) {
  const Credentials credentials = read_credentials(layout.get_credentials_directory(), layout.is_tls);
  const auto start_time = Clock::now();
  while (true) {
    ClusterStatus status = read_cluster_status(layout, credentials);
    const std::string reason = get_unready_reason(status);
    if (reason.empty()) return status;
    const auto elapsed = std::chrono::duration_cast<Duration>(Clock::now() - start_time);
    if (elapsed >= timeout) {
      throw_error(ErrorCode::kUnavailable, "timed out after {} s: {}", timeout.count() / 1000, reason);
    }
    if (show_progress) show_progress(reason);
    std::this_thread::sleep_for(std::clamp(elapsed / 20, 15ms, 250ms));
  }
}

std::vector<ProcessEntry> spawn_stopped_processes(const ClusterLayout& layout) {
  std::vector<ProcessEntry> processes = list_managed_processes(layout);
  stop_processes(layout, list_obsolete_processes(layout));
  std::erase_if(processes, std::bind_front(is_running, std::cref(layout)));
  try {
    spawn_processes(layout, processes);
  } catch (const Error&) {
    stop_processes(layout, processes);
    throw;
  }
  return processes;
}

ClusterStatus start_cluster(const ClusterLayout& layout, const ProgressCallback& show_progress) {
  stop_workers_with_failed_disks(layout, list_managed_processes(layout));
  const std::vector<ProcessEntry> started = spawn_stopped_processes(layout);
  std::string blocked_reason;
  try {
    const auto start_time = Clock::now();
    ClusterStatus result =
        wait_for_status(layout, kClusterStartTimeout, show_progress, [&](const ClusterStatus& cluster) {
          const auto elapsed = Clock::now() - start_time;
          blocked_reason = check_exits(layout, started);
          // The other processes of its role may be about to exit too.
          if (!blocked_reason.empty()) return elapsed < kDependencyTimeout ? blocked_reason : "";
          const auto blocked = std::ranges::find_if(cluster.processes, &ProcessStatus::is_blocked);
          if (layout.is_local && elapsed >= kBlockedTimeout && blocked != cluster.processes.end()) {
            blocked_reason = format_text("{} cannot start: {}", blocked->process.id, blocked->detail);
          }
          if (!cluster.refusal.empty()) {
            // The leader may be waiting for the workers in `started`.
            if (is_confirmation_pending(cluster) && !started.empty() && elapsed < kBlockedTimeout)
              return cluster.refusal;
            blocked_reason = cluster.refusal;
          }
          const bool is_final = layout.is_local ? !blocked_reason.empty() : elapsed >= kDependencyTimeout;
          return is_final ? "" : describe_unavailable_processes(cluster);
        });
    if (blocked_reason.empty()) return result;
  } catch (const Error&) {
    stop_processes(layout, started);
    if (!layout.has_live_process()) std::filesystem::remove_all(layout.get_run_directory());
    throw;
  }
  // The processes stay, because they can serve without the others, or `cluster recover` needs them.
  throw Error(ErrorCode::kUnavailable, blocked_reason);
}

ProcessStatus start_process(const ClusterLayout& layout, const ProcessEntry& process) {
  check_input(layout.is_managed(process), "{} runs on the host {}: start it there", process.id, process.machine);
  check_input(!layout.is_stopped() || is_at_home(layout),
              "{} was moved, copied or written by an older version: run `tercet cluster up` first",
              layout.directory.string());
  {
    const File lock = lock_cluster_directory(layout.directory);
    stop_workers_with_failed_disks(layout, {process});
    if (!is_running(layout, process)) spawn_processes(layout, {&process, 1});
  }
  const auto start_time = Clock::now();
  const auto get_unready_reason = [&](const ClusterStatus& cluster) {
    const ProcessStatus& status = cluster.get_process(process.id);
    if (const std::string reason = describe_exit(layout, process); !reason.empty())
      throw Error(ErrorCode::kUnavailable, reason);
    const bool is_waiting =
        process.role == kWorkerRole ? cluster.leader_view.is_null() || !cluster.refusal.empty() : status.is_waiting;
    const bool is_final = status.state == ProcessState::kUp || status.is_paused ||
                          Clock::now() - start_time >= (is_waiting ? kDependencyTimeout : kProcessStartTimeout);
    return is_final ? "" : process.id + " is not up";
  };
  return wait_for_status(layout, kClusterStartTimeout, nullptr, get_unready_reason).get_process(process.id);
}

size_t stop_cluster(const ClusterLayout& layout) {
  std::vector<ProcessEntry> processes = list_managed_processes(layout);
  processes.append_range(list_obsolete_processes(layout));
  const size_t running_count = std::ranges::count_if(
      processes, [&](const ProcessEntry& process) { return find_live_process(layout, process).has_value(); });
  stop_processes(layout, processes);
  std::filesystem::remove_all(layout.get_run_directory());
  return running_count;
}

void restart_cluster(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress) {
  std::map<std::string, std::vector<ProcessEntry>> processes_by_machine;
  for (const ProcessEntry& process : list_managed_processes(layout)) {
    check_input(has_pid_file(layout, process), "{} was not started by `tercet cluster up`", process.id);
    processes_by_machine[process.machine].push_back(process);
  }
  // The restarted servers would refuse too, but only after the first machine's were stopped.
  if (const std::vector<ProcessEntry> processes = list_managed_processes(layout); !processes.empty())
    check_upgrade_order(read_process_config(layout.get_config_path(processes.front())));
  {
    const File lock = lock_cluster_directory(layout.directory);
    spawn_processes(layout, stop_workers_with_failed_disks(layout, list_managed_processes(layout)));
  }
  for (const auto& [machine, processes] : processes_by_machine) {
    wait_until_healthy(layout, timeout, show_progress);
    show_progress("restarting " + machine);
    const File lock = lock_cluster_directory(layout.directory);
    stop_processes(layout, processes);
    spawn_processes(layout, processes);
  }
}

void wait_for_heartbeats(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress) {
  HeartbeatWatch heartbeats;
  wait_for_status(layout, timeout, show_progress, [&](const ClusterStatus& cluster) {
    return cluster.leader_view.is_null() ? "no coordinator leads"
                                         : heartbeats.describe_silent_worker(cluster.leader_view);
  });
}

ClusterStatus wait_until_healthy(const ClusterLayout& layout, Duration timeout, const ProgressCallback& show_progress) {
  const auto task_deadline = Clock::now() + std::min(timeout / 2, kLowBudgetTaskTimeout);
  HeartbeatWatch heartbeats;
  return wait_for_status(layout, timeout, show_progress, [&](const ClusterStatus& cluster) {
    std::string reason = describe_unavailable_processes(cluster);
    if (!reason.empty()) return reason;
    // The status of a local cluster comes from its processes.
    if (!layout.is_local) reason = heartbeats.describe_silent_worker(cluster.leader_view);
    if (!reason.empty()) return reason;
    const Json& segment_count = cluster.leader_view.at("under_replicated_segment_count");
    if (segment_count != 0) return format_json(segment_count) + " segments are under-replicated";
    if (Clock::now() < task_deadline && cluster.leader_view.value("has_low_budget_tasks", false))
      reason = "a job near its round budget has unfinished tasks";
    return reason;
  });
}

}  // namespace tercet
