#include "coordinator/isolation_detector.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace tercet {
namespace {

constexpr Duration kIsolationTimeout = 3s;
// Longer than a worker takes to try every coordinator once.
constexpr Duration kComplaintLifetime = 4s;
// A new leader answers polls before it loads the catalog, but a worker may still be waiting for other coordinators.
constexpr Duration kStartTimeout = 20s;

}  // namespace

IsolationDetector::IsolationDetector(RpcServer& server, Path config_path) : config_path_(std::move(config_path)) {
  server.add_handler<PollRequest>(
      HandlerKind::kInline, [this](const PollRequest& request, ByteSpan, const Responder& responder) {
        const std::scoped_lock lock(mutex_);
        complaints_[request.description.id] = {Clock::now(), request.contact, request.description.name};
        responder.send_error({ErrorCode::kNotLeader, "this coordinator is a standby"});
      });
}

void IsolationDetector::refresh_configured_names() try {
  const auto write_time = std::filesystem::last_write_time(config_path_);
  if (write_time == config_write_time_) return;
  const ProcessConfig config = read_process_config(config_path_);
  configured_names_ = {std::from_range, config.workers | std::views::transform(&WorkerEndpoint::id)};
  removed_worker_count_ = config.removed_workers.size();
  config_write_time_ = write_time;
} catch (const std::exception& exception) {
  spdlog::debug("config_not_reloaded error={:?}", std::string_view(exception.what()));
}

bool IsolationDetector::is_leader_isolated(uint64_t leader_epoch) {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  if (std::exchange(epoch_, leader_epoch) != leader_epoch) epoch_time_ = now;
  size_t complaint_count = 0;
  size_t configured_complaint_count = 0;
  size_t worker_count = 0;
  for (const auto& [worker, complaint] : complaints_) {
    const LeaderContact& contact = complaint.contact;
    if (now - complaint.time > kComplaintLifetime || Duration(contact.silence_ms) < kIsolationTimeout) continue;
    if (contact.epoch != leader_epoch && now - epoch_time_ < kStartTimeout) continue;
    if (++complaint_count == 1) refresh_configured_names();
    configured_complaint_count += configured_names_.count(complaint.worker_name);
    worker_count = std::max<size_t>(worker_count, contact.worker_count);
  }
  if (worker_count == 0) return false;
  if (2 * complaint_count > worker_count) return true;
  // A worker that was cut off before it learned of a decommission reports too high a `worker_count`. A configuration
  // whose removals do not explain that count is itself outdated.
  return worker_count <= configured_names_.size() + removed_worker_count_ &&
         2 * configured_complaint_count > configured_names_.size();
}

}  // namespace tercet
