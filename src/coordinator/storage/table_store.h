#pragma once

#include "catalog/table_file.h"
#include "coordinator/storage/placement_service.h"
#include "coordinator/storage/stored_file_reader.h"
#include "coordinator/storage/upload_table.h"
#include "rpc/server.h"

namespace tercet {

// The stored lookup tables. It also serves open_stored_table in the leader. Its methods take the catalog's lock.
class TableStore {
 public:
  TableStore(const ProcessConfig& config, CatalogService& catalog, ReplicaMap& replicas, PlacementService& placement,
             UploadTable& uploads, StoredFileReader& files, uint64_t epoch, RpcServer& server);

  // Returns the tables as of `sequence`, by default now.
  std::map<std::string, TableVersion> list_tables(uint64_t sequence = kNeverRemoved - 1);

  // Each method of this block returns its change's sequence once it is recorded. `request_hash` identifies the request.
  std::optional<uint64_t> find_change(uint64_t request_hash);
  uint64_t put_table(const std::string& name, const TableImage& image, uint64_t request_hash,
                     std::string_view token_name);
  uint64_t drop_table(const std::string& name, uint64_t request_hash, std::string_view token_name);

 private:
  SegmentId get_file_id(uint64_t content_hash);
  // Waits for a replica while none is up.
  void read_table_file(const TableReference& reference, const ReplicaReader::Consumer& consume);
  // The methods of this block release `lock` while they wait for workers.
  PlacedFile write_file(Lock& lock, SegmentId id, ByteSpan image);
  std::optional<uint64_t> find_change(Lock& lock, uint64_t request_hash);
  uint64_t commit_change(Lock& lock, SetTable change, uint64_t request_hash, std::string_view token_name);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  PlacementService& placement_;
  UploadTable& uploads_;
  StoredFileReader& files_;
  RpcClient client_;
  TableCache cache_;
};

}  // namespace tercet
