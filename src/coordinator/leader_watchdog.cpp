#include "coordinator/leader_watchdog.h"

#include <thread>

#include "base/failpoint.h"
#include "metadata/process_probe.h"
#include "rpc/client.h"

namespace tercet {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 3s;

bool is_own_address_reachable(const ProcessConfig& config) {
  try {
    RpcClient(config.credentials, 0).call_method(config.address, ProbeProcessRequest{}, {.timeout = kProbeTimeout});
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace

void start_leader_watchdog(const ProcessConfig& config, MetadataStore& store, const StorageService& storage) {
  if (config.coordinator_addresses.size() <= 1) return;
  std::thread([&config, &store, &storage] {
    bool was_reachable = false;  // Behind NAT, a host may never reach its own address.
    const std::function<void()> probe_leader = [&] {
      std::ignore = storage.is_serving();  // Takes the catalog's lock.
      while (!is_own_address_reachable(config)) {
        if (!was_reachable) return;
        std::this_thread::sleep_for(kProbeInterval);
      }
      was_reachable = true;
      evaluate_failpoint("leader.after_probe");
    };
    for (;; std::this_thread::sleep_for(kProbeInterval)) store.run_monitored_operation(probe_leader);
  }).detach();
}

}  // namespace tercet
