#include "jobs/sort/ordered_windows.h"

#include <cmath>
#include <ranges>

#include "base/failpoint.h"
#include "jobs/sort/scan_sizing.h"
#include "planning/hardware_cost.h"
#include "storage/boundary_cache.h"

namespace tercet {
namespace {

// Shares of the task memory.
constexpr double kPartMemoryShare = 0.36;
constexpr double kWholeShuffleShare = 0.45;  // A smaller shuffle stays in memory without windows.
// A finished window's size on the worker that has the most of it, relative to the mean.
constexpr double kResidentMargin = 1.15;
// Of the ledger commits and the barrier of a window, the time that the next window does not hide.
constexpr double kWindowSeconds = 0.03;
// Per worker. Smaller windows cost more CPU time than shuffle files that stay in the page cache.
constexpr double kMinCachedWindowBytes = 10 * kMiB;
// A boundary within a key of a larger share of a window would make two scans read all rows of that key.
constexpr double kMaxDividedKeyShare = 0.05;
// From this task memory on, a window is large even if many are open. Their scans, transfers and exports then overlap.
constexpr uint64_t kMinLargeWindowTaskBytes = 4 * kGiB;
constexpr size_t kOpenLargeWindowCount = 6;
// The most memory that a cache can use for reading ahead, relative to that of the boundary blocks.
constexpr double kReadAheadCacheFactor = 16;
// Large windows overlap their reads with the sorting, whereas the parts of a shuffle file wait for its whole scan.
constexpr double kLargeShuffleSlowdown = 1.25;
constexpr double kForcedWindowCount = 8;

// The end of a part other than a sort's last.
struct PartEnd {
  PartBoundary boundary;
  size_t sort_index = 0;
  double part_bytes = 0;
};

std::vector<PartEnd> list_part_ends(std::span<const StorageOrder> orders) {
  const size_t word_count = std::ranges::min(orders | std::views::transform(&StorageOrder::get_key_word_count));
  std::vector<PartEnd> ends;
  for (size_t index = 0; index < orders.size(); ++index) {
    const SortShape& shape = orders[index].get_sort().shape;
    for (uint32_t part = 1; part < shape.counts.part_count; ++part)
      ends.push_back(
          {orders[index].get_boundary(part, word_count), index, shape.estimate_window_bytes({part - 1, part})});
  }
  std::ranges::stable_sort(ends, {}, &PartEnd::boundary);
  return ends;
}

}  // namespace

WindowSizing::WindowSizing(const DatasetProfile& dataset, const ClusterProfile& cluster, double scanned_share)
    : cluster_(cluster),
      sort_key_words_(dataset.sort_key_words),
      word_count_(dataset.schema.get_word_count()),
      ordered_share_(std::min(static_cast<double>(dataset.ordered_record_count) /
                                  static_cast<double>(std::max<uint64_t>(dataset.record_count, 1)),
                              1.0)),
      record_count_(std::max(scanned_share * ordered_share_ * static_cast<double>(dataset.record_count), 1.0)),
      stored_bytes_(scanned_share * ordered_share_ * static_cast<double>(dataset.stored_bytes)),
      run_count_(std::max(scanned_share * static_cast<double>(dataset.sorted_run_count), 1.0)),
      boundary_bytes_(run_count_ / cluster.worker_count *
                      static_cast<double>(estimate_boundary_bytes(word_count_, stored_bytes_ / record_count_))),
      has_large_windows_(cluster.task_memory_bytes >= kMinLargeWindowTaskBytes ||
                         evaluate_failpoint("sort.force_large_windows")),
      open_window_count_(has_large_windows_ ? kOpenLargeWindowCount : 2) {
  const auto task_bytes = static_cast<double>(cluster.task_memory_bytes);
  cache_bytes_ = std::min((has_large_windows_ ? kReadAheadCacheFactor : kWindowBufferMargin) * boundary_bytes_,
                          kMaxBoundaryCacheShare * task_bytes);
  const double scan_bytes = cache_bytes_ + kWindowPartitionShare * task_bytes +
                            static_cast<double>(choose_window_thread_count(cluster) * kScanThreadBytes);
  window_bytes_ = cluster.worker_count * std::max((1 - kPartMemoryShare) * task_bytes - scan_bytes, 0.0) /
                  (kWindowBufferMargin + static_cast<double>(open_window_count_ - 1) * kResidentMargin);
  if (evaluate_failpoint("sort.force_windows")) window_bytes_ = stored_bytes_ / kForcedWindowCount;
}

size_t WindowSizing::get_part_memory_bytes() const {
  return static_cast<size_t>(kPartMemoryShare * static_cast<double>(cluster_.task_memory_bytes));
}

uint32_t WindowSizing::count_windows(double shuffle_bytes) const {
  return static_cast<uint32_t>(
      std::clamp<double>(std::ceil(ordered_share_ * shuffle_bytes / (window_bytes_ + 1)), 1, UINT32_MAX));
}

RouteInput WindowSizing::describe_input(SortKeyRange range, double row_share, double run_share) const {
  const double repeated_bytes = cluster_.worker_count * std::max(run_share * boundary_bytes_ - cache_bytes_, 0.0);
  const double run_count = run_share * run_count_;
  return {.segments = SegmentSelection::kOrdered,
          .sort_key_words = sort_key_words_,
          .range = std::move(range),
          .boundary_cache_bytes = static_cast<uint64_t>(cache_bytes_),
          .row_share = ordered_share_,
          .read_bytes = row_share * stored_bytes_ + repeated_bytes,
          .read_count = run_count * estimate_range_read_count(word_count_, stored_bytes_ / record_count_,
                                                              row_share * record_count_ / run_count,
                                                              cache_bytes_ * cluster_.worker_count / run_count),
          .run_count = run_count};
}

bool WindowSizing::is_faster_than_scratch(double shuffle_bytes, double scan_share, double run_share) const {
  if (evaluate_failpoint("sort.force_windows")) return true;
  const double worker_count = cluster_.worker_count;
  if (shuffle_bytes <= kWholeShuffleShare * worker_count * static_cast<double>(cluster_.task_memory_bytes))
    return false;
  const double machine_bytes = static_cast<double>(cluster_.machine_memory_bytes) * cluster_.machine_count;
  if (2 * shuffle_bytes < machine_bytes && window_bytes_ < kMinCachedWindowBytes * worker_count) return false;
  const double window_count = count_windows(shuffle_bytes);
  const RouteInput input = describe_input({}, 1 / window_count, std::max(run_share, 1 / window_count));
  const double window_seconds = estimate_disk_seconds(
      {.disk_bytes = input.read_bytes / worker_count, .disk_operation_count = input.read_count / worker_count},
      cluster_);
  const double scratch_bytes = scan_share * stored_bytes_ + 2 * ordered_share_ * shuffle_bytes;
  return window_count * (window_seconds + kWindowSeconds) <
         (has_large_windows_ ? kLargeShuffleSlowdown : 1) *
             estimate_disk_seconds({.disk_bytes = scratch_bytes / worker_count}, cluster_);
}

std::vector<std::vector<KeyWindow>> divide_into_windows(std::span<const StorageOrder> orders, double window_bytes) {
  std::vector<std::vector<KeyWindow>> windows = {std::vector<KeyWindow>(orders.size())};
  double size = 0;
  const auto add_parts = [&](std::span<const PartEnd> ends, bool may_start_window) {
    const double added_size =
        std::ranges::fold_left(ends | std::views::transform(&PartEnd::part_bytes), 0.0, std::plus());
    if (may_start_window && size > 0 && size + added_size > window_bytes) {
      windows.push_back(auto(windows.back()));
      for (KeyWindow& parts : windows.back()) parts.first_part = parts.end_part;
      size = 0;
    }
    size += added_size;
    for (const PartEnd& end : ends) ++windows.back()[end.sort_index].end_part;
  };
  const std::vector<PartEnd> ends = list_part_ends(orders);
  const auto has_equal_key = [](const PartEnd& left, const PartEnd& right) { return left.boundary == right.boundary; };
  bool is_within_large_key = false;
  for (const std::span<const PartEnd> key_ends : ends | std::views::chunk_by(has_equal_key)) {
    // Each sort's first part here has mostly smaller keys.
    std::set<size_t> sort_indexes;
    double key_bytes = 0;
    for (const PartEnd& end : key_ends) key_bytes += sort_indexes.insert(end.sort_index).second ? 0 : end.part_bytes;
    const size_t step = key_bytes > kMaxDividedKeyShare * window_bytes ? key_ends.size() : 1;
    for (size_t index = 0; index < key_ends.size(); index += step)
      add_parts(key_ends.subspan(index, step), !std::exchange(is_within_large_key, step > 1));
  }
  for (size_t index = 0; index < orders.size(); ++index) {
    const SortShape& shape = orders[index].get_sort().shape;
    const PartEnd end{{}, index, shape.estimate_window_bytes({shape.counts.part_count - 1, shape.counts.part_count})};
    add_parts({&end, 1}, index == 0);
  }
  return windows;
}

SortKeyRange merge_key_ranges(const SortKeyRange& left, const SortKeyRange& right) {
  // As an upper bound, a prefix is above its extensions.
  const auto [left_word, right_word] = std::ranges::mismatch(left.last, right.last);
  const bool is_left_last =
      left_word == left.last.end() || (right_word != right.last.end() && *left_word > *right_word);
  return {std::min(left.first, right.first), is_left_last ? left.last : right.last};
}

}  // namespace tercet
