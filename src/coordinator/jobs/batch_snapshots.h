// Pins and holds the snapshots that a batch reads.
#pragma once

#include "coordinator/jobs/batch_run.h"

namespace tercet {

using SnapshotHolds = std::vector<std::pair<std::string, std::shared_ptr<const uint64_t>>>;  // With dataset names.

// Omits the datasets that did not exist at the batch's sequence, or can no longer be read as of it.
DatasetSnapshots pin_readable_snapshots(StorageService& storage, const BatchSummary& summary);
// A rerun repeats invalid jobs too, whose snapshots were not held. It fails only if no snapshot is readable.
DatasetSnapshots pin_manifest_snapshots(StorageService& storage, const Manifest& manifest, uint64_t sequence);
std::vector<std::string> list_unreadable_datasets(StorageService& storage, const Manifest& manifest,
                                                  const DatasetSnapshots& snapshots, uint64_t latest_sequence);
SnapshotHolds hold_snapshots(StorageService& storage, const DatasetSnapshots& snapshots, uint64_t sequence);

}  // namespace tercet
