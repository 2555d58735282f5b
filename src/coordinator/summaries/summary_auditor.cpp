#include "coordinator/summaries/summary_auditor.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <thread>

#include "coordinator/storage_service.h"
#include "coordinator/summaries/summary_index.h"
#include "record/filter_restriction.h"
#include "record/value.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

// An audit scans about one day for one job.
constexpr uint64_t kAuditsPerScrubInterval = 64;
constexpr Duration kPollInterval = 1s;
constexpr const char* kBatchIdPrefix = "summary-audit-";
// In case the leader changes before it deletes the batch.
constexpr int kRetentionSeconds = 60;

std::string quote_column(const Column& column) {
  return '"' + boost::replace_all_copy(column.name, "\"", "\"\"") + '"';
}

// Returns nullopt if the job's result is not in its report.
std::optional<BatchRequest> build_audit(BatchService& batches, const SummarySet& set, const SummaryEntry& entry) {
  const std::shared_ptr<BatchRun> original = batches.get_batch(set.batch_id);
  const JobTable& table = original->get_table();
  const JobIndex index = table.get_manifest().job_indexes.at(entry.job_name);
  if (table.get_manifest().jobs[index].has_parts) return std::nullopt;
  Json manifest = select_manifest_jobs(table.get_manifest_document(), table.get_manifest(), {&index, 1});
  manifest["retention_seconds"] = kRetentionSeconds;
  manifest.erase("deadline_seconds");
  Json kept_job = manifest["jobs"][0];
  kept_job.update({{"name", "kept"},
                   {"priority", -1000},
                   {"allow_expired", true},
                   {"min_record_count", 0U},
                   {"deadline_seconds", nullptr}});
  const Schema& schema = table.get_planning_inputs().value().datasets.at(set.dataset).schema;
  const WordBounds times = get_time_bounds({set.extent.front().days.first, set.extent.back().days.last});
  const auto restrict_times = [&](const std::string& where) {
    const auto column = std::ranges::find(schema.columns, ColumnType{TypeKind::kTimestamp}, &Column::type);
    return find_time_word(schema) ? restrict_filter(where, column - schema.columns.begin(), {&times, 1}) : where;
  };
  const std::string where = kept_job["where"].is_null() ? "" : boost::trim_copy(kept_job["where"].get<std::string>());
  kept_job["where"] = restrict_times(where);
  // This condition selects every record, but no summary has its filter.
  const std::string condition = format_text("{0} <= {0}", quote_column(schema.columns[0]));
  Json scanned_job = kept_job;
  scanned_job["name"] = "scanned";
  scanned_job["where"] = restrict_times(where.empty() ? condition : format_text("({}) and {}", where, condition));
  manifest["jobs"] = {kept_job, scanned_job};
  const std::string id = kBatchIdPrefix + generate_random_id();
  return BatchRequest{.id = id,
                      .request_id = id,
                      .manifest = std::move(manifest),
                      .default_seed = table.get_submission().default_seed,
                      .now_unix_ms = table.get_submission().get_now_unix_ms()};
}

// Returns whether the two jobs' results are equal, or nullopt unless both succeed.
std::optional<bool> compare_results(BatchRun& run) {
  while (run.get_summary().end_unix_ms == 0) run.wait_for_jobs(1, kPollInterval);
  const auto lock = run.get_table().lock_jobs();
  const JobEntry& kept = run.get_table().get_job(0);
  const JobEntry& scanned = run.get_table().get_job(1);
  if (!kept.lifecycle.has_succeeded() || !scanned.lifecycle.has_succeeded()) return std::nullopt;
  return kept.result_text == scanned.result_text;
}

void audit_random_summary(BatchService& batches) {
  SummaryIndex& index = batches.get_services().summaries;
  std::vector<SummaryIndex::SetPointer> sets = index.list_sets();
  std::erase_if(sets, [&](const auto& set) { return set->entries.empty() || !batches.has_batch(set->batch_id); });
  if (sets.empty()) return;
  const SummarySet& set = *sets[generate_random_bits() % sets.size()];
  const SummaryEntry& entry = set.entries[generate_random_bits() % set.entries.size()];
  const std::optional<BatchRequest> request = build_audit(batches, set, entry);
  if (!request) return;
  const std::optional<bool> is_correct = compare_results(*batches.submit_batch(*request).batch);
  index.clear_sets([&](const SummarySet& other) {
    return other.batch_id.starts_with(kBatchIdPrefix) || (is_correct == false && other.dataset == set.dataset);
  });
  batches.delete_batch(request->id, std::nullopt);
  if (!is_correct) return;
  spdlog::log(*is_correct ? spdlog::level::info : spdlog::level::err, "summary_audited is_correct={} batch={} job={:?}",
              *is_correct, set.batch_id, entry.job_name);
}

}  // namespace

void start_summary_audits(BatchService& batches) {
  std::thread([&batches] {
    const StorageService& storage = batches.get_services().storage;
    for (auto audit_time = Clock::now();; std::this_thread::sleep_for(kPollInterval)) {
      if (kAuditsPerScrubInterval * get_seconds_since(audit_time) < storage.get_scrub_interval_seconds()) continue;
      try {
        audit_random_summary(batches);
      } catch (const std::exception& error) {
        spdlog::info("summary_audit_skipped error={:?}", std::string_view(error.what()));
      }
      audit_time = Clock::now();
    }
  }).detach();
}

}  // namespace tercet
