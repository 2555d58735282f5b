// The model behind every time estimate, with all its constants. journal/time-estimate.md has the runs that they are
// fitted to.
#pragma once

#include "planning/plan.h"

namespace tercet {

// CPU seconds of each job family on one core, with its data in memory.
namespace cpu_cost {

// Of the workers and the exporter.
inline constexpr double kSortScanPerWord = 1e-9;
inline constexpr double kSortPerRow = 70e-9;
inline constexpr double kSortPerWord = 12e-9;
inline constexpr double kSortMergePerWord = 5e-9;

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

// Per machine, unless the user states them. The first is an all-to-all rate.
inline constexpr double kDefaultNetworkBytesPerSecond = 150e6;
inline constexpr double kDefaultDiskBytesPerSecond = 500e6;

// Returns whether most requests between workers open a TLS connection, since too few stay open.
bool needs_handshakes(const ClusterProfile& cluster);

// How long each resource would take if it were the only one.
struct ResourceSeconds {
  double cpu = 0;
  double network = 0;
  double disk = 0;
  double serial = 0;  // The longest single task.
  double sample = 0;  // The sample round, for which everything else waits.

  double estimate_wall_seconds() const;
};

// The expected work of jobs that run together.
class WorkEstimate {
 public:
  // `stored_bytes` is the size of the datasets that the jobs read. `cluster` must outlive this object.
  WorkEstimate(const ClusterProfile& cluster, double stored_bytes) : cluster_(cluster), stored_bytes_(stored_bytes) {}

  // Adds `share` of the job's worst case. Its requests and its sample do not shrink with the share.
  void add_job(const JobEstimate& estimate, double share);
  ResourceSeconds estimate_resources() const;

 private:
  double estimate_disk_traffic_bytes() const;

  const ClusterProfile& cluster_;
  double stored_bytes_;
  // Sums, but the maximum of disk_bytes, serial_seconds and sample_seconds. cpu_seconds includes requests, transfers
  // and idle cores.
  JobEstimate total_;
};

}  // namespace tercet
