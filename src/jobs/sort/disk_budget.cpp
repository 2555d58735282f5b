#include "jobs/sort/disk_budget.h"

#include <cmath>
#include <ranges>

#include "base/units.h"

namespace tercet {
namespace {

// Of the scratch space. The rest is for the workers that scan more than their share, and for windows that are computed
// again.
constexpr double kWindowShare = 0.45;
// From this many workers on, no worker takes over more than half of another's scan, even if one of three racks fails.
constexpr uint32_t kMinLargeClusterWorkerCount = 32;
constexpr double kLargeClusterWindowShare = 0.65;
// A sort with kMaxWindowCount windows may use this share instead.
constexpr double kMaxWindowShare = 0.8;

double get_min_window_space(double shuffle_bytes) { return shuffle_bytes / kMaxWindowCount / kMaxWindowShare; }

double get_window_share(const ClusterProfile& cluster) {
  return cluster.worker_count < kMinLargeClusterWorkerCount ? kWindowShare : kLargeClusterWindowShare;
}

}  // namespace

double DiskBudget::compute_window_bytes(double unwritten_bytes) const {
  const double free_bytes = get_free_disk_bytes(cluster_) - output_bytes_ + std::max(unwritten_bytes, 0.0);
  return get_window_share(cluster_) * std::min(max_scratch_bytes_, free_bytes);
}

double DiskBudget::get_window_bytes() const { return compute_window_bytes(0); }

void DiskBudget::start_window(double part_bytes) { unwritten_bytes_ -= estimate_retained_bytes(part_bytes, cluster_); }

uint32_t DiskBudget::count_windows(double shuffle_bytes) const {
  return static_cast<uint32_t>(
      std::clamp<double>(std::ceil(shuffle_bytes / (get_window_bytes() + 1)), 1, kMaxWindowCount));
}

std::vector<double> DiskBudget::list_window_ends(double shuffle_bytes, double part_bytes) const {
  const double output_ratio = estimate_retained_bytes(part_bytes, cluster_) / (shuffle_bytes + 1);
  std::vector<double> ends;
  double end_bytes = 0;
  do {
    // A window's own output reduces its limit.
    const double limit_bytes = compute_window_bytes(unwritten_bytes_ - output_ratio * end_bytes);
    end_bytes += 1 + std::max(get_window_bytes(), limit_bytes / (1 + get_window_share(cluster_) * output_ratio));
    ends.push_back(end_bytes);
  } while (end_bytes < shuffle_bytes && ends.size() < kMaxWindowCount);
  for (double& end : ends) end /= end_bytes;
  return ends;
}

// Parts with ranks are exported only after the last window. Until then, they and their shuffle files stay on disk.
double DiskBudget::get_deferred_bytes(double shuffle_bytes, bool has_rank) const {
  return has_rank && !cluster_.stores_output ? 2 * shuffle_bytes : 0;
}

DiskDemand DiskBudget::get_demand(double shuffle_bytes, bool has_rank) const {
  const double deferred_bytes = get_deferred_bytes(shuffle_bytes, has_rank);
  return {.scratch_bytes = deferred_bytes + get_min_window_space(shuffle_bytes),
          .output_bytes = estimate_retained_bytes(shuffle_bytes, cluster_),
          .advice = deferred_bytes > 0
                        ? "with \"rank_column\", all parts and shuffle files stay on disk until the last window"
                        : format_text("the shuffle would run in {} key windows", kMaxWindowCount)};
}

void DiskBudget::add_output(double shuffle_bytes, bool has_rank) {
  const double deferred_bytes = get_deferred_bytes(shuffle_bytes, has_rank);
  const double retained_bytes = estimate_retained_bytes(shuffle_bytes, cluster_);
  output_bytes_ += deferred_bytes + retained_bytes;
  deferred_bytes_ += deferred_bytes;
  unwritten_bytes_ += retained_bytes;
}

std::expected<void, std::string> DiskBudget::reserve_bytes(double shuffle_bytes, bool has_rank) {
  const double scratch_bytes = get_min_window_space(shuffle_bytes);
  const double min_scratch_bytes = std::max(min_scratch_bytes_, scratch_bytes);
  std::string reason = describe_disk_refusal(get_demand(shuffle_bytes, has_rank), cluster_,
                                             output_bytes_ + min_scratch_bytes - scratch_bytes);
  if (!reason.empty()) return std::unexpected(std::move(reason));
  min_scratch_bytes_ = min_scratch_bytes;
  add_output(shuffle_bytes, has_rank);
  return {};
}

double DiskBudget::estimate_scratch_bytes(double shuffle_bytes) const {
  return deferred_bytes_ + std::min(shuffle_bytes, std::max(get_window_bytes(), min_scratch_bytes_));
}

KeyWindow select_parts_by_size(const SortShape& shape, double begin_share, double end_share) {
  const uint32_t part_count = shape.counts.part_count;
  const auto sum_row_bytes = [&](uint32_t end) { return end * shape.select_row_bytes({0, end}).mean_row_bytes; };
  const auto count_parts = [&](double share) {
    const auto parts = std::views::iota(0U, part_count);
    const auto end = std::ranges::partition_point(parts, [&](uint32_t part) {
      return share >= 1 || sum_row_bytes(part) + sum_row_bytes(part + 1) < 2 * share * sum_row_bytes(part_count);
    });
    return static_cast<uint32_t>(end - parts.begin());
  };
  return {count_parts(begin_share), count_parts(end_share)};
}

}  // namespace tercet
