#pragma once

#include "coordinator/scheduling/stage.h"
#include "metadata/metadata_store.h"

namespace tercet {

// The durable record of one plan's rounds. A round's tasks are assigned only after its entry is committed, together
// with the reports from which the plan derived its parameters. So a new leader's replay derives the same
// parameters, and can never mix the outputs of two parameter sets.
class RoundLedger {
 public:
  struct RoundResult {
    std::optional<std::vector<Bytes>> reports;  // Absent if the round was cancelled.
    RoundUsage usage;
  };

  // With `is_resumed`, reads the entries that an earlier leader wrote under `key_prefix`.
  RoundLedger(MetadataStore& store, std::string key_prefix, bool is_resumed);

  // The next three methods are for the plan's own thread.
  // Durable on return. Throws kConflict if the round was opened before with another `parameter_hash`.
  void open_round(StageId round, uint64_t parameter_hash);
  // The result becomes durable with the next open_round; until then nothing depends on it.
  void close_round(StageId round, const RoundResult& result);
  // Returns the result that an earlier leader stored.
  const RoundResult* find_result(StageId round) const;

  // These two are for one other thread. A charge counts the rounds that a job's retries have used.
  uint32_t get_charge(JobIndex job) const { return charges_.contains(job) ? charges_.at(job) : 0; }
  void raise_charge(JobIndex job, uint32_t round_count);

 private:
  MetadataStore& store_;
  std::string key_prefix_;
  std::map<StageId, uint64_t> parameter_hashes_;
  std::map<StageId, RoundResult> stored_results_;
  std::map<StageId, RoundResult> unwritten_results_;
  std::map<JobIndex, uint32_t> charges_;
};

}  // namespace tercet
