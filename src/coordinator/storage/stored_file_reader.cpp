#include "coordinator/storage/stored_file_reader.h"

#include <boost/scope/scope_exit.hpp>
#include <random>

namespace tercet {

std::vector<ReplicaSource> StoredFileReader::list_sources(SegmentId id) {
  const Lock lock = catalog_.acquire_lock();
  const GroupState* group = replicas_.find_group(id);
  if (group == nullptr) throw_error(ErrorCode::kNotFound, "file {:016x} was deleted", id);
  std::vector<ReplicaSource> sources;
  for (const WorkerId holder : group->holders) {
    const StorageWorker& worker = replicas_.get_worker(holder);
    if (!replicas_.is_down_for(worker, 0s)) sources.push_back({holder, worker.info.description.address});
  }
  std::ranges::shuffle(sources, std::minstd_rand(generate_random_bits()));
  return sources;
}

void StoredFileReader::read_file(SegmentId id, const ReplicaReader::Consumer& consume) {
  while (list_sources(id).empty()) {
    Lock lock = catalog_.acquire_lock();
    if (!replicas_.is_inventory_pending()) break;
    catalog_.wait_for_progress(lock, 50ms);
  }
  std::vector<std::pair<GroupId, WorkerId>> damaged_sources;
  const boost::scope::scope_exit report_damage([&] {
    const Lock lock = catalog_.acquire_lock();
    for (const auto& [group, worker] : damaged_sources) replicas_.suspect_copy(group, worker);
  });
  ReplicaReader(client_, peer_failures_, {}, damaged_sources)
      .read_file({.group = id, .member = id}, list_sources(id), consume);
}

}  // namespace tercet
