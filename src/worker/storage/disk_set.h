#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "storage/disk_status.h"
#include "worker/storage/disk.h"
#include "worker/storage/disk_directories.h"

namespace tercet {

// Each kind of file is spread over the disks by itself.
enum class DiskUse : uint8_t { kSegments, kScratch, kSummaries };

// The disks of a worker, each probed by its own thread. One that has vanished, is unreadable or does not respond leaves
// the set, and joins it again when its directory works, with its files or empty. A disk that only refuses writes stays,
// since its copies can be read. Without a list of disks, the data directory never leaves and is never replaced.
// Thread-safe.
class DiskSet {
 public:
  // Returns once each disk is open, has failed, or takes much longer than the others. `on_stall` is called if one of
  // several disks stops responding, since nothing within the process frees the threads that wait for it.
  DiskSet(const ProcessConfig& config, std::function<void()> on_stall);

  // Returns the disks in the set, in the order of the configuration.
  DiskList list_disks() const;
  size_t get_configured_count() const { return slots_.size(); }
  // Increases whenever a disk leaves or joins.
  uint64_t get_version() const { return version_; }
  // Returns "" while a disk works. It does not access the disks.
  std::string get_error() const;
  std::vector<DiskStatus> describe_disks() const;

  // Records durably, outside the disks, that the worker has stored a copy; see prepare_empty_disk.
  void record_stored_copy();

  // Returns the disks that take new files, or if all are full, the emptiest. Throws if the set is empty.
  std::vector<std::pair<std::shared_ptr<Disk>, DiskSpace>> list_writable_disks() const;
  // Returns one of those disks, so that each gets bytes in proportion to its free space.
  std::shared_ptr<Disk> choose_disk(DiskUse use, uint64_t size = 1);
  Path choose_scratch_directory() { return choose_disk(DiskUse::kScratch)->scratch_directory; }
  // Returns the scratch directories over which to stripe a file. Each entry gets an equal share, so a disk with more
  // free space than the others occurs more often.
  std::vector<Path> choose_stripe_directories(size_t max_count);
  // Returns the space of the disks that accept writes as that of one file system, and an ID of their file systems.
  std::pair<DiskSpace, uint64_t> measure_total_space() const;
  // Returns the bytes that fit if each of those disks gets an equal share.
  uint64_t measure_even_free_bytes() const;

 private:
  struct Slot {
    const Path directory;
    // Guarded by `mutex_`, and written only by `thread` or the watchdog.
    std::shared_ptr<Disk> disk;  // Null while it is not in the set.
    std::string error;
    std::string write_error;
    bool was_emptied = false;
    bool has_read_mount_table = false;
    bool has_tried_to_open = false;
    std::optional<Clock::time_point> probe_start_time;  // Set while a probe runs.
    // Used by `thread`.
    File lock;
    MountTable stored_mount_table;
    std::jthread thread;
  };

  // Leaves out the disks that refuse writes, unless all do.
  std::vector<std::pair<std::shared_ptr<Disk>, DiskSpace>> measure_disks() const;
  void wait_for_first_opening();
  void run_disk_loop(Slot& slot, const std::stop_token& stop_token);
  void probe_only_disk(Slot& slot, const std::stop_token& stop_token);
  void open_disk(Slot& slot);
  void probe_disk(Slot& slot, const Disk& disk);
  void store_mount_table(const Disk& disk, MountTable& stored_table) const;
  // Updates the files at `own_table_path_` and `copy_marker_path_`. Needs `own_files_mutex_`.
  void store_own_files();
  // Needs `mutex_`.
  void record_failure(Slot& slot, const std::string& error);
  void detect_stalls(const std::stop_token& stop_token);

  const std::string cluster_id_;
  const File config_directory_;
  const std::function<void()> on_stall_;
  const Clock::time_point start_time_ = Clock::now();
  mutable std::mutex mutex_;
  std::condition_variable opening_condition_;
  MountTable mount_table_;
  // These files remain while no disk is mounted. A path is empty if the worker needs no such file.
  Path own_table_path_;
  Path copy_marker_path_;
  std::atomic<bool> has_stored_copy_ = false;
  std::mutex own_files_mutex_;
  MountTable stored_own_table_;
  bool has_copy_marker_ = false;
  std::string own_files_error_;
  std::atomic<bool> has_started_ = false;
  std::map<std::pair<DiskUse, Path>, double> credits_;  // The bytes that choose_disk owes each disk.
  std::atomic<uint64_t> version_ = 0;
  std::deque<Slot> slots_;
  std::jthread watchdog_thread_;
};

}  // namespace tercet
