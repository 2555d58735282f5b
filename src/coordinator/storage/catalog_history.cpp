#include "coordinator/storage/catalog_history.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/message.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kFollowInterval = 250ms;

using Entries = std::vector<std::pair<std::string, Bytes>>;

Entries read_changes(MetadataReader& reader, const std::string& last_key) {
  Entries entries;
  reader.read_prefix(
      kChangePrefix, [&](const std::string& key, Bytes value) { entries.emplace_back(key, std::move(value)); },
      last_key);
  return entries;
}

void append_changes(CatalogHistory& history, const Entries& entries) {
  for (const auto& [key, value] : entries) {
    history.key_prefixes.insert(key.substr(0, key.rfind('/') + 1));
    history.last_key = key;
    history.last_value_hash = hash_bytes(value);
    for (ByteSpan records = value; !records.empty();) {
      const ByteSpan remaining = records;
      if (take_commit_record(records).header.position.index <= history.checkpoint_position.index) continue;
      history.stream.append_range(remaining.first(remaining.size() - records.size()));
    }
  }
}

// Returns nothing if etcd's history does not continue `history`.
std::optional<Entries> read_continuation(const CatalogHistory& history, MetadataReader& reader) {
  if (history.stream.empty()) return {};
  // A checkpoint deletes changes, so these are complete only if the checkpoint is still the same afterwards.
  Entries entries = read_changes(reader, history.last_key);
  if (reader.read_value(kCheckpointHashKey) != encode_message(history.checkpoint_position.history_hash)) return {};
  if (history.last_key.empty()) return entries;
  const std::optional<Bytes> last_value = reader.read_value(history.last_key);
  if (!last_value || hash_bytes(*last_value) != history.last_value_hash) return {};
  return entries;
}

CatalogHistory load_history(MetadataReader& reader) {
  CatalogHistory history{.stream = reader.read_value(kCheckpointKey).value_or(Bytes())};
  if (history.stream.empty()) return history;
  history.checkpoint_size = history.stream.size();
  ByteSpan checkpoint = history.stream;
  history.checkpoint_position = take_commit_record(checkpoint).header.position;
  append_changes(history, read_changes(reader, ""));
  history.catalog = replay_history(history.stream);
  history.read_bytes = history.stream.size();
  return history;
}

}  // namespace

void CatalogHistory::read_updates(MetadataReader& reader) {
  if (const std::optional<Entries> entries = read_continuation(*this, reader)) {
    const size_t previous_size = stream.size();
    append_changes(*this, *entries);
    replay_changes(catalog, ByteSpan(stream).subspan(previous_size));
    read_bytes = stream.size() - previous_size;
    return;
  }
  *this = {};  // So that only one catalog is in memory.
  *this = load_history(reader);
}

CatalogFollower::CatalogFollower(const ProcessConfig& config, UpdateHandler handle_update) {
  if (config.coordinator_addresses.size() == 1) return;
  thread_ = std::jthread([this, reader = open_standby_reader(config),
                          handle_update = std::move(handle_update)](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(kFollowInterval, stop_token)) {
      try {
        history_.read_updates(*reader);
        handle_update(*reader, history_.catalog);
        evaluate_failpoint("standby.after_update");
      } catch (const std::exception& exception) {
        // Only a failed read leaves the history consistent.
        if (convert_exception(exception).get_code() != ErrorCode::kUnavailable) history_ = {};
        spdlog::debug("catalog_not_followed error={:?}", std::string_view(exception.what()));
      }
    }
  });
}

CatalogHistory CatalogFollower::take_history() {
  thread_ = {};
  return std::move(history_);
}

}  // namespace tercet
