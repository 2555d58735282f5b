#include "metadata/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <optional>
#include <regex>
#include <thread>

#include "base/directory.h"
#include "base/error.h"
#include "base/failpoint.h"
#include "base/hard_links.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr std::string_view kIdentityName = "identity";
constexpr std::string_view kForeignPrefix = "foreign-";
constexpr std::string_view kUnknownOwner = "unknown";
// The ID of derive_cluster_id is shorter than a drawn one.
constexpr size_t kDrawnIdSize = 16;
// These are written only after the identity, so without one they come from version 0.1.0. They include every
// file whose data is modified in place.
constexpr std::array kStateNames = {"commit_records", "catalog_position", "acknowledged_position"};
constexpr std::string_view kEtcdStateName = "etcd";
// A worker deletes files in these.
constexpr std::array kWorkerDirectoryNames = {"segments", "groups", "quarantine", "incoming",
                                              "scratch",  "trash",  "summaries",  "batches"};
constexpr Duration kLockTimeout = 3s;

std::string format_identity(std::string_view cluster_id) {
  return format_text("{} {:016x}\n", cluster_id, hash_bytes(view_bytes(cluster_id)));
}

void write_identity(const Path& directory, const std::string& cluster_id) {
  write_file_durably(directory / kIdentityName, view_bytes(format_identity(cluster_id)));
}

bool has_state(const Path& directory, bool is_etcd_member) {
  return (is_etcd_member && std::filesystem::exists(directory / kEtcdStateName)) ||
         std::ranges::any_of(kStateNames, [&](const char* name) { return std::filesystem::exists(directory / name); });
}

std::optional<std::string> find_foreign_owner(const Path& directory, const std::string& cluster_id,
                                              bool is_etcd_member) {
  if (std::filesystem::exists(directory / kIdentityName)) {
    const std::string owner_id = read_identity(directory);
    return owner_id.empty() || owner_id == cluster_id ? std::nullopt : std::optional(owner_id);
  }
  return has_state(directory, is_etcd_member) && cluster_id.size() == kDrawnIdSize
             ? std::optional<std::string>(kUnknownOwner)
             : std::nullopt;
}

bool is_foreign_directory(const Path& path) { return path.filename().string().starts_with(kForeignPrefix); }

std::vector<Path> list_foreign_directories(const Path& directory) {
  std::error_code unreadable_directory;
  std::vector<Path> paths(std::filesystem::directory_iterator(directory, unreadable_directory), {});
  std::erase_if(paths, std::not_fn(is_foreign_directory));
  return paths;
}

// The identity stays, so that a process that is killed meanwhile moves the rest at its next start. The
// destination gets its unique name last, so that the rest joins the first part.
void move_foreign_files(const Path& directory, std::span<const Path> paths, std::string_view owner_id) {
  const Path destination = directory / format_text("{}{}-partial", kForeignPrefix, owner_id);
  create_directories_durably(destination);
  for (const Path& path : paths) {
    if (is_foreign_directory(path) || path.filename() == kIdentityName || path.filename() == "lost+found") continue;
    std::filesystem::rename(path, destination / path.filename());
    evaluate_failpoint("identity.after_foreign_file");
  }
  sync_directory(destination);
  const Path final_path = directory / format_text("{}{}-{}", kForeignPrefix, owner_id, get_unix_milliseconds());
  std::filesystem::rename(destination, final_path);
  sync_directory(directory);
  spdlog::error("foreign_files_moved owner_cluster_id={} destination={:?}", owner_id, final_path.string());
}

// Returns the directories of a worker in which another program has files. A disk that has lost its identity has none.
std::vector<Path> list_occupied_directories(const Path& directory, bool is_etcd_member) {
  if (std::filesystem::exists(directory / kIdentityName) || has_state(directory, is_etcd_member)) return {};
  static const std::regex replica_pattern(R"([0-9a-f]{16}\.(segment|group))");
  std::vector<Path> paths;
  for (const char* name : kWorkerDirectoryNames) {
    std::error_code absent_directory;
    if (std::filesystem::is_regular_file(directory / name, absent_directory)) paths.push_back(directory / name);
    for (const auto& entry : std::filesystem::directory_iterator(directory / name, absent_directory)) {
      if (std::regex_match(entry.path().filename().native(), replica_pattern)) return {};
      if (!std::ranges::contains(paths, directory / name)) paths.push_back(directory / name);
    }
  }
  return paths;
}

// Writes the ID in the name `foreign-ID-TIME` to `identity`, so that the owner accepts the files when they return.
void label_foreign_directory(const Path& directory) {
  const std::string suffix = directory.filename().string().substr(kForeignPrefix.size());
  const std::string owner_id = suffix.substr(0, suffix.find('-'));
  if (owner_id != kUnknownOwner && std::filesystem::is_directory(directory) && !std::filesystem::is_empty(directory) &&
      !std::filesystem::exists(directory / kIdentityName)) {
    write_identity(directory, owner_id);
  }
}

}  // namespace

std::string read_identity(const Path& directory) {
  if (!std::filesystem::exists(directory / kIdentityName)) return "";
  const std::string text = read_file(directory / kIdentityName);
  const std::string cluster_id = text.substr(0, text.find(' '));
  return text == format_identity(cluster_id) ? cluster_id : "";
}

// Locks the directory itself, so that no file in it has to survive. A killed predecessor may still be exiting.
File lock_data_directory(const Path& directory) {
  create_directories_durably(directory);
  File lock(directory, O_RDONLY | O_DIRECTORY);
  for (const auto deadline = Clock::now() + kLockTimeout; flock(lock.get_descriptor(), LOCK_EX | LOCK_NB) != 0;) {
    if (Clock::now() >= deadline) {
      throw_error(ErrorCode::kConflict, "data_directory={} is locked by another process", directory.string());
    }
    std::this_thread::sleep_for(10ms);
  }
  return lock;
}

void claim_data_directory(const Path& directory, const std::string& cluster_id, bool is_etcd_member) {
  if (read_identity(directory) != cluster_id) {
    if (const auto owner_id = find_foreign_owner(directory, cluster_id, is_etcd_member)) {
      move_foreign_files(directory, std::vector<Path>(std::filesystem::directory_iterator(directory), {}), *owner_id);
    } else if (const std::vector<Path> paths = list_occupied_directories(directory, is_etcd_member); !paths.empty()) {
      move_foreign_files(directory, paths, kUnknownOwner);
    }
    evaluate_failpoint("migration.before_identity");
    write_identity(directory, cluster_id);
  }
  for (const char* name : kStateNames) break_hard_links(directory / name);
  if (is_etcd_member) break_hard_links(directory / kEtcdStateName);
  std::ranges::for_each(list_foreign_directories(directory), label_foreign_directory);
}

void transfer_data_directory(const Path& directory, const std::string& previous_id, const std::string& new_id) {
  if (!find_foreign_owner(directory, previous_id, /*is_etcd_member=*/true)) write_identity(directory, new_id);
}

std::string find_foreign_directory(const Path& directory) {
  const std::vector<Path> paths = list_foreign_directories(directory);
  return paths.empty() ? "" : paths.back().string();
}

}  // namespace tercet
