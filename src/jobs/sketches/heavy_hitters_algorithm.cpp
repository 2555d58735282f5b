// Heavy hitters: a sampled Count-Min of inserted weight bounds every net weight from above, and a second scan nets the
// keys that it cannot exclude. The result is exact, so the shape of the sketch may depend on the cluster.
#include <cmath>
#include <ranges>

#include "base/message.h"
#include "jobs/sketches/algorithm.h"
#include "jobs/sketches/round_builder.h"

namespace tercet::statistics {
namespace {

// Only negative net weights allow more than 1 / phi items.
constexpr uint64_t kMaxExtraItemCount = 10'000;
// The encoded items must fit the reports of one round under the least memory cap, so that no cap changes a result.
constexpr uint64_t kMaxItemListBytes = 768 * kKiB;
// Above this, the keys that share a bucket with a heavy key cost more traffic than a second, wider row costs time.
constexpr uint64_t kMaxSingleRowRecordCount = uint64_t{1} << 32;
// The width of a row, up to that count and above it, in multiples of 1 / phi.
constexpr double kMinBucketsPerHeavyKey = 12;
constexpr double kLargeBucketsPerHeavyKey = 128;
// Filters that pass more than one in this many buckets save too little.
constexpr size_t kBucketsPerHeavyBucket = 4;
// The summary of a slice with at most this many records nets every key, and so suffices on any night.
constexpr double kMaxUnfilteredRecordCount = 1 << 15;

class HeavyHittersAlgorithm final : public Algorithm {
 public:
  using Algorithm::Algorithm;

  JobEstimate estimate_job() const override {
    if (do_keys_fit_cache()) return describe_few_keys_plan();
    if (!has_sketch()) {
      return {.plan_name = "exact",
              .explanation = has_small_input() ? "The dataset is small, so every key is netted."
                                               : "One round leaves no room for a sketch, so every key is netted.",
              .planned_rounds = 1,
              .full_shuffle_count = has_small_input() ? 0U : 1U};
    }
    // On skewed keys, about a tenth of the 1 / phi possible items exist.
    const double heavy_count = 0.1 / get_query().phi;
    const double share = std::min(1.0, heavy_count / rows_.bucket_count);
    const double entry_count = get_resources().record_count * (rows_.row_count == 1 ? share : share * share) +
                               heavy_count * get_resources().producer_count;
    return {
        .plan_name = "count-min-filter",
        .explanation = format_text("A sampled Count-Min of {} x {} counters filters the keys, which are then netted "
                                   "exactly. That is a full shuffle only if most of the weight is retracted.",
                                   rows_.row_count, rows_.bucket_count),
        .planned_rounds = can_resample() ? 3U : 2U,
        .full_shuffle_count =
            has_retractions() || rows_.bucket_count * get_query().phi < kBucketsPerHeavyBucket ? 1U : 0U,
        .network_bytes = entry_count * get_net_layout().get_min_entry_bytes()};
  }

  uint64_t get_max_item_count() const override { return max_item_count_; }

  Step build_first_step() override {
    const uint64_t record_count = get_resources().record_count;
    if (!has_sketch()) {
      const auto max_item_count = static_cast<uint64_t>(1 / get_query().phi + 1);
      return build_list_step({}, record_count,
                             has_retractions() ? record_count : std::min(record_count, max_item_count));
    }
    return build_sketch_step(rows_);
  }

  Outcome process_reports(std::span<const Report> reports) override {
    if (!total_weight_) total_weight_ = reports[0].totals.net_weight;
    if (*total_weight_ < 0) {
      return Failure{format_text("total_weight={} is negative: the selected retractions outweigh the selected records",
                                 *total_weight_)};
    }

    return is_listing_ ? list_items(reports) : filter_keys(reports);
  }

 private:
  bool do_keys_fit_cache() const { return has_at_most_keys(kMaxCachedKeyCount); }
  bool has_sketch() const { return !has_small_input() && !do_keys_fit_cache() && get_query().job.round_budget >= 2; }
  bool has_retractions() const { return get_resources().retraction_count > 0 || get_query().may_have_negative_weights; }
  bool can_resample() const { return has_retractions() && get_query().job.round_budget >= 3 && !is_resampled_; }
  NetLayout get_net_layout() const { return {true, static_cast<uint32_t>(key_layout_.get_packed_word_count())}; }
  uint64_t get_item_bytes(size_t word_bytes = sizeof(Word)) const {
    return sizeof(uint32_t) + key_layout_.get_packed_word_count() * word_bytes + sizeof(Int128);
  }

  CounterRows choose_rows() const {
    const bool is_large = get_resources().record_count > kMaxSingleRowRecordCount;
    const auto bucket_count = static_cast<uint64_t>(
        std::max(2048.0, (is_large ? kLargeBucketsPerHeavyKey : kMinBucketsPerHeavyKey) / get_query().phi));
    // Round 2 has up to 4 bytes of bucket filters per bucket, beside the job's filter and tables.
    const uint64_t parameter_bytes = get_resources().cluster.max_parameter_bytes;
    const uint64_t free_bytes = parameter_bytes - get_query().job.where.size() - get_prefix_table_bytes(get_query());
    const uint64_t max_bucket_count = std::min({get_resources().get_max_table_bytes(get_query()) / sizeof(uint32_t),
                                                parameter_bytes / 8, free_bytes / 6, uint64_t{1} << 24});
    const uint64_t row_size = std::min(std::bit_ceil(bucket_count), std::bit_floor(max_bucket_count));
    // Retractions lower the threshold of a heavy key, and a narrow row leaves less room for the sampling error.
    const auto insertion_count = static_cast<double>(get_resources().record_count - get_resources().retraction_count);
    const double gross_ratio =
        std::max(1.0, insertion_count / std::max(1.0, insertion_count - get_resources().retraction_count));
    const double sample_size = SamplingPolicy::kRecordsPerHeavyKey / get_query().phi * gross_ratio;
    const bool is_narrow = row_size * get_query().phi < kMinBucketsPerHeavyKey;
    return {.kind = CounterKind::kCountMin,
            // Summaries would otherwise hold a share of all keys.
            .row_count = is_large || get_resources().is_incremental ? 2U : 1U,
            .bucket_count = static_cast<uint32_t>(row_size),
            .sampling = {.sample_size = static_cast<uint32_t>(
                             std::min<double>(is_narrow ? INFINITY : sample_size, SamplingPolicy::kMaxSampleSize))}};
  }

  Step build_sketch_step(CounterRows rows) const {
    Step step = build_counter_step("sketch", get_query(), get_resources(), rows,
                                   {.kind = ReductionKind::kFindHeavyBuckets, .phi = get_query().phi});
    step.max_report_bytes = rows.row_count * rows.bucket_count / (get_resources().is_incremental ? 4 : 8);
    return step;
  }

  // Producers sample by their inserted weight, which is too coarse if most of it is retracted: a few huge records
  // suffice. Returns a step that samples by the net weight instead, if that is finer than `exponent`.
  std::optional<Step> try_resample(uint8_t exponent) {
    const auto threshold = static_cast<Uint128>(*total_weight_ * get_query().phi / SamplingPolicy::kRecordsPerHeavyKey);
    CounterRows rows = rows_;
    rows.sampling.min_exponent = rows.sampling.max_exponent = std::bit_width(threshold / 2);
    if (!can_resample() || exponent <= rows.sampling.max_exponent) return std::nullopt;
    is_resampled_ = true;
    return build_sketch_step(rows);
  }

  std::vector<BucketFilter> build_filters(std::span<const Report> reports,
                                          std::vector<uint64_t> Report::* member) const {
    std::vector<BucketFilter> filters;
    for (const auto row : std::views::chunk(reports, reports.size() / rows_.row_count)) {
      BucketFilter& filter = filters.emplace_back(rows_.bucket_count);
      uint32_t first_bucket = 0;
      for (uint64_t bits : row | std::views::transform(member) | std::views::join) {
        for (; bits != 0; bits &= bits - 1) filter.buckets.push_back(first_bucket + std::countr_zero(bits));
        first_bucket += 64;
      }
    }
    return filters;
  }

  bool is_selective(std::span<const BucketFilter> filters) const {
    return filters[0].buckets.size() <= rows_.bucket_count / kBucketsPerHeavyBucket;
  }

  Outcome filter_keys(std::span<const Report> reports) {
    std::vector<BucketFilter> filters = build_filters(reports, &Report::heavy_bucket_bits);
    uint64_t max_item_count = reports[0].totals.record_count;
    for (const auto row : std::views::chunk(reports, reports.size() / rows_.row_count)) {
      const auto counts = row | std::views::transform(&Report::max_heavy_key_count);
      max_item_count = std::min(max_item_count, std::ranges::fold_left(counts, uint64_t{0}, std::plus()));
    }
    // A key that is not yet heavy may need the summaries on a later night.
    if (max_item_count == 0 && (!get_resources().is_incremental || reports[0].totals.record_count == 0))
      return format_items({});
    if (!is_selective(filters)) {
      if (auto step = try_resample(reports[0].totals.max_sampling_exponent)) return std::move(*step);
      filters.clear();
    }
    Step step = build_list_step(filters, reports[0].totals.record_count, max_item_count);
    if (!get_resources().is_incremental) return step;
    if (auto kept_filters = build_filters(reports, &Report::kept_bucket_bits); is_selective(kept_filters))
      filters = std::move(kept_filters);
    step.kept_filter_bytes = encode_message(filters).size();
    step.select_slice_keys = [filters](double record_count, const SliceSample* /*pilot*/, SliceKeys& keys) {
      keys.bucket_filters = filters;
      if (!filters.empty()) keys.load.hot_key_count = static_cast<double>(filters[0].buckets.size());
      if (record_count <= kMaxUnfilteredRecordCount) keys = {.load = {record_count, record_count}};
    };
    return step;
  }

  Step build_list_step(std::vector<BucketFilter> filters, uint64_t selected_count, uint64_t max_item_count) {
    is_listing_ = true;
    if (do_keys_fit_cache()) max_item_count = std::min<uint64_t>(max_item_count, std::ceil(get_query().max_key_count));
    NettingLoad load{static_cast<double>(selected_count), std::min<double>(selected_count, get_query().max_key_count)};
    for (const BucketFilter& filter : filters) {
      load.hot_key_count = static_cast<double>(filter.buckets.size());
      load.record_count *= load.hot_key_count / filter.bucket_count;
      load.key_count *= load.hot_key_count / filter.bucket_count;
    }
    const bool is_full_shuffle = filters.empty() && !has_small_input() && !do_keys_fit_cache();
    Step step = build_netting_step(
        "net", get_query(), get_resources(), {.layout = get_net_layout(), .bucket_filters = std::move(filters)}, load,
        {.kind = ReductionKind::kListHeavyKeys, .phi = get_query().phi, .total_weight = total_weight_});
    step.is_full_shuffle = is_full_shuffle;
    // Keys are spread by their hash. Within the job's limit, a partition fills its list with probability below e^-32.
    const double mean_size = static_cast<double>(max_item_count_) / step.reductions.size();
    const uint64_t max_list_size = std::min<uint64_t>(max_item_count_ + 1, mean_size + 8 * std::sqrt(mean_size) + 40);
    for (Reduction& reduction : step.reductions) reduction.max_list_size = max_list_size;
    step.max_report_bytes =
        std::min(max_item_count, max_list_size * step.reductions.size()) * get_item_bytes(kMaxHeavyKeyWordBytes);
    return step;
  }

  Outcome list_items(std::span<const Report> reports) const {
    std::vector<HeavyKey> keys;
    for (const Report& report : reports) {
      keys.append_range(report.heavy_keys);
      if (keys.size() > max_item_count_ || report.has_too_many_keys) {
        return Failure{
            format_text("the keys that reach phi={} of total_weight={} exceed the limit of {} items; raise phi",
                        get_query().phi, *total_weight_, max_item_count_)};
      }
    }
    return format_items(keys);
  }

  Json format_items(std::span<const HeavyKey> keys) const {
    std::vector<std::pair<Int128, std::vector<Word>>> items;  // The negated weight, then the key.
    for (const HeavyKey& key : keys) {
      std::vector<Word> packed_key;
      for (ByteSpan bytes = key.packed_key; !bytes.empty();) packed_key.push_back(read_varint(bytes));
      items.emplace_back(-key.weight, key_layout_.unpack_key(packed_key));
    }
    std::ranges::sort(items);
    Json result = {{"total_weight", format_text("{}", *total_weight_)}, {"items", Json::array()}, {"confidence", 1.0}};
    for (const auto& [negated_weight, key] : items) {
      result["items"].push_back({{"key", key_layout_.format_key(get_resources().schema, get_query().job.tables, key)},
                                 {"weight", format_text("{}", -negated_weight)}});
    }
    return result;
  }

  const KeyLayout key_layout_{get_resources().schema, get_query().key};
  const CounterRows rows_ = choose_rows();
  const uint64_t max_item_count_ = std::min(kMaxExtraItemCount + static_cast<uint64_t>(std::round(1 / get_query().phi)),
                                            kMaxItemListBytes / get_item_bytes());
  bool is_resampled_ = false;
  bool is_listing_ = false;
  std::optional<Int128> total_weight_;
};

}  // namespace

std::unique_ptr<Algorithm> create_heavy_hitters_algorithm(const Query& query, const Resources& resources) {
  return std::make_unique<HeavyHittersAlgorithm>(query, resources);
}

}  // namespace tercet::statistics
