#include "coordinator/jobs/stage_meter.h"

namespace tercet {
namespace {

void add_worker_bytes(JobMeasurement& measurement, size_t worker, uint64_t size) {
  if (worker >= measurement.worker_bytes.size()) measurement.worker_bytes.resize(worker + 1);
  measurement.worker_bytes[worker] += size;
  measurement.busiest_worker_bytes = std::max(measurement.busiest_worker_bytes, measurement.worker_bytes[worker]);
}

void add_usage_share(JobMeasurement& measurement, const JobUsage& usage, size_t job_count) {
  measurement.input_bytes += usage.input_bytes / job_count;
  measurement.received_bytes += usage.received_bytes / job_count;
  measurement.network_bytes += usage.network_bytes / job_count;
  measurement.spilled_bytes += usage.spilled_bytes / job_count;
  measurement.retry_bytes += usage.retry_bytes / job_count;
  measurement.transferred_bytes += (usage.received_bytes - usage.adopted_bytes) / job_count;
  measurement.transferred_bytes += usage.retry_bytes / job_count;
  for (const auto& [worker, size] : usage.worker_bytes) add_worker_bytes(measurement, worker, size / job_count);
}

}  // namespace

StageMeter::StageMeter(const RoundSpec& round, StageMeasurement checkpoint, const StageResult* result)
    : jobs_(round.jobs),
      full_shuffle_jobs_(round.full_shuffle_jobs),
      shares_shuffle_(round.shares_shuffle),
      is_all_traffic_shared_(round.part_outputs.size() > 1),
      min_input_share_(round.input_shares.empty() ? 1 : std::ranges::min(round.input_shares)),
      checkpoint_(std::move(checkpoint)) {
  if (result != nullptr) closed_measurement_ = result->measurement;
  record_stored_checkpoint(checkpoint_);
  update_usage({.unmeasured_attempts = std::exchange(checkpoint_.unmeasured_attempts, {})});
}

JobMeasurement StageMeter::measure_job(const RoundUsage& usage, JobIndex job) const {
  JobMeasurement measurement;
  if (is_all_traffic_shared_) {
    for (const auto& [owner, job_usage] : usage.jobs) add_usage_share(measurement, job_usage, jobs_.size());
    return measurement;
  }
  if (usage.jobs.contains(job)) add_usage_share(measurement, usage.jobs.at(job), 1);
  if (usage.jobs.contains(kSharedJob)) add_usage_share(measurement, usage.jobs.at(kSharedJob), jobs_.size());
  return measurement;
}

void StageMeter::update_usage(const RoundUsage& usage) {
  measurement_ = closed_measurement_.value_or(StageMeasurement{
      .parameter_bytes = usage.parameter_bytes,
      .report_bytes = usage.report_bytes,
      .start_unix_ms = checkpoint_.start_unix_ms != 0 ? checkpoint_.start_unix_ms : usage.start_unix_ms,
      .end_unix_ms = usage.end_unix_ms});
  measurement_.retry_count = std::max(measurement_.retry_count, checkpoint_.retry_count) + usage.retry_count;
  for (const JobIndex job : jobs_) {
    const JobMeasurement current = measure_job(usage, job);
    const JobMeasurement& stored = checkpoint_.jobs[job];
    JobMeasurement& total = measurement_.jobs[job];
    const uint64_t retry_bytes = std::max(total.retry_bytes, stored.retry_bytes) + current.retry_bytes;
    const uint64_t transferred_bytes =
        std::max(total.transferred_bytes, stored.transferred_bytes) + current.transferred_bytes;
    if (!closed_measurement_) total = current;
    if (!is_full_shuffle(job)) total.worker_bytes = std::vector<uint64_t>();
    total.input_bytes = std::max({total.input_bytes, stored.input_bytes, current.input_bytes});
    // Adopted attempts may have ended after the checkpoint.
    total.transferred_bytes = std::max(transferred_bytes, total.received_bytes + retry_bytes);
    // Whatever exceeds one copy of the input was repeated. Until the stage ends, a worker may still return with the
    // output of an earlier leader's attempt, so the bytes of such attempts do not count as repeated sooner.
    const auto max_input_bytes = static_cast<uint64_t>(static_cast<double>(total.input_bytes) / min_input_share_);
    const uint64_t required_bytes =
        measurement_.end_unix_ms != 0 ? total.received_bytes : std::max(max_input_bytes, total.received_bytes);
    total.retry_bytes = std::max(retry_bytes + required_bytes, total.transferred_bytes) - required_bytes;
  }
  measurement_.unmeasured_attempts = usage.unmeasured_attempts;
  provisional_bytes_.clear();
  if (!usage.unmeasured_attempts.empty()) add_provisional_charge(usage);
}

void StageMeter::add_provisional_charge(const RoundUsage& usage) {
  RoundUsage lost_usage;
  for (const auto& [owner, job_usage] : usage.jobs) lost_usage.jobs[owner].retry_bytes = job_usage.lost_bytes;
  uint64_t received_bytes = 0;
  for (const auto& [job, total] : measurement_.jobs) received_bytes += total.received_bytes;
  for (auto& [job, total] : measurement_.jobs) {
    uint64_t& size = provisional_bytes_[job] = measure_job(lost_usage, job).retry_bytes;
    if (received_bytes > 0) size += Uint128{usage.unreported_bytes} * total.received_bytes / received_bytes;
    total.retry_bytes += size;
    total.transferred_bytes += size;
  }
}

StageMeasurement StageMeter::build_ledger_measurement() const {
  StageMeasurement measurement = measurement_;
  for (const auto& [job, size] : provisional_bytes_) {
    measurement.jobs.at(job).retry_bytes -= size;
    measurement.jobs.at(job).transferred_bytes -= size;
  }
  return measurement;
}

void StageMeter::record_stored_checkpoint(const StageMeasurement& checkpoint) {
  for (const auto& [job, stored] : checkpoint.jobs) {
    if (stored.retry_bytes > 0) stored_retry_bytes_[job] = stored.retry_bytes;
  }
}

bool StageMeter::has_unstored_retries(JobIndex job) const {
  const uint64_t stored_bytes = stored_retry_bytes_.contains(job) ? stored_retry_bytes_.at(job) : 0;
  return charges_retries(job) && measurement_.jobs.at(job).retry_bytes > stored_bytes + get_provisional_bytes(job);
}

void add_measurement(JobMeasurement& total, const JobMeasurement& stage) {
  for (const auto field :
       {&JobMeasurement::input_bytes, &JobMeasurement::received_bytes, &JobMeasurement::network_bytes,
        &JobMeasurement::spilled_bytes, &JobMeasurement::retry_bytes, &JobMeasurement::transferred_bytes}) {
    total.*field += stage.*field;
  }
  total.busiest_worker_bytes = std::max(total.busiest_worker_bytes, stage.busiest_worker_bytes);
  for (size_t worker = 0; worker < stage.worker_bytes.size(); ++worker)
    add_worker_bytes(total, worker, stage.worker_bytes[worker]);
}

}  // namespace tercet
