#include "client/cluster_client.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>

#include "client/cluster_status.h"
#include "rpc/http.h"

namespace tercet {
namespace {

constexpr Duration kLeaderTimeout = 60s;
// The leader parses and stores a manifest's prefix tables before it answers.
constexpr Duration kTimeoutPerMiB = 500ms;
// After a timeout, a coordinator is skipped for this long, so that a paused leader does not hide its successor.
constexpr Duration kSkipDuration = 2s;
// How long a call waits for a leader before it asks whether the only etcd member needs `cluster recover`.
constexpr Duration kDiagnosisDelay = 5s;
// A distributed export polls each exporter and renews its lease. This keeps both TLS connections to over 4,000 of them.
constexpr size_t kIdleConnectionBytes = 256 * kMiB;

bool is_url(std::string_view location) { return location.starts_with("http://") || location.starts_with("https://"); }

ClusterLayout parse_urls(std::string_view location) {
  ClusterLayout layout{.is_tls = location.starts_with("https://")};
  const std::string_view scheme = layout.is_tls ? "https://" : "http://";
  for (const auto part : std::views::split(location, ',')) {
    std::string_view address(part);
    check_input(address.starts_with(scheme), "the URL {:?} does not start with {}", address, scheme);
    address.remove_prefix(scheme.size());
    if (address.ends_with('/')) address.remove_suffix(1);
    const size_t port_offset = address.find_last_not_of("0123456789") + 1;
    check_input(port_offset > 1 && port_offset < address.size() && address[port_offset - 1] == ':' &&
                    address.find_first_of("/@?") == std::string_view::npos,
                "a cluster URL must have the form {}HOST:PORT", scheme);
    ProcessEntry& process = layout.add_process(kCoordinatorRole, get_address_host(address));
    process.http_address = address;
  }
  return layout;
}

Credentials load_credentials(const ClusterLayout& layout) {
  if (!layout.directory.empty()) return read_credentials(layout.get_credentials_directory(), layout.is_tls);
  if (const char* directory = std::getenv("TERCET_CREDENTIALS")) return read_credentials(directory, layout.is_tls);
  const char* token = std::getenv("TERCET_TOKEN");
  check_input(token != nullptr && !layout.is_tls,
              "a cluster URL needs credentials: set TERCET_CREDENTIALS to the cluster's credentials directory");
  return {.token = token};
}

// Returns why an etcd member refuses to start, which the coordinators cannot report.
std::optional<std::string> find_blocked_member(const ClusterLayout& layout, const Credentials& credentials) {
  if (layout.directory.empty()) return std::nullopt;
  const ClusterStatus status = read_cluster_status(layout, credentials);
  const auto member = std::ranges::find_if(status.processes, &ProcessStatus::is_blocked);
  if (member == status.processes.end()) return std::nullopt;
  return format_text("{} cannot start: {}", member->process.id, member->detail);
}

}  // namespace

struct ClusterClient::State {
  explicit State(const std::string& location)
      : layout(is_url(location) ? parse_urls(location) : ClusterLayout::read_layout(location)),
        credentials(load_credentials(layout)),
        http_client(credentials),
        rpc_client(credentials, kIdleConnectionBytes, kLeaderTimeout) {
    for (const ProcessEntry& process : layout.list_role(kCoordinatorRole)) addresses.push_back(process.http_address);
    retry_times.resize(addresses.size());
    if (has_leader_hint()) std::ifstream(get_hint_path()) >> leader_index;
    hinted_index = leader_index %= addresses.size();
  }

  // The last known leader is kept in the cluster directory, so that the next command tries it first.
  bool has_leader_hint() const { return !layout.directory.empty() && addresses.size() > 1; }
  Path get_hint_path() const { return layout.directory / "leader-hint"; }

  size_t choose_coordinator() {
    const std::scoped_lock lock(mutex);
    for (size_t count = 0; count < addresses.size() && retry_times[leader_index] > Clock::now(); ++count) {
      leader_index = (leader_index + 1) % addresses.size();
    }
    return leader_index;
  }

  void record_failure(size_t index, bool is_timeout) {
    const std::scoped_lock lock(mutex);
    if (is_timeout) retry_times[index] = Clock::now() + kSkipDuration;
    if (leader_index == index) leader_index = (index + 1) % addresses.size();
  }

  void record_success(size_t index) {
    const std::scoped_lock lock(mutex);
    leader_index = index;
    if (std::exchange(hinted_index, index) != index && has_leader_hint()) std::ofstream(get_hint_path()) << index;
  }

  const ClusterLayout layout;
  const bool is_stopped = layout.is_stopped();  // A command that began before `cluster down` keeps retrying.
  const Credentials credentials;
  HttpClient http_client;
  RpcClient rpc_client;
  std::vector<std::string> addresses;
  std::mutex mutex;  // Guards the members below.
  std::vector<Clock::time_point> retry_times;
  size_t leader_index = 0;
  size_t hinted_index = 0;
};

ClusterClient::ClusterClient(const std::string& location) : state_(std::make_unique<State>(location)) {}

ClusterClient::~ClusterClient() = default;

Json ClusterClient::call_api(std::string_view method, const std::string& target, const Json& body,
                             Duration response_timeout) {
  if (state_->is_stopped) {
    throw_error(ErrorCode::kUnavailable, "the cluster is stopped: run `tercet cluster up --cluster {}`",
                state_->layout.directory.string());
  }
  const std::string body_text = body.is_null() ? "" : format_json(body);
  response_timeout += kTimeoutPerMiB * static_cast<int64_t>(body_text.size() / kMiB);
  const auto deadline = Clock::now() + kLeaderTimeout;
  const size_t coordinator_count = state_->addresses.size();
  // One of several members can be blocked for a moment, until the others start.
  bool is_diagnosis_pending = state_->layout.count_role(kMetadataRole) == 1;
  std::string last_error;
  std::map<size_t, std::string> authentication_errors;  // By coordinator index.
  for (size_t attempt_count = 1;; ++attempt_count) {
    const size_t index = state_->choose_coordinator();
    const auto start_time = Clock::now();
    try {
      Json response = parse_json_response(
          state_->http_client.send_request(state_->addresses[index], method, target, body_text, response_timeout));
      state_->record_success(index);
      return response;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnauthenticated) {
        authentication_errors[index] = error.what();
      } else if (error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kNotLeader) {
        throw;
      }
      if (last_error.empty() || error.get_code() == ErrorCode::kUnavailable) last_error = error.what();
      state_->record_failure(index, Clock::now() - start_time >= response_timeout);
    }
    if (attempt_count % coordinator_count != 0) continue;
    // A minority may have missed a rotation of the credentials.
    if (authentication_errors.size() > coordinator_count / 2)
      throw Error(ErrorCode::kUnauthenticated, authentication_errors.begin()->second);
    if (Clock::now() >= deadline - kLeaderTimeout + kDiagnosisDelay && std::exchange(is_diagnosis_pending, false)) {
      if (const auto reason = find_blocked_member(state_->layout, state_->credentials)) {
        throw Error(ErrorCode::kConflict, *reason);
      }
    }
    if (Clock::now() >= deadline) {
      for (const auto& [rejecting_index, message] : authentication_errors)
        last_error += format_text("; {} has other credentials: {}", state_->addresses[rejecting_index], message);
      throw_error(ErrorCode::kUnavailable, "no coordinator served {} {} within {} s: {}", method, target,
                  kLeaderTimeout.count() / 1000,
                  find_blocked_member(state_->layout, state_->credentials).value_or(last_error));
    }
    std::this_thread::sleep_for(std::min<Duration>(5ms * attempt_count, 100ms));
  }
}

RpcClient& ClusterClient::get_rpc_client() { return state_->rpc_client; }
const Credentials& ClusterClient::get_credentials() const { return state_->credentials; }
const ClusterLayout& ClusterClient::get_layout() const { return state_->layout; }

bool is_exporter_unavailable(const Error& error) {
  return error.get_code() == ErrorCode::kUnavailable || error.get_code() == ErrorCode::kUnauthenticated;
}

Json request_finalization(ClusterClient& cluster) {
  constexpr Duration kResponseTimeout = 60s;  // The leader first probes the other processes.
  return cluster.call_api("POST", "/v1/finalize", Json::object(), kResponseTimeout);
}

Json list_exporters(ClusterClient& cluster) {
  Json status = cluster.call_api("GET", "/v1/cluster");
  check_input(!status["exporters"].empty(),
              "a distributed export needs exporter processes, and the leader knows none: "
              "pass --export-root to `cluster up`, then restart the coordinators");
  // The requests to the exporters can be this process's first RPC messages.
  if (const Json& version = status["feature_version"]; version.is_number_unsigned())
    observe_cluster_feature_version(std::min(version.get<FeatureVersion>(), kNewestFeatureVersion));
  return status["exporters"];
}

}  // namespace tercet
