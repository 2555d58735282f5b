#include "planning/expiry_check.h"

#include "record/link_log.h"
#include "record/term.h"
#include "record/value.h"
#include "storage/block_packer.h"
#include "storage/secondary_times.h"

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

// A folding changes no column but the time, and so no secondary time but `end_time`.
TimeMaxima list_affected_times(const DatasetProfile& dataset) {
  TimeMaxima times = dataset.expired_times;
  // A profile of release 0.4.0 lacks them, so the retained records serve as a sample.
  if (times.empty() && !dataset.summary.bounds.empty())
    times = estimate_expired_times(dataset.schema, dataset.summary, *dataset.watermark);
  if (is_link_log(dataset.schema) && dataset.truncation_watermark == 0) {
    const std::optional<ColumnTerm> term = find_end_time_term(dataset.schema);
    const bool is_end_time_folded =
        term && term->list_source_words(dataset.schema)[0] == find_time_word(dataset.schema);
    std::erase_if(times, [&](const auto& entry) { return entry.first != kEndTimeWord || !is_end_time_folded; });
  }
  return times;
}

std::string describe_expired_time(const Schema& schema, uint32_t word, Word last_time) {
  std::string_view name = kEndTimeName;
  for (size_t column = 0; column < schema.columns.size(); ++column) {
    if (schema.get_first_word(column) == word) name = schema.columns[column].name;
  }
  return format_text("expired records can have \"{}\" up to {}", name, format_time(last_time));
}

// Returns what a job with a bound on a secondary time would miss, or an empty string.
std::string describe_secondary_loss(const std::string& where, const std::string& batch_where,
                                    const DatasetProfile& dataset) {
  for (const auto& [word, last_time] : list_affected_times(dataset)) {
    const SelectedRanges ranges = intersect_ranges(compute_selected_ranges(dataset.schema, where, word),
                                                   compute_selected_ranges(dataset.schema, batch_where, word));
    std::vector<Word> bounds = ranges.first_values;
    bounds.append_range(ranges.last_values);
    if (!bounds.empty() && std::ranges::min(bounds) <= last_time) {
      return format_text("it has a time bound at {}, but {}", format_time(std::ranges::min(bounds)),
                         describe_expired_time(dataset.schema, word, last_time));
    }
  }
  return {};
}

// No filter helps, since a bin that it empties counts as 0.
void check_bins(const CountedBins& bins, const DatasetProfile& dataset, const std::string& dataset_name) {
  Word last_time = *dataset.watermark - 1;
  std::string cause =
      format_text("below the watermark {} of dataset \"{}\"", format_time(*dataset.watermark), dataset_name);
  if (const auto entry = list_affected_times(dataset).extract(bins.word); entry && entry.mapped() > last_time) {
    last_time = entry.mapped();
    cause = format_text("but in dataset \"{}\" {}", dataset_name,
                        describe_expired_time(dataset.schema, bins.word, last_time));
  }
  if (bins.first_time > last_time) return;
  const uint64_t expired_bin_count = (last_time - bins.first_time) / bins.bin_milliseconds + 1;
  throw_error(ErrorCode::kInvalidInput,
              "\"sum_per\" has \"from\" {}, {}; set \"from\" to {} or later, or set \"allow_expired\" to rank the "
              "bins as the expiry left them",
              format_time(bins.first_time), cause,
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
  if (input.counted_bins) check_bins(*input.counted_bins, dataset, job.dataset);
  const SelectedRanges times = get_times(input.where);
  if (times.get_bounds().minimum >= watermark) return;
  std::string loss = describe_loss(input, times, dataset, watermark);
  if (loss.empty()) loss = describe_secondary_loss(input.where, job.batch_where, dataset);
  check_input(loss.empty(),
              "{}; start \"where\" at the watermark {} of dataset \"{}\", or set \"allow_expired\" to read the records "
              "as the expiry left them",
              loss, format_time(watermark), job.dataset);
}

}  // namespace tercet
