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
  CatalogService& catalog_;
  IngestIndex& index_;
};

}  // namespace tercet
