// Leader election. The key "leader" names the holder and its epoch, and the holder rewrites the key "renewal" several
// times a second. A standby that sees no renewal for the lease duration replaces "leader" by compare-and-swap.
// Safety does not depend on time: every transaction of the holder compares the revision of "leader".
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "metadata/etcd_client.h"
#include "metadata/metadata_store.h"

namespace tercet {

inline constexpr const char* kLeaderKey = "leader";
inline constexpr const char* kRenewalKey = "renewal";
// Keys under this prefix belong to one epoch; a takeover deletes them.
inline constexpr std::string_view kEpochScopedPrefix = "epoch/";

// Throws kCorrupt if `entry`, which is that of the key "leader", is damaged. Returns {} for an empty one.
Json parse_leader_record(const Json& entry);

// Thread-safe.
class LeaderLease {
 public:
  // Blocks until this process is the leader.
  LeaderLease(const ProcessConfig& config, EtcdClient& etcd, std::function<void()> on_leadership_lost,
              const TakeoverCondition& should_take_over);

  uint64_t get_epoch() const { return epoch_; }
  // See MetadataStore for check_epoch and wait_for_confirmation.
  void check_epoch(uint64_t seen_epoch);
  bool wait_for_confirmation(Clock::time_point start_time, Duration timeout);
  // Runs `operations` atomically if this process is the leader and every comparison of `conditions` holds, and
  // otherwise `failure_operations`. Retries until etcd answers. Does not return if the leadership is lost.
  Json run_fenced_transaction(Json conditions, Json operations, Json failure_operations);
  // Calls the cluster until it answers, with a growing timeout. Throws if a retry cannot succeed.
  Json call_until_answered(std::string_view method, Json request);
  // See MetadataStore.
  void run_monitored_operation(const std::function<void()>& operation);
  [[noreturn]] void abandon_leadership(std::string_view reason);

 private:
  void acquire_lease(const ProcessConfig& config, const TakeoverCondition& should_take_over);
  // Returns the lease's entries, unless the member that answers is damaged or cannot be compared with another.
  std::optional<Json> read_verified_lease();
  bool take_over(const ProcessConfig& config, const Json& leader_entry, const Json& renewal_entry);
  Json make_fenced_transaction(Json conditions, Json operations, Json failure_operations) const;
  void check_fence(const Json& response, uint64_t min_renewal_revision);
  Json retry_call(std::string_view method, Json request);
  bool has_stalled_operation();
  void renew_periodically(const std::stop_token& stop_token);
  void record_confirmation(Clock::time_point send_time);
  void confirm_on_request(const std::stop_token& stop_token);
  void monitor_connectivity(const std::stop_token& stop_token);

  EtcdClient& etcd_;
  std::function<void()> on_leadership_lost_;
  Path epoch_path_;
  uint64_t epoch_ = 0;
  Duration comparison_timeout_ = 100ms;  // Grows while no other member answers.
  uint64_t leader_revision_ = 0;
  std::atomic<uint64_t> renewal_revision_ = 0;
  std::atomic<Clock::time_point> contact_time_;  // When etcd last confirmed the leadership.
  std::recursive_mutex abandon_mutex_;
  std::atomic<uint64_t> renewal_count_ = 0;
  std::mutex operation_mutex_;
  std::multiset<uint64_t> operation_start_counts_;  // `renewal_count_` at the start of each monitored operation.
  std::mutex confirmation_mutex_;                   // Guards `confirmed_time_` and `awaited_time_`.
  Clock::time_point confirmed_time_;                // When the latest request that passed the fence was sent.
  Clock::time_point awaited_time_;                  // A caller waits until `confirmed_time_` is after it.
  std::condition_variable_any request_condition_;
  std::condition_variable_any confirmation_condition_;
  std::jthread confirmation_thread_;
  std::jthread renewal_thread_;
  std::jthread monitor_thread_;
};

}  // namespace tercet
