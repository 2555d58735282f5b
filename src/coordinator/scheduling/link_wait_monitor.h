#pragma once

#include "coordinator/scheduling/worker_table.h"

namespace tercet {

// A round ends only when its slowest producer has sent its output, so one link at half speed doubles the round's time.
// This withholds new work from the workers whose readers wait for longer than the cluster would lose without them. It
// repeats no work, so a wrong choice costs only that worker's share.
class LinkWaitMonitor {
 public:
  explicit LinkWaitMonitor(WorkerTable& workers) : workers_(workers) {}

  // Of `reader_count` running readers, `waiting_counts` have waited for each producer during the last `seconds`.
  void check_waits(const std::map<WorkerId, double>& waiting_counts, double reader_count, double seconds,
                   TimePoint now);

 private:
  struct Avoidance {
    Duration duration{};
    TimePoint end_time;
  };
  void avoid_worst_producer(TimePoint now);

  WorkerTable& workers_;
  // These sums decay.
  double reader_seconds_ = 0;
  std::map<WorkerId, double> wait_seconds_;    // Of all readers, by producer.
  std::map<WorkerId, double> queued_seconds_;  // The time in which several readers waited.
  std::map<WorkerId, Avoidance> avoidances_;
};

}  // namespace tercet
