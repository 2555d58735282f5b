#pragma once

#include "base/keyed_mutex.h"
#include "coordinator/storage/catalog_service.h"
#include "rpc/client.h"

namespace tercet {

enum class ArchiveWrite : uint8_t {
  kFirst,
  kUpdate,  // It does nothing for a batch without an archive.
  kRepair,  // Only this waits for a recorder whose last write has timed out.
};

// The batch archives: their entries in the catalog, and their copies on the recorders. Jobs also run while only one
// machine is up, so no method waits for a recorder that is down, except that a new leader awaits the first reports. Its
// methods take the catalog's lock.
class ArchiveStore {
 public:
  // Returns an archive from etcd, or nothing if the batch has none.
  using ContentReader = std::function<std::optional<Bytes>()>;
  // By worker, the ascending content hashes of its copies.
  using Inventory = std::map<WorkerId, std::vector<uint64_t>>;

  ArchiveStore(CatalogService& catalog, ReplicaMap& replicas, MetadataStore& store, const Credentials& credentials)
      : catalog_(catalog), replicas_(replicas), store_(store), client_(credentials, kMiB) {}

  static uint64_t hash_content(ByteSpan content);

  // Returns the content hash that the catalog lists, or 0.
  uint64_t find_archive(const std::string& batch_id);
  // Returns whether the ended batch needs put_archive. If so, it throws as CatalogService::lock_for_serving.
  bool is_archive_missing(const std::string& batch_id);
  // Writes the copies, and then lists the archive, unless it was removed meanwhile. Returns the workers that have it.
  std::vector<WorkerId> put_archive(const std::string& batch_id, const ContentReader& read_content, ArchiveWrite kind);
  // Throws as CatalogService::check_batches_current if the batch has an archive.
  void remove_archive(const std::string& batch_id);
  // These two wait for the changes so far. The second gives up if too few recorders are up.
  void wait_until_durable();
  void wait_until_recorded();
  // Calls wait_until_recorded unless it has waited for the entries of all archives.
  void wait_for_entries();

  // Returns whether the repair has yet to give all archives to current recorders in two failure domains, and can do so.
  // Unlike the other methods, it needs the catalog's lock.
  bool are_copies_pending();
  // Returns whether the draining worker `id` may have an archive that no answering recorder has, as when their disks
  // are full. A worker that stays down counts as having none.
  bool may_hold_last_copy(WorkerId id);
  // Returns the copies of the recorders that answer, or nothing unless they may differ from the catalog.
  std::optional<Inventory> start_repair();
  // Deletes the copies that the catalog does not list. If `inventory` has every recorder, each of them must have all
  // listed archives by now, and the copies of other workers are deleted.
  void finish_repair(const Inventory& inventory);

  // Passes each archive that is not in `skipped_hashes`, which ascend, to `consume`. Removes those without an intact
  // copy, or throws kUnavailable while a worker that may have one is down, or while one exceeds the memory cap; see
  // BatchRestoration.
  void read_archives(std::span<const uint64_t> skipped_hashes, const std::function<void(ByteSpan)>& consume);

 private:
  struct Peer {
    WorkerId id = 0;
    uint32_t domain = 0;
    std::string address;
    uint64_t incarnation = 0;
    size_t failed_disk_count = 0;
    bool operator==(const Peer&) const = default;
  };

  // These five need the lock.
  bool is_required() const;
  bool is_enabled() const;
  std::vector<Peer> list_peers(bool are_recorders);
  bool are_two_domains_running(std::span<const Peer> peers);
  // A new leader lists each worker as down until it reports. Waits for enough reports, or until they are overdue.
  void wait_for_recorders(Lock& lock);

  std::vector<WorkerId> write_copies(std::span<const Peer> peers, uint64_t content_hash, ByteSpan content,
                                     ArchiveWrite kind);
  std::vector<uint64_t> list_copies(const Peer& peer);
  std::optional<Bytes> read_copy(const Peer& peer, uint64_t content_hash);
  void delete_copies(const Peer& peer, std::span<const uint64_t> content_hashes);

  CatalogService& catalog_;
  ReplicaMap& replicas_;
  MetadataStore& store_;
  RpcClient client_;
  KeyedMutex batch_mutexes_;  // Serialize put_archive.
  // Guarded by the catalog's lock.
  std::multiset<uint64_t> pending_hashes_;  // Of the archives that are being written.
  std::set<WorkerId> stalled_workers_;      // Their last writes have timed out.
  std::set<WorkerId> full_workers_;         // Their last writes were refused for space.
  std::vector<Peer> complete_recorders_;    // The last repair left them with all archives.
  bool is_repair_due_ = true;
  uint64_t entry_count_ = 1;          // Of the entries of repairs. Those of earlier leaders count as one.
  uint64_t awaited_entry_count_ = 0;  // Of those for which wait_until_recorded has waited.
  // Used by the thread that repairs.
  std::vector<Peer> repaired_recorders_;
  Clock::time_point next_repair_time_;
  std::map<WorkerId, Peer> emptied_peers_;
};

}  // namespace tercet
