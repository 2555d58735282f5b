#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "coordinator/storage_service.h"
#include "protocol/missed_publication.h"
#include "rpc/http.h"
#include "rpc/server.h"

namespace tercet {

// The catalog stores one for each directory and owner, so `cluster recover` restores it.
struct MissedPublicationRecord {
  static constexpr FeatureVersion kSinceVersion = 7;
  MissedPublication publication;
  std::vector<std::string> machines;  // Those that have not confirmed it.
};

// Keeps the publications that clients report as missed, until the absent exporters have confirmed them. Thread-safe.
// It lives as long as the process.
class MissedPublicationTable {
 public:
  MissedPublicationTable(const ProcessConfig& config, StorageService& storage, HttpServer& http_server,
                         RpcServer& rpc_server);

 private:
  using Records = std::map<uint64_t, MissedPublicationRecord>;  // By the hash of the owner and the directory.

  void add_publication(const MissedPublication& publication, std::set<std::string> machines);
  void confirm_publications(const ConfirmMissedPublicationsRequest& request);
  ListMissedPublicationsRequest::Response list_publications(const ListMissedPublicationsRequest& request);
  // These four need `write_mutex_`. The first reads the catalog's records initially and after a recovery.
  void load_records();
  // A record without machines is deleted.
  void write_records(const Records& changes);
  void apply_record(uint64_t key, const MissedPublicationRecord& record);
  // Evicts the oldest records of the owner that has the most bytes, so that no token displaces another's few.
  void evict_records();

  StorageService& storage_;
  std::mutex write_mutex_;
  std::optional<uint64_t> generation_;  // Of the catalog that `records_` is from.
  std::mutex read_mutex_;               // Never held across I/O. A change of the two members below needs both.
  Records records_;
  std::set<std::pair<std::string, uint64_t>> machine_keys_;
  std::jthread load_thread_;
};

}  // namespace tercet
