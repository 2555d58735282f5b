#include "coordinator/scheduling/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "coordinator/scheduling/loss_detector.h"
#include "coordinator/scheduling/median.h"
#include "coordinator/scheduling/scan_estimate.h"

namespace tercet {
namespace {

// Healthy machines differ by up to a factor of 2.
constexpr double kSlowSpeed = 1.0 / 3;
// A slow worker gets no work, and so no further measurement. It is tried again after this time, which grows by the
// factor with each time that it is still slow.
constexpr Duration kInitialAvoidance = 2min;
constexpr int kAvoidanceGrowthFactor = 4;
constexpr double kMinScanEvidenceSeconds = 3;
constexpr size_t kMinMeasurementCount = 3;
// A slow scan that spends more than this share of its time waiting for reads has a slow disk.
constexpr double kDiskBoundShare = 0.5;

// Readers queue at the slowest producer however small its deficit is. So a bottleneck is slow only if it also serves
// far below the rate that the median worker reaches in bursts.
constexpr double kBottleneckQueueFactor = 8;
constexpr size_t kMinBottleneckQueueLength = 2;
constexpr double kSlowServingSpeed = 0.25;
constexpr double kMinServingEvidenceSeconds = 2;

std::string_view get_resource_name(SlowResource resource) {
  return resource == SlowResource::kCpu ? "cpu" : resource == SlowResource::kDisk ? "disk" : "link";
}

}  // namespace

void SpeedMonitor::record_served_bytes(WorkerId worker, uint64_t served_bytes) {
  const TimePoint now = graph_.get_time().now;
  ServingRate& rate = serving_rates_.try_emplace(worker, served_bytes, now).first->second;
  if (now - rate.time < kHeartbeatInterval) return;
  const uint64_t size = served_bytes - std::min(served_bytes, rate.served_bytes);  // A restart resets the counter.
  rate.bytes_per_second = static_cast<double>(size) / convert_to_seconds(now - rate.time);
  rate.peak_bytes_per_second = std::max(rate.peak_bytes_per_second, rate.bytes_per_second);
  rate.served_bytes = served_bytes;
  rate.time = now;
}

void SpeedMonitor::check_speeds(std::span<const Stage* const> active_stages) {
  const bool is_idle = graph_.get_plans().empty();
  for (const auto& [worker, avoidance] : avoidances_) {
    if (is_idle || graph_.get_time().now >= avoidance.end_time) workers_.set_slowdown(worker, std::nullopt);
  }
  if (is_idle) {
    serving_rates_.clear();
    avoidances_.clear();
  }
  for (const Stage* stage : active_stages) {
    if (stage->is_scan()) check_scan_rates(*stage);
  }
  check_serving_rates(active_stages);
  add_costs(active_stages);
  check_time_ = graph_.get_time().now;
}

void SpeedMonitor::check_scan_rates(const Stage& stage) {
  // A repeated scan has other consumers and competitors than those that it would be compared with.
  if (stage.has_completed()) return;
  const ScanEstimate estimate(graph_, stage);
  if (estimate.get_measurement_count() < kMinMeasurementCount) return;
  for (const ScheduledTask* task : estimate.get_tasks()) {
    const TaskProgress& progress = task->progress;
    if (!ScanEstimate::is_measured(*task) || progress.run_seconds < kMinScanEvidenceSeconds) continue;
    const double speed = task->records_per_second / estimate.get_median_rate();
    const bool is_disk_bound = task->disk_wait_share > kDiskBoundShare;
    if (speed < kSlowSpeed) mark_slow(task->worker, {is_disk_bound ? SlowResource::kDisk : SlowResource::kCpu, speed});
  }
}

std::map<WorkerId, std::multiset<AttemptId>> SpeedMonitor::find_bottlenecks(
    std::span<const Stage* const> active_stages) const {
  std::map<WorkerId, std::multiset<AttemptId>> queues;
  size_t total_length = 0;
  for (const Stage* stage : active_stages) {
    if (stage->is_scan()) continue;
    for (const ScheduledTask* task : graph_.get_tasks().list_stage_tasks(*stage)) {
      const InputProgress& input = task->progress.input;
      const AttemptLocation* source = graph_.find_attempt(input.awaited_source);
      if (source == nullptr || workers_.get_worker(source->worker).suspect_time) continue;
      if (std::ranges::contains(input.unreachable_sources, input.awaited_source)) continue;
      queues[source->worker].insert(input.awaited_source);
      ++total_length;
    }
  }
  const auto other_count = static_cast<double>(workers_.get_workers().size()) - 1;
  std::erase_if(queues, [&](const auto& entry) {
    const size_t length = entry.second.size();
    return length < kMinBottleneckQueueLength ||
           static_cast<double>(length) * other_count <=
               kBottleneckQueueFactor * static_cast<double>(total_length - length);
  });
  return queues;
}

void SpeedMonitor::check_serving_rates(std::span<const Stage* const> active_stages) {
  const TimePoint now = graph_.get_time().now;
  auto bottlenecks = find_bottlenecks(active_stages);
  const double median_peak = compute_upper_median(std::ranges::to<std::vector>(
      serving_rates_ | std::views::values | std::views::transform(&ServingRate::peak_bytes_per_second)));
  std::erase_if(bottlenecks, [&](const auto& entry) {
    const auto rate = serving_rates_.find(entry.first);
    return rate == serving_rates_.end() || rate->second.bytes_per_second >= kSlowServingSpeed * median_peak;
  });
  std::erase_if(bottleneck_times_, [&](const auto& entry) { return !bottlenecks.contains(entry.first); });
  for (const auto& [worker, sources] : bottlenecks) {
    const double seconds = convert_to_seconds(now - bottleneck_times_.try_emplace(worker, now).first->second);
    if (seconds >= kMinServingEvidenceSeconds) {
      mark_slow(worker, {SlowResource::kLink, serving_rates_.at(worker).bytes_per_second / median_peak});
    }
    if (!workers_.get_worker(worker).slowdown) continue;
    for (const AttemptId source : sources) {
      if (graph_.find_attempt(source) != nullptr && seconds >= compute_grace_seconds(graph_, source)) {
        graph_.abandon_attempt(source);
      }
    }
  }
}

void SpeedMonitor::mark_slow(WorkerId id, Slowdown slowdown) {
  const ScheduledWorker& worker = workers_.get_worker(id);
  if (worker.slowdown || worker.suspect_time || !workers_.can_avoid_another_worker()) return;
  spdlog::info("worker_slow worker={} resource={} relative_speed={:.2f}", worker.description.name,
               get_resource_name(slowdown.resource), slowdown.relative_speed);
  workers_.set_slowdown(id, slowdown);
  Avoidance& avoidance = avoidances_[id];
  avoidance.duration = std::max(kInitialAvoidance, kAvoidanceGrowthFactor * avoidance.duration);
  avoidance.end_time = graph_.get_time().now + avoidance.duration;
}

void SpeedMonitor::add_costs(std::span<const Stage* const> active_stages) {
  const double seconds = convert_to_seconds(graph_.get_time().now - check_time_);
  std::set<std::string> batch_ids;
  for (const Stage* stage : active_stages) batch_ids.insert(stage->get_plan().batch_id);
  for (const auto& [id, worker] : workers_.get_workers()) {
    if (!worker.slowdown || worker.suspect_time) continue;
    const auto [resource, speed] = *worker.slowdown;
    for (const std::string& batch_id : batch_ids) {
      const SlowWorker initial{.name = worker.description.name, .machine = worker.description.machine};
      SlowWorker& entry = slow_workers_[batch_id].try_emplace(id, initial).first->second;
      entry.resource = get_resource_name(resource);
      entry.relative_speed = speed;
      entry.cost_seconds += seconds * (1 - speed);
    }
  }
}

std::vector<SlowWorker> SpeedMonitor::list_slow_workers(const std::string& batch_id) const {
  const auto entry = slow_workers_.find(batch_id);
  if (entry == slow_workers_.end()) return {};
  return std::ranges::to<std::vector>(entry->second | std::views::values);
}

}  // namespace tercet
