#pragma once

#include <mutex>

#include "catalog/dataset_replication.h"
#include "worker/storage/reserved_space.h"

namespace tercet {

// What a worker knows of the catalog's history: a recent position, and on some workers a copy of all commit records.
// Thread-safe.
class CommitLogStore {
 public:
  // Discards a torn or damaged end of the copy.
  explicit CommitLogStore(const Path& data_directory);

  // Sets the request's `known_position`, `commit_log`, `partial_commit_log`, `can_record` and `is_directory_copied`.
  // Verifies the copy every few minutes, so that the leader replaces a damaged one before it is needed.
  void describe_history(SyncStorageRequest& request);
  ReadCommitPositionRequest::Response get_log_position() const;
  HistoryPosition get_known_position() const;
  // Returns the records before the first damaged one. Throws kNotFound if there is none.
  FileExtent get_records();
  // Returns the whole copy without verifying it. Its last record can be incomplete.
  FileExtent get_appended_bytes() const;

  // The records are durable on return if `chunk.is_last`. After a failure the status is as if nothing was appended.
  void append_chunk(const CommitLogChunk& chunk);
  void delete_records();
  void store_known_position(const HistoryPosition& position);

 private:
  // kUnknown is for a missing file, or one of version 0.3.1 or earlier.
  enum class FileOrigin : uint8_t { kUnknown, kOriginal, kCopied };
  static FileOrigin read_file_origin(const Path& path);
  struct Copy {
    std::shared_ptr<File> file;
    CommitLogStatus status;
    uint64_t complete_size = 0;  // Of the verified records.
  };
  static void verify_new_records(Copy& copy, bool is_gap_allowed);
  // Verifies `log_` from its start, and truncates it before the first damaged or incomplete record.
  void discard_damaged_records();
  // Makes `log_` writable, and its file durable and free of other bytes.
  void reopen_log();
  void renew_append_tag() const;
  void write_known_position(const HistoryPosition& position);

  // Checked before each change by path: a backup can have replaced the directory of a running worker.
  File directory_;
  Path log_path_;
  Path partial_log_path_;
  Path position_path_;
  mutable std::mutex mutex_;
  // Files are deleted only after a commit record, so a full disk must still take records, and a new checkpoint.
  ReservedSpace reserved_space_;
  std::optional<Clock::time_point> append_failure_time_;
  Copy log_;
  bool is_log_read_only_ = false;  // Until reopen_log succeeds.
  Copy partial_log_;
  LogPosition log_position_;
  HistoryPosition known_position_;
  FileOrigin position_origin_;
  Clock::time_point verification_time_ = Clock::now();
};

}  // namespace tercet
