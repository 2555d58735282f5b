#include "coordinator/summaries/plan_reuse_context.h"

#include "planning/time_pruning.h"

namespace tercet {

PlanReuseContext::PlanReuseContext(SummaryIndex& index, std::shared_ptr<const RoundSpaceOwner> owner,
                                   const std::string& plan_id, const Manifest& manifest, std::string dataset,
                                   std::shared_ptr<const DatasetSnapshot> snapshot, uint64_t initial_written_bytes,
                                   DecisionRecorder record_decision, Waiter wait_until)
    : index_(index),
      owner_(std::move(owner)),
      writer_id_(hash_bytes(view_bytes(plan_id), mix_bits(snapshot->history.dataset_id) + snapshot->sequence +
                                                     snapshot->history.find_term_hash(snapshot->sequence))),
      writer_hold_(index.hold_writer(writer_id_)),
      manifest_(manifest),
      dataset_(std::move(dataset)),
      snapshot_(std::move(snapshot)),
      initial_written_bytes_(initial_written_bytes),
      record_decision_(std::move(record_decision)),
      wait_until_(std::move(wait_until)) {}

const std::vector<Word>& PlanReuseContext::get_count_boundaries() {
  if (count_boundaries_) return *count_boundaries_;
  const DatasetProfile dataset{.schema = snapshot_->schema};
  TimePruner pruner(dataset);
  std::set<Word> boundaries;
  for (const JobSpec& job : manifest_.jobs) {
    if (!job.is_incremental || job.dataset != dataset_) continue;
    try {
      const WordBounds bounds = pruner.get_job_bounds(job);
      boundaries.insert({bounds.minimum, bounds.maximum + 1});
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
    }
  }
  return count_boundaries_.emplace(std::from_range, boundaries);
}

std::vector<std::shared_ptr<const SummarySet>> PlanReuseContext::list_summary_sets() const {
  auto sets = index_.list_sets();
  std::erase_if(sets, [&](const auto& set) { return set->dataset_id != snapshot_->history.dataset_id; });
  return sets;
}

void PlanReuseContext::update_summaries(SummaryUpdate update) {
  for (SummarySet& set : update.added_sets) {
    set.dataset = dataset_;
    set.batch_id = owner_->batch_id;
  }
  index_.apply_update(std::move(update));
}

}  // namespace tercet
