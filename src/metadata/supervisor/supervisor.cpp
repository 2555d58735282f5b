#include "metadata/supervisor/supervisor.h"
#include "metadata/continuity_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <thread>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "metadata/process_probe.h"
#include "metadata/supervisor/control_move.h"
#include "metadata/supervisor/etcd_process.h"
#include "metadata/supervisor/host_problem.h"
#include "metadata/supervisor/member_audit.h"
#include "metadata/supervisor/member_directory.h"
#include "metadata/supervisor/member_operations.h"
#include "metadata/supervisor/raft_watchdog.h"
#include "metadata/supervisor/start_policy.h"
#include "rpc/access_control.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kHashTimeout = 30s;  // The request reads the whole database.
constexpr Duration kPollInterval = 25ms;
constexpr Duration kIdleInterval = 300ms;
// After this time without an answer, a member counts as missing.
constexpr Duration kSuspectDuration = 3s;
// A member that receives a snapshot can miss its own registration, and then answers no client until it repeats that
// 6 seconds later. A restart is quicker.
constexpr Duration kRegistrationTimeout = 700ms;
// After this many exits without serving, the directory counts as empty, until kDamageRetryDelay has passed.
constexpr int kMaxFailureCount = 3;
constexpr Duration kDamageRetryDelay = 30s;
constexpr Duration kAuditInterval = 10min;
constexpr Duration kRevisionCheckInterval = 1s;

constexpr const char* kNoQuorumReason = "etcd has no quorum or does not answer";
constexpr const char* kUnsealedReason =
    "its database starts alone and has no key seals (version 0.3.1 or earlier wrote it), so a key that damage hid "
    "would go unnoticed: run `tercet cluster recover --force` to accept it, or restore the backup at its original path "
    "and hosts";

// Whether a log that starts alone is known to have every key.
enum class KeyEvidence : uint8_t { kRequired, kMissing, kWaived };

class Supervisor {
 public:
  explicit Supervisor(const ProcessConfig& config)
      : config_(config),
        directory_(config.data_directory),
        had_initial_host_problem_(is_disk_nearly_full(config)),
        etcd_(config),
        revision_client_(config),
        rpc_client_(config.credentials, kMiB),
        answer_times_(config.metadata_members.size(), Clock::now()),
        server_(config.address, config.credentials, {.access = std::make_shared<AccessControl>(config)}) {
    add_process_probes(server_, config);
    server_.add_handler<ReadMemberStatusRequest>(HandlerKind::kBlocking, [this](auto, ByteSpan, Responder responder) {
      responder.send_response(read_status());
    });
    server_.add_handler<ReadRunIdRequest>(HandlerKind::kInline, [this](auto, ByteSpan, Responder responder) {
      const std::scoped_lock lock(run_mutex_);
      responder.send_response(run_);
    });
    server_.add_handler<ReadPeerAddressRequest>(
        HandlerKind::kInline, [this](auto request, ByteSpan, Responder responder) {
          responder.send_response(ReadPeerAddressRequest::Response{
              config_.metadata_members.at(request.index).peer_address, config_.control_move_count});
        });
    server_.add_handler<VerifyMemberRequest>(HandlerKind::kInline, [this](auto request, ByteSpan, Responder responder) {
      if (request.is_damage_suspected) ++suspicion_count_;
      responder.send_response(VerifyMemberRequest::Response{verified_suspicion_count_ == suspicion_count_});
    });
    server_.add_handler<RetryMemberRequest>(HandlerKind::kInline, [this](auto, ByteSpan, Responder responder) {
      is_retry_requested_ = is_recovery_requested_ = true;
      responder.send_response(RetryMemberRequest::Response{});
    });
    server_.add_handler<ForceMemberStartRequest>(HandlerKind::kInline, [this](auto, ByteSpan, Responder responder) {
      is_start_forced_ = true;
      responder.send_response(ForceMemberStartRequest::Response{});
    });
    server_.add_handler<ResetMemberRequest>(HandlerKind::kInline, [this](auto request, ByteSpan, Responder responder) {
      requested_generation_ = request.generation;
      responder.send_response(ResetMemberRequest::Response{});
    });
  }

  [[noreturn]] void run_until_killed() {
    EtcdProcess::exit_when_killed();
    while (true) {
      try {
        reset_if_requested();
        const bool is_forced = is_start_forced_.exchange(false);
        if (!process_) {
          try_start(is_forced);
        } else if (const auto exit_status = process_->poll_exit()) {
          spdlog::warn("etcd_exited wait_status={}", *exit_status);
          handle_exit();
        } else {
          monitor_member();
          std::this_thread::sleep_for(has_served_ ? kIdleInterval : kPollInterval);
        }
      } catch (const std::exception& exception) {
        if (convert_exception(exception).get_code() == ErrorCode::kInvalidInput) throw;
        if (std::exchange(last_error_, exception.what()) != last_error_)
          spdlog::warn("retrying error={:?}", last_error_);
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  }

 private:
  MemberStatus read_status() {
    const std::scoped_lock lock(mutex_);
    MemberStatus status = state_;
    status.generation = directory_.read_generation();
    status.had_initial_host_problem = had_initial_host_problem_;
    status.has_unresolvable_peer = has_unresolvable_peer_;
    if (status.is_serving) return status;
    status.log = read_raft_log(directory_.get_etcd_path());
    if (is_log_hidden_) status.hidden_log_end = std::exchange(status.log, {}).end;
    status.can_bootstrap = directory_.has_bootstrap_marker() &&
                           (is_bootstrapping_ || !std::filesystem::exists(directory_.get_etcd_path() / "member/wal"));
    return status;
  }

  void set_state(MemberStatus state) {
    const std::scoped_lock lock(mutex_);
    if (state.detail != state_.detail)
      spdlog::info("member_state is_serving={} detail={:?}", state.is_serving, state.detail);
    state_ = std::move(state);
  }

  std::vector<uint64_t> read_voter_ids(size_t index) {
    std::vector<uint64_t> ids;
    for (const ConfiguredMember& member : read_configuration(config_, etcd_, index)) {
      ids.push_back(member.is_learner ? 0 : member.id);
    }
    return ids;
  }

  MemberView observe_member(size_t index) {
    MemberView view;
    Reachability silent_reachability = Reachability::kUnreachable;
    try {
      view.status = index == config_.index
                        ? read_status()
                        : rpc_client_.call_method(config_.metadata_members[index].supervisor_address,
                                                  ReadMemberStatusRequest{}, {.timeout = kCallTimeout});
      silent_reachability = Reachability::kUnresponsive;
      if (view.status.is_running) view.voter_ids = read_voter_ids(index);
      answer_times_[index] = Clock::now();
    } catch (const Error&) {
      view.status.is_serving = false;
      view.reachability =
          Clock::now() - answer_times_[index] < kSuspectDuration ? Reachability::kSuspect : silent_reachability;
    }
    return view;
  }

  std::vector<MemberView> observe_members() {
    std::vector<MemberView> views(config_.metadata_members.size());
    run_in_parallel(views.size(), [&](size_t index) { views[index] = observe_member(index); });
    return views;
  }

  std::set<std::string> list_reachable_peer_urls(std::span<const MemberView> views) const {
    std::set<std::string> urls;
    for (const auto& [view, member] : std::views::zip(views, config_.metadata_members)) {
      if (view.reachability != Reachability::kUnreachable && !view.status.has_host_problem)
        urls.insert(get_peer_url(member));
    }
    return urls;
  }

  void retry_hidden_log() {
    const bool is_due = is_retry_requested_.exchange(false) || Clock::now() - exit_time_ >= kDamageRetryDelay;
    if (is_due && is_log_hidden_ && damage_.empty()) clear_failures();
  }

  // Returns true if a host problem has ended. The exits during it then no longer count against the log.
  bool update_host_problem() {
    const bool had_problem = !std::exchange(host_problem_, describe_host_problem(config_)).empty();
    const bool has_ended = had_problem && host_problem_.empty();
    if (has_ended && damage_.empty()) clear_failures();
    return has_ended;
  }

  std::string describe_wait(const StartDecision& decision) const {
    if (!host_problem_.empty()) return host_problem_;
    if (!damage_.empty()) return format_text("its database is damaged: {}; {}", damage_, decision.reason);
    return is_log_hidden_ ? "etcd exits on its directory; " + decision.reason : decision.reason;
  }

  void try_start(bool is_forced) {
    retry_hidden_log();
    const std::vector<MemberView> views = observe_members();
    if (views[config_.index].reachability != Reachability::kAvailable)
      throw_error(ErrorCode::kIo, "cannot read {}", config_.data_directory.string());
    const auto collect_evidence = [&](const LogPosition& end) {
      CommitEvidence evidence = collect_commit_evidence(config_, rpc_client_, end);
      evidence.is_contradicted &= !is_recovery_requested_ || !can_leader_choose_history(views);
      return evidence;
    };
    StartDecision decision = decide_start(config_.index, views, collect_evidence, is_forced);
    // A relocated log would start without the more recent one.
    if (decision.action == StartAction::kStartOwnLog && decision.source_index != config_.index &&
        directory_.is_relocated()) {
      decision.action = StartAction::kStartEmpty;
    }
    if (decision.action == StartAction::kStartOwnLog && key_evidence_ == KeyEvidence::kMissing) {
      if (is_forced) {
        key_evidence_ = KeyEvidence::kWaived;
      } else {
        decision = {
            .action = StartAction::kBlock, .reason = kUnsealedReason, .block_cause = BlockCause::kUnconfirmedLog};
      }
    }
    if (decision.action == StartAction::kStartEmpty && has_unresolvable_peer(decision.source_index)) {
      has_unresolvable_peer_ = true;
      decision = {StartAction::kWait, "a member's host name does not resolve, so the most recent log starts alone"};
    }
    // A member that cannot start keeps its log, which the others may yet need.
    const bool is_log_discarded =
        decision.action == StartAction::kRejoin || decision.action == StartAction::kStartEmpty;
    if ((is_log_discarded || decision.action == StartAction::kStartOwnLog) &&
        is_control_host_moved(config_, rpc_client_)) {
      throw_error(ErrorCode::kConflict, "{} was moved", config_.id);
    }
    if (is_log_discarded) directory_.remove_preallocated_logs();
    if ((is_log_discarded || !host_problem_.empty()) && update_host_problem()) return;  // `decision` is outdated.
    if (is_log_discarded && !host_problem_.empty()) {
      decision = {.action = StartAction::kBlock, .block_cause = BlockCause::kMissingProcess};
    }
    set_state({.is_waiting = decision.action == StartAction::kBlock || decision.action == StartAction::kDefer,
               .block_cause = decision.block_cause,
               .has_host_problem = !host_problem_.empty(),
               .detail = describe_wait(decision)});
    const size_t source_index = decision.source_index;
    switch (decision.action) {
      case StartAction::kWait:
      case StartAction::kDefer:
      case StartAction::kBlock:
        std::this_thread::sleep_for(Clock::now() - exit_time_ < kSuspectDuration ? kPollInterval : kIdleInterval);
        return;
      case StartAction::kMarkNew: {
        const std::scoped_lock lock(mutex_);
        directory_.prepare_first_bootstrap();
        return;
      }
      case StartAction::kBootstrap:
      case StartAction::kStartOwnLog:
        evaluate_failpoint("metadata.before_cold_start");
        start_etcd(decision.action == StartAction::kBootstrap, {});
        is_first_voter_ = decision.action == StartAction::kStartOwnLog && source_index == config_.index;
        return;
      case StartAction::kRejoin:
        remove_own_member(config_, etcd_, source_index, list_reachable_peer_urls(views));
        evaluate_failpoint("metadata.after_remove");
        discard_log(views[source_index].status.generation);
        add_own_learner(config_, etcd_, source_index);
        evaluate_failpoint("metadata.after_add");
        start_etcd(false, source_index,
                   read_run_ids(rpc_client_, config_.metadata_members, std::vector<uint64_t>(views.size())));
        return;
      case StartAction::kAbandonLog:
        discard_log(views[source_index].status.generation);
        return;
      case StartAction::kStartEmpty:
        discard_log(views[source_index].status.generation);
        start_etcd(false, source_index);
        return;
    }
  }

  void discard_log(uint64_t generation) {
    const std::scoped_lock lock(mutex_);
    directory_.prepare_join(generation);
    key_evidence_ = KeyEvidence::kRequired;
    clear_failures();
  }

  bool is_sole_member_forced() const { return directory_.is_relocated() && config_.metadata_members.size() > 1; }

  // An empty member must name exactly the configuration of the member `source_index` that it joins.
  void start_etcd(bool is_new_cluster, std::optional<size_t> source_index, std::vector<uint64_t> joined_run_ids = {}) {
    EtcdStartOptions options{directory_.get_etcd_path(), directory_.read_generation(), is_new_cluster};
    if (source_index) {
      options.peer_urls.assign_range(read_peer_urls(etcd_, *source_index) | std::views::values);
    } else {
      options.peer_urls.assign_range(config_.metadata_members | std::views::transform(get_peer_url));
    }
    options.is_sole_member_forced = is_sole_member_forced();
    if (options.is_sole_member_forced) {
      const std::scoped_lock lock(mutex_);
      prepare_sole_member_log(directory_.get_etcd_path());
    }
    is_bootstrapping_ = is_new_cluster;
    is_rebuilt_ = source_index.has_value();
    ++suspicion_count_;
    set_run({generate_random_bits(), std::move(joined_run_ids)});
    process_.emplace(config_, options);
    has_served_ = false;
    is_first_voter_ = false;
    has_unresolvable_peer_ = false;
    probe_count_ = 0;
    promotion_time_.reset();
    no_voter_time_.reset();
    blocked_quorum_time_.reset();
    raft_watchdog_ = {};
    set_state({.is_running = true, .detail = state_.detail});
  }

  void set_run(ReadRunIdRequest::Response run) {
    const std::scoped_lock lock(run_mutex_);
    run_ = std::move(run);
  }

  void stop_etcd() {
    process_.reset();
    set_run({});
    previous_voter_ids_.clear();
    is_bootstrapping_ = false;
    exit_time_ = Clock::now();
    std::ranges::fill(answer_times_, exit_time_);
    set_state({.detail = "etcd has stopped"});
  }

  void handle_exit() {
    stop_etcd();
    update_host_problem();
    // The others would take a hidden log without a host problem for a damaged one, and start without it.
    if (!host_problem_.empty()) set_state({.has_host_problem = true, .detail = host_problem_});
    if (!has_served_) is_log_hidden_ = ++failure_count_ >= kMaxFailureCount;
    std::this_thread::sleep_for(kIdleInterval);
  }

  void clear_failures() {
    failure_count_ = 0;
    is_log_hidden_ = false;
    host_problem_.clear();
    damage_.clear();
  }

  void reset_if_requested() {
    const uint64_t generation = requested_generation_;
    if (generation == 0) return;
    if (generation > directory_.read_generation()) {
      stop_etcd();
      const std::scoped_lock lock(mutex_);
      directory_.prepare_bootstrap(generation);
      clear_failures();
      spdlog::warn("member_reset generation={}", generation);
    }
    requested_generation_ = 0;
  }

  // Returns the status of this member if it has a quorum. A starting member lets requests time out,
  // so the first timeouts are short.
  std::optional<Json> probe_own_member() {
    try {
      etcd_.call_member(config_.index, etcd_.are_reads_suspect() ? "kv/deleterange" : "kv/range",
                        format_json(make_barrier_request()), std::min<Duration>(100ms * ++probe_count_, kCallTimeout));
      return etcd_.call_member(config_.index, "maintenance/status", "{}", kCallTimeout);
    } catch (const Error&) {
      return {};
    }
  }

  // Returns false after stopping a damaged member, whose log then counts as empty, or one that cannot be verified.
  bool verify_member() {
    const uint64_t suspicion_count = suspicion_count_;
    const bool is_audit_due =
        verified_suspicion_count_ != suspicion_count || Clock::now() - audit_time_ >= kAuditInterval;
    if (!is_audit_due && Clock::now() - revision_check_time_ < kRevisionCheckInterval) return true;
    try {
      revision_check_time_ = Clock::now();
      check_own_revision(config_, revision_client_);
      if (!is_audit_due) return true;
      const auto [outvoted_index, is_complete] = audit_own_member(config_, is_rebuilt_);
      if (!is_complete && is_sole_member_forced() && !directory_.is_compared() &&
          key_evidence_ != KeyEvidence::kWaived) {
        key_evidence_ = KeyEvidence::kMissing;
        stop_etcd();
        return false;
      }
      if (outvoted_index) {
        rpc_client_.call_method(config_.metadata_members[*outvoted_index].supervisor_address,
                                VerifyMemberRequest{.is_damage_suspected = true}, {.timeout = kCallTimeout});
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kCorrupt) throw;
      spdlog::error("member_damaged error={:?}", std::string_view(error.what()));
      is_log_hidden_ = true;
      damage_ = error.what();
      serving_detail_ = "replaced a damaged database: " + damage_;
      stop_etcd();
      return false;
    }
    audit_time_ = Clock::now();
    verified_suspicion_count_ = suspicion_count;
    return true;
  }

  void monitor_serving_member(const Json& status) {
    const bool is_raft_leader =
        get_integer_field(status, "leader") == get_integer_field(status.at("header"), "member_id");
    raft_watchdog_.record_status(is_raft_leader && config_.metadata_members.size() > 1,
                                 get_integer_field(status, "raftIndex"));
    if (!verify_member()) return;
    if (!has_served_) {
      // On a full disk, etcd answers until its first commit fails. This request forces that commit.
      if (is_disk_nearly_full(config_)) etcd_.call_member(config_.index, "maintenance/hash", "{}", kHashTimeout);
      if (status.contains("errors")) clear_quota_alarms(config_, etcd_);
      if (directory_.is_relocated()) update_own_address(config_, etcd_);
      directory_.mark_serving();
      key_evidence_ = KeyEvidence::kRequired;
      has_served_ = true;
      is_bootstrapping_ = false;
      clear_failures();
    }
    is_recovery_requested_ = false;
    set_state({.is_running = true, .is_serving = true, .is_raft_leader = is_raft_leader, .detail = serving_detail_});
  }

  void monitor_member() {
    raft_watchdog_.check_progress(etcd_, config_.index, *process_);
    if (const auto status = probe_own_member()) {
      is_first_voter_ = false;
      blocked_quorum_time_.reset();
      evaluate_failpoint("metadata.after_probe");
      return monitor_serving_member(*status);
    }
    MemberStatus state{.is_running = true,
                       .is_waiting = state_.is_waiting,
                       .next_voter_index = state_.next_voter_index,
                       .detail = has_served_ && !state_.is_waiting ? kNoQuorumReason : state_.detail};
    set_state(state);
    const std::vector<MemberView> views = observe_members();
    const MemberView& own_view = views[config_.index];
    for (size_t index = 0; index < views.size(); ++index) {
      if (views[index].status.generation > own_view.status.generation) return stop_etcd();
      if (views[index].status.is_serving && views[index].status.generation == own_view.status.generation) {
        return finish_rejoin(index);
      }
    }
    // The next voter can get evidence against this log from workers that were silent when this member started.
    const bool is_log_rejected =
        state.next_voter_index && views[*state.next_voter_index].status.block_cause == BlockCause::kLostLog;
    if (std::exchange(state.is_waiting, is_log_rejected) != is_log_rejected) {
      state.detail = is_log_rejected ? views[*state.next_voter_index].status.detail : kNoQuorumReason;
      set_state(state);
    }
    if (std::ranges::all_of(views, [](const MemberView& view) { return view.status.is_running; })) {
      is_first_voter_ = false;
    }
    if (is_first_voter_ || !is_quorum_blocked_by_host_problem(views)) {
      blocked_quorum_time_.reset();
    } else if (!blocked_quorum_time_) {
      blocked_quorum_time_ = Clock::now();
    } else if (Clock::now() - *blocked_quorum_time_ >= kSuspectDuration) {
      return stop_etcd();  // After a cold start, the most recent log can become the only member.
    }
    // The configuration changes while etcd replays its log. A choice stands until its member has had time to start.
    const bool is_settled = std::exchange(previous_voter_ids_, own_view.voter_ids) == own_view.voter_ids;
    if (!is_settled) no_voter_time_.reset();
    if (!is_settled || (state.next_voter_index && Clock::now() - choice_time_ < kSuspectDuration)) return;
    // A learner that named the last usable voter could no longer become the only member.
    const bool has_too_few_voters = is_first_voter_ && count_usable_voters(own_view, views) < 2;
    state.next_voter_index = has_foreign_address(own_view.status.log.member_id) || has_too_few_voters
                                 ? std::nullopt
                                 : choose_next_voter(config_.index, views);
    if (const auto index = state.next_voter_index;
        index && !has_voter_log(views[*index], own_view.status.generation, own_view.voter_ids[*index]) &&
        (views[*index].status.has_unresolvable_peer || has_unresolvable_peer(config_.index))) {
      if (!is_first_voter_) return stop_etcd();  // Only a cold start can make this log the only member.
      state.next_voter_index.reset();
    }
    choice_time_ = Clock::now();
    set_state(state);
    if (state.next_voter_index || !is_first_voter_ || !can_become_sole_member(config_.index, views)) {
      no_voter_time_.reset();
    } else if (!no_voter_time_) {
      no_voter_time_ = Clock::now();
    } else if (Clock::now() - *no_voter_time_ >= kSuspectDuration) {
      restart_as_sole_member();
    }
  }

  // True for a directory that was copied from another member, or from this member's previous host.
  bool has_foreign_address(uint64_t member_id) {
    const auto urls = read_peer_urls(etcd_, config_.index);
    return urls.contains(member_id) && urls.at(member_id) != get_peer_url(config_.metadata_members[config_.index]);
  }

  // An empty etcd 3.4 joins only if the host name of every member in the configuration resolves.
  bool has_unresolvable_peer(size_t source_index) {
    return std::ranges::any_of(read_peer_urls(etcd_, source_index) | std::views::values, [](const std::string& url) {
      return !try_cache_address(url.substr(url.rfind('/') + 1), kSuspectDuration);
    });
  }

  void restart_as_sole_member() {
    spdlog::warn("member_relocated reason={:?}", "the voters in the most recent log allow no quorum");
    stop_etcd();
    {
      const std::scoped_lock lock(mutex_);
      directory_.prepare_relocation();
    }
    start_etcd(false, {});
    is_first_voter_ = true;
  }

  void finish_rejoin(size_t source_index) {
    if (promote_own_learner(config_, etcd_, source_index)) promotion_time_ = Clock::now();
    if (has_served_ || !promotion_time_ || Clock::now() - *promotion_time_ < kRegistrationTimeout) return;
    // This process has seen all of the directory's history, so it is not old.
    start_etcd(false, source_index, run_.joined_run_ids);
  }

  const ProcessConfig& config_;
  MemberDirectory directory_;
  const bool had_initial_host_problem_;
  EtcdClient etcd_;
  EtcdClient revision_client_;  // Its calls to a member that is down do not make the reads of `etcd_` suspect.
  RpcClient rpc_client_;
  std::vector<Clock::time_point> answer_times_;
  std::optional<EtcdProcess> process_;
  Clock::time_point exit_time_ = Clock::now();
  bool has_served_ = false;  // Since etcd last started.
  bool is_rebuilt_ = false;
  bool is_first_voter_ = false;  // etcd started on the most recent log, and has had no quorum since.
  int64_t probe_count_ = 0;      // Since etcd last started.
  std::optional<Clock::time_point> promotion_time_;
  std::optional<Clock::time_point> no_voter_time_;        // Since when this first voter has had no other voter to name.
  std::optional<Clock::time_point> blocked_quorum_time_;  // Since when is_quorum_blocked_by_host_problem has held.
  RaftWatchdog raft_watchdog_;
  KeyEvidence key_evidence_ = KeyEvidence::kRequired;
  int failure_count_ = 0;
  Clock::time_point choice_time_;  // When state_.next_voter_index was set.
  std::vector<uint64_t> previous_voter_ids_;
  Clock::time_point audit_time_;
  Clock::time_point revision_check_time_;
  std::string host_problem_;  // Found when etcd last exited.
  std::string damage_;        // Found by an audit of the current directory.
  std::string serving_detail_;
  std::string last_error_;
  std::atomic<bool> is_bootstrapping_ = false;
  std::atomic<bool> is_log_hidden_ = false;          // The directory counts as empty.
  std::atomic<bool> has_unresolvable_peer_ = false;  // Since etcd last started.
  std::atomic<bool> is_retry_requested_ = false;
  std::atomic<bool> is_recovery_requested_ = false;  // Until this member serves.
  std::atomic<bool> is_start_forced_ = false;
  // Counts etcd's starts and the coordinators' reports of damage, and how many of them preceded the last audit.
  std::atomic<uint64_t> suspicion_count_ = 0;
  std::atomic<uint64_t> verified_suspicion_count_ = 0;
  std::atomic<uint64_t> requested_generation_ = 0;
  std::mutex run_mutex_;
  ReadRunIdRequest::Response run_;
  std::mutex mutex_;  // Held to change state_ or the directory, and to read them on another thread than the main one.
  MemberStatus state_{.detail = "starting"};
  RpcServer server_;
};

}  // namespace

void run_metadata_supervisor(const ProcessConfig& config) { Supervisor(config).run_until_killed(); }

}  // namespace tercet
