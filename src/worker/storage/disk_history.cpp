#include "worker/storage/disk_history.h"

#include <algorithm>

namespace tercet {
namespace {

auto get_newest_order(const SyncStorageRequest& state) {
  return std::max(get_order(state.commit_log.position), get_order(state.known_position));
}

}  // namespace

bool has_history(const SyncStorageRequest& state) {
  return state.commit_log.checkpoint_hash != 0 || state.known_position.sequence > 0;
}

bool is_from_other_worker(const Mirror& mirror, WorkerId worker) {
  const DiskActivation& activation = mirror.membership.activation;
  return activation.unix_milliseconds != 0 && activation.worker != worker;
}

DiskActivation find_last_activation(std::span<const Mirror> mirrors, WorkerId worker) {
  DiskActivation last;
  for (const Mirror& mirror : mirrors) {
    const DiskActivation& activation = mirror.membership.activation;
    if (activation.worker == worker && activation.unix_milliseconds > last.unix_milliseconds) last = activation;
  }
  return last;
}

bool is_superseded(const Mirror& mirror, std::span<const Mirror> mirrors, const DiskActivation& activation) {
  if (activation.unix_milliseconds == 0 || mirror.membership.activation == activation) return false;
  HistoryPosition log_position = activation.log_position;
  HistoryPosition known_position = activation.known_position;
  for (const auto& [store, state, membership] : mirrors) {
    if (membership.activation != activation) continue;
    log_position = std::ranges::max(log_position, state.commit_log.position, {}, get_order);
    known_position = std::ranges::max(known_position, state.known_position, {}, get_order);
  }
  // Two positions of one term are of one history.
  const auto is_ahead = [&](const HistoryPosition& position, const HistoryPosition& active_position) {
    return position.index > 0 && get_order(position) >= get_order(active_position) &&
           position.term_hash != log_position.term_hash && position.term_hash != known_position.term_hash;
  };
  return is_ahead(mirror.state.commit_log.position, log_position) ||
         is_ahead(mirror.state.known_position, known_position);
}

bool has_joined_after_backup(const Mirror& mirror, std::span<const Mirror> mirrors, WorkerId worker) {
  std::pair<uint64_t, uint64_t> backup_order;
  for (const Mirror& other : mirrors) {
    if (other.state.is_directory_copied) backup_order = std::max(backup_order, get_newest_order(other.state));
  }
  const auto has_joined_later = [&](const Mirror& other) {
    return is_from_other_worker(other, worker) || get_order(other.membership.join_position) >= backup_order;
  };
  return backup_order.second > 0 && get_newest_order(mirror.state) > backup_order &&
         std::ranges::all_of(
             mirrors, [&](const Mirror& other) { return other.state.is_directory_copied || has_joined_later(other); });
}

}  // namespace tercet
