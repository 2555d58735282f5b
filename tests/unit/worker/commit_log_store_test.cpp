#include "worker/storage/commit_log_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/hash.h"
#include "failpoints.h"

namespace tercet {
namespace {

class CommitLogStoreTest : public testing::Test, public Failpoints {
 protected:
  CommitLogStoreTest() { std::filesystem::create_directory(directory); }
  ~CommitLogStoreTest() override { std::filesystem::remove_all(directory); }

  // Returns records with consecutive indexes, whose `history_hash` is the index.
  static Bytes encode_records(uint64_t first_index, size_t record_count) {
    Bytes stream;
    for (uint64_t index = first_index; index < first_index + record_count; ++index) {
      append_commit_record(stream, {.index = index, .history_hash = index}, Bytes(100'000, index));
    }
    return stream;
  }

  CommitLogStatus read_status_after_restart() const {
    SyncStorageRequest request;
    CommitLogStore(directory).describe_history(request);
    return request.commit_log;
  }

  const Path directory = Path(testing::TempDir()) / generate_random_id();
};

TEST_F(CommitLogStoreTest, RestartKeepsTheRecordsBeforeATornOrDamagedOne) {
  const Bytes stream = encode_records(1, 3);
  CommitLogStore(directory).append_chunk({1, 0, stream, true, {7, 8, 9}});
  EXPECT_EQ(read_status_after_restart().position.index, 3);
  EXPECT_EQ(CommitLogStore(directory).get_log_position().position.index, 9);
  const Path path = directory / "commit_records";
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(read_status_after_restart().position.index, 2);
  File(path, O_RDWR).write_at(std::filesystem::file_size(path) - 1, Bytes{0xFF});
  EXPECT_EQ(read_status_after_restart().size, stream.size() / 3);
}

TEST_F(CommitLogStoreTest, RestartDoesNotReportARecordWhoseFsyncFailed) {
  const Bytes first = encode_records(1, 1);
  const CommitLogChunk second{1, first.size(), encode_records(2, 1), true};
  CommitLogStore store(directory);
  store.append_chunk({1, 0, first, true});
  arm_failpoint("file.sync", "once error");
  EXPECT_THROW(store.append_chunk(second), Error);
  EXPECT_EQ(read_status_after_restart().position.index, 1);
  store.append_chunk(second);
  EXPECT_EQ(read_status_after_restart().position.index, 2);
}

TEST_F(CommitLogStoreTest, RecordAfterAGapIsRefused) {
  const Bytes first = encode_records(1, 2);
  CommitLogStore store(directory);
  store.append_chunk({1, 0, first, true});
  EXPECT_THROW(store.append_chunk({1, first.size(), encode_records(4, 1), true}), Error);
  EXPECT_EQ(read_status_after_restart().position.index, 2);
}

TEST_F(CommitLogStoreTest, RecordsOfAnotherFormatAreRefusedAndKept) {
  CommitLogStore(directory).append_chunk({1, 0, encode_records(1, 1), true});
  const Path path = directory / "commit_records";
  for (const uint64_t offset : {4096, 0}) {
    CommitRecordHeader header;
    const MutableByteSpan bytes = view_mutable_bytes(std::span(&header, 1));
    File file(path, O_RDWR);
    file.read_at(offset, bytes);
    bytes[7] = '1';
    header.header_hash = hash_bytes(bytes.first(offsetof(CommitRecordHeader, header_hash)));
    file.write_at(offset, bytes);
    const std::string content = read_file(path);
    EXPECT_THAT([&] { read_status_after_restart(); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("format=\"TCTCMT01\", but this program reads")));
    EXPECT_EQ(read_file(path), content);
  }
}

TEST_F(CommitLogStoreTest, OldCopyStaysUntilItsReplacementIsComplete) {
  const Bytes replacement = encode_records(2, 2);
  const Bytes head(replacement.begin(), replacement.begin() + 150'000);
  {
    CommitLogStore store(directory);
    store.append_chunk({1, 0, encode_records(1, 3), true});
    store.append_chunk({2, 0, head, false});
  }
  EXPECT_EQ(read_status_after_restart().checkpoint_hash, 1);
  {
    CommitLogStore store(directory);
    store.append_chunk({2, 0, head, false});
    store.append_chunk({2, head.size(), Bytes(replacement.begin() + head.size(), replacement.end()), true});
    EXPECT_THROW(store.append_chunk({2, 0, head, true}), Error);
  }
  EXPECT_EQ(read_status_after_restart().checkpoint_hash, 2);
  EXPECT_EQ(read_status_after_restart().position.index, 3);
}

TEST_F(CommitLogStoreTest, SegmentStoreRefusesAWriteThatWouldUseTheReserve) {
  const SegmentStore store(directory);
  const std::filesystem::space_info space = std::filesystem::space(directory);
  EXPECT_THROW(store.check_free_space(space.available - get_disk_reserve_bytes(space.capacity) / 4), Error);
}

}  // namespace
}  // namespace tercet
