#pragma once

#include <mutex>

#include "coordinator/jobs/batch_records.h"
#include "metadata/metadata_store.h"

namespace tercet {

// The durable record of one plan's rounds. A stage's tasks are assigned only after its entry is committed, together
// with the reports from which the plan derived its parameters. So a new leader's replay derives the same
// parameters, and can never mix the outputs of two parameter sets.
class RoundLedger {
 public:
  // With `is_resumed`, reads the entries that an earlier leader wrote under `key_prefix`. Unless `is_durable`, it
  // writes none.
  RoundLedger(MetadataStore& store, std::string key_prefix, bool is_resumed, bool is_durable);

  // These three are for the plan's own thread.
  // Durable on return. Throws kConflict if the stage was opened before with another `parameter_hash`, and
  // kCancelled after close_ledger.
  void open_stage(StageId stage, uint64_t parameter_hash);
  // The result becomes durable with the next open_stage; until then nothing depends on it.
  void close_stage(StageId stage, const StageResult& result) { unwritten_results_[stage] = result; }
  bool has_unwritten_result(StageId stage) const { return unwritten_results_.contains(stage); }

  // The remaining methods are thread-safe.
  // Returns once nothing can write an entry, which would outlive the ledger's deletion.
  void close_ledger();
  // Stores what stages have transferred so far, so that no restart resets a retry charge.
  // Does nothing after close_ledger.
  void write_checkpoints(std::span<const LedgerCheckpoint> checkpoints);
  // These three return what earlier leaders stored. A plan's reports can exceed the memory cap together, so find_result
  // omits them, and read_reports reads those of one stage that has a result.
  const StageResult* find_result(StageId stage) const;
  std::optional<std::vector<Bytes>> read_reports(StageId stage) const;
  // Returns the measurement in the stage's result, unless a checkpoint was also taken after the stage's end.
  StageMeasurement get_checkpoint(StageId stage) const;

 private:
  MetadataStore& store_;
  std::string key_prefix_;
  bool is_durable_;
  std::map<StageId, uint64_t> parameter_hashes_;
  std::map<StageId, StageResult> stored_results_;
  std::map<StageId, std::string> result_keys_;  // Of the entries that hold `stored_results_`.
  std::map<StageId, StageMeasurement> stored_checkpoints_;
  std::map<StageId, StageResult> unwritten_results_;
  std::mutex write_mutex_;
  bool is_closed_ = false;
};

}  // namespace tercet
