#include "client/export/replaced_exports.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "client/export/directory.h"
#include "client/export/entries.h"
#include "client/export/markers.h"
#include "client/export/removal_fence.h"
#include "client/export/service.h"
#include "formats/export_layout.h"
#include "protocol/export_protocol.h"
#include "protocol/missed_publication.h"

namespace tercet {
namespace {

constexpr Duration kPollInterval = 2s;
constexpr Duration kCallTimeout = 3s;

// A directory that the client shares has no parts of a machine, and keeps its export until a client replaces it.
bool is_replaced(const Json& manifest, const MissedPublication& publication) {
  return has_machine_parts(manifest) && get_manifest_generation(manifest) <= publication.generation &&
         get_publication_number(manifest) < publication.publication_number &&
         (publication.owner.empty() || publication.owner == get_manifest_string(manifest, kExportOwnerMember));
}

// Returns nothing if the path can hold no export of this exporter.
std::optional<Path> resolve_directory(const ExportRoots& roots, const std::string& directory) {
  ExportTarget target{.directory = directory};
  try {
    roots.confine_target(target);
    if (std::filesystem::is_directory(target.directory)) return target.directory;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
  } catch (const std::filesystem::filesystem_error& error) {
    if (error.code() != std::errc::filename_too_long) throw;
  }
  return std::nullopt;
}

// The two steps of one directory's removal, with kListingGracePeriod between them. Either can be repeated.
class ExportRemoval {
 public:
  // Writes the markers. Throws kConflict if the directory may take part in a later publication.
  ExportRemoval(Path directory, const MissedPublication& publication)
      : directory_(std::move(directory)), fence_(directory_) {
    const auto is_replaced_in = [&](const Path& path) { return is_replaced(read_manifest_in(path), publication); };
    // The assembly of a repair relies on the published parts.
    if (!is_replaced_in(directory_) || !std::ranges::all_of(list_assemblies(directory_), is_replaced_in))
      throw_export_conflict(directory_);
    level_names_ = read_level_names(directory_);
    evaluate_failpoint("export.before_removal_markers");
    const MarkerWriter markers(directory_, fence_.get_path(), level_names_);
    sync_part_names(directory_, markers.get_marker_names());
  }

  // The manifest is removed last, since it identifies the export after an interruption.
  void remove_files() const {
    const auto remove_entry = [&](const Path& path) {
      evaluate_failpoint(path.filename() == kExportManifestName ? "export.before_manifest_removal"
                                                                : "export.before_entry_removal");
      fence_.remove_entry(path);
    };
    for (const bool keeps_markers : {true, false}) {
      remove_parts_except(directory_, {}, level_names_, keeps_markers, remove_entry);
      visit_entries(directory_, level_names_, [&](const Path& path) {
        if (!path.has_filename()) sync_directory(directory_ / path);
      });
      sync_directory(directory_);
    }
    for (const std::string_view name : {kIncompleteMarkerName, kExportManifestName}) {
      remove_entry(directory_ / name);
      sync_directory(directory_);
    }
    spdlog::info("replaced_export_removed directory={:?}", directory_.native());
  }

 private:
  Path directory_;
  RemovalFence fence_;
  std::set<std::string> level_names_;
};

class PublicationPoller {
 public:
  PublicationPoller(const ProcessConfig& config, const ExportRoots& roots, RpcClient& client,
                    const std::stop_token& stop_token)
      : config_(config), roots_(roots), client_(client), options_{kCallTimeout, stop_token} {}

  void poll_leader() {
    const std::vector<std::string>& addresses = config_.coordinator_addresses;
    for (size_t attempt_count = 0; attempt_count < addresses.size(); ++attempt_count) {
      try {
        return apply_pages(addresses[leader_index_]);
      } catch (const std::exception&) {
        leader_index_ = (leader_index_ + 1) % addresses.size();
      }
    }
  }

 private:
  void apply_pages(const std::string& address) {
    failed_addresses_.clear();
    ListMissedPublicationsRequest request{config_.machine};
    do {
      const auto page = client_.call_method(address, request, options_);
      const ConfirmMissedPublicationsRequest confirmation{config_.machine, apply_publications(page.publications)};
      if (!confirmation.publications.empty()) client_.call_method(address, confirmation, options_);
      request.start_key = page.next_key;
    } while (request.start_key != 0);
    logged_directories_ = std::exchange(failed_directories_, {});
  }

  // Returns the publications that need no further attempt.
  std::vector<MissedPublication> apply_publications(std::span<const MissedPublication> publications) {
    std::vector<MissedPublication> applied_publications;
    std::map<const MissedPublication*, ExportRemoval> removals;
    for (const MissedPublication& publication : publications) {
      try_run_step(publication, [&] {
        const std::optional<Path> directory = resolve_directory(roots_, publication.directory);
        if (directory && is_replaced(read_manifest_in(*directory), publication) && is_still_published(publication)) {
          removals.try_emplace(&publication, *directory, publication);
        } else {
          applied_publications.push_back(publication);
        }
      });
    }
    if (!removals.empty()) std::this_thread::sleep_for(kListingGracePeriod);
    for (const auto& [publication, removal] : removals) {
      try_run_step(*publication, [&] {
        removal.remove_files();
        applied_publications.push_back(*publication);
      });
    }
    return applied_publications;
  }

  // The user may have deleted the later export, or restored an earlier one, and the numbers depend on clients' clocks.
  // Throws if the answer is not known yet.
  bool is_still_published(const MissedPublication& publication) {
    const ExportDirectoryRequest request{.target = {.directory = publication.directory, .export_id = "none"}};
    std::string undecided_address;
    for (const std::string& address : publication.witness_addresses) {
      try {
        if (!failed_addresses_.contains(address)) {
          const DirectoryInventory inventory = client_.call_method(address, request, options_);
          if (inventory.published.manifest_hash == publication.manifest_hash) return true;
          // Otherwise it has the assembly: the client's directory is published after the report.
          if (inventory.max_publication_number != publication.publication_number) continue;
        }
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kUnavailable) failed_addresses_.insert(address);
      }
      undecided_address = address;
    }
    if (undecided_address.empty()) return false;
    throw_error(ErrorCode::kUnavailable, "the exporter at {} has not confirmed the later export", undecided_address);
  }

  // Logs only the first of a directory's consecutive failures.
  void try_run_step(const MissedPublication& publication, const std::function<void()>& run_step) {
    try {
      run_step();
    } catch (const std::exception& exception) {
      if (!failed_directories_.insert(publication.directory).second ||
          logged_directories_.contains(publication.directory))
        return;
      spdlog::warn("replaced_export_kept directory={:?} error={:?}", publication.directory,
                   std::string_view(exception.what()));
    }
  }

  const ProcessConfig& config_;
  const ExportRoots& roots_;
  RpcClient& client_;
  CallOptions options_;
  size_t leader_index_ = 0;
  std::set<std::string> failed_addresses_;    // Of the witnesses in this poll.
  std::set<std::string> failed_directories_;  // Of this poll.
  std::set<std::string> logged_directories_;  // Of the previous one.
};

}  // namespace

void remove_replaced_exports(const ProcessConfig& config, const ExportRoots& roots, RpcClient& client,
                             const std::stop_token& stop_token) {
  PublicationPoller poller(config, roots, client, stop_token);
  do {
    poller.poll_leader();
  } while (sleep_unless_stopped(kPollInterval, stop_token));
}

}  // namespace tercet
