#pragma once

#include "worker/storage/group_store.h"

namespace tercet {

// Verifies each of a worker's files once per interval. The first pass starts at a random file, so that a worker that
// restarts often still reaches all of them. Not thread-safe.
class Scrubber {
 public:
  Scrubber(SegmentStore& segments, GroupStore& groups) : segments_(segments), groups_(groups) {}

  // Returns the time between two calls of scrub_due_files that completes a pass in `interval`.
  Duration get_delay(Duration interval) const;
  // Verifies at most one single segment and one member of a group, and every few seconds retries failed files.
  void scrub_due_files(Duration interval);

 private:
  struct Pace {
    Clock::time_point scrub_time = Clock::now();
    size_t file_count = 0;

    Duration get_delay(Duration interval) const;
    // Returns whether a file is due, and if so starts the next delay.
    bool start_due_scrub(Duration interval);
  };

  void scrub_next_segment();
  void scrub_next_member();
  void start_group_pass();
  void retry_failed_files();
  std::vector<GroupMember> read_members(GroupId id);

  SegmentStore& segments_;
  GroupStore& groups_;
  Pace segment_pace_;
  Pace member_pace_;
  Clock::time_point retry_time_ = Clock::now();
  std::filesystem::directory_iterator segment_listing_;
  std::vector<GroupId> remaining_groups_;
  GroupId group_ = 0;
  std::vector<SegmentId> remaining_members_;  // Of `group_`.
};

}  // namespace tercet
