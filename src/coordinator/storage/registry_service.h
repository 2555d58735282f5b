// The leader's side of catalog/file_registry.h.
#pragma once

#include <future>

#include "catalog/index_listing.h"
#include "coordinator/storage/ingest_index.h"

namespace tercet {

class RegistryService {
 public:
  RegistryService(CatalogService& catalog, IngestIndex& index) : catalog_(catalog), index_(index) {}

  ReadRegistryRequest::Response read_entries(const ReadRegistryRequest& request);
  ListUntrackedIngestsRequest::Response list_untracked_ingests(const ListUntrackedIngestsRequest& request);
  ListFirstRecordsRequest::Response list_first_records(const ListFirstRecordsRequest& request);
  ListIngestsRequest::Response list_ingests(const ListIngestsRequest& request);
  EmptyMessage write_entries(const WriteRegistryRequest& request);
  // Waits for the end of record_earlier_undos, and throws kUnavailable after a timeout.
  void wait_for_undo_scan() const;

 private:
  // Passes each entry in the shard of `hash` to `visit_entry`, and returns the first hash of the next shard, or 0.
  uint64_t visit_shard(const std::string& name, uint64_t hash,
                       const std::function<void(const IndexEntry&)>& visit_entry);
  // Release 0.4.0 wrote no make_undo_key, so the undo of an ingest would be forgotten with it. A leader that starts
  // below feature version 7 writes the missing keys.
  void record_earlier_undos(const std::stop_token& stop_token);
  // Does so for the shard of `hash`, and returns the first hash of the next one, or 0.
  uint64_t record_shard_undos(const std::string& name, uint64_t hash);

  CatalogService& catalog_;
  IngestIndex& index_;
  std::mutex shard_mutex_;  // Limits visit_shard to the memory of one shard. It precedes the catalog's lock.
  std::promise<void> undo_scan_promise_;
  const std::shared_future<void> undo_scan_end_ = undo_scan_promise_.get_future();
  std::jthread undo_thread_{[this](const std::stop_token& stop_token) {
    record_earlier_undos(stop_token);
    if (!stop_token.stop_requested()) undo_scan_promise_.set_value();
  }};
};

}  // namespace tercet
