#include "coordinator/storage/ingest_metrics.h"

#include "coordinator/storage/ingest_rules.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr Duration kReportLifetime = 5min;  // After the follower's interval. It sends no report during a commit.

}  // namespace

void IngestMetrics::remove_expired_followers() {
  std::erase_if(followers_, [now = Clock::now()](const auto& entry) { return entry.second.expiry_time < now; });
}

EmptyMessage IngestMetrics::record_follower(const ReportFollowerRequest& report) {
  validate_dataset_name(report.dataset);
  const Lock lock = catalog_.acquire_lock();
  remove_expired_followers();
  followers_[{report.dataset, report.follower_id}] = {
      report, Clock::now() + Duration(report.interval_milliseconds) + kReportLifetime};
  return {};
}

void IngestMetrics::collect_metrics(MetricsPage& page) {
  using Values = std::map<std::string, double>;  // By dataset.
  Values ingest_times;
  Values record_times;
  const Lock lock = catalog_.acquire_lock();
  for (const auto& [name, dataset] : catalog_.get_catalog().datasets) {
    if (dataset.dropped_sequence != kNeverRemoved) continue;
    ingest_times[name] = dataset.ingests.last_commit_time / 1e3;
    if (dataset.totals.record_count > 0 && find_time_word(dataset.schema))
      record_times[name] = decode_i64(dataset.totals.time_bounds.maximum) / 1e3;
  }
  page.add_metric("dataset_last_ingest_timestamp_seconds", "The Unix time of each dataset's last ingest.", "dataset",
                  ingest_times);
  page.add_metric("dataset_last_record_timestamp_seconds", "The Unix time of each dataset's latest record.", "dataset",
                  record_times);

  remove_expired_followers();
  Values follower_counts;
  Values backlog_counts;
  Values bad_counts;
  for (const auto& [key, follower] : followers_) {
    ++follower_counts[key.first];
    backlog_counts[key.first] += follower.report.backlog_file_count;
    bad_counts[key.first] += follower.report.bad_file_count;
  }
  page.add_metric("followers", "Followers that have reported recently.", "dataset", follower_counts);
  page.add_metric("follower_backlog_files", "Finished files that are not stored yet.", "dataset", backlog_counts);
  page.add_metric("follower_bad_files", "Files that cannot be stored.", "dataset", bad_counts);
}

}  // namespace tercet
