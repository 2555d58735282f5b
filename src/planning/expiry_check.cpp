#include "planning/expiry_check.h"

#include "record/link_log.h"
#include "record/value.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

std::string format_time(Word time) { return format_json_value({TypeKind::kTimestamp}, {&time, 1}); }

// Returns what a job that can select times below `watermark` would miss, or an empty string.
std::string describe_loss(const JobInput& input, const SelectedRanges& times, const DatasetProfile& dataset,
                          Word watermark) {
  const bool is_folded = is_link_log(dataset.schema);
  const bool is_truncated = dataset.truncation_watermark != 0;
  std::vector<Word> bounds = times.last_values;
  // A range that ends here includes every folded event.
  if (is_folded && !is_truncated) std::erase(bounds, watermark - 1);
  bounds.append_range(times.first_values);
  if (!bounds.empty() && std::ranges::min(bounds) < watermark) {
    return format_text("it has a time bound at {}, but the records below the watermark have {}",
                       format_time(std::ranges::min(bounds)), is_folded ? "been folded" : "expired");
  }
  if (input.needs_whole_history && is_truncated)
    return "events may have expired without being folded, so live links can be missing";
  if (is_folded && (times.has_column_comparison || std::ranges::contains(input.words, find_time_word(dataset.schema))))
    return "it uses the time column of events that have been folded and have lost their times";
  return {};
}

// No filter helps, since a bin that it empties counts as 0.
void check_bins(const CountedBins& bins, Word watermark, const std::string& dataset_name) {
  if (bins.first_time >= watermark) return;
  const uint64_t expired_bin_count = divide_rounding_up(watermark - bins.first_time, bins.bin_milliseconds);
  throw_error(
      ErrorCode::kInvalidInput,
      "\"sum_per\" has \"from\" {}, below the watermark {} of dataset \"{}\"; set \"from\" to {} or later, or set "
      "\"allow_expired\" to rank the bins as the expiry left them",
      format_time(bins.first_time), format_time(watermark), dataset_name,
      format_time(bins.first_time + expired_bin_count * bins.bin_milliseconds));
}

}  // namespace

void check_expiry(const JobSpec& job, const JobFamily& family, const DatasetProfile& dataset, TimePruner& pruner) {
  const Word watermark = dataset.watermark.value_or(0);
  const auto get_times = [&](const std::string& where) {
    return pruner.get_selected_times(where, job.batch_where, /*includes_expired=*/true);
  };
  if (job.allows_expired || watermark == 0) return;
  const JobInput input = family.describe_input(job, dataset);
  if (input.counted_bins) check_bins(*input.counted_bins, watermark, job.dataset);
  const SelectedRanges times = get_times(input.where);
  if (times.get_bounds().minimum >= watermark) return;
  const std::string loss = describe_loss(input, times, dataset, watermark);
  check_input(loss.empty(),
              "{}; start \"where\" at the watermark {} of dataset \"{}\", or set \"allow_expired\" to read the records "
              "as the expiry left them",
              loss, format_time(watermark), job.dataset);
}

}  // namespace tercet
