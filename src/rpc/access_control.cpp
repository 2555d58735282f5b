#include "rpc/access_control.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "rpc/audit_log.h"
#include "rpc/permissions.h"
#include "rpc/server.h"

namespace tercet {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRetryInterval = 50ms;  // While a token is not confirmed.
constexpr Duration kMaxClockError = 1s;
constexpr Duration kLeaderTimeout = 2s;
constexpr Duration kAnswerTimeout = 800ms;  // Below the timeout of `cluster status`.
constexpr size_t kMaxQueuedReportCount = 64;
constexpr size_t kMaxReportedObjectBytes = kKiB;

struct CheckTokenRequest {
  static constexpr std::string_view kMethod = "access.check_token";
  struct Response {
    bool is_valid = false;
    int64_t unix_ms = 0;
  };
  Caller caller;
};

struct ReportDenialRequest {
  static constexpr std::string_view kMethod = "access.report_denial";
  using Response = EmptyMessage;
  std::string token_name;
  std::string action;
  std::string object;
  std::string outcome;
};

void log_denial(const ReportDenialRequest& denial) {
  log_audit_event(denial.token_name, denial.action, denial.object, denial.outcome);
}

Duration get_monotonic_time() { return std::chrono::duration_cast<Duration>(Clock::now().time_since_epoch()); }

std::string describe_unconfirmed_token(const Caller& caller) {
  return format_text("no leader has confirmed token \"{}\"", caller.token_name);
}

}  // namespace

AccessControl::AccessControl(const ProcessConfig& config)
    : process_id_(config.id),
      coordinator_addresses_(config.coordinator_addresses),
      credentials_(config.credentials),
      key_(config.credentials.token) {}

void AccessControl::start_leading(RpcServer& server, std::function<bool(const Caller&)> is_token_valid) {
  is_token_valid_ = std::move(is_token_valid);
  is_leader_ = true;
  server.add_handler<CheckTokenRequest>(HandlerKind::kBlocking, [this](auto request, ByteSpan, Responder responder) {
    responder.send_response(CheckTokenRequest::Response{is_token_valid_(request.caller), get_unix_milliseconds()});
  });
  server.add_handler<ReportDenialRequest>(HandlerKind::kBlocking, [](auto request, ByteSpan, Responder responder) {
    log_denial(request);
    responder.send_response(EmptyMessage{});
  });
}

template <class Request>
std::optional<typename Request::Response> AccessControl::try_call_leader(const Request& request) {
  for (size_t attempt_count = 0; attempt_count < coordinator_addresses_.size(); ++attempt_count) {
    try {
      if (!client_) client_.emplace(credentials_, 32 * kKiB);
      return client_->call_method(coordinator_addresses_[leader_index_], request, {kLeaderTimeout});
    } catch (const std::exception& exception) {
      spdlog::debug("leader_call_failed error={:?}", std::string_view(exception.what()));
      leader_index_ = (leader_index_ + 1) % coordinator_addresses_.size();
    }
  }
  return std::nullopt;
}

void AccessControl::request_token_state(const Caller& caller) {
  const Clock::time_point start_time = Clock::now();
  const auto response = try_call_leader(CheckTokenRequest{caller});
  const std::scoped_lock lock(mutex_);
  TokenState& state = tokens_.at(caller.token_id);
  state.is_request_pending = false;
  answer_condition_.notify_all();
  if (!response) return;
  // The leader read its clock after `start_time`, so a delayed response makes no capability look more recent.
  leader_clock_offset_ =
      Duration(response->unix_ms) - std::chrono::duration_cast<Duration>(start_time.time_since_epoch());
  state.is_revoked = !response->is_valid;
  state.confirmation_time = start_time;
}

AccessControl::TokenState& AccessControl::refresh_token_state(const Caller& caller) {
  TokenState& state = tokens_[caller.token_id];
  const Duration interval = state.is_confirmed() ? kRefreshInterval : kRetryInterval;
  if (state.is_request_pending || (state.request_time && Clock::now() - *state.request_time < interval)) return state;
  thread_.submit_task([this, caller] { request_token_state(caller); });
  state.request_time = Clock::now();
  state.is_request_pending = true;
  return state;
}

std::optional<Duration> AccessControl::find_capability_age(const Capability& capability) const {
  if (!is_leader_ && !leader_clock_offset_) return std::nullopt;
  const Duration leader_time =
      leader_clock_offset_ ? get_monotonic_time() + *leader_clock_offset_ : Duration(get_unix_milliseconds());
  return leader_time - Duration(capability.issue_unix_ms);
}

void AccessControl::check_token(const Caller& caller, std::string_view action,
                                const std::optional<Capability>& capability) {
  if (!caller.has_role_token()) return;
  std::unique_lock lock(mutex_);
  const TokenState state = refresh_token_state(caller);
  const std::optional<Duration> age = capability ? find_capability_age(*capability) : std::nullopt;
  // A capability from the future was signed by a leader with another clock, so its age is unknown.
  const bool has_recent_capability = age && *age > -kMaxClockError && *age < kConfirmationLifetime;
  lock.unlock();
  if (state.is_revoked) reject_revoked_token(caller, action, process_id_);
  if (!state.is_confirmed() && !has_recent_capability)
    throw Error(ErrorCode::kTokenUnconfirmed, describe_unconfirmed_token(caller));
}

void AccessControl::wait_for_token_check(const Caller& caller, std::string_view action, std::string_view object) {
  if (!caller.has_role_token()) return;
  if (is_leader_) {
    if (!is_token_valid_(caller)) reject_revoked_token(caller, action, object);
    return;
  }
  std::unique_lock lock(mutex_);
  const TokenState& shared_state = refresh_token_state(caller);
  answer_condition_.wait_for(lock, kAnswerTimeout,
                             [&] { return shared_state.is_confirmed() || !shared_state.is_request_pending; });
  const TokenState state = shared_state;
  lock.unlock();
  if (state.is_revoked) reject_revoked_token(caller, action, object);
  if (!state.is_confirmed()) throw Error(ErrorCode::kNotLeader, describe_unconfirmed_token(caller));
}

void AccessControl::check_permission(const Caller& caller, std::string_view operation, std::string_view object) {
  if (is_permitted(caller.role, operation)) return;
  deny_request(caller, get_action_name(operation), object,
               format_text("its role {} does not have that permission", get_role_name(caller.role)));
}

void AccessControl::check_capability(const Caller& caller, const std::optional<Capability>& capability,
                                     CapabilityKind kind, uint64_t resource_id) {
  if (!caller.has_role_token()) return;
  if (!capability || capability->kind != kind || capability->resource_id != resource_id) {
    deny_request(caller, kind == CapabilityKind::kWriteUpload ? "segment.write" : "part.read",
                 std::to_string(resource_id), format_text("it has no capability for resource_id={}", resource_id));
  }
  const bool is_expiry_forced = evaluate_failpoint("access.expire_capability");
  const std::scoped_lock lock(mutex_);
  if (is_expiry_forced || find_capability_age(*capability) > kCapabilityLifetime)
    throw_error(ErrorCode::kUnavailable, "the capability for resource_id={} has expired", resource_id);
}

void AccessControl::deny_request(const Caller& caller, std::string_view action, std::string_view object,
                                 std::string_view reason) {
  report_denial(caller, action, object, "denied");
  throw_denial(caller.token_name, action, reason);
}

void AccessControl::reject_revoked_token(const Caller& caller, std::string_view action, std::string_view object) {
  report_denial(caller, action, object, "revoked");
  throw_error(ErrorCode::kUnauthenticated, "token \"{}\" is revoked", caller.token_name);
}

void AccessControl::report_denial(const Caller& caller, std::string_view action, std::string_view object,
                                  std::string_view outcome) {
  ReportDenialRequest denial{caller.token_name, std::string(action),
                             std::string(object.substr(0, kMaxReportedObjectBytes)), std::string(outcome)};
  if (is_leader_ || queued_report_count_ >= kMaxQueuedReportCount) return log_denial(denial);
  ++queued_report_count_;
  // A report that has waited is logged here, so that a silent leader's timeouts do not delay the checks of tokens.
  thread_.submit_task([this, denial = std::move(denial), deadline = Clock::now() + kLeaderTimeout] {
    if (Clock::now() > deadline || !try_call_leader(denial)) log_denial(denial);
    --queued_report_count_;
  });
}

}  // namespace tercet
