// A dataset's segment groups, and which ingests their rows came from. These types are stored; see dataset_catalog.h.
#pragma once

#include "base/message.h"
#include "storage/stored_segment.h"

namespace tercet {

inline constexpr uint64_t kNeverRemoved = UINT64_MAX;
// These bound a member list, which a worker holds in memory.
inline constexpr size_t kMaxGroupMemberCount = 2048;
inline constexpr size_t kMaxGroupRunCount = 16'384;

struct GroupMember {
  SegmentInfo info;
  WordBounds time_bounds;
  std::vector<RowRun> runs;  // They cover all rows: in order, unless the segment stores each row's sequence.
};

// Says which workers should hold a group.
struct GroupPlacement {
  uint32_t copyset_index = 0;
  uint32_t copyset_count = 1;  // The size of the copyset table when `copyset_index` was chosen.
  uint32_t replica_count = 0;
};

struct DatasetGroup {
  GroupInfo info;
  GroupPlacement placement;
  SequenceRange ingest_sequences;  // Bounds the sequences of the members' runs.
  uint64_t run_count = 1;
  std::vector<RowRun> runs;  // Set only for a single segment with several runs; a member list holds the others'.
  uint64_t added_sequence = 0;
  uint64_t removed_sequence = kNeverRemoved;

  // Valid if `info` is a single segment.
  GroupMember get_single_member() const;
};

// Returns the group `id` of `members`, without its placement.
DatasetGroup summarize_members(GroupId id, std::span<const GroupMember> members);

// A list of groups is encoded by field and bit-packed.
void save(MessageWriter& writer, const std::vector<DatasetGroup>& groups);
void load(MessageReader& reader, std::vector<DatasetGroup>& groups);

struct RecordFilter {
  Schema schema;
  std::string where;
  WordBounds time_bounds;  // Of the records that `where` can select.
};

// The steps of a deletion share one filter.
void save(MessageWriter& writer, const std::shared_ptr<const RecordFilter>& filter);
void load(MessageReader& reader, std::shared_ptr<const RecordFilter>& filter);

using MatchCounts = std::map<SegmentId, uint64_t>;  // The rows that a filter selects, of each segment that has any.

// Deletes the rows of the ingests in `sequences`; with a `watermark`, only those whose time is below it. The default
// deletes nothing.
struct DeletionRule {
  SequenceRange sequences;
  std::optional<Word> watermark;
  // If set, only its rows are deleted. `sequences` is then kAllSequences, and there is no watermark.
  std::shared_ptr<const RecordFilter> filter;
  std::optional<MatchCounts> match_counts;  // Of `filter`, in a rule for one group whose rows a worker has read.

  // The methods below judge by bounds: may_delete_rows has false positives, and deletes_all_rows false negatives.
  bool may_delete_rows(const GroupMember& member) const;
  bool may_delete_rows(const DatasetGroup& group) const;
  bool deletes_all_rows(const GroupMember& member) const;
  bool deletes_all_rows(const DatasetGroup& group) const;
};

}  // namespace tercet
