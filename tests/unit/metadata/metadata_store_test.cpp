#include "metadata/metadata_store.h"

#include <future>
#include <random>

#include "base/parallel.h"
#include "failpoints.h"
#include "metadata/etcd_test.h"

namespace tercet {
namespace {

using Contents = std::map<std::string, Bytes>;

class MetadataStoreTest : public EtcdTest, public Failpoints {
 protected:
  // A lost leadership aborts the test program.
  MetadataStore open_store() {
    return {config, [] {}};
  }

  uint64_t count_keys(const std::string& prefix) {
    Json request = make_range_request(make_prefix_range(prefix));
    request["count_only"] = true;
    return get_integer_field(call_etcd("kv/range", request), "count");
  }

  static Contents read_contents(MetadataStore& store, const std::string& prefix) {
    Contents contents;
    store.read_prefix(prefix, [&](const std::string& key, Bytes value) {
      EXPECT_TRUE(contents.empty() || contents.rbegin()->first < key);
      contents[key] = std::move(value);
    });
    return contents;
  }
};

Bytes generate_bytes(std::mt19937_64& random, size_t size) {
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = random();
  return bytes;
}

// Applies random batches under `prefix` to `store` and to a map, and returns the map.
Contents write_random_batches(MetadataStore& store, const std::string& prefix, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto generate_key = [&] {
    std::string key = prefix;
    for (size_t length = random() % 4; length > 0; --length) key += std::string_view("\0a\xFF", 3)[random() % 3];
    return key;
  };
  Contents expected;
  for (int step = 0; step < 40; ++step) {
    WriteBatch batch;
    if (random() % 3 == 0) expected.erase(batch.deleted_keys.emplace_back(generate_key()));
    if (random() % 4 == 0) {
      const std::string& deleted_prefix = batch.deleted_prefixes.emplace_back(generate_key());
      std::erase_if(expected, [&](const auto& entry) { return entry.first.starts_with(deleted_prefix); });
    }
    for (size_t count = random() % 5; count > 0; --count) {
      const auto& [key, value] = batch.puts.emplace_back(
          generate_key(), generate_bytes(random, random() % (random() % 30 == 0 ? 2 * kMiB : 4)));
      expected[key] = value;
    }
    store.commit_writes(batch);
    const std::string key = generate_key();
    EXPECT_TRUE(store.read_value(key) == (expected.contains(key) ? std::optional(expected[key]) : std::nullopt));
  }
  return expected;
}

TEST_F(MetadataStoreTest, ConcurrentWritersMatchAModelDuringMaintenance) {
  arm_failpoint("metadata.maintain_often", "enable");
  MetadataStore store = open_store();
  run_in_parallel(6, [&](size_t index) {
    const std::string prefix = format_text("writer-{}/", index);
    const Contents expected = write_random_batches(store, prefix, index);
    EXPECT_TRUE(read_contents(store, prefix) == expected);
  });
}

TEST_F(MetadataStoreTest, ReadsPagesOfGrowingValues) {
  MetadataStore store = open_store();
  std::mt19937_64 random(1);
  Contents expected;
  for (int batch_index = 0; batch_index < 24; ++batch_index) {
    WriteBatch batch;
    for (int index = 0; index < (batch_index < 10 ? 100 : 1); ++index) {
      batch.puts.emplace_back(format_text("{:02}/{}", batch_index, index),
                              generate_bytes(random, batch_index < 10 ? 8 : 500 * kKiB));
    }
    expected.insert_range(batch.puts);
    store.commit_writes(batch);
  }
  EXPECT_TRUE(read_contents(store, "") == expected);
}

TEST_F(MetadataStoreTest, AWriteWhoseReplyIsLostAppliesOnce) {
  MetadataStore store = open_store();
  for (uint8_t index = 0; index < 10; ++index) {
    arm_failpoint("metadata.lose_reply", "once enable");
    store.commit_writes({.puts = {{"key", {index}}}});
    EXPECT_FALSE(is_armed("metadata.lose_reply"));
  }
  EXPECT_EQ(
      get_integer_field(call_etcd("kv/range", make_range_request(make_key_range("value/key")))["kvs"][0], "version"),
      10U);
}

TEST_F(MetadataStoreTest, RidesThroughAnEtcdRestart) {
  MetadataStore store = open_store();
  store.commit_writes({.puts = {{"before", {1}}}});
  const LogPosition before = store.get_log_position();
  etcd_process.reset();
  std::jthread writer([&] { store.commit_writes({.puts = {{"during", {2}}}}); });
  start_etcd();
  writer.join();
  EXPECT_EQ(read_contents(store, ""), (Contents{{"before", {1}}, {"during", {2}}}));
  EXPECT_GT(store.get_log_position().term, before.term);
  EXPECT_GT(store.get_log_position().index, before.index);
}

TEST_F(MetadataStoreTest, DeletesReplacedChunksAndCompactsHistory) {
  const Bytes value(kMiB, 7);
  {
    MetadataStore store = open_store();
    for (int index = 0; index < 3; ++index) store.commit_writes({.puts = {{"kept", value}, {"deleted", value}}});
    store.commit_writes({.deleted_keys = {"deleted"}});
  }
  ASSERT_EQ(count_keys("chunk/"), 12U);
  Json old_request = make_range_request(make_key_range("leader"));
  old_request["revision"] = 2;
  arm_failpoint("metadata.maintain_often", "enable");
  MetadataStore store = open_store();
  const auto deadline = Clock::now() + 60s;
  EXPECT_THROW(while (Clock::now() < deadline) call_etcd("kv/range", old_request), Error);
  EXPECT_EQ(count_keys("chunk/"), 2U);
  EXPECT_TRUE(store.read_value("kept") == value);
}

// Returns a thread that is inside a read of `key`, and stays there until it is stopped.
std::jthread start_blocked_read(MetadataStore& store, const std::string& key) {
  std::promise<void> promise;
  const std::future<void> has_started = promise.get_future();
  std::jthread thread([&store, key, promise = std::move(promise)](const std::stop_token& stop_token) mutable {
    store.read_prefix(key, [&](const std::string&, const Bytes&) {
      promise.set_value();
      sleep_unless_stopped(1h, stop_token);
    });
  });
  has_started.wait();
  return thread;
}

TEST_F(MetadataStoreTest, CompactsHistoryDuringOverlappingReads) {
  arm_failpoint("metadata.maintain_often", "enable");
  MetadataStore store = open_store();
  store.commit_writes({.puts = {{"key", {1}}}});
  std::jthread reader = start_blocked_read(store, "key");
  Json old_request = make_range_request(make_key_range("leader"));
  old_request["revision"] = get_revision(call_etcd("kv/range", old_request));
  store.commit_writes({.puts = {{"key", {2}}}});
  std::this_thread::sleep_for(1500ms);  // Several compactions, which must spare the revision of the first read.
  EXPECT_NO_THROW(call_etcd("kv/range", old_request));
  const auto read_until_compacted = [&] {
    for (const auto deadline = Clock::now() + 60s; Clock::now() < deadline;) {
      reader = start_blocked_read(store, "key");  // The previous read ends after this one has started.
      call_etcd("kv/range", old_request);
    }
  };
  EXPECT_THROW(read_until_compacted(), Error);
}

TEST_F(MetadataStoreTest, EpochsIncreaseAlsoWhenEtcdIsReplaced) {
  uint64_t epoch = 0;
  for (int index = 0; index < 6; ++index) {
    if (index == 5) {
      etcd_process.reset();
      std::filesystem::remove_all(etcd_directory);
      start_etcd();
    }
    const uint64_t next_epoch = open_store().get_epoch();
    EXPECT_GT(next_epoch, std::exchange(epoch, next_epoch));
  }
}

// The callback must not return, so the old leader runs in a child process.
class FencingDeathTest : public MetadataStoreTest {
 protected:
  static constexpr int kLostExitStatus = 42;
  void write_as_old_leader() {
    MetadataStore old_leader(config, [] { _exit(kLostExitStatus); });
    const MetadataStore new_leader = open_store();
    old_leader.commit_writes({.puts = {{"stale", {1}}}});
    _exit(0);
  }
};

TEST_F(FencingDeathTest, AnOldLeaderCommitsNothing) {
  EXPECT_EXIT(write_as_old_leader(), testing::ExitedWithCode(kLostExitStatus), "");
  EXPECT_EQ(count_keys("value/stale"), 0U);
}

TEST_F(FencingDeathTest, ThePlantedBugDisablesFencing) {
  arm_failpoint("bug.unfenced_leader", "enable");
  EXPECT_EXIT(write_as_old_leader(), testing::ExitedWithCode(0), "");
  EXPECT_EQ(count_keys("value/stale"), 1U);
}

}  // namespace
}  // namespace tercet
