#include "metadata/supervisor/control_move.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "metadata/supervisor/protocol.h"

namespace tercet {
namespace {

// Ignores the supervisors whose configuration has fewer than `min_move_count` moves.
bool is_address_disputed(const ProcessConfig& config, RpcClient& client, uint32_t min_move_count) {
  constexpr Duration kTimeout = 300ms;
  const MetadataMember& own_member = config.metadata_members.at(config.index);
  bool is_confirmed = false;
  bool is_disputed = false;
  for (const MetadataMember& member : config.metadata_members) {
    if (member.id == own_member.id) continue;
    try {
      const auto response =
          client.call_method(member.supervisor_address, ReadPeerAddressRequest{config.index}, {.timeout = kTimeout});
      if (response.control_move_count < min_move_count) continue;
      const bool is_equal = response.peer_address == own_member.peer_address;
      if (!is_equal && response.control_move_count > config.control_move_count) return true;
      (is_equal ? is_confirmed : is_disputed) = true;
    } catch (const std::exception& exception) {
      spdlog::debug("peer_address_not_read member={} error={:?}", member.id, std::string_view(exception.what()));
    }
  }
  return is_disputed && !is_confirmed;
}

}  // namespace

bool is_control_host_moved(const ProcessConfig& config, RpcClient& client) {
  return is_address_disputed(config, client, 0);
}

void monitor_control_move(const ProcessConfig& config) {
  static constexpr Duration kCheckInterval = 1s;
  constexpr int kRequiredCheckCount = 30;  // The other supervisors are silent while they restart.
  if (config.metadata_members.size() <= 1) return;
  const auto client = std::make_shared<RpcClient>(config.credentials, 256 * kKiB);
  const auto is_moved = [&] { return is_control_host_moved(config, *client); };
  if (is_moved()) {
    spdlog::error("process_replaced reason={:?}",
                  "the other control hosts have another address for it: copy each host's directory, and restart");
    for (int check_count = 0; check_count < kRequiredCheckCount; check_count = is_moved() ? 0 : check_count + 1) {
      std::this_thread::sleep_for(kCheckInterval);
    }
  }
  std::thread([client, &config] {
    while (!is_address_disputed(config, *client, config.control_move_count))
      std::this_thread::sleep_for(kCheckInterval);
    throw_error(ErrorCode::kConflict, "{} was moved to another host", config.id);
  }).detach();
}

}  // namespace tercet
