#include "coordinator/space/disk_space_ledger.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "storage/stored_segment.h"

namespace tercet {
namespace {

// Substitute copies leave these fractions of the capacity to ingest and jobs; see journal/disk-space-ledger.md.
constexpr uint64_t kLongOutageHeadroomDivisor = 20;
constexpr uint64_t kMinHeadroomDivisor = 10;
constexpr uint64_t kHeadroomDivisor = 4;
// New summaries leave this fraction more than kept ones, so that they do not cause their own deletion.
constexpr uint64_t kSummaryMarginDivisor = 20;
// A requested rewrite may take this fraction of the free space, however little that is.
constexpr uint64_t kRequestedRewriteDivisor = 4;
// The reports include a new file before its reservation ends, so a rewrite can count twice against the headroom.
constexpr uint64_t kBackgroundRewriteDivisor = 2;
// Two heartbeats, within which the reports show the deletion of scratch files.
constexpr Duration kDeletionDelay = 1s;

}  // namespace

void DiskSpaceLedger::set_reports(std::span<const DiskReport> reports, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  for (; !ended_copies_.empty() && now - ended_copies_.front().end_time >= kReportDelay; ended_copies_.pop_front()) {
    accounts_[ended_copies_.front().worker].copy_bytes -= ended_copies_.front().size;
  }
  for (; !recent_writes_.empty() && now - recent_writes_.front().end_time >= kReportDelay; recent_writes_.pop_front()) {
    accounts_[recent_writes_.front().worker].recent_bytes -= recent_writes_.front().size;
  }
  report_time_ = now;
  for (WorkerAccount& account : accounts_ | std::views::values) account.file_system = nullptr;
  file_systems_.clear();
  report_count_ = reports.size();
  for (const DiskReport& report : reports) {
    FileSystem& file_system =
        file_systems_.try_emplace(report.file_system, report.free_bytes, report.total_bytes).first->second;
    WorkerAccount& account = accounts_[report.worker];
    account.file_system = &file_system;
    ++file_system.worker_count;
    file_system.stored_bytes += account.stored_bytes;
    file_system.copy_bytes += account.copy_bytes;
    file_system.summary_bytes += account.summary_bytes;
    file_system.recent_bytes += account.recent_bytes;
  }
}

void DiskSpaceLedger::set_stored_bytes(WorkerId worker, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  WorkerAccount& account = accounts_[worker];
  const uint64_t added_bytes = byte_count - std::min(byte_count, std::exchange(account.stored_bytes, byte_count));
  if (added_bytes == 0) return;
  recent_writes_.push_back({report_time_, worker, added_bytes});
  account.recent_bytes += added_bytes;
  if (account.file_system != nullptr) account.file_system->recent_bytes += added_bytes;
}

const DiskSpaceLedger::FileSystem* DiskSpaceLedger::find_file_system(WorkerId worker) const {
  const auto account = accounts_.find(worker);
  return account == accounts_.end() ? nullptr : account->second.file_system;
}

uint64_t DiskSpaceLedger::get_headroom_bytes(WorkerId worker) const {
  const std::scoped_lock lock(mutex_);
  const FileSystem* file_system = find_file_system(worker);
  if (file_system == nullptr) return 0;
  return get_disk_reserve_bytes(file_system->total_bytes) + file_system->get_capacity_bytes() / kHeadroomDivisor;
}

bool DiskSpaceLedger::has_space_for_copy(WorkerId worker, uint64_t size, CopyPurpose purpose) const {
  if (purpose == CopyPurpose::kRequired) return true;
  const std::scoped_lock lock(mutex_);
  const FileSystem* file_system = find_file_system(worker);
  if (file_system == nullptr) return true;
  uint64_t min_free_bytes = get_disk_reserve_bytes(file_system->total_bytes);
  // A copy that restores a failure domain does not wait for jobs.
  if (purpose == CopyPurpose::kSubstitute) {
    min_free_bytes = file_system->get_substitute_headroom_bytes();
  } else if (purpose == CopyPurpose::kLongOutageSubstitute) {
    min_free_bytes = file_system->get_long_outage_headroom_bytes();
  } else {
    if (purpose == CopyPurpose::kSameDomainSubstitute)
      min_free_bytes = std::max(min_free_bytes, file_system->get_capacity_bytes() / kHeadroomDivisor);
    min_free_bytes += static_cast<uint64_t>(peak_demand_bytes_) / report_count_ * file_system->worker_count;
  }
  return min_free_bytes + file_system->copy_bytes + size <= file_system->free_bytes;
}

uint64_t DiskSpaceLedger::FileSystem::get_substitute_headroom_bytes() const {
  return std::max(get_disk_reserve_bytes(total_bytes), get_capacity_bytes() / kMinHeadroomDivisor);
}

uint64_t DiskSpaceLedger::FileSystem::get_long_outage_headroom_bytes() const {
  return std::max(get_disk_reserve_bytes(total_bytes), get_capacity_bytes() / kLongOutageHeadroomDivisor);
}

uint64_t DiskSpaceLedger::FileSystem::get_rewrite_headroom_bytes(RewritePurpose purpose) const {
  if (purpose == RewritePurpose::kRequired) return 0;
  const uint64_t headroom_bytes = get_substitute_headroom_bytes();
  if (purpose == RewritePurpose::kRequested)
    return std::min(headroom_bytes, free_bytes - free_bytes / kRequestedRewriteDivisor);
  const uint64_t spare_bytes = free_bytes - std::min(free_bytes, headroom_bytes);
  return headroom_bytes + spare_bytes - spare_bytes / kBackgroundRewriteDivisor;
}

uint64_t DiskSpaceLedger::get_long_outage_space_bytes(std::span<const WorkerId> workers) const {
  const std::scoped_lock lock(mutex_);
  uint64_t space_bytes = 0;
  std::set<const FileSystem*> counted_file_systems;
  for (const WorkerId worker : workers) {
    const FileSystem* file_system = find_file_system(worker);
    if (file_system == nullptr || !counted_file_systems.insert(file_system).second) continue;
    const uint64_t min_free_bytes = file_system->get_long_outage_headroom_bytes() + file_system->copy_bytes;
    space_bytes += file_system->free_bytes - std::min(file_system->free_bytes, min_free_bytes);
  }
  return space_bytes;
}

RewriteLimits DiskSpaceLedger::get_rewrite_limits(RewritePurpose purpose) const {
  RewriteLimits limits{.purpose = purpose};
  if (purpose == RewritePurpose::kRequired) return limits;  // Its estimates are upper bounds.
  const std::scoped_lock lock(mutex_);
  for (const auto& [worker, account] : accounts_) {
    if (account.file_system != nullptr)
      limits.min_free_bytes[worker] = account.file_system->get_rewrite_headroom_bytes(purpose);
  }
  return limits;
}

std::optional<WorkerId> DiskSpaceLedger::find_worker_without_space(const WorkerSizes& sizes,
                                                                   const RewriteLimits& limits) const {
  const std::scoped_lock lock(mutex_);
  std::map<const FileSystem*, uint64_t> total_sizes;
  for (const auto& [worker, size] : sizes) {
    const FileSystem* file_system = find_file_system(worker);
    const auto limit = limits.min_free_bytes.find(worker);
    if (file_system == nullptr || limit == limits.min_free_bytes.end()) continue;
    const uint64_t total_size = total_sizes[file_system] += size;
    const uint64_t unreported_bytes = file_system->copy_bytes + file_system->recent_bytes;
    if (limit->second + unreported_bytes + total_size > file_system->free_bytes) return worker;
  }
  return std::nullopt;
}

void DiskSpaceLedger::reserve_copy(WorkerId worker, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  WorkerAccount& account = accounts_[worker];
  account.copy_bytes += size;
  if (account.file_system != nullptr) account.file_system->copy_bytes += size;
}

void DiskSpaceLedger::release_copy(WorkerId worker, uint64_t size, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  ended_copies_.push_back({now, worker, size});
}

void DiskSpaceLedger::cancel_copy(WorkerId worker, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  WorkerAccount& account = accounts_[worker];
  account.copy_bytes -= size;
  if (account.file_system != nullptr) account.file_system->copy_bytes -= size;
}

void DiskSpaceLedger::set_summary_bytes(const std::map<WorkerId, uint64_t>& byte_counts) {
  const std::scoped_lock lock(mutex_);
  for (WorkerAccount& account : accounts_ | std::views::values) account.summary_bytes = 0;
  for (const auto& [worker, byte_count] : byte_counts) accounts_[worker].summary_bytes = byte_count;
}

bool DiskSpaceLedger::has_space_for_summaries(WorkerId worker) const {
  std::unique_lock lock(mutex_);
  const FileSystem* file_system = find_file_system(worker);
  const uint64_t margin_bytes = file_system == nullptr ? 0 : file_system->get_capacity_bytes() / kSummaryMarginDivisor;
  lock.unlock();
  return has_space_for_copy(worker, margin_bytes, CopyPurpose::kSubstitute);
}

void DiskSpaceLedger::set_output_demand(const OutputDemand& demand, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  output_demand_bytes_ = demand.output_bytes;
  const double demand_bytes = demand.output_bytes + demand.scratch_bytes;
  if (demand_bytes < peak_demand_bytes_ && now - peak_demand_time_ <= kReportDelay) return;
  peak_demand_bytes_ = demand_bytes;
  peak_demand_time_ = now;
}

double DiskSpaceLedger::sum_capacity_bytes() const {
  uint64_t size = 0;
  for (const FileSystem& file_system : file_systems_ | std::views::values) size += file_system.get_capacity_bytes();
  return static_cast<double>(size);
}

double DiskSpaceLedger::estimate_deleted_bytes() const {
  if (report_time_ - ended_batch_.end_time >= kDeletionDelay) return 0;
  return std::clamp(ended_batch_.capacity_bytes - sum_capacity_bytes(), 0.0, ended_batch_.scratch_bytes);
}

std::optional<PlanningSpace> DiskSpaceLedger::get_planning_space(const OutputDestination& output) const {
  const std::scoped_lock lock(mutex_);
  if (file_systems_.empty()) return std::nullopt;
  PlanningSpace space;
  const auto deleted_bytes_per_worker = static_cast<uint64_t>(estimate_deleted_bytes()) / report_count_;
  std::vector<std::pair<uint64_t, uint32_t>> shares;  // Per worker, with the number that share its file system.
  for (const auto& [name, file_system] : file_systems_) {
    uint64_t reserve_bytes = output.is_stored ? get_disk_reserve_bytes(file_system.total_bytes) : 0;
    if (output.rewrite_purpose)
      reserve_bytes = std::max(reserve_bytes / 2, file_system.get_rewrite_headroom_bytes(*output.rewrite_purpose));
    const uint64_t total_free_bytes = file_system.free_bytes + deleted_bytes_per_worker * file_system.worker_count;
    const uint64_t free_bytes = total_free_bytes - std::min(total_free_bytes, reserve_bytes);
    shares.insert(shares.end(), file_system.worker_count,
                  {free_bytes / file_system.worker_count, file_system.worker_count});
    space.total_free_disk_bytes += total_free_bytes;
    space.holds_exports |= output.export_file_system_id != 0 && name.second == output.export_file_system_id;
  }
  // The median, because the scheduler moves tasks away from a single full disk.
  std::ranges::sort(shares);
  std::tie(space.free_disk_bytes, space.file_system_worker_count) = shares[shares.size() / 2];
  if (output.has_parts && (output.is_stored || space.holds_exports))
    space.free_disk_bytes -=
        std::min(space.free_disk_bytes, static_cast<uint64_t>(output_demand_bytes_) / report_count_);
  return space;
}

}  // namespace tercet
