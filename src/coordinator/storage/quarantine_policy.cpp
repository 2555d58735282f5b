#include "coordinator/storage/quarantine_policy.h"

#include <ranges>

namespace tercet {

QuarantineDeletion choose_quarantine_deletion(const CatalogService& catalog, ReplicaMap& replicas) {
  // A holder that is down may never return.
  if (!catalog.is_serving() || replicas.count_segments(GroupHealth::kUnavailable) > 0) return QuarantineDeletion::kNone;
  // After `cluster recover`, an absent worker may return with a later history that references quarantined files.
  const std::chrono::seconds duration(catalog.get_catalog().settings.quarantine_seconds);
  const auto may_have_later_history = [&](const StorageWorker& worker) {
    return !worker.has_matching_history && !replicas.is_unavailable_for(worker, duration);
  };
  const bool is_history_final =
      catalog.get_catalog().position.generation == 0 ||
      std::ranges::none_of(replicas.get_workers() | std::views::values, may_have_later_history);
  return is_history_final ? QuarantineDeletion::kEarly : QuarantineDeletion::kExpired;
}

}  // namespace tercet
