#include "coordinator/output/part_table.h"

#include <ranges>

#include "coordinator/membership.h"
#include "coordinator/scheduling/scheduler.h"

#include "base/failpoint.h"

namespace tercet {
namespace {

std::vector<RankOffsets> list_rank_offsets(const JobOutputRecord& record) {
  std::vector<RankOffsets> offsets;
  offsets.reserve(record.rank_offsets.size());
  for (const auto& [first_rank, record_offset] : record.rank_offsets) offsets.push_back({first_rank, record_offset});
  return offsets;
}

}  // namespace

void PartStage::acknowledge_all_parts(Scheduler& scheduler) const {
  for (uint32_t task_index = 0; task_index < part_count; ++task_index)
    scheduler.acknowledge_part(plan_id, stage, StagePartIndex{output_index, task_index});
}

PartTable::PartTable(const JobOutputRecord& record, Json result)
    : layout_(parse_part_layout(Json::parse(record.layout_text))),
      part_count_(result.is_null() ? 0 : result.at("part_count").get<uint32_t>()),
      result_(std::move(result)),
      rank_offsets_(list_rank_offsets(record)),
      report_hashes_(record.report_hashes),
      skipped_stages_(record.skipped_stages) {}

JobOutputRecord PartTable::build_record() const {
  JobOutputRecord record{.layout_text = format_json(format_part_layout(layout_)),
                         .report_hashes = report_hashes_,
                         .skipped_stages = skipped_stages_};
  for (const RankOffsets& offsets : rank_offsets_)
    record.rank_offsets.push_back({offsets.first_rank, offsets.record_offset});
  for (const PartStage& stage : stages_) record.stage_hashes.push_back(stage.parameter_hash);
  return record;
}

uint32_t PartTable::count_scheduled_parts() const {
  return stages_.empty() ? 0 : stages_.back().first_part_index + stages_.back().part_count;
}

void PartTable::add_stage(PartStage stage) {
  check_invariant(stage.first_part_index == count_scheduled_parts(), "stage {} has first_part_index={}; expected {}",
                  stage.stage, stage.first_part_index, count_scheduled_parts());
  stages_.push_back(std::move(stage));
}

void PartTable::set_report_hashes(uint32_t first_part_index, std::span<const uint32_t> hashes) {
  report_hashes_.resize(part_count_);
  std::ranges::copy(hashes, report_hashes_.begin() + first_part_index);
}

void PartTable::set_result(Json result, std::vector<RankOffsets> rank_offsets) {
  check_invariant(count_scheduled_parts() == part_count_, "the stages wrote {} parts; expected part_count={}",
                  count_scheduled_parts(), part_count_);
  result_ = std::move(result);
  result_["part_count"] = part_count_;
  rank_offsets_ = std::move(rank_offsets);
}

bool PartTable::try_restore_result(const JobOutputRecord& record, Json result) {
  if (evaluate_failpoint("repair.change_boundaries") ||
      !std::ranges::equal(stages_, record.stage_hashes, {}, &PartStage::parameter_hash))
    return false;
  set_result(std::move(result), list_rank_offsets(record));
  return true;
}

ReadyPart PartTable::describe_part(uint32_t index, const SegmentInfo& info, std::span<const WorkerId> workers,
                                   const Membership& membership) const {
  const RankOffsets offsets = layout_.has_rank ? rank_offsets_.at(index) : RankOffsets();
  ReadyPart part{.index = index,
                 .size = info.size,
                 .record_count = info.record_count,
                 .first_rank = offsets.first_rank,
                 .record_offset = offsets.record_offset};
  for (const WorkerId id : workers) {
    const std::optional<WorkerInfo> worker = membership.find_worker(id);
    if (!worker || worker->state == WorkerState::kDown) continue;
    part.replicas.push_back({.address = worker->description.address,
                             .machine = worker->description.machine,
                             .has_slow_link = worker->has_slow_link});
  }
  std::ranges::stable_sort(part.replicas, {}, &PartReplica::has_slow_link);
  return part;
}

const PartStage* PartTable::find_stage(uint32_t part_index) const {
  if (part_index >= count_scheduled_parts()) return nullptr;
  return &*std::prev(std::ranges::upper_bound(stages_, part_index, {}, &PartStage::first_part_index));
}

void PartTable::acknowledge_part(Scheduler& scheduler, uint32_t index) const {
  const PartStage* stage = find_stage(index);
  if (stage == nullptr) return;
  scheduler.acknowledge_part(stage->plan_id, stage->stage,
                             StagePartIndex{stage->output_index, index - stage->first_part_index});
}

void PartTable::invalidate_part(Scheduler& scheduler, uint32_t index, AttemptId attempt_id) const {
  const PartStage* stage = find_stage(index);
  if (stage == nullptr) return;
  scheduler.invalidate_part(stage->plan_id, stage->stage,
                            StagePartIndex{stage->output_index, index - stage->first_part_index}, attempt_id);
}

bool PartTable::are_all_parts_delivered(Scheduler& scheduler) const {
  return std::ranges::all_of(stages_, [&](const PartStage& stage) {
    const StageStatus status = scheduler.get_stage_status(stage.plan_id, stage.stage);
    return status.is_settled && !status.is_cancelled;
  });
}

std::vector<StoredSegment> PartTable::list_segments(Scheduler& scheduler) const {
  std::vector<StoredSegment> segments;
  for (const PartStage& stage : stages_) {
    for (auto& part : scheduler.list_parts(stage.plan_id, stage.stage, stage.output_index))
      segments.push_back(std::move(part.segment));
  }
  return segments;
}

std::vector<ReadyPart> PartTable::list_ready_parts(Scheduler& scheduler, const Membership& membership) const {
  std::vector<ReadyPart> ready_parts;
  // The rank offsets are known only when every part has been computed.
  if (layout_.has_rank && result_.is_null()) return ready_parts;
  for (const PartStage& stage : stages_) {
    const StageStatus status = scheduler.get_stage_status(stage.plan_id, stage.stage);
    if (status.is_settled || status.reported_count == 0) continue;
    for (const auto& [task_index, part] : scheduler.list_ready_parts(stage.plan_id, stage.stage, stage.output_index)) {
      ReadyPart ready_part =
          describe_part(stage.first_part_index + task_index, part.segment.info, {&part.worker, 1}, membership);
      ready_part.attempt_id = part.attempt_id;
      ready_part.output_index = stage.output_index;
      ready_part.report_hash = part.report_hash;
      if (!ready_part.replicas.empty()) ready_parts.push_back(std::move(ready_part));
    }
  }
  return ready_parts;
}

}  // namespace tercet
