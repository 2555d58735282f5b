#include "coordinator/scheduling/stage_parts.h"

namespace tercet {

StageParts::StageParts(std::span<const PartDefinition> outputs, size_t task_count)
    : undelivered_count_(outputs.size() * task_count) {
  for (const PartDefinition& output : outputs) {
    outputs_.push_back({output.is_export_deferred, std::vector<ScheduledPart>(task_count)});
  }
}

void StageParts::set_state(StagePartIndex index, PartDelivery state) {
  Output& output = outputs_.at(index.output_index);
  ScheduledPart& part = output.parts.at(index.task_index);
  const uint64_t waiting_size = output.is_export_deferred ? 0 : part.segment.info.size;
  if (part.state == PartDelivery::kReady) waiting_bytes_[part.worker] -= waiting_size;
  if (part.state == PartDelivery::kDelivered) ++undelivered_count_;
  part.state = state;
  output.ready_indexes.erase(index.task_index);
  if (state == PartDelivery::kReady) output.ready_indexes.insert(index.task_index);
  if (state == PartDelivery::kReady) waiting_bytes_[part.worker] += waiting_size;
  if (state == PartDelivery::kDelivered) --undelivered_count_;
}

void StageParts::add_parts(uint32_t task_index, WorkerId worker, const AttemptStatus& status, uint32_t report_hash) {
  for (uint32_t output_index = 0; output_index < outputs_.size(); ++output_index) {
    ScheduledPart& part = outputs_[output_index].parts[task_index];
    const AttemptPart& new_part = status.parts.at(output_index);
    part.attempt_id = status.name.id;
    part.worker = worker;
    part.report_hash = report_hash;
    part.segment = new_part.segment;
    const bool is_delivered = new_part.is_delivered() || part.state == PartDelivery::kDelivered;
    set_state({output_index, task_index}, is_delivered ? PartDelivery::kDelivered : PartDelivery::kReady);
  }
}

void StageParts::remove_parts(uint32_t task_index) {
  for (uint32_t output_index = 0; output_index < outputs_.size(); ++output_index) {
    ScheduledPart& part = outputs_[output_index].parts[task_index];
    if (part.state == PartDelivery::kReady) set_state({output_index, task_index}, PartDelivery::kPending);
    part.attempt_id = 0;
  }
}

std::vector<std::pair<uint32_t, ScheduledPart>> StageParts::list_ready_parts(uint32_t output_index) const {
  const Output& output = outputs_.at(output_index);
  std::vector<std::pair<uint32_t, ScheduledPart>> parts;
  parts.reserve(output.ready_indexes.size());
  for (const uint32_t index : output.ready_indexes) parts.emplace_back(index, output.parts[index]);
  return parts;
}

bool StageParts::is_task_delivered(uint32_t task_index) const {
  return std::ranges::all_of(
      outputs_, [&](const Output& output) { return output.parts[task_index].state == PartDelivery::kDelivered; });
}

uint64_t StageParts::get_waiting_bytes(WorkerId worker) const {
  const auto entry = waiting_bytes_.find(worker);
  return entry == waiting_bytes_.end() ? 0 : entry->second;
}

}  // namespace tercet
