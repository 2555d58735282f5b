#include "coordinator/scheduling/scan_sharing.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "coordinator/scheduling/scan_estimate.h"
#include "coordinator/scheduling/scan_limiter.h"
#include "task/window_scan.h"

namespace tercet {
namespace {

// Covers the ledger entry that a plan commits between two stages.
constexpr double kMinHoldSeconds = 0.1;
// The share of the longest hold for which the workers may have nothing to do.
constexpr double kMaxIdleHoldShare = 0.1;

// A scan of samples is short, and an interactive stage must fit the interactive memory.
bool is_shareable(const Stage& stage) {
  return stage.is_scan() && stage.get_definition().block_kind == BlockKind::kRecords &&
         !stage.get_plan().is_interactive;
}

bool reads_key_range(const Stage& stage) { return stage.get_definition().function == kWindowScanFunction; }

// A worker sets memory aside for the parameters of only one stage.
uint64_t get_memory_bytes(const Stage& stage) {
  return stage.get_definition().memory_bytes + stage.get_definition().parameters->size();
}

uint64_t sum_memory_bytes(const SharedScan& scan) {
  uint64_t size = 0;
  for (const Stage* stage : scan.stages) size += get_memory_bytes(*stage);
  return size;
}

bool has_plan(const SharedScan& scan, const PlanDefinition& plan) {
  return std::ranges::any_of(scan.stages, [&](const Stage* stage) { return &stage->get_plan() == &plan; });
}

bool is_waiting_scan(const Stage& stage) {
  return is_shareable(stage) && stage.has_pending_units() && !stage.has_started();
}

const Stage* find_last_scan(const ScheduledPlan& plan) {
  for (const Stage& stage : plan.stages | std::views::values | std::views::reverse) {
    if (is_shareable(stage)) return &stage;
  }
  return nullptr;
}

// Returns whether the plan waits for an exporter or a failed worker, rather than for tasks or its own thread.
bool is_plan_blocked(const ScheduledPlan& plan) {
  const auto stages = plan.stages | std::views::values;
  return std::ranges::none_of(stages, &Stage::has_running_attempts) &&
         std::ranges::any_of(stages, [](const Stage& stage) {
           const bool has_waiting_parts = stage.has_started() && !stage.get_parts().are_all_delivered();
           return has_waiting_parts || !stage.get_retry_policy().get_blockage_cause().empty();
         });
}

}  // namespace

// A plan that wants two of its consumers in one scan puts them in one stage. Separate stages form a pipeline.
bool ScanSharing::can_join(const SharedScan& scan, const Stage& stage) const {
  const Stage& first = *scan.stages[0];
  if (reads_key_range(first) || reads_key_range(stage)) return false;
  return is_shareable(first) && is_shareable(stage) && get_key(first.get_plan()) == get_key(stage.get_plan()) &&
         first.get_scan_input() == stage.get_scan_input() && first.has_started() == stage.has_started() &&
         first.get_plan().batch_where == stage.get_plan().batch_where &&
         first.get_definition().thread_count == stage.get_definition().thread_count &&
         !has_plan(scan, stage.get_plan()) &&
         sum_memory_bytes(scan) + get_memory_bytes(stage) <= graph_.get_workers().get_task_memory_bytes();
}

std::vector<const ScheduledPlan*> ScanSharing::list_expected_plans(const SharedScan& scan) const {
  const SharingKey key = get_key(scan.stages[0]->get_plan());
  std::vector<const ScheduledPlan*> plans;
  if (reads_key_range(*scan.stages[0])) return plans;
  for (const ScheduledPlan& plan : graph_.get_plans() | std::views::values) {
    if (plan.is_closed || get_key(plan.definition) != key || has_plan(scan, plan.definition)) continue;
    if (std::ranges::any_of(plan.stages | std::views::values, is_waiting_scan)) continue;
    if (const Stage* last_scan = find_last_scan(plan)) {
      const uint64_t memory_bytes = sum_memory_bytes(scan) + get_memory_bytes(*last_scan);
      if (reads_key_range(*last_scan) || memory_bytes > graph_.get_workers().get_task_memory_bytes()) continue;
    }
    if (!is_plan_blocked(plan)) plans.push_back(&plan);
  }
  return plans;
}

// Such a round runs first, so that its export starts earlier and its input leaves the memory or the scratch space.
bool ScanSharing::would_displace(const SharedScan& scan, const Stage& round) const {
  if (!round.has_parts() || !round.has_pending_units() || !round.has_all_inputs()) return false;
  if (!round.has_running_attempts() || get_key(round.get_plan()) != get_key(scan.stages[0]->get_plan())) return false;
  uint64_t memory_bytes = sum_memory_bytes(scan) + round.get_definition().memory_bytes;
  for (const PartDefinition& part : round.get_definition().parts) {
    if (part.stored_job_id.empty() && !part.is_export_deferred) memory_bytes += part.expected_bytes;
  }
  return memory_bytes > graph_.get_workers().get_task_memory_bytes();
}

bool ScanSharing::should_hold(const SharedScan& scan, std::span<const Stage* const> active_stages,
                              std::map<SharingKey, Hold>& holds) const {
  const SharingKey key = get_key(scan.stages[0]->get_plan());
  const std::vector<const ScheduledPlan*> expected_plans = list_expected_plans(scan);
  if (std::ranges::any_of(active_stages, [&](const Stage* stage) { return would_displace(scan, *stage); })) return true;
  // The next scan starts when the first workers have finished the current one, unless its plans will join.
  for (const Stage* stage : active_stages) {
    if (!is_shareable(*stage) || !stage->has_started() || stage->has_completed()) continue;
    if (get_key(stage->get_plan()) != key) continue;
    if (!expected_plans.empty() || stage->get_units().get_outputs().empty()) return true;
  }
  if (expected_plans.empty()) return false;

  // Joining saves at most one scan's time, so that is the longest wait that can pay.
  double max_hold_seconds = std::max(kMinHoldSeconds, ScanEstimate(graph_, *scan.stages[0]).estimate_share_seconds());
  for (const ScheduledPlan* plan : expected_plans) {
    if (const Stage* last_scan = find_last_scan(*plan)) {
      max_hold_seconds = std::max(max_hold_seconds, ScanEstimate(graph_, *last_scan).estimate_share_seconds());
    }
  }
  const TimePoint now = graph_.get_time().now;
  Hold& hold = holds[key] = holds_.contains(key) ? holds_.at(key) : Hold{now, now};
  const auto is_running = [&](const Stage* stage) {
    return stage->has_running_attempts() && get_key(stage->get_plan()) == key;
  };
  if (std::ranges::any_of(active_stages, is_running)) hold.busy_time = now;
  return convert_to_seconds(now - hold.start_time) < max_hold_seconds &&
         convert_to_seconds(now - hold.busy_time) < std::max(kMinHoldSeconds, kMaxIdleHoldShare * max_hold_seconds);
}

std::vector<SharedScan> ScanSharing::select_scans(std::span<const Stage* const> active_stages) {
  deferral_.defer_scans(active_stages);
  std::vector<SharedScan> scans;
  for (const Stage* stage : active_stages) {
    if (!stage->is_scan() || !stage->get_retry_policy().can_start_attempt(graph_.get_time().now)) continue;
    for (const std::set<uint32_t>& units : stage->get_units().get_pending_units() | std::views::values) {
      // All units of a stage that has not started are pending. They are listed only once it is selected.
      const auto scan = std::ranges::find_if(scans, [&](const SharedScan& candidate) {
        return can_join(candidate, *stage) && (!stage->has_started() || std::ranges::equal(candidate.units, units));
      });
      if (scan != scans.end()) {
        scan->stages.push_back(stage);
      } else {
        scans.push_back({.stages = {stage}});
        if (stage->has_started()) scans.back().units.assign_range(units);
      }
    }
  }

  std::vector<SharedScan> selected_scans;
  std::map<SharingKey, Hold> holds;
  std::set<SharingKey> decided_keys;
  ScanLimiter limiter(graph_, active_stages);
  for (SharedScan& scan : scans) {
    if (std::ranges::any_of(scan.stages, [&](const Stage* stage) { return deferral_.is_deferred(*stage); }) &&
        std::ranges::none_of(scan.stages, &Stage::is_recovery)) {
      continue;
    }
    const Stage& first = *scan.stages[0];
    if (!first.has_started()) {
      const bool is_recovery = std::ranges::any_of(scan.stages, &Stage::is_recovery);
      if (!is_recovery && !limiter.can_start_scan(first.get_plan())) continue;
      if (is_shareable(first) && !is_recovery) {
        const bool is_next = decided_keys.insert(get_key(first.get_plan())).second;
        if (!is_next || should_hold(scan, active_stages, holds)) continue;
      }
      limiter.add_scan(scan.stages);
      scan.units.assign_range(first.get_units().get_pending_units().at(0));
      for (const Stage* stage : scan.stages) {
        const StageDefinition& definition = stage->get_definition();
        spdlog::log(first.get_plan().is_interactive ? spdlog::level::debug : spdlog::level::info,
                    "scan_started plan={} function={} memory_bytes={} thread_count={} stage_count={}",
                    stage->get_plan().id, definition.function, definition.memory_bytes, definition.thread_count,
                    scan.stages.size());
      }
    }
    selected_scans.push_back(std::move(scan));
  }
  holds_ = std::move(holds);
  return selected_scans;
}

}  // namespace tercet
