#include "jobs/quantiles/bucket_selector.h"

#include <cmath>

#include "jobs/quantiles/order_job.h"

namespace tercet {
namespace {

// A bracket extends this many standard deviations each way, plus a constant for the Poisson tail near 0 and 100.
constexpr double kDeviationCount = 4.5;
constexpr double kTailMargin = 16;
// A kept bracket lets the median drift by half of this share of the records, and other percentiles by less.
constexpr double kDriftShare = 0.02;
// A percentile that leaves its kept bracket costs the shuffle of a bucket, which has at most this share of the records.
constexpr double kMaxKeptBucketShare = 1.0 / 16;

double get_gross_count(BucketCount count) {
  return static_cast<double>(count.insertion_count + count.retraction_count);
}

}  // namespace

BucketSelector::BucketSelector(const BucketPolicy& policy, std::span<const Decimal> percentiles, BucketCount total)
    : policy_(policy),
      dominant_size_(get_gross_count(total) / 64),
      max_counted_size_(policy.is_kept ? kMaxKeptBucketShare * get_gross_count(total) : INFINITY) {
  constexpr uint64_t kScale = uint64_t{1} << 52;
  const double gross_count = get_gross_count(total);
  const double net_count = std::max<double>(total.get_net_count(), 1);
  retraction_variance_ = 1 + gross_count / net_count;
  double spooled_count = 0;
  for (const Decimal& percentile : percentiles) {
    const double fraction = static_cast<double>(compute_percentile_rank(percentile, kScale)) / kScale;
    const double margin = kDeviationCount * std::sqrt(gross_count * fraction * (1 - fraction)) + kTailMargin +
                          (policy.is_kept ? kDriftShare * net_count * std::sqrt(fraction * (1 - fraction)) : 0);
    open_brackets_.push_back({fraction * net_count - margin, fraction * net_count + margin});
    spooled_count += 2.5 * margin * gross_count / net_count;
  }
  if (policy.spools_every_bucket || policy.max_bucket_count < kBucketsPerPercentile * percentiles.size()) {
    open_brackets_ = {{-INFINITY, INFINITY}};
    spooled_count = gross_count;
  }
  std::ranges::sort(open_brackets_, std::greater{}, &Bracket::low);
  spooled_size_ =
      std::max<double>(policy.min_spooled_size, std::min(spooled_count, gross_count) / policy.max_spooled_count);
}

void BucketSelector::start_bucket(std::span<const Word> first_value, bool is_spooled) {
  bucket_count_ = {};
  std::vector<Word>& boundaries = layout_.boundaries;
  if (layout_.is_spooled.size() >= policy_.max_bucket_count) {
    layout_.is_spooled.back() = 1;
  } else if (!boundaries.empty() && std::ranges::equal(std::span(boundaries).last(first_value.size()), first_value)) {
    layout_.is_spooled.back() = is_spooled;
  } else {
    boundaries.insert(boundaries.end(), first_value.begin(), first_value.end());
    layout_.is_spooled.push_back(is_spooled);
  }
}

void BucketSelector::add_value(std::span<const Word> value, BucketCount count) {
  while (!open_brackets_.empty() && open_brackets_.back().high <= net_count_) open_brackets_.pop_back();
  const Bracket bracket = open_brackets_.empty() ? Bracket{INFINITY, INFINITY} : open_brackets_.back();
  // How far the net count would be below the bracket if this value had no retractions.
  const double slack = bracket.low - net_count_ - count.insertion_count;
  // Spooling starts early, since the buckets that approach a bracket shrink geometrically.
  const bool is_near = !open_brackets_.empty() && slack <= std::min(bracket.high - bracket.low, 1e18) / 8;
  if (layout_.is_spooled.empty()) layout_.is_spooled.push_back(slack <= 0);

  const bool was_spooled = layout_.is_spooled.back() != 0;
  const auto retraction_count = static_cast<double>(bucket_count_.retraction_count);
  const double min_slack = retraction_count + kDeviationCount * std::sqrt(retraction_count * retraction_variance_);
  const bool is_full = was_spooled ? !is_near || get_gross_count(bucket_count_) >= spooled_size_
                                   : slack <= min_slack || get_gross_count(bucket_count_) >= max_counted_size_;
  if (is_full) start_bucket(value, is_near);
  spooled_row_count_ += layout_.is_spooled.back() * (count.insertion_count + count.retraction_count);
  if (layout_.is_spooled.back() != 0 && get_gross_count(count) >= std::max(spooled_size_, 2.0)) {
    // A frequent value gets its own bucket, which its counts describe completely.
    start_bucket(value, policy_.spools_every_bucket || get_gross_count(count) < dominant_size_);
    if (const Boundary successor = compute_successor({value.begin(), value.end()})) start_bucket(*successor, true);
  } else {
    bucket_count_.insertion_count += count.insertion_count;
    bucket_count_.retraction_count += count.retraction_count;
  }
  net_count_ += count.get_net_count();
}

BucketLayout BucketSelector::finish_layout() {
  if (layout_.is_spooled.empty()) layout_.is_spooled.push_back(1);
  return std::move(layout_);
}

}  // namespace tercet
