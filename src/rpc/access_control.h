#pragma once

#include <atomic>
#include <map>

#include "rpc/client.h"
#include "rpc/signing_key.h"
#include "rpc/thread_pool.h"

namespace tercet {

class RpcServer;

inline constexpr Duration kCapabilityLifetime = 10min;
// A token is accepted for this long after the leader has confirmed it, which bounds the delay of a revocation.
inline constexpr Duration kConfirmationLifetime = 7s;

// One server process's decisions about role tokens. A token's signature proves its name and role, and the leader
// confirms that it is not revoked. Every check passes for the cluster's token. Thread-safe.
class AccessControl {
 public:
  explicit AccessControl(const ProcessConfig& config);

  const SigningKey& get_key() const { return key_; }
  // Makes this process the leader. `is_token_valid` may block and throw.
  void start_leading(RpcServer& server, std::function<bool(const Caller&)> is_token_valid);

  // Throws kUnauthenticated if the token is revoked, and kTokenUnconfirmed until a leader has answered. A recent
  // `capability` counts as its answer. Does not block.
  void check_token(const Caller& caller, std::string_view action, const std::optional<Capability>& capability);
  // Likewise, but waits for the leader's answer, and throws kNotLeader without one.
  void wait_for_token_check(const Caller& caller, std::string_view action, std::string_view object);
  // Throws kPermissionDenied unless the role may use `operation`; see rpc/permissions.h.
  void check_permission(const Caller& caller, std::string_view operation, std::string_view object);
  // Throws kPermissionDenied unless `capability` is for this resource, and kUnavailable if it has expired.
  void check_capability(const Caller& caller, const std::optional<Capability>& capability, CapabilityKind kind,
                        uint64_t resource_id);
  // Has the leader log the denial, and throws kPermissionDenied. Does not block.
  [[noreturn]] void deny_request(const Caller& caller, std::string_view action, std::string_view object,
                                 std::string_view reason);
  const std::string& get_process_id() const { return process_id_; }

 private:
  struct TokenState {
    std::optional<Clock::time_point> confirmation_time;
    std::optional<Clock::time_point> request_time;  // Of the last request to the leader.
    bool is_revoked = false;
    bool is_request_pending = false;

    bool is_confirmed() const { return confirmation_time && Clock::now() - *confirmation_time < kConfirmationLifetime; }
  };

  // These two need `mutex_`. The first asks the leader in the background if its last answer is not recent.
  TokenState& refresh_token_state(const Caller& caller);
  // Returns nothing until this process knows the leader's clock.
  std::optional<Duration> find_capability_age(const Capability& capability) const;
  void request_token_state(const Caller& caller);
  [[noreturn]] void reject_revoked_token(const Caller& caller, std::string_view action, std::string_view object);
  void report_denial(const Caller& caller, std::string_view action, std::string_view object, std::string_view outcome);
  // Runs on `thread_`. Returns nothing if no coordinator answers as the leader.
  template <class Request>
  std::optional<typename Request::Response> try_call_leader(const Request& request);

  const std::string process_id_;
  const std::vector<std::string> coordinator_addresses_;
  const Credentials credentials_;
  const SigningKey key_;
  std::function<bool(const Caller&)> is_token_valid_;  // Set before `is_leader_`.
  std::atomic<bool> is_leader_ = false;
  std::atomic<size_t> queued_report_count_ = 0;

  std::mutex mutex_;
  std::condition_variable answer_condition_;
  std::map<uint64_t, TokenState> tokens_;  // By token ID.
  // The leader's Unix time minus this process's monotonic time. The machines' wall clocks need not agree.
  std::optional<Duration> leader_clock_offset_;

  std::optional<RpcClient> client_;
  size_t leader_index_ = 0;
  ThreadPool thread_{0, 1};
};

}  // namespace tercet
