#include "coordinator/scheduling/usage_meter.h"

namespace tercet {
namespace {

bool is_job_read(JobIndex job, std::span<const JobIndex> jobs) {
  return job == kSharedJob || std::ranges::binary_search(jobs, job);
}

}  // namespace

void UsageMeter::record_start(uint64_t parameter_bytes, int64_t unix_ms) {
  usage_.parameter_bytes += parameter_bytes;
  if (usage_.start_unix_ms == 0 || unix_ms < usage_.start_unix_ms) usage_.start_unix_ms = unix_ms;
}

void UsageMeter::record_first_result(WorkerId worker, const AttemptStatus& status, bool is_adopted) {
  for (const auto& [job, traffic] : status.traffic) {
    JobUsage& usage = usage_.jobs[job];
    usage.received_bytes += traffic.received_bytes;
    usage.network_bytes += traffic.network_bytes;
    usage.spilled_bytes += traffic.spilled_bytes;
    usage.retry_bytes += traffic.unused_bytes;
    if (is_adopted) usage.adopted_bytes += traffic.received_bytes;
    if (traffic.received_bytes > 0) usage.worker_bytes[worker] += traffic.received_bytes;
  }
  usage_.report_bytes += status.report.size();
}

void UsageMeter::record_retry(const std::map<JobIndex, JobTraffic>& traffic) {
  ++usage_.retry_count;
  add_lost_traffic(traffic);
}

void UsageMeter::add_lost_traffic(const std::map<JobIndex, JobTraffic>& traffic) {
  for (const auto& [job, sizes] : traffic) usage_.jobs[job].retry_bytes += sizes.received_bytes + sizes.unused_bytes;
}

void UsageMeter::withdraw_lost_traffic(const std::map<JobIndex, JobTraffic>& traffic) {
  for (const auto& [job, sizes] : traffic) usage_.jobs[job].retry_bytes -= sizes.received_bytes + sizes.unused_bytes;
}

void UsageMeter::add_output(const AttemptStatus& status) {
  ++added_output_count_;
  for (const auto& [job, traffic] : status.traffic) {
    if (traffic.written_bytes == 0) continue;
    output_sizes_[status.name.id].emplace_back(job, traffic.written_bytes);
    written_bytes_[job] += traffic.written_bytes;
  }
}

void UsageMeter::remove_output(AttemptId id) {
  const auto output = output_sizes_.extract(id);
  if (output.empty()) return;
  for (const auto& [job, size] : output.mapped()) written_bytes_.at(job) -= size;
}

void UsageMeter::add_scan_usage(const UsageMeter& scan, std::span<const JobIndex> jobs) {
  for (const auto& [job, usage] : scan.usage_.jobs) {
    if (is_job_read(job, jobs)) usage_.jobs[job].spilled_bytes += usage.spilled_bytes;
  }
  if (scan.usage_.start_unix_ms == 0) return;
  usage_.retry_count += scan.usage_.retry_count;
  record_start(scan.usage_.parameter_bytes, scan.usage_.start_unix_ms);
}

void UsageMeter::update_input_bytes(std::span<const UsageMeter* const> producers, std::span<const JobIndex> jobs) {
  uint64_t output_count = 0;
  for (const UsageMeter* producer : producers) output_count += producer->added_output_count_;
  if (std::exchange(measured_output_count_, output_count) == output_count) return;
  std::map<JobIndex, uint64_t> input_sizes;
  for (const UsageMeter* producer : producers) {
    for (const auto& [job, size] : producer->written_bytes_) {
      if (is_job_read(job, jobs)) input_sizes[job] += size;
    }
  }
  for (const auto& [job, size] : input_sizes)
    usage_.jobs[job].input_bytes = std::max(usage_.jobs[job].input_bytes, size);
}

}  // namespace tercet
