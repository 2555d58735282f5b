// What an incremental plan sees of its snapshot and of the work that earlier batches have kept.
#pragma once

#include <functional>

#include "base/json.h"
#include "storage/stored_segment.h"
#include "task/summary_set.h"

namespace tercet {

// A task that fails with exactly this message makes the leader plan its job again.
inline constexpr std::string_view kLostSummaryMessage =
    "a task's output and every copy of a summary that it had read were lost";

// A worker that is not known to be down.
struct SummaryHost {
  std::string address;
  std::string failure_domain;
  bool accepts_summaries = false;
};

// Keeps its position in the queue, and then its space, until it is destroyed.
class RoundSpaceRequest {
 public:
  virtual ~RoundSpaceRequest() = default;
  // The result is not deterministic, so it may decide only when the round starts.
  virtual bool try_acquire_space() = 0;
};

class ReuseContext {
 public:
  virtual ~ReuseContext() = default;

  virtual const DatasetSnapshot& get_snapshot() const = 0;
  virtual uint64_t get_writer_id() const = 0;
  // Returns the ScanSlicing::count_boundaries at which the time bounds of the batch's incremental jobs start or end.
  virtual const std::vector<Word>& get_count_boundaries() = 0;
  // Returns `decide()`, and stores it with the plan's next round. A replay returns the stored bytes instead, so
  // `decide` need not be deterministic.
  virtual Bytes record_decision(const std::function<Bytes()>& decide) = 0;

  // Only for a decision, since the result changes over time. Lists the sets of the snapshot's dataset_id.
  virtual std::vector<std::shared_ptr<const SummarySet>> list_summary_sets() const = 0;
  // Only for a decision.
  virtual std::map<WorkerId, SummaryHost> list_summary_hosts() const = 0;
  // Only for a decision. Returns the size of one copy of the summaries that all plans have written since this plan's
  // batch started.
  virtual uint64_t get_written_bytes() const = 0;
  virtual void add_written_bytes(uint64_t size) = 0;
  // Requests `size` bytes for a round's input, of `max_size` for the rounds of all plans.
  virtual std::unique_ptr<RoundSpaceRequest> request_round_space(double size, double max_size) = 0;
  // Returns once `request` is granted, or the plan's jobs have ended. The plan must have no open round.
  virtual void wait_for_space(RoundSpaceRequest& request) = 0;
  // Idempotent. Fills in the dataset's name and the times.
  virtual void update_summaries(SummaryUpdate update) = 0;
};

// Returns a job report's field "reuse". An empty `reason` becomes null.
inline Json format_reuse(uint64_t reused_record_count, uint64_t scanned_record_count, const std::string& reason) {
  return {{"reused_record_count", reused_record_count},
          {"scanned_record_count", scanned_record_count},
          {"reason", reason.empty() ? Json() : Json(reason)}};
}

}  // namespace tercet
