#include "coordinator/jobs/batch_snapshots.h"

#include <spdlog/spdlog.h>

#include "coordinator/storage_service.h"

namespace tercet {
namespace {

std::set<std::string> list_datasets(const Manifest& manifest) {
  return {std::from_range, std::views::transform(manifest.jobs, &JobSpec::dataset)};
}

}  // namespace

DatasetSnapshots pin_readable_snapshots(StorageService& storage, const BatchSummary& summary) {
  DatasetSnapshots snapshots;
  for (const std::string& dataset : summary.held_datasets) {
    try {
      if (auto snapshot = storage.pin_snapshot(dataset, summary.sequence)) snapshots[dataset] = std::move(snapshot);
    } catch (const Error& error) {  // A batch from a rolled-back etcd must not stop the leader.
      spdlog::warn("snapshot_lost batch={} error={:?}", summary.id, std::string_view(error.what()));
    }
  }
  return snapshots;
}

DatasetSnapshots pin_manifest_snapshots(StorageService& storage, const Manifest& manifest, uint64_t sequence) {
  DatasetSnapshots snapshots;
  std::optional<Error> conflict;
  for (const std::string& dataset : list_datasets(manifest)) {
    try {
      if (auto snapshot = storage.pin_snapshot(dataset, sequence)) snapshots[dataset] = std::move(snapshot);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kConflict) throw;
      conflict = error;
    }
  }
  if (conflict && snapshots.empty()) {
    throw_error(ErrorCode::kConflict, "{}; `tercet batch rerun --current-data` reads a new snapshot", conflict->what());
  }
  return snapshots;
}

std::vector<std::string> list_unreadable_datasets(StorageService& storage, const Manifest& manifest,
                                                  const DatasetSnapshots& snapshots, uint64_t latest_sequence) {
  std::vector<std::string> datasets;
  for (const std::string& dataset : list_datasets(manifest)) {
    if (!snapshots.contains(dataset) && storage.pin_snapshot(dataset, latest_sequence)) datasets.push_back(dataset);
  }
  return datasets;
}

SnapshotHolds hold_snapshots(StorageService& storage, const DatasetSnapshots& snapshots, uint64_t sequence) {
  SnapshotHolds holds;
  for (const auto& [dataset, snapshot] : snapshots)
    holds.emplace_back(dataset, storage.hold_snapshot(dataset, sequence));
  return holds;
}

}  // namespace tercet
