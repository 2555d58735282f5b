#include "planning/disk_demand.h"

#include "base/format.h"
#include "base/units.h"

namespace tercet {
namespace {

// A job succeeds with two copies of each stored part. The third takes the space that the shuffle frees.
constexpr double kRequiredOutputCopyCount = 2;
// The size of a Parquet export relative to the shuffled rows, as measured for flows.
constexpr double kExportSizeRatio = 0.75;

}  // namespace

double get_free_disk_bytes(const ClusterProfile& cluster) {
  return static_cast<double>(cluster.free_disk_bytes) * cluster.worker_count;
}

void subtract_free_disk_bytes(ClusterProfile& cluster, double size) {
  cluster.free_disk_bytes -= std::min(cluster.free_disk_bytes, static_cast<uint64_t>(size / cluster.worker_count));
}

double estimate_retained_bytes(double output_bytes, const ClusterProfile& cluster) {
  if (cluster.stores_output) return kRequiredOutputCopyCount * output_bytes;
  return cluster.holds_exports ? kExportSizeRatio * output_bytes : 0;
}

std::string describe_disk_refusal(const JobEstimate& estimate, const ClusterProfile& cluster) {
  if (estimate.disk_bytes <= get_free_disk_bytes(cluster)) return {};
  return format_text("the shuffle needs {} of disk, but the workers have {} free beside other jobs' output",
                     format_byte_size(estimate.disk_bytes), format_byte_size(get_free_disk_bytes(cluster)));
}

}  // namespace tercet
