// The expected work of a batch, and the time that each resource needs for it. See journal/design/time-estimate.md.
#pragma once

#include "planning/hardware_cost.h"
#include "planning/job_kind.h"

namespace tercet {

// CPU seconds of each job family on one core, with its data in memory.
namespace cpu_cost {

// Of the workers and the exporter.
inline constexpr double kSortScanPerWord = 1e-9;
inline constexpr double kSortPerRow = 85e-9;
inline constexpr double kSortPerWord = 12e-9;
inline constexpr double kSortMergePerWord = 5e-9;
// The share of those costs that the routing scan pays.
inline constexpr double kSortRoutingShare = 0.31;
// For a key window to open a sorted run, find its blocks and decode a boundary block once more.
inline constexpr double kWindowPerRun = 150e-6;

// Per record: to decode one pass, and for one step of a job without and with a `where`.
inline constexpr double kStatisticsPass = 6e-9;
inline constexpr double kUnfilteredStep = 1.5e-9;
inline constexpr double kFilteredStep = 0.5e-9;
inline constexpr double kPartialPerByte = 3e-9;  // To encode and merge.

// Per word of a record's value.
inline constexpr double kRankCount = 1e-9;
inline constexpr double kHistogramCount = 1e-9;
inline constexpr double kValueSort = 60e-9;

// Per word of a device.
inline constexpr double kNettingPerRecord = 100e-9;
inline constexpr double kGraphMergePerRow = 100e-9;
inline constexpr double kGraphSketchPerCell = 40e-9;

}  // namespace cpu_cost

// Routed and exported rows are sorted, so they compress better than stored rows. Disk limits do not rely on it.
inline constexpr double kSortedSizeRatio = 0.75;
// The share of the stored bytes that one pass of a statistics or percentiles scan reads.
inline constexpr double kPassColumnShare = 0.3;
// Filters, skew and sparse encodings shrink the partials of statistics to this share of their worst case.
inline constexpr double kPartialFillShare = 0.25;
// The catalog has no histograms, so a filter is assumed to select this share of the records.
inline constexpr double kAssumedSelectivity = 0.2;

// The full shuffles that share a scan select at most this multiple of its records, since they divide its buffers.
inline constexpr double kMaxScanSelectivity = 1.4;

using DatasetProfiles = std::map<std::string, DatasetProfile>;

// How long each resource would take if it were the only one.
struct ResourceSeconds {
  double cpu = 0;
  double network = 0;
  double disk = 0;
  double serial = 0;  // The longest single task.
  double sample = 0;  // The sample round, for which everything else waits.
  double uplink = 0;  // Of a full rack.
  // What the busiest resource idles, because too few tasks fit a worker to keep all resources working at once.
  double stall = 0;

  double estimate_wall_seconds() const;
};

// Totals over the cluster, before the page cache.
struct IoEstimate {
  double storage_read_bytes = 0;
  double scratch_bytes = 0;  // Written once, and read once.
  double network_bytes = 0;
  double export_bytes = 0;
};

// The expected work of jobs that run together.
class WorkEstimate {
 public:
  // Both must outlive this object.
  WorkEstimate(const ClusterProfile& cluster, const DatasetProfiles& datasets)
      : cluster_(cluster), datasets_(datasets) {}

  // Adds the expected share of the job's worst case.
  void add_job(const JobSpec& job, const JobFamily& family, const JobEstimate& estimate);
  IoEstimate estimate_io() const;
  ResourceSeconds estimate_resources() const;

 private:
  struct FamilyScans {
    double total_selectivity = 0;
    double unfiltered_scan_count = 0;
  };
  // The families share their scans, so a dataset is read as often as the family with the most scans needs it.
  struct DatasetScans {
    double unshared_bytes = 0;
    double scan_count = 0;
    std::map<const JobFamily*, FamilyScans> families;
  };
  WorkerIo estimate_worker_io() const;

  const ClusterProfile& cluster_;
  const DatasetProfiles& datasets_;
  std::map<std::string, DatasetScans> scans_;
  JobEstimate total_;  // Sums, but the maximum of disk_bytes, serial_seconds and sample_seconds.
  std::optional<uint32_t> concurrent_task_count_;  // The minimum.
};

}  // namespace tercet
