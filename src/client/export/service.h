// The exporter process, which encodes the parts of its own machine, and its protocol.
#pragma once

#include "client/export/part_pool.h"
#include "metadata/process_probe.h"
#include "rpc/server.h"

namespace tercet {

// Starts the tasks that are not yet running, and waits briefly for any of `tasks` to end. An outcome is delivered
// once; if that response is lost, the repeated request runs the task again.
struct ExportPartsRequest {
  static constexpr std::string_view kMethod = "export.parts";
  using Response = std::vector<PartOutcome>;
  std::vector<PartTask> tasks;
};

// Bounds the size of an ExportPartsRequest.
inline constexpr size_t kMaxExporterTaskCount = 32;

struct RenewExportLeasesRequest {
  static constexpr std::string_view kMethod = "export.renew_leases";
  struct Response {};
  std::vector<std::string> owner_ids;
};

// On an exporter, the actions after kUnlock need the directory's lease.
enum class DirectoryAction : uint8_t {
  kReadUserId,
  kReadInventory,
  kLock,
  kUnlock,
  kPrepareStaging,
  kAssemble,
  kPublish,
  kRemoveStaging
};

// Calls a method of ExportDirectory.
struct ExportDirectoryRequest {
  static constexpr std::string_view kMethod = "export.directory";
  using Response = DirectoryInventory;  // For kReadUserId, kReadInventory, kLock and kPrepareStaging.
  ExportTarget target;
  DirectoryAction action = DirectoryAction::kReadInventory;
  std::string manifest;           // For kAssemble.
  std::vector<uint32_t> indexes;  // For kAssemble and kPublish.
  std::vector<FileLink> links;    // For kAssemble.
};

DirectoryInventory apply_directory_action(const ExportDirectoryRequest& request);

// Serves exports below the configuration's `data_directory` and `export_prefixes` until SIGTERM or SIGINT.
void run_exporter(const Path& config_path);

}  // namespace tercet
