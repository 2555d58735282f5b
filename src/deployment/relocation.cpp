#include "deployment/relocation.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/failpoint.h"
#include "base/hash.h"
#include "client/cluster_home.h"
#include "deployment/database_comparison.h"
#include "metadata/data_directory.h"
#include "metadata/supervisor/host_problem.h"
#include "metadata/supervisor/member_directory.h"

namespace tercet {
namespace {

constexpr uint32_t kMinLocalPort = 10000;  // Below the ephemeral range.
constexpr uint32_t kLocalPortCount = 6000;

// Leaves out a disk without an identity or segments, which may be unmounted. Version 0.1.0 wrote no identity.
std::vector<Path> list_process_directories(const ClusterLayout& layout, const ProcessEntry& process) {
  if (process.role == kExporterRole) return {};
  std::vector<Path> directories = {layout.get_data_directory(process)};
  if (process.disks.empty()) return directories;
  for (const std::string& disk : process.disks) directories.push_back(layout.directory / disk);
  // Left by a worker that was killed while it moved its files into its first disk.
  directories.push_back(layout.directory / (process.disks[0] + ".partial"));
  std::error_code error;
  std::erase_if(directories, [&](const Path& path) {
    return !std::filesystem::exists(path / "identity", error) && !std::filesystem::exists(path / "segments", error);
  });
  return directories;
}

std::vector<Path> list_data_directories(const ClusterLayout& layout) {
  std::vector<Path> directories;
  for (const ProcessEntry& process : layout.processes)
    directories.append_range(list_process_directories(layout, process));
  return directories;
}

bool is_inside(const Path& path, const Path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

bool has_linked_data(const ClusterLayout& layout) {
  return std::ranges::any_of(list_data_directories(layout), [&](const Path& directory) {
    return !is_inside(std::filesystem::weakly_canonical(directory), layout.directory);
  });
}

// A layout of version 1 can lack the ID that all of its data directories have: version 0.1.0 drops it when it rewrites
// the file, and version 0.2.0 wrote a copy's new ID there last. Returns whether the ID changed.
bool restore_cluster_id(ClusterLayout& layout) {
  std::set<std::string> owner_ids;
  for (const Path& directory : list_data_directories(layout)) {
    if (std::filesystem::exists(directory)) owner_ids.insert(read_identity(directory));
  }
  if (owner_ids.size() != 1 || owner_ids.contains("") || owner_ids.contains(layout.cluster_id)) return false;
  layout.cluster_id = *owner_ids.begin();
  return true;
}

// A copy of a symbolic link leads to the original's data.
void check_separate_data(const ClusterLayout& layout, const ClusterLayout& original) {
  for (const Path& directory : list_data_directories(layout)) {
    std::error_code missing_directory;
    const Path original_directory = is_inside(directory, layout.directory)
                                        ? original.directory / directory.lexically_relative(layout.directory)
                                        : directory;
    check_input(!std::filesystem::equivalent(directory, original_directory, missing_directory),
                "{} is also a data directory of the cluster {}: copy its files, not the link", directory.string(),
                original.directory.string());
  }
}

// Makes a member whose database lacks records join as an empty one. Revisions are comparable within one generation.
void discard_incomplete_member(const ClusterLayout& layout) {
  std::vector<MemberDirectory> members;
  std::vector<Path> etcd_directories;
  std::set<uint64_t> generations;
  for (const ProcessEntry& process : layout.list_role(kMetadataRole)) {
    const MemberDirectory& member = members.emplace_back(layout.get_data_directory(process));
    etcd_directories.push_back(member.get_etcd_path());
    generations.insert(member.read_generation());
  }
  if (generations.size() != 1) return;
  for (const auto& [member, is_incomplete] : std::views::zip(members, find_incomplete_databases(etcd_directories))) {
    is_incomplete ? member.prepare_join(*generations.begin()) : member.mark_compared();
  }
}

// etcd stores its members' addresses, so a log can only start alone. The supervisors choose it, and keep the other logs
// until it has passed its audit.
void relocate_members(const ClusterLayout& layout) {
  for (const ProcessEntry& process : layout.list_role(kMetadataRole)) {
    const MemberDirectory member(layout.get_data_directory(process));
    if (read_raft_log(member.get_etcd_path()).end.index > 0) member.prepare_relocation();
  }
}

// An original that is not found may only have been renamed, so a copy keeps the identity at the original's path alone.
// A copy that links to the data cannot be separated. A move between file systems looks the same, so needs `is_moved`.
bool is_separation_needed(const ClusterLayout& layout, bool is_moved) {
  if (const std::optional<ClusterLayout> original = find_original(layout)) {
    check_separate_data(layout, *original);
    return true;
  }
  const auto is_address_used = [](const ProcessEntry& process) { return bool(try_bind(process.address)); };
  if (layout.home_directory == layout.directory) {
    return is_copied(layout) && std::ranges::any_of(layout.processes, is_address_used);
  }
  if (is_copied(layout)) {
    if (!has_linked_data(layout)) return true;
    check_input(is_moved,
                "{} is a copy whose data directories are links, which its original may still use: copy with `cp -aL`, "
                "or run `tercet cluster up --moved` if the original no longer exists",
                layout.directory.string());
  }
  return std::ranges::any_of(layout.processes, is_address_used);
}

void begin_separation(ClusterLayout& layout) {
  layout.source_cluster_id = std::exchange(layout.cluster_id, generate_random_id());
  layout.previous_home_directories.clear();
  for (ProcessEntry& process : layout.processes) assign_loopback_addresses(process);
  layout.write_layout();
}

// Idempotent, so that it can be repeated after an interruption, also at another path.
void finish_separation(ClusterLayout& layout) {
  for (const Path& directory : list_data_directories(layout)) {
    const File lock = lock_data_directory(directory);
    transfer_data_directory(directory, layout.source_cluster_id, layout.cluster_id);
    evaluate_failpoint("separation.after_transfer");
  }
  discard_incomplete_member(layout);
  relocate_members(layout);
  std::filesystem::remove_all(layout.get_credentials_directory());
  evaluate_failpoint("separation.before_finish");
  layout.source_cluster_id.clear();
  layout.write_layout();
}

void set_home(ClusterLayout& layout) {
  const std::string previous_home = std::exchange(layout.home_directory, layout.directory);
  layout.home_directory_id = read_directory_id(layout.directory);
  if (previous_home.empty()) return;
  layout.previous_home_directories.push_back(previous_home);
  std::erase(layout.previous_home_directories, layout.home_directory);
  // An export root in the cluster directory moves with it.
  for (ProcessEntry& process : layout.processes) {
    const Path root = Path(process.data_directory).lexically_normal();
    if (process.role == kExporterRole && is_inside(root, previous_home) && !is_inside(root, layout.directory)) {
      process.data_directory = root.lexically_relative(previous_home);
    }
  }
}

}  // namespace

void assign_loopback_addresses(ProcessEntry& process) {
  std::vector addresses = {&process.address, &process.http_address};
  if (process.role == kMetadataRole) addresses.push_back(&process.peer_address);
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint64_t bits = generate_random_bits();
    uint32_t port = kMinLocalPort + (bits >> 40) % kLocalPortCount;
    for (std::string* address : addresses) {
      *address = format_text("127.{}.{}.{}:{}", 1 + bits % 254, (bits >> 16) % 256, 1 + (bits >> 24) % 254, port++);
    }
    if (std::ranges::none_of(addresses, [](const auto* address) { return bool(try_bind(*address)); })) return;
  }
  throw_error(ErrorCode::kIo, "cannot bind to any address of 127.0.0.0/8: is the loopback interface up?");
}

void adopt_directory(ClusterLayout& layout, bool is_moved) {
  if (layout.has_live_process()) return set_home(layout);
  const bool is_half_separated =
      layout.home_directory_id.empty() && restore_cluster_id(layout) && !layout.home_directory.empty();
  const bool needs_separation = is_separation_needed(layout, is_moved) || is_half_separated;
  if (needs_separation) std::ranges::for_each(list_data_directories(layout), lock_data_directory);  // None is in use.
  if (!layout.source_cluster_id.empty()) finish_separation(layout);
  set_home(layout);
  if (!needs_separation) return;
  begin_separation(layout);
  finish_separation(layout);
}

}  // namespace tercet
