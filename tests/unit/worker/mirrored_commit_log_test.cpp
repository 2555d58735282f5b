#include "worker/storage/mirrored_commit_log.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "worker/storage/disk.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// A worker's commit log, with the leader's side of the protocol.
class MirroredWorker {
 public:
  explicit MirroredWorker(size_t disk_count) : disk_count_(disk_count) {
    for (size_t index = 0; index < disk_count; ++index) empty_disk(index);
    restart_worker({});
  }
  ~MirroredWorker() { fs::remove_all(directory_); }

  Path get_disk_directory(size_t index) const { return directory_ / std::to_string(index); }
  void empty_disk(size_t index) const {
    fs::remove_all(get_disk_directory(index));
    fs::create_directories(get_disk_directory(index));
  }

  SyncStorageRequest restart_worker(const std::set<size_t>& failed_indexes) {
    stores_.clear();
    for (size_t index = 0; index < disk_count_; ++index) {
      if (!failed_indexes.contains(index))
        stores_.push_back(std::make_shared<CommitLogStore>(get_disk_directory(index)));
    }
    log_ = std::make_unique<MirroredCommitLog>(disk_count_, [this] { return stores_; });
    return describe_history();
  }

  SyncStorageRequest describe_history() {
    SyncStorageRequest request;
    log_->describe_history(request);
    return request;
  }

  // Sends a new record, and those that the worker lacks, in small chunks. Returns the index that it then reports.
  uint64_t commit_record() {
    ++last_index_;
    const HistoryPosition position{.index = last_index_, .sequence = last_index_, .history_hash = last_index_};
    append_commit_record(stream_, position, Bytes(100, last_index_));
    for (size_t count = 0; count <= stream_.size() / kChunkBytes; ++count) {
      const SyncStorageRequest state = describe_history();
      const uint64_t offset = std::max(state.commit_log.size, state.partial_commit_log.size);
      if (offset == stream_.size()) break;
      const uint64_t end = std::min(offset + kChunkBytes, stream_.size());
      log_->append_chunk({1, offset, Bytes(stream_.begin() + offset, stream_.begin() + end), end == stream_.size()});
    }
    if (describe_history().is_directory_copied) log_->store_known_position(position);
    return describe_history().commit_log.position.index;
  }

  void fail_last_disk() { stores_.pop_back(); }

 private:
  static constexpr uint64_t kChunkBytes = 1000;

  const size_t disk_count_;
  const Path directory_ = Path(testing::TempDir()) / generate_random_id();
  MirroredCommitLog::StoreList stores_;
  std::unique_ptr<MirroredCommitLog> log_;
  Bytes stream_;
  uint64_t last_index_ = 0;
};

TEST(MirroredCommitLogTest, AnyOneOfFourDisksMayBeFailedOrEmpty) {
  MirroredWorker worker(4);
  for (size_t index = 0; index < 4; ++index) {
    for (const bool is_emptied : {false, true}) {
      const uint64_t expected_index = worker.commit_record();
      if (is_emptied) worker.empty_disk(index);
      const SyncStorageRequest state = worker.restart_worker(is_emptied ? std::set<size_t>() : std::set{index});
      EXPECT_EQ(state.commit_log.position.index, expected_index);
      EXPECT_FALSE(state.is_directory_copied);
    }
  }
}

TEST(MirroredCommitLogTest, AWitnessNeverReportsLessThanItAcknowledged) {
  for (size_t disk_count = 2; disk_count <= 5; ++disk_count) {
    std::mt19937_64 random(disk_count);
    MirroredWorker worker(disk_count);
    uint64_t acknowledged_index = worker.commit_record();
    size_t outdated_count = 0;
    for (int step = 0; step < 60; ++step) {
      std::set<size_t> failed_indexes;
      for (const size_t count = random() % disk_count; failed_indexes.size() < count;)
        failed_indexes.insert(random() % disk_count);
      if (random() % 4 == 0) worker.empty_disk(random() % disk_count);
      const SyncStorageRequest state = worker.restart_worker(failed_indexes);
      const uint64_t index = std::max(state.commit_log.position.index, state.known_position.index);
      if (index > 0 && index < acknowledged_index) {
        ASSERT_TRUE(state.is_directory_copied) << "disk_count=" << disk_count << " step=" << step;
        ++outdated_count;
      }
      if (state.can_record) acknowledged_index = worker.commit_record();
    }
    EXPECT_GT(outdated_count, 0) << "disk_count=" << disk_count;
  }
}

TEST(MirroredCommitLogTest, ARecordOnOneOfFourDisksIsNotReported) {
  MirroredWorker worker(4);
  for (uint64_t index = 1; index <= 3; ++index) {
    EXPECT_EQ(worker.commit_record(), index);
    worker.fail_last_disk();
  }
  EXPECT_EQ(worker.commit_record(), 3);
  EXPECT_FALSE(worker.describe_history().can_record);
}

TEST(MirroredCommitLogTest, ARestoreOfAllDisksIsReportedUntilTheNextPosition) {
  MirroredWorker worker(4);
  worker.commit_record();
  for (size_t index = 0; index < 4; ++index) {
    fs::rename(worker.get_disk_directory(index), worker.get_disk_directory(index + 4));
    fs::copy(worker.get_disk_directory(index + 4), worker.get_disk_directory(index));
  }
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(worker.restart_worker({}).is_directory_copied);
  worker.commit_record();
  EXPECT_FALSE(worker.restart_worker({}).is_directory_copied);
}

TEST(DiskSpaceTest, AWorkerIsFullExactlyIfAllItsDisksAre) {
  constexpr uint64_t kTotalBytes = 4096 * kGiB;
  constexpr uint64_t kReserveBytes = get_disk_reserve_bytes(kTotalBytes);
  std::vector<DiskSpace> spaces(12, {kReserveBytes - 1, kTotalBytes});
  EXPECT_EQ(combine_disk_spaces(spaces).total_bytes, 12 * kTotalBytes);
  EXPECT_LT(combine_disk_spaces(spaces).free_bytes, get_disk_reserve_bytes(12 * kTotalBytes));
  spaces[3].free_bytes = spaces[7].free_bytes = kReserveBytes + kGiB;
  EXPECT_EQ(combine_disk_spaces(spaces).free_bytes, get_disk_reserve_bytes(12 * kTotalBytes) + 2 * kGiB);
  for (const DiskSpace& space : spaces) EXPECT_EQ(combine_disk_spaces({&space, 1}).free_bytes, space.free_bytes);
}

}  // namespace
}  // namespace tercet
