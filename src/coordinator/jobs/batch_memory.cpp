#include "coordinator/jobs/batch_memory.h"

#include <mutex>

#include "base/memory_cap.h"

namespace tercet {
namespace {

constexpr uint64_t kLoadedJobBytes = 8 * kKiB;
constexpr uint64_t kRunningJobBytes = 24 * kKiB;
constexpr uint64_t kJobBytesPerWorker = 64;
constexpr uint64_t kRunningPlanBytes = 512 * kKiB;  // Half of it is the thread's stack.
constexpr uint64_t kMaxPlanBudgetBytes = 512 * kMiB;
// These are bytes of memory per byte of text: of a JSON tree with its source, of a filter in the manifest, the planner,
// the plan and its stage, and of a result while it is stored or sent.
constexpr uint64_t kTreeFactor = 8;
constexpr uint64_t kFilterFactor = 6;
constexpr uint64_t kResultFactor = 3;

std::mutex budget_mutex;  // Makes a check and its reservation atomic.
std::atomic<uint64_t> ended_batch_bytes = 0;

// A job's plan and output layout copy each table that its terms name.
uint64_t estimate_table_memory(const JobSpec& job) {
  uint64_t size = 0;
  for (const auto& [name, table] : job.tables) {
    if (!format_json(job.fields).contains(name + "(")) continue;
    size += table->prefixes.bytes.size();
    if (!job.fields.contains("partition_by")) continue;
    for (const std::string& label : table->labels) size += sizeof(std::string) + label.size();
  }
  return kResultFactor * size;
}

}  // namespace

uint64_t estimate_manifest_memory(const Manifest& manifest, size_t text_bytes, uint32_t worker_count) {
  uint64_t size = 2 * kTreeFactor * text_bytes;
  for (const JobSpec& job : manifest.jobs) {
    size += kRunningJobBytes + kJobBytesPerWorker * worker_count + estimate_table_memory(job) +
            kFilterFactor * (job.where.size() + job.batch_where.size());
  }
  return size;
}

uint64_t estimate_plan_memory(const Plan& plan, const PlanningResult& planning) {
  uint64_t result_bytes = 0;
  for (const JobIndex job : plan.jobs) result_bytes = std::max(result_bytes, planning.estimates.at(job).result_bytes);
  return kRunningPlanBytes + kTreeFactor * result_bytes;
}

uint64_t estimate_execution_memory(const PlanningResult& planning) {
  uint64_t plan_bytes = 0;
  uint64_t result_bytes = 0;
  for (const Plan& plan : planning.plans) {
    plan_bytes = std::max(plan_bytes, estimate_plan_memory(plan, planning));
    for (const JobIndex job : plan.jobs) result_bytes += planning.estimates.at(job).result_bytes;
  }
  return plan_bytes + kResultFactor * result_bytes;
}

void set_ended_batch_memory(uint64_t size) { ended_batch_bytes = size; }

Reservation reserve_batch_memory(uint64_t size) {
  static MemoryBudget budget;
  check_batch_memory(size);
  const std::scoped_lock lock(budget_mutex);
  const uint64_t total_bytes = budget.get_limit_bytes() - budget.get_available_bytes() + ended_batch_bytes + size;
  check_memory_cap(total_bytes + total_bytes / 3, "this batch beside those that are running");
  return {budget, size};
}

void check_batch_memory(uint64_t size) {
  size += ended_batch_bytes;
  check_memory_cap(size + size / 3, "this batch");
}

void check_manifest_memory(const Json& document) {
  const size_t job_count = document.contains("jobs") ? document["jobs"].size() : 0;
  check_batch_memory(2 * kTreeFactor * format_json(document).size() + kRunningJobBytes * job_count);
}

void check_load_memory(const BatchSummary& summary) {
  uint64_t size = kResultFactor * summary.stored_bytes;
  for (const auto& [state, job_count] : summary.state_counts) size += kLoadedJobBytes * job_count;
  check_memory_cap(size, std::format("batch \"{}\"", summary.id));
}

std::optional<Reservation> try_reserve_plan_memory(uint64_t size) {
  static MemoryBudget budget(std::min(get_usable_memory_bytes().value_or(UINT64_MAX) / 4, kMaxPlanBudgetBytes));
  const std::scoped_lock lock(budget_mutex);
  if (size > budget.get_available_bytes()) return std::nullopt;
  return Reservation(budget, size);
}

}  // namespace tercet
