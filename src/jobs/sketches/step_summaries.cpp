#include "jobs/sketches/step_summaries.h"

#include <ranges>

#include "base/message.h"
#include "base/units.h"
#include "planning/disk_demand.h"

namespace tercet::statistics {
namespace {

// Raise it if a key's hash, a sketch's mapping or a chunk's encoding changes.
constexpr uint16_t kKernelVersion = 2;
// A few workers hold all summaries of a day, so a step with larger ones keeps none.
constexpr double kMaxSummaryBytes = kGiB;
constexpr uint64_t kMaxSampleDivisor = 4;
// Of the free disk space, for one of the up to three copies of all new summaries. Later rounds need the rest.
constexpr double kMaxWrittenDiskShare = 0.15;

// Hashes what the merged chunks of a step depend on, beyond the job's fields.
uint64_t hash_step(const Step& step) {
  Bytes bytes;
  MessageWriter writer(bytes);
  const auto& [key, aggregation] = step.aggregations[0];
  writer(key.function_index, aggregation.hash_half, aggregation.totals_partition_count > 0);
  if (const auto* netting = std::get_if<NettingSpec>(&aggregation.table)) {
    writer(netting->layout, netting->is_pilot, netting->sums_weights, netting->key_multiplier);
    if (!step.select_slice_keys) writer(netting->max_hash, netting->bucket_filters);
  } else {
    for (const Reduction& reduction : step.reductions) writer(reduction.input);
    if (const auto* row = std::get_if<CountMinSpec>(&aggregation.table)) writer(row->sampling.max_exponent);
  }
  return hash_bytes(bytes, step.query->fields_hash);
}

// A tag is a sequence of varints: the greatest hash, and each filter's bucket count, list size and bucket differences.
Bytes encode_tag(const SliceKeys& keys) {
  Bytes tag;
  const auto append_number = [&](uint64_t number) {
    std::array<uint8_t, kMaxVarintBytes> buffer{};
    tag.insert(tag.end(), buffer.data(), write_varint(number, buffer.data()));
  };
  append_number(keys.max_hash);
  for (const BucketFilter& filter : keys.bucket_filters) {
    append_number(filter.bucket_count);
    append_number(filter.buckets.size());
    for (uint32_t previous = 0; const uint32_t bucket : filter.buckets)
      append_number(bucket - std::exchange(previous, bucket));
  }
  return tag;
}

SliceKeys decode_tag(ByteSpan tag) {
  SliceKeys keys{.max_hash = static_cast<uint64_t>(read_varint(tag))};
  while (!tag.empty()) {
    BucketFilter& filter = keys.bucket_filters.emplace_back(read_varint(tag));
    filter.buckets.resize(read_varint(tag));
    for (uint32_t sum = 0; uint32_t& bucket : filter.buckets) bucket = sum += read_varint(tag);
  }
  return keys;
}

// Returns whether a summary with `tag` has every key that `netting` selects.
bool does_tag_cover(ByteSpan tag, const NettingSpec& netting) {
  const SliceKeys keys = decode_tag(tag);
  if (keys.max_hash < netting.max_hash || keys.bucket_filters.size() > netting.bucket_filters.size()) return false;
  return std::ranges::all_of(std::views::zip(keys.bucket_filters, netting.bucket_filters), [](const auto& filters) {
    const auto& [kept, needed] = filters;
    return kept.bucket_count == needed.bucket_count && std::ranges::includes(kept.buckets, needed.buckets);
  });
}

// Returns Report::is_bucket_incomplete for the summaries with `tags`.
Bytes find_incomplete_buckets(std::span<const ByteSpan> tags, const BucketFilter& filter) {
  Bytes is_incomplete(filter.buckets.size());
  for (const ByteSpan tag : tags) {
    const SliceKeys keys = decode_tag(tag);
    for (const BucketFilter& kept : keys.bucket_filters) {
      for (const auto [index, bucket] : std::views::enumerate(filter.buckets)) {
        if (kept.bucket_count != filter.bucket_count || !std::ranges::binary_search(kept.buckets, bucket))
          is_incomplete[index] = 1;
      }
    }
  }
  return is_incomplete;
}

SummaryDemand describe_demand(const Step& step) {
  SummaryDemand demand{.job = &step.query->job, .kernel_version = kKernelVersion, .content_hash = hash_step(step)};
  const auto* netting = std::get_if<NettingSpec>(&step.aggregations[0].second.table);
  if (step.accepts_missing_keys) {
    demand.merge_tags = std::bind_back(find_incomplete_buckets, netting->bucket_filters.at(0));
  } else if (step.select_slice_keys) {
    demand.accepts_tag = std::bind_back(does_tag_cover, *netting);
  }
  if (step.merged_bytes > kMaxSummaryBytes) {
    demand.unkept_reason = format_text("a summary of its round \"{}\" could take {}, above the limit of {}", step.name,
                                       format_byte_size(step.merged_bytes), format_byte_size(kMaxSummaryBytes));
  }
  return demand;
}

}  // namespace

SummaryRound StepSummaries::plan_round(std::span<Step> steps) {
  std::vector demands(std::from_range, std::views::transform(steps, describe_demand));
  if (!keeps_summaries_) {
    for (SummaryDemand& demand : demands) demand.unkept_reason = "the disks have no space for its summaries";
  }
  SummaryRound round = planner_.plan_round(std::move(demands));
  for (uint32_t index = 0; index < steps.size(); ++index) slice_step(round, index, steps[index]);
  return round;
}

bool StepSummaries::try_stop_keeping(double size, double shuffle_bytes) {
  if (!keeps_summaries_) return false;
  const double space_bytes = get_shuffle_space_bytes(resources_.cluster);
  const double max_bytes = kMaxWrittenDiskShare * space_bytes;
  // The reducers' spills can take as much as the shuffle.
  const double peak_bytes =
      static_cast<double>(get_summary_copy_count(resources_.cluster.worker_count)) * size + 2 * shuffle_bytes;
  keeps_summaries_ = decode_message<bool>(reuse_.record_decision([&] {
    const auto written_bytes = static_cast<double>(reuse_.get_written_bytes());
    double kept_bytes = 0;
    for (const auto& set : reuse_.list_summary_sets()) kept_bytes += static_cast<double>(set->get_size());
    // `size` is an upper bound, so it may exceed the limit while the measured summaries take under half of that.
    const bool may_exceed_limit = std::max(written_bytes, kept_bytes) <= max_bytes / 2 && peak_bytes <= space_bytes;
    return encode_message(may_exceed_limit || written_bytes + size <= max_bytes);
  }));
  return !keeps_summaries_;
}

void StepSummaries::slice_step(SummaryRound& round, uint32_t demand_index, Step& step) {
  const SummarySeries& series = round.get_series(demand_index);
  auto* const netting = std::get_if<NettingSpec>(&step.aggregations[0].second.table);
  round.set_partition_count(demand_index, step.reductions.size());
  for (Reduction& reduction : step.reductions) {
    reduction.demand_index = demand_index;
    reduction.partition_count = step.reductions.size();
    if (netting == nullptr || !step.select_slice_keys) continue;
    reduction.max_hash = netting->max_hash;
    reduction.joins_signs = reduction.kind == ReductionKind::kSumKeySquares;
  }
  if (netting != nullptr && step.select_slice_keys) step.summary_filters = netting->bucket_filters;
  // Separate signs slow the scan, and only tighten the bound on an incomplete bucket.
  if (step.accepts_missing_keys) {
    const Bytes& is_incomplete = round.get_merged_tag(demand_index);
    const uint64_t weight_count = step.reductions.size() * std::ranges::count(is_incomplete, 1);
    netting->separates_signs = weight_count > 0;
    if (weight_count * sizeof(Uint128) <= step.max_report_bytes) step.is_bucket_weighed = is_incomplete;
  }
  // A thread samples by its own weight in one slice, which is a small share of the job's.
  const uint64_t summary_count = series.kept_summaries.size() + series.slice_indexes.size();
  for (Aggregation& aggregation : step.aggregations | std::views::values) {
    auto* const row = std::get_if<CountMinSpec>(&aggregation.table);
    if (row == nullptr || row->sampling.sample_size == SamplingPolicy::kMaxSampleSize) continue;
    row->sampling.sample_size /=
        std::clamp<uint64_t>(std::min(summary_count, resources_.producer_count) / 2, 1, kMaxSampleDivisor);
  }
  step.kept_bytes = step.merged_bytes * series.kept_summaries.size();
  step.expected_bytes = 0;
  NettingLoad max_load;
  const auto& pilots = pilots_[step.query->job.index];
  for (const uint32_t slice_index : series.slice_indexes) {
    const double record_count = round.estimate_record_count(slice_index);
    SliceScan& scan = step.slices.emplace_back(slice_index);
    if (netting == nullptr) {
      step.expected_bytes += estimate_counter_bytes(step, resources_, record_count);
      continue;
    }
    const double share = record_count / std::max(1.0, step.query->job.scanned_share * resources_.record_count);
    SliceKeys keys{.max_hash = netting->max_hash, .bucket_filters = netting->bucket_filters, .load = step.load};
    keys.load.record_count *= std::min(share, 1.0);
    if (step.select_slice_keys && series.first_new_index) {
      const auto pilot = pilots.find(round.get_slice(slice_index));
      step.select_slice_keys(record_count, pilot == pilots.end() ? nullptr : &pilot->second, keys);
      round.set_tag(demand_index, slice_index, encode_tag(keys));
    }
    scan.max_hash = keys.max_hash;
    scan.uses_bucket_filters = !keys.bucket_filters.empty();
    if (scan.uses_bucket_filters) netting->bucket_filters = std::move(keys.bucket_filters);
    keys.load.key_count = std::min(keys.load.key_count, keys.load.record_count);
    step.expected_bytes += estimate_netting_bytes(*step.query, resources_, *netting, keys.load);
    for (const auto member : {&NettingLoad::record_count, &NettingLoad::key_count, &NettingLoad::hot_key_count})
      max_load.*member = std::max(max_load.*member, keys.load.*member);
  }
  if (netting == nullptr) return;
  size_net_table(step, resources_, max_load);
  // The slices omit the kept days, but can have more keys than the step.
  step.is_full_shuffle = (step.is_full_shuffle && series.kept_summaries.empty()) ||
                         is_full_shuffle(resources_, *netting, step.expected_bytes);
}

std::set<uint32_t> StepSummaries::finish_round(const SummaryRound& round, std::span<const Step> steps,
                                               std::map<JobIndex, std::vector<Report>>& job_reports,
                                               std::span<const SummaryReport> summary_reports) {
  for (uint32_t index = 0; index < steps.size(); ++index) {
    const JobIndex job = steps[index].query->job.index;
    job_reports.at(job)[0].is_bucket_incomplete = round.get_merged_tag(index);
    for (const auto& [slice_index, sample] :
         std::views::zip(round.get_series(index).slice_indexes, job_reports.at(job)[0].slice_samples))
      pilots_[job][round.get_slice(slice_index)] = sample;
  }
  return planner_.finish_round(round, summary_reports);
}

void StepSummaries::finish_job(JobIndex job) {
  pilots_.erase(job);
  planner_.report_reuse(job);
}

}  // namespace tercet::statistics
