#include "client/export/removal_fence.h"

#include <unistd.h>

#include "base/hash.h"
#include "client/export/entries.h"
#include "client/export/lock.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// Its only entry is the private directory, whose name is never used again.
constexpr std::string_view kFenceName = "_export.lock.removal";

// If the process is killed, the next export removes such a directory.
Path generate_staging_path(const Path& directory) { return get_staging_path(directory, generate_random_id(), ""); }

bool has_idle_fence(const Path& directory) {
  std::error_code error;
  return std::ranges::any_of(fs::directory_iterator(directory / kFenceName, error), [](const auto& entry) {
    return std::chrono::abs(fs::file_time_type::clock::now() - entry.last_write_time()) > kExportLeaseTimeout;
  });
}

}  // namespace

void revoke_removal_fence(const Path& directory) {
  const Path revoked_path = generate_staging_path(directory);
  try {
    fs::rename(directory / kFenceName, revoked_path);
  } catch (const fs::filesystem_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    return;
  }
  remove_staging_tree(revoked_path);
}

RemovalFence::RemovalFence(const Path& directory) : path_(directory / kFenceName / generate_random_id()) {
  // The last holder of the lock removes the file, which a killed process may have left.
  if (fs::exists(directory / kExportLockName)) const ExportLock lock(directory, /*owner_id=*/"");
  if (has_idle_fence(directory)) revoke_removal_fence(directory);
  const Path candidate = generate_staging_path(directory);
  fs::create_directory(candidate);
  fs::create_directory(candidate / path_.filename());
  std::error_code error;
  fs::rename(candidate, path_.parent_path(), error);  // Fails if the destination has an entry.
  remove_staging_tree(candidate);
  // An export creates the lock file before it revokes the fence, so at least one of the two sees the other.
  if (error || fs::exists(directory / kExportLockName)) {
    release_fence();
    throw_export_conflict(directory);
  }
}

RemovalFence::~RemovalFence() { release_fence(); }

void RemovalFence::release_fence() const noexcept {
  remove_staging_tree(path_);
  rmdir(path_.parent_path().c_str());
}

void RemovalFence::remove_entry(const Path& path) const {
  const Path removed_path = path_ / "removed";
  fs::rename(path, removed_path);
  fs::remove(removed_path);
}

}  // namespace tercet
