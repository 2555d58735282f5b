#include "worker/worker.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "base/cpu_wait.h"
#include "base/failpoint.h"
#include "base/page_pool.h"
#include "base/parallel.h"
#include "base/program_version.h"
#include "base/resource_meter.h"
#include "base/units.h"
#include "base/write_pacing.h"
#include "catalog/dataset_replication.h"
#include "metadata/data_directory.h"
#include "metadata/process_probe.h"
#include "rpc/access_control.h"
#include "worker/resident_memory.h"
#include "worker/storage/disk_set.h"
#include "worker/table_loader.h"
#include "worker/task_runner.h"
#include "worker/throttle_meter.h"

namespace tercet {
namespace {

constexpr Duration kRetryDelay = 50ms;
// The metrics port's share of the cap is within the allowance for overhead.
constexpr size_t kHttpMemoryDivisor = 64;
// A coordinator accepts requests up to this fraction of its cap.
constexpr size_t kCoordinatorRequestDivisor = 8;

// Turns a status whose large report the leader has refused into a failure, since the leader would refuse it again.
void fail_large_report(AttemptStatus& status) {
  const size_t size = status.report.size();
  if (size <= kMaxBatchedReportBytes) return;
  status.state = AttemptState::kFailed;
  status.error_message =
      format_text("a report of {} is too large for the coordinators' memory cap; it needs a cap of at least {} MiB",
                  format_byte_size(static_cast<double>(size)), kCoordinatorRequestDivisor * (size / kMiB + 1));
  status.report = Bytes();
}

// Sends heartbeats, receives commands and reports ended attempts.
class LeaderSession {
 public:
  LeaderSession(const ProcessConfig& config, uint64_t incarnation, LeaderConnection& leader, TaskRunner& runner,
                const DiskSet& disks)
      : config_path_(config.path), leader_(leader), runner_(runner), disks_(disks) {
    request_.description = {config.index,          incarnation, config.id,           config.machine,     config.address,
                            config.data_directory, getpid(),    config.thread_count, config.memory_bytes};
    request_.description.rack = config.rack;
    request_.description.release = kProgramVersion.release;
    request_.description.feature_version = kProgramVersion.feature_version;
    request_.description.machine_core_count = get_cpu_count();
    request_.description.machine_memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  }

  [[noreturn]] void poll_commands() {
    evaluate_failpoint("worker.before_first_poll");
    while (true) {
      try {
        poll_once();
        evaluate_failpoint("worker.after_poll");
        is_connected_ = true;
        is_removed_ = false;
      } catch (const std::exception& exception) {
        if (is_connected_.exchange(false))
          spdlog::info("leader_poll_failed error={:?}", std::string_view(exception.what()));
        const auto* error = dynamic_cast<const Error*>(&exception);
        if (error != nullptr && error->get_code() == ErrorCode::kConflict && !is_removed_.exchange(true)) {
          spdlog::error("worker_refused error={:?}", std::string_view(exception.what()));
        }
        std::this_thread::sleep_for(is_removed_ ? kHeartbeatInterval : kRetryDelay);
      }
    }
  }

  // The leader ignores a status that it already has, so a report may overlap the start of a session.
  [[noreturn]] void report_attempts() {
    while (true) {
      ReportAttemptsRequest request{.worker = request_.description.id, .attempts = runner_.take_reports()};
      while (!send_report(request)) std::this_thread::sleep_for(kRetryDelay);
      runner_.release_report_memory(request.attempts);
      const AttemptStatus& last = request.attempts.back();
      if (last.state == AttemptState::kRunning && !last.is_permit_request)
        evaluate_failpoint("task.after_interim_report");
    }
  }

  bool is_connected() const { return is_connected_; }
  bool is_removed() const { return is_removed_; }

 private:
  // The timeout bounds what a paused leader costs. It grows with the cluster, whose reconnections would add to the
  // load of a leader that is only slow.
  CallOptions get_call_options() const {
    return {get_heartbeat_timeout(worker_count_) - kHeartbeatInterval, leader_.get_epoch_stop_token()};
  }

  bool send_report(ReportAttemptsRequest& request) {
    if (!std::ranges::all_of(request.attempts, &AttemptStatus::is_permit_request))
      evaluate_failpoint("task.before_send_report");
    request.session_id = session_id_;
    try {
      if (request.attempts.front().report.size() > kMaxBatchedReportBytes) evaluate_failpoint("task.send_large_report");
      if (request.session_id != 0) leader_.call_leader(request, get_call_options());
      return request.session_id != 0;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kResourceExhausted) fail_large_report(request.attempts.front());
      return false;
    } catch (const std::exception&) {
      return false;
    }
  }

  PollRequest::Response send_poll() {
    try {
      return leader_.call_leader(request_, get_call_options());
    } catch (const std::bad_alloc&) {
      // The leader would repeat the response without end. A new session drops its commands.
      session_id_ = 0;
      throw;
    }
  }

  void poll_once() {
    if (const std::string error = disks_.get_error(); !error.empty()) {
      leader_.call_leader(ReportDiskFailureRequest{request_.description.id, error}, get_call_options());
      throw_error(ErrorCode::kIo, "the disk has failed: {}", error);
    }
    if (const uint64_t version = disks_.get_version(); std::exchange(disk_set_version_, version) != version) {
      has_foreign_directory_ = true;
      // A new session tells the leader which attempts remain.
      if (runner_.discard_lost_outputs()) session_id_ = 0;
    }
    if (Clock::now() - load_time_ >= kHeartbeatInterval / 2) {
      release_program_pages(request_.description.memory_cap_bytes);
      measure_load();
      reload_rack();
    }
    request_.session_id = session_id_;
    request_.attempts = request_.session_id == 0 ? runner_.list_attempts() : std::vector<AttemptStatus>();
    request_.progress = runner_.list_progress();
    request_.load.served_bytes = runner_.get_served_bytes();
    request_.load.running_share = throttle_meter_.get_running_share();
    request_.load.resource_times = get_resource_times();
    if (is_removed_) contact_time_ = Clock::now();  // Standbys must not count it as cut off from the leader.
    request_.contact.silence_ms = std::chrono::duration_cast<Duration>(Clock::now() - contact_time_).count();
    PollRequest::Response response = send_poll();
    if (response.session_id != request_.session_id) request_.received_command_count = 0;
    session_id_ = response.session_id;
    if (response.session_id != 0) request_.contact = {response.epoch, response.worker_count};
    worker_count_ = request_.contact.worker_count;
    contact_time_ = Clock::now();
    request_.received_command_count += response.commands.size();
    const auto is_restart = [](const WorkerCommand& command) {
      return std::holds_alternative<SessionRestart>(command);
    };
    if (std::ranges::any_of(response.commands, is_restart)) session_id_ = 0;
    try {
      if (request_.session_id == 0) runner_.confirm_session();
      runner_.execute_commands(std::move(response.commands));
    } catch (const std::exception& exception) {
      // The remaining commands are lost. A new session tells the leader which attempts this worker holds.
      session_id_ = 0;
      spdlog::warn("commands_failed error={:?}", std::string_view(exception.what()));
      throw;
    }
  }

  void measure_load() {
    const auto [space, file_system_id] = disks_.measure_total_space();
    // The leader takes the description only at the start of a session.
    if (std::exchange(request_.description.file_system_id, file_system_id) != file_system_id &&
        disks_.get_configured_count() > 1)
      session_id_ = 0;
    request_.load = {read_peak_memory_bytes(getpid()), space.free_bytes, space.total_bytes};
    request_.load.cpu_pool_id = read_cpu_pool_id();
    if (has_foreign_directory_) {
      for (const std::shared_ptr<Disk>& disk : disks_.list_disks())
        request_.load.foreign_directory =
            std::max(request_.load.foreign_directory, find_foreign_directory(disk->directory));
      has_foreign_directory_ = !request_.load.foreign_directory.empty();
    }
    load_time_ = Clock::now();
  }

  // Racks can be declared or changed while the worker runs.
  void reload_rack() {
    std::error_code missing_file;
    const auto write_time = std::filesystem::last_write_time(config_path_, missing_file);
    if (missing_file || write_time == config_write_time_) return;
    try {
      const std::string rack = read_process_config(config_path_).rack;
      if (std::exchange(request_.description.rack, rack) != rack) session_id_ = 0;
      config_write_time_ = write_time;
    } catch (const std::exception& exception) {
      spdlog::debug("config_not_reloaded error={:?}", std::string_view(exception.what()));
    }
  }

  Path config_path_;
  std::filesystem::file_time_type config_write_time_;
  LeaderConnection& leader_;
  TaskRunner& runner_;
  ThrottleMeter throttle_meter_;
  const DiskSet& disks_;
  PollRequest request_;
  bool has_foreign_directory_ = true;  // One appears only when a disk is opened.
  uint64_t disk_set_version_ = 0;
  std::atomic<uint64_t> session_id_ = 0;
  std::atomic<uint32_t> worker_count_ = 0;
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> is_removed_ = false;
  Clock::time_point load_time_;
  Clock::time_point contact_time_ = Clock::now();
};

}  // namespace

void run_worker(const ProcessConfig& config, const std::function<void()>& restart_process) {
  check_input(config.memory_bytes >= kMinWorkerMemoryBytes, "memory_bytes={} is below the minimum of {}",
              config.memory_bytes, kMinWorkerMemoryBytes);
  const WorkerMemory memory =
      divide_worker_memory(config.memory_bytes, config.thread_count, !config.credentials.certificate_path.empty());
  set_page_pool_limit(memory.task_bytes);
  start_resource_meter(config.thread_count);
  const uint64_t incarnation = generate_random_bits() | 1;
  const auto access = std::make_shared<AccessControl>(config);
  RpcServer server(config.address, config.credentials,
                   {.io_thread_count = divide_rounding_up(config.thread_count, 3),
                    .blocking_thread_count = std::clamp<size_t>(config.memory_bytes / (32 * kMiB), 2, 16),
                    .memory_bytes = memory.server_bytes,
                    .access = access});
  add_process_probes(server, config);
  RpcClient client(config.credentials, memory.client_bytes);
  // Its own connections keep the leader's from being evicted during a shuffle.
  RpcClient leader_client(config.credentials, 256 * kKiB);
  LeaderConnection leader(config, leader_client);
  DiskSet disks(config, restart_process);
  StorageNode storage(config, disks, incarnation, memory.storage_bytes, server, client, leader);
  install_table_loader(disks, client, leader);
  TaskRunner runner(config, memory, server, client, leader, storage, disks);
  LeaderSession session(config, incarnation, leader, runner, disks);
  HttpServer http_server(config.http_address, config.credentials,
                         {.max_thread_count = 2,
                          .connection_memory_bytes = config.memory_bytes / kHttpMemoryDivisor,
                          .max_body_bytes = kKiB,
                          .access = access});
  const auto collect_metrics = [&](MetricsPage& page) {
    page.add_metric("memory_cap_bytes", "The worker's memory cap.", config.memory_bytes);
    page.add_metric("free_disk_bytes", "Free space of the worker's disks.",
                    disks.measure_total_space().first.free_bytes);
    page.add_metric("disks", "The worker's disks by state.", "state", count_disk_states(disks.describe_disks()));
    page.add_metric("paced_bytes_total", "Bytes that tasks wrote slowly to keep ingest fast.", total_paced_bytes);
    runner.collect_metrics(page);
  };
  add_monitoring_routes(http_server, collect_metrics, [&] {
    if (session.is_removed()) return std::string("this worker was decommissioned, or has missed a finalized upgrade");
    const std::string disk_error = disks.get_error();
    return session.is_connected() || !disk_error.empty() ? disk_error : "no leader answers";
  });
  std::thread(&LeaderSession::report_attempts, &session).detach();
  session.poll_commands();
}

}  // namespace tercet
