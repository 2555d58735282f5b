#include "coordinator/api/batch_metrics.h"

#include <regex>

namespace tercet {
namespace {

// Bounds the number of time series of each owner if run IDs have no common prefix.
constexpr size_t kMaxSeriesCount = 100;
constexpr Duration kPublicationReadTimeout = 2s;

std::string get_series_name(const std::string& batch_id) {
  static const std::regex suffix("[._:-][0-9][0-9._:TZ-]*$");
  return std::regex_replace(batch_id, suffix, "");
}

std::string format_labels(const std::string& series_name, const std::string& owner) {
  return format_text(R"(batch="{}")", series_name) +
         (owner == kClusterTokenName ? "" : format_text(R"(,owner="{}")", owner));
}

}  // namespace

void add_batch_metrics(MetricsPage& page, BatchService& batches, PublicationCache& publications) {
  using Samples = std::map<std::string, double>;
  Samples job_counts = {{kRunningStateName, 0}};
  using enum OutcomeKind;
  for (const OutcomeKind kind : {kSucceeded, kFailed, kRefused, kAborted}) job_counts[get_outcome_name(kind)] = 0;
  Samples success_times;
  Samples durations;
  Samples unsuccessful_counts;
  std::map<std::string, size_t> series_counts;       // By owner.
  std::map<std::string, std::string> series_owners;  // By series name: the owner of the oldest batch so far.
  const Clock::time_point deadline = Clock::now() + kPublicationReadTimeout;
  for (const BatchSummary& summary : batches.list_batches()) {
    double unsuccessful_count = 0;
    for (const auto& [state, count] : summary.state_counts) {
      job_counts[state] += count;
      if (state != get_outcome_name(kSucceeded)) unsuccessful_count += count;
    }
    if (summary.end_unix_ms == 0 || summary.has_generated_id) continue;
    const std::string series_name = get_series_name(summary.id);
    // A summary of version 6 has no owner, and joins the series of the batch that followed it.
    std::string owner = summary.owner;
    if (owner.empty()) owner = series_owners.contains(series_name) ? series_owners.at(series_name) : kClusterTokenName;
    const std::string series = format_labels(series_name, owner);
    if (!durations.contains(series) && ++series_counts[owner] > kMaxSeriesCount) continue;
    series_owners[series_name] = owner;
    if (!durations.contains(series) || (unsuccessful_count == 0 && summary.end_unix_ms / 1e3 > success_times[series]))
      unsuccessful_count += publications.count_unconfirmed_jobs(batches, summary, deadline);
    durations.try_emplace(series, (summary.end_unix_ms - summary.submit_unix_ms) / 1e3);
    unsuccessful_counts.try_emplace(series, unsuccessful_count);
    success_times[series] = std::max(success_times[series], unsuccessful_count == 0 ? summary.end_unix_ms / 1e3 : 0);
  }
  page.add_metric("jobs", "Jobs of the retained batches by state.", "state", job_counts);
  page.add_metric("queued_queries", "Queries that wait for their share of the cluster.",
                  batches.get_services().query_gate.count_waiting_queries());
  page.add_labeled_samples("batch_last_success_timestamp_seconds",
                           "When a retained batch of the series last ended with every job succeeded, or 0.",
                           success_times);
  page.add_labeled_samples("batch_last_duration_seconds", "The duration of the series' newest finished batch.",
                           durations);
  page.add_labeled_samples("batch_last_unsuccessful_jobs",
                           "The unsuccessful jobs of the series' newest finished batch.", unsuccessful_counts);
}

}  // namespace tercet
