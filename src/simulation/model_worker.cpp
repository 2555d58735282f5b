#include "simulation/model_worker.h"

#include <ranges>

namespace tercet::simulation {
namespace {

// A disk that has local work too gives readers at most this share, and the exporter at first this share of the rest.
constexpr double kServingDiskShare = 0.5;
constexpr double kExportDiskShare = 0.5;

}  // namespace

ModelWorker::ModelWorker(WorkerId id, const MachineModel& machine, ModelExchange& exchange, RackUplink& uplink)
    : machine_(machine),
      exchange_(exchange),
      description_{.id = id,
                   .name = format_text("worker-{}", id),
                   .machine = format_text("machine-{}", id),
                   .address = format_text("machine-{}:0", id),
                   .thread_count = machine.thread_count,
                   .memory_cap_bytes = machine.memory_cap_bytes},
      serving_{.uplink = &uplink} {
  crash_process();
}

void ModelWorker::crash_process() {
  ++description_.incarnation;
  has_session_ = false;
  queue_.emplace(divide_worker_memory(machine_.memory_cap_bytes, machine_.thread_count, machine_.has_tls),
                 machine_.thread_count);
  running_tasks_.clear();
  last_inputs_.reset();
  tasks_.clear();
  ended_attempts_.clear();
  for (const auto& [id, size] : std::exchange(resident_bytes_, {})) {
    succeeded_attempts_.erase(id);
    exchange_.get_output(id).exists = false;
  }
  for (const WaitingPart& part : std::exchange(waiting_parts_, {})) succeeded_attempts_.erase(part.attempt_id);
}

void ModelWorker::start_fault(FaultKind kind) {
  ++fault_counts_[kind];
  if (kind == FaultKind::kCrash) crash_process();
}

void ModelWorker::end_fault(FaultKind kind) {
  if (--fault_counts_.at(kind) == 0) fault_counts_.erase(kind);
}

double ModelWorker::get_speed(FaultKind kind) const { return fault_counts_.contains(kind) ? kStragglerSpeed : 1; }

void ModelWorker::execute_command(WorkerCommand command) {
  if (auto* assignment = std::get_if<TaskAssignment>(&command)) {
    if (assignment->reuses_inputs) assignment->inputs = last_inputs_;
    if (assignment->inputs) last_inputs_ = assignment->inputs;
    queue_->add_task(*assignment, now_);
    const TaskId id = assignment->get_id();
    tasks_.try_emplace(id, std::move(*assignment), machine_, exchange_);
  } else if (const auto* action = std::get_if<AttemptCommand>(&command)) {
    apply_action(*action);
  } else if (const auto* update = std::get_if<ScanUpdate>(&command)) {
    if (tasks_.contains(update->task_id)) tasks_.at(update->task_id).get_scan_units().apply_update(*update);
  } else if (const auto* replacement = std::get_if<SourceReplacement>(&command)) {
    for (auto& [id, task] : tasks_) task.replace_source(*replacement);
    queue_->remove_placeholder(replacement->lost_id, now_);
  } else if (std::holds_alternative<SessionRestart>(command)) {
    end_session();
  }
}

void ModelWorker::probe_links(const LinkProbeCommand& command, const std::deque<ModelWorker>& workers) {
  if (command.measures_delays) return;  // The modelled links have no queues and lose no packets.
  LinkProbeResult& result = probe_result_.emplace(description_.id, command.survey_id);
  for (const WorkerId id : command.peer_addresses | std::views::keys) {
    const ServingState& peer = workers[id].serving_;
    if (peer.is_running && peer.is_partitioned == serving_.is_partitioned) result.reachable_peers.push_back(id);
  }
}

void ModelWorker::apply_action(const AttemptCommand& command) {
  if (const auto entry = succeeded_attempts_.find(command.id); entry != succeeded_attempts_.end()) {
    if (command.action == AttemptAction::kRecall) return;
    delete_part(command.id);
    if (command.action == AttemptAction::kDeletePart) {
      entry->second.parts.at(command.output_index).is_exported = true;
      return;
    }
    if (entry->second.parts.empty()) exchange_.get_output(command.id).exists = false;
    resident_bytes_.erase(command.id);
    succeeded_attempts_.erase(entry);
    return;
  }
  // The attempts of a task have consecutive IDs.
  const auto next_entry = tasks_.upper_bound(command.id);
  if (next_entry == tasks_.begin()) return;
  auto& [id, task] = *std::prev(next_entry);
  const bool is_running = std::ranges::contains(running_tasks_, &task);
  if (command.action == AttemptAction::kDiscard || !is_running) task.cancel_attempt(command.id);
  if (task.is_cancelled()) end_task(id);
}

void ModelWorker::delete_part(AttemptId id) {
  const auto part = std::ranges::find(waiting_parts_, id, &WaitingPart::attempt_id);
  if (part == waiting_parts_.end()) return;
  queue_->release_part_bytes(part->memory_bytes);
  waiting_parts_.erase(part);
}

void ModelWorker::end_task(TaskId id) {
  const ModelTask& task = tasks_.at(id);
  for (AttemptStatus& status : task.list_statuses()) {
    const AttemptId attempt_id = status.name.id;
    if (status.state == AttemptState::kSucceeded) {
      succeeded_attempts_[attempt_id] = status;
      if (task.get_assignment().is_scan()) {
        exchange_.get_output(attempt_id) = {attempt_id, &serving_, task.get_coverage(), true,
                                            status.name.omitted_partitions};
        const auto [size, is_resident] = task.get_buffered_output(attempt_id);
        exchange_.get_output(attempt_id).is_resident = is_resident;
        if (is_resident) {
          resident_bytes_[attempt_id] = static_cast<int64_t>(size);
        } else {
          eviction_disk_seconds_ += compute_disk_seconds(machine_, size);
        }
      }
      for (const AttemptPart& part : status.parts) {
        // A part that does not fit the memory is written and read once more.
        const auto size = static_cast<int64_t>(part.segment.info.size);
        const bool is_in_memory = queue_->try_reserve_part_bytes(id, size);
        const double disk_seconds = compute_disk_seconds(machine_, static_cast<double>(is_in_memory ? size : 3 * size));
        waiting_parts_.push_back({attempt_id, is_in_memory ? size : 0, disk_seconds});
      }
    }
    ended_attempts_.push_back(std::move(status));
  }
  queue_->remove_task(id, now_);
  std::erase(running_tasks_, &task);
  tasks_.erase(id);
}

int64_t ModelWorker::sum_resident_bytes() const {
  return std::ranges::fold_left(resident_bytes_ | std::views::values, int64_t{0}, std::plus());
}

void ModelWorker::evict_outputs() {
  while (!resident_bytes_.empty() && sum_resident_bytes() > queue_->get_idle_bytes()) {
    const auto output = resident_bytes_.extract(std::prev(resident_bytes_.end()));
    exchange_.get_output(output.key()).is_resident = false;
    eviction_disk_seconds_ += compute_disk_seconds(machine_, static_cast<double>(output.mapped()));
  }
}

void ModelWorker::admit_tasks() {
  const bool has_contention = running_tasks_.size() < tasks_.size() || queue_->has_recovery();
  std::vector<TaskId> blocked_readers;
  for (const ModelTask* task : running_tasks_) {
    if (task->is_reading() && queue_->is_blocked(task->get_progress().input)) {
      blocked_readers.push_back(task->get_assignment().get_id());
    }
  }
  while (const auto id = queue_->admit_task(now_, sum_resident_bytes(), blocked_readers))
    running_tasks_.push_back(&tasks_.at(*id));
  evict_outputs();
  if (!has_contention) return;
  const Preemption preemption = queue_->select_preemption(blocked_readers, now_);
  for (const TaskId id : preemption.stopped_scans) tasks_.at(id).get_scan_units().close_queue();
  if (preemption.cancelled_reader) apply_action({*preemption.cancelled_reader});
}

bool ModelWorker::can_receive_input() const {
  return is_running() && std::ranges::any_of(running_tasks_, &ModelTask::is_reading);
}

void ModelWorker::start_step(double seconds, double uplink_receivable_bytes) {
  serving_.uplink_receivable_bytes = std::min(serving_.uplink_receivable_bytes, 0.0) + uplink_receivable_bytes;
  serving_.is_running = !fault_counts_.contains(FaultKind::kCrash) && !fault_counts_.contains(FaultKind::kPause);
  serving_.is_partitioned = fault_counts_.contains(FaultKind::kPartition);
  served_disk_seconds_ = granted_disk_seconds_ - serving_.disk_seconds;
  const bool has_local_io = !waiting_parts_.empty() || std::ranges::any_of(running_tasks_, &ModelTask::uses_disk);
  serving_.disk_seconds = std::min(serving_.disk_seconds, 0.0) +
                          seconds * get_speed(FaultKind::kSlowDisk) * (has_local_io ? kServingDiskShare : 1);
  granted_disk_seconds_ = serving_.disk_seconds;
  serving_.link_bytes =
      std::min(serving_.link_bytes, 0.0) + seconds * get_speed(FaultKind::kSlowLink) * machine_.link_bytes_per_second;
}

// Each task first gets a share in proportion to its threads, as the kernel would give it, and then what others leave.
void ModelWorker::share_resources(ResourceAmounts& resources, double seconds) {
  double computing_thread_count = 0;
  double disk_user_count = 0;
  double reader_count = 0;
  std::vector<double> cpu_limits;
  for (const ModelTask* task : running_tasks_) {
    const TaskAssignment& assignment = task->get_assignment();
    reader_count += task->is_reading() ? 1 : 0;
    computing_thread_count += task->is_reading() ? 0 : assignment.thread_count;
    disk_user_count += task->uses_disk() ? 1 : 0;
    cpu_limits.push_back(seconds * get_speed(FaultKind::kSlowCpu) * assignment.thread_count);
  }
  const ResourceAmounts total = resources;
  for (const bool is_first_pass : {true, false}) {
    for (auto [task, cpu_limit] : std::views::zip(running_tasks_, cpu_limits)) {
      const double cpu_share = task->get_assignment().thread_count / std::max(computing_thread_count, 1.0);
      ResourceAmounts offer = resources;
      if (is_first_pass) {
        offer = {.cpu_seconds = task->is_reading() ? 0 : total.cpu_seconds * cpu_share,
                 .disk_seconds = total.disk_seconds / std::max(disk_user_count, 1.0),
                 .link_bytes = total.link_bytes / std::max(reader_count, 1.0)};
      }
      offer.cpu_seconds = std::max(0.0, std::min(offer.cpu_seconds, cpu_limit));
      offer.disk_seconds = std::max(0.0, offer.disk_seconds);
      ResourceAmounts rest = offer;
      task->use_resources(rest, serving_);
      cpu_limit -= offer.cpu_seconds - rest.cpu_seconds;
      resources.cpu_seconds -= offer.cpu_seconds - rest.cpu_seconds;
      resources.disk_seconds -= offer.disk_seconds - rest.disk_seconds;
      resources.link_bytes -= offer.link_bytes - rest.link_bytes;
    }
  }
}

void ModelWorker::export_parts(double& disk_seconds, std::vector<AttemptName>& exported_attempts) {
  for (WaitingPart& part : waiting_parts_) {
    const double seconds = std::min(part.disk_seconds, disk_seconds);
    if (seconds <= 0) continue;
    disk_seconds -= seconds;
    part.disk_seconds -= seconds;
    if (part.disk_seconds == 0) exported_attempts.push_back(succeeded_attempts_.at(part.attempt_id).name);
  }
}

std::vector<AttemptName> ModelWorker::run_step(Clock::time_point now, double seconds) {
  now_ = now;
  if (!is_running()) return {};
  admit_tasks();
  const ResourceAmounts capacity{
      .cpu_seconds = seconds * get_speed(FaultKind::kSlowCpu) * machine_.thread_count,
      .disk_seconds = std::max(0.0, seconds * get_speed(FaultKind::kSlowDisk) - served_disk_seconds_),
      .link_bytes = seconds * get_speed(FaultKind::kSlowLink) * machine_.link_bytes_per_second - link_debt_bytes_};
  ResourceAmounts resources = capacity;
  std::vector<AttemptName> exported_attempts;
  const double eviction_seconds = std::min(eviction_disk_seconds_, resources.disk_seconds);
  eviction_disk_seconds_ -= eviction_seconds;
  resources.disk_seconds -= eviction_seconds;
  double export_seconds = kExportDiskShare * resources.disk_seconds;
  resources.disk_seconds -= export_seconds;
  export_parts(export_seconds, exported_attempts);
  resources.disk_seconds += export_seconds;
  share_resources(resources, seconds);
  export_parts(resources.disk_seconds, exported_attempts);

  link_debt_bytes_ = std::max(0.0, -resources.link_bytes);
  used_resources_.cpu_seconds += capacity.cpu_seconds - resources.cpu_seconds;
  used_resources_.disk_seconds += capacity.disk_seconds - resources.disk_seconds + served_disk_seconds_;
  used_resources_.link_bytes += capacity.link_bytes - resources.link_bytes;
  for (ModelTask* task : std::vector(running_tasks_)) {
    task->add_run_time(seconds);
    if (task->has_ended()) end_task(task->get_assignment().get_id());
  }
  return exported_attempts;
}

std::vector<WorkerEvent> ModelWorker::take_events() {
  std::vector<WorkerEvent> events;
  if (!has_session_) {
    has_session_ = true;
    SessionStarted session{description_, ++session_id_, {std::from_range, succeeded_attempts_ | std::views::values}};
    for (const auto& [id, task] : tasks_) session.attempts.append_range(task.list_statuses());
    std::erase_if(session.attempts,
                  [](const AttemptStatus& status) { return status.state == AttemptState::kCancelled; });
    events.emplace_back(std::move(session));
  }
  if (!ended_attempts_.empty()) events.emplace_back(AttemptsEnded{description_.id, std::exchange(ended_attempts_, {})});
  if (auto result = std::exchange(probe_result_, {})) events.emplace_back(std::move(*result));
  ProgressReported report{description_.id, static_cast<uint64_t>(serving_.served_bytes)};
  report.tasks.reserve(tasks_.size());
  for (const auto& [id, task] : tasks_) report.tasks.push_back(task.get_progress());
  events.emplace_back(std::move(report));
  return events;
}

}  // namespace tercet::simulation
