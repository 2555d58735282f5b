#include "coordinator/scheduling/stage.h"

namespace tercet {
namespace {

constexpr size_t kMaxSampleCount = 256;

}  // namespace

Stage::Stage(const PlanDefinition& plan, StageDefinition definition, std::vector<const Stage*> inputs,
             std::shared_ptr<const ScanInput> scan_input)
    : plan_(plan),
      definition_(std::move(definition)),
      inputs_(std::move(inputs)),
      scan_input_(std::move(scan_input)),
      units_(scan_input_ ? scan_input_->get_unit_count() : definition_.task_parameters.size()),
      parts_(definition_.parts, definition_.task_parameters.size()),
      retry_policy_(plan.stall_timeout_seconds),
      reports_(definition_.task_parameters.size()),
      is_reported_(units_.get_unit_count(), definition_.has_stored_reports),
      reported_count_(definition_.has_stored_reports ? units_.get_unit_count() : 0),
      is_computed_(units_.get_unit_count(), definition_.has_stored_reports && !definition_.is_repair) {
  if (scan_input_) coverage_ = scan_input_->get_coverage();
  for (size_t task_index = 0; task_index < reports_.size(); ++task_index) {
    coverage_.add_unit(task_index, 0);
    // A repair computes a part only once the client reports that its file is missing.
    for (uint32_t output_index = 0; definition_.is_repair && output_index < definition_.parts.size(); ++output_index)
      parts_.set_state({output_index, static_cast<uint32_t>(task_index)}, PartDelivery::kDelivered);
    update_requirement(task_index);
  }
}

void Stage::update_requirement(uint32_t task_index) {
  units_.set_unit_required(task_index, !is_reported_[task_index] || !parts_.is_task_delivered(task_index));
}

void Stage::start_attempt(AttemptId id, WorkerId worker, std::vector<uint32_t> units, int64_t unix_ms) {
  const size_t task_parameter_bytes = is_scan() ? 0 : definition_.task_parameters[units[0]].size();
  meter_.record_start(definition_.parameters->size() + task_parameter_bytes, unix_ms);
  units_.add_running_attempt(id, worker, std::move(units));
  ++attempt_counts_[worker];
  has_started_ = true;
}

void Stage::track_attempt(AttemptId id) {
  meter_.track_attempt(id, is_scan() ? 0 : units_.get_running_attempts().at(id).units[0],
                       needs_input_permits() ? InputPermit::kWithheld : InputPermit::kGranted);
}

bool Stage::request_input_permit(AttemptId id) {
  track_attempt(id);
  if (meter_.has_permit(id)) return true;
  // A queued task with a permit needs no further checkpoint, but its loss is charged even if it never started.
  meter_.request_permit(id, /*includes_others=*/!is_retry_budget_low());
  return false;
}

UnitTable::Acceptance Stage::accept_attempt(const AttemptStatus& status, int64_t unix_ms) {
  const AttemptId id = status.name.id;
  const WorkerId worker = units_.get_running_attempts().at(id).worker;
  units_.set_running_units(id, status.name.units);
  UnitTable::Acceptance acceptance = units_.accept_attempt(id, status.run_seconds);
  for (const auto& [other_id, other_worker] : acceptance.displaced_outputs) {
    --attempt_counts_[other_worker];
    meter_.remove_output(other_id);
    omissions_.erase(other_id);
  }
  if (!acceptance.is_accepted) {
    --attempt_counts_[worker];
    omissions_.erase(id);
    if (meter_.record_unused_attempt(status)) meter_.record_retry();
    return acceptance;
  }
  meter_.add_output(status);
  has_completed_ |= units_.has_all_outputs();
  retry_policy_.record_success();
  record_result(worker, status, unix_ms);
  samples_.push_back({.run_seconds = status.get_service_seconds(),
                      .work_count = is_scan() ? scan_input_->estimate_record_count(status.name.units)
                                              : static_cast<double>(status.work_count)});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  if (!is_scan()) {
    const uint32_t task_index = status.name.units[0];
    parts_.add_parts(task_index, worker, status, report_hashes_.empty() ? 0 : report_hashes_[task_index]);
    update_requirement(task_index);
  }
  return acceptance;
}

void Stage::record_result(WorkerId worker, const AttemptStatus& status, int64_t unix_ms) {
  const std::vector<uint32_t>& units = status.name.units;
  if (!report_hashes_.empty())
    report_hashes_[units[0]] = compute_report_hash(status.report, definition_.normalize_report);
  const bool is_first_result = std::ranges::any_of(units, [&](uint32_t unit) { return !is_computed_[unit]; });
  meter_.record_result(worker, status, is_first_result);
  if (!is_first_result) return;
  for (const uint32_t unit : units) is_computed_[unit] = true;
  if (definition_.is_repair) {
    ++repaired_count_;
    return;
  }
  reported_count_ += std::ranges::count_if(units, [&](uint32_t unit) { return !is_reported_[unit]; });
  for (const uint32_t unit : units) is_reported_[unit] = true;
  if (!is_scan()) reports_[units[0]] = status.report;
  if (!has_all_reports()) return;
  meter_inputs();
  meter_.record_end(unix_ms);
}

void Stage::remove_attempt(AttemptId id) {
  const bool is_output = units_.get_outputs().contains(id);
  const UnitTable::Attempt& attempt = (is_output ? units_.get_outputs() : units_.get_running_attempts()).at(id);
  if (is_output && has_parts()) parts_.remove_parts(attempt.units[0]);
  --attempt_counts_[attempt.worker];
  units_.remove_attempt(id);
  meter_.remove_output(id);
  omissions_.erase(id);
}

void Stage::set_part_state(StagePartIndex index, PartDelivery state) {
  parts_.set_state(index, state);
  update_requirement(index.task_index);
}

void Stage::meter_inputs() {
  if (!has_all_inputs() && (!has_all_reports() || definition_.has_stored_reports)) return;
  std::vector<const UsageMeter*> producers;
  producers.reserve(inputs_.size());
  for (const Stage* input : inputs_) {
    producers.push_back(&input->meter_);
    if (!has_metered_inputs_ && input->is_scan()) meter_.add_scan_usage(input->meter_, definition_.jobs);
  }
  has_metered_inputs_ = true;
  meter_.update_input_bytes(producers, definition_.jobs);
}

size_t Stage::count_attempts(WorkerId worker) const {
  const auto entry = attempt_counts_.find(worker);
  return entry == attempt_counts_.end() ? 0 : entry->second;
}

bool Stage::has_all_inputs() const {
  return std::ranges::all_of(inputs_, [](const Stage* input) { return input->units_.has_all_outputs(); });
}

bool Stage::has_expected_report(const AttemptStatus& status) const {
  const uint32_t expected_hash = report_hashes_.empty() ? 0 : report_hashes_[status.name.units[0]];
  return expected_hash == 0 || expected_hash == compute_report_hash(status.report, definition_.normalize_report);
}

StageStatus Stage::get_status() const {
  return {.failure = retry_policy_.get_failure(),
          .task_count = units_.get_unit_count(),
          .reported_count = reported_count_,
          .repaired_count = repaired_count_,
          .has_all_reports = has_all_reports(),
          .is_settled = is_settled(),
          .is_cancelled = is_cancelled_,
          .progress = has_all_reports() ? 1 : static_cast<double>(reported_count_) / units_.get_unit_count(),
          .retry_count = meter_.get_retry_count(),
          .permit_request_count = meter_.get_permit_request_count()};
}

}  // namespace tercet
