#include "coordinator/jobs/batch_memory.h"

#include <mutex>
#include <thread>

#include "base/memory_cap.h"
#include "coordinator/storage/catalog_log.h"
#include "rpc/http.h"

namespace tercet {
namespace {

constexpr uint64_t kLoadedJobBytes = 8 * kKiB;
constexpr uint64_t kRunningJobBytes = 24 * kKiB;
constexpr uint64_t kIncrementalJobBytes = 48 * kKiB;  // Its further partitions, and its lists of summaries.
constexpr uint64_t kJobBytesPerWorker = 64;
constexpr uint64_t kRunningPlanBytes = 512 * kKiB;  // Half of it is the thread's stack.
constexpr uint64_t kThreadBytes = 320 * kKiB;       // A supervisor's or a handler's stack and connection to etcd.
constexpr uint64_t kStackReserveBytes = 2 * kMiB;   // For a new batch, and for threads that cannot wait.
constexpr uint64_t kBaseHandlerCount = 4;           // These are not part of the usable memory.
// A rank's value or a percentile is in each copy of the manifest's tree, in its plan and in its result.
constexpr uint64_t kOrderValueBytes = 272;
// The plan has a rank's two boundaries twice, and its stage has them once more.
constexpr uint64_t kRankWordBytes = 80;
constexpr uint64_t kMaxPlanBudgetBytes = 512 * kMiB;
// These are bytes of memory per byte of text: of a JSON tree with its source, of a filter in the manifest, the planner,
// the plan and its stage, and of a result while it is stored or sent.
constexpr uint64_t kTreeFactor = 8;
constexpr uint64_t kFilterFactor = 6;
constexpr uint64_t kResultFactor = 3;
// About the newest 1,000 one-off queries, whose clients may not have read their results yet.
constexpr uint64_t kMinEvictableBytes = 384 * kKiB;
constexpr Duration kLoadPermitTimeout = 30s;
constexpr Duration kLoadPermitPollInterval = 5ms;

std::mutex budget_mutex;  // Makes a check and its reservation atomic.
std::atomic<uint64_t> retained_batch_bytes = 0;
std::atomic<uint64_t> evictable_batch_bytes = 0;
std::function<void()> batch_evictor;

MemoryBudget& get_batch_budget() {
  static MemoryBudget budget;
  return budget;
}

uint64_t get_running_batch_bytes() {
  return get_batch_budget().get_limit_bytes() - get_batch_budget().get_available_bytes();
}

// Returns the memory of the catalog, and of the batch summaries that admission does not evict.
uint64_t get_kept_bytes() {
  return get_reserved_catalog_bytes() + retained_batch_bytes +
         std::min(evictable_batch_bytes.load(), kMinEvictableBytes);
}

// A job's plan and output layout copy each table that its terms name.
uint64_t estimate_table_memory(const JobSpec& job) {
  uint64_t size = 0;
  for (const auto& [name, table] : job.tables) {
    if (!format_json(job.fields).contains(name + "(")) continue;
    size += table->prefixes.bytes.size();
    if (!job.fields.contains("partition_by")) continue;
    if (const auto& stored = table->prefixes.stored_table)
      size += stored->label_count * sizeof(std::string) + stored->label_bytes;
    for (const std::string& label : table->labels) size += sizeof(std::string) + label.size();
  }
  return kResultFactor * size;
}

size_t count_elements(const Json& fields, const char* name) {
  return fields.contains(name) && fields[name].is_array() ? fields[name].size() : 0;
}

uint64_t estimate_order_memory(const Json& fields, size_t word_count) {
  return count_elements(fields, "values") * (kOrderValueBytes + kRankWordBytes * word_count) +
         count_elements(fields, "percentiles") * (kOrderValueBytes + kRankWordBytes);
}

size_t count_column_words(const JobSpec& job, const DatasetProfiles& datasets) {
  if (!datasets.contains(job.dataset) || !job.fields.contains("column")) return 1;
  for (const Column& column : datasets.at(job.dataset).schema.columns) {
    if (job.fields["column"] == column.name) return column.type.get_word_count();
  }
  return 1;
}

uint64_t estimate_load_memory(const BatchSummary& summary) {
  uint64_t size = kResultFactor * summary.stored_bytes;
  for (const auto& [state, job_count] : summary.state_counts) size += kLoadedJobBytes * job_count;
  return size;
}

}  // namespace

uint64_t estimate_manifest_memory(const Manifest& manifest, size_t text_bytes, uint32_t worker_count,
                                  const DatasetProfiles& datasets) {
  uint64_t size = 2 * kTreeFactor * text_bytes;
  for (const JobSpec& job : manifest.jobs) {
    size += kRunningJobBytes + kJobBytesPerWorker * worker_count + estimate_table_memory(job) +
            estimate_order_memory(job.fields, count_column_words(job, datasets)) +
            kFilterFactor * (job.where.size() + job.batch_where.size());
    if (job.is_incremental) size += kIncrementalJobBytes;
  }
  return size;
}

uint64_t estimate_plan_memory(const Plan& plan, const PlanningResult& planning) {
  uint64_t result_bytes = 0;
  for (const JobIndex job : plan.jobs) result_bytes = std::max(result_bytes, planning.estimates.at(job).result_bytes);
  return kRunningPlanBytes + kTreeFactor * result_bytes;
}

uint64_t estimate_execution_memory(const Manifest& manifest, const PlanningResult& planning) {
  uint64_t plan_bytes = 0;
  uint64_t result_bytes = 0;
  for (const Plan& plan : planning.plans) {
    plan_bytes = std::max(plan_bytes, estimate_plan_memory(plan, planning));
    for (const JobIndex job : plan.jobs) {
      // The memory for an order job's values includes their results, except for the text of wide values.
      const uint64_t size = kResultFactor * planning.estimates.at(job).result_bytes;
      result_bytes += size - std::min(size, estimate_order_memory(manifest.jobs[job].fields, 1));
    }
  }
  return kThreadBytes + plan_bytes + result_bytes;
}

void set_ended_batch_memory(uint64_t retained_bytes, uint64_t evictable_bytes) {
  retained_batch_bytes = retained_bytes;
  evictable_batch_bytes = evictable_bytes;
}

uint64_t get_evictable_memory_limit() {
  const uint64_t total_bytes = get_usable_memory_bytes().value_or(UINT64_MAX) / 4 * 3;
  const uint64_t used_bytes = get_running_batch_bytes() + get_reserved_catalog_bytes() + retained_batch_bytes;
  return std::max(total_bytes - std::min(total_bytes, used_bytes), kMinEvictableBytes);
}

void set_batch_evictor(std::function<void()> evict_batches) { batch_evictor = std::move(evict_batches); }

Reservation reserve_batch_memory(uint64_t size) {
  check_batch_memory(size);
  std::unique_lock lock(budget_mutex);
  const uint64_t total_bytes = get_running_batch_bytes() + get_kept_bytes() + size;
  check_memory_cap(total_bytes + total_bytes / 3, "this batch beside those that are running");
  Reservation reservation(get_batch_budget(), size);
  lock.unlock();
  if (batch_evictor && evictable_batch_bytes > get_evictable_memory_limit()) batch_evictor();
  return reservation;
}

void check_batch_memory(uint64_t size) {
  size += get_kept_bytes();
  check_memory_cap(size + size / 3, "this batch");
}

void check_manifest_memory(const Json& document) {
  uint64_t size = 2 * kTreeFactor * format_json(document).size();
  for (size_t index = 0; index < count_elements(document, "jobs"); ++index) {
    const Json& job = document["jobs"][index];
    size += kRunningJobBytes + estimate_order_memory(job, 1);
  }
  check_batch_memory(size);
}

void check_job_memory(const Json& job) {
  check_batch_memory(2 * kTreeFactor * format_json(job).size() + kRunningJobBytes + estimate_order_memory(job, 1));
}

void check_stack_memory() {
  decommit_freed_heap(2 * kStackReserveBytes);  // What try_reserve_plan_memory requires.
  check_memory_cap(read_mapped_memory_bytes() + kStackReserveBytes, "this batch beside those that are running");
}

void check_load_memory(const BatchSummary& summary) {
  check_memory_cap(estimate_load_memory(summary), format_text("batch \"{}\"", summary.id));
}

LoadPermit acquire_load_permit(const BatchSummary& summary) {
  static std::recursive_mutex mutex;
  const uint64_t handler_share_bytes = get_usable_memory_bytes().value_or(UINT64_MAX) / 4 / get_max_handler_count();
  if (estimate_load_memory(summary) <= handler_share_bytes) return {};
  // A timed mutex would wait on the wall clock.
  LoadPermit permit(mutex, std::defer_lock);
  for (const auto deadline = Clock::now() + kLoadPermitTimeout; !permit.try_lock();) {
    if (Clock::now() > deadline)
      throw_error(ErrorCode::kUnavailable, "other requests hold the memory for loading batch \"{}\"", summary.id);
    std::this_thread::sleep_for(kLoadPermitPollInterval);
  }
  return permit;
}

size_t get_max_handler_count() {
  return std::min<uint64_t>(kBaseHandlerCount + get_usable_memory_bytes().value_or(UINT64_MAX) / 8 / kThreadBytes,
                            HttpServerOptions().max_thread_count);
}

std::optional<Reservation> try_reserve_plan_memory(uint64_t size) {
  static const uint64_t handler_bytes = (get_max_handler_count() - kBaseHandlerCount) * kThreadBytes;
  static MemoryBudget budget(
      std::min(get_usable_memory_bytes().value_or(UINT64_MAX) / 4 - handler_bytes, kMaxPlanBudgetBytes));
  if (size > 0 && read_mapped_memory_bytes() + 2 * kStackReserveBytes > get_usable_memory_bytes().value_or(UINT64_MAX))
    return std::nullopt;
  const std::scoped_lock lock(budget_mutex);
  if (size > budget.get_available_bytes()) return std::nullopt;
  return Reservation(budget, size);
}

}  // namespace tercet
