#pragma once

#include <mutex>

#include "base/change_signal.h"
#include "coordinator/jobs/batch_store.h"
#include "coordinator/scheduling/scheduler.h"

namespace tercet {

class RoundLedger;

struct RoundReference {
  std::string plan_id;
  StageId stage = 0;
  std::string name;
  size_t job_count = 0;  // The jobs that divide the round's shared bytes.
  bool is_full_shuffle = false;
};

struct JobOutcome {
  std::string state;  // succeeded, failed, refused or aborted.
  std::string error;
  Json result;
};

struct JobParts {
  RoundReference round;
  PartLayout layout;
  size_t part_count = 0;
  Json result;  // Null until the plan has verified the parts.
  std::vector<RankOffsets> rank_offsets;
  bool is_staged = false;      // Every part is exported, but some are not acknowledged, since their machine can fail.
  bool is_publishing = false;  // Every part is exported, and the client writes the manifest.
};

struct JobProgress {
  JobEstimate estimate;
  RoundLedger* ledger = nullptr;  // Valid while the job has no outcome.
  std::vector<RoundReference> rounds;
  uint32_t charged_round_count = 0;
  std::optional<JobParts> parts;
  std::optional<JobOutcome> outcome;
  Json document;  // Null until the outcome is durable. Clients see an outcome only then.

  uint32_t get_used_round_count() const { return rounds.size() + charged_round_count; }
};

// The state of a batch's jobs, shared by its plans, its supervisor and the API. Lock `mutex` before the scheduler's.
struct JobTable {
  explicit JobTable(BatchSubmission batch_record);

  // The first outcome of a job is final. The caller holds `mutex`.
  void end_job(JobIndex index, JobOutcome outcome);
  void end_job_with_error(JobIndex index, std::string state, std::string_view message);

  const BatchSubmission record;
  const Manifest manifest;
  // Its version is unique across leaders, since clients wait on it.
  const std::shared_ptr<ChangeSignal> signal = std::make_shared<ChangeSignal>(generate_random_bits() >> 12);
  std::mutex mutex;
  std::vector<JobProgress> jobs;
};

}  // namespace tercet
