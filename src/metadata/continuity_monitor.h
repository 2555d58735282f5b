#pragma once

#include <atomic>
#include <thread>

#include "metadata/metadata_store.h"
#include "rpc/client.h"

namespace tercet {

// Returns `fallback_ids` for the members that are stopped or whose supervisor does not answer.
std::vector<uint64_t> read_run_ids(RpcClient& client, std::span<const MetadataMember> members,
                                   std::vector<uint64_t> fallback_ids);

// Tells a new leader whether etcd can have been rolled back. It cannot while a majority of the etcd processes that an
// earlier leader verified are still running, since every committed write has reached one of them. A process
// that joined a majority of verified ones as a new member counts as verified. Thread-safe.
class ContinuityMonitor {
 public:
  // While `is_history_trusted` returns true, the running processes are recorded as verified.
  ContinuityMonitor(const ProcessConfig& config, MetadataStore& store, std::function<bool()> is_history_trusted);

  // False until it is proved.
  bool is_continuous() const { return is_continuous_; }

 private:
  void run_monitor_loop(const std::stop_token& stop_token);

  std::vector<MetadataMember> members_;
  MetadataStore& store_;
  std::function<bool()> is_history_trusted_;
  RpcClient client_;
  std::vector<uint64_t> verified_ids_;
  std::atomic<bool> is_continuous_ = false;
  std::jthread thread_;
};

}  // namespace tercet
