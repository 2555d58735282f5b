// The coordinator's side of one job: a state machine that turns the reports of a step into the next step.
#pragma once

#include <memory>

#include "jobs/sketches/step.h"
#include "sketch/bounds.h"

namespace tercet::statistics {

// A net table of this many keys stays in cache, and is no larger than a sketch.
inline constexpr double kMaxFewKeyCount = 4096;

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
  virtual Step build_first_step() = 0;
  // `reports` has one element per reduction of the last step.
  virtual Outcome process_reports(std::span<const Report> reports) = 0;

 protected:
  const Query& get_query() const { return query_; }
  const Resources& get_resources() const { return resources_; }
  bool has_small_input() const { return resources_.record_count <= kMaxSmallRecordCount; }

 private:
  const Query& query_;
  const Resources& resources_;
};

std::unique_ptr<Algorithm> create_f2_algorithm(const Query& query, const Resources& resources);
std::unique_ptr<Algorithm> create_distinct_algorithm(const Query& query, const Resources& resources);
std::unique_ptr<Algorithm> create_heavy_hitters_algorithm(const Query& query, const Resources& resources);

// The plan of a job that the dataset's summary shows to have few keys.
inline JobEstimate describe_few_keys_plan() {
  return {.plan_name = "exact",
          .explanation = "The key's columns have few values, so every key is netted.",
          .planned_rounds = 1};
}

// Returns the result of an f2 or distinct job. `format_value` converts a Uint256 to JSON.
template <class FormatValue>
Json format_estimate(const Estimate& estimate, double delta, FormatValue format_value) {
  const bool is_exact = estimate.lower_bound == estimate.upper_bound;
  return {{"estimate", format_value(estimate.value)},
          {"lower_bound", format_value(estimate.lower_bound)},
          {"upper_bound", format_value(estimate.upper_bound)},
          {"confidence", is_exact ? 1 : 1 - delta}};
}

}  // namespace tercet::statistics
