#include "coordinator/space/batch_space_account.h"

#include <ranges>

namespace tercet {

BatchSpaceAccount::BatchSpaceAccount(DiskSpaceLedger& ledger, const ClusterProfile& cluster, int64_t submit_unix_ms)
    : ledger_(ledger), cluster_(cluster), submit_unix_ms_(submit_unix_ms) {
  const std::scoped_lock lock(ledger_.mutex_);
  ledger_.batch_accounts_.push_back(this);
  initial_capacity_bytes_ = ledger_.sum_capacity_bytes() + ledger_.estimate_deleted_bytes();
}

BatchSpaceAccount::~BatchSpaceAccount() {
  const std::scoped_lock lock(ledger_.mutex_);
  std::erase(ledger_.batch_accounts_, this);
}

void BatchSpaceAccount::set_output_bytes(JobIndex job, double size) {
  const std::scoped_lock lock(ledger_.mutex_);
  outputs_.erase(job);
  if (size > 0) outputs_[job] = {.planned_bytes = size};
}

void BatchSpaceAccount::release_scratch_files(double size, Clock::time_point now) {
  const std::scoped_lock lock(ledger_.mutex_);
  DiskSpaceLedger::EndedBatch& batch = ledger_.ended_batch_;
  // A small batch, such as a query, does not displace a larger one whose files the reports still include.
  if (size < ledger_.estimate_deleted_bytes()) return;
  batch = {.end_time = now, .scratch_bytes = size, .capacity_bytes = initial_capacity_bytes_};
  for (const BatchSpaceAccount* account : ledger_.batch_accounts_) {
    for (const Output& output : account->outputs_ | std::views::values)
      batch.capacity_bytes -= output.planned_bytes + output.added_bytes;
  }
}

std::string BatchSpaceAccount::try_book_demand(JobIndex job, const DiskDemand& demand, int64_t now_unix_ms) {
  const std::scoped_lock lock(ledger_.mutex_);
  const double planned_bytes = std::exchange(outputs_[job], {}).planned_bytes;
  double booked_bytes = 0;
  for (const BatchSpaceAccount* account : ledger_.batch_accounts_) {
    const bool is_later = account->submit_unix_ms_ >= submit_unix_ms_;
    for (const Output& output : account->outputs_ | std::views::values) {
      if (is_later) booked_bytes += output.planned_bytes;
      if (is_later || output.measure_unix_ms >= submit_unix_ms_) booked_bytes += output.added_bytes;
    }
  }
  // Scratch files alone may use the disks' reserve.
  if (demand.output_bytes == 0 &&
      demand.scratch_bytes + booked_bytes <= static_cast<double>(cluster_.total_free_disk_bytes)) {
    return {};
  }
  std::string reason = describe_disk_refusal(demand, cluster_, std::max(booked_bytes, 0.0));
  if (reason.empty()) outputs_[job] = {planned_bytes, demand.output_bytes - planned_bytes, now_unix_ms};
  return reason;
}

}  // namespace tercet
