// The exporter process, which encodes the parts of its own machine, and its protocol.
#pragma once

#include "client/export/part_pool.h"
#include "rpc/server.h"

namespace tercet {

struct PingExporterRequest {
  static constexpr std::string_view kMethod = "export.ping";
  struct Response {
    bool has_directory_request = false;  // An ExportDirectoryRequest is in progress.
  };
};

// Starts the tasks that are not yet running, and waits briefly for any of `tasks` to end. An outcome is delivered
// once; if that response is lost, the repeated request runs the task again.
struct ExportPartsRequest {
  static constexpr std::string_view kMethod = "export.parts";
  using Response = std::vector<PartOutcome>;
  std::vector<PartTask> tasks;
};

// Bounds the size of an ExportPartsRequest.
inline constexpr size_t kMaxExporterTaskCount = 32;

enum class DirectoryAction : uint8_t {
  kReadInventory,
  kListPublishedParts,
  kAssemble,
  kPublish,
  kWithdraw,
  kRemoveStaging
};

// Calls a method of ExportDirectory.
struct ExportDirectoryRequest {
  static constexpr std::string_view kMethod = "export.directory";
  using Response = DirectoryInventory;  // Empty except for the first two actions.
  ExportTarget target;
  DirectoryAction action = DirectoryAction::kReadInventory;
  std::string manifest;           // For kAssemble.
  std::vector<uint32_t> indexes;  // For kAssemble and kPublish.
};

DirectoryInventory apply_directory_action(const ExportDirectoryRequest& request);

// Serves exports into directories under `config.data_directory` until SIGTERM or SIGINT.
void run_exporter(const ProcessConfig& config);

}  // namespace tercet
