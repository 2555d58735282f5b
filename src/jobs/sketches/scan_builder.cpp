#include "jobs/sketches/scan_builder.h"

#include <ranges>

#include "base/message.h"
#include "jobs/sketches/aggregator.h"
#include "jobs/sketches/tasks.h"

namespace tercet::statistics {
namespace {

// Shares of the task memory. Within the second, a sort can share the scan. Within the first, another can be reduced
// meanwhile, which is worth less than saving a scan.
constexpr double kPreferredMemoryShare = 0.22;
constexpr double kMaxMemoryShare = 0.65;
// An UpdateLog pays if the counters exceed the cache. journal/statistics-one-pass.md has the tuning.
constexpr size_t kMaxCachedCounterBytes = 2 * kMiB;
constexpr size_t kMinUpdateLogBytes = kMiB;
constexpr size_t kUsefulUpdateLogBytes = 5 * kMiB;  // Worth exceeding the preferred share.
constexpr size_t kMaxUpdateLogBytes = 12 * kMiB;
// If all tables exceed this size, a net table stays only as sparse as leaves it this many records per slot.
constexpr double kMaxSparseBytes = 16 * kMiB;
constexpr double kMinRecordsPerSlot = 32;

struct PackingPolicy {
  double max_memory_share = kMaxMemoryShare;
  uint64_t max_partition_buffer_bytes = kMaxPartialBytes;
  bool has_dense_tables = false;
};

// Alternatives to the default policy that can save scans, in ascending order of CPU cost.
constexpr std::array<PackingPolicy, 3> kCompactPolicies{
    {{.max_memory_share = 0.9, .max_partition_buffer_bytes = 8 * kKiB},
     {.max_memory_share = 0.9, .max_partition_buffer_bytes = 2 * kKiB, .has_dense_tables = true},
     {.max_memory_share = 0.9, .max_partition_buffer_bytes = 512, .has_dense_tables = true}}};
// They apply from this memory cap, and below this cap per scan thread.
constexpr uint64_t kMinCompactCapBytes = 128 * kMiB;
constexpr uint64_t kMaxCompactThreadCapBytes = 256 * kMiB;

struct KeyedAggregation {
  const KeySpec* key = nullptr;
  const Step* step = nullptr;
  Aggregation aggregation;
};

class ScanBuilder {
 public:
  ScanBuilder(const Resources& resources, double max_memory_share)
      : resources_(&resources),
        max_memory_share_(max_memory_share),
        thread_bytes_(get_scan_overhead_bytes(resources.schema)) {}

  // Returns false, and changes nothing, if the scan is not empty and a thread would exceed `max_bytes`.
  bool try_add_aggregation(const KeyedAggregation& entry, double max_bytes) {
    const Query& query = *entry.step->query;
    const size_t rejection_bytes = get_rejection_table_size(entry.aggregation) * sizeof(uint16_t);
    const bool starts_group = jobs_.empty() || parameters_.groups.back().key != *entry.key ||
                              (rejection_bytes > 0 && group_filter_count_ == kMaxGroupFilterCount);
    const size_t old_rejection_bytes = starts_group ? 0 : group_rejection_bytes_;
    size_t size =
        get_aggregation_bytes(entry.aggregation) + rejection_bytes - std::min(rejection_bytes, old_rejection_bytes);
    if (!std::ranges::contains(parameters_.filters, query.job.where)) size += query.filter_bytes;
    if (!std::ranges::contains(parameters_.weights, query.weight))
      size += BlockInput::get_weight_bytes(resources_->schema);
    const size_t term_bytes = starts_group ? get_term_bytes(query) : term_bytes_;
    size += term_bytes - term_bytes_;
    if (!jobs_.empty() && thread_bytes_ + size > max_bytes) return false;

    thread_bytes_ += size;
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
    const auto get_spare_bytes = [&](double share) -> size_t {
      return std::max(0.0, share * resources_->task_bytes / thread_count - thread_bytes_);
    };
    // A scan that is far above the preferred share excludes a reducer in any case.
    const size_t preferred_bytes =
        get_spare_bytes(2 * kPreferredMemoryShare) == 0 ? kMaxUpdateLogBytes : get_spare_bytes(kPreferredMemoryShare);
    const size_t log_bytes = std::min(std::clamp(preferred_bytes, kUsefulUpdateLogBytes, kMaxUpdateLogBytes),
                                      get_spare_bytes(max_memory_share_));
    if (counter_bytes_ > kMaxCachedCounterBytes && log_bytes >= kMinUpdateLogBytes)
      parameters_.update_log_bytes = log_bytes;
    return {.stage = {.function = std::string(kScanFunction),
                      .parameters = encode_message(parameters_),
                      .memory_bytes = thread_count * (thread_bytes_ + parameters_.update_log_bytes),
                      .thread_count = thread_count,
                      .jobs = {std::from_range, jobs_}},
            .reductions = std::move(reductions_)};
  }

 private:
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
  ScanParameters parameters_;
  size_t thread_bytes_;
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
    if (netting == nullptr || netting->is_pilot) continue;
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
  const double thread_bytes = static_cast<double>(resources.task_bytes) / resources.scan_thread_count;
  compact_net_tables(entries, std::min(kMaxSparseBytes, kMaxMemoryShare / 2 * thread_bytes));
  limit_net_tables(entries, policy);
  std::vector<PackedScan> scans;
  ScanBuilder builder(resources, policy.max_memory_share);
  for (const KeyedAggregation& entry : entries) {
    while (!builder.try_add_aggregation(entry, policy.max_memory_share * thread_bytes)) {
      scans.push_back(std::exchange(builder, ScanBuilder(resources, policy.max_memory_share)).finish_scan());
    }
  }
  scans.push_back(std::move(builder).finish_scan());
  return scans;
}

// Returns whether saving a scan justifies a compact policy and fewer threads.
bool should_minimize_scans(const Resources& resources) {
  const uint64_t cap_bytes = resources.cluster.memory_cap_bytes;
  return resources.stored_bytes > cap_bytes * resources.cluster.worker_count && cap_bytes >= kMinCompactCapBytes &&
         cap_bytes / resources.scan_thread_count < kMaxCompactThreadCapBytes;
}

}  // namespace

std::vector<PackedScan> pack_scans(std::span<const Step> steps, const Resources& resources) {
  std::vector<PackedScan> best_scans = pack_with_policy(steps, resources, {});
  if (!should_minimize_scans(resources)) return best_scans;
  // Each thread has its own copy of the tables. Among packings with equal scan counts, the first is the fastest.
  for (Resources reduced = resources; reduced.scan_thread_count > 0;
       reduced.scan_thread_count = reduced.scan_thread_count * 3 / 4) {
    for (const PackingPolicy& policy : kCompactPolicies) {
      if (best_scans.size() == 1) return best_scans;
      std::vector<PackedScan> scans = pack_with_policy(steps, reduced, policy);
      if (scans.size() < best_scans.size()) best_scans = std::move(scans);
    }
  }
  return best_scans;
}

}  // namespace tercet::statistics
