#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <random>
#include <ranges>

#include "base/parallel.h"
#include "base/write_pacing.h"
#include "exchange/input_reader.h"
#include "exchange/output_writer.h"
#include "exchange/scratch_file.h"

namespace tercet {
namespace {

using testing::ElementsAre;

constexpr uint64_t kParameterHash = 77;
constexpr uint32_t kPartitionCount = 500;  // Per job.
const std::vector<PartitionRange> kAllRanges = {
    {0, 0, kPartitionCount}, {1, 0, kPartitionCount}, {2, 0, kPartitionCount}};

using ChunkList = std::vector<std::pair<Partition, Bytes>>;
using ChunkMap = std::map<Partition, std::vector<Bytes>>;

// The chunks of one unit of input, whichever attempt covers it.
ChunkList generate_chunks(uint32_t unit, size_t chunk_count) {
  std::mt19937 random(unit);
  ChunkList chunks;
  while (chunks.size() < chunk_count) {
    Bytes bytes(chunks.size() % 8000 == 7999 ? kMaxChunkBytes : random() % 200);
    std::ranges::generate(bytes, std::ref(random));
    chunks.emplace_back(
        Partition{static_cast<JobIndex>(random() % 3), static_cast<uint32_t>(random() % kPartitionCount)},
        std::move(bytes));
  }
  return chunks;
}

struct TestWorker {
  explicit TestWorker(const Path& directory, uint64_t memory_cap_bytes = 160 * kMiB) {
    server.emplace("127.0.0.1:0", Credentials{"token"}, RpcServerOptions{});
    store.emplace(*server, OutputStoreOptions{{directory}, memory_cap_bytes, [this] { return idle_bytes.load(); }});
  }
  // Stripes each file over as many of `directories` as it allows.
  explicit TestWorker(const std::vector<Path>& directories) {
    server.emplace("127.0.0.1:0", Credentials{"token"}, RpcServerOptions{});
    const auto choose_directories = [=](size_t count) {
      return std::ranges::to<std::vector>(directories | std::views::take(count));
    };
    store.emplace(*server, OutputStoreOptions{.directories = directories,
                                              .memory_cap_bytes = 160 * kMiB,
                                              .choose_directories = choose_directories});
  }
  ~TestWorker() { server.reset(); }

  std::atomic<int64_t> idle_bytes = kGiB;
  std::optional<RpcServer> server;
  std::optional<OutputStore> store;
};

class OutputStoreTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory_); }

  OutputSource write_output(TestWorker& worker, const std::vector<uint32_t>& units, size_t chunk_count,
                            const std::optional<RunBufferOptions>& buffer = {}) {
    const AttemptId id = ++last_id_;
    MemoryBudget budget(units.size() * ChunkWriter::kMemoryBytes);
    OutputWriter output(worker.store->create_output(id, kParameterHash), budget);
    worker.store->find_output(id)->omit_partitions(omitted_partitions_);
    run_in_parallel(units.size(), [&](size_t index) {
      ChunkWriter& writer = output.open_writer();
      if (buffer) writer.use_run_buffer(*buffer);
      for (const auto& [partition, bytes] : generate_chunks(units[index], chunk_count))
        writer.write_chunk(partition, bytes);
    });
    Coverage coverage;
    for (const uint32_t unit : units) coverage.add_unit(unit, 0);
    written_ = output.finish_output(coverage);
    return {id, worker.server->get_address()};
  }

  AttemptId add_source(TestWorker& worker, const std::vector<uint32_t>& units, size_t chunk_count,
                       const std::optional<RunBufferOptions>& buffer = {}) {
    for (const uint32_t unit : units) {
      input_.coverage.add_unit(unit, 0);
      expected_chunks_.append_range(generate_chunks(unit, chunk_count));
    }
    std::ranges::sort(expected_chunks_);
    return input_.sources.emplace_back(write_output(worker, units, chunk_count, buffer)).attempt_id;
  }

  void open_reader(const std::vector<PartitionRange>& ranges = kAllRanges) {
    reader_.reset();
    received_.clear();
    inputs_.emplace(AttemptInputOptions{client_, *local_.store, budget_, {60s, stop_source_.get_token()}, 2, 1},
                    std::span(&input_, 1));
    reader_ = inputs_->open_reader(0, ranges);
  }

  bool read_chunk() {
    const Chunk* chunk = reader_->read_next_chunk();
    if (chunk != nullptr)
      received_[chunk->producer_index][chunk->partition].emplace_back(std::from_range, chunk->bytes);
    return chunk != nullptr;
  }

  ChunkList read_sorted_chunks() {
    while (read_chunk()) continue;
    ChunkList chunks;
    for (const auto& [partition, list] : received_ | std::views::values | std::views::join) {
      for (const Bytes& bytes : list) chunks.emplace_back(partition, bytes);
    }
    std::ranges::sort(chunks);
    return chunks;
  }

  // Returns the source that the reader blames, or 0 after it has returned the expected chunks.
  AttemptId find_lost_source() {
    stop_source_ = {};
    open_reader();
    auto chunks = std::async(std::launch::async, [&] { return read_sorted_chunks(); });
    while (chunks.wait_for(1ms) != std::future_status::ready) {
      if (!inputs_->get_input_progress().lost_sources.empty()) stop_source_.request_stop();
    }
    try {
      EXPECT_TRUE(chunks.get() == expected_chunks_);
      return 0;
    } catch (const Error&) {
      return inputs_->get_input_progress().lost_sources.at(0);
    }
  }

  const Path directory_ = std::filesystem::temp_directory_path() / generate_random_id();
  TestWorker local_{directory_ / "local"};
  TestWorker remote_{directory_ / "remote"};
  RpcClient client_{{"token"}, kMiB};
  AttemptId last_id_ = 0;
  std::vector<PartitionRange> omitted_partitions_;  // Of the next output.
  WrittenOutput written_;                           // Of the last output.
  StageInput input_{.parameter_hash = kParameterHash};
  ChunkList expected_chunks_;
  MemoryBudget budget_{ChunkReader::kMemoryBytes};
  std::stop_source stop_source_;
  std::optional<AttemptInputs> inputs_;
  std::unique_ptr<ChunkReader> reader_;
  std::map<uint32_t, ChunkMap> received_;  // By producer index.
};

RunBufferOptions build_buffer(uint64_t memory_bytes, bool may_stay_in_memory = true) {
  return {.memory_bytes = memory_bytes, .partitions = kAllRanges, .may_stay_in_memory = may_stay_in_memory};
}

TEST_F(OutputStoreTest, PartialOutputCoversNoUnitForAnOmittedPartition) {
  omitted_partitions_ = {{1, 10, 20}};
  const AttemptId id = add_source(remote_, {0}, 5000);
  remote_.store->save_output(id, {});
  const TestWorker restarted(directory_ / "remote");
  std::erase_if(expected_chunks_, [](const auto& chunk) {
    return chunk.first.job != 1 || (chunk.first.index >= 10 && chunk.first.index < 20);
  });
  for (const std::string& address : {remote_.server->get_address(), restarted.server->get_address()}) {
    input_.sources[0].address = address;
    open_reader({{1, 0, 10}, {1, 20, kPartitionCount}});
    EXPECT_TRUE(read_sorted_chunks() == expected_chunks_);
    for (const uint32_t index : {9, 19}) {
      open_reader({{1, index, index + 2}});
      EXPECT_THAT([&] { read_sorted_chunks(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("cover 0 units")));
    }
  }
}

TEST_F(OutputStoreTest, ReaderWaitsForTheReplacementOfAPlaceholder) {
  add_source(local_, {0}, 100);
  add_source(remote_, {1}, 100);
  const OutputSource source = std::exchange(input_.sources[1], {.attempt_id = 99});
  open_reader();
  ASSERT_TRUE(read_chunk());
  EXPECT_THAT(inputs_->get_input_progress().placeholders, ElementsAre(99));
  inputs_->replace_source({.lost_id = 99, .sources = {source}});
  EXPECT_TRUE(read_sorted_chunks() == expected_chunks_);
}

TEST_F(OutputStoreTest, ReturnsRequestedPartitionsInWriteOrder) {
  RunBufferOptions direct_buffer = build_buffer(kMiB);
  direct_buffer.expected_bytes = UINT64_MAX;
  const std::vector<PartitionRange> ranges = {{1, 17, 40}, {2, 499, 9999}, {7, 0, 10}};
  std::multiset<ChunkMap> expected;
  uint32_t unit = 0;
  TestWorker small(directory_ / "small", 32 * kMiB);  // It has no buffers for direct reads, and few for indexes.
  for (TestWorker* worker : {&local_, &remote_, &small}) {
    for (const auto& buffer :
         std::vector<std::optional<RunBufferOptions>>{{}, build_buffer(kMiB), direct_buffer, build_buffer(kGiB)}) {
      for (const size_t chunk_count : {0, 1, 20'000}) {
        add_source(*worker, {++unit}, chunk_count, buffer);
        ChunkMap selected;
        for (const auto& [partition, bytes] : generate_chunks(unit, chunk_count)) {
          const auto [job, index] = partition;
          if ((job == 1 && index >= 17 && index < 40) || (job == 2 && index == 499))
            selected[partition].push_back(bytes);
        }
        if (!selected.empty()) expected.insert(selected);
      }
    }
  }
  open_reader();
  EXPECT_TRUE(read_sorted_chunks() == expected_chunks_);
  open_reader(ranges);
  read_sorted_chunks();
  EXPECT_TRUE(std::multiset(std::from_range, received_ | std::views::values) == expected);
}

TEST_F(OutputStoreTest, RunsAreLargerThanTheirBufferAndWrittenOnce) {
  constexpr uint64_t kBufferBytes = 8 * kMiB;
  const AttemptId id = add_source(remote_, {1, 2, 3, 4}, 150'000, build_buffer(kBufferBytes));
  const uint64_t chunk_bytes =
      std::ranges::fold_left(written_.written_bytes | std::views::values, uint64_t{0}, std::plus());
  EXPECT_LT(written_.scratch_written_bytes, chunk_bytes * 1.01);
  const LoadedChunks chunks = remote_.store->find_output(id)->load_chunks({id, {{1, 250, 251}}}, [] { return true; });
  // The first and the last run are short.
  EXPECT_LE(chunks.payload.extents.size(), 2 + chunk_bytes / (1.5 * kBufferBytes));
  open_reader();
  EXPECT_TRUE(read_sorted_chunks() == expected_chunks_);
  EXPECT_EQ(inputs_->get_scratch_read_bytes(), chunk_bytes);
}

TEST_F(OutputStoreTest, OutputStaysInMemoryOnlyWhileThatIsIdle) {
  write_output(remote_, {1}, 100, build_buffer(kMiB, false));
  EXPECT_GT(written_.scratch_written_bytes, 0);
  for (TestWorker* worker : {&local_, &remote_}) {
    input_ = {.parameter_hash = kParameterHash};
    expected_chunks_.clear();
    add_source(*worker, {1, 2}, 100'000, build_buffer(kGiB));
    EXPECT_EQ(written_.scratch_written_bytes + worker->store->evict_outputs(), 0);
    open_reader();
    ASSERT_TRUE(read_chunk());
    worker->idle_bytes = kMiB;
    EXPECT_GT(worker->store->evict_outputs(), 20 * kMiB);
    EXPECT_TRUE(read_sorted_chunks() == expected_chunks_) << "the reader continues from the file";
  }
}

TEST_F(OutputStoreTest, OutputsBecomeResidentDuringAnEviction) {
  // These empty outputs prolong each traversal of the store.
  for (AttemptId id = 1000; id < 3000; ++id) local_.store->create_output(id, kParameterHash);
  for (uint32_t unit = 0; unit < 100; ++unit) {
    MemoryBudget budget(ChunkWriter::kMemoryBytes);
    OutputWriter output(local_.store->create_output(++last_id_, kParameterHash), budget);
    ChunkWriter& writer = output.open_writer();
    writer.use_run_buffer(build_buffer(kMiB));
    for (const auto& [partition, bytes] : generate_chunks(unit, 10)) writer.write_chunk(partition, bytes);
    std::atomic<bool> is_evicting = false;
    const std::jthread eviction_thread([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        EXPECT_EQ(local_.store->evict_outputs(), 0);
        is_evicting = true;
      }
    });
    while (!is_evicting) std::this_thread::yield();
    output.finish_output({});
  }
  local_.idle_bytes = 0;
  EXPECT_GT(local_.store->evict_outputs(), 0);
  for (AttemptId id = 1; id <= last_id_; ++id) EXPECT_EQ(local_.store->find_output(id)->get_resident_bytes(), 0);
}

TEST_F(OutputStoreTest, ReaderKeepsFinishedSourcesAndReadsOnlyTheReplacementsOfOthers) {
  const AttemptId finished_id = add_source(remote_, {1, 2}, 100);
  const AttemptId lost_id = add_source(remote_, {3, 4, 5}, 100);
  remote_.store->discard_output(lost_id);
  const OutputSource unreachable{++last_id_, TestWorker(directory_ / "stopped").server->get_address()};
  open_reader();
  auto chunks = std::async(std::launch::async, [&] { return read_sorted_chunks(); });
  while (inputs_->get_traffic().empty() || inputs_->get_input_progress().lost_sources.empty())
    std::this_thread::sleep_for(1ms);
  EXPECT_THAT(inputs_->get_input_progress().lost_sources, ElementsAre(lost_id));

  inputs_->replace_source({.lost_id = finished_id, .sources = {write_output(remote_, {1, 2}, 100)}});
  const SourceReplacement replacement{.lost_id = lost_id, .sources = {write_output(remote_, {3}, 100), unreachable}};
  inputs_->replace_source(replacement);
  inputs_->replace_source(replacement);
  while (inputs_->get_input_progress().unreachable_sources.empty()) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(inputs_->get_input_progress().lost_sources.empty());
  inputs_->replace_source({.lost_id = unreachable.attempt_id,
                           .sources = {write_output(remote_, {4}, 100), write_output(local_, {5}, 100)}});
  EXPECT_TRUE(chunks.get() == expected_chunks_);
  EXPECT_EQ(received_.size(), 4);

  received_.clear();
  reader_ = inputs_->open_reader(0, kAllRanges);
  EXPECT_TRUE(read_sorted_chunks() == expected_chunks_) << "a later reader applies the replacements too";
}

TEST_F(OutputStoreTest, SourceThatIsLostWhileItIsReadCountsOnce) {
  for (const auto& [chunk_count, has_handler] : {std::pair(300, false), {20'000, true}, {20'000, false}}) {
    input_ = {.parameter_hash = kParameterHash};
    expected_chunks_.clear();
    const AttemptId id = add_source(remote_, {1, 2}, chunk_count);
    open_reader();
    if (has_handler) reader_->set_discard_handler([&](uint32_t producer_index) { received_.erase(producer_index); });
    ASSERT_TRUE(read_chunk());
    inputs_->replace_source(
        {.lost_id = id, .sources = {write_output(remote_, {1}, chunk_count), write_output(local_, {2}, chunk_count)}});
    if (chunk_count > 300 && !has_handler) {
      EXPECT_THROW(read_sorted_chunks(), LostSourceError);
    } else {
      EXPECT_TRUE(read_sorted_chunks() == expected_chunks_);
      EXPECT_EQ(inputs_->get_traffic()[0].unused_bytes > 0, has_handler);
    }
  }
}

TEST_F(OutputStoreTest, RejectsRepeatedMissingAndForeignProducers) {
  for (const uint32_t unit : {1, 2, 3}) add_source(remote_, {unit}, 10);
  const StageInput valid_input = input_;
  input_.sources[2] = write_output(remote_, {2}, 10);
  open_reader();
  EXPECT_THROW(read_sorted_chunks(), Error);
  input_.sources.pop_back();
  open_reader();
  EXPECT_THROW(read_sorted_chunks(), Error);
  input_ = valid_input;
  ++input_.parameter_hash;
  EXPECT_NE(find_lost_source(), 0);
}

TEST_F(OutputStoreTest, NoCorruptedByteChangesTheData) {
  add_source(local_, {1}, 3);
  const AttemptId id = add_source(remote_, {2}, 3);
  File file(*remote_.store->find_output(id)->list_files().begin(), O_RDWR);
  const uint64_t chunk_bytes = file.get_size() - 3 * sizeof(RunIndexEntry);
  size_t detected_count = 0;
  for (uint64_t offset = 0; offset < file.get_size(); ++offset) {
    Bytes original(1);
    file.read_at(offset, original);
    file.write_at(offset, Bytes{static_cast<uint8_t>(original[0] ^ 0x10)});
    detected_count += find_lost_source() == id ? 1 : 0;
    file.write_at(offset, original);
  }
  EXPECT_GT(detected_count, chunk_bytes * 9 / 10) << "only padding may change unnoticed";
  file.set_size(chunk_bytes - 1);
  EXPECT_EQ(find_lost_source(), id);
}

TEST_F(OutputStoreTest, RestartKeepsExactlyTheSavedOutputsThatVerify) {
  const Bytes status = {1, 2, 3};
  remote_.store->save_output(add_source(remote_, {1, 2}, 20'000, build_buffer(kMiB)), status);
  write_output(remote_, {3}, 10);
  remote_.store->save_output(write_output(remote_, {4}, 10, build_buffer(kMiB)).attempt_id, {4});
  const AttemptId damaged_id = write_output(remote_, {5}, 10).attempt_id;
  remote_.store->save_output(damaged_id, {5});
  File damaged_file(*remote_.store->find_output(damaged_id)->list_files().begin(), O_RDWR);
  damaged_file.write_at(damaged_file.get_size() - 1, Bytes{1});

  const Path directory = directory_ / "restarted";
  std::filesystem::copy(directory_ / "remote", directory);
  TestWorker restarted(directory);
  EXPECT_THAT(restarted.store->take_loaded_statuses(), ElementsAre(status));
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory)), 2);
  input_.sources[0].address = restarted.server->get_address();
  EXPECT_EQ(find_lost_source(), 0);
  restarted.store->discard_output(input_.sources[0].attempt_id);
  while (!std::filesystem::is_empty(directory)) std::this_thread::sleep_for(1ms);
}

TEST_F(OutputStoreTest, StripedOutputsSurviveARestartWithAllTheirDisks) {
  std::vector<Path> directories = {directory_ / "a", directory_ / "b", directory_ / "c"};
  TestWorker worker(directories);
  RunBufferOptions buffer = build_buffer(16 * kMiB, /*may_stay_in_memory=*/false);
  for (const uint32_t unit : {1, 2}) {
    const AttemptId id = add_source(worker, {unit}, 40'000, buffer);
    worker.store->save_output(id, {1});
    const std::set<Path> paths = worker.store->find_output(id)->list_files();
    ASSERT_EQ(paths.size(), 3);
    for (const Path& path : paths) EXPECT_GT(std::filesystem::file_size(path), written_.scratch_written_bytes / 4);
    buffer.expected_bytes = UINT64_MAX;  // Selects direct I/O.
  }
  EXPECT_EQ(find_lost_source(), 0);

  TestWorker restarted(directories);
  for (OutputSource& source : input_.sources) source.address = restarted.server->get_address();
  EXPECT_EQ(find_lost_source(), 0);
  directories.pop_back();
  EXPECT_TRUE(TestWorker(directories).store->take_loaded_statuses().empty());
}

TEST_F(OutputStoreTest, NextOutputOverwritesTheSpareFile) {
  const Path spare_path = directory_ / "remote" / "spare";
  const auto wait_for_spare_file = [&] {
    while (!std::filesystem::exists(spare_path)) std::this_thread::sleep_for(1ms);
  };
  remote_.store->discard_output(write_output(remote_, {1, 2}, 60'000, build_buffer(kMiB)).attempt_id);
  wait_for_spare_file();
  const AttemptId id = add_source(remote_, {3, 4}, 40'000, build_buffer(kMiB));
  EXPECT_FALSE(std::filesystem::exists(spare_path));
  EXPECT_LT(written_.scratch_written_bytes, 14 * kMiB) << "the file is truncated to its new content";
  EXPECT_EQ(find_lost_source(), 0);
  remote_.store->discard_output(id);
  while (!std::filesystem::is_empty(directory_ / "remote")) std::this_thread::sleep_for(1ms);
}

// A stored part is published by a rename.
TEST_F(OutputStoreTest, RenamedScratchFileStaysWholeWhileWritesArePaced) {
  constexpr uint64_t kSize = 9 * kMiB;
  auto file = std::make_shared<ScratchFile>(directory_ / "part")->create_file();
  file->set_size(kSize);
  std::filesystem::rename(file->get_path(), directory_ / "segment");
  set_write_pacing(true);
  file.reset();
  set_write_pacing(false);
  EXPECT_EQ(std::filesystem::file_size(directory_ / "segment"), kSize);
}

}  // namespace
}  // namespace tercet
