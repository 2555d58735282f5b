#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <set>

#include "storage/segment.h"
#include "storage/stored_segment.h"

namespace tercet {

// The state of a worker's copy of a segment group.
struct ReplicaReport {
  uint64_t id = 0;
  uint64_t size = 0;        // 0 if the copy is absent or incomplete.
  bool is_partial = false;  // The worker has some of the members, or a file that it cannot read.
};

enum class FileHealth : uint8_t {
  kIntact,
  kDamaged,     // Corrupt or missing.
  kUnreadable,  // The failure, such as EIO, may be transient, so the file stays until a repair replaces it.
};

// Returns "0123456789abcdef" followed by `suffix`.
std::string format_stored_name(uint64_t id, std::string_view suffix = ".segment");
std::optional<uint64_t> parse_stored_name(const std::string& name, std::string_view suffix = ".segment");
// Calls `write`, and returns false if it has failed and `directory` refuses writes. The files of a read-only disk can
// be read without the cleanups and fsyncs that otherwise precede that.
bool try_write_unless_read_only(const Path& directory, const std::function<void()>& write);
void sync_unless_read_only(const Path& directory);

// A worker's files that are groups by themselves. A file is written under incoming/, and gets its name in segments/
// only when it is verified and durable. Unknown and damaged files go to quarantine/. Thread-safe.
class SegmentStore {
 public:
  // Checks a whole file and returns its ID. Throws kCorrupt.
  using Verifier = std::function<SegmentId(const Path&)>;

  // Discards incomplete files.
  explicit SegmentStore(
      const Path& data_directory, Verifier verifier = [](const Path& path) { return verify_segment_file(path).id; });

  Path get_segment_path(SegmentId id) const;
  Path get_incoming_path(SegmentId id, uint64_t attempt_id) const;
  const Path& get_quarantine_directory() const { return quarantine_directory_; }
  // Throws kCorrupt unless the file at `path` is intact and has this ID.
  void verify_identity(const Path& path, SegmentId id) const;
  // Reads the stored file at `path` in full. Unless it is intact, it is a *failed file*, which counts as no copy, until
  // it passes a later check or forget_failure is called for its replacement or removal.
  FileHealth check_file(const Path& path, SegmentId id);
  bool is_failed_file(const Path& path) const;
  std::vector<Path> list_failed_files() const;
  void forget_failure(const Path& path);
  // Throws kResourceExhausted if `size` more bytes would cut into the disk's reserve or, with `may_use_reserve`, into
  // its last half.
  void check_free_space(uint64_t size, bool may_use_reserve = false) const;
  // Verifies and fsyncs the file at `path` and moves it into the store. On failure the file is deleted, since a
  // second fsync could succeed without having written anything.
  void publish_file(const Path& path, SegmentId id, uint64_t size);
  // The same for a file that this process has just encoded, and that the caller has verified in another way.
  void publish_unverified_file(const Path& path, SegmentId id, uint64_t size);
  // Reads the whole segment, records the outcome as a change, and quarantines a damaged file. An unreadable one is
  // partial.
  void verify_segment(SegmentId id);
  void delete_segment(SegmentId id);
  void quarantine_segment(SegmentId id);
  void restore_quarantined_segments();
  void delete_stale_files(std::chrono::seconds quarantine_duration);

  std::filesystem::directory_iterator open_listing() const;
  // Returns up to `limit` files and advances `listing`. Their names are durable.
  std::vector<ReplicaReport> read_listing(std::filesystem::directory_iterator& listing, size_t limit) const;
  // Records the state of every file as a change.
  void rescan_segments();
  // Returns, oldest first, up to `limit` of the changes not yet taken.
  std::vector<ReplicaReport> take_changes(size_t limit);

 private:
  void move_into_store(const Path& path, SegmentId id, uint64_t size);

  Verifier verifier_;
  Path segment_directory_;
  File open_segment_directory_;
  Path incoming_directory_;
  Path quarantine_directory_;
  mutable std::mutex mutex_;  // Keeps `changes_` in the order of the renames.
  std::vector<ReplicaReport> changes_;
  mutable std::mutex failure_mutex_;
  std::set<Path> failed_files_;
};

}  // namespace tercet
