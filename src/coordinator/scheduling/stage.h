#pragma once

#include <deque>
#include <utility>

#include "coordinator/scheduling/retry_policy.h"
#include "coordinator/scheduling/scan_input.h"
#include "coordinator/scheduling/stage_parts.h"
#include "coordinator/scheduling/unit_table.h"
#include "coordinator/scheduling/usage_meter.h"

namespace tercet {

// The measurements of an accepted attempt, against which the running ones are compared.
struct AttemptSample {
  double run_seconds = 0;
  double work_count = 0;  // A scan's records, or a round task's TaskProgress::work_count.
};

// One scan or round. Its transitions keep its units, parts, reports and usage consistent with each other. Only the
// TaskGraph calls them; the placement policies see a const Stage.
class Stage {
 public:
  // `scan_input` is null for a round. `plan` and `inputs` outlive the stage.
  Stage(const PlanDefinition& plan, StageDefinition definition, std::vector<const Stage*> inputs,
        std::shared_ptr<const ScanInput> scan_input);

  void start_attempt(AttemptId id, WorkerId worker, std::vector<uint32_t> units, int64_t unix_ms);
  void record_omission(AttemptId id, std::vector<PartitionRange> partitions) { omissions_[id] = std::move(partitions); }
  void set_attempt_units(AttemptId id, std::vector<uint32_t> units) { units_.set_running_units(id, std::move(units)); }
  // Takes the result of a running attempt.
  UnitTable::Acceptance accept_attempt(const AttemptStatus& status, int64_t unix_ms);
  // Removes a running attempt or an output.
  void remove_attempt(AttemptId id);
  // Notes that the traffic of a running attempt has yet to be counted.
  void track_attempt(AttemptId id);
  // For a running attempt. Returns whether it has the permit already; otherwise the next checkpoint lists it.
  bool request_input_permit(AttemptId id);
  UsageMeter& get_meter() { return meter_; }
  void record_backup() { ++backup_count_; }
  void record_repeated_task() { ++repeated_task_count_; }
  void record_recall(uint32_t task_index) {
    ++recall_count_;
    record_unit_recall(task_index);
  }
  void record_unit_recall(uint32_t unit) { ++task_recall_counts_[unit]; }
  uint32_t get_recall_count(uint32_t task_index) const {
    return task_recall_counts_.contains(task_index) ? task_recall_counts_.at(task_index) : 0;
  }
  void record_preemption() { ++preemption_count_; }
  void record_damaged_output(WorkerId worker) { ++damaged_output_counts_[worker]; }
  void set_part_state(StagePartIndex index, PartDelivery state);
  // Sets whether a consumer is reading or waiting for this stage's chunks.
  void set_outputs_required(bool are_required) { units_.set_outputs_required(are_required); }
  void set_recovery_input(bool is_recovery_input) { is_recovery_input_ = is_recovery_input; }
  void clear_sources() { units_.clear_sources(); }
  // Measures the round's input, once that or the round is complete. Charges the usage of its scans only once.
  void meter_inputs();
  void release_outputs() { is_released_ = true; }
  std::vector<Bytes> take_reports() { return std::exchange(reports_, std::vector<Bytes>(reports_.size())); }
  void cancel_stage() { is_cancelled_ = true; }
  RetryPolicy& get_retry_policy() { return retry_policy_; }

  const PlanDefinition& get_plan() const { return plan_; }
  const StageDefinition& get_definition() const { return definition_; }
  const std::vector<const Stage*>& get_inputs() const { return inputs_; }
  const std::shared_ptr<const ScanInput>& get_scan_input() const { return scan_input_; }
  const Coverage& get_coverage() const { return coverage_; }
  const UnitTable& get_units() const { return units_; }
  const StageParts& get_parts() const { return parts_; }
  // Returns the omitted partitions of each running attempt or output that has any.
  const std::map<AttemptId, std::vector<PartitionRange>>& get_omissions() const { return omissions_; }
  const RetryPolicy& get_retry_policy() const { return retry_policy_; }
  RoundUsage get_usage() const { return meter_.measure_usage(); }
  const std::deque<AttemptSample>& get_recent_samples() const { return samples_; }
  // Counts running attempts and outputs.
  size_t count_attempts(WorkerId worker) const;
  size_t count_damaged_outputs(WorkerId worker) const {
    return damaged_output_counts_.contains(worker) ? damaged_output_counts_.at(worker) : 0;
  }
  bool has_repeated_tasks() const { return repeated_task_count_ > 0; }
  size_t get_backup_count() const { return backup_count_; }
  size_t get_reassignment_count() const { return backup_count_ + recall_count_; }
  StageStatus get_status() const;

  bool is_scan() const { return definition_.is_scan; }
  bool has_parts() const { return !definition_.parts.empty(); }
  bool has_stored_parts() const { return has_parts() && !definition_.parts[0].stored_job_id.empty(); }
  bool is_released() const { return is_released_; }
  bool is_stopped() const { return is_cancelled_ || retry_policy_.get_failure(); }
  bool has_started() const { return has_started_; }
  // Returns whether the stage has ever had all its outputs, so that further attempts replace lost ones.
  bool has_completed() const { return has_completed_; }
  // Returns whether running readers may be waiting for the stage's attempts, directly or through another recovery.
  // Those readers keep their memory and threads, so no limit that counts them may keep a recovery from being assigned.
  bool is_recovery() const { return is_recovery_input_ || (has_completed_ && !has_parts()); }
  // Returns whether further outputs must survive a restart of their worker, to keep a job within its round budget.
  bool needs_saved_outputs() const {
    return definition_.spare_round_count && (definition_.spare_round_count == 0 || repeated_task_count_ > 0);
  }
  bool needs_input_permits() const { return definition_.spare_round_count && plan_.has_permit_request; }
  bool has_input_permit(AttemptId id) const { return meter_.has_permit(id); }
  // Returns whether repeating one more task would take over half of the retries that the round budget allows.
  bool is_retry_budget_low() const { return 2 * (repeated_task_count_ + 1) > get_repetition_limit(); }
  bool can_repeat_tasks(size_t task_count) const {
    return repeated_task_count_ + backup_count_ + task_count < get_repetition_limit();
  }
  // Returns whether the round budget easily affords the cancellation of further blocked readers.
  bool can_afford_preemption() const {
    return !definition_.spare_round_count || (definition_.spare_round_count > 0 &&
                                              2 * (repeated_task_count_ + preemption_count_) < units_.get_unit_count());
  }
  bool has_pending_units() const { return !is_stopped() && !units_.get_pending_units().empty(); }
  bool has_running_attempts() const { return !units_.get_running_attempts().empty(); }
  bool is_active() const { return has_pending_units() || has_running_attempts(); }
  bool has_all_inputs() const;
  // Returns false if the successful attempt's report contradicts an earlier one of its task.
  bool has_expected_report(const AttemptStatus& status) const;
  bool has_all_reports() const { return reported_count_ == units_.get_unit_count(); }
  // Returns whether only a consumer or a lost part could make the stage run again.
  bool is_settled() const { return is_cancelled_ || is_scan() || (has_all_reports() && parts_.are_all_delivered()); }

 private:
  // Returns the number of repeated tasks that exceeds the round budget.
  size_t get_repetition_limit() const {
    if (!definition_.spare_round_count) return SIZE_MAX;
    return (size_t{*definition_.spare_round_count} + 1) * units_.get_unit_count();
  }
  void record_result(WorkerId worker, const AttemptStatus& status, int64_t unix_ms);
  void update_requirement(uint32_t task_index);

  const PlanDefinition& plan_;
  const StageDefinition definition_;
  const std::vector<const Stage*> inputs_;
  const std::shared_ptr<const ScanInput> scan_input_;
  Coverage coverage_;
  UnitTable units_;
  StageParts parts_;
  RetryPolicy retry_policy_;
  UsageMeter meter_{definition_};
  std::vector<Bytes> reports_;
  std::vector<uint32_t> report_hashes_ = definition_.report_hashes;
  std::vector<bool> is_reported_;  // By unit: whether an attempt has ever been accepted.
  size_t reported_count_;
  std::vector<bool> is_computed_;  // Like `is_reported_`, but without the stored reports of a repair.
  size_t repaired_count_ = 0;
  size_t repeated_task_count_ = 0;
  std::map<WorkerId, size_t> attempt_counts_;
  std::map<WorkerId, size_t> damaged_output_counts_;
  std::deque<AttemptSample> samples_;
  size_t backup_count_ = 0;
  size_t recall_count_ = 0;
  std::map<uint32_t, uint32_t> task_recall_counts_;
  size_t preemption_count_ = 0;
  std::map<AttemptId, std::vector<PartitionRange>> omissions_;
  bool has_started_ = false;
  bool has_completed_ = false;
  bool is_recovery_input_ = false;  // Such a stage may have completed only under an earlier leader.
  bool has_metered_inputs_ = false;
  bool is_released_ = false;
  bool is_cancelled_ = false;
};

}  // namespace tercet
