#pragma once

#include "coordinator/membership.h"
#include "coordinator/storage/job_gateway.h"
#include "record/prefix_table.h"
#include "rpc/monitoring.h"
#include "rpc/server.h"
#include "storage/disk_status.h"
#include "storage/stored_segment.h"

namespace tercet {

class ArchiveStore;
struct CatalogHistory;
class DiskSpaceLedger;

// The leader's durable side: datasets, ingest, placement, repair, retention and stored job output. It registers its
// own RPC methods and HTTP routes. Thread-safe, and takes no lock of its caller.
class StorageService {
 public:
  // Loads the catalog. No file is deleted before start_collection.
  StorageService(const ProcessConfig& config, MetadataStore& store, Membership& membership, RpcServer& rpc_server,
                 HttpServer& http_server, CatalogHistory history);
  ~StorageService();

  // Pins one dataset as of `sequence`, which a hold or another pin of that dataset must have kept readable. Returns
  // nullptr if the dataset did not exist then.
  std::shared_ptr<const DatasetSnapshot> pin_snapshot(const std::string& dataset, uint64_t sequence);
  // Keeps a snapshot that is pinned now readable while the result exists, without the memory of its description.
  std::shared_ptr<const uint64_t> hold_snapshot(const std::string& dataset, uint64_t sequence);
  // Keeps every dataset readable as of the pointed-to sequence while the pointer exists. The default is the latest
  // sequence, which includes every acknowledged ingest.
  std::shared_ptr<const uint64_t> hold_sequence(std::optional<uint64_t> sequence = {});
  // Returns the stored tables as of `sequence`. A pinned snapshot of that sequence keeps them readable.
  TableReferences list_tables(uint64_t sequence);
  // Called once, after the resumed batches have taken their holds.
  void start_collection();
  // Enables the dataset operations that run a sort. `gateway` must outlive every request.
  void set_job_gateway(JobGateway& gateway);
  // Returns the default seed of jobs: random, below 2^53, and kept across recovery. It waits as hold_sequence does.
  uint64_t get_cluster_seed();
  // Returns the time of the retention clock; see SetRetentionTime. It takes no lock.
  int64_t get_retention_time() const;

  DiskSpaceLedger& get_disk_space();
  ArchiveStore& get_archives();
  // Returns the catalog's records, unless it still has `generation`, which `cluster recover` raises. Updates that.
  std::optional<std::map<uint64_t, Bytes>> read_missed_publications(std::optional<uint64_t>& generation);
  // An empty record removes its key. Throws kUnavailable unless the catalog has `generation`.
  void write_missed_publications(uint64_t generation, const std::map<uint64_t, Bytes>& records);

  // The methods of this block never wait for etcd or the network.
  // Returns, for each group, the workers believed to hold an intact copy, whether up or down. It omits surplus copies.
  std::vector<std::vector<WorkerId>> list_replicas(std::span<const GroupId> groups) const;
  // Stops offering a copy that a reader found damaged or missing, and schedules its repair.
  void report_bad_replica(GroupId group, WorkerId worker);
  // Throttles repair and scrubbing while jobs run.
  void set_jobs_running(bool is_running);
  // Deletes the surplus copies that no task reads. No result of list_replicas may be on its way to a task.
  void delete_surplus_copies(const std::function<bool(GroupId, WorkerId)>& is_scanned);
  // Allocates a segment that `writer` will store as job output. It is safe from collection until commit_output or
  // delete_output of `output_id`, or for at least ten minutes after a leader change.
  SegmentPlacement place_output_segment(const std::string& output_id, WorkerId writer);
  // Lets the segments of `output_id` use the disks' reserve while `owner` exists.
  void permit_reserve_use(const std::string& output_id, std::weak_ptr<const void> owner);
  // Keeps the segments that earlier leaders placed while `owner`, which may commit them, exists.
  void hold_orphans(std::weak_ptr<const void> owner);

  // Commits `segments` as the output `output_id`, and returns no index. If some are no longer on two machines,
  // commits nothing and returns their indexes. Idempotent.
  std::vector<size_t> commit_output(const std::string& output_id, std::span<const StoredSegment> segments);
  // Returns the committed segments in their order.
  std::optional<std::vector<SegmentInfo>> find_output(const std::string& output_id) const;
  // Passes a committed segment to `consume`, again from another replica if it fails.
  void read_output_segment(SegmentId id, const std::function<void(const ByteSource&)>& consume);
  // Unlike find_output, this does not count as a use of the disks.
  bool has_output(const std::string& output_id) const;
  // Returns the IDs that start with `prefix`, of committed and of uncommitted output.
  std::set<std::string> list_outputs(const std::string& prefix) const;
  // Does nothing unless `old_id` is committed.
  void rename_output(const std::string& old_id, const std::string& new_id);
  void delete_output(const std::string& output_id);

  // Returns the catalog's generation, which `cluster recover` raises when it rebuilds the catalog.
  uint64_t get_generation() const;
  // While the batches' generation differs from it, no output or archive can change, and no snapshot is released.
  void set_batch_generation(uint64_t generation);
  // Returns the `dataset_id` and the `removals` of the dataset's latest snapshot. The ID is 0 if it does not exist.
  SnapshotHistory get_removal_history(const std::string& name) const;
  uint64_t get_scrub_interval_seconds() const;
  // Returns whether this leader is so new that running workers may have yet to report.
  bool is_inventory_pending() const;
  size_t count_under_replicated_segments() const;
  // Returns the disks that are not up, or were emptied, as their workers last reported them.
  std::map<WorkerId, std::vector<DiskStatus>> list_disk_problems() const;
  void collect_ingest_metrics(MetricsPage& page) const;
  // Returns whether the workers have confirmed that etcd was not lost or rolled back.
  bool is_serving() const;
  // Returns whether the workers have neither confirmed nor contradicted that yet.
  bool is_confirmation_pending() const;
  // Waits briefly for that, and throws kUnavailable or kConflict without it.
  void wait_until_serving() const;
  // Returns why the leader refuses to serve, if its catalog disagrees with the workers' commit records.
  std::optional<std::string> get_refusal() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
