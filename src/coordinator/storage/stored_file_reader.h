#pragma once

#include "catalog/replica_reader.h"
#include "coordinator/storage/catalog_service.h"

namespace tercet {

// Lets the leader read a file that is a group by itself: a table, or a part of stored output. Takes the catalog's lock.
class StoredFileReader {
 public:
  StoredFileReader(CatalogService& catalog, ReplicaMap& replicas, const Credentials& credentials)
      : catalog_(catalog), replicas_(replicas), client_(credentials, kMiB) {}

  // Returns the holders of file `id` that are up, in random order.
  std::vector<ReplicaSource> list_sources(SegmentId id);
  // As ReplicaReader::read_file. A new leader first waits for the workers' reports.
  void read_file(SegmentId id, const ReplicaReader::Consumer& consume);

 private:
  CatalogService& catalog_;
  ReplicaMap& replicas_;
  RpcClient client_;
  PeerFailures peer_failures_;
};

}  // namespace tercet
