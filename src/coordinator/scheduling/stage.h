#pragma once

#include "coordinator/scheduling/definitions.h"

namespace tercet {

// The progress of one scan or round. Its input is a list of units (segments or tasks); each attempt computes some,
// and the stage accepts only attempts that do not overlap. So a lost or slow scan can be split among other workers,
// and consumers still see every unit once. Performs no I/O and is not thread-safe.
class Stage {
 public:
  struct Attempt {
    WorkerId worker = 0;
    std::vector<uint32_t> units;
    Clock::time_point start_time;
    bool is_accepted = false;
    bool has_backup = false;
    int64_t accept_unix_ms = 0;
  };
  struct Task {
    Bytes report;
    StoredSegment part;
    bool is_part_delivered = false;  // Exported or stored.
  };

  Stage(StageDefinition definition, std::span<const SegmentInfo> segments);

  // Returns the units to assign: those whose output is needed and that no attempt is computing.
  std::vector<uint32_t>& get_pending_units();
  // Whether a consumer is waiting for this stage's chunks.
  void set_chunks_needed(bool are_needed);
  bool has_all_outputs() const { return output_count_ == units_.size(); }
  bool has_all_reports() const { return reported_count_ == units_.size(); }
  // Whether nothing but a consumer could make the stage run again.
  bool is_settled() const;
  size_t get_running_count() const { return attempts_.size() - accepted_count_; }
  size_t get_reported_count() const { return reported_count_; }
  uint64_t count_waiting_part_bytes() const;
  // Returns 0 if the unit has no accepted output.
  AttemptId get_output(uint32_t unit) const { return units_[unit].output; }
  const std::map<AttemptId, Attempt>& get_attempts() const { return attempts_; }
  const std::vector<Task>& get_tasks() const { return tasks_; }
  // Returns each worker's accepted attempts per millisecond, from the stage's start to its last one.
  std::map<WorkerId, double> measure_task_rates() const;
  // Returns the mean time from assignment to acceptance, or 0 before the first.
  Clock::duration get_mean_latency() const { return total_latency_ / std::max<int64_t>(std::ssize(latencies_), 1); }
  // Returns the running attempts that have taken far longer than the finished ones, each only once.
  std::vector<AttemptId> take_stragglers(Clock::time_point now);

  // Returns false if a unit is out of range.
  bool add_attempt(AttemptId id, WorkerId worker, std::vector<uint32_t> units);
  // Takes the result of a running attempt. Returns the attempts that are now redundant, which may be `status`'s own.
  std::vector<AttemptId> accept_attempt(AttemptStatus& status, bool is_adopted);
  void remove_attempt(AttemptId id);
  // Charges what `producer` wrote, and a scan's parameters, spills and time, to this round.
  void add_producer_usage(const Stage& producer);
  // Holds back new attempts until a worker that has just failed to answer is known to be dead, if it is. An earlier one
  // would fail on that worker's chunks, and be charged to the round budget.
  void delay_retries() { retry_time = Clock::now() + 500ms; }
  void record_retry(const AttemptStatus& status);
  void set_part_delivered(uint32_t unit, bool is_delivered);

  const StageDefinition definition;
  Coverage coverage;  // Of the whole input.
  RoundUsage usage;
  bool has_metered_inputs = false;
  bool has_part_limit = true;  // Whether unacknowledged parts hold back further tasks.
  std::map<JobIndex, uint64_t> written_bytes;
  std::map<WorkerId, uint32_t> worker_attempt_counts;
  bool has_started_prefetch = false;
  std::map<WorkerId, std::vector<uint32_t>> prefetched_tasks;  // Ascending. Each worker gets its own tasks first.
  std::map<WorkerId, Clock::time_point> last_start_times;      // Of each worker's latest task, if prefetched.
  std::optional<StageFailure> failure;
  bool has_failed_attempt = false;
  bool is_released = false;
  bool is_cancelled = false;
  uint32_t failure_count = 0;            // Since the last accepted attempt.
  uint32_t permanent_failure_count = 0;  // Of attempts that ended with kFailed.
  uint32_t backup_count = 0;
  Clock::time_point blocked_time;  // Of the first failure since the last accepted attempt.
  Clock::time_point retry_time;

 private:
  struct Unit {
    AttemptId output = 0;
    uint16_t running_count = 0;
    bool is_reported = false;
  };
  bool is_unit_needed(uint32_t unit) const;
  void record_first_result(WorkerId worker, AttemptStatus& status);

  std::vector<Unit> units_;
  std::vector<Task> tasks_;  // Empty for a scan.
  std::map<AttemptId, Attempt> attempts_;
  std::vector<uint32_t> pending_units_;
  std::vector<Clock::duration> latencies_;
  Clock::duration total_latency_{};
  bool are_pending_units_stale_ = true;
  bool are_chunks_needed_ = false;
  size_t output_count_ = 0;
  size_t reported_count_ = 0;
  size_t delivered_count_ = 0;
  size_t accepted_count_ = 0;
};

}  // namespace tercet
