#include "client/export/merge_scheduler.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"

namespace tercet {
namespace {

constexpr Duration kMergeRetryDelay = 500ms;
constexpr size_t kMaxMergeFailureCount = 3;

bool has_absent_machine(const Json& manifest, const std::vector<DirectorySite>& sites) {
  std::set<Json> machines(std::from_range, sites | std::views::transform(&DirectorySite::machine));
  return manifest.contains("parts") && std::ranges::any_of(manifest["parts"], [&](const Json& part) {
           return part.contains("machine") && !machines.contains(part["machine"]);
         });
}

}  // namespace

bool MergeScheduler::can_compose_export() const {
  return lost_days_.empty() && pending_merges_.empty() && running_merges_.empty() && Clock::now() >= retry_time_;
}

std::optional<ExportContent> MergeScheduler::try_compose_export(const PartListing& job,
                                                                const std::vector<DirectorySite>& sites,
                                                                const Json& previous_manifest) {
  Composition composition = compose_export(job, sites, previous_manifest, results_);
  pending_merges_ = std::move(composition.pending_merges);
  if (composition.lost_days.empty()) {
    absence_time_.reset();
    return std::move(composition.content);
  }
  const Clock::time_point now = Clock::now();
  absence_time_ = absence_time_.value_or(now);
  retry_time_ = now + kMergeRetryDelay;
  if (now - *absence_time_ >= absence_timeout_ || !has_absent_machine(previous_manifest, sites))
    lost_days_ = std::move(composition.lost_days);
  return std::nullopt;
}

void MergeScheduler::start_merges(ExportDispatcher& dispatcher, const PartListing& job, const ExportTarget& target,
                                  const std::stop_token& stop_token) {
  std::set<std::string> busy_directory_ids;
  std::erase_if(pending_merges_, [&](const MergeSpec& merge) {
    if (busy_directory_ids.contains(merge.directory_id)) return false;
    PartTask task{.task_id = generate_random_bits(),
                  .target = target,
                  .layout = job.layout.value(),
                  .reuse = job.reuse,
                  .merge = merge};
    task.merge.value().directory = target.directory;
    if (!dispatcher.try_submit_task(task, {PartReplica()}, stop_token)) {
      busy_directory_ids.insert(merge.directory_id);
      return false;
    }
    running_merges_.emplace(task.task_id, merge);
    return true;
  });
}

bool MergeScheduler::try_take_outcome(const PartOutcome& outcome) {
  const auto entry = running_merges_.extract(outcome.task_id);
  if (entry.empty()) return false;
  const std::string key = get_merge_key(entry.mapped());
  if (outcome.status == PartStatus::kStaged) {
    results_[key] = outcome.merge;
    return true;
  }
  // The next composition asks for them again, unless their site has disappeared.
  if (outcome.status == PartStatus::kExporterFailed) pending_merges_.clear();
  retry_time_ = Clock::now() + kMergeRetryDelay;
  const PartFile& file = entry.mapped().file;
  if (++failure_counts_[key] >= kMaxMergeFailureCount &&
      !std::ranges::contains(lost_days_, file.get_day(), &ExportedDay::day)) {
    lost_days_.push_back({.day = file.get_day(), .is_intact = false});
    spdlog::warn("partition {:?} is sorted again: {:?}", file.partition, outcome.error_message);
  }
  return true;
}

}  // namespace tercet
