#include "metadata/process_probe.h"

#include <arpa/inet.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/hash.h"
#include "metadata/data_directory.h"
#include "rpc/client.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kFirstCheckInterval = 250ms;
constexpr Duration kMaxCheckInterval = 30s;

uint64_t get_instance_id() {
  static const uint64_t instance_id = generate_random_bits() | 1;
  return instance_id;
}

// Uses a new lookup and connection, since old ones may lead to a replaced machine. Returns nothing if `address` does
// not answer.
std::optional<uint64_t> send_probe(const ProcessConfig& config, const std::string& address, const auto& request) {
  invalidate_cached_host(get_address_host(address));
  try {
    return RpcClient(config.credentials, 0).call_method(address, request, {.timeout = kProbeTimeout}).instance_id;
  } catch (const std::exception&) {
    return {};
  }
}

// /etc/hosts may map the name to this machine, so only a coordinator on another host can confirm it. One confirmation
// suffices: while the coordinators' lookups disagree, neither machine is known to be the replacement.
void check_own_address(const ProcessConfig& config) {
  const uint64_t direct_id = send_probe(config, config.address, ProbeProcessRequest{config.id}).value_or(0);
  bool is_replaced = direct_id != 0 && direct_id != get_instance_id();
  const std::vector<std::string>& coordinators = config.coordinator_addresses;
  for (size_t count = 0; count < coordinators.size(); ++count) {
    const std::string& address = coordinators[(config.index + count) % coordinators.size()];
    if (get_address_host(address) == get_address_host(config.address)) continue;
    const uint64_t instance_id =
        send_probe(config, address, ProbeAddressRequest{config.address, config.id}).value_or(0);
    if (instance_id == get_instance_id()) return;
    is_replaced |= instance_id != 0;
  }
  if (is_replaced) {
    throw_error(ErrorCode::kConflict, "address={} leads to another process: this machine has been replaced",
                config.address);
  }
}

}  // namespace

void add_process_probes(RpcServer& server, const ProcessConfig& config) {
  server.add_handler<ProbeProcessRequest>(HandlerKind::kInline, [&config](auto request, ByteSpan, Responder responder) {
    responder.send_response(ProbeProcessRequest::Response{request.process_id == config.id ? get_instance_id() : 0});
  });
  server.add_handler<ProbeAddressRequest>(
      HandlerKind::kBlocking, [&config](auto request, ByteSpan, Responder responder) {
        static std::mutex mutex;  // Probes of unreachable addresses occupy one thread of the pool at most.
        const std::unique_lock lock(mutex, std::try_to_lock);
        if (!lock) throw Error(ErrorCode::kUnavailable, "another address is being probed");
        responder.send_response(ProbeAddressRequest::Response{
            send_probe(config, request.address, ProbeProcessRequest{request.process_id}).value_or(0)});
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
