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
  using Records = std::map<std::string, MissedPublicationRecord>;  // By etcd key.

  void add_publication(const MissedPublication& publication, std::set<std::string> machines);
  void confirm_publications(const ConfirmMissedPublicationsRequest& request);
  std::vector<MissedPublication> list_publications(const std::string& machine);
  // A record without machines is deleted. The caller holds `write_mutex_`.
  void write_records(const Records& changes);

  MetadataStore& store_;
  std::mutex write_mutex_;
  std::mutex read_mutex_;  // Never held across I/O. A change of `records_` needs both.
  Records records_;
};

}  // namespace tercet
