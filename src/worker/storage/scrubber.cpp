#include "worker/storage/scrubber.h"

#include <boost/scope/scope_exit.hpp>
#include <random>

namespace tercet {
namespace {

constexpr size_t kMinFileCount = 1000;  // A pass over fewer files ends sooner.
constexpr Duration kRetryInterval = 3s;
constexpr Duration kMaxRetryDuration = 1s;

}  // namespace

Duration Scrubber::Pace::get_delay(Duration interval) const { return interval / std::max(file_count, kMinFileCount); }

bool Scrubber::Pace::start_due_scrub(Duration interval) {
  if (Clock::now() - scrub_time < get_delay(interval)) return false;
  scrub_time = Clock::now();
  return true;
}

Duration Scrubber::get_delay(Duration interval) const {
  return std::min(segment_pace_.get_delay(interval), member_pace_.get_delay(interval));
}

void Scrubber::scrub_due_files(Duration interval) {
  if (segment_pace_.start_due_scrub(interval)) scrub_next_segment();
  if (member_pace_.start_due_scrub(interval)) scrub_next_member();
  if (Clock::now() - retry_time_ >= kRetryInterval) retry_failed_files();
}

// The failure may have been transient, and the file may be the last copy.
void Scrubber::retry_failed_files() {
  const boost::scope::scope_exit restart_interval([&] { retry_time_ = Clock::now(); });
  const Clock::time_point deadline = Clock::now() + kMaxRetryDuration;
  groups_.inspect_partial_groups();
  std::vector<Path> paths = segments_.list_failed_files();
  std::ranges::shuffle(paths, std::mt19937_64(generate_random_bits()));
  for (const Path& path : paths) {
    groups_.verify_file(path);
    if (Clock::now() > deadline) return;
  }
}

void Scrubber::scrub_next_segment() {
  if (segment_listing_ == std::filesystem::directory_iterator()) {
    const size_t file_count = std::ranges::distance(segments_.open_listing());
    segment_listing_ = segments_.open_listing();
    if (std::exchange(segment_pace_.file_count, file_count) == 0 && file_count > 0) {
      std::ranges::advance(segment_listing_, generate_random_bits() % file_count, std::default_sentinel);
    }
  }
  for (const ReplicaReport& file : segments_.read_listing(segment_listing_, 1)) segments_.verify_segment(file.id);
}

// Returns no member of a group whose list is unreadable, and has that copy repaired.
std::vector<GroupMember> Scrubber::read_members(GroupId id) {
  try {
    return groups_.read_members(id);
  } catch (const Error&) {
    if (groups_.has_group(id)) groups_.inspect_group(id);
    return {};
  }
}

void Scrubber::start_group_pass() {
  member_pace_.file_count = 0;
  for (const ReplicaReport& group : groups_.list_groups()) {
    remaining_groups_.push_back(group.id);
    member_pace_.file_count += read_members(group.id).size();
  }
  std::ranges::shuffle(remaining_groups_, std::mt19937_64(generate_random_bits()));
}

void Scrubber::scrub_next_member() {
  if (!groups_.has_group(group_)) remaining_members_.clear();
  if (remaining_members_.empty() && remaining_groups_.empty()) start_group_pass();
  for (; remaining_members_.empty(); remaining_groups_.pop_back()) {
    if (remaining_groups_.empty()) return;
    group_ = remaining_groups_.back();
    for (const GroupMember& member : read_members(group_)) remaining_members_.push_back(member.info.id);
  }
  const SegmentId member = remaining_members_.back();
  remaining_members_.pop_back();
  groups_.verify_member(group_, member);
}

}  // namespace tercet
