#pragma once

#include <ranges>
#include <set>

#include "coordinator/jobs/batch_records.h"
#include "coordinator/scheduling/definitions.h"

namespace tercet {

class Membership;
class Scheduler;

// The parts of one job that one stage writes. They are consecutive, except in a recovery.
struct PartStage {
  std::string plan_id;
  StageId stage = 0;
  uint64_t parameter_hash = 0;
  uint32_t output_index = 0;
  uint32_t first_part_index = 0;
  uint32_t part_count = 0;
  std::vector<uint32_t> recovered_parts;  // See RoundSpec.

  void acknowledge_all_parts(Scheduler& scheduler) const;
};

// A job's output: the list of its parts, which any number of stages write. Not thread-safe.
class PartTable {
 public:
  PartTable(PartLayout layout, uint32_t part_count) : layout_(std::move(layout)), part_count_(part_count) {}
  // For a job that has ended.
  PartTable(const JobOutputRecord& record, Json result);
  JobOutputRecord build_record() const;

  const PartLayout& get_layout() const { return layout_; }
  uint32_t get_part_count() const { return part_count_; }
  // Returns the number of parts whose stages have been added.
  uint32_t count_scheduled_parts() const;
  const std::vector<uint32_t>& get_report_hashes() const { return report_hashes_; }
  // Null until the plan has verified the parts.
  const Json& get_result() const { return result_; }

  // Stages other than recoveries are added in the order of their parts.
  void add_stage(PartStage stage);
  // `hashes` belong to consecutive parts. A repair compares its parts with them.
  void set_report_hashes(uint32_t first_part_index, std::span<const uint32_t> hashes);
  void set_skipped_stages(std::vector<StageId> stages) { skipped_stages_ = std::move(stages); }
  void set_result(Json result, std::vector<RankOffsets> rank_offsets);
  // Takes the result of an earlier run of the job. Returns false unless that run's stages had the same parameters.
  bool try_restore_result(const JobOutputRecord& record, Json result);
  // Makes invalidate_part only record the parts whose files are lost, until recompute_lost_parts takes them.
  void defer_lost_parts() { defers_lost_parts_ = true; }
  // While it is set, are_all_parts_delivered returns false.
  void set_publication_delayed(bool is_delayed) { is_publication_delayed_ = is_delayed; }
  bool defers_lost_parts() const { return defers_lost_parts_; }
  const std::set<uint32_t>& get_lost_parts() const { return lost_parts_; }
  // Describes a part that is stored on `workers`, of which it lists those that are not down.
  ReadyPart describe_part(uint32_t index, const SegmentInfo& info, std::span<const WorkerId> workers,
                          const Membership& membership) const;

  // The remaining methods need the job's plan to be in `scheduler`.
  // acknowledge_part and invalidate_part ignore a part whose stage has not been added, as during a new leader's replay.
  void acknowledge_part(Scheduler& scheduler, uint32_t index);
  void invalidate_part(Scheduler& scheduler, uint32_t index, AttemptId attempt_id);
  // Leaves each part to the newest stage that writes it.
  void recompute_lost_parts(Scheduler& scheduler, std::span<const uint32_t> indexes);
  bool are_all_parts_delivered(Scheduler& scheduler) const;
  std::vector<StoredSegment> list_segments(Scheduler& scheduler) const;
  // Returns the streamed parts that wait for the exporter.
  std::vector<ReadyPart> list_ready_parts(Scheduler& scheduler, const Membership& membership) const;

 private:
  // Returns the stages that write a part, from the oldest to the newest.
  std::vector<std::pair<const PartStage*, StagePartIndex>> list_part_stages(uint32_t part_index) const;
  auto list_all_stages() const {
    return std::array<std::span<const PartStage>, 2>{stages_, recovery_stages_} | std::views::join;
  }

  PartLayout layout_;
  uint32_t part_count_;
  std::vector<PartStage> stages_;
  std::vector<PartStage> recovery_stages_;
  bool defers_lost_parts_ = false;
  bool is_publication_delayed_ = false;
  std::set<uint32_t> lost_parts_;
  Json result_;
  std::vector<RankOffsets> rank_offsets_;
  std::vector<uint32_t> report_hashes_;
  std::vector<StageId> skipped_stages_;
};

}  // namespace tercet
