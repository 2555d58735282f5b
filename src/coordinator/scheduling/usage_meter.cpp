#include "coordinator/scheduling/usage_meter.h"

namespace tercet {

void UsageMeter::record_start(uint64_t parameter_bytes, int64_t unix_ms) {
  usage_.parameter_bytes += parameter_bytes;
  if (usage_.start_unix_ms == 0 || unix_ms < usage_.start_unix_ms) usage_.start_unix_ms = unix_ms;
}

void UsageMeter::record_first_result(WorkerId worker, const AttemptStatus& status, double new_unit_share,
                                     bool is_adopted) {
  for (const auto& [job, traffic] : status.traffic) {
    JobUsage& usage = usage_.jobs[job];
    usage.received_bytes += traffic.received_bytes;
    usage.network_bytes += traffic.network_bytes;
    usage.spilled_bytes += traffic.spilled_bytes;
    usage.retry_bytes += traffic.unused_bytes;
    if (is_adopted) usage.adopted_bytes += traffic.received_bytes;
    if (traffic.received_bytes > 0) usage.worker_bytes[worker] += traffic.received_bytes;
    written_bytes_[job] += static_cast<uint64_t>(new_unit_share * static_cast<double>(traffic.written_bytes));
  }
  usage_.report_bytes += status.report.size();
}

void UsageMeter::record_retry(const std::map<JobIndex, JobTraffic>& traffic) {
  ++usage_.retry_count;
  for (const auto& [job, job_traffic] : traffic) {
    usage_.jobs[job].retry_bytes += job_traffic.received_bytes + job_traffic.unused_bytes;
  }
}

void UsageMeter::add_producer_usage(const UsageMeter& producer, bool is_scan, std::span<const JobIndex> jobs) {
  for (const auto& [job, size] : producer.written_bytes_) {
    if (job != kSharedJob && !std::ranges::binary_search(jobs, job)) continue;
    usage_.jobs[job].input_bytes += size;
    if (is_scan) usage_.jobs[job].spilled_bytes += producer.usage_.jobs.at(job).spilled_bytes;
  }
  if (!is_scan || producer.usage_.start_unix_ms == 0) return;
  usage_.retry_count += producer.usage_.retry_count;
  record_start(producer.usage_.parameter_bytes, producer.usage_.start_unix_ms);
}

}  // namespace tercet
