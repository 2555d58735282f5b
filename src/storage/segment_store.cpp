#include "storage/segment_store.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/scope/scope_fail.hpp>
#include <charconv>
#include <fstream>

#include "base/disk_full_error.h"
#include "base/error.h"
#include "base/units.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr auto kIncomingFileTimeout = 10min;

void remove_file_on_error(const Path& path, const std::function<void()>& function) {
  try {
    function();
  } catch (const Error&) {
    fs::remove(path);
    throw;
  }
}

void delete_files_older_than(const Path& directory, std::chrono::seconds age) {
  for (const auto& entry : fs::directory_iterator(directory)) {
    std::error_code error;
    const auto write_time = entry.last_write_time(error);
    if (!error && fs::file_time_type::clock::now() - write_time >= age) fs::remove_all(entry, error);
  }
}

}  // namespace

std::string format_stored_name(uint64_t id, std::string_view suffix) { return format_text("{:016x}{}", id, suffix); }

std::optional<uint64_t> parse_stored_name(const std::string& name, std::string_view suffix) {
  uint64_t id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id, 16);
  return name == format_stored_name(id, suffix) ? std::optional(id) : std::nullopt;
}

bool try_write_unless_read_only(const Path& directory, const std::function<void()>& write) try {
  write();
  return true;
} catch (const std::exception&) {
  if (access(directory.c_str(), W_OK) == 0 || (errno != EROFS && errno != EACCES)) throw;
  return false;
}

void sync_unless_read_only(const Path& directory) {
  try_write_unless_read_only(directory, [&] { sync_directory(directory); });
}

SegmentStore::SegmentStore(const Path& data_directory, Verifier verifier)
    : verifier_(std::move(verifier)),
      segment_directory_(data_directory / "segments"),
      incoming_directory_(data_directory / "incoming"),
      quarantine_directory_(data_directory / "quarantine") {
  try_write_unless_read_only(data_directory, [&] { fs::remove_all(incoming_directory_); });
  for (const Path& directory : {segment_directory_, incoming_directory_, quarantine_directory_}) {
    fs::create_directories(directory);
  }
  sync_unless_read_only(data_directory);  // A segment's fsync does not cover the name of segments/.
  open_segment_directory_ = File::open_for_reading(segment_directory_);
}

Path SegmentStore::get_segment_path(SegmentId id) const { return segment_directory_ / format_stored_name(id); }

Path SegmentStore::get_incoming_path(SegmentId id, uint64_t attempt_id) const {
  return incoming_directory_ / format_text("{:016x}-{:016x}", id, attempt_id);
}

void SegmentStore::verify_identity(const Path& path, SegmentId id) const {
  const SegmentId actual_id = verifier_(path);
  if (actual_id != id) throw_error(ErrorCode::kCorrupt, "{} holds segment {}, not {}", path.string(), actual_id, id);
}

FileHealth SegmentStore::check_file(const Path& path, SegmentId id) {
  try {
    verify_identity(path, id);
    forget_failure(path);
    return FileHealth::kIntact;
  } catch (const Error& error) {
    const std::scoped_lock lock(failure_mutex_);
    if (failed_files_.insert(path).second) spdlog::warn("segment_unreadable segment={} error={}", id, error.what());
    const bool is_damaged = error.get_code() == ErrorCode::kCorrupt || error.get_code() == ErrorCode::kNotFound;
    return is_damaged ? FileHealth::kDamaged : FileHealth::kUnreadable;
  }
}

bool SegmentStore::is_failed_file(const Path& path) const {
  const std::scoped_lock lock(failure_mutex_);
  return failed_files_.contains(path);
}

std::vector<Path> SegmentStore::list_failed_files() const {
  const std::scoped_lock lock(failure_mutex_);
  return {std::from_range, failed_files_};
}

void SegmentStore::forget_failure(const Path& path) {
  const std::scoped_lock lock(failure_mutex_);
  failed_files_.erase(path);
}

void SegmentStore::check_free_space(uint64_t size, bool may_use_reserve) const {
  const fs::space_info space = fs::space(segment_directory_);
  const uint64_t reserve_bytes = get_disk_reserve_bytes(space.capacity) / (may_use_reserve ? 2 : 1);
  if (space.available < reserve_bytes || space.available - reserve_bytes < size) {
    throw DiskFullError(format_text("the disk of {} has {} free, too little for {} and a reserve of {}",
                                    segment_directory_.string(), format_byte_size(space.available),
                                    format_byte_size(size), format_byte_size(reserve_bytes)));
  }
}

void SegmentStore::publish_file(const Path& path, SegmentId id, uint64_t size) {
  remove_file_on_error(path, [&] {
    if (const uint64_t actual_size = File::open_for_reading(path).get_size(); actual_size != size) {
      throw_error(ErrorCode::kCorrupt, "{} has {} bytes, expected {}", path.string(), actual_size, size);
    }
    verify_identity(path, id);
  });
  publish_unverified_file(path, id, size);
}

void SegmentStore::publish_unverified_file(const Path& path, SegmentId id, uint64_t size) {
  remove_file_on_error(path, [&] { File::open_for_reading(path).sync_data(); });
  move_into_store(path, id, size);
}

void SegmentStore::move_into_store(const Path& path, SegmentId id, uint64_t size) {
  const Path segment_path = get_segment_path(id);
  fs::rename(path, segment_path);
  forget_failure(segment_path);
  sync_directory(segment_directory_);
  open_segment_directory_.check_path();  // A file in a replacement of the directory is not a copy.
  const std::scoped_lock lock(mutex_);
  if (fs::exists(segment_path)) changes_.push_back({id, size});
}

void SegmentStore::verify_segment(SegmentId id) {
  const Path path = get_segment_path(id);
  const FileHealth health = check_file(path, id);
  if (health == FileHealth::kDamaged) return quarantine_segment(id);
  const std::scoped_lock lock(mutex_);
  if (health == FileHealth::kUnreadable) {
    changes_.push_back({.id = id, .is_partial = true});
  } else if (fs::exists(path)) {
    changes_.push_back({id, fs::file_size(path)});
  }
}

void SegmentStore::delete_segment(SegmentId id) {
  // Freeing a file's blocks can wait for the disk. This reference defers that until the lock is released.
  const std::ifstream reference(get_segment_path(id));
  const std::scoped_lock lock(mutex_);
  fs::remove(get_segment_path(id));
  forget_failure(get_segment_path(id));
  changes_.push_back({id, 0});
}

void SegmentStore::quarantine_segment(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  const Path path = get_segment_path(id);
  // A file that cannot be moved, as on a read-only file system, must not count either.
  const boost::scope::scope_fail report_failure([&] { changes_.push_back({.id = id, .is_partial = true}); });
  if (fs::exists(path)) {
    fs::last_write_time(path, fs::file_time_type::clock::now());
    fs::rename(path, quarantine_directory_ / path.filename());
  }
  forget_failure(path);
  changes_.push_back({id, 0});
}

void SegmentStore::restore_quarantined_segments() {
  for (const auto& entry : fs::directory_iterator(quarantine_directory_)) {
    const std::optional<SegmentId> id = parse_stored_name(entry.path().filename());
    if (!id || fs::exists(get_segment_path(*id))) continue;
    try {
      // The file is already durable, and may be the last copy, so no error deletes it.
      verify_identity(entry, *id);
      move_into_store(entry, *id, entry.file_size());
    } catch (const Error& error) {
      spdlog::warn("segment_not_restored segment={} error={}", *id, error.what());
    }
  }
}

void SegmentStore::delete_stale_files(std::chrono::seconds quarantine_duration) {
  delete_files_older_than(incoming_directory_, kIncomingFileTimeout);
  delete_files_older_than(quarantine_directory_, quarantine_duration);
}

fs::directory_iterator SegmentStore::open_listing() const { return fs::directory_iterator(segment_directory_); }

std::vector<ReplicaReport> SegmentStore::read_listing(fs::directory_iterator& listing, size_t limit) const {
  std::vector<ReplicaReport> files;
  for (; listing != fs::directory_iterator() && files.size() < limit; ++listing) {
    std::error_code error;
    const uint64_t size = listing->file_size(error);
    const std::optional<SegmentId> id = parse_stored_name(listing->path().filename());
    if (!id || error == std::errc::no_such_file_or_directory) continue;
    // An empty file is reported with a size that no segment has, so that the leader replaces it.
    files.push_back(error || is_failed_file(listing->path()) ? ReplicaReport{.id = *id, .is_partial = true}
                                                             : ReplicaReport{*id, std::max<uint64_t>(size, 1)});
  }
  if (!files.empty()) sync_unless_read_only(segment_directory_);
  return files;
}

void SegmentStore::rescan_segments() {
  fs::directory_iterator listing = open_listing();
  for (const ReplicaReport& file : read_listing(listing, SIZE_MAX)) {
    const std::scoped_lock lock(mutex_);
    if (fs::exists(get_segment_path(file.id))) changes_.push_back(file);
  }
}

std::vector<ReplicaReport> SegmentStore::take_changes(size_t limit) {
  const std::scoped_lock lock(mutex_);
  const auto end = changes_.begin() + std::min(limit, changes_.size());
  std::vector<ReplicaReport> changes(changes_.begin(), end);
  changes_.erase(changes_.begin(), end);
  return changes;
}

}  // namespace tercet
