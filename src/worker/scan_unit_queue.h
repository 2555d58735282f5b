#pragma once

#include <mutex>

#include "protocol/worker_protocol.h"

namespace tercet {

// The units of a scan task. The scan claims them in order, while the leader adds and removes unclaimed ones.
// Thread-safe.
class ScanUnitQueue {
 public:
  explicit ScanUnitQueue(std::vector<ScanUnit> units) : units_(std::move(units)) {}

  // After the first nullopt, the queue is closed.
  std::optional<ScanUnit> claim_unit();
  void apply_update(const ScanUpdate& update);
  // Gives up the unclaimed units, and ignores those that are added later.
  void close_queue();

  std::vector<uint32_t> list_units() const;
  // Sets the fields of `progress` that describe units.
  void describe_progress(TaskProgress& progress) const;

 private:
  mutable std::mutex mutex_;
  std::vector<ScanUnit> units_;
  size_t claimed_count_ = 0;
  bool is_closed_ = false;
  uint64_t removal_id_ = 0;
  std::vector<uint32_t> removed_units_;
};

}  // namespace tercet
