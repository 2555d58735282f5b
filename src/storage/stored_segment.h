// Stored segments, as the catalog, the scheduler, the workers and the client describe them to each other.
#pragma once

#include <map>

#include "base/hash.h"
#include "record/summary.h"
#include "storage/file_location.h"
#include "storage/segment.h"

namespace tercet {

// A *segment group* is the catalog's unit: an immutable list of one dataset's segments, its *members*, which the same
// workers hold. The leader knows only a group's totals, and its replicas keep the member list. A change of the members
// makes a new version of the group, with a new ID.
//
// Groups and segments share one ID space. A segment that is not yet in a larger group is a group with its own ID.
using GroupId = uint64_t;

// Returns a member's term of GroupInfo::digest. It equals the segment's term of Coverage::id_hash_sum.
constexpr uint64_t hash_member_id(SegmentId id) { return mix_bits(~id); }

struct GroupInfo {
  GroupId id = 0;
  uint32_t member_count = 0;
  uint64_t size = 0;  // Of the members' files, in bytes.
  uint64_t record_count = 0;
  uint64_t retraction_count = 0;
  WordBounds time_bounds;  // Of the word that find_time_word returns; meaningless if the schema has none.
  uint64_t digest = 0;     // The sum of hash_member_id over the members.
  SinceVersion<6> since_version_6;
  uint32_t sort_key_id = 0;  // Of every member.
  uint32_t sorted_run_count = 0;

  // Returns whether the group is one segment file, without a member list.
  bool is_single_segment() const { return member_count == 1 && digest == hash_member_id(id); }
  // Valid if is_single_segment.
  SegmentInfo get_segment() const {
    return {id, size, record_count, retraction_count, {}, sort_key_id, sorted_run_count};
  }
};

constexpr GroupInfo make_single_segment_group(const SegmentInfo& info, WordBounds time_bounds = {}) {
  return {.id = info.id,
          .member_count = 1,
          .size = info.size,
          .record_count = info.record_count,
          .retraction_count = info.retraction_count,
          .time_bounds = time_bounds,
          .digest = hash_member_id(info.id),
          .sort_key_id = info.sort_key_id,
          .sorted_run_count = info.sorted_run_count};
}

// Consecutive members of a group. Every replica lists the members in the same order.
struct GroupRange {
  GroupInfo group;
  uint32_t first_member = 0;
  uint32_t member_count = 0;
};

// A member of a group on this worker's disk.
struct LocalSegment {
  SegmentInfo info;
  WordBounds time_bounds;
  GroupId group = 0;
  Path path;
  std::vector<RowRun> runs;  // Empty for a single segment, whose runs are in the catalog.
};

// Relates a snapshot to the earlier ones of its dataset.
struct SnapshotHistory {
  uint64_t dataset_id = 0;  // Differs between clusters, between datasets of one name, and after `cluster recover`.
  std::vector<RecordRemoval> removals;
  bool has_time_word = false;
  std::vector<SequenceRange> group_sequences;           // For each group, bounds of its ingests.
  std::map<GroupId, std::vector<RowRun>> segment_runs;  // Of the single segments that have several runs.
  std::map<uint64_t, uint64_t> term_hashes;             // Of the catalog's terms, by the first sequence of each.

  // Returns the hash of the term that issued `sequence`, or 0 if that term is forgotten. A restored or copied catalog
  // issues the same sequences again, but in other terms. So the sequence and this hash identify all earlier changes.
  uint64_t find_term_hash(uint64_t sequence) const {
    const auto next = term_hashes.upper_bound(sequence);
    return next == term_hashes.begin() ? 0 : std::prev(next)->second;
  }
};

// An immutable view of a dataset. Its segments are not deleted while a shared_ptr to it exists.
struct DatasetSnapshot {
  Schema schema;
  uint64_t sequence = 0;
  RecordSummary summary;
  std::vector<GroupInfo> groups;         // Ascending by ID, and so in the same order on every leader.
  Word watermark = 0;                    // As of `sequence`; 0 if nothing had expired.
  Word truncation_watermark = 0;         // Records below this time have expired without being folded.
  std::vector<uint32_t> sort_key_words;  // Of the current sort key, which takes no sequence.
  SnapshotHistory history;
  TimeMaxima expired_times;  // Upper bounds on the secondary times of the expired records.

  RecordCell get_group_cell(size_t group_index) const {
    return {history.has_time_word ? get_day_range(groups[group_index].time_bounds) : DayRange(),
            history.group_sequences.at(group_index)};
  }
};

// A worker's statement that it has fsynced a segment.
struct ReplicaReceipt {
  WorkerId worker = 0;
  uint64_t incarnation = 0;
  uint64_t change_count = 0;  // Of its SegmentStore at that time; orders the receipt among the worker's reports.
};

struct StoredSegment {
  SegmentInfo info;
  std::vector<ReplicaReceipt> receipts;
};

// Where a new segment goes. `peer_addresses` are tried in order, and each is on another machine than the writer.
struct SegmentPlacement {
  SegmentId id = 0;
  std::vector<std::string> peer_addresses;
  bool may_use_reserve = false;  // For the output of a net sort, which frees more space than it takes.
};

// Streams a stored segment from a worker. The payload is the segment file.
struct ReadSegmentRequest {
  static constexpr std::string_view kMethod = "segment.read";
  using Response = FileLocation;
  SegmentId id = 0;
  bool has_payload = true;  // False for a reader that tries the location first.
};

// Returns the free space below which a file system of `total_bytes` accepts no new data.
constexpr uint64_t get_disk_reserve_bytes(uint64_t total_bytes) {
  return std::min<uint64_t>(total_bytes / 50, 8 * kGiB);
}

}  // namespace tercet
