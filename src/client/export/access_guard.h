#pragma once

#include "client/export/roots.h"
#include "client/export/service.h"
#include "rpc/access_control.h"

namespace tercet {

// Keeps a token with the role `read` from changing another token's export through an exporter. A manifest names its
// owner. Each method throws kPermissionDenied, and takes a target that is confined to `roots`. Thread-safe.
class ExportAccessGuard {
 public:
  ExportAccessGuard(AccessControl& access, const ExportRoots& roots) : access_(access), roots_(roots) {}

  void check_request(const Caller& caller, const ExportDirectoryRequest& request);
  void check_request(const Caller& caller, const ReadLateRowsRequest& request);
  // The exporter reads the part with the cluster's token, so it verifies the task's capability in place of the worker.
  void check_task(const Caller& caller, const PartTask& task);

 private:
  void check_directory(const Caller& caller, const ExportTarget& target);
  // A new export above another token's would make check_directory deny that token.
  void check_subdirectories(const Caller& caller, const ExportTarget& target);
  void check_manifest(const Caller& caller, const Json& manifest, const Path& directory);

  AccessControl& access_;
  const ExportRoots& roots_;
  std::mutex mutex_;
  // By token name and directory. A task only stages files, so it may rely on a recent check.
  std::map<std::pair<std::string, std::string>, Clock::time_point> check_times_;
};

}  // namespace tercet
