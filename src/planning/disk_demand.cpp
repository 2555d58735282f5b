#include "planning/disk_demand.h"

#include "base/format.h"
#include "base/units.h"

namespace tercet {
namespace {

// A job succeeds with two copies of each stored part. The third takes the space that the shuffle frees.
constexpr double kRequiredOutputCopyCount = 2;
// The size of a Parquet export relative to the shuffled rows, as measured for flows.
constexpr double kExportSizeRatio = 0.85;

}  // namespace

double get_free_disk_bytes(const ClusterProfile& cluster) {
  return static_cast<double>(cluster.free_disk_bytes) * cluster.worker_count;
}

double get_shuffle_space_bytes(const ClusterProfile& cluster) {
  constexpr double kMinMemoryShare = 1.0 / 16;
  return std::max(get_free_disk_bytes(cluster), kMinMemoryShare * cluster.task_memory_bytes * cluster.worker_count);
}

double get_max_shared_shuffle_bytes(const ClusterProfile& cluster) {
  constexpr double kMaxDiskShare = 0.22;  // The reducers' spills can take as much again.
  return kMaxDiskShare * get_shuffle_space_bytes(cluster);
}

void subtract_free_disk_bytes(ClusterProfile& cluster, double size) {
  cluster.free_disk_bytes -= std::min(cluster.free_disk_bytes, static_cast<uint64_t>(size / cluster.worker_count));
}

double estimate_retained_bytes(double output_bytes, const ClusterProfile& cluster) {
  if (cluster.stores_output) return kRequiredOutputCopyCount * output_bytes;
  return cluster.holds_exports ? kExportSizeRatio * output_bytes : 0;
}

std::string describe_disk_refusal(const DiskDemand& demand, const ClusterProfile& cluster, double reserved_bytes) {
  const double free_bytes = std::max(get_free_disk_bytes(cluster) - reserved_bytes, 0.0);
  if (demand.scratch_bytes + demand.output_bytes <= free_bytes) return {};
  std::string reason = format_text("the shuffle needs {} of disk", format_byte_size(demand.scratch_bytes));
  const bool has_output = demand.output_bytes > 0;
  if (has_output) {
    reason += format_text(" and the {}output {}", cluster.stores_output ? "stored " : "",
                          format_byte_size(demand.output_bytes));
  }
  reason += format_text(", but the workers have {} free beside other jobs' output", format_byte_size(free_bytes));
  if (!demand.advice.empty()) reason += "; " + demand.advice;
  if (has_output && cluster.stores_output) return reason + "; `run --output` stores no output";
  if (has_output && cluster.holds_exports) return reason + "; the output directory is on the workers' file system";
  return reason;
}

}  // namespace tercet
