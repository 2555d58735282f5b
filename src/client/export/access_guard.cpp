#include "client/export/access_guard.h"

#include "base/object_url.h"
#include "client/export/directory.h"
#include "client/export/entries.h"
#include "client/export/lock.h"
#include "client/export/nested_exports.h"
#include "protocol/export_protocol.h"

namespace tercet {
namespace {

constexpr std::string_view kAction = "export.write";

bool is_temporary_name(const Path& name) { return is_staging_name(name) || name.native().starts_with(".exchange-"); }

Json read_manifest_at(ExportTarget target, const Path& directory) {
  target.directory = directory;
  return open_export_store(std::move(target))->read_manifest();
}

}  // namespace

void ExportAccessGuard::check_manifest(const Caller& caller, const Json& manifest, const Path& directory) {
  if (manifest.is_null()) return;
  std::string owner = get_manifest_string(manifest, kExportOwnerMember);
  if (owner.empty()) owner = kClusterTokenName;
  if (owner == caller.token_name) return;
  access_.deny_request(caller, kAction, directory.native(),
                       format_text("{} holds an export of token {:?}", directory.native(), owner));
}

void ExportAccessGuard::check_directory(const Caller& caller, const ExportTarget& target) {
  const Path& root = roots_.get_root(target.directory);
  const Path relative_path = Path(target.directory).lexically_relative(root);
  if (std::ranges::any_of(relative_path, is_temporary_name))
    access_.deny_request(caller, kAction, target.directory, "the directory is among an export's temporary files");
  // A subdirectory of an export may be one of its partitions, even if it has a manifest of its own.
  bool may_share_files = true;
  for (Path directory = target.directory;; directory = directory.parent_path()) {
    check_manifest(caller, read_manifest_at(target, directory), directory);
    if (may_share_files && !is_object_url(root)) {
      // An assembly may be committed, and so be the only copy of an export.
      for (const Path& assembly : list_assemblies(directory))
        check_manifest(caller, read_manifest_in(assembly), directory);
    }
    if ((directory / "").native().size() <= (root / "").native().size()) break;
    may_share_files = directory.filename().native().contains('=');
  }
}

void ExportAccessGuard::check_subdirectories(const Caller& caller, const ExportTarget& target) {
  if (!open_export_store(target)->read_manifest().is_null()) return;
  for (const Path& directory : list_nested_exports(target.directory, ""))
    check_manifest(caller, read_manifest_at(target, directory), directory);
}

void ExportAccessGuard::check_request(const Caller& caller, const ExportDirectoryRequest& request) {
  if (caller.is_administrator() || request.action < DirectoryAction::kLock ||
      request.action == DirectoryAction::kUnlock)
    return;
  check_directory(caller, request.target);
  if (request.action == DirectoryAction::kLock) check_subdirectories(caller, request.target);
  if (request.action == DirectoryAction::kAssemble)
    check_manifest(caller, Json::parse(request.manifest, nullptr, false), request.target.directory);
}

void ExportAccessGuard::check_request(const Caller& caller, const ReadLateRowsRequest& request) {
  if (caller.has_role_token() && !is_staging_name(request.source.substr(0, request.source.find('/'))))
    access_.deny_request(caller, ReadLateRowsRequest::kMethod, request.source, "the file is not a staged part");
}

void ExportAccessGuard::check_task(const Caller& caller, const PartTask& task) {
  if (!task.merge) {
    access_.check_capability(caller, access_.get_key().verify_capability(caller, task.capability),
                             task.is_stored ? CapabilityKind::kReadStoredPart : CapabilityKind::kReadStreamedPart,
                             task.source_id);
  }
  if (caller.is_administrator()) return;
  const std::pair key(caller.token_name, task.target.directory);
  std::unique_lock lock(mutex_);
  std::erase_if(check_times_, [](const auto& entry) { return Clock::now() - entry.second > kExportLeaseTimeout; });
  if (check_times_.contains(key)) return;
  lock.unlock();
  check_directory(caller, task.target);
  lock.lock();
  check_times_[key] = Clock::now();
}

}  // namespace tercet
