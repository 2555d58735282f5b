#include "coordinator/isolation_detector.h"

#include <spdlog/spdlog.h>

#include "coordinator/membership.h"

namespace tercet {
namespace {

constexpr Duration kIsolationTimeout = 3s;
// Longer than a worker takes to try every coordinator once.
constexpr Duration kComplaintLifetime = 4s;
// A new leader answers polls before it loads the catalog, but a worker may still be waiting for other coordinators.
constexpr Duration kStartTimeout = 20s;
constexpr Duration kRefreshInterval = 500ms;
constexpr Duration kMemberListLifetime = 4s;

}  // namespace

IsolationDetector::IsolationDetector(RpcServer& server) {
  server.add_handler<PollRequest>(
      HandlerKind::kInline, [this](const PollRequest& request, ByteSpan, const Responder& responder) {
        const std::scoped_lock lock(mutex_);
        const auto now = Clock::now();
        const auto [entry, is_new] = complaints_.try_emplace(request.description.id);
        const bool is_repeated = !is_new && now - entry->second.time < Duration(request.contact.silence_ms);
        entry->second = {now, request.contact, is_repeated};
        responder.send_error({ErrorCode::kNotLeader, "this coordinator is a standby"});
      });
}

void IsolationDetector::refresh_members(MetadataReader& reader, const std::set<WorkerId>& removed_ids) try {
  std::unique_lock lock(mutex_);
  const auto now = Clock::now();
  const auto is_recent = [&](const auto& entry) { return now - entry.second.time <= kComplaintLifetime; };
  if (refresh_time_ && (now - *refresh_time_ < kRefreshInterval || std::ranges::none_of(complaints_, is_recent)))
    return;
  const uint64_t epoch = epoch_;
  lock.unlock();
  std::map<WorkerId, Duration> down_durations = read_down_durations(reader);
  lock.lock();
  if (epoch != epoch_) return;
  if (!refresh_time_) initial_down_durations_ = down_durations;
  removed_ids_ = removed_ids;
  down_durations_ = std::move(down_durations);
  refresh_time_ = Clock::now();
} catch (const std::exception& exception) {
  spdlog::debug("members_not_read error={:?}", std::string_view(exception.what()));
}

bool IsolationDetector::is_leader_isolated(uint64_t leader_epoch) {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  if (std::exchange(epoch_, leader_epoch) != leader_epoch) {
    epoch_time_ = now;
    refresh_time_.reset();
  }
  if (!refresh_time_ || now - *refresh_time_ > kMemberListLifetime) return false;
  std::set<WorkerId> complaining_ids;  // Includes new workers that have never reached a leader.
  size_t repeated_complaint_count = 0;
  for (const auto& [id, complaint] : complaints_) {
    const LeaderContact& contact = complaint.contact;
    if (now - complaint.time > kComplaintLifetime || Duration(contact.silence_ms) < kIsolationTimeout) continue;
    if (removed_ids_.contains(id) || (contact.epoch != leader_epoch && now - epoch_time_ < kStartTimeout)) continue;
    complaining_ids.insert(id);
    if (complaint.is_repeated) ++repeated_complaint_count;
  }
  size_t other_member_count = 0;
  size_t connected_count = 0;
  for (const auto& [id, down_duration] : down_durations_) {
    if (removed_ids_.contains(id) || complaining_ids.contains(id)) continue;
    ++other_member_count;
    if (down_duration == 0s || down_duration == initial_down_durations_[id]) ++connected_count;
  }
  // A worker that resumes after a pause complains once, which must not suffice even if all others are down.
  return complaining_ids.size() > other_member_count || repeated_complaint_count > connected_count;
}

}  // namespace tercet
