#include "metadata/etcd_test.h"
#include "metadata/fdatasync_gate.h"
#include "metadata/metadata_store.h"

namespace tercet {
namespace {

using DurabilityTest = EtcdTest;

TEST_F(DurabilityTest, AWriteToASingleMemberWaitsForItsFsync) {
  etcd_process.reset();
  std::filesystem::remove_all(etcd_directory);
  FdatasyncGate gate([&] { start_etcd(); });
  if (!gate.is_supported()) GTEST_SKIP() << "needs seccomp notifications";
  MetadataStore store(config, [] {});
  // A lease renewal that blocks first would hide an early reply, so the write is repeated.
  for (uint8_t index = 0; index < 8; ++index) {
    std::unique_lock block = gate.block_calls();
    auto write = std::async(std::launch::async, [&] { store.commit_writes({.puts = {{"key", {index}}}}); });
    EXPECT_EQ(write.wait_for(100ms), std::future_status::timeout);
    block.unlock();
    write.get();
    EXPECT_EQ(store.read_value("key"), Bytes{index});
  }
}

}  // namespace
}  // namespace tercet
