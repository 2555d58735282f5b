#pragma once

#include <atomic>
#include <boost/circular_buffer.hpp>

#include "base/types.h"

namespace tercet {

// The foreground work that storage's background work must yield to. Only set_jobs_running is thread-safe.
class ClusterActivity {
 public:
  void set_jobs_running(bool are_running) { are_jobs_running_ = are_running; }
  bool are_jobs_running() const { return are_jobs_running_; }

  // An export lists a job's output every second, and competes for the disks as a job does.
  void record_output_use() { output_use_time_ = Clock::now(); }
  bool are_disks_busy() const { return are_jobs_running_ || Clock::now() - output_use_time_ < kOutputUseDuration; }

  void record_commit() { commit_times_.push_back(Clock::now()); }
  // While ingests are committed several times a second, the workers pace their bulk writes.
  bool are_commits_frequent() const {
    return commit_times_.full() && Clock::now() - commit_times_.front() < kCommitWindow;
  }

 private:
  static constexpr Duration kOutputUseDuration = 1500ms;
  static constexpr Duration kCommitWindow = 2s;
  static constexpr size_t kFrequentCommitCount = 5;

  std::atomic<bool> are_jobs_running_ = false;
  Clock::time_point output_use_time_;
  boost::circular_buffer<Clock::time_point> commit_times_{kFrequentCommitCount};
};

}  // namespace tercet
