#include "catalog/dataset_group.h"

#include "catalog/packed_list.h"
#include "storage/block_packer.h"

namespace tercet {

GroupMember DatasetGroup::get_single_member() const {
  return {.info = info.get_segment(),
          .time_bounds = info.time_bounds,
          .runs = runs.empty() ? std::vector<RowRun>{{ingest_sequences.first, info.record_count}} : runs};
}

DatasetGroup summarize_members(GroupId id, std::span<const GroupMember> members) {
  DatasetGroup group{.info = {.id = id, .time_bounds = kEmptyBounds}, .run_count = 0};
  GroupInfo& info = group.info;
  for (const GroupMember& member : members) {
    ++info.member_count;
    info.size += member.info.size;
    info.record_count += member.info.record_count;
    info.retraction_count += member.info.retraction_count;
    info.time_bounds = merge_bounds(info.time_bounds, member.time_bounds);
    info.digest += hash_member_id(member.info.id);
    info.sort_key_id = member.info.sort_key_id;
    info.sorted_run_count += member.info.sorted_run_count;
    group.run_count += member.runs.size();
    for (const RowRun& run : member.runs) {
      group.ingest_sequences = {.first = std::min(group.ingest_sequences.first, run.sequence),
                                .last = std::max(group.ingest_sequences.last, run.sequence)};
    }
  }
  if (info.is_single_segment() && group.run_count > 1) group.runs = members[0].runs;
  return group;
}

void save(MessageWriter& writer, const std::vector<DatasetGroup>& groups) { save_packed_list(writer, groups); }

void load(MessageReader& reader, std::vector<DatasetGroup>& groups) { load_packed_list(reader, groups); }

void save(MessageWriter& writer, const std::shared_ptr<const RecordFilter>& filter) {
  writer(filter ? std::optional(*filter) : std::nullopt);
}

void load(MessageReader& reader, std::shared_ptr<const RecordFilter>& filter) {
  std::optional<RecordFilter> value;
  reader(value);
  filter = value ? std::make_shared<const RecordFilter>(std::move(*value)) : nullptr;
}

bool DeletionRule::may_delete_rows(const GroupMember& member) const {
  if (filter) return match_counts.value().contains(member.info.id);
  return (!watermark || member.time_bounds.minimum < *watermark) &&
         std::ranges::any_of(member.runs, [&](const RowRun& run) { return sequences.has_sequence(run.sequence); });
}

bool DeletionRule::may_delete_rows(const DatasetGroup& group) const {
  if (filter) {
    const WordBounds& times = group.info.time_bounds;
    return std::max(times.minimum, filter->time_bounds.minimum) <= std::min(times.maximum, filter->time_bounds.maximum);
  }
  if (watermark && group.info.time_bounds.minimum >= *watermark) return false;
  const SequenceRange& own = group.ingest_sequences;
  if (std::max(own.first, sequences.first) > std::min(own.last, sequences.last)) return false;
  return group.runs.empty() || may_delete_rows(group.get_single_member());
}

bool DeletionRule::deletes_all_rows(const GroupMember& member) const {
  if (filter) return may_delete_rows(member) && match_counts.value().at(member.info.id) == member.info.record_count;
  return (!watermark || member.time_bounds.maximum < *watermark) &&
         std::ranges::all_of(member.runs, [&](const RowRun& run) { return sequences.has_sequence(run.sequence); });
}

bool DeletionRule::deletes_all_rows(const DatasetGroup& group) const {
  return !filter && (!watermark || group.info.time_bounds.maximum < *watermark) &&
         sequences.has_sequence(group.ingest_sequences.first) && sequences.has_sequence(group.ingest_sequences.last);
}

}  // namespace tercet
