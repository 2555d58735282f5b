// The states of a job, with its round budget and its timeouts. It reads no clock and performs no I/O.
#pragma once

#include "planning/job.h"

namespace tercet {

//   kRunning -> kDelivering <-> kPublishing
//       |            |              |
//       +------------+--------------+--> kEnding -> kEnded
enum class JobState : uint8_t {
  kRunning,
  kDelivering,  // The plan has verified the parts, but some are not yet exported or stored.
  kPublishing,  // The client writes the manifest, or the leader commits the stored output.
  kEnding,      // The outcome is final, but not durable.
  kEnded,       // Clients see the outcome.
};

enum class JobEvent : uint8_t { kPartsVerified, kPartsDelivered, kPartLost, kOutcomeDecided, kOutcomeStored };

// Returns `state` itself if `event` has no effect in it.
JobState get_next_state(JobState state, JobEvent event);

enum class OutcomeKind : uint8_t { kSucceeded, kFailed, kRefused, kAborted };

// Converts to and from a report's `state`.
std::string get_outcome_name(OutcomeKind kind);
OutcomeKind parse_outcome_name(std::string_view name);
inline constexpr const char* kRunningStateName = "running";

struct JobOutcome {
  OutcomeKind kind = OutcomeKind::kSucceeded;
  std::string error;
  Json result;
};

struct JobTimes {
  double elapsed_seconds = 0;           // Since the submission.
  double exporter_silence_seconds = 0;  // 0 if the job has no part that a client must fetch.
  double stall_timeout_seconds = 0;
};

class JobLifecycle {
 public:
  // `spec` must outlive this object.
  explicit JobLifecycle(const JobSpec& spec) : spec_(&spec) {}

  JobState get_state() const { return state_; }
  bool has_outcome() const { return state_ >= JobState::kEnding; }
  bool has_ended() const { return state_ == JobState::kEnded; }
  bool has_succeeded() const { return has_outcome() && outcome_.kind == OutcomeKind::kSucceeded; }
  const JobOutcome& get_outcome() const { return outcome_; }
  uint32_t get_used_round_count() const { return opened_round_count_ + charged_round_count_; }
  bool has_retry_charge() const { return charged_round_count_ > 0; }

  void apply_event(JobEvent event) { state_ = get_next_state(state_, event); }
  // The first outcome is final, so the remaining methods have no effect on a job that has one.
  void end_job(JobOutcome outcome);
  // The commit point of an export. The job keeps running until the client has published the export, but it has no
  // deadline any more, and whatever ends it makes it succeed with `result`.
  void commit_result(Json result);
  void end_with_error(OutcomeKind kind, std::string_view message);
  // Aborts the job if its budget has no room for another round.
  void check_round_budget(std::string_view round_name);
  void open_round(std::string_view round_name);
  // Sets the number of rounds that retries have used, and aborts the job if they exceed its budget.
  void charge_retries(uint64_t repeated_shuffle_count, std::string_view last_failure = {});
  void check_timeouts(const JobTimes& times);
  // Aborts the job, unless its committed export is being published.
  void cancel_job(const JobTimes& times);

 private:
  const JobSpec* spec_;
  JobState state_ = JobState::kRunning;
  JobOutcome outcome_;
  std::optional<JobOutcome> committed_outcome_;
  uint32_t opened_round_count_ = 0;
  uint32_t charged_round_count_ = 0;
};

}  // namespace tercet
