#include "coordinator/scheduling/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "base/failpoint.h"
#include "coordinator/scheduling/loss_detector.h"
#include "coordinator/scheduling/median.h"
#include "coordinator/scheduling/scan_estimate.h"

namespace tercet {
namespace {

// Healthy machines differ by up to a factor of 2, and their scans also by what else they run.
constexpr double kSlowScanSpeed = 0.25;
// A throttled worker is used again as soon as it runs at this speed.
constexpr double kRecoveredSpeed = 0.5;
// A slow worker gets no work, and so no further measurement. It is tried again after this time, which grows by the
// factor with each time that it is still slow.
constexpr Duration kInitialAvoidance = 2min;
constexpr int kAvoidanceGrowthFactor = 4;
// A producer that is still slow blocks every other worker again, so it is avoided for at least this time per worker.
constexpr Duration kProducerAvoidancePerWorker = 2s;
// Other tasks and processes can take most of a healthy machine's CPU for a few seconds.
constexpr double kMinTransientSpeed = 0.15;
constexpr Duration kTransientAvoidance = 10s;
constexpr double kMinScanEvidenceSeconds = 3;
constexpr size_t kMinMeasurementCount = 3;
// Scans that share their workers with tasks that write parts are compared with each other, if there are this many.
constexpr size_t kMinSharingScanCount = 16;
// A slow scan that spends more than this share of its time waiting for reads has a slow disk.
constexpr double kDiskBoundShare = 0.5;

// A bottleneck holds up this share of all readers, and the next share of those that wait for any producer.
constexpr double kMinBottleneckShare = 0.2;
constexpr double kMinWaitingShare = 0.25;
constexpr double kMinBottleneckQueueLength = 2;
// Readers queue at the slowest producer however small its deficit is. So a producer is slow only if, over this much
// time as a bottleneck, it has served far below the rate that the median worker reaches in bursts.
constexpr double kSlowServingSpeed = 1.0 / 3;
constexpr double kMinServingEvidenceSeconds = 2;
constexpr double kMinServingSampleCount = 3;
// A saturated link delays heartbeats and serves in bursts, so the evidence decays over this time instead of ending.
constexpr double kEvidenceLifetimeSeconds = 10;
// If all producers are slow, each becomes the bottleneck in turn, and moving their outputs only adds sources. So the
// outputs of at most one worker in this many, and at least one, are moved.
constexpr size_t kWorkersPerSlowLink = 50;

bool is_repeated_scan(const ScheduledTask* task) {
  return task->get_first_stage().is_scan() && task->get_first_stage().has_completed();
}

bool is_writing_parts(const TaskGraph& graph, WorkerId worker) {
  return std::ranges::any_of(graph.get_tasks().get_worker_tasks(worker),
                             [](const ScheduledTask* task) { return task->get_first_stage().has_parts(); });
}

double compute_sharing_scan_rate(const TaskGraph& graph, const ScanEstimate& estimate) {
  std::vector<double> rates;
  for (const ScheduledTask* task : estimate.get_tasks()) {
    if (ScanEstimate::is_measured(*task) && task->records_per_second > 0 && is_writing_parts(graph, task->worker))
      rates.push_back(task->records_per_second);
  }
  if (rates.size() < kMinSharingScanCount) return estimate.get_median_rate();
  return std::min(estimate.get_median_rate(), compute_upper_median(std::move(rates)));
}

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
  rate.recent_bytes *= std::exp(-convert_to_seconds(now - rate.time) / kEvidenceLifetimeSeconds);
  rate.recent_bytes += static_cast<double>(size);
  rate.peak_recent_bytes = std::max(rate.peak_recent_bytes, rate.recent_bytes);
  rate.served_bytes = served_bytes;
  rate.time = now;
}

void SpeedMonitor::check_speeds(std::span<const Stage* const> active_stages) {
  if (check_time_ == TimePoint()) check_time_ = graph_.get_time().now - kHeartbeatInterval;
  const bool is_idle = graph_.get_plans().empty();
  for (const auto& [worker, avoidance] : avoidances_) {
    const bool has_expired = !avoidance.is_throttled && graph_.get_time().now >= avoidance.end_time;
    if (is_idle || has_expired) workers_.set_slowdown(worker, std::nullopt);
  }
  if (is_idle) {
    serving_rates_.clear();
    avoidances_.clear();
    evidence_.clear();
    slow_scan_seconds_.clear();
  } else {
    check_running_shares();
  }
  for (const Stage* stage : active_stages) {
    if (stage->is_scan()) check_scan_rates(*stage);
  }
  check_serving_rates(active_stages);
  add_costs(active_stages, convert_to_seconds(graph_.get_time().now - check_time_));
  check_time_ = graph_.get_time().now;
}

void SpeedMonitor::check_running_shares() {
  std::erase_if(running_shares_,
                [&](const auto& entry) { return workers_.get_worker(entry.first).suspect_time.has_value(); });
  if (running_shares_.size() < kMinMeasurementCount) return;
  const double median_share = compute_upper_median(std::ranges::to<std::vector>(running_shares_ | std::views::values));
  for (const auto& [worker, share] : running_shares_) {
    const double speed = share / median_share;
    if (speed < kSlowScanSpeed && mark_slow(worker, {SlowResource::kCpu, speed})) {
      avoidances_.at(worker).is_throttled = true;
    } else if (speed >= kRecoveredSpeed && avoidances_.contains(worker) && avoidances_.at(worker).is_throttled) {
      avoidances_.erase(worker);
      workers_.set_slowdown(worker, std::nullopt);
    }
  }
}

// Most scans of a small dataset end before check_scan_rates can measure them, so it sees only a worker's slowest ones.
void SpeedMonitor::record_ended_attempt(WorkerId worker, const AttemptStatus& status) {
  const AttemptLocation* location = graph_.find_attempt(status.name.id);
  if (!slow_scan_seconds_.contains(worker) || status.state != AttemptState::kSucceeded || location == nullptr) return;
  const Stage& stage = *location->stage;
  if (!stage.is_scan() || stage.get_definition().block_kind != BlockKind::kRecords) return;
  const ScanEstimate estimate(graph_, stage);
  const double rate = stage.get_scan_input()->estimate_record_count(status.name.units) / status.get_service_seconds();
  if (rate >= kSlowScanSpeed * estimate.get_median_rate()) slow_scan_seconds_.erase(worker);
}

void SpeedMonitor::discard_partition_evidence() {
  std::erase_if(evidence_, [&](const auto& entry) { return !workers_.get_worker(entry.first).is_isolated; });
}

void SpeedMonitor::check_scan_rates(const Stage& stage) {
  // A repeated scan has other consumers and competitors than those that it would be compared with.
  if (stage.has_completed()) return;
  const ScanEstimate estimate(graph_, stage);
  if (estimate.get_measurement_count() < kMinMeasurementCount) return;
  const double sharing_rate = compute_sharing_scan_rate(graph_, estimate);
  for (const ScheduledTask* task : estimate.get_tasks()) {
    if (!ScanEstimate::is_measured(*task)) continue;
    if (workers_.get_worker(task->worker).suspect_time) continue;
    // A worker that repeats another's work is slower for that reason.
    if (std::ranges::any_of(graph_.get_tasks().get_worker_tasks(task->worker), is_repeated_scan)) continue;
    const double speed =
        task->records_per_second / (is_writing_parts(graph_, task->worker) ? sharing_rate : estimate.get_median_rate());
    const bool is_disk_bound = task->disk_wait_share > kDiskBoundShare;
    if (speed >= kSlowScanSpeed) {
      slow_scan_seconds_.erase(task->worker);
      continue;
    }
    // A slow scan loses its tail and so ends early. Consecutive slow scans therefore add up.
    std::map<TimePoint, double>& run_seconds = slow_scan_seconds_[task->worker];
    run_seconds[task->assign_time] = task->progress.get_service_seconds();
    if (std::ranges::fold_left(run_seconds | std::views::values, 0.0, std::plus()) >= kMinScanEvidenceSeconds)
      mark_slow(task->worker, {is_disk_bound ? SlowResource::kDisk : SlowResource::kCpu, speed});
  }
}

std::map<WorkerId, SpeedMonitor::ReaderQueue> SpeedMonitor::find_bottlenecks(
    std::span<const Stage* const> active_stages) const {
  std::map<WorkerId, ReaderQueue> queues;
  double reader_count = 0;
  double total_length = 0;
  for (const Stage* stage : active_stages) {
    if (stage->is_scan()) continue;
    for (const ScheduledTask* task : graph_.get_tasks().list_stage_tasks(*stage)) {
      if (workers_.get_worker(task->worker).is_isolated) continue;
      const InputProgress& input = task->progress.input;
      reader_count += task->has_started() ? 1 : 0;
      // Requests over a saturated link time out, and its worker's heartbeats are late.
      const bool has_timed_out = !input.unreachable_sources.empty();
      const AttemptId id = has_timed_out ? input.unreachable_sources[0] : input.awaited_source;
      const AttemptLocation* source = graph_.find_attempt(id);
      if (source == nullptr) continue;
      ReaderQueue& queue = queues[source->worker];
      queue.source = id;
      ++queue.length;
      queue.has_timeout |= has_timed_out || workers_.get_worker(source->worker).suspect_time;
      ++total_length;
    }
  }
  std::erase_if(queues, [&](const auto& entry) {
    const double length = entry.second.length;
    return length < std::max(kMinBottleneckQueueLength, kMinBottleneckShare * reader_count) ||
           length <= kMinWaitingShare * total_length;
  });
  return queues;
}

void SpeedMonitor::check_serving_rates(std::span<const Stage* const> active_stages) {
  const double seconds = convert_to_seconds(graph_.get_time().now - check_time_);
  const auto bottlenecks = find_bottlenecks(active_stages);
  for (auto& [worker, evidence] : evidence_) {
    if (!bottlenecks.contains(worker)) evidence.scale_weight(std::exp(-seconds / kEvidenceLifetimeSeconds));
  }
  if (bottlenecks.empty()) return;
  const auto compute_median = [&](double ServingRate::* field) {
    return compute_upper_median(
        std::ranges::to<std::vector>(serving_rates_ | std::views::values | std::views::transform(field)));
  };
  const double median_peak = compute_median(&ServingRate::peak_bytes_per_second);
  const double median_recent_bytes = compute_median(&ServingRate::peak_recent_bytes);
  for (const auto& [worker, queue] : bottlenecks) {
    if (!serving_rates_.contains(worker) || median_peak == 0) continue;
    BottleneckEvidence& evidence = evidence_[worker];
    ++evidence.sample_count;
    evidence.seconds += seconds;
    if (!queue.has_timeout) evidence.served_bytes += seconds * serving_rates_.at(worker).bytes_per_second;
    const double speed = evidence.served_bytes / evidence.seconds / median_peak;
    spdlog::debug("bottleneck worker={} reader_count={} seconds={:.1f} relative_speed={:.2f}",
                  workers_.get_worker(worker).description.name, queue.length, evidence.seconds, speed);
    const size_t moved_count = std::ranges::count_if(
        avoidances_, [&](const auto& entry) { return entry.first != worker && entry.second.has_moved_outputs; });
    // Readers also queue for a healthy worker that has more output than the others.
    const bool has_served_more = serving_rates_.at(worker).recent_bytes > median_recent_bytes;
    const double max_speed = kSlowServingSpeed / (has_served_more ? 2 : 1);
    // Readers that are cut off queue for a healthy worker too, so the links are probed first.
    if (moved_count <= workers_.get_workers().size() / kWorkersPerSlowLink &&
        evidence.seconds >= kMinServingEvidenceSeconds && evidence.sample_count >= kMinServingSampleCount &&
        speed < max_speed && links_.require_recent_survey()) {
      mark_slow(worker, {SlowResource::kLink, speed});
    }
    // An output that an avoided worker computes later has no other replica, so it would only return to that worker.
    if (!workers_.get_worker(worker).slowdown || avoidances_.at(worker).has_moved_outputs) continue;
    if (evidence.seconds < compute_grace_seconds(graph_, queue.source)) continue;
    avoidances_.at(worker).has_moved_outputs = true;
    abandon_outputs(worker, *graph_.find_attempt(queue.source)->stage);
  }
}

// Includes the worker's running scans, whose outputs would be served as slowly. Their replicas still run the same scan.
void SpeedMonitor::abandon_outputs(WorkerId worker, const Stage& awaited_stage) {
  for (const AttemptId id : graph_.list_worker_attempts(worker)) {
    const Stage& stage = *graph_.find_attempt(id)->stage;
    if (stage.is_scan() || &stage == &awaited_stage) {
      graph_.abandon_attempt(id);
    }
  }
}

bool SpeedMonitor::mark_slow(WorkerId id, Slowdown slowdown) {
  const ScheduledWorker& worker = workers_.get_worker(id);
  if (worker.slowdown || !workers_.can_avoid_another_worker() || evaluate_failpoint("worker.ignore_slowness"))
    return false;
  spdlog::info("worker_slow worker={} resource={} relative_speed={:.2f}", worker.description.name,
               get_resource_name(slowdown.resource), slowdown.relative_speed);
  workers_.set_slowdown(id, slowdown);
  Avoidance& avoidance = avoidances_[id];
  const bool may_be_transient = slowdown.resource == SlowResource::kCpu && slowdown.relative_speed > kMinTransientSpeed;
  avoidance.duration =
      std::max(may_be_transient ? kTransientAvoidance : kInitialAvoidance, kAvoidanceGrowthFactor * avoidance.duration);
  if (slowdown.resource == SlowResource::kLink)
    avoidance.duration = std::max(avoidance.duration, kProducerAvoidancePerWorker * std::ssize(workers_.get_workers()));
  avoidance.has_moved_outputs = false;
  avoidance.is_throttled = false;
  avoidance.end_time = graph_.get_time().now + avoidance.duration;
  return true;
}

void SpeedMonitor::add_costs(std::span<const Stage* const> active_stages, double seconds) {
  std::set<std::string> batch_ids;
  for (const Stage* stage : active_stages) batch_ids.insert(stage->get_plan().batch_id);
  for (const auto& [id, worker] : workers_.get_workers()) {
    const auto link = workers_.get_slow_links().find(id);
    const bool has_slow_link = link != workers_.get_slow_links().end();
    if (!has_slow_link && (!worker.slowdown || worker.suspect_time)) continue;
    const auto [resource, speed] =
        has_slow_link ? Slowdown{SlowResource::kLink, link->second.relative_speed} : worker.slowdown.value();
    for (const std::string& batch_id : batch_ids) {
      const SlowWorker initial{.name = worker.description.name, .machine = worker.description.machine};
      SlowWorker& entry = slow_workers_[batch_id].try_emplace(id, initial).first->second;
      entry.resource = get_resource_name(resource);
      entry.rack = has_slow_link && link->second.is_uplink ? worker.description.rack : "";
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
