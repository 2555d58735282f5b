#pragma once

#include "coordinator/storage/catalog_recovery.h"
#include "coordinator/storage/dataset_operations.h"
#include "coordinator/storage/worker_registry.h"
#include "rpc/http.h"

namespace tercet {

// Adds /v1/datasets: listing and description.
void add_dataset_queries(HttpServer& server, CatalogService& catalog, ReplicaMap& replicas);
// Adds the routes of /v1/datasets that remove or rearrange records.
void add_dataset_operations(HttpServer& server, CatalogService& catalog, OperationRunner& runner,
                            DatasetOperations& operations);

// Serves /v1/storage, /v1/recover and /v1/workers: disk use, settings, recovery and decommissioning.
class StorageRoutes {
 public:
  StorageRoutes(HttpServer& server, CatalogService& catalog, ReplicaMap& replicas, PlacementService& placement,
                Membership& membership, WorkerRegistry& registry, CatalogRecovery& recovery,
                const DatasetOperations& operations);

 private:
  Json update_settings(const HttpRequest& request, const Json& changes);
  Json describe_storage();

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  PlacementService& placement_;
};

}  // namespace tercet
