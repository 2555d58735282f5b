#pragma once

#include "coordinator/summaries/summary_index.h"
#include "planning/manifest.h"

namespace tercet {

// The ReuseContext of one plan on the leader.
class PlanReuseContext final : public ReuseContext {
 public:
  using DecisionRecorder = std::function<Bytes(const std::function<Bytes()>&)>;

  // `index` and `manifest` outlive this object.
  PlanReuseContext(SummaryIndex& index, std::string batch_id, const std::string& plan_id, const Manifest& manifest,
                   std::string dataset, std::shared_ptr<const DatasetSnapshot> snapshot,
                   DecisionRecorder record_decision);

  const DatasetSnapshot& get_snapshot() const override { return *snapshot_; }
  uint64_t get_writer_id() const override { return writer_id_; }
  const std::vector<Word>& get_count_boundaries() override;
  Bytes record_decision(const std::function<Bytes()>& decide) override { return record_decision_(decide); }
  std::vector<std::shared_ptr<const SummarySet>> list_summary_sets() const override;
  std::map<WorkerId, SummaryHost> list_summary_hosts() const override { return index_.list_hosts(); }
  void update_summaries(SummaryUpdate update) override;

 private:
  SummaryIndex& index_;
  const std::string batch_id_;
  const uint64_t writer_id_;
  const std::shared_ptr<const void> writer_hold_;
  const Manifest& manifest_;
  const std::string dataset_;
  const std::shared_ptr<const DatasetSnapshot> snapshot_;
  const DecisionRecorder record_decision_;
  std::optional<std::vector<Word>> count_boundaries_;
};

}  // namespace tercet
