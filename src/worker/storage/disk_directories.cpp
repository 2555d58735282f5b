#include "worker/storage/disk_directories.h"

#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/directory.h"
#include "base/error.h"
#include "base/failpoint.h"
#include "base/json.h"
#include "metadata/data_directory.h"
#include "worker/storage/disk_root.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

bool is_within_directory(const Path& path, const Path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

// Resolves the links that can be read, so that it works for a failed disk.
Path resolve_links(const Path& path) {
  std::error_code error;
  const Path resolved_path = fs::weakly_canonical(path, error);
  return error ? path : resolved_path;
}

// A bind mount within one file system, which systemd makes for each writable path, does not count.
bool is_mount_point(const Path& path) {
  struct stat status{};
  struct stat parent_status{};
  return path == path.root_path() ||
         (stat(path.c_str(), &status) == 0 && stat(path.parent_path().c_str(), &parent_status) == 0 &&
          status.st_dev != parent_status.st_dev);
}

std::vector<Path> list_configured_mount_points() {
  std::vector<Path> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent("/etc/fstab", "re"), endmntent);
  mntent entry{};
  std::array<char, 4 * kKiB> buffer{};
  while (file && getmntent_r(file.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (entry.mnt_dir[0] == '/') paths.push_back((Path(entry.mnt_dir) / "").parent_path());
  }
  return paths;
}

// `disk_directory` gets its name last, so a process that is killed meanwhile moves the rest at its next start. A rename
// keeps the inodes, so the position files do not count as copies.
void move_into_first_disk(const Path& data_directory, const Path& disk_directory) {
  const Path partial_directory = Path(disk_directory).concat(".partial");
  if (!fs::exists(data_directory / "segments") && !fs::exists(partial_directory)) return;
  const File lock = lock_data_directory(data_directory);
  create_directories_durably(partial_directory);
  for (const Path& path : std::vector<Path>(fs::directory_iterator(data_directory), {})) {
    if (path.filename().native().starts_with("disk-") || path.filename() == "lost+found") continue;
    fs::rename(path, partial_directory / path.filename());
    evaluate_failpoint("disk.after_moved_file");
  }
  sync_directory(partial_directory);
  fs::rename(partial_directory, disk_directory);
  sync_directory(data_directory);
}

// `cluster init` divides a host's disks among its workers without seeing their links. Returns the disks of `config`
// after each disk that a worker's data directory links to has been reassigned to that worker.
std::vector<Path> reassign_linked_disks(const ProcessConfig& config) {
  std::vector<Path> directories = config.disk_directories;
  const Path host_directory = config.path.parent_path().parent_path();
  if (!fs::exists(host_directory / "cluster.json")) return directories;
  const Json layout = Json::parse(read_file(host_directory / "cluster.json"));
  std::error_code error;
  const Path own_target = fs::is_symlink(config.data_directory, error) ? resolve_links(config.data_directory) : Path();
  for (const Json& process : layout.at("processes")) {
    if (process.at("role") != "worker" || process.at("machine") != config.machine || process.at("id") == config.id)
      continue;
    const Path link = host_directory / process.at("data_directory").get<std::string>();
    if (fs::is_symlink(link, error))
      std::erase_if(directories, [&](const Path& disk) { return resolve_links(disk) == resolve_links(link); });
    for (const std::string& disk : process.value("disks", std::vector<std::string>())) {
      if (!own_target.empty() && resolve_links(disk) == own_target) directories.emplace_back(disk);
    }
  }
  return directories;
}

}  // namespace

std::vector<Path> prepare_disk_directories(const ProcessConfig& config) {
  const Path& data_directory = config.data_directory;
  if (config.disk_directories.empty()) return {data_directory};
  std::vector<Path> directories = reassign_linked_disks(config);
  if (directories.empty()) return {data_directory};
  std::error_code error;
  if (directories[0].parent_path() == data_directory && !fs::exists(fs::symlink_status(directories[0], error)))
    move_into_first_disk(data_directory, directories[0]);
  if (fs::exists(data_directory / "segments", error) &&
      !std::ranges::contains(directories, resolve_links(data_directory), resolve_links)) {
    directories.push_back(data_directory);
  }
  return directories;
}

MountTable read_mount_table(const Path& path) try {
  return Json::parse(read_file(path)).get<MountTable>();
} catch (const std::exception&) {
  return {};
}

void write_mount_table(const File& directory, const MountTable& table) {
  replace_root_file(directory, kMountTableName, /*is_durable=*/true,
                    [&](File& file) { file.write_at(0, view_bytes(format_json(table, 1) + '\n')); });
}

Path find_mount_point(const Path& directory) {
  Path path = fs::weakly_canonical(fs::absolute(directory));
  while (!is_mount_point(path)) path = path.parent_path();
  return path;
}

Path get_worker_file_path(const Path& data_directory, std::string_view name) {
  if (!fs::is_symlink(data_directory)) return data_directory / name;
  // deploy/install.sh creates this directory and makes it writable. Its parent is read-only under systemd.
  return Path(data_directory).concat(".state") / name;
}

void prepare_empty_disk(const Path& directory, const MountTable& table, bool may_have_copies) {
  std::vector<Path> mount_points = list_configured_mount_points();
  const bool is_known = table.contains(directory);
  if (is_known) mount_points.emplace_back(table.at(directory));
  const Path resolved_directory = resolve_links(directory);
  for (const Path& mount_point : mount_points) {
    if (is_within_directory(resolved_directory, mount_point) && !is_mount_point(mount_point))
      throw_error(ErrorCode::kIo, "no file system is mounted at {}", mount_point.string());
  }
  if (is_known && may_have_copies) {
    const Path mount_point = find_mount_point(directory);
    if (mount_point != table.at(directory) && is_within_directory(mount_point, table.at(directory))) {
      throw_error(ErrorCode::kIo,
                  "the file system at {} hides the files that were stored before it was mounted: stop the worker, "
                  "unmount it and move them onto it, or create the empty file {} to use it as an empty disk",
                  mount_point.string(), (directory / "identity").string());
    }
  }
  if (is_known && !fs::is_directory(directory))
    throw_error(ErrorCode::kIo, "{} is no directory: create one to use it as an empty disk", directory.string());
  create_directories_durably(directory);
}

}  // namespace tercet
