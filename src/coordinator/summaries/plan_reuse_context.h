#pragma once

#include "coordinator/summaries/summary_index.h"
#include "planning/manifest.h"

namespace tercet {

// The ReuseContext of one plan on the leader.
class PlanReuseContext final : public ReuseContext {
 public:
  using DecisionRecorder = std::function<Bytes(const std::function<Bytes()>&)>;
  // Returns when its argument returns true, or when the plan's jobs have ended.
  using Waiter = std::function<void(const std::function<bool()>&)>;

  // `index` and `manifest` outlive this object. `initial_written_bytes` are those of `index` at the batch's start.
  PlanReuseContext(SummaryIndex& index, std::shared_ptr<const RoundSpaceOwner> owner, const std::string& plan_id,
                   const Manifest& manifest, std::string dataset, std::shared_ptr<const DatasetSnapshot> snapshot,
                   uint64_t initial_written_bytes, DecisionRecorder record_decision, Waiter wait_until);

  const DatasetSnapshot& get_snapshot() const override { return *snapshot_; }
  uint64_t get_writer_id() const override { return writer_id_; }
  const std::vector<Word>& get_count_boundaries() override;
  Bytes record_decision(const std::function<Bytes()>& decide) override { return record_decision_(decide); }
  std::vector<std::shared_ptr<const SummarySet>> list_summary_sets() const override;
  std::map<WorkerId, SummaryHost> list_summary_hosts() const override { return index_.list_hosts(); }
  uint64_t get_written_bytes() const override { return index_.get_written_bytes() - initial_written_bytes_; }
  void add_written_bytes(uint64_t size) override { index_.add_written_bytes(size); }
  std::unique_ptr<RoundSpaceRequest> request_round_space(double size, double max_size) override {
    return index_.get_round_queue().add_request(owner_, size, max_size);
  }
  void wait_for_space(RoundSpaceRequest& request) override {
    wait_until_([&] { return request.try_acquire_space(); });
  }
  void update_summaries(SummaryUpdate update) override;

 private:
  SummaryIndex& index_;
  const std::shared_ptr<const RoundSpaceOwner> owner_;
  const uint64_t writer_id_;
  const std::shared_ptr<const void> writer_hold_;
  const Manifest& manifest_;
  const std::string dataset_;
  const std::shared_ptr<const DatasetSnapshot> snapshot_;
  const uint64_t initial_written_bytes_;
  const DecisionRecorder record_decision_;
  const Waiter wait_until_;
  std::optional<std::vector<Word>> count_boundaries_;
};

}  // namespace tercet
