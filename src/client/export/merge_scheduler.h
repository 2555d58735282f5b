// Runs the merges that an incremental export's composition asks for, and decides when to give up a kept day.
#pragma once

#include "client/export/composition.h"
#include "client/export/dispatcher.h"

namespace tercet {

class MergeScheduler {
 public:
  // A kept file that no site has may be on a machine that restarts. After `absence_timeout`, it is lost.
  explicit MergeScheduler(Duration absence_timeout) : absence_timeout_(absence_timeout) {}

  // Returns whether to call try_compose_export now.
  bool can_compose_export() const;
  // Returns nothing if the export needs further merges, or has lost a day.
  std::optional<ExportContent> try_compose_export(const PartListing& job, const std::vector<DirectorySite>& sites,
                                                  const Json& previous_manifest);
  void start_merges(ExportDispatcher& dispatcher, const PartListing& job, const ExportTarget& target,
                    const std::stop_token& stop_token);
  // Returns false for another task's outcome.
  bool try_take_outcome(const PartOutcome& outcome);
  // For when the merged files may no longer exist.
  void discard_results() { results_.clear(); }
  // Once there are any, only a new plan can complete the job.
  const std::vector<ExportedDay>& get_lost_days() const { return lost_days_; }

 private:
  Duration absence_timeout_;
  std::optional<Clock::time_point> absence_time_;
  Clock::time_point retry_time_;
  std::vector<MergeSpec> pending_merges_;
  std::map<uint64_t, MergeSpec> running_merges_;  // By task ID.
  MergeResults results_;
  std::map<std::string, size_t> failure_counts_;  // By key.
  std::vector<ExportedDay> lost_days_;
};

}  // namespace tercet
