#include "jobs/sort/disk_budget.h"

#include <cmath>

#include "base/units.h"

namespace tercet {
namespace {

// Of the scratch space. The rest lets an earlier window be computed again, if its parts are lost, while one is open.
constexpr double kWindowShare = 0.45;
// A sort with kMaxWindowCount windows may use this share instead.
constexpr double kMaxWindowShare = 0.8;
// A job succeeds with two copies of each stored part. The third takes the space that the shuffle frees.
constexpr double kRequiredOutputCopyCount = 2;

}  // namespace

double DiskBudget::get_window_bytes() const { return kWindowShare * (free_bytes_ - output_bytes_); }

uint32_t DiskBudget::count_windows(double shuffle_bytes) const {
  return static_cast<uint32_t>(
      std::clamp<double>(std::ceil(shuffle_bytes / (get_window_bytes() + 1)), 1, kMaxWindowCount));
}

std::expected<void, std::string> DiskBudget::reserve_bytes(double shuffle_bytes) {
  const double scratch_bytes = shuffle_bytes / kMaxWindowCount / kMaxWindowShare;
  const double output_bytes = stores_output_ ? kRequiredOutputCopyCount * shuffle_bytes : 0;
  const double min_scratch_bytes = std::max(min_scratch_bytes_, scratch_bytes);
  if (min_scratch_bytes + output_bytes + output_bytes_ <= free_bytes_) {
    min_scratch_bytes_ = min_scratch_bytes;
    output_bytes_ += output_bytes;
    return {};
  }
  const std::string requirement = std::format("even in {} key windows, the shuffle needs {} of disk", kMaxWindowCount,
                                              format_byte_size(scratch_bytes));
  if (!stores_output_)
    return std::unexpected(std::format("{}, but the workers have {} free", requirement, format_byte_size(free_bytes_)));
  return std::unexpected(
      std::format("{}, the stored output {} and the batch's other sorts {}, but the workers have {} free; `run "
                  "--output` stores no output",
                  requirement, format_byte_size(output_bytes),
                  format_byte_size(output_bytes_ + min_scratch_bytes - scratch_bytes), format_byte_size(free_bytes_)));
}

}  // namespace tercet
