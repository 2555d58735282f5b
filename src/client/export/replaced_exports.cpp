#include "client/export/replaced_exports.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "client/export/entries.h"
#include "client/export/lock.h"
#include "formats/export_layout.h"
#include "protocol/export_protocol.h"

namespace tercet {
namespace {

constexpr Duration kPollInterval = 2s;
constexpr Duration kLeaderTimeout = 3s;

// A shared directory has no parts of a machine, and keeps its export until a client publishes the next.
bool is_replaced(const Json& manifest, const MissedPublication& publication) {
  const auto has_machine = [](const Json& part) { return part.contains("machine"); };
  return manifest.contains("parts") && std::ranges::any_of(manifest["parts"], has_machine) &&
         get_manifest_generation(manifest) < publication.generation &&
         (publication.owner.empty() || publication.owner == get_manifest_string(manifest, kExportOwnerMember));
}

std::vector<MissedPublication> apply_publications(std::vector<MissedPublication> publications,
                                                  const std::function<void(const MissedPublication&)>& apply) {
  std::erase_if(publications, [&](const MissedPublication& publication) {
    try {
      apply(publication);
      return false;
    } catch (const std::exception& exception) {
      spdlog::warn("replaced_export_kept directory={:?} error={:?}", publication.directory,
                   std::string_view(exception.what()));
      return convert_exception(exception).get_code() != ErrorCode::kInvalidInput;
    }
  });
  return publications;
}

}  // namespace

void remove_replaced_export(const Path& directory, const MissedPublication& publication) {
  // The lock of a directory that is up to date, such as a shared one, would delay a client.
  if (!is_replaced(read_manifest_in(directory), publication)) return;
  const ExportLock lock(directory, /*owner_id=*/"");
  const Json manifest = read_manifest_in(directory);
  if (!is_replaced(manifest, publication)) return;
  // The manifest is removed last, so that a repeat completes an interrupted removal.
  remove_parts_except(directory, {}, read_level_names(directory));
  std::filesystem::remove(directory / kIncompleteMarkerName);
  sync_directory(directory);
  std::filesystem::remove(directory / kExportManifestName);
  sync_directory(directory);
  spdlog::info("replaced_export_removed directory={:?} job_id={:?}", directory.native(),
               get_manifest_string(manifest, "job_id"));
}

void poll_missed_publications(const ProcessConfig& config, RpcClient& client,
                              const std::function<void(const MissedPublication&)>& apply,
                              const std::stop_token& stop_token) {
  const std::vector<std::string>& addresses = config.coordinator_addresses;
  const CallOptions options{kLeaderTimeout, stop_token};
  size_t leader_index = 0;
  do {
    for (size_t attempt_count = 0; attempt_count < addresses.size(); ++attempt_count) {
      try {
        const ConfirmMissedPublicationsRequest request{
            config.machine,
            apply_publications(
                client.call_method(addresses[leader_index], ListMissedPublicationsRequest{config.machine}, options),
                apply)};
        if (!request.publications.empty()) client.call_method(addresses[leader_index], request, options);
        break;
      } catch (const std::exception&) {
        leader_index = (leader_index + 1) % addresses.size();
      }
    }
  } while (sleep_unless_stopped(kPollInterval, stop_token));
}

}  // namespace tercet
