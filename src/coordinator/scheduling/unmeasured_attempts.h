#pragma once

#include <set>

#include "coordinator/scheduling/definitions.h"

namespace tercet {

using AttemptTraffic = std::map<JobIndex, JobTraffic>;

// An attempt of a full shuffle reads its input only once the ledger lists it, so no crash can hide its traffic.
enum class InputPermit : uint8_t {
  kWithheld,
  kRequested,  // The next checkpoint lists the attempt.
  kGranted,
};

// The attempts of one stage whose traffic has not been counted, because no leader has their final status.
class UnmeasuredAttempts {
 public:
  struct Entry {
    UnmeasuredAttempt attempt;
    InputPermit permit = InputPermit::kWithheld;
    std::optional<AttemptTraffic> lost_traffic;  // The last interim report, once it no longer counts as running.
  };

  // Keeps an entry that exists.
  void add_entry(AttemptId id, Entry entry);
  Entry* find_entry(AttemptId id) { return entries_.contains(id) ? &entries_.at(id) : nullptr; }
  std::optional<Entry> take_entry(AttemptId id);
  std::vector<Entry> take_task_entries(uint32_t task_index);
  void request_withheld_permits();
  const std::map<AttemptId, Entry>& get_entries() const { return entries_; }

 private:
  std::map<AttemptId, Entry> entries_;
  std::set<std::pair<uint32_t, AttemptId>> task_attempts_;
};

}  // namespace tercet
