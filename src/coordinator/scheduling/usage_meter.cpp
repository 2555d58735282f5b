#include "coordinator/scheduling/usage_meter.h"

#include <cmath>
#include <ranges>

namespace tercet {
namespace {

bool is_job_read(JobIndex job, std::span<const JobIndex> jobs) {
  return job == kSharedJob || std::ranges::binary_search(jobs, job);
}

uint64_t sum_received_bytes(const AttemptTraffic& traffic) {
  uint64_t size = 0;
  for (const auto& [job, sizes] : traffic) size += sizes.received_bytes;
  return size;
}

}  // namespace

UsageMeter::UsageMeter(const StageDefinition& definition)
    : input_shares_(definition.input_shares), task_input_bytes_(definition.task_parameters.size()) {
  for (const auto& [id, attempt] : definition.unmeasured_attempts)
    unmeasured_.add_entry(id, {.attempt = attempt, .permit = InputPermit::kGranted, .lost_traffic = AttemptTraffic()});
}

void UsageMeter::record_start(uint64_t parameter_bytes, int64_t unix_ms) {
  usage_.parameter_bytes += parameter_bytes;
  if (usage_.start_unix_ms == 0 || unix_ms < usage_.start_unix_ms) usage_.start_unix_ms = unix_ms;
}

void UsageMeter::track_attempt(AttemptId id, uint32_t task_index, InputPermit permit) {
  const uint64_t input_bytes = task_input_bytes_.empty() ? 0 : task_input_bytes_[task_index];
  unmeasured_.add_entry(id, {.attempt = {task_index, input_bytes}, .permit = permit});
}

void UsageMeter::set_lost_traffic(AttemptId id, std::optional<AttemptTraffic> traffic) {
  if (traffic && !has_permit(id)) unmeasured_.take_entry(id);  // It has read nothing.
  if (auto* entry = unmeasured_.find_entry(id)) entry->lost_traffic = std::move(traffic);
}

void UsageMeter::request_permit(AttemptId id, bool includes_others) {
  ++permit_request_count_;
  const InputPermit previous = std::exchange(unmeasured_.find_entry(id)->permit, InputPermit::kRequested);
  if (includes_others && previous == InputPermit::kWithheld) unmeasured_.request_withheld_permits();
}

bool UsageMeter::grant_permit(AttemptId id) {
  auto* entry = unmeasured_.find_entry(id);
  return entry != nullptr && std::exchange(entry->permit, InputPermit::kGranted) != InputPermit::kGranted;
}

bool UsageMeter::has_permit(AttemptId id) const {
  const auto& entries = unmeasured_.get_entries();
  return entries.contains(id) && entries.at(id).permit == InputPermit::kGranted;
}

void UsageMeter::record_result(WorkerId worker, const AttemptStatus& status, bool is_first_result) {
  if (is_first_result) {
    record_first_result(worker, status);
  } else if (record_unused_attempt(status)) {
    record_retry();
  }
  if (task_input_bytes_.empty()) return;
  task_input_bytes_[status.name.units[0]] = sum_received_bytes(status.traffic);
  charge_unmeasured_attempts(status.name.units[0], status.traffic);
}

void UsageMeter::record_first_result(WorkerId worker, const AttemptStatus& status) {
  const bool was_counted = !unmeasured_.take_entry(status.name.id);
  for (const auto& [job, traffic] : status.traffic) {
    JobUsage& usage = usage_.jobs[job];
    usage.received_bytes += traffic.received_bytes;
    usage.network_bytes += traffic.network_bytes;
    usage.spilled_bytes += traffic.spilled_bytes;
    usage.retry_bytes += traffic.unused_bytes;
    if (was_counted) usage.adopted_bytes += traffic.received_bytes;
    if (traffic.received_bytes > 0) usage.worker_bytes[worker] += traffic.received_bytes;
  }
  usage_.report_bytes += status.report.size();
}

bool UsageMeter::record_unused_attempt(const AttemptStatus& status) {
  if (!unmeasured_.take_entry(status.name.id)) return false;
  for (const auto& [job, sizes] : status.traffic)
    usage_.jobs[job].retry_bytes += sizes.received_bytes + sizes.unused_bytes;
  return true;
}

void UsageMeter::charge_unmeasured_attempts(uint32_t task_index, const AttemptTraffic& whole_input) {
  for (const UnmeasuredAttempts::Entry& entry : unmeasured_.take_task_entries(task_index)) {
    if (entry.permit != InputPermit::kGranted) continue;
    AttemptTraffic bound = entry.lost_traffic.value_or(AttemptTraffic());
    for (const auto& [job, sizes] : whole_input)
      bound[job].received_bytes = std::max(bound[job].received_bytes, sizes.received_bytes);
    for (const auto& [job, sizes] : bound) usage_.jobs[job].retry_bytes += sizes.received_bytes;
  }
}

RoundUsage UsageMeter::measure_usage() const {
  RoundUsage usage = usage_;
  for (const auto& [id, entry] : unmeasured_.get_entries()) {
    if (entry.permit == InputPermit::kWithheld) continue;
    usage.unmeasured_attempts.emplace_hint(usage.unmeasured_attempts.end(), id, entry.attempt);
    if (!entry.lost_traffic) continue;
    for (const auto& [job, sizes] : *entry.lost_traffic) usage.jobs[job].lost_bytes += sizes.received_bytes;
    const uint64_t input_bytes = entry.attempt.input_bytes;
    usage.unreported_bytes += input_bytes - std::min(input_bytes, sum_received_bytes(*entry.lost_traffic));
  }
  return usage;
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
  for (const auto& [index, producer] : std::views::enumerate(producers)) {
    const double share = input_shares_.empty() ? 1 : input_shares_.at(index);
    for (const auto& [job, size] : producer->written_bytes_) {
      if (is_job_read(job, jobs))
        input_sizes[job] += static_cast<uint64_t>(std::ceil(share * static_cast<double>(size)));
    }
  }
  for (const auto& [job, size] : input_sizes)
    usage_.jobs[job].input_bytes = std::max(usage_.jobs[job].input_bytes, size);
}

}  // namespace tercet
