#pragma once

#include <set>

#include "coordinator/scheduling/definitions.h"

namespace tercet {

// The delivery state of a round's parts.
class StageParts {
 public:
  StageParts(std::span<const PartDefinition> outputs, size_t task_count);

  // Takes the parts of a task's accepted attempt. A delivered part stays delivered.
  void add_parts(uint32_t task_index, WorkerId worker, const AttemptStatus& status, uint32_t report_hash);
  // The task's accepted attempt is lost.
  void remove_parts(uint32_t task_index);
  void set_state(StagePartIndex index, PartDelivery state);

  const std::vector<ScheduledPart>& get_parts(uint32_t output_index) const { return outputs_.at(output_index).parts; }
  const ScheduledPart& get_part(StagePartIndex index) const {
    return get_parts(index.output_index).at(index.task_index);
  }
  // Returns each ready part with its task index, in ascending order.
  std::vector<std::pair<uint32_t, ScheduledPart>> list_ready_parts(uint32_t output_index) const;
  bool is_task_delivered(uint32_t task_index) const;
  bool are_all_delivered() const { return undelivered_count_ == 0; }
  // Returns the size of the worker's ready parts that the exporter could fetch now.
  uint64_t get_waiting_bytes(WorkerId worker) const;

 private:
  struct Output {
    bool is_export_deferred = false;
    std::vector<ScheduledPart> parts;
    std::set<uint32_t> ready_indexes;
  };

  std::vector<Output> outputs_;
  std::map<WorkerId, uint64_t> waiting_bytes_;
  size_t undelivered_count_;
};

}  // namespace tercet
