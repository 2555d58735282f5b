// A dataset of (key, weight) records for the statistics tests, with its exact answers.
#pragma once

#include "jobs/simulated_cluster.h"
#include "sketch/bounds.h"

namespace tercet {

using BigInteger = boost::multiprecision::cpp_int;

class WeightedLog {
 public:
  void add_records(Word key, Word weight, int signed_count = 1) {
    for (int index = 0; index < std::abs(signed_count); ++index) {
      if (blocks_.empty() || blocks_.back().get_row_count() == kBlockRowCount) {
        blocks_.emplace_back(get_unlimited_budget(), schema_.get_word_count());
      }
      Block& block = blocks_.back();
      const std::array<Word, 3> words{key, weight, signed_count > 0};
      for (size_t word = 0; word < words.size(); ++word)
        block.get_mutable_words(word)[block.get_row_count()] = words[word];
      block.set_row_count(block.get_row_count() + 1);
    }
    record_count_ += std::abs(signed_count);
    retraction_count_ += std::max(0, -signed_count);
    net_counts_[key] += signed_count;
    net_weights_[key] += Int128{weight} * signed_count;
  }

  BigInteger compute_f2() const {
    BigInteger sum = 0;
    for (const auto& [key, weight] : net_weights_) sum += BigInteger(weight) * weight;
    return sum;
  }

  BigInteger count_live_keys() const {
    return std::ranges::count_if(net_counts_, [](const auto& entry) { return entry.second != 0; });
  }

  // Returns the result for phi = 1 / `inverse_phi`.
  Json compute_heavy_hitters(int inverse_phi) const {
    Int128 total_weight = 0;
    for (const auto& [key, weight] : net_weights_) total_weight += weight;
    std::set<std::pair<Int128, Word>> items;
    for (const auto& [key, weight] : net_weights_) {
      if (total_weight > 0 && weight * inverse_phi >= total_weight) items.emplace(-weight, key);
    }
    Json result = {{"total_weight", format_text("{}", total_weight)}, {"items", Json::array()}, {"confidence", 1}};
    for (const auto& [weight, key] : items) {
      result["items"].push_back({{"key", Json::array({key})}, {"weight", format_text("{}", -weight)}});
    }
    return result;
  }

  // Gives the planner the summary of the records so far. By default it has none.
  void summarize_records() {
    for (Block& block : blocks_) summary_.add_block(schema_, block);
  }

  void set_stored_bytes(uint64_t size) { stored_bytes_ = size; }

  DatasetProfile build_profile(uint64_t min_record_count) const {
    return {.schema = schema_,
            .record_count = std::max(record_count_, min_record_count),
            .retraction_count = retraction_count_,
            .stored_bytes = stored_bytes_,
            .segment_count = blocks_.size(),
            .summary = summary_};
  }

  // Runs `jobs`, renumbered in order. The planner sees at least `min_record_count` records, so that a small log
  // can take the plans of a large one.
  std::map<JobIndex, SimulatedJob> run_jobs(std::vector<JobSpec> jobs, const ClusterProfile& cluster,
                                            uint64_t min_record_count = 0) {
    for (size_t index = 0; index < jobs.size(); ++index) jobs[index].index = index;
    const DatasetProfile dataset = build_profile(min_record_count);
    return SimulatedCluster(cluster, schema_, blocks_).run_plans(plan_statistics_jobs(jobs, dataset, cluster));
  }

 private:
  static constexpr size_t kBlockRowCount = 3001;

  Schema schema_{{{"key", {TypeKind::kU64}}, {"weight", {TypeKind::kU64}}}};
  std::vector<Block> blocks_;
  RecordSummary summary_;
  uint64_t record_count_ = 0;
  uint64_t retraction_count_ = 0;
  uint64_t stored_bytes_ = 0;
  std::map<Word, int64_t> net_counts_;
  std::map<Word, Int128> net_weights_;
};

// Returns a job on the column "key", weighted by "weight" unless it is a distinct count.
inline JobSpec build_statistics_job(const std::string& kind, uint32_t round_budget, Json fields, uint64_t seed = 0) {
  fields["key"] = Json::array({"key"});
  if (kind != "distinct") fields["weight"] = "weight";
  return {.kind = kind, .round_budget = round_budget, .seed = seed, .fields = std::move(fields)};
}

inline BigInteger read_integer(const Json& value) {
  return BigInteger(value.is_string() ? value.get<std::string>() : value.dump());
}

}  // namespace tercet
