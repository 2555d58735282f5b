// The state of each part of one export, as the client knows it. It reads no clock and performs no I/O.
#pragma once

#include "protocol/export_protocol.h"

namespace tercet {

enum class PartState : uint8_t {
  kWaiting,     // For the leader to list it, or for an exporter's capacity.
  kEncoding,    //
  kStaged,      // Its file is complete.
  kUnreadable,  // Its worker does not deliver it, and the leader has yet to be told.
  kLost,        // Its file is missing, and the leader has yet to be told.
};

enum class PartEvent : uint8_t { kStarted, kStaged, kFailed, kSourceFailed, kSourceReplaced, kFileMissing, kReported };

// Returns `state` itself if `event` has no effect in it.
PartState get_next_state(PartState state, PartEvent event);

class PartTracker {
 public:
  // Takes the leader's latest listing, and returns its parts that can start at `now`.
  std::vector<const ReadyPart*> update_listing(const PartListing& listing, Clock::time_point now);
  void add_staged_part(uint32_t index, uint64_t record_count);
  void record_missing_file(uint32_t index) { apply_event(index, PartEvent::kFileMissing); }

  void start_task(uint32_t index, uint64_t task_id);
  // Forgets the task, and returns its part unless the task is unknown or obsolete.
  std::optional<uint32_t> take_task(uint64_t task_id);
  void record_success(uint32_t index) { apply_event(index, PartEvent::kStaged); }
  // The part is tried again after a delay.
  void record_failure(uint32_t index, Clock::time_point now);
  // The leader computes the part again, but for a worker that did not answer only after a second failure.
  void record_source_failure(uint32_t index, bool has_answered, Clock::time_point now);

  // Appends what the leader of `epoch` does not know yet.
  void append_reports(const std::string& job_id, uint64_t epoch, PartExchangeRequest& request);

  bool has_tasks() const { return !indexes_by_task_id_.empty(); }
  // Returns whether a staged part is in the latest listing.
  bool has_unacknowledged_parts() const;
  size_t get_staged_part_count() const { return staged_part_count_; }
  uint64_t get_staged_record_count() const { return staged_record_count_; }

 private:
  struct Part {
    PartState state = PartState::kWaiting;
    uint64_t attempt_id = 0;
    uint64_t record_count = 0;
    uint64_t task_id = 0;
    size_t source_failure_count = 0;
    Clock::time_point retry_time;
  };
  void apply_event(uint32_t index, PartEvent event);

  std::map<uint32_t, Part> parts_;
  std::map<uint64_t, uint32_t> indexes_by_task_id_;
  std::vector<uint32_t> listed_indexes_;
  std::vector<uint32_t> lost_indexes_;
  uint32_t scheduled_part_count_ = 0;
  std::string export_id_;  // Of the latest listing.
  uint64_t epoch_ = 0;
  uint32_t announced_part_count_ = 0;  // The leader of `epoch_` knows the staged parts below this index.
  size_t staged_part_count_ = 0;
  uint64_t staged_record_count_ = 0;
};

}  // namespace tercet
