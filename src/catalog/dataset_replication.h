// The messages by which a worker's store follows the catalog. The worker always calls, and the leader answers.
#pragma once

#include <variant>

#include "catalog/dataset_history.h"
#include "catalog/dataset_upload.h"
#include "metadata/log_position.h"
#include "storage/block_packer.h"
#include "storage/disk_status.h"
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

struct GroupDeletion {
  GroupId id = 0;
  bool is_orphan = false;  // The catalog does not explain the group, so it is quarantined.
};

struct SyncStorageRequest {
  static constexpr std::string_view kMethod = "storage.sync";
  struct Response {
    uint64_t epoch = 0;
    bool is_accepted = false;         // False if the catalog disagrees with a worker; no other field is then set.
    HistoryPosition position;         // The last change whose commit record is on two machines.
    bool is_position_urgent = false;  // The worker stores `position` at once, as a witness of new recorders.
    uint64_t inventory_id = 0;        // If not 0, the worker lists all its groups under this ID.
    std::optional<CommitLogChunk> chunk;
    bool is_commit_log_obsolete = false;
    std::vector<GroupDeletion> deletions;
    bool has_task = false;
    uint64_t unthrottled_task_id = 0;  // If this task is running, it continues without its rate limit.
    uint64_t scrub_interval_seconds = 0;
    uint64_t quarantine_seconds = 0;  // 0 to keep all quarantined files.
    bool should_pace_writes = false;
    std::optional<uint64_t> quarantine_headroom_bytes;  // See QuarantineLimiter.
  };
  WorkerId worker = 0;
  uint64_t incarnation = 0;
  uint64_t request_number = 0;  // Increases, so that a delayed request is ignored.
  uint64_t epoch = 0;           // The highest that the worker has seen.
  bool is_waiting_allowed = false;
  HistoryPosition known_position;  // The last `position` that the worker stored.
  CommitLogStatus commit_log;
  CommitLogStatus partial_commit_log;   // The replacement being received.
  std::vector<ReplicaReport> replicas;  // Changes and inventory, in order.
  uint64_t inventory_id = 0;            // Set with every page of an inventory.
  bool is_inventory_complete = false;
  uint64_t reported_change_count = 0;  // Of the worker's ReplicaStore, in this request and all earlier ones.
  uint64_t task_progress_count = 0;    // Increases while a storage task advances.
  bool can_record = true;              // False if the disk is full, or a commit record could not be written.
  bool is_directory_copied = false;    // `known_position` is in a copy of its file, as after a restore from a backup.
  uint64_t quarantine_bytes = 0;
  uint64_t disk_set_version = 0;  // Changes when a disk leaves or joins.
  std::vector<DiskStatus> disks;
};

// Replaces the heartbeats of a worker whose disk has failed, so that the worker is down and its copies do not count.
struct ReportDiskFailureRequest {
  static constexpr std::string_view kMethod = "storage.report_disk_failure";
  struct Response {
    uint64_t epoch = 0;
  };
  WorkerId worker = 0;
  std::string error;
};

struct ReplicaSource {
  WorkerId worker = 0;
  std::string address;
};

// Fetches the files that the worker lacks of a group. A large group takes several tasks.
struct CopyTask {
  GroupId id = 0;
  uint64_t size = 0;
  bool is_single_segment = true;
  std::vector<ReplicaSource> sources;  // The members take turns among them.
  uint64_t bytes_per_second = 0;       // 0 for no limit.
  bool may_use_reserve = false;
};

struct VerifyTask {
  GroupId id = 0;
};

struct RewriteInput {
  GroupId group = 0;
  GroupMember member;
  std::vector<WorkerId> holders;  // In the order in which to try them.
};

// Writes the rows of `inputs` that `rule` keeps as one new segment.
struct RewriteTask {
  uint32_t word_count = 0;
  uint32_t time_word = 0;
  SegmentLayout layout;
  DeletionRule rule;
  std::optional<Word> inserted_time;  // If set, the inputs lack the time word, and every row gets this time.
  std::vector<RewriteInput> inputs;
  std::map<WorkerId, std::string> addresses;  // Of the inputs' holders.
  SegmentPlacement placement;
  uint32_t retry_count = 0;          // Each retry waits longer for the peer, which may be slow rather than paused.
  bool is_inverted = false;          // The segment gets the rows that `rule` deletes instead.
  bool has_found_full_disk = false;  // An earlier attempt has.
  std::vector<Word> default_words;   // Of the schema.
};

// Makes the group `id` from the members of the worker's own `sources` that `rule` leaves whole. It copies no data, and
// has the same outcome on every replica.
struct AssembleTask {
  GroupId id = 0;
  std::vector<DatasetGroup> sources;
  DeletionRule rule;
  // Of `slice_count` equal ranges of the sources' members, only this one is used.
  uint32_t slice_index = 0;
  uint32_t slice_count = 1;
  bool is_inverted = false;  // The group gets the members that `rule` deletes whole instead.
};

// Counts the rows that the filter of `rule` selects in the worker's own `source`.
struct MatchTask {
  DatasetGroup source;
  DeletionRule rule;
};

// Finds the latest secondary times of a group's rows below `watermark`. It reads only the words of the times.
struct MeasureTimesTask {
  static constexpr FeatureVersion kSinceVersion = 7;
  DatasetGroup source;
  Schema schema;
  Word watermark = 0;
};

using StorageTask = std::variant<CopyTask, VerifyTask, RewriteTask, AssembleTask, MatchTask, MeasureTimesTask>;

struct StorageTaskResult {
  uint64_t task_id = 0;
  std::optional<std::string> error;
  std::vector<std::pair<GroupId, WorkerId>> damaged_sources;
  bool is_unfinished = false;  // Of a copy: members remain.
  // Of a rewrite or an assembly: the new group, unless no row was kept.
  std::optional<DatasetGroup> group;
  std::vector<ReplicaReceipt> receipts;
  // Of an assembly: the members that `rule` deletes in part, which the new group lacks.
  std::vector<GroupMember> split_members;
  bool is_source_unchanged = false;             // The rule deletes nothing from the only source, so no group was made.
  uint64_t last_deleted_sequence = 0;           // Of the latest ingest that lost a row.
  ErrorCode error_code = ErrorCode::kInternal;  // Of `error`.
  MatchCounts match_counts;                     // Of a MatchTask.
  SinceVersion<7> since_version_7;
  TimeMaxima expired_times;  // Of a MeasureTimesTask.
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

// Streams a range of one file of a group, complete or not. The payload ends early at the end of the file.
struct ReadGroupFileRequest {
  static constexpr std::string_view kMethod = "group.read_file";
  using Response = EmptyMessage;
  GroupId group = 0;
  std::optional<SegmentId> member;  // nullopt for the member list.
  uint64_t offset = 0;
  uint64_t size = UINT64_MAX;
};

// For `cluster recover`. The payload is the worker's stream of commit records.
struct ReadCommitLogRequest {
  static constexpr std::string_view kMethod = "commit.read_log";
  using Response = EmptyMessage;
};

}  // namespace tercet
