#pragma once

#include "coordinator/scheduling/link_monitor.h"

namespace tercet {

// Finds the workers whose CPU, disk or link is far slower than the median's, and adds up what they cost each batch.
// It forgets its measurements when no plan runs.
class SpeedMonitor {
 public:
  SpeedMonitor(TaskGraph& graph, WorkerTable& workers, LinkMonitor& links)
      : graph_(graph), workers_(workers), links_(links) {}

  // `served_bytes` is WorkerLoad::served_bytes.
  void record_served_bytes(WorkerId worker, uint64_t served_bytes);
  // `share` is WorkerLoad::running_share.
  void record_running_share(WorkerId worker, double share) { running_shares_[worker] = share; }
  // Call it before the graph applies `status`.
  void record_ended_attempt(WorkerId worker, const AttemptStatus& status);
  // Call it when workers become isolated, since their readers have queued for healthy workers.
  void discard_partition_evidence();
  void check_speeds(std::span<const Stage* const> active_stages);
  // Lists the slow workers for the stages' batches, and charges them `seconds`.
  void add_costs(std::span<const Stage* const> active_stages, double seconds);
  std::vector<SlowWorker> list_slow_workers(const std::string& batch_id) const;
  void remove_batch(const std::string& batch_id) { slow_workers_.erase(batch_id); }

 private:
  struct ServingRate {
    uint64_t served_bytes = 0;
    TimePoint time;
    double bytes_per_second = 0;
    double peak_bytes_per_second = 0;
    double recent_bytes = 0;  // A decaying sum.
    double peak_recent_bytes = 0;
  };
  // The readers that are blocked on one worker.
  struct ReaderQueue {
    double length = 0;
    AttemptId source = 0;  // One of the awaited outputs.
    bool has_timeout = false;
  };
  struct Avoidance {
    Duration duration{};
    TimePoint end_time;
    bool has_moved_outputs = false;
    bool is_throttled = false;  // Such a worker is measured without any work, so `end_time` does not apply.
  };
  // Sums over the time in which a worker was a bottleneck.
  struct BottleneckEvidence {
    double sample_count = 0;
    double seconds = 0;
    double served_bytes = 0;

    void scale_weight(double factor) { *this = {factor * sample_count, factor * seconds, factor * served_bytes}; }
  };
  void check_running_shares();
  void check_scan_rates(const Stage& stage);
  // Returns the queues that hold a large share of all readers.
  std::map<WorkerId, ReaderQueue> find_bottlenecks(std::span<const Stage* const> active_stages) const;
  void check_serving_rates(std::span<const Stage* const> active_stages);
  void abandon_outputs(WorkerId worker, const Stage& awaited_stage);
  // Returns false if the worker is slow already, or too many are avoided.
  bool mark_slow(WorkerId id, Slowdown slowdown, bool blocks_others);

  TaskGraph& graph_;
  WorkerTable& workers_;
  LinkMonitor& links_;
  TimePoint check_time_;
  std::map<WorkerId, ServingRate> serving_rates_;
  std::map<WorkerId, double> running_shares_;
  std::map<WorkerId, Avoidance> avoidances_;
  std::map<WorkerId, BottleneckEvidence> evidence_;
  // The run time of each worker's consecutive slow scans, by the time of their assignment.
  std::map<WorkerId, std::map<TimePoint, double>> slow_scan_seconds_;
  std::map<std::string, std::map<WorkerId, SlowWorker>> slow_workers_;  // By batch ID.
};

}  // namespace tercet
