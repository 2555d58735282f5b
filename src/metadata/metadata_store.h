#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/config.h"
#include "metadata/log_position.h"

namespace tercet {

struct KeyRange;

// Applied atomically: deletions first, then puts. Values may have any size; at most 100 entries in all.
struct WriteBatch {
  std::vector<std::pair<std::string, Bytes>> puts;
  std::vector<std::string> deleted_keys;
  std::vector<std::string> deleted_prefixes;
};

// Asked by a standby: whether to replace the leader of `epoch` although it renews its lease.
using TakeoverCondition = std::function<bool(uint64_t epoch)>;

// Verified reads of etcd. A damaged entry is read from another member; kCorrupt means that none has an intact copy.
class MetadataReader {
 public:
  using Visitor = std::function<void(const std::string& key, Bytes value)>;

  virtual ~MetadataReader() = default;
  std::optional<Bytes> read_value(const std::string& key);
  // Visits the entries of one consistent snapshot, in key order. Skips the keys up to and including `last_read_key`.
  void read_prefix(const std::string& prefix, const Visitor& visit, const std::string& last_read_key = "");

 private:
  virtual void read_range(const KeyRange& range, const Visitor& visit) = 0;
};

// Returns a reader that needs no lease, for a standby. It tries each call once, and may throw any Error.
std::unique_ptr<MetadataReader> open_standby_reader(const ProcessConfig& config);

// The leader's view of etcd. Thread-safe. Every write is fenced by the leader's epoch, and calls retry through etcd
// failures, so a write either takes effect exactly once or the leadership is lost.
class MetadataStore final : public MetadataReader {
 public:
  // Blocks until this process is the leader. When the leadership is lost, or can no longer be confirmed,
  // `on_leadership_lost` is called once; it must not return.
  MetadataStore(const ProcessConfig& config, std::function<void()> on_leadership_lost,
                const TakeoverCondition& should_take_over = {});
  ~MetadataStore() override;

  // Greater than the epoch of every earlier leader, also of one before `cluster recover`.
  uint64_t get_epoch() const;
  // Gives up the leadership if a worker has seen a higher epoch. This process's next epoch is then above `seen_epoch`.
  void check_epoch(uint64_t seen_epoch);
  // Returns only if this process was still the leader at some time after the call began.
  void confirm_leadership();
  // Returns whether etcd confirms, within `timeout`, that this process was the leader at some time after `start_time`.
  // Concurrent callers share one request, and a write that began after `start_time` makes it unnecessary.
  bool wait_for_confirmation(Clock::time_point start_time, Duration timeout);
  // Runs `operation`. If it lasts about 15 s while etcd answers, the lease is not renewed until it ends, so a standby
  // takes over. Every call to etcd is monitored in this way.
  void run_monitored_operation(const std::function<void()>& operation);
  // Adds checksums to the entries that version 0.1.0 wrote. No other write may run meanwhile.
  void seal_old_entries();
  // Returns a position at or after every write that has completed.
  LogPosition get_log_position();

  // Durable on return.
  void commit_writes(const WriteBatch& batch);

 private:
  void read_range(const KeyRange& range, const Visitor& visit) override;

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
