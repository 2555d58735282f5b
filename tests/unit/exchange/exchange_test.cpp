#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

#include "exchange/chunk_file.h"
#include "exchange/prefetcher.h"

namespace tercet {
namespace {

constexpr uint64_t kParameterHash = 77;
using ChunkLists = std::map<std::pair<uint32_t, Partition>, std::vector<Bytes>>;  // By producer and partition.

// Producer 0 is local to the reader; the others are served over a socket.
class ExchangeTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory_);
    server_.add_handler<FetchChunksRequest>(
        HandlerKind::kInline, [this](const FetchChunksRequest& request, ByteSpan, const Responder& responder) {
          outputs_.at(request.attempt_id)->serve_request(request, responder);
        });
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void add_producer(size_t chunk_count) {
    const uint32_t producer = outputs_.size();
    auto output = std::make_shared<TaskOutput>();
    ChunkFile file(get_unlimited_budget(), get_path(producer), kParameterHash, *output);
    for (size_t index = 0; index < chunk_count; ++index) {
      Bytes bytes(random_() % 2000 == 0 ? kMaxChunkBytes : random_() % 100);
      std::ranges::generate(bytes, std::ref(random_));
      const Partition partition{static_cast<JobIndex>(random_() % 3), static_cast<uint32_t>(random_() % 500)};
      file.write_chunk(partition, bytes);
      written_[{producer, partition}].push_back(std::move(bytes));
    }
    file.finish_file();
    Coverage coverage;
    coverage.add_unit(producer, chunk_count);
    output->finish_output(coverage);
    input_.coverage.add_coverage(coverage);
    input_.sources.push_back({producer, server_.get_address()});
    outputs_.push_back(output);
  }

  ChunkLists read_chunks(const std::vector<PartitionRange>& ranges = {{0, 0, 500}, {1, 0, 500}, {2, 0, 500}}) {
    MemoryBudget budget(ChunkReader::kMemoryBytes);
    ExchangeReader reader({client_, budget, {}, 2, [&](AttemptId id) { return id == 0 ? outputs_[0] : nullptr; }},
                          input_, ranges, 1);
    ChunkLists chunks;
    while (const Chunk* chunk = reader.read_next_chunk()) {
      chunks[{chunk->producer_index, chunk->partition}].emplace_back(chunk->bytes.begin(), chunk->bytes.end());
    }
    return chunks;
  }

  Path get_path(uint32_t producer) const { return directory_ / std::to_string(producer); }

  const Path directory_ = std::filesystem::temp_directory_path() / generate_random_id();
  std::mt19937 random_{1};
  std::vector<std::shared_ptr<TaskOutput>> outputs_;
  ChunkLists written_;
  StageInput input_{.parameter_hash = kParameterHash};
  RpcServer server_{"127.0.0.1:0", {"token"}, {}};
  RpcClient client_{{"token"}, kMiB};
};

TEST_F(ExchangeTest, ReturnsRequestedPartitionsInWriteOrder) {
  for (const size_t chunk_count : {20'000, 0, 1, 30'000}) add_producer(chunk_count);
  EXPECT_TRUE(read_chunks() == written_);
  std::erase_if(written_, [](const auto& entry) {
    const auto [job, index] = entry.first.second;
    return !(job == 1 && index >= 17 && index < 40) && !(job == 2 && index == 499);
  });
  EXPECT_TRUE(read_chunks({{1, 17, 40}, {2, 499, 9999}, {7, 0, 10}}) == written_);
}

TEST_F(ExchangeTest, RejectsRepeatedMissingAndForeignProducers) {
  for (int index = 0; index < 3; ++index) add_producer(10);
  const StageInput valid_input = input_;
  input_.sources[2] = input_.sources[1];
  EXPECT_THROW(read_chunks(), Error);
  input_.sources.pop_back();
  EXPECT_THROW(read_chunks(), Error);
  input_ = valid_input;
  ++input_.parameter_hash;
  EXPECT_THROW(read_chunks(), SourceError);
}

TEST_F(ExchangeTest, NoCorruptedByteChangesTheData) {
  for (int index = 0; index < 2; ++index) add_producer(20);
  File file(get_path(1), O_RDWR);
  size_t detected_count = 0;
  for (uint64_t offset = 0; offset < file.get_size(); ++offset) {
    Bytes original(1);
    file.read_at(offset, original);
    file.write_at(offset, Bytes{static_cast<uint8_t>(original[0] ^ 0x10)});
    try {
      EXPECT_TRUE(read_chunks() == written_) << "only padding may change unnoticed; offset=" << offset;
    } catch (const SourceError& error) {
      EXPECT_EQ(error.source, 1);
      ++detected_count;
    }
    file.write_at(offset, original);
  }
  EXPECT_GT(detected_count, file.get_size() * 9 / 10);
  std::filesystem::resize_file(get_path(1), file.get_size() - 1);
  EXPECT_THROW(read_chunks(), SourceError);
}

}  // namespace
}  // namespace tercet
