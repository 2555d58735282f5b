#pragma once

#include <map>
#include <mutex>
#include <set>

#include "metadata/metadata_store.h"
#include "protocol/missed_publication.h"
#include "rpc/http.h"
#include "rpc/server.h"

namespace tercet {

// Stored under exports/missed/, with one key for each directory and owner.
struct MissedPublicationRecord {
  static constexpr FeatureVersion kSinceVersion = 7;
  MissedPublication publication;
  std::vector<std::string> machines;  // Those that have not confirmed it.
};

// Keeps the publications that clients report as missed, until the absent exporters have confirmed them. Thread-safe.
// It lives as long as the process.
class MissedPublicationTable {
 public:
  MissedPublicationTable(MetadataStore& store, HttpServer& http_server, RpcServer& rpc_server);

 private:
  using Records = std::map<uint64_t, MissedPublicationRecord>;  // By the hash of the owner and the directory.

  void add_publication(const MissedPublication& publication, std::set<std::string> machines);
  void confirm_publications(const ConfirmMissedPublicationsRequest& request);
  ListMissedPublicationsRequest::Response list_publications(const ListMissedPublicationsRequest& request);
  // These three need `write_mutex_`. A record without machines is deleted.
  void write_records(const Records& changes);
  void apply_record(uint64_t key, const MissedPublicationRecord& record);
  // Evicts the oldest records of the owner that has the most bytes, so that no token displaces another's few.
  void evict_records();

  MetadataStore& store_;
  std::mutex write_mutex_;
  std::mutex read_mutex_;  // Never held across I/O. A change of the two members below needs both.
  Records records_;
  std::set<std::pair<std::string, uint64_t>> machine_keys_;
};

}  // namespace tercet
