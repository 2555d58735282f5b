// Reads the catalog from etcd, at once on a new leader, or continually on a standby.
#pragma once

#include <set>
#include <thread>

#include "metadata/metadata_store.h"
#include "migrations/catalog_migration.h"

namespace tercet {

inline constexpr const char* kCheckpointKey = "storage/v1/checkpoint";
// Written with each checkpoint, so that a reader notices a new one without reading it.
inline constexpr const char* kCheckpointHashKey = "storage/v1/checkpoint_hash";
inline constexpr const char* kChangePrefix = "storage/v1/changes/";

struct CatalogHistory {
  // Makes this equal to the history in etcd, which can also have been rolled back or replaced. Reads only the new
  // changes if it can. `stream` stays empty if etcd has no catalog.
  void read_updates(MetadataReader& reader);

  DatasetCatalog catalog;
  Bytes stream;  // A checkpoint and every later change.
  size_t checkpoint_size = 0;
  HistoryPosition checkpoint_position;
  std::set<std::string> key_prefixes;  // Of the changes in etcd.
  std::string last_key;
  uint64_t last_value_hash = 0;
  uint64_t read_bytes = 0;  // By the last call of read_updates.
};

// Keeps a standby's copy of the history current, so that a takeover does not have to load it.
class CatalogFollower {
 public:
  // Called on the follower's thread after each successful read.
  using UpdateHandler = std::function<void(MetadataReader&, const DatasetCatalog&)>;

  CatalogFollower(const ProcessConfig& config, UpdateHandler handle_update);
  // Stops following. The result may be outdated or empty.
  CatalogHistory take_history();

 private:
  CatalogHistory history_;
  std::jthread thread_;
};

}  // namespace tercet
