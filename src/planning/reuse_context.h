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
  // Books `size` bytes of a round's input until the result is destroyed. The booked rounds of all plans stay within
  // `max_size`, except for a single one and for small ones. The result is null if the round must wait, which only
  // decides its timing.
  virtual std::shared_ptr<const void> try_book_round(double size, double max_size) = 0;
  // Waits for try_book_round, or returns null once the plan's jobs have ended. The plan must hold no other booking.
  virtual std::shared_ptr<const void> book_round(double size, double max_size) = 0;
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
