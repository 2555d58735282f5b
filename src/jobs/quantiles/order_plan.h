// A group of order jobs that share their scans and rounds.
#pragma once

#include "jobs/quantiles/order_job.h"
#include "planning/plan.h"

namespace tercet {

enum class OrderMethod : uint8_t {
  kCounters,  // Ranks. Count the buckets that the job's values define.
  kNarrow,    // Net every possible value in the scan; select.
  kGather,    // Send every value to one reducer; select.
  kHours,     // Incremental percentiles of the time column. Count each hour; scan those that can hold a percentile.
  kRoute,     // Sample; send every value to the reducer of its bucket; select.
  kBracket,   // Sample; count buckets; gather those that can hold a percentile.
};

struct PlannedSeries {
  OrderMethod method = OrderMethod::kCounters;
  std::string where;
  uint32_t first_word = 0;
  ColumnType type;
  std::vector<WordBounds> bounds;
  std::vector<OrderJob> jobs;
  std::vector<Decimal> percentiles;  // Those of `jobs`, ascending and distinct.
  BucketLayout layout;               // Unless the sample decides it.
  uint32_t counter_count = 0;        // Per bucket, with kNarrow.
  BucketPolicy policy;
  std::shared_ptr<const JobSpec> incremental_job;  // Set if the series is kept. Its jobs then have equal fields.

  bool is_sampled() const { return method >= OrderMethod::kRoute; }
  double get_row_bytes() const {
    double bit_count = 2;
    for (const auto [minimum, maximum] : bounds) bit_count += std::bit_width(maximum - minimum);
    return bit_count / 8;
  }
};

inline constexpr size_t kMinBufferRowCount = 8;
inline constexpr Word kHourMilliseconds = 3'600'000;

// Its series have one word count, and those with one filter are adjacent.
struct OrderPlan {
  Schema schema;
  uint64_t record_count = 0;
  ClusterProfile cluster;
  std::vector<PlannedSeries> series;
  uint64_t sample_size = 0;  // The expected rows of an unfiltered series.
  uint32_t thread_count = 1;
  uint64_t bucket_memory_bytes = 0;  // What a scan thread may spend on buckets and their buffers.
  // Whether the series are consecutive slices of one ranks job's values. Each then has its own scan.
  bool has_divided_job = false;
};

void run_order_plan(const OrderPlan& plan, PlanContext& context);
// Every series of `plan` has an incremental_job.
void run_incremental_order_plan(OrderPlan plan, PlanContext& context);

}  // namespace tercet
