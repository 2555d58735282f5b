#include "metadata/supervisor/control_move.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "metadata/supervisor/protocol.h"

namespace tercet {

bool is_control_host_moved(const ProcessConfig& config, RpcClient& client) {
  constexpr Duration kTimeout = 300ms;
  const MetadataMember& own_member = config.metadata_members.at(config.index);
  bool is_confirmed = false;
  bool is_disputed = false;
  for (const MetadataMember& member : config.metadata_members) {
    if (member.id == own_member.id) continue;
    try {
      const auto response =
          client.call_method(member.supervisor_address, ReadPeerAddressRequest{config.index}, {.timeout = kTimeout});
      const bool is_equal = response.peer_address == own_member.peer_address;
      if (!is_equal && response.control_move_count > config.control_move_count) return true;
      (is_equal ? is_confirmed : is_disputed) = true;
    } catch (const std::exception& exception) {
      spdlog::debug("peer_address_not_read member={} error={:?}", member.id, std::string_view(exception.what()));
    }
  }
  return is_disputed && !is_confirmed;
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
