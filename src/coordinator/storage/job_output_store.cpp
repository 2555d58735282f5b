#include "coordinator/storage/job_output_store.h"

#include <ranges>

namespace tercet {
namespace {

// How long commit_output waits for a worker that has yet to reconcile with this leader.
constexpr Duration kReconciliationTimeout = 8s;
constexpr UploadId kOutputUploadBit = UploadId{1} << 40;

// Outputs with a common part come from one plan, and so are equal. Another plan divides the rows differently.
bool has_common_part(std::span<const PlacedFile> parts, std::span<const StoredSegment> segments) {
  return std::ranges::any_of(std::views::zip(parts, segments),
                             [](const auto& pair) { return std::get<0>(pair).info.id == std::get<1>(pair).info.id; });
}

}  // namespace

bool JobOutputStore::is_output_upload(UploadId upload) { return (upload & kOutputUploadBit) != 0; }

std::set<UploadId> JobOutputStore::list_open_uploads() const {
  std::set<UploadId> uploads;
  for (const OpenOutput& output : open_outputs_ | std::views::values) {
    uploads.insert(output.upload);
    uploads.insert_range(output.adopted_uploads);
  }
  return uploads;
}

void JobOutputStore::permit_reserve_use(const std::string& output_id, std::weak_ptr<const void> owner) {
  std::erase_if(reserve_owners_, [](const auto& entry) { return entry.second.expired(); });
  reserve_owners_[output_id] = std::move(owner);
}

SegmentPlacement JobOutputStore::place_segment(const std::string& output_id, WorkerId writer) {
  placement_.refresh_workers();
  OpenOutput& output = open_outputs_[output_id];
  if (output.upload == 0) output.upload = kOutputUploadBit | generate_random_bits() % kOutputUploadBit;
  const SegmentId id = make_segment_id(output.upload, output.next_index++);
  check_invariant(get_upload_id(id) == output.upload, "output \"{}\" has too many segments", output_id);
  const bool may_use_reserve = reserve_owners_.contains(output_id);
  return {id, placement_.list_peer_addresses(writer, may_use_reserve), may_use_reserve};
}

std::vector<size_t> JobOutputStore::stage_segments(const std::string& output_id,
                                                   std::span<const StoredSegment> segments) {
  placement_.refresh_workers();
  OpenOutput& output = open_outputs_[output_id];
  std::vector<size_t> missing_indexes;
  for (const auto& [index, segment] : std::views::enumerate(segments)) {
    const SegmentId id = segment.info.id;
    // An earlier leader may have collected the files, so only the workers' own reports count for them.
    const bool is_placed_here = get_upload_id(id) == output.upload;
    if (!is_placed_here) output.adopted_uploads.insert(get_upload_id(id));
    if (!replicas_.get_group(id).is_staged) {
      replicas_.stage_group(make_single_segment_group(segment.info), placement_.match_placement(segment),
                            is_placed_here ? std::span(segment.receipts) : std::span<const ReplicaReceipt>());
    }
    if (!replicas_.is_durable(id)) missing_indexes.push_back(index);
  }
  return missing_indexes;
}

std::vector<size_t> JobOutputStore::commit_output(Lock& lock, const std::string& output_id,
                                                  std::span<const StoredSegment> segments) {
  // Copying from a surviving replica is cheaper than recomputing.
  const auto is_report_expected = [&](size_t index) {
    return std::ranges::any_of(segments[index].receipts, [&](const ReplicaReceipt& receipt) {
      const StorageWorker& worker = replicas_.get_worker(receipt.worker);
      return !worker.is_reconciled && !replicas_.is_down_for(worker, kReconciliationTimeout / 2);
    });
  };
  for (const auto start_time = Clock::now();; catalog_.wait_for_progress(lock, 50ms)) {
    catalog_.check_batches_current();
    const auto& outputs = catalog_.get_catalog().outputs;
    if (outputs.contains(output_id) && has_common_part(outputs.at(output_id), segments)) break;
    std::vector<size_t> missing_indexes = stage_segments(output_id, segments);
    if (missing_indexes.empty()) {
      if (outputs.contains(output_id)) catalog_.append_change(DeleteOutput{output_id});
      CommitOutput change{output_id};
      for (const StoredSegment& segment : segments) {
        change.parts.push_back({segment.info, replicas_.get_group(segment.info.id).placement});
        // A net sort's output is deleted after its import, which needs the space of a third copy.
        change.parts.back().placement.replica_count =
            reserve_owners_.contains(output_id) ? kAcknowledgedCopyCount : kDefaultReplicaCount;
      }
      catalog_.append_change(change);
      break;
    }
    const Duration timeout =
        std::ranges::any_of(missing_indexes, is_report_expected) ? kReconciliationTimeout : kRequestWaitTime;
    if (Clock::now() - start_time > timeout) return missing_indexes;
  }
  close_output(output_id);
  catalog_.wait_until_durable(lock);
  return {};
}

void JobOutputStore::delete_output(Lock& lock, const std::string& output_id) {
  close_output(output_id);
  if (!catalog_.get_catalog().outputs.contains(output_id)) return;
  catalog_.check_batches_current();
  catalog_.append_change(DeleteOutput{output_id});
  catalog_.wait_until_durable(lock);
}

std::set<std::string> JobOutputStore::list_outputs(const std::string& prefix) const {
  std::set<std::string> ids;
  const auto add_ids = [&](const auto& outputs) {
    for (auto entry = outputs.lower_bound(prefix); entry != outputs.end() && entry->first.starts_with(prefix); ++entry)
      ids.insert(entry->first);
  };
  add_ids(catalog_.get_catalog().outputs);
  add_ids(open_outputs_);
  return ids;
}

void JobOutputStore::close_output(const std::string& output_id) {
  if (const auto output = open_outputs_.extract(output_id)) uploads_.close_upload(output.mapped().upload);
}

}  // namespace tercet
