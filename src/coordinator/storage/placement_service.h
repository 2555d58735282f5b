#pragma once

#include "coordinator/storage/catalog_service.h"

namespace tercet {

// Keeps the copyset table in step with the membership, and chooses where new files go. All methods need the catalog's
// lock.
class PlacementService {
 public:
  PlacementService(const ProcessConfig& config, CatalogService& catalog, ReplicaMap& replicas, Membership& membership);

  // Copies the workers' states to the replica map if they changed, or if the copy is a second old.
  void refresh_workers();
  // Also stores a new table if the workers' states demand one. The catalog must be serving.
  void refresh_copysets();

  // Returns the next copyset in rotation.
  GroupPlacement choose_placement(uint32_t replica_count);
  // Returns the copyset that contains the most of the holders of `segment`.
  GroupPlacement match_placement(const StoredSegment& segment);
  // Throws unless workers in two domains can take data.
  void check_capacity();
  // Offers `count` consecutive copysets to a client. Throws as check_capacity.
  std::vector<PlacementOffer> offer_placements(size_t count);
  // Returns the addresses that can take the second copy of a file on `writer`: in other domains, the copyset's first.
  std::vector<std::string> list_peer_addresses(uint32_t copyset_index, WorkerId writer, bool may_use_reserve = false);
  // Returns those addresses for each of the copysets of `writer` in turn.
  std::vector<std::string> list_peer_addresses(WorkerId writer, bool may_use_reserve);
  std::vector<std::string> list_slow_addresses() const;

 private:
  bool can_take_file(const StorageWorker& worker, bool may_use_reserve = false) const;
  // Of the `workers` that have different domains, those behind slow links come last.
  std::vector<std::string> list_addresses(std::span<const WorkerId> workers);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  Membership& membership_;
  size_t configured_machine_count_;
  uint64_t membership_version_ = 0;
  Clock::time_point refresh_time_;
  bool is_table_outdated_ = true;
  uint64_t next_copyset_index_ = generate_random_bits() >> 32;
  std::map<WorkerId, uint64_t> rotation_indexes_;
  CopysetTable indexed_table_;
  std::map<WorkerId, std::vector<uint32_t>> worker_copysets_;  // Of `indexed_table_`.
};

}  // namespace tercet
