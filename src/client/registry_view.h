#pragma once

#include "catalog/dataset_upload.h"
#include "catalog/index_listing.h"
#include "client/cluster_client.h"

namespace tercet {

// A file of an ingest that the registry may not cover.
struct UntrackedFile : IngestedFile {
  bool is_undone = false;
};
using UntrackedFiles = std::multimap<std::pair<uint64_t, uint64_t>, UntrackedFile>;  // By record count and checksum.

// The result of all pages of ListIngestsRequest.
struct IngestListing {
  std::map<uint64_t, ListedIngest> ingests;         // By ordinal.
  std::vector<ListedDigest> files;                  // Ascending. Each has its ingest in `ingests`.
  std::map<uint64_t, uint64_t> file_record_counts;  // Their sum, by ordinal.
  std::vector<ListedGrowth> growths;
  std::vector<ListedDigest> retractions;  // Those of `retraction_ids` that are not undone, the oldest first.
};

// The entries that a client has read of a dataset's file registry.
class RegistryView {
 public:
  // The ingest `replaced_id`, unless that is empty, appears as undone.
  RegistryView(ClusterClient& cluster, std::string dataset, std::string replaced_id = "")
      : cluster_(cluster), dataset_(std::move(dataset)), replaced_id_(std::move(replaced_id)) {}

  // Omits the keys whose entries it has.
  void fetch_entries(std::span<const RegistryKey> keys);
  // Returns null unless `key` was fetched and has an entry.
  const RegistryMatch* find_entry(const RegistryKey& key) const;
  // Returns the `record_count` of that entry's version, or 0.
  uint64_t get_counter(const RegistryKey& key) const;
  // Fetches the keys of each list, so that get_list returns their existing entries without a lookup per key.
  void fetch_lists(const std::map<RegistryKey, std::vector<RegistryKey>>& key_lists);
  std::span<const RegistryMatch* const> get_list(const RegistryKey& list_key) const;  // Empty unless fetched.
  // Returns the files of remembered ingests, undone or not, that match `digests`, by index in `digests`.
  std::map<size_t, IngestedFile> fetch_ingested_files(std::span<const InputFileDigest> digests);
  // Reads the whole index at the first call, if it has such files.
  const UntrackedFiles& fetch_untracked_files();
  // These two read the whole index once. The first returns the ascending results of ListFirstRecordsRequest. The second
  // returns null if the leader is of release 0.4.0, and may do so if it has forgotten `required_ingest_id`.
  std::span<const uint64_t> fetch_first_records();
  const IngestListing* fetch_ingests(const std::string& required_ingest_id = "");
  // Precedes the commit of a new ingest `ingest_id`. Gives the fetched versions with that ID the one that the leader
  // will return for them; see kUndoneIngestId.
  void release_ingest_id(const std::string& ingest_id);
  // Stores entries that describe records which are already stored. The leader ignores them after a conflicting change.
  void write_entries(std::span<const RegistryEntry> entries);

  // Returns the position since which no fetched entry may change, for conclusions from this view to hold.
  RegistryPosition get_position() const { return position_.value_or(RegistryPosition()); }
  // The guard misses a restore to a state after the position, and any restore before feature version 7. This reads the
  // affected entries again, and returns whether one has vanished, or one of `guard_keys` has changed.
  bool is_outdated(std::vector<RegistryKey> guard_keys);
  // See ReadRegistryRequest::Response.
  int64_t get_untracked_commit_time() const { return untracked_commit_time_; }
  bool has_forgotten_ingests() const { return has_forgotten_ingests_; }
  bool has_replaced_ingest() const { return !replaced_id_.empty(); }

 private:
  ReadRegistryRequest::Response read_registry(const ReadRegistryRequest& request);

  ClusterClient& cluster_;
  std::string dataset_;
  std::string replaced_id_;
  std::optional<RegistryPosition> position_;  // Of the first response.
  std::map<RegistryKey, RegistryMatch> matches_;
  // For the lookups that the history of `position_` does not cover: the result's hash, or 0 if it had no entry.
  std::vector<std::pair<RegistryKey, uint64_t>> lookup_hashes_;
  std::map<RegistryKey, std::vector<const RegistryMatch*>> lists_;  // These point into `matches_`.
  std::optional<UntrackedFiles> untracked_files_;
  std::optional<std::vector<uint64_t>> first_records_;
  std::optional<IngestListing> ingests_;
  int64_t untracked_commit_time_ = 0;
  bool has_forgotten_ingests_ = false;
};

}  // namespace tercet
