#include "worker/storage/disk_set.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/directory.h"
#include "base/file_system_id.h"
#include "base/parallel.h"
#include "metadata/data_directory.h"

namespace tercet {
namespace {

// A striped file can take at least this share of the free space of all disks.
constexpr double kMinStripedShare = 0.8;
constexpr Duration kProbeInterval = 2s;
constexpr std::chrono::seconds kProbeTimeout = 30s;
// At its start, a worker waits for a disk for this time, plus a multiple of the time in which half of them opened.
constexpr Duration kOpeningTimeout = 5s;
constexpr int kOpeningTimeFactor = 3;

bool is_full(const DiskSpace& space) { return space.free_bytes <= get_disk_reserve_bytes(space.total_bytes); }

}  // namespace

DiskSet::DiskSet(const ProcessConfig& config, std::function<void()> on_stall)
    : cluster_id_(config.cluster_id),
      config_directory_(config.path.parent_path(), O_PATH),
      on_stall_(std::move(on_stall)) {
  for (const Path& directory : prepare_disk_directories(config)) slots_.emplace_back(directory);
  if (config.disk_directories.empty()) {
    Slot& slot = slots_.front();
    slot.disk = std::make_shared<Disk>(slot.directory);
    slot.thread = std::jthread([&](const std::stop_token& stop_token) { probe_only_disk(slot, stop_token); });
  } else {
    const Path table_path = get_worker_file_path(config.data_directory, kMountTableName);
    if (!std::ranges::contains(slots_, table_path.parent_path(), &Slot::directory)) own_table_path_ = table_path;
    mount_table_ = stored_own_table_ = read_mount_table(own_table_path_);
    copy_marker_path_ = get_worker_file_path(config.data_directory, "has_stored_copy");
    std::error_code error;
    has_stored_copy_ = has_copy_marker_ = std::filesystem::exists(copy_marker_path_, error);
    for (Slot& slot : slots_) {
      slot.error = "the disk has not responded since the worker started";
      slot.thread = std::jthread([&](const std::stop_token& stop_token) { run_disk_loop(slot, stop_token); });
    }
    wait_for_first_opening();
    const std::scoped_lock lock(own_files_mutex_);
    store_own_files();
  }
  watchdog_thread_ = std::jthread(std::bind_front(&DiskSet::detect_stalls, this));
}

void DiskSet::wait_for_first_opening() {
  std::unique_lock lock(mutex_);
  const auto count_tried = [&] { return std::ranges::count(slots_, true, &Slot::has_tried_to_open); };
  const auto has_open_disk = [&] { return std::ranges::contains(slots_, "", &Slot::error); };
  const auto are_all_tried = [&] { return count_tried() == std::ssize(slots_); };
  opening_condition_.wait(
      lock, [&] { return are_all_tried() || (2 * count_tried() >= std::ssize(slots_) && has_open_disk()); });
  opening_condition_.wait_for(lock, kOpeningTimeout + kOpeningTimeFactor * (Clock::now() - start_time_), are_all_tried);
  has_started_ = true;
}

void DiskSet::run_disk_loop(Slot& slot, const std::stop_token& stop_token) {
  MountTable table = read_mount_table(slot.directory / kMountTableName);
  std::unique_lock lock(mutex_);
  mount_table_.merge(table);
  slot.has_read_mount_table = true;
  opening_condition_.notify_all();
  lock.unlock();
  do {
    lock.lock();
    const std::shared_ptr<Disk> disk = slot.disk;
    lock.unlock();
    std::string error;
    try {
      disk ? probe_disk(slot, *disk) : open_disk(slot);
    } catch (const std::exception& exception) {
      error = exception.what();
      slot.lock = {};  // An open descriptor would keep the disk from being unmounted.
    }
    lock.lock();
    error.empty() ? slot.error.clear() : record_failure(slot, error);
    slot.has_tried_to_open = true;
    opening_condition_.notify_all();
    lock.unlock();
    // If that file system stalls, the other disks are still probed.
    if (const std::unique_lock files_lock(own_files_mutex_, std::try_to_lock); files_lock) store_own_files();
  } while (sleep_unless_stopped(kProbeInterval, stop_token));
}

void DiskSet::probe_only_disk(Slot& slot, const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kProbeInterval, stop_token)) {
    std::string error;
    try {
      probe_disk(slot, *slot.disk);
      // The copies that were looked for while the disk was missing count as absent.
      if (!get_error().empty()) {
        slot.disk->store.rescan_segments();
        slot.disk->groups.rescan_groups();
      }
    } catch (const std::exception& exception) {
      error = exception.what();
    }
    const std::scoped_lock lock(mutex_);
    slot.error = std::move(error);
  }
}

void DiskSet::open_disk(Slot& slot) {
  slot.lock = {};
  // If another cluster directory has replaced that of this running worker, the disks belong to its processes.
  config_directory_.check_path();
  const bool is_empty = !std::filesystem::exists(slot.directory / "identity");
  std::unique_lock lock(mutex_);
  if (is_empty) {
    opening_condition_.wait_until(lock, start_time_ + kOpeningTimeout / 2,
                                  [&] { return std::ranges::all_of(slots_, &Slot::has_read_mount_table); });
  }
  const MountTable table = mount_table_;
  lock.unlock();
  if (is_empty) prepare_empty_disk(slot.directory, table, has_stored_copy_);
  slot.lock = lock_data_directory(slot.directory);
  claim_data_directory(slot.directory, cluster_id_, /*is_etcd_member=*/false);
  const auto disk = std::make_shared<Disk>(slot.directory);
  disk->check_readable();
  if (has_started_) disk->delete_scratch_files();
  if (disk->store.open_listing() != std::filesystem::directory_iterator() || !disk->groups.list_groups().empty())
    has_stored_copy_ = true;
  const Path mount_point = find_mount_point(slot.directory);
  const std::string write_error = disk->find_write_error();
  slot.stored_mount_table = read_mount_table(slot.directory / kMountTableName);
  spdlog::info("disk_opened path={:?} is_empty={}", slot.directory.string(), is_empty);
  lock.lock();
  mount_table_[slot.directory] = mount_point;
  slot.was_emptied |= is_empty && table.contains(slot.directory);
  slot.write_error = write_error;
  slot.error.clear();
  slot.disk = disk;
  ++version_;
}

void DiskSet::probe_disk(Slot& slot, const Disk& disk) {
  const auto set_start_time = [&](std::optional<Clock::time_point> time) {
    const std::scoped_lock lock(mutex_);
    slot.probe_start_time = time;
  };
  set_start_time(Clock::now());
  const boost::scope::scope_exit end_probe([&] { set_start_time(std::nullopt); });
  disk.check_readable();
  if (slots_.size() > 1) disk.check_identity_path();
  store_mount_table(disk, slot.stored_mount_table);
  std::string write_error = disk.find_write_error();
  const std::scoped_lock lock(mutex_);
  slot.write_error = std::move(write_error);
}

void DiskSet::store_mount_table(const Disk& disk, MountTable& stored_table) const try {
  std::unique_lock lock(mutex_);
  if (stored_table == mount_table_) return;
  MountTable table = mount_table_;
  lock.unlock();
  write_mount_table(disk.root, table);
  stored_table = std::move(table);
} catch (const std::exception& exception) {
  spdlog::debug("mount_table_not_stored error={:?}", std::string_view(exception.what()));
}

void DiskSet::store_own_files() try {
  if (has_stored_copy_ && !has_copy_marker_) {
    create_directories_durably(copy_marker_path_.parent_path());
    write_file_durably(copy_marker_path_, {});
    has_copy_marker_ = true;
  }
  std::unique_lock lock(mutex_);
  if (own_table_path_.empty() || stored_own_table_ == mount_table_) return;
  MountTable table = mount_table_;
  lock.unlock();
  create_directories_durably(own_table_path_.parent_path());
  write_mount_table(File::open_for_reading(own_table_path_.parent_path()), table);
  stored_own_table_ = std::move(table);
} catch (const std::exception& exception) {
  if (std::exchange(own_files_error_, exception.what()) != exception.what())
    spdlog::warn("mount_table_not_stored error={:?}", own_files_error_);
}

void DiskSet::record_stored_copy() {
  if (copy_marker_path_.empty() || has_stored_copy_.exchange(true)) return;
  const std::scoped_lock lock(own_files_mutex_);
  store_own_files();
}

void DiskSet::record_failure(Slot& slot, const std::string& error) {
  if (std::exchange(slot.error, error) != error)
    spdlog::error("disk_failed path={:?} error={:?}", slot.directory.string(), error);
  if (!slot.disk) return;
  std::exchange(slot.disk, nullptr)->has_failed = true;
  ++version_;
}

// Counts its own intervals, so that a pause of the whole process is no stall.
void DiskSet::detect_stalls(const std::stop_token& stop_token) {
  std::vector<std::pair<std::optional<Clock::time_point>, Duration>> probes(slots_.size());
  while (sleep_unless_stopped(kProbeInterval, stop_token)) {
    const std::scoped_lock lock(mutex_);
    for (auto [slot, probe] : std::views::zip(slots_, probes)) {
      auto& [start_time, duration] = probe;
      const bool is_same_probe = std::exchange(start_time, slot.probe_start_time) == slot.probe_start_time;
      duration = start_time && is_same_probe ? duration + kProbeInterval : 0s;
      if (duration < kProbeTimeout) continue;
      slot.error = format_text("the disk has not responded for {}", kProbeTimeout);
      if (slots_.size() == 1) continue;
      spdlog::error("disk_stalled path={:?}", slot.directory.string());
      on_stall_();
    }
  }
}

DiskList DiskSet::list_disks() const {
  DiskList disks;
  const std::scoped_lock lock(mutex_);
  for (const Slot& slot : slots_) {
    if (slot.disk) disks.push_back(slot.disk);
  }
  return disks;
}

std::string DiskSet::get_error() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::contains(slots_, "", &Slot::error) ? "" : slots_.front().error;
}

std::vector<DiskStatus> DiskSet::describe_disks() const {
  std::vector<DiskStatus> statuses;
  for (const Slot& slot : slots_) {
    std::unique_lock lock(mutex_);
    DiskStatus& status = statuses.emplace_back(slot.directory, DiskState::kFailed, slot.error, slot.was_emptied);
    if (!slot.error.empty()) continue;
    status.error = slot.write_error;
    const std::shared_ptr<Disk> disk = slot.disk;
    lock.unlock();
    const DiskSpace space = disk->measure_space();
    status.state = !status.error.empty() ? DiskState::kReadOnly : is_full(space) ? DiskState::kFull : DiskState::kUp;
    status.free_bytes = space.free_bytes;
    status.total_bytes = space.total_bytes;
  }
  return statuses;
}

std::vector<std::pair<std::shared_ptr<Disk>, DiskSpace>> DiskSet::measure_disks() const {
  std::vector<std::pair<std::shared_ptr<Disk>, DiskSpace>> disks;
  std::unique_lock lock(mutex_);
  for (const bool must_be_writable : {true, false}) {
    for (const Slot& slot : slots_) {
      if (slot.disk && slot.write_error.empty() == must_be_writable) disks.emplace_back(slot.disk, DiskSpace());
    }
    if (!disks.empty()) break;
  }
  lock.unlock();
  for (auto& [disk, space] : disks) space = disk->measure_space();
  return disks;
}

std::vector<std::pair<std::shared_ptr<Disk>, DiskSpace>> DiskSet::list_writable_disks() const {
  auto disks = measure_disks();
  if (disks.empty()) throw_error(ErrorCode::kIo, "every disk has failed: {}", get_error());
  const auto emptiest = std::ranges::max(disks, {}, [](const auto& entry) { return entry.second.free_bytes; });
  std::erase_if(disks, [](const auto& entry) { return is_full(entry.second); });
  if (disks.empty()) disks.push_back(emptiest);
  return disks;
}

// Smooth weighted round-robin, so that consecutive files are on different disks.
std::shared_ptr<Disk> DiskSet::choose_disk(DiskUse use, uint64_t size) {
  auto disks = list_writable_disks();
  const auto get_usable_bytes = [](const auto& entry) {
    return static_cast<double>(entry.second.free_bytes) -
           static_cast<double>(get_disk_reserve_bytes(entry.second.total_bytes));
  };
  std::shared_ptr<Disk> chosen = std::ranges::max(disks, {}, get_usable_bytes).first;
  std::erase_if(disks, [&](const auto& entry) { return get_usable_bytes(entry) < static_cast<double>(size); });
  if (disks.size() <= 1) return chosen;
  const double total_bytes = std::ranges::fold_left(disks | std::views::transform(get_usable_bytes), 0.0, std::plus());
  const std::scoped_lock lock(mutex_);
  const auto get_credit = [&](const Disk& disk) -> double& { return credits_[{use, disk.directory}]; };
  for (const auto& entry : disks)
    get_credit(*entry.first) += static_cast<double>(size) * get_usable_bytes(entry) / total_bytes;
  chosen = std::ranges::max(disks, {}, [&](const auto& entry) { return get_credit(*entry.first); }).first;
  get_credit(*chosen) -= static_cast<double>(size);
  return chosen;
}

std::vector<Path> DiskSet::choose_stripe_directories(size_t max_count) {
  if (max_count == 1) return {choose_scratch_directory()};
  const auto disks = list_writable_disks();
  double total_bytes = 0;
  for (const DiskSpace& space : disks | std::views::values) total_bytes += static_cast<double>(space.free_bytes);
  std::vector<double> entry_counts(disks.size());
  const auto get_next_share = [&](size_t index) {
    return static_cast<double>(disks[index].second.free_bytes) / (entry_counts[index] + 1);
  };
  // The D'Hondt method. With m entries on n disks, the largest file takes at least m / (m + n) of the free space.
  std::vector<Path> directories;
  for (double max_file_bytes = -1;;) {
    const size_t index = std::ranges::max(std::views::iota(size_t{0}, disks.size()), {}, get_next_share);
    const double file_bytes = get_next_share(index) * static_cast<double>(directories.size() + 1);
    if (file_bytes <= max_file_bytes && max_file_bytes >= kMinStripedShare * total_bytes) break;
    max_file_bytes = file_bytes;
    ++entry_counts[index];
    directories.push_back(disks[index].first->scratch_directory);
  }
  std::ranges::rotate(directories, directories.begin() + generate_random_bits() % directories.size());
  directories.resize(std::min(directories.size(), max_count));
  return directories;
}

uint64_t DiskSet::measure_even_free_bytes() const {
  const auto disks = measure_disks();
  if (disks.empty()) return 0;
  return disks.size() * std::ranges::min(disks | std::views::values, {}, &DiskSpace::free_bytes).free_bytes;
}

std::pair<DiskSpace, uint64_t> DiskSet::measure_total_space() const {
  std::map<uint64_t, DiskSpace> file_systems;  // By device.
  uint64_t file_system_id = 0;
  for (const auto& [disk, space] : measure_disks()) {
    if (file_systems.emplace(disk->get_device(), space).second) file_system_id ^= read_file_system_id(disk->directory);
  }
  return {combine_disk_spaces(std::ranges::to<std::vector>(file_systems | std::views::values)), file_system_id};
}

}  // namespace tercet
