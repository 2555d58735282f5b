#include "metadata/supervisor/control_move.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "metadata/supervisor/protocol.h"

namespace tercet {
namespace {

// Returns whether the supervisor `peer_index` has the same address for the member `index`, or nullopt if it is silent.
std::optional<bool> compare_peer_address(const ProcessConfig& config, RpcClient& client, uint32_t peer_index,
                                         uint32_t index) {
  constexpr Duration kTimeout = 300ms;
  const MetadataMember& peer = config.metadata_members.at(peer_index);
  try {
    const auto response =
        client.call_method(peer.supervisor_address, ReadPeerAddressRequest{index}, {.timeout = kTimeout});
    return response.peer_address == config.metadata_members.at(index).peer_address;
  } catch (const std::exception& exception) {
    spdlog::debug("peer_address_not_read member={} error={:?}", peer.id, std::string_view(exception.what()));
    return std::nullopt;
  }
}

}  // namespace

bool is_control_host_moved(const ProcessConfig& config, RpcClient& client) {
  std::optional<uint32_t> agreeing_index;
  std::optional<uint32_t> disagreeing_index;
  for (uint32_t index = 0; index < config.metadata_members.size(); ++index) {
    if (index == config.index) continue;
    if (const auto is_equal = compare_peer_address(config, client, index, config.index))
      (*is_equal ? agreeing_index : disagreeing_index) = index;
  }
  if (!disagreeing_index) return false;
  return !agreeing_index || !compare_peer_address(config, client, *disagreeing_index, *agreeing_index).value_or(true);
}

void monitor_control_move(const ProcessConfig& config) {
  static constexpr Duration kCheckInterval = 1s;
  constexpr int kRequiredCheckCount = 30;  // The other supervisors are silent while they restart.
  if (config.metadata_members.size() <= 1) return;
  const auto is_moved = [&config, client = std::make_shared<RpcClient>(config.credentials, 256 * kKiB)] {
    return is_control_host_moved(config, *client);
  };
  if (is_moved()) {
    spdlog::error("process_replaced reason={:?}",
                  "the other control hosts have another address for it: copy each host's directory, and restart");
    for (int check_count = 0; check_count < kRequiredCheckCount; check_count = is_moved() ? 0 : check_count + 1) {
      std::this_thread::sleep_for(kCheckInterval);
    }
  }
  std::thread([is_moved, &config] {
    while (!is_moved()) std::this_thread::sleep_for(kCheckInterval);
    throw_error(ErrorCode::kConflict, "{} was moved to another host", config.id);
  }).detach();
}

}  // namespace tercet
