#include "worker/task_runner.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "worker/resident_memory.h"
#include "worker/storage/disk_set.h"

namespace tercet {
namespace {

constexpr Duration kPreemptionCheckInterval = 100ms;
constexpr Duration kRecoveryCheckInterval = 20ms;
constexpr Duration kMaintenanceInterval = 500ms;
// The outputs of a small job are discarded within this time, and so are never saved.
constexpr Duration kSaveDelay = 50ms;
// A request in flight takes this much of the client's memory.
constexpr size_t kRequestBytes = 40 * kKiB;
constexpr size_t kMinRequestCount = 4;
constexpr size_t kMaxRequestCount = 16;
// Half of the request limit of a coordinator with the smallest cap.
constexpr size_t kMaxSessionReportBytes = 2 * kMiB;

// A running attempt reports its input whenever that has grown by this fraction, so it sends few reports.
constexpr uint64_t kInterimGrowthDivisor = 8;
constexpr Duration kInterimCheckInterval = 50ms;

// A part that waits for its exporter in memory does not survive a restart.
bool can_survive_restart(const AttemptStatus& status) {
  return std::ranges::all_of(status.parts,
                             [](const AttemptPart& part) { return part.is_delivered() || part.is_on_disk; });
}

bool has_large_report(const AttemptStatus& status) { return status.report.size() > kMaxBatchedReportBytes; }

std::vector<Path> list_scratch_directories(const DiskSet& disks) {
  return {std::from_range, disks.list_disks() | std::views::transform(&Disk::scratch_directory)};
}

}  // namespace

TaskRunner::TaskRunner(const ProcessConfig& config, const WorkerMemory& memory, RpcServer& server, RpcClient& client,
                       LeaderConnection& leader, StorageNode& storage, DiskSet& disks)
    : leader_(leader),
      disks_(disks),
      memory_cap_bytes_(config.memory_bytes),
      link_prober_(config, server, client, leader),
      queue_(memory, config.thread_count),
      outputs_(server, {.directories = list_scratch_directories(disks),
                        .memory_cap_bytes = memory_cap_bytes_,
                        .get_idle_bytes = [this] { return get_idle_bytes(); },
                        .get_missing_code = [this] { return missing_code_.load(); },
                        .choose_directories = std::bind_front(&DiskSet::choose_stripe_directories, &disks)}),
      parts_(server, std::bind_front(&DiskSet::choose_scratch_directory, &disks), build_part_memory(),
             [this] { return missing_code_.load(); }),
      summaries_(config, server, client, leader, storage, disks),
      read_buffer_budget_(memory.scan_bytes),
      environment_{
          .disks = disks,
          .max_request_count = std::clamp(memory.client_bytes / kRequestBytes, kMinRequestCount, kMaxRequestCount),
          .client = client,
          .storage = storage,
          .outputs = outputs_,
          .parts = parts_,
          .summaries = summaries_,
          .read_buffer_budget = read_buffer_budget_,
          .fetch_parameters = std::bind_front(&TaskRunner::fetch_parameters, this),
          .request_input_permit = std::bind_front(&TaskRunner::request_input_permit, this)} {
  for (const Bytes& message : outputs_.take_loaded_statuses()) {
    auto status = decode_message<AttemptStatus>(message);
    const AttemptId id = status.name.id;
    if (parts_.try_load_parts(status, list_scratch_directories(disks))) {
      succeeded_attempts_[id] = std::move(status);
    } else {
      outputs_.discard_output(id);
    }
  }
  std::thread(&TaskRunner::maintain_files, this).detach();
  std::thread(&TaskRunner::admit_tasks, this).detach();
}

PartMemory TaskRunner::build_part_memory() {
  const auto try_reserve_bytes = [this](TaskId id, int64_t size) {
    const std::scoped_lock lock(mutex_);
    const int64_t idle_bytes = queue_.get_idle_bytes();
    if (!queue_.try_reserve_part_bytes(id, size)) return false;
    // Resident outputs may occupy the idle memory that an unexpectedly large part takes.
    must_evict_outputs_ |= queue_.get_idle_bytes() < idle_bytes;
    if (must_evict_outputs_) maintenance_condition_.notify_one();
    return true;
  };
  const auto release_bytes = [this](int64_t size) {
    const std::scoped_lock lock(mutex_);
    queue_.release_part_bytes(size);
    admission_condition_.notify_one();
  };
  return {try_reserve_bytes, release_bytes, [this] { return get_idle_bytes(); }};
}

int64_t TaskRunner::get_idle_bytes() {
  const std::scoped_lock lock(mutex_);
  return queue_.get_idle_bytes();
}

std::shared_ptr<const Bytes> TaskRunner::fetch_parameters(const AttemptName& name, const std::stop_token& stop_token) {
  const std::scoped_lock lock(parameters_mutex_);
  if (cached_parameters_ && cached_parameter_hash_ == name.parameter_hash) return cached_parameters_;
  cached_parameters_.reset();
  PendingCall call = environment_.client.start_call(
      leader_.get_leader_address(), ReadParametersRequest{name.plan_id, name.stage, name.parameter_hash},
      {.stop_token = stop_token});
  const uint64_t checksum = call.read_response<ReadParametersRequest::Response>().checksum;
  auto parameters = std::make_shared<Bytes>(call.get_remaining_payload_size());
  call.read_payload(*parameters);
  if (hash_bytes(*parameters) != checksum) {
    throw_error(ErrorCode::kCorrupt, "the parameters of stage {} have a wrong checksum", name.stage);
  }
  cached_parameter_hash_ = name.parameter_hash;
  return cached_parameters_ = parameters;
}

void TaskRunner::request_input_permit(AttemptId id) {
  const std::scoped_lock lock(mutex_);
  permit_request_ids_.insert(id);
  ended_condition_.notify_one();
}

void TaskRunner::execute_commands(std::vector<WorkerCommand> commands) {
  for (const WorkerCommand& command : commands) {
    const auto* action = std::get_if<AttemptCommand>(&command);
    if (action == nullptr) continue;
    if (action->action == AttemptAction::kDiscard) parts_.delete_parts(action->id);
    if (action->action == AttemptAction::kDeletePart) parts_.delete_parts(action->id, action->output_index);
  }
  const std::scoped_lock lock(mutex_);
  for (WorkerCommand& command : commands) execute_command(std::move(command));
  start_admitted_tasks();
  if (commands.empty()) return;
  admission_condition_.notify_one();
  ended_condition_.notify_one();
}

void TaskRunner::execute_command(WorkerCommand command) {
  if (auto* assignment = std::get_if<TaskAssignment>(&command)) {
    // The merge does not allocate, so an exception leaves the task in neither `queue_` nor `tasks_`.
    const TaskId id = assignment->get_id();
    std::map<TaskId, TaskEntry> new_tasks;
    if (assignment->reuses_inputs) assignment->inputs = last_inputs_;
    if (assignment->inputs) last_inputs_ = assignment->inputs;
    evaluate_failpoint("task.before_create");
    new_tasks[id].task = std::make_unique<WorkerTask>(environment_, std::move(*assignment));
    queue_.add_task(new_tasks[id].task->get_assignment(), Clock::now());
    tasks_.merge(new_tasks);
  } else if (const auto* action = std::get_if<AttemptCommand>(&command)) {
    apply_action(*action);
  } else if (const auto* update = std::get_if<ScanUpdate>(&command)) {
    if (tasks_.contains(update->task_id)) tasks_.at(update->task_id).task->get_scan_units().apply_update(*update);
  } else if (const auto* replacement = std::get_if<SourceReplacement>(&command)) {
    for (auto& [id, entry] : tasks_) entry.task->replace_source(*replacement);
    queue_.remove_placeholder(replacement->lost_id, Clock::now());
  } else if (auto* probe = std::get_if<LinkProbeCommand>(&command)) {
    link_prober_.start_probes(std::move(*probe));
  } else if (auto* relay = std::get_if<RelayPartRequest>(&command)) {
    part_sender_.send_piece(std::move(*relay));
  }
}

void TaskRunner::apply_action(const AttemptCommand& command) {
  if (const auto entry = succeeded_attempts_.find(command.id); entry != succeeded_attempts_.end()) {
    if (command.action == AttemptAction::kDiscard) {
      succeeded_attempts_.erase(entry);
      discard_outputs(command.id);
    } else if (command.action == AttemptAction::kDeletePart &&
               !entry->second.parts.at(command.output_index).is_delivered()) {
      entry->second.parts.at(command.output_index).is_exported = true;
      schedule_save(entry->second);
    }
    return;
  }
  for (auto& [id, entry] : tasks_) {
    TaskAttempt* attempt = entry.task->find_attempt(command.id);
    if (attempt == nullptr) continue;
    if (command.action == AttemptAction::kPermitInput) return attempt->permit_input();
    if (command.action == AttemptAction::kDiscard || !entry.is_admitted) attempt->cancel_attempt();
    if (!entry.is_admitted && entry.task->is_cancelled()) {
      end_task(id, entry.task->describe_attempts(AttemptState::kCancelled));
    }
    return;
  }
}

void TaskRunner::discard_outputs(AttemptId id) {
  outputs_.discard_output(id);
  discarded_ids_.push_back(id);
}

void TaskRunner::schedule_save(const AttemptStatus& status) {
  if (!can_survive_restart(status) || has_large_report(status)) return;
  unsaved_ids_.push_back(status.name.id);
  maintenance_condition_.notify_one();
}

void TaskRunner::start_admitted_tasks(std::span<const TaskId> blocked_readers) {
  while (const auto id = queue_.admit_task(Clock::now(), outputs_.get_resident_bytes(), blocked_readers)) {
    TaskEntry& entry = tasks_.at(*id);
    entry.is_admitted = true;
    if (!queue_.has_running_window_scan())
      environment_.boundary_caches.limit_idle_caches(queue_.get_idle_bytes() - outputs_.get_resident_bytes());
    try {
      std::thread(&TaskRunner::run_task, this, std::ref(*entry.task)).detach();
    } catch (const std::system_error& error) {
      std::vector<AttemptStatus> statuses = entry.task->describe_attempts(AttemptState::kFailedTransiently);
      for (AttemptStatus& status : statuses) status.error_message = error.what();
      end_task(*id, std::move(statuses));
    }
  }
}

std::vector<TaskId> TaskRunner::list_blocked_readers() {
  std::vector<TaskId> blocked_readers;
  for (auto& [id, entry] : tasks_) {
    if (queue_.is_blocked(entry.task->get_progress().input)) blocked_readers.push_back(id);
  }
  return blocked_readers;
}

bool TaskRunner::preempt_tasks(std::span<const TaskId> blocked_readers) {
  const Preemption preemption = queue_.select_preemption(blocked_readers, Clock::now());
  for (const TaskId id : preemption.stopped_scans) tasks_.at(id).task->get_scan_units().close_queue();
  if (const auto id = preemption.cancelled_reader) tasks_.at(*id).task->find_attempt(*id)->cancel_attempt();
  return preemption.spills_parts;
}

// A task's thread cannot start the next task, which would inherit its priority.
void TaskRunner::admit_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    const std::vector<TaskId> blocked_readers = list_blocked_readers();
    start_admitted_tasks(blocked_readers);
    must_spill_parts_ = preempt_tasks(blocked_readers);
    if (queue_.has_recovery()) {
      admission_condition_.wait_for(lock, kRecoveryCheckInterval);
    } else if (std::ranges::all_of(tasks_ | std::views::values, &TaskEntry::is_admitted)) {
      admission_condition_.wait(lock);
    } else {
      admission_condition_.wait_for(lock, kPreemptionCheckInterval);
    }
  }
}

void TaskRunner::run_task(WorkerTask& task) {
  if (!task.get_assignment().is_interactive) lower_thread_priority();
  release_heap_pages(memory_cap_bytes_);
  release_program_pages(memory_cap_bytes_);
  std::vector<AttemptStatus> statuses = task.run_task();
  for (const auto& [attempt, status] : std::views::zip(task.get_assignment().attempts, statuses)) {
    const bool has_failed =
        status.state > AttemptState::kCancelled && !task.find_attempt(status.name.id)->is_cancelled();
    spdlog::log(has_failed ? spdlog::level::warn : spdlog::level::debug,
                "attempt_ended id={:016x} task={:016x} plan={} stage={} function={} seconds={:.3f} error={:?}",
                status.name.id, status.task_id, status.name.plan_id, status.name.stage, attempt.function,
                status.run_seconds, status.error_message);
    if (task.get_assignment().must_save_output && !has_large_report(status) && status.state == AttemptState::kSucceeded)
      outputs_.save_output(status.name.id, encode_message(status));
  }
  const std::scoped_lock lock(mutex_);
  scanned_record_count_ += task.get_progress().scanned_record_count;
  end_task(task.get_assignment().get_id(), std::move(statuses));
  admission_condition_.notify_one();
}

void TaskRunner::end_task(TaskId id, std::vector<AttemptStatus> statuses) {
  if (has_large_report(statuses[0])) {
    reporting_task_ids_.insert(id);
  } else {
    queue_.remove_task(id, Clock::now());
  }
  for (AttemptStatus& status : statuses) {
    if (tasks_.at(id).task->find_attempt(status.name.id)->is_cancelled()) status.state = AttemptState::kCancelled;
    for (const auto& [job, traffic] : status.traffic) total_traffic_.add_traffic(traffic);
    if (status.state == AttemptState::kSucceeded) {
      ++ended_counts_["succeeded"];
      succeeded_attempts_[status.name.id] = status;
      schedule_save(status);
    } else {
      ++ended_counts_[status.state == AttemptState::kCancelled ? "cancelled" : "failed"];
      discard_outputs(status.name.id);
    }
    ended_attempts_.push_back(std::move(status));
  }
  tasks_.erase(id);
  ended_condition_.notify_one();
}

std::vector<AttemptStatus> TaskRunner::list_attempts() {
  const std::scoped_lock lock(mutex_);
  std::vector<AttemptStatus> statuses;
  size_t report_bytes = 0;
  for (const auto& [id, status] : succeeded_attempts_) {
    if (!has_large_report(status) && report_bytes + status.report.size() <= kMaxSessionReportBytes) {
      report_bytes += status.report.size();
      statuses.push_back(status);
    } else {
      statuses.push_back({.name = status.name, .task_id = status.task_id});
      deferred_report_ids_.insert(id);
    }
  }
  for (auto& [id, entry] : tasks_) {
    for (AttemptStatus& status : entry.task->describe_attempts(AttemptState::kRunning)) {
      if (!entry.task->find_attempt(status.name.id)->is_cancelled()) statuses.push_back(std::move(status));
    }
  }
  return statuses;
}

bool TaskRunner::discard_lost_outputs() {
  std::unique_lock lock(mutex_);
  std::vector<AttemptId> ids(std::from_range, succeeded_attempts_ | std::views::keys);
  lock.unlock();
  const std::vector<Path> directories = list_scratch_directories(disks_);
  const auto is_present = [&](const Path& path) { return std::ranges::contains(directories, path.parent_path()); };
  std::erase_if(ids, [&](AttemptId id) {
    const std::shared_ptr<AttemptOutput> output = outputs_.find_output(id);
    return (!output || std::ranges::all_of(output->list_files(), is_present)) &&
           std::ranges::all_of(parts_.list_disk_files(id), is_present);
  });
  if (ids.empty()) return false;
  missing_code_ = ErrorCode::kUnavailable;
  lock.lock();
  for (const AttemptId id : ids) apply_action({.id = id, .action = AttemptAction::kDiscard});
  return true;
}

void TaskRunner::confirm_session() {
  missing_code_ = ErrorCode::kNotFound;
  const std::scoped_lock lock(mutex_);
  for (const AttemptId id : std::exchange(deferred_report_ids_, {})) {
    if (succeeded_attempts_.contains(id) && !std::ranges::contains(ended_attempts_, id, &AttemptStatus::task_id)) {
      ended_attempts_.push_back(succeeded_attempts_.at(id));
    }
  }
  ended_condition_.notify_one();
}

void TaskRunner::release_report_memory(std::span<const AttemptStatus> statuses) {
  const std::scoped_lock lock(mutex_);
  for (const AttemptStatus& status : statuses) {
    if (status.state == AttemptState::kRunning || reporting_task_ids_.erase(status.task_id) == 0) continue;
    queue_.remove_task(status.task_id, Clock::now());
    admission_condition_.notify_one();
  }
}

std::vector<AttemptStatus> TaskRunner::take_ended_batch() {
  std::vector<AttemptStatus> statuses;
  for (size_t report_bytes = 0; AttemptStatus& status : ended_attempts_) {
    report_bytes += status.report.size();
    if (!statuses.empty() && report_bytes > kMaxBatchedReportBytes) break;
    statuses.push_back(std::move(status));
  }
  ended_attempts_.erase(ended_attempts_.begin(), ended_attempts_.begin() + std::ssize(statuses));
  return statuses;
}

std::vector<TaskProgress> TaskRunner::list_progress() {
  const std::scoped_lock lock(mutex_);
  std::vector<TaskProgress> progress;
  progress.reserve(tasks_.size());
  for (auto& [id, entry] : tasks_) progress.push_back(entry.task->get_progress());
  return progress;
}

void TaskRunner::append_interim_reports(std::vector<AttemptStatus>& reports) {
  for (auto& [id, entry] : tasks_) {
    AttemptStatus status{.name = {.id = id},
                         .traffic = entry.task->find_attempt(id)->get_inputs().get_interim_traffic()};
    uint64_t input_bytes = 0;
    for (const auto& [job, traffic] : status.traffic) input_bytes += traffic.received_bytes;
    if (input_bytes <= entry.reported_input_bytes + entry.reported_input_bytes / kInterimGrowthDivisor) continue;
    entry.reported_input_bytes = input_bytes;
    reports.push_back(std::move(status));
  }
}

std::vector<AttemptStatus> TaskRunner::take_reports() {
  std::unique_lock lock(mutex_);
  std::vector<AttemptStatus> reports;
  while (reports.empty()) {
    ended_condition_.wait(lock, [&] { return !ended_attempts_.empty() || !tasks_.empty(); });
    ended_condition_.wait_for(lock, kInterimCheckInterval,
                              [&] { return !ended_attempts_.empty() || !permit_request_ids_.empty(); });
    reports = take_ended_batch();
    for (const AttemptId id : std::exchange(permit_request_ids_, {}))
      reports.push_back({.name = {.id = id}, .is_permit_request = true});
    append_interim_reports(reports);
  }
  return reports;
}

void TaskRunner::collect_metrics(MetricsPage& page) {
  const std::scoped_lock lock(mutex_);
  page.add_metric("active_attempts", "Queued and running tasks.", tasks_.size());
  page.add_metric("attempts_total", "Ended task attempts by outcome.", "outcome", ended_counts_);
  page.add_metric("scanned_records_total", "Records read by ended scans, each shared scan counted once.",
                  scanned_record_count_);
  page.add_metric("exchange_written_bytes_total", "Bytes written for later rounds.", total_traffic_.written_bytes);
  page.add_metric("exchange_network_bytes_total", "Bytes fetched from other workers.", total_traffic_.network_bytes);
  page.add_metric("spilled_bytes_total", "Bytes written to spill files.", total_traffic_.spilled_bytes);
}

void TaskRunner::save_output(AttemptId id) {
  try {
    std::unique_lock lock(mutex_);
    if (!succeeded_attempts_.contains(id)) return;
    evaluate_failpoint("task.before_save");
    Bytes status = encode_message(succeeded_attempts_.at(id));
    lock.unlock();
    outputs_.save_output(id, std::move(status));
  } catch (const std::bad_alloc&) {
    spdlog::warn("output_not_saved id={:016x} error=\"out of memory\"", id);
  }
}

void TaskRunner::maintain_files() {
  lower_thread_priority();
  while (true) {
    std::unique_lock lock(mutex_);
    maintenance_condition_.wait_for(lock, kMaintenanceInterval,
                                    [&] { return must_evict_outputs_ || !unsaved_ids_.empty(); });
    if (!unsaved_ids_.empty()) maintenance_condition_.wait_for(lock, kSaveDelay, [&] { return must_evict_outputs_; });
    const std::vector<AttemptId> unsaved_ids = std::exchange(unsaved_ids_, {});
    const std::vector<AttemptId> discarded_ids = std::exchange(discarded_ids_, {});
    const bool must_spill_parts = must_spill_parts_;
    const bool must_evict_outputs = std::exchange(must_evict_outputs_, false);
    lock.unlock();
    for (const AttemptId id : unsaved_ids) save_output(id);
    for (const AttemptId id : discarded_ids) parts_.delete_parts(id);
    try {
      if (must_evict_outputs) outputs_.evict_outputs();
      if (must_spill_parts) parts_.move_parts_to_disk();
      parts_.close_released_files();
    } catch (const std::exception& error) {
      spdlog::warn("memory_not_released error={:?}", std::string_view(error.what()));
    }
  }
}

}  // namespace tercet
