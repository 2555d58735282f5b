// The messages by which a worker's store follows the catalog. The worker always calls, and the leader answers.
#pragma once

#include <variant>

#include "catalog/dataset_history.h"
#include "catalog/dataset_upload.h"
#include "metadata/log_position.h"
#include "storage/block_packer.h"
#include "storage/segment_store.h"

namespace tercet {

// The longest that the leader holds a SyncStorageRequest for which it has nothing.
inline constexpr Duration kMaxStorageSyncInterval = 4s;

// A worker's copy of the stream of commit records.
struct CommitLogStatus {
  uint64_t checkpoint_hash = 0;  // The `history_hash` of its first record; 0 if there is no copy.
  uint64_t size = 0;
  HistoryPosition position;  // Of its last complete record.
};

struct CommitLogChunk {
  uint64_t checkpoint_hash = 0;
  uint64_t offset = 0;
  Bytes bytes;
  bool is_last = false;  // The copy is now current; one from a new checkpoint replaces the old.
  LogPosition log_position;
};

struct SegmentDeletion {
  SegmentId id = 0;
  bool is_orphan = false;  // The catalog does not explain the file, so it is quarantined.
};

struct SyncStorageRequest {
  static constexpr std::string_view kMethod = "storage.sync";
  struct Response {
    uint64_t epoch = 0;
    bool is_accepted = false;         // False if the catalog disagrees with a worker; no other field is then set.
    HistoryPosition position;         // The last change whose commit record is on two machines.
    bool is_position_urgent = false;  // The worker stores `position` at once, as a witness of new recorders.
    uint64_t inventory_id = 0;        // If not 0, the worker lists all its files under this ID.
    std::optional<CommitLogChunk> chunk;
    bool is_commit_log_obsolete = false;
    std::vector<SegmentDeletion> deletions;
    bool has_task = false;
    uint64_t scrub_interval_seconds = 0;
    uint64_t quarantine_seconds = 0;  // 0 to keep all quarantined files.
    bool should_pace_writes = false;
  };
  WorkerId worker = 0;
  uint64_t incarnation = 0;
  uint64_t request_number = 0;  // Increases, so that a delayed request is ignored.
  uint64_t epoch = 0;           // The highest that the worker has seen.
  bool is_waiting_allowed = false;
  HistoryPosition known_position;  // The last `position` that the worker stored.
  CommitLogStatus commit_log;
  CommitLogStatus partial_commit_log;  // The replacement being received.
  std::vector<SegmentFile> files;      // Changes and inventory, in order.
  uint64_t inventory_id = 0;           // Set with every page of an inventory.
  bool is_inventory_complete = false;
};

struct ReplicaSource {
  WorkerId worker = 0;
  std::string address;
};

struct CopyTask {
  SegmentId id = 0;
  uint64_t size = 0;
  ReplicaSource source;
  uint64_t bytes_per_second = 0;  // 0 for no limit.
};

struct VerifyTask {
  SegmentId id = 0;
};

struct RewriteRun {
  uint64_t row_count = 0;
  bool is_kept = true;
};

struct RewriteInput {
  SegmentInfo info;
  std::vector<RewriteRun> runs;  // They cover all rows, in order.
  ReplicaSource source;
};

// Concatenates the kept rows of `inputs` that pass `filter` into one new segment.
struct RewriteTask {
  uint32_t word_count = 0;
  TimeFilter filter;
  std::vector<RewriteInput> inputs;
  SegmentPlacement placement;
};

using StorageTask = std::variant<CopyTask, VerifyTask, RewriteTask>;

struct StorageTaskResult {
  uint64_t task_id = 0;
  std::optional<std::string> error;
  std::optional<std::pair<SegmentId, WorkerId>> damaged_source;
  // Of a rewrite: the segment, unless no row was kept, and the rows kept of each input run.
  std::optional<UploadedSegment> segment;
  std::vector<uint64_t> run_row_counts;
};

// A worker runs one task at a time, so a task that this request does not report was lost.
struct NextStorageTaskRequest {
  static constexpr std::string_view kMethod = "storage.next_task";
  struct Response {
    uint64_t epoch = 0;
    uint64_t task_id = 0;
    std::optional<StorageTask> task;
  };
  WorkerId worker = 0;
  uint64_t incarnation = 0;
  StorageTaskResult result;
};

// For `cluster recover`. The payload is the worker's stream of commit records.
struct ReadCommitLogRequest {
  static constexpr std::string_view kMethod = "commit.read_log";
  using Response = EmptyMessage;
};

}  // namespace tercet
