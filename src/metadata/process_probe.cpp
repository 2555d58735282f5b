#include "metadata/process_probe.h"

#include <arpa/inet.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <ranges>
#include <sstream>
#include <thread>

#include "base/directory.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "base/program_version.h"
#include "metadata/data_directory.h"
#include "metadata/upgrade_check.h"
#include "rpc/client.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kBusyRetryDelay = 20ms;
constexpr Duration kFirstCheckInterval = 250ms;
constexpr Duration kMaxCheckInterval = 30s;

uint64_t get_instance_id() {
  static const uint64_t instance_id = generate_random_bits() | 1;
  return instance_id;
}

// Uses a new lookup and connection, since old ones may lead to a replaced machine. Returns an empty response if
// `address` does not answer.
template <typename Request>
Request::Response send_probe(const ProcessConfig& config, const std::string& address, const Request& request) {
  try {
    resolve_ip_address(address);
    return RpcClient(config.credentials, 0).call_method(address, request, {.timeout = kProbeTimeout});
  } catch (const std::exception&) {
    return {};
  }
}

// The file lists the IP addresses at which the host of `address` has answered, one per line and the latest last.
Path get_history_path(const ProcessConfig& config, const std::string& address) {
  return config.data_directory / "host_addresses" / Path(get_address_host(address)).filename();
}

std::vector<std::string> read_address_history(const Path& path) {
  std::istringstream stream(std::filesystem::exists(path) ? read_file(path) : "");
  return std::views::istream<std::string>(stream) | std::ranges::to<std::vector>();
}

// Moves `ip_address` to the end if `has_answered`. Returns the others if it is the last.
std::vector<std::string> update_address_history(const Path& path, const std::string& ip_address, bool has_answered) {
  auto ip_addresses = read_address_history(path);
  const bool is_latest = !ip_addresses.empty() && ip_addresses.back() == ip_address;
  if (!is_latest && !has_answered) return {};
  std::erase(ip_addresses, ip_address);
  if (!is_latest) {
    std::string text;
    for (const std::string& previous_address : ip_addresses) text += previous_address + '\n';
    create_directories_durably(path.parent_path());
    write_file_durably(path, view_bytes(text + ip_address + '\n'));
  }
  return ip_addresses;
}

ProbeAddressRequest::Response probe_address(const ProcessConfig& config, const ProbeAddressRequest& request) {
  const std::string host = get_address_host(request.address);
  ProbeAddressRequest::Response response{.ip_address = resolve_ip_address(request.address)};
  const auto [instance_id, has_ip_address] =
      send_probe(config, request.address, ProbeProcessRequest{request.process_id, response.ip_address});
  response.instance_id = instance_id;
  try {
    response.replaced_ip_addresses = update_address_history(get_history_path(config, request.address),
                                                            response.ip_address, instance_id != 0 && has_ip_address);
  } catch (const std::exception& error) {
    spdlog::warn("address_history_unavailable host={} error={}", host, error.what());
  }
  return response;
}

// /etc/hosts may map the name to this machine, so only a coordinator on another host can confirm it. One confirmation
// suffices: while the coordinators' lookups disagree, neither machine is known to be the replacement. A replacement
// that is down counts only if it has answered before, since a name that leads nowhere may be a wrong entry.
void check_own_address(const ProcessConfig& config) {
  const uint64_t direct_id = send_probe(config, config.address, ProbeProcessRequest{config.id}).instance_id;
  bool has_other_instance = direct_id != 0 && direct_id != get_instance_id();
  bool has_replaced_ip_address = false;
  bool has_current_ip_address = false;
  const std::vector<std::string>& coordinators = config.coordinator_addresses;
  for (size_t count = 0; count < coordinators.size(); ++count) {
    const std::string& address = coordinators[(config.index + count) % coordinators.size()];
    if (get_address_host(address) == get_address_host(config.address)) continue;
    if (!try_cache_address(address, kProbeTimeout)) continue;  // The lookup goes on, for the next check.
    ProbeAddressRequest::Response response;
    // A busy coordinator is skipped, unless it last reached this host at another machine.
    for (;; std::this_thread::sleep_for(kBusyRetryDelay)) {
      response = send_probe(config, address, ProbeAddressRequest{config.address, config.id});
      if (response.stored_ip_address.empty() || is_local_ip_address(response.stored_ip_address)) break;
      evaluate_failpoint("probe.before_retry");
    }
    if (response.instance_id == get_instance_id()) return;
    has_other_instance |= response.instance_id != 0;
    has_replaced_ip_address |= std::ranges::any_of(response.replaced_ip_addresses, is_local_ip_address);
    has_current_ip_address |= is_local_ip_address(response.ip_address);
  }
  if (has_other_instance || (has_replaced_ip_address && !has_current_ip_address)) {
    throw_error(ErrorCode::kConflict, "address={} leads to another machine: this machine has been replaced",
                config.address);
  }
}

}  // namespace

void add_version_probe(RpcServer& server) {
  add_upgrade_probe(server);
  server.add_handler<ReadVersionRequest>(HandlerKind::kInline, [](auto, ByteSpan, Responder responder) {
    responder.send_response(ReadVersionRequest::Response{std::string(kProgramVersion.release)});
  });
}

std::optional<std::string> try_read_release(RpcClient& client, const std::string& address, Duration timeout) {
  try {
    return client.call_method(address, ReadVersionRequest{}, {.timeout = timeout}).release;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void add_process_probes(RpcServer& server, const ProcessConfig& config) {
  add_version_probe(server);
  server.add_handler<ProbeProcessRequest>(HandlerKind::kInline, [&config](auto request, ByteSpan, Responder responder) {
    responder.send_response(ProbeProcessRequest::Response{request.process_id == config.id ? get_instance_id() : 0,
                                                          is_local_ip_address(request.ip_address)});
  });
  server.add_handler<ProbeAddressRequest>(HandlerKind::kBlocking, [&config](auto request, ByteSpan,
                                                                            Responder responder) {
    static std::mutex mutex;  // Probes of unreachable addresses occupy one thread of the pool at most.
    const std::unique_lock lock(mutex, std::try_to_lock);
    ProbeAddressRequest::Response response;
    if (lock && !evaluate_failpoint("probe.busy")) {
      response = probe_address(config, request);
    } else if (const auto history = read_address_history(get_history_path(config, request.address)); !history.empty()) {
      response.stored_ip_address = history.back();
    }
    responder.send_response(response);
  });
  server.add_handler<FindForeignDirectoryRequest>(
      HandlerKind::kBlocking, [&config](auto, ByteSpan, Responder responder) {
        responder.send_response(FindForeignDirectoryRequest::Response{find_foreign_directory(config.data_directory)});
      });
}

void monitor_own_address(const ProcessConfig& config) {
  const std::string host = get_address_host(config.address);
  if (in_addr literal{}; host.contains(':') || inet_pton(AF_INET, host.c_str(), &literal) == 1) return;
  check_own_address(config);
  std::thread([&config] {
    for (Duration interval = kFirstCheckInterval;; interval = std::min(2 * interval, kMaxCheckInterval)) {
      std::this_thread::sleep_for(interval);
      check_own_address(config);
    }
  }).detach();
}

}  // namespace tercet
