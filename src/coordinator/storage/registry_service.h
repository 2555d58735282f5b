// The leader's side of catalog/file_registry.h.
#pragma once

#include "coordinator/storage/ingest_index.h"

namespace tercet {

class RegistryService {
 public:
  RegistryService(CatalogService& catalog, IngestIndex& index) : catalog_(catalog), index_(index) {}

  ReadRegistryRequest::Response read_entries(const ReadRegistryRequest& request);
  ListUntrackedIngestsRequest::Response list_untracked_ingests(const ListUntrackedIngestsRequest& request);
  EmptyMessage write_entries(const WriteRegistryRequest& request);

 private:
  // Release 0.4.0 wrote no make_undo_key, so the undo of an ingest would be forgotten with it. A leader that starts
  // below feature version 7 writes the missing keys.
  void record_earlier_undos(const std::stop_token& stop_token);
  // Does so for the shard of `hash`, and returns the first hash of the next one, or 0.
  uint64_t record_shard_undos(const std::string& name, uint64_t hash);

  CatalogService& catalog_;
  IngestIndex& index_;
  std::jthread undo_thread_{std::bind_front(&RegistryService::record_earlier_undos, this)};
};

}  // namespace tercet
