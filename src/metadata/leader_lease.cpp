#include "metadata/leader_lease.h"

#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <cstdlib>

#include "base/failpoint.h"
#include "base/feature_version.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/program_version.h"
#include "metadata/value_reader.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

// Keeps every coordinator that cannot run beside this program from leading.
constexpr int kFormatVersion = kMinRunningFeatureVersion;
constexpr int kUnsealedFormatVersion = 2;  // That of version 0.1.0.
constexpr Duration kRenewalInterval = 250ms;
constexpr Duration kPollInterval = 100ms;
// The lease lasts for this many consecutive answered polls. Counting polls instead of time extends the lease when
// etcd or the host is slow, which delays the holder as much as the standby.
constexpr int kLeasePollCount = 16;
// The lease of a holder whose host refuses connections to it, because it has exited.
constexpr int kExitedLeasePollCount = 4;
constexpr Duration kFirstTimeout = 700ms;
constexpr Duration kMaxTimeout = 10s;
constexpr size_t kMinBytesPerMillisecond = kKiB;  // Extends the timeout of a large request.
constexpr Duration kRetryDelay = 25ms;
// A retry loop that uses much CPU time looks like a computing handler, whose client keeps waiting.
constexpr Duration kMaxRetryDelay = 200ms;
// A holder that reaches no majority of the members for this long, in this many probes, steps down.
constexpr Duration kIsolationTimeout = 3s;
constexpr int kIsolationProbeCount = 3;
// An operation is stalled once it has outlasted this many renewals. An outage of etcd therefore does not count.
constexpr uint64_t kStallRenewalCount = 60;

bool is_fencing_disabled() { return evaluate_failpoint("bug.unfenced_leader"); }

Json make_renewal() { return make_sealed_put(kRenewalKey, generate_random_id()); }

// Each member evaluates a comparison by itself, so it uses the value, which unlike the stored revision has a checksum.
Json compare_renewal(const Json& renewal_entry) {
  if (!renewal_entry.contains("value")) {
    return make_comparison(kRenewalKey, "MOD", "EQUAL", get_integer_field(renewal_entry, "mod_revision"));
  }
  return {
      {"key", renewal_entry.at("key")}, {"target", "VALUE"}, {"result", "EQUAL"}, {"value", renewal_entry.at("value")}};
}

Json make_lease_reads() { return Json::array({make_read_operation(kLeaderKey), make_read_operation(kRenewalKey)}); }

// The record is JSON in every format, so that any version can read its `format_version`.
std::string compute_record_checksum(Json record) {
  record.erase("checksum");
  return format_text("{:016x}", hash_bytes(view_bytes(format_json(record))));
}

void check_format_version(const Json& record) {
  const int version = record.value("format_version", kFormatVersion);
  check_input(version >= kUnsealedFormatVersion && std::cmp_less_equal(version, kProgramVersion.feature_version),
              "the catalog has format_version={}, but this program reads format_version={} to {}", version,
              kUnsealedFormatVersion, kProgramVersion.feature_version);
}

// etcd's own record is lost with a rollback or `cluster recover`, so the coordinator's disk and the clock are lower
// bounds too.
uint64_t choose_epoch(uint64_t previous_epoch, const Path& epoch_path) {
  const uint64_t own_epoch =
      std::filesystem::exists(epoch_path) ? std::strtoull(read_file(epoch_path).c_str(), nullptr, 10) : 0;
  return std::max<uint64_t>({previous_epoch + 1, own_epoch + 1, static_cast<uint64_t>(get_unix_milliseconds() / 1000)});
}

void record_epoch(uint64_t epoch, const Path& epoch_path) {
  try {
    write_file_durably(epoch_path, view_bytes(std::to_string(epoch)));
  } catch (const std::exception& exception) {
    spdlog::warn("epoch_not_recorded error={:?}", std::string_view(exception.what()));
  }
}

}  // namespace

Json parse_leader_record(const Json& entry) {
  if (entry.empty()) return Json::object();
  Json record = Json::parse(get_bytes_field(entry, "value"), nullptr, false);
  const bool is_intact = record.is_object() && (record.contains("checksum")
                                                    ? record.at("checksum") == compute_record_checksum(record)
                                                    : record.value("format_version", Json()) == kUnsealedFormatVersion);
  if (!is_intact) throw Error(ErrorCode::kCorrupt, "the leader record in etcd fails its checksum");
  return record;
}

LeaderLease::LeaderLease(const ProcessConfig& config, EtcdClient& etcd, std::function<void()> on_leadership_lost,
                         const TakeoverCondition& should_take_over)
    : etcd_(etcd), on_leadership_lost_(std::move(on_leadership_lost)), epoch_path_(config.data_directory / "epoch") {
  confirmed_time_ = Clock::now();
  acquire_lease(config, should_take_over);
  spdlog::info("leadership_acquired epoch={}", epoch_);
  contact_time_ = Clock::now();
  confirmation_thread_ = std::jthread(std::bind_front(&LeaderLease::confirm_on_request, this));
  renewal_thread_ = std::jthread(std::bind_front(&LeaderLease::renew_periodically, this));
  // Without a standby nobody can take over, so a lone coordinator waits for etcd indefinitely.
  if (config.coordinator_addresses.size() > 1) {
    monitor_thread_ = std::jthread(std::bind_front(&LeaderLease::monitor_connectivity, this));
  }
}

void LeaderLease::acquire_lease(const ProcessConfig& config, const TakeoverCondition& should_take_over) {
  uint64_t observed_revision = 0;
  uint64_t recorded_epoch = 0;
  int unchanged_poll_count = 0;
  for (Duration delay{};; std::this_thread::sleep_for(delay)) {
    delay = kPollInterval;
    const auto poll_time = Clock::now();
    const Json response = call_until_answered("kv/txn", {{"success", make_lease_reads()}});
    const Json& leader_entry = get_read_entry(response, 0);
    const Json& renewal_entry = get_read_entry(response, 1);
    const uint64_t revision = get_integer_field(renewal_entry, "mod_revision");
    // After an etcd outage the holder needs time to renew, so half of the lease starts again.
    if (Clock::now() - poll_time >= kFirstTimeout) unchanged_poll_count /= 2;
    unchanged_poll_count = std::exchange(observed_revision, revision) == revision ? unchanged_poll_count + 1 : 0;
    Json leader;
    try {
      leader = parse_leader_record(leader_entry);
    } catch (const Error& error) {
      etcd_.report_damage(error);
      continue;
    }
    check_format_version(leader);
    // The data directory's lock proves that an earlier process with this ID has exited.
    const bool is_vacant =
        leader.value("id", config.id) == config.id || unchanged_poll_count >= kLeasePollCount ||
        (unchanged_poll_count >= kExitedLeasePollCount && is_connection_refused(leader.value("address", "")));
    const bool is_isolated = should_take_over && should_take_over(leader.value("epoch", uint64_t{0}));
    // A leader that an upgrade has missed refuses the upgraded workers.
    const bool is_outdated =
        leader.value("feature_version", leader.value("format_version", kFormatVersion)) < kFormatVersion;
    if (is_vacant || is_isolated || is_outdated) {
      // A checksum cannot reveal a missing entry; only the supervisor's comparison of the members does.
      // The member of a silent supervisor is used, since each read verifies its entries too, but not for a migration.
      if (!etcd_.is_member_verified().value_or(!is_outdated)) {
        etcd_.switch_member();
        delay = kRetryDelay;
      } else if (const std::optional<Json> verified = read_verified_lease();
                 verified && get_read_entry(*verified, 1) == renewal_entry &&
                 take_over(config, leader_entry, renewal_entry)) {
        return;
      }
    }
    if (const uint64_t epoch = leader.value("epoch", uint64_t{0}); epoch > recorded_epoch) {
      record_epoch(recorded_epoch = epoch, epoch_path_);
    }
  }
}

// A takeover that compares a damaged or outdated renewal would succeed on that member alone.
std::optional<Json> LeaderLease::read_verified_lease() {
  const size_t member_index = etcd_.get_preferred_index();
  const std::optional<uint64_t> other_revision = etcd_.read_other_revision(comparison_timeout_);
  if (!other_revision) {
    comparison_timeout_ = std::min(comparison_timeout_ * 2, kMaxTimeout);
    return {};
  }
  Json response = call_until_answered("kv/txn", {{"success", make_lease_reads()}});
  if (etcd_.get_preferred_index() != member_index) return {};
  try {
    check_revision(response, *other_revision);
    if (parse_leader_record(get_read_entry(response, 0)).contains("checksum") &&
        !try_unseal_value(kRenewalKey, get_bytes_field(get_read_entry(response, 1), "value"))) {
      throw Error(ErrorCode::kCorrupt, "the lease's renewal in etcd fails its checksum");
    }
  } catch (const Error& error) {
    etcd_.report_damage(error);
    return {};
  }
  return response;
}

bool LeaderLease::take_over(const ProcessConfig& config, const Json& leader_entry, const Json& renewal_entry) {
  epoch_ = choose_epoch(parse_leader_record(leader_entry).value("epoch", uint64_t{0}), epoch_path_);
  Json fields = {{"format_version", kFormatVersion},
                 {"feature_version", kProgramVersion.feature_version},
                 {"epoch", epoch_},
                 {"id", config.id},
                 {"address", config.address},
                 {"nonce", generate_random_id()}};
  fields["checksum"] = compute_record_checksum(fields);
  const std::string record = format_json(fields);
  const Json response =
      call_until_answered("kv/txn", {{"compare", Json::array({compare_renewal(renewal_entry)})},
                                     {"success",
                                      {make_put_operation(kLeaderKey, record), make_renewal(),
                                       make_delete_operation(make_prefix_range(std::string(kEpochScopedPrefix)))}},
                                     {"failure", make_lease_reads()}});
  if (response.value("succeeded", false)) {
    leader_revision_ = get_revision(response);
  } else if (const Json& entry = get_read_entry(response, 0); get_bytes_field(entry, "value") == record) {
    leader_revision_ = get_integer_field(entry, "mod_revision");  // An attempt whose reply was lost has applied.
  } else {
    return false;
  }
  renewal_revision_ = leader_revision_;
  record_epoch(epoch_, epoch_path_);
  return true;
}

// Workers ignore a lower epoch. It is that of a replaced leader, or follows a loss of etcd with the clock set back.
void LeaderLease::check_epoch(uint64_t seen_epoch) {
  if (seen_epoch <= epoch_ || is_fencing_disabled()) return;
  const std::scoped_lock lock(abandon_mutex_);
  record_epoch(seen_epoch, epoch_path_);
  abandon_leadership("a worker has seen a higher epoch");
}

void LeaderLease::run_monitored_operation(const std::function<void()>& operation) {
  std::unique_lock lock(operation_mutex_);
  const auto iterator = operation_start_counts_.insert(renewal_count_);
  lock.unlock();
  const boost::scope::scope_exit unregister_operation([&] {
    lock.lock();
    operation_start_counts_.erase(iterator);
  });
  operation();
}

bool LeaderLease::has_stalled_operation() {
  const std::scoped_lock lock(operation_mutex_);
  return !operation_start_counts_.empty() && renewal_count_ - *operation_start_counts_.begin() >= kStallRenewalCount;
}

Json LeaderLease::call_until_answered(std::string_view method, Json request) {
  Json response;
  run_monitored_operation([&] { response = retry_call(method, std::move(request)); });
  return response;
}

Json LeaderLease::retry_call(std::string_view method, Json request) {
  Duration timeout = kFirstTimeout;
  size_t timeout_count = 0;
  bool has_barrier = false;
  Duration delay{};
  for (auto log_time = Clock::now();; std::this_thread::sleep_for(delay)) {
    delay = std::min(delay + kRetryDelay, kMaxRetryDelay);
    const auto start_time = Clock::now();
    try {
      if (method == "kv/txn" && !has_barrier && etcd_.are_reads_suspect()) {
        request["success"].push_back({{"request_delete_range", make_barrier_request()}});
        has_barrier = true;
      }
      const std::string body = format_json(request);
      Json response = etcd_.call_cluster(method, body, timeout + Duration(body.size() / kMinBytesPerMillisecond));
      if (evaluate_failpoint("metadata.lose_reply")) continue;
      return response;
    } catch (const Error& error) {
      // No batch can end and free its memory while this call waits.
      if (std::string_view(error.what()).ends_with("TLS failed: out of memory")) throw std::bad_alloc();
      // "Too many requests" passes by itself.
      const bool is_transient = error.get_code() != ErrorCode::kInternal &&
                                !std::string_view(error.what()).contains("message larger than max");
      if (!is_transient) throw;
      if (Clock::now() - start_time >= timeout && ++timeout_count % etcd_.get_member_count() == 0) {
        timeout = std::min(timeout * 2, kMaxTimeout);
      }
      if (Clock::now() - log_time >= 5s) {
        log_time = Clock::now();
        spdlog::warn("metadata_unavailable error={:?}", std::string_view(error.what()));
      }
    }
  }
}

// The comparison of the renewal's revision detects an etcd that was restored from an old copy within this epoch.
// The reads on failure also make an otherwise empty transaction linearizable.
Json LeaderLease::make_fenced_transaction(Json conditions, Json operations, Json failure_operations) const {
  if (is_fencing_disabled()) return {{"success", std::move(operations)}};
  conditions.push_back(make_comparison(kLeaderKey, "MOD", "EQUAL", leader_revision_));
  conditions.push_back(make_comparison(kRenewalKey, "MOD", "GREATER", renewal_revision_ - 1));
  for (const Json& operation : make_lease_reads()) failure_operations.push_back(operation);
  return {{"compare", std::move(conditions)},
          {"success", std::move(operations)},
          {"failure", std::move(failure_operations)}};
}

void LeaderLease::check_fence(const Json& response, uint64_t min_renewal_revision) {
  if (!response.value("succeeded", false)) {
    const size_t count = response.at("responses").size();
    if (get_integer_field(get_read_entry(response, count - 2), "mod_revision") != leader_revision_) {
      abandon_leadership("another coordinator has taken over");
    }
    if (get_integer_field(get_read_entry(response, count - 1), "mod_revision") < min_renewal_revision) {
      abandon_leadership("etcd has lost committed writes");
    }
  }
  contact_time_ = Clock::now();
}

Json LeaderLease::run_fenced_transaction(Json conditions, Json operations, Json failure_operations) {
  const uint64_t min_renewal_revision = renewal_revision_;
  const auto send_time = Clock::now();
  Json response = call_until_answered(
      "kv/txn", make_fenced_transaction(std::move(conditions), std::move(operations), std::move(failure_operations)));
  check_fence(response, min_renewal_revision);
  record_confirmation(send_time);
  return response;
}

void LeaderLease::record_confirmation(Clock::time_point send_time) {
  const std::scoped_lock lock(confirmation_mutex_);
  confirmed_time_ = std::max(confirmed_time_, send_time);
  confirmation_condition_.notify_all();
}

// The clock only orders events within this process, so a pause of any length cannot make an answer stale.
bool LeaderLease::wait_for_confirmation(Clock::time_point start_time, Duration timeout) {
  std::unique_lock lock(confirmation_mutex_);
  awaited_time_ = std::max(awaited_time_, start_time);
  request_condition_.notify_one();
  return confirmation_condition_.wait_for(lock, timeout, [&] { return confirmed_time_ > start_time; });
}

void LeaderLease::confirm_on_request(const std::stop_token& stop_token) {
  const auto wait_for_request = [&] {
    std::unique_lock lock(confirmation_mutex_);
    return request_condition_.wait(lock, stop_token, [&] { return confirmed_time_ <= awaited_time_; });
  };
  while (wait_for_request()) run_fenced_transaction({}, {}, {});
}

// A stalled leader only checks its lease, so that a standby takes over. Without one, it keeps the lease.
void LeaderLease::renew_periodically(const std::stop_token& stop_token) {
  size_t failure_count = 0;
  bool was_stalled = false;
  while (sleep_unless_stopped(failure_count > 0 ? kRetryDelay : kRenewalInterval, stop_token)) {
    const bool is_stalled = has_stalled_operation();
    if (!std::exchange(was_stalled, is_stalled) && is_stalled) spdlog::warn("leader_stalled epoch={}", epoch_);
    const Json request = make_fenced_transaction({}, is_stalled ? Json::array() : Json::array({make_renewal()}), {});
    const auto send_time = Clock::now();
    try {
      // A renewal that times out still applies, so the timeout need not grow.
      const Json response = etcd_.call_cluster("kv/txn", format_json(request), kFirstTimeout);
      check_fence(response, renewal_revision_);
      if (!is_stalled) renewal_revision_ = get_revision(response);
      ++renewal_count_;
      record_confirmation(send_time);
      failure_count = 0;
    } catch (const Error& error) {
      if (++failure_count == 1) spdlog::warn("renewal_failed error={:?}", std::string_view(error.what()));
    }
  }
}

// Steps down when cut off from etcd, so that workers and clients look for the new leader. A takeover reaches a
// majority of the members, so while a majority names this process in a local read, it is enough to wait: that is the
// case during an etcd election or a slow fsync.
void LeaderLease::monitor_connectivity(const std::stop_token& stop_token) {
  Json request = make_range_request(make_key_range(kLeaderKey));
  request["serializable"] = true;
  int failed_probe_count = 0;
  while (sleep_unless_stopped(kRenewalInterval, stop_token)) {
    if (Clock::now() - contact_time_.load() < 1s || is_fencing_disabled()) {
      failed_probe_count = 0;
      continue;
    }
    std::atomic<size_t> confirmation_count = 0;
    run_in_parallel(etcd_.get_member_count(), [&](size_t index) {
      try {
        const Json response = etcd_.call_member(index, "kv/range", format_json(request), kFirstTimeout);
        for (const Json& entry : get_array_field(response, "kvs")) {
          if (get_integer_field(entry, "mod_revision") == leader_revision_) ++confirmation_count;
        }
      } catch (const Error& error) {
        spdlog::debug("probe_failed error={:?}", std::string_view(error.what()));
      }
    });
    if (confirmation_count > etcd_.get_member_count() / 2) {
      contact_time_ = Clock::now();
    } else if (++failed_probe_count >= kIsolationProbeCount &&
               Clock::now() - contact_time_.load() >= kIsolationTimeout) {
      abandon_leadership("no majority of the etcd members confirms the lease");
    }
  }
}

void LeaderLease::abandon_leadership(std::string_view reason) {
  const std::scoped_lock lock(abandon_mutex_);
  spdlog::warn("leadership_lost epoch={} reason={:?}", epoch_, reason);
  on_leadership_lost_();
  std::abort();
}

}  // namespace tercet
