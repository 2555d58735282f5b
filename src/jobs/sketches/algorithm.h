// The coordinator's side of one job: a state machine that turns the reports of a step into the next step.
#pragma once

#include <memory>

#include "jobs/sketches/step.h"
#include "sketch/bounds.h"

namespace tercet::statistics {

// A net table of this many keys stays in cache, and is no larger than a sketch.
inline constexpr double kMaxCachedKeyCount = 4096;

struct Failure {
  std::string message;
};

// The next step, the job's result, or its failure.
using Outcome = std::variant<Step, Json, Failure>;

class Algorithm {
 public:
  // `query` and `resources` must outlive the algorithm.
  Algorithm(const Query& query, const Resources& resources) : query_(query), resources_(resources) {}
  virtual ~Algorithm() = default;

  // Sets the plan's name, explanation, rounds and shuffles, or a refusal. Sets network_bytes to the expected traffic
  // after the first step.
  virtual JobEstimate estimate_job() const = 0;
  // Returns the most items that a successful result can list.
  virtual uint64_t get_max_item_count() const { return 0; }
  virtual Step build_first_step() = 0;
  // `reports` has one element per reduction of the last step.
  virtual Outcome process_reports(std::span<const Report> reports) = 0;
  const Query& get_query() const { return query_; }

 protected:
  const Resources& get_resources() const { return resources_; }
  // The first step of an incremental job must not change as the dataset grows, or its summaries would be useless.
  bool has_small_input() const { return !resources_.is_incremental && resources_.record_count <= kMaxSmallRecordCount; }
  bool has_at_most_keys(double count) const {
    return (resources_.is_incremental ? query_.key_domain_size : query_.max_key_count) <= count;
  }

 private:
  const Query& query_;
  const Resources& resources_;
};

std::unique_ptr<Algorithm> create_f2_algorithm(const Query& query, const Resources& resources);
std::unique_ptr<Algorithm> create_distinct_algorithm(const Query& query, const Resources& resources);
std::unique_ptr<Algorithm> create_heavy_hitters_algorithm(const Query& query, const Resources& resources);

inline std::unique_ptr<Algorithm> create_algorithm(const Query& query, const Resources& resources) {
  if (query.job.kind == "f2") return create_f2_algorithm(query, resources);
  if (query.job.kind == "distinct") return create_distinct_algorithm(query, resources);
  return create_heavy_hitters_algorithm(query, resources);
}

// The plan of a job that the dataset's summary shows to have few keys.
inline JobEstimate describe_few_keys_plan() {
  return {.plan_name = "exact",
          .explanation = "The key's columns have few values, so every key is netted.",
          .planned_rounds = 1};
}

// Returns the probability that no collision affects the keys that were netted for `reports`.
inline double compute_netting_confidence(std::span<const Report> reports) {
  double key_count = 0;
  for (const Report& report : reports) key_count += report.sample.live_key_count;
  return 1 - bound_collision_probability(key_count);
}

// Returns the result of an f2 or distinct job, from the `reports` of its last step. `format_value` converts a Uint256
// to JSON.
template <class FormatValue>
Json format_estimate(const Estimate& estimate, double delta, std::span<const Report> reports,
                     FormatValue format_value) {
  // A tiny delta must not round to certainty.
  const double confidence =
      estimate.is_exact ? compute_netting_confidence(reports) : std::min(1 - delta, std::nextafter(1.0, 0.0));
  return {{"estimate", format_value(estimate.value)},
          {"lower_bound", format_value(estimate.lower_bound)},
          {"upper_bound", format_value(estimate.upper_bound)},
          {"confidence", confidence}};
}

}  // namespace tercet::statistics
