#include "coordinator/scheduling/link_wait_monitor.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

namespace tercet {
namespace {

constexpr double kEvidenceLifetimeSeconds = 30;
constexpr double kMinQueuedSeconds = 3;
constexpr double kMinQueueLength = 2;
// The waits for a producer must cost this many workers' time, and this multiple of the mean for the other producers.
constexpr double kMinWorkerCost = 2;
constexpr double kMinWaitRatio = 4;
// At most one worker in this many is avoided.
constexpr size_t kWorkersPerAvoidance = 8;
// An avoided worker has no readers, and so no further measurement. The time grows whenever it is avoided again.
constexpr Duration kInitialAvoidance = 2min;
constexpr int kAvoidanceGrowthFactor = 4;
constexpr Duration kMaxAvoidance = 2h;

}  // namespace

void LinkWaitMonitor::check_waits(const std::map<WorkerId, double>& waiting_counts, double reader_count, double seconds,
                                  TimePoint now) {
  const double weight = std::exp(-seconds / kEvidenceLifetimeSeconds);
  reader_seconds_ = weight * reader_seconds_ + seconds * reader_count;
  for (double& sum : wait_seconds_ | std::views::values) sum *= weight;
  for (double& sum : queued_seconds_ | std::views::values) sum *= weight;
  for (const auto& [id, count] : waiting_counts) {
    wait_seconds_[id] += seconds * count;
    queued_seconds_[id] += count >= kMinQueueLength ? seconds : 0;
  }
  std::erase_if(avoidances_, [&](const auto& entry) { return now - entry.second.end_time > kMaxAvoidance; });
  size_t avoided_count = 0;
  for (const auto& [id, avoidance] : avoidances_) {
    if (now >= avoidance.end_time) continue;
    ++avoided_count;
    wait_seconds_.erase(id);
    workers_.start_quarantine(id, now);
  }
  if (!waiting_counts.empty() && avoided_count < workers_.get_workers().size() / kWorkersPerAvoidance) {
    avoid_worst_producer(now);
  }
}

void LinkWaitMonitor::avoid_worst_producer(TimePoint now) {
  std::erase_if(wait_seconds_, [&](const auto& entry) {
    return workers_.get_worker(entry.first).get_health() != WorkerHealth::kHealthy;
  });
  if (wait_seconds_.empty()) return;
  const auto [id, seconds] =
      *std::ranges::max_element(wait_seconds_, {}, [](const auto& entry) { return entry.second; });
  const auto worker_count = static_cast<double>(workers_.get_workers().size());
  const double other_seconds = std::ranges::fold_left(wait_seconds_ | std::views::values, -seconds, std::plus());
  const auto other_count = static_cast<double>(wait_seconds_.size() - 1);
  // With few producers, as in a later round of a merge, any worker would have such a queue.
  if (2 * other_count < worker_count || queued_seconds_.at(id) < kMinQueuedSeconds ||
      seconds < kMinWorkerCost * reader_seconds_ / worker_count ||
      seconds < kMinWaitRatio * other_seconds / other_count || !workers_.can_avoid_another_worker()) {
    return;
  }
  spdlog::info("link_avoided worker={} wait_share={:.2f}", workers_.get_worker(id).description.name,
               seconds / reader_seconds_);
  Avoidance& avoidance = avoidances_[id];
  avoidance.duration = std::clamp(kAvoidanceGrowthFactor * avoidance.duration, kInitialAvoidance, kMaxAvoidance);
  avoidance.end_time = now + avoidance.duration;
}

}  // namespace tercet
