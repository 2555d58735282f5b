#include "jobs/sketches/scan_builder.h"

#include <ranges>

#include "base/message.h"
#include "jobs/sketches/aggregator.h"
#include "jobs/sketches/tasks.h"
#include "planning/memory_cap.h"

namespace tercet::statistics {
namespace {

// Shares of the task memory. Within the second, a sort can share the scan. Within the first, another can be reduced
// meanwhile, which is worth less than saving a scan.
constexpr double kPreferredMemoryShare = 0.22;
constexpr double kMaxMemoryShare = 0.65;
constexpr double kExclusiveMemoryShare = 0.9;
// Above this share, the threads share one copy of the tables.
constexpr double kMaxReplicatedMemoryShare = 0.3;
// With fewer shards, the threads would often wait for each other.
constexpr uint32_t kShardsPerThread = 3;
// An UpdateLog pays if the counters exceed the cache. journal/design/statistics-one-pass.md has the tuning.
constexpr size_t kMaxCachedCounterBytes = 2 * kMiB;
constexpr size_t kMinUpdateLogBytes = kMiB;
constexpr size_t kUsefulUpdateLogBytes = 5 * kMiB;  // Worth exceeding the preferred share.
constexpr size_t kMaxUpdateLogBytes = 12 * kMiB;
// If all tables exceed this size, a net table stays only as sparse as leaves it this many records per slot.
constexpr double kMaxSparseBytes = 16 * kMiB;
constexpr double kMinRecordsPerSlot = 32;

struct PackingPolicy {
  double max_memory_share = kMaxMemoryShare;
  bool shares_tables = false;  // Among the threads.
  uint64_t max_partition_buffer_bytes = kMaxPartialBytes;
  bool has_dense_tables = false;
};

// Policies that can save scans, in ascending order of CPU cost.
constexpr std::array<PackingPolicy, 3> kCompactPolicies{
    {{.shares_tables = true, .max_partition_buffer_bytes = 8 * kKiB},
     {.shares_tables = true, .max_partition_buffer_bytes = 2 * kKiB, .has_dense_tables = true},
     {.shares_tables = true, .max_partition_buffer_bytes = 512, .has_dense_tables = true}}};

struct KeyedAggregation {
  const KeySpec* key = nullptr;
  const Step* step = nullptr;
  Aggregation aggregation;
};

class ScanBuilder {
 public:
  ScanBuilder(const Resources& resources, const PackingPolicy& policy)
      : resources_(&resources),
        max_memory_share_(policy.max_memory_share),
        copy_count_(policy.shares_tables ? 1 : resources.scan_thread_count),
        thread_bytes_(get_scan_overhead_bytes(resources.schema)) {}

  // Returns false, and changes nothing, if the scan is not empty and would exceed its share of the memory.
  bool try_add_aggregation(const KeyedAggregation& entry) {
    const Query& query = *entry.step->query;
    const size_t rejection_bytes = get_rejection_table_size(entry.aggregation) * sizeof(uint16_t);
    const bool starts_group = jobs_.empty() || parameters_.groups.back().key != *entry.key ||
                              (rejection_bytes > 0 && group_filter_count_ == kMaxGroupFilterCount);
    const size_t old_rejection_bytes = starts_group ? 0 : group_rejection_bytes_;
    const size_t table_bytes =
        get_aggregation_bytes(entry.aggregation) + rejection_bytes - std::min(rejection_bytes, old_rejection_bytes);
    size_t size = 0;
    if (!std::ranges::contains(parameters_.filters, query.job.where)) size += query.filter_bytes;
    if (!std::ranges::contains(parameters_.weights, query.weight))
      size += BlockInput::get_weight_bytes(resources_->schema);
    const size_t term_bytes = starts_group ? get_term_bytes(query) : term_bytes_;
    size += term_bytes - term_bytes_;
    if (!jobs_.empty() &&
        resources_->scan_thread_count * size + copy_count_ * table_bytes > get_spare_bytes(max_memory_share_))
      return false;

    thread_bytes_ += size;
    table_bytes_ += table_bytes;
    term_bytes_ = term_bytes;
    if (!std::holds_alternative<NettingSpec>(entry.aggregation.table))
      counter_bytes_ += get_arena_bytes(entry.aggregation);
    group_rejection_bytes_ = std::max(old_rejection_bytes, rejection_bytes);
    group_filter_count_ = (starts_group ? 0 : group_filter_count_) + (rejection_bytes > 0 ? 1 : 0);
    if (starts_group) parameters_.groups.push_back({.key = *entry.key, .words = add_terms(query)});
    Aggregation& aggregation = parameters_.groups.back().aggregations.emplace_back(entry.aggregation);
    aggregation.filter_index = find_or_append(parameters_.filters, query.job.where);
    aggregation.weight_index = find_or_append(parameters_.weights, query.weight);
    jobs_.insert(aggregation.job);
    if (resources_->is_incremental) parameters_.job_slices[aggregation.job] = entry.step->slices;
    for (const Reduction& reduction :
         std::span(entry.step->reductions).subspan(aggregation.first_partition, aggregation.partition_count)) {
      reductions_.emplace_back(entry.step, &reduction);
    }
    return true;
  }

  PackedScan finish_scan() && {
    const uint32_t thread_count = resources_->scan_thread_count;
    if (copy_count_ < thread_count) parameters_.shard_count = kShardsPerThread * thread_count;
    const size_t log_bytes = std::min(
        std::clamp(get_spare_bytes(kPreferredMemoryShare) / copy_count_, kUsefulUpdateLogBytes, kMaxUpdateLogBytes),
        get_spare_bytes(max_memory_share_) / copy_count_);
    if (counter_bytes_ > kMaxCachedCounterBytes && log_bytes >= kMinUpdateLogBytes)
      parameters_.update_log_bytes = log_bytes;
    return {.stage = {.function = std::string(kScanFunction),
                      .parameters = encode_message(parameters_),
                      .memory_bytes = get_memory_bytes(),
                      .thread_count = thread_count,
                      .jobs = {std::from_range, jobs_}},
            .reductions = std::move(reductions_)};
  }

 private:
  size_t get_memory_bytes() const {
    return resources_->scan_thread_count * thread_bytes_ + copy_count_ * (table_bytes_ + parameters_.update_log_bytes);
  }

  size_t get_spare_bytes(double memory_share) const {
    return std::max(0.0, memory_share * resources_->task_bytes - get_memory_bytes());
  }

  // Returns a thread's memory for the scan's terms and those of `query`.
  size_t get_term_bytes(const Query& query) const {
    if (std::ranges::none_of(query.key, is_computed_term)) return term_bytes_;
    std::vector<ColumnTerm> terms = parameters_.terms.computed_terms;
    terms.append_range(query.key);
    return get_term_overhead_bytes(resources_->schema, query.job.tables, terms, resources_->scan_thread_count);
  }

  std::vector<uint32_t> add_terms(const Query& query) {
    const Schema& schema = resources_->schema;
    std::vector<uint32_t> words;
    for (const ColumnTerm& term : query.key) {
      words.append_range(is_computed_term(term) ? parameters_.terms.add_term(schema, query.job.tables, term)
                                                : schema.list_words(term.column_index));
    }
    return words;
  }

  const Resources* resources_;
  double max_memory_share_;
  uint32_t copy_count_;  // Of the tables.
  ScanParameters parameters_;
  size_t thread_bytes_;  // Apart from the tables.
  size_t table_bytes_ = 0;
  size_t term_bytes_ = 0;
  size_t counter_bytes_ = 0;
  // Of the last group.
  size_t group_filter_count_ = 0;
  size_t group_rejection_bytes_ = 0;
  std::set<JobIndex> jobs_;
  std::vector<std::pair<const Step*, const Reduction*>> reductions_;
};

// A sparse net table is faster, but only pays while memory is plentiful.
void compact_net_tables(std::span<KeyedAggregation> entries, double max_bytes) {
  double total_bytes = 0;
  for (const KeyedAggregation& entry : entries) total_bytes += get_aggregation_bytes(entry.aggregation);
  if (total_bytes <= max_bytes) return;
  for (KeyedAggregation& entry : entries) {
    if (auto* netting = std::get_if<NettingSpec>(&entry.aggregation.table)) {
      NetTableSize& size = netting->table_size;
      const uint32_t min_slot_count = NetTable::choose_size(netting->layout, size.max_entry_count, SIZE_MAX).slot_count;
      while (size.slot_count > min_slot_count && size.slot_count * kMinRecordsPerSlot > entry.step->local_record_count)
        size.slot_count /= 2;
    }
  }
}

void limit_net_tables(std::span<KeyedAggregation> entries, const PackingPolicy& policy) {
  for (KeyedAggregation& entry : entries) {
    auto* netting = std::get_if<NettingSpec>(&entry.aggregation.table);
    if (netting == nullptr || netting->is_pilot()) continue;
    netting->buffer_bytes = std::min<uint64_t>(netting->buffer_bytes,
                                               policy.max_partition_buffer_bytes * entry.aggregation.partition_count);
    if (policy.has_dense_tables)
      netting->table_size = NetTable::choose_size(netting->layout, netting->table_size.max_entry_count, SIZE_MAX);
  }
}

std::vector<PackedScan> pack_with_policy(std::span<const Step> steps, const Resources& resources,
                                         const PackingPolicy& policy) {
  std::vector<KeyedAggregation> entries;
  for (const Step& step : steps) {
    for (const auto& [key, aggregation] : step.aggregations) entries.push_back({&key, &step, aggregation});
  }
  // Keys are ordered by their columns, so that a scan reads few of them.
  std::ranges::stable_sort(entries, {}, [](const KeyedAggregation& entry) -> const KeySpec& { return *entry.key; });
  const double copy_bytes =
      static_cast<double>(resources.task_bytes) / (policy.shares_tables ? 1 : resources.scan_thread_count);
  compact_net_tables(entries, std::min(kMaxSparseBytes, kMaxMemoryShare / 2 * copy_bytes));
  limit_net_tables(entries, policy);
  std::vector<PackedScan> scans;
  ScanBuilder builder(resources, policy);
  for (const KeyedAggregation& entry : entries) {
    while (!builder.try_add_aggregation(entry)) {
      scans.push_back(std::exchange(builder, ScanBuilder(resources, policy)).finish_scan());
    }
  }
  scans.push_back(std::move(builder).finish_scan());
  return scans;
}

size_t count_keys(std::span<const Step> steps) {
  std::set<KeySpec> keys;
  for (const Step& step : steps) keys.insert_range(step.aggregations | std::views::keys);
  return keys.size();
}

}  // namespace

std::vector<PackedScan> pack_scans(std::span<const Step> steps, const Resources& resources) {
  std::vector<PackedScan> best_scans = pack_with_policy(steps, resources, {});
  const bool is_large =
      best_scans.size() > 1 || best_scans[0].stage.memory_bytes > kMaxReplicatedMemoryShare * resources.task_bytes;
  if (is_large && resources.scan_thread_count > 1 && count_keys(steps) >= resources.scan_thread_count)
    best_scans = pack_with_policy(steps, resources, {.shares_tables = true});
  if (!exceeds_worker_memory(resources.stored_bytes, resources.cluster)) return best_scans;
  // Among packings with equal scan counts, the first is the fastest.
  for (const double memory_share : {kMaxMemoryShare, kExclusiveMemoryShare}) {
    for (PackingPolicy policy : kCompactPolicies) {
      if (best_scans.size() == 1) return best_scans;
      policy.max_memory_share = memory_share;
      std::vector<PackedScan> scans = pack_with_policy(steps, resources, policy);
      if (scans.size() < best_scans.size()) best_scans = std::move(scans);
    }
  }
  return best_scans;
}

}  // namespace tercet::statistics
