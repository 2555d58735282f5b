#include "client/export/publication.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/failpoint.h"
#include "base/format.h"
#include "base/hash.h"
#include "client/export/attributes.h"
#include "client/export/entries.h"
#include "client/export/listing_watch.h"
#include "client/export/markers.h"
#include "formats/export_layout.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// A listing that takes longer can be empty.
constexpr Duration kRemovalDelay = 100ms;

void remove_manifest(const Path& directory) {
  if (fs::remove(directory / kExportManifestName)) sync_directory(directory);
}

// Gives `copy` a hard link to each kept entry of `directory`. A subdirectory can have none.
bool try_link_kept_entries(const Path& directory, const Path& copy) {
  for (const std::string& name : list_kept_names(copy)) fs::remove_all(copy / name);  // Of an interrupted exchange.
  return std::ranges::all_of(list_kept_names(directory), [&](const std::string& name) {
    return link((directory / name).c_str(), (copy / name).c_str()) == 0;
  });
}

std::set<std::string> read_both_level_names(const Path& directory, const Path& assembly) {
  std::set<std::string> level_names = read_level_names(directory);
  level_names.merge(read_level_names(assembly));
  return level_names;
}

// Adds markers and invalid files named `names` to the old export, whose manifest stays true. That can fail on a full
// disk, where a replacement in place frees space first.
bool try_announce_exchange(const Path& directory, const Path& staging, const Path& assembly,
                           const std::set<std::string>& names, const ListingWatch& watch) {
  // A reader may have started just before the watch, so only a job that took less than the period waits here.
  if (const std::optional<Duration> idle_time = watch.read_idle_time(directory))
    std::this_thread::sleep_for(kListingGracePeriod - *idle_time);
  try {
    MarkerWriter markers(directory, staging, read_both_level_names(directory, assembly));
    markers.mark_directories(names);
    for (const std::string& name : names) markers.create_invalid_file(name);
    evaluate_failpoint("export.before_grace_period");
  } catch (const std::runtime_error&) {
    return false;
  }
  if (!watch.read_idle_time(directory)) std::this_thread::sleep_for(kListingGracePeriod);
  return true;
}

}  // namespace

Path get_exchange_path(const Path& directory) {
  const Path canonical = fs::canonical(directory);
  const uint64_t name_hash = hash_bytes(view_bytes(canonical.filename().string()));
  return canonical.parent_path() / format_text(".exchange-{:016x}", name_hash) / "directory";
}

std::optional<Path> find_moved_assembly(const Path& directory) {
  const Path other_version = get_exchange_path(directory);
  if (std::error_code error; !fs::exists(other_version, error)) return std::nullopt;
  const Json manifest = read_manifest_in(other_version);
  const Path staging = get_staging_path(
      directory, get_manifest_string(manifest, "export_id"),
      get_encoding_name(get_manifest_string(manifest, "format"), get_manifest_string(manifest, "addresses") == "text"));
  if (!fs::exists(staging) || fs::exists(staging / kAssemblyName)) return std::nullopt;
  return staging / kAssemblyName;
}

void clear_exchange_path(const Path& directory) {
  const Path replaced = get_exchange_path(directory);
  if (const std::optional<Path> assembly = find_moved_assembly(directory)) {
    hide_part_files(replaced);
    fs::rename(replaced, *assembly);
  } else if (std::error_code error; fs::exists(replaced, error)) {
    for (const std::string& name : list_kept_names(replaced)) {
      if (is_partition_of_only_parts(replaced / name)) continue;  // An interrupted removal has left it.
      // An absent file has the earliest time.
      if (fs::last_write_time(replaced / name, error) > fs::last_write_time(directory / name, error))
        fs::rename(replaced / name, directory / name);
    }
  }
  remove_staging_tree(replaced.parent_path());
}

bool try_exchange_directory(const Path& directory, const Path& assembly, const std::set<std::string>& names) {
  const Path canonical = fs::canonical(directory);
  const Path other_version = get_exchange_path(canonical);
  const auto is_assembled = [&](const std::string& name) { return fs::exists(get_hidden_path(assembly / name)); };
  const auto try_copy_partition_attributes = [&](const Path& partition) {
    return !fs::exists(canonical / partition) || try_copy_attributes(canonical / partition, assembly / partition);
  };
  std::error_code error;
  if (!fs::exists(other_version.parent_path(), error) || !std::ranges::all_of(names, is_assembled) ||
      !try_link_kept_entries(canonical, assembly) || !try_copy_attributes(canonical, assembly) ||
      !std::ranges::all_of(list_partitions(names), try_copy_partition_attributes))
    return false;
  sync_directory(assembly);
  fs::rename(assembly, other_version, error);
  if (error) return false;
  for (const std::string& name : names) fs::rename(get_hidden_path(other_version / name), other_version / name);
  sync_part_names(other_version, names);
  evaluate_failpoint("export.before_exchange");
  // A pattern can span both versions only through a partition that both have.
  const bool has_common_partition = std::ranges::any_of(
      list_partitions(names), [&](const Path& partition) { return fs::exists(canonical / partition); });
  std::optional<ListingWatch> watch;
  if (has_common_partition) watch.emplace(canonical, other_version.parent_path());
  if ((watch && !try_announce_exchange(canonical, assembly.parent_path(), other_version, names, *watch)) ||
      syscall(SYS_renameat2, AT_FDCWD, other_version.c_str(), AT_FDCWD, canonical.c_str(), RENAME_EXCHANGE) != 0) {
    hide_part_files(other_version);
    fs::rename(other_version, assembly);
    return false;
  }
  evaluate_failpoint("export.after_exchange");
  sync_directory(canonical.parent_path());
  // A reader that has just opened a replaced directory needs it to stay complete until its listing ends.
  if (watch && !watch->read_idle_time(other_version)) {
    evaluate_failpoint("export.wait_for_reader");
    std::this_thread::sleep_for(kListingGracePeriod);
  } else if (fs::exists(other_version / kExportManifestName)) {
    std::this_thread::sleep_for(kRemovalDelay);
  }
  return true;
}

void replace_files_in_place(const Path& directory, const Path& assembly, const std::set<std::string>& names,
                            bool is_same_export) {
  const std::set<std::string> level_names = read_both_level_names(directory, assembly);
  std::optional<MarkerWriter> markers;
  if (!is_same_export) {
    markers.emplace(directory, assembly.parent_path(), level_names);
    sync_part_names(directory, markers->get_marker_names());
    remove_manifest(directory);
  }
  evaluate_failpoint("export.before_remove_parts");
  remove_parts_except(directory, names, level_names, true);
  // New partitions need the space of the old parts.
  if (markers) {
    markers->mark_directories(names);
    sync_part_names(directory, names);
  }
  for (const std::string& name : names) {
    if (const Path path = get_hidden_path(assembly / name); fs::exists(path)) move_part_file(path, directory / name);
    evaluate_failpoint("export.after_replace_part");
  }
  if (markers) {
    sync_part_names(directory, names);  // A power loss must not leave a part absent and its marker removed.
    evaluate_failpoint("export.before_grace_period");
    if (names.size() > 1 || !list_partitions(markers->get_marker_names()).empty())
      std::this_thread::sleep_for(kListingGracePeriod);
  }
  remove_parts_except(directory, names, level_names);
  fs::remove(directory / kIncompleteMarkerName);
  sync_part_names(directory, markers ? markers->get_marker_names() : names);
  fs::rename(assembly / kExportManifestName, directory / kExportManifestName);
  sync_directory(directory);
}

}  // namespace tercet
