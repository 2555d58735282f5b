#include "jobs/sort/disk_budget.h"

#include <cmath>

#include "base/units.h"

namespace tercet {
namespace {

// Of the scratch space. The rest lets an earlier window be computed again, if its parts are lost, while one is open.
constexpr double kWindowShare = 0.45;
// A sort with kMaxWindowCount windows may use this share instead.
constexpr double kMaxWindowShare = 0.8;

}  // namespace

double DiskBudget::get_window_bytes() const {
  return kWindowShare * std::min(max_scratch_bytes_, free_bytes_ - output_bytes_);
}

uint32_t DiskBudget::count_windows(double shuffle_bytes) const {
  return static_cast<uint32_t>(
      std::clamp<double>(std::ceil(shuffle_bytes / (get_window_bytes() + 1)), 1, kMaxWindowCount));
}

double DiskBudget::estimate_scratch_bytes(double shuffle_bytes) const {
  return deferred_bytes_ + std::min(shuffle_bytes, std::max(get_window_bytes(), min_scratch_bytes_));
}

std::expected<void, std::string> DiskBudget::reserve_bytes(double shuffle_bytes, bool has_rank) {
  const double scratch_bytes = shuffle_bytes / kMaxWindowCount / kMaxWindowShare;
  // Parts with ranks are exported only after the last window. Until then, they and their shuffle files stay on disk.
  const double deferred_bytes = has_rank && !cluster_.stores_output ? 2 * shuffle_bytes : 0;
  const double output_bytes = deferred_bytes + estimate_retained_bytes(shuffle_bytes, cluster_);
  const double min_scratch_bytes = std::max(min_scratch_bytes_, scratch_bytes);
  if (min_scratch_bytes + output_bytes + output_bytes_ <= free_bytes_) {
    min_scratch_bytes_ = min_scratch_bytes;
    output_bytes_ += output_bytes;
    deferred_bytes_ += deferred_bytes;
    return {};
  }
  const std::string requirement = format_text("even in {} key windows, the shuffle needs {} of disk", kMaxWindowCount,
                                              format_byte_size(scratch_bytes));
  if (output_bytes + output_bytes_ == 0)
    return std::unexpected(format_text("{}, but the workers have {} free", requirement, format_byte_size(free_bytes_)));
  const std::string_view advice =
      cluster_.stores_output ? "; `run --output` stores no output"
      : has_rank             ? "; with \"rank_column\", all parts and shuffle files stay on disk until the last window"
      : cluster_.holds_exports ? "; the output directory is on the workers' file system"
                               : "";
  return std::unexpected(format_text(
      "{}, the {}output {} and the batch's other sorts {}, but the workers have {} free{}", requirement,
      cluster_.stores_output ? "stored " : "", format_byte_size(output_bytes),
      format_byte_size(output_bytes_ + min_scratch_bytes - scratch_bytes), format_byte_size(free_bytes_), advice));
}

}  // namespace tercet
