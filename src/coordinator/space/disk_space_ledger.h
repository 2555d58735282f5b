#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace tercet {

class BatchSpaceAccount;
class ScratchReservation;

// What a worker last reported about its file system.
struct DiskReport {
  WorkerId worker = 0;
  std::pair<std::string, uint64_t> file_system;  // The host and read_file_system_id; equal for workers that share one.
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;
};

// Why a group gets another copy. That determines how much space the copy must leave free.
enum class CopyPurpose : uint8_t {
  kRequired,              // For durability, a commit, a drain or the group's own worker. Only the worker checks it.
  kSubstitute,            // Replaces a copy on a worker that is down.
  kSameDomainSubstitute,  // A substitute that cannot restore the group's number of failure domains.
  kLongOutageSubstitute,  // A substitute of either kind that may take half of the headroom.
  kJobOutput,             // The third copy of a job's stored output.
  kMove,                  // For balance.
};

// A number of bytes for each of some workers.
using WorkerSizes = std::map<WorkerId, uint64_t>;

// Why a dataset's groups are rewritten. The new groups exist beside the old ones until the commit.
enum class RewritePurpose : uint8_t {
  kRequired,    // It has no smaller alternative, and frees what it takes. Only the worker checks it.
  kRequested,   // It may take the space beyond the headroom of substitutes, or a quarter of the free space.
  kBackground,  // It may take half of the space beyond that headroom.
};

// The space that the rewrites of one operation leave free.
struct RewriteLimits {
  RewritePurpose purpose = RewritePurpose::kRequired;
  WorkerSizes min_free_bytes;  // Of each worker's file system. Other workers have no limit.
};

// What the accepted jobs have yet to write, as totals over the cluster.
struct OutputDemand {
  double output_bytes = 0;
  double scratch_bytes = 0;  // The largest shuffle of those jobs.
};

// Where a batch's parts go.
struct OutputDestination {
  bool is_stored = false;
  std::optional<RewritePurpose> rewrite_purpose;  // Set if the output replaces records, and has a rewrite's limits.
  uint64_t export_file_system_id = 0;             // 0 if unknown.
  bool has_parts = false;                         // Whether any of its jobs writes parts.
};

// The space that a batch is planned for. See ClusterProfile for the fields.
struct PlanningSpace {
  uint64_t free_disk_bytes = 0;
  uint32_t file_system_worker_count = 0;
  uint64_t total_free_disk_bytes = 0;
  bool holds_exports = false;
};

// Decides who may use the workers' disk space. Copies and rewrites are booked on their target's file system, and jobs
// evenly on all workers. Ingest needs no reservation: optional copies leave headroom for it. The workers still check
// each write. It does no I/O and reads no clock. Thread-safe, and calls nothing while it holds its lock.
class DiskSpaceLedger {
 public:
  // A write is included in its worker's reports after this time.
  static constexpr Duration kReportDelay = 5s;

  // Replaces all reports. The first one of each file system states its size.
  void set_reports(std::span<const DiskReport> reports, Clock::time_point now);
  // Sets the size of the worker's copies. It takes effect with the next set_reports, but rewrites allow for an increase
  // at once, and for kReportDelay.
  void set_stored_bytes(WorkerId worker, uint64_t byte_count);

  // Returns the free space of the worker's file system that quarantined files leave to ingest and jobs.
  uint64_t get_headroom_bytes(WorkerId worker) const;
  // Returns true for a worker without a report.
  bool has_space_for_copy(WorkerId worker, uint64_t size, CopyPurpose purpose) const;
  // Returns the space that copies for kLongOutageSubstitute may take, as a total over the file systems of `workers`.
  uint64_t get_long_outage_space_bytes(std::span<const WorkerId> workers) const;
  RewriteLimits get_rewrite_limits(RewritePurpose purpose) const;
  // Returns a worker whose file system cannot take its part of `sizes` within `limits`.
  std::optional<WorkerId> find_worker_without_space(const WorkerSizes& sizes, const RewriteLimits& limits) const;
  void reserve_copy(WorkerId worker, uint64_t size);
  // The reservation ends kReportDelay after `now`.
  void release_copy(WorkerId worker, uint64_t size, Clock::time_point now);
  // Ends the reservation of a copy that has not started.
  void cancel_copy(WorkerId worker, uint64_t size);

  // Replaces the size of each worker's summaries. It takes effect with the next set_reports.
  void set_summary_bytes(const std::map<WorkerId, uint64_t>& byte_counts);
  // Summaries can be recomputed, so they are the first to leave space to ingest and jobs.
  bool has_space_for_summaries(WorkerId worker) const;
  bool must_delete_summaries(WorkerId worker) const { return !has_space_for_copy(worker, 0, CopyPurpose::kSubstitute); }

  // A lower demand frees space for copies only after kReportDelay.
  void set_output_demand(const OutputDemand& demand, Clock::time_point now);
  // Returns nullopt without any report. The scratch files of a batch that has just ended count as free. A batch whose
  // parts go to the workers' disks does not get the space of the output demand.
  std::optional<PlanningSpace> get_planning_space(const OutputDestination& output) const;

 private:
  friend class BatchSpaceAccount;
  friend class ScratchReservation;

  struct FileSystem {
    uint64_t free_bytes = 0;
    uint64_t total_bytes = 0;
    uint32_t worker_count = 0;
    uint64_t stored_bytes = 0;   // The sum over its workers.
    uint64_t copy_bytes = 0;     // The sum over its workers.
    uint64_t summary_bytes = 0;  // The sum over its workers.
    uint64_t recent_bytes = 0;   // The sum over its workers.

    // Excludes other programs' files, so that the headroom is in proportion on a shared disk.
    uint64_t get_capacity_bytes() const { return free_bytes + stored_bytes + summary_bytes; }
    uint64_t get_substitute_headroom_bytes() const;
    uint64_t get_long_outage_headroom_bytes() const;
    uint64_t get_rewrite_headroom_bytes(RewritePurpose purpose) const;
  };
  struct WorkerAccount {
    FileSystem* file_system = nullptr;
    uint64_t stored_bytes = 0;
    uint64_t copy_bytes = 0;  // Of the copies that run, or that the reports may not include yet.
    uint64_t summary_bytes = 0;
    uint64_t recent_bytes = 0;  // The increases of `stored_bytes` that the reports may not include yet.
  };
  struct EndedCopy {
    Clock::time_point end_time;
    WorkerId worker = 0;
    uint64_t size = 0;
  };
  struct EndedBatch {
    Clock::time_point end_time;
    double scratch_bytes = 0;   // All that it has written.
    double capacity_bytes = 0;  // Of all file systems, once those files are deleted.
  };

  const FileSystem* find_file_system(WorkerId worker) const;
  // The caller of these two holds the lock.
  double sum_capacity_bytes() const;
  // Returns the size of the scratch files of `ended_batch_` that the reports still include.
  double estimate_deleted_bytes() const;

  mutable std::mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, FileSystem> file_systems_;
  std::map<WorkerId, WorkerAccount> accounts_;
  size_t report_count_ = 0;
  std::deque<EndedCopy> ended_copies_;
  std::deque<EndedCopy> recent_writes_;
  Clock::time_point report_time_;
  double output_demand_bytes_ = 0;
  double peak_demand_bytes_ = 0;
  Clock::time_point peak_demand_time_;
  EndedBatch ended_batch_;
  std::vector<const BatchSpaceAccount*> batch_accounts_;
  std::vector<const ScratchReservation*> scratch_reservations_;  // Oldest first.
};

}  // namespace tercet
