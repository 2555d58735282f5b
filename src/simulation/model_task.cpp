#include "simulation/model_task.h"

#include "base/message.h"
#include "simulation/model_storage.h"

namespace tercet::simulation {
namespace {

constexpr double kWorkCountPerCpuSecond = 1e6;

}  // namespace

double compute_disk_seconds(const MachineModel& machine, double size, double extent_bytes) {
  return size / std::min(machine.disk_bytes_per_second, machine.disk_operations_per_second * extent_bytes);
}

ModelTask::ModelTask(TaskAssignment assignment, const MachineModel& machine, ModelExchange& exchange)
    : assignment_(std::move(assignment)), machine_(machine), scan_units_(assignment_.scan_units) {
  for (const AttemptAssignment& attempt : assignment_.attempts) {
    StageWork& work = works_[attempt.name.id] = decode_message<StageWork>(attempt.stage_parameters.value());
    for (const PartitionRange& range : attempt.name.omitted_partitions)
      work.stage.output_bytes -= work.partition_bytes.at(range.job) * (range.end - range.begin);
  }
  if (assignment_.is_scan()) return;
  const StageModel& stage = works_.begin()->second.stage;
  reader_.emplace(exchange, assignment_, stage.input_bytes / stage.task_count,
                  compute_disk_seconds(machine, 1, stage.extent_bytes));
  spill_seconds_per_byte_ = compute_disk_seconds(machine, stage.spilled_share);
}

void ModelTask::use_resources(ResourceAmounts& resources, ServingState& own_machine) {
  if (has_ended()) return;
  if (!reader_) return scan_records(resources);
  receive_input(resources, own_machine);
  if (!is_reading() && unwritten_spill_seconds_ == 0) compute_output(resources);
}

void ModelTask::receive_input(ResourceAmounts& resources, ServingState& own_machine) {
  double max_bytes = resources.link_bytes;
  if (uses_disk()) {
    max_bytes = std::min(max_bytes, (resources.disk_seconds - unwritten_spill_seconds_) / spill_seconds_per_byte_);
  }
  if (is_reading() && max_bytes > 0) {
    const double size = reader_.value().read_sources(own_machine, max_bytes);
    resources.link_bytes -= size;
    input_bytes_ += size;
    unwritten_spill_seconds_ += size * spill_seconds_per_byte_;
  }
  const double write_seconds = std::min(unwritten_spill_seconds_, resources.disk_seconds);
  unwritten_spill_seconds_ -= write_seconds;
  resources.disk_seconds -= write_seconds;
}

// The spilled input is read back in proportion to the computation.
void ModelTask::compute_output(ResourceAmounts& resources) {
  const StageModel& stage = works_.begin()->second.stage;
  const double total_seconds = stage.cpu_seconds / stage.task_count;
  const double disk_ratio = uses_disk() ? input_bytes_ * spill_seconds_per_byte_ / total_seconds : 0;
  double max_seconds = resources.cpu_seconds;
  if (disk_ratio > 0) max_seconds = std::min(max_seconds, resources.disk_seconds / disk_ratio);
  const double remaining_seconds = total_seconds - cpu_seconds_;
  is_finished_ = remaining_seconds <= max_seconds;
  const double seconds = std::min(remaining_seconds, max_seconds);
  resources.cpu_seconds -= seconds;
  resources.disk_seconds -= seconds * disk_ratio;
  cpu_seconds_ += seconds;
}

// The stages of a shared scan add up their computation and output, but the widest one decides what is read.
void ModelTask::scan_records(ResourceAmounts& resources) {
  StageModel per_record;
  double buffered_record_count = kForever;
  for (const auto& [id, work] : works_) {
    per_record.cpu_seconds += work.stage.cpu_seconds / work.record_count;
    per_record.input_bytes = std::max(per_record.input_bytes, work.stage.input_bytes / work.record_count);
    if (get_buffered_output(id).second) {
      buffered_record_count =
          std::min(buffered_record_count,
                   work.stage.buffer_bytes / std::max(work.stage.output_bytes, 1.0) * work.record_count + 1);
    } else {
      per_record.output_bytes += work.stage.output_bytes / work.record_count;
    }
    per_record.extent_bytes = std::min(per_record.extent_bytes, work.stage.extent_bytes);
  }
  const double disk_seconds = compute_disk_seconds(machine_, per_record.input_bytes, per_record.extent_bytes) +
                              compute_disk_seconds(machine_, per_record.output_bytes);
  const double cpu_limit = resources.cpu_seconds / per_record.cpu_seconds;
  const double disk_limit = resources.disk_seconds / disk_seconds;
  if (cpu_limit > 0) disk_wait_share_ = std::min(disk_wait_share_, std::max(0.0, 1 - disk_limit / cpu_limit));
  const double end_count = std::min(scanned_record_count_ + std::min(cpu_limit, disk_limit), buffered_record_count);
  while (!is_finished_ && static_cast<double>(coverage_.record_count) <= end_count) {
    const std::optional<ScanUnit> unit = scan_units_.claim_unit();
    if (unit) coverage_.add_coverage(compute_range_coverage(unit->range));
    is_finished_ = !unit;
  }
  const double record_count = std::min(end_count, static_cast<double>(coverage_.record_count)) - scanned_record_count_;
  scanned_record_count_ += record_count;
  input_bytes_ += record_count * per_record.input_bytes;
  resources.cpu_seconds -= record_count * per_record.cpu_seconds;
  resources.disk_seconds -= record_count * disk_seconds;
  if (coverage_.unit_count == 0) works_.clear();
}

std::pair<double, bool> ModelTask::get_buffered_output(AttemptId id) const {
  const StageWork& work = works_.at(id);
  const double size = scanned_record_count_ * work.stage.output_bytes / work.record_count;
  return {std::min(size, work.stage.buffer_bytes), size < work.stage.buffer_bytes};
}

void ModelTask::add_run_time(double seconds) {
  run_seconds_ += seconds;
  disk_wait_seconds_ += seconds * disk_wait_share_;
  disk_wait_share_ = 1;
}

void ModelTask::cancel_attempt(AttemptId id) { works_.erase(id); }

void ModelTask::replace_source(const SourceReplacement& replacement) {
  if (reader_ && replacement.plan_id == assignment_.attempts[0].name.plan_id) reader_->replace_source(replacement);
}

TaskProgress ModelTask::get_progress() const {
  TaskProgress progress{.id = assignment_.get_id(),
                        .run_seconds = run_seconds_,
                        .work_count = static_cast<uint64_t>(input_bytes_ + kWorkCountPerCpuSecond * cpu_seconds_),
                        .scanned_record_count = static_cast<uint64_t>(scanned_record_count_),
                        .disk_wait_seconds = disk_wait_seconds_};
  if (reader_) {
    progress.input = reader_->get_progress();
  } else {
    scan_units_.describe_progress(progress);
  }
  return progress;
}

std::vector<AttemptStatus> ModelTask::list_statuses() const {
  std::vector<AttemptStatus> statuses;
  for (const AttemptAssignment& attempt : assignment_.attempts) {
    AttemptStatus& status = statuses.emplace_back(AttemptStatus{.name = attempt.name,
                                                                .state = AttemptState::kCancelled,
                                                                .task_id = assignment_.get_id(),
                                                                .run_seconds = run_seconds_,
                                                                .work_count = get_progress().work_count});
    if (reader_) {
      status.traffic[0].received_bytes = static_cast<uint64_t>(input_bytes_);
    } else {
      status.name.units = scan_units_.list_units();
      statuses[0].io.storage_read_bytes = static_cast<uint64_t>(input_bytes_);
    }
    if (!works_.contains(attempt.name.id)) continue;
    status.state = is_finished_ ? AttemptState::kSucceeded : AttemptState::kRunning;
    if (assignment_.parts.empty()) continue;
    const StageModel& stage = works_.at(attempt.name.id).stage;
    status.parts = {{.segment = {.info = {.size = static_cast<uint64_t>(stage.output_bytes / stage.task_count)}}}};
  }
  return statuses;
}

}  // namespace tercet::simulation
