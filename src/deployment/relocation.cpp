#include "deployment/relocation.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "metadata/data_directory.h"
#include "metadata/supervisor/host_problem.h"
#include "metadata/supervisor/member_directory.h"

namespace tercet {
namespace {

constexpr uint32_t kMinLocalPort = 10000;  // Below the ephemeral range.
constexpr uint32_t kLocalPortCount = 6000;

std::optional<ClusterLayout> find_original(const ClusterLayout& layout) {
  if (layout.home_directory.empty() || !ClusterLayout::has_layout(layout.home_directory)) return {};
  ClusterLayout original = ClusterLayout::read_layout(layout.home_directory);
  if (original.cluster_id != layout.cluster_id || original.directory == layout.directory) return {};
  return original;
}

// A copy of a symbolic link leads to the original's data.
void check_separate_data(const ClusterLayout& layout, const ClusterLayout& original) {
  for (const ProcessEntry& process : layout.processes) {
    std::error_code missing_directory;
    const Path directory = layout.get_data_directory(process);
    check_input(process.role == kExporterRole ||
                    !std::filesystem::equivalent(directory, original.get_data_directory(process), missing_directory),
                "{} is also a data directory of the cluster {}: copy its files, not the link", directory.string(),
                original.directory.string());
  }
}

// etcd stores its members' addresses. So the most recent log starts alone, and the others join it empty.
void relocate_members(const ClusterLayout& layout) {
  std::vector<MemberDirectory> members;
  for (const ProcessEntry& process : layout.list_role(kMetadataRole)) {
    members.emplace_back(layout.get_data_directory(process));
  }
  const auto newest = std::ranges::max_element(members, {}, [](const MemberDirectory& member) {
    const LogPosition end = read_raft_log(member.get_etcd_path()).end;
    return std::tuple(member.read_generation(), end.term, end.index);
  });
  if (newest == members.end() || !std::filesystem::exists(newest->get_etcd_path())) return;
  newest->prepare_relocation();
  for (const MemberDirectory& member : members) {
    if (&member != &*newest) member.prepare_join(newest->read_generation());
  }
}

void separate_copy(ClusterLayout& layout) {
  const std::string new_id =
      std::format("{:016x}", hash_bytes(view_bytes(layout.cluster_id + layout.directory.string())));
  for (ProcessEntry& process : layout.processes) {
    assign_loopback_addresses(process);
    if (process.role == kExporterRole) continue;
    const File lock = lock_data_directory(layout.get_data_directory(process));
    transfer_data_directory(layout.get_data_directory(process), layout.cluster_id, new_id);
  }
  relocate_members(layout);
  layout.cluster_id = new_id;
  std::filesystem::remove_all(layout.get_credentials_directory());
}

}  // namespace

void assign_loopback_addresses(ProcessEntry& process) {
  std::vector addresses = {&process.address, &process.http_address};
  if (process.role == kMetadataRole) addresses.push_back(&process.peer_address);
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint64_t bits = generate_random_bits();
    uint32_t port = kMinLocalPort + (bits >> 40) % kLocalPortCount;
    for (std::string* address : addresses) {
      *address = std::format("127.{}.{}.{}:{}", 1 + bits % 254, (bits >> 16) % 256, 1 + (bits >> 24) % 254, port++);
    }
    if (std::ranges::none_of(addresses, [](const auto* address) { return bool(try_bind(*address)); })) return;
  }
  throw_error(ErrorCode::kIo, "cannot bind to any address of 127.0.0.0/8: is the loopback interface up?");
}

void adopt_directory(ClusterLayout& layout) {
  if (!layout.has_live_process()) {
    const std::optional<ClusterLayout> original = find_original(layout);
    if (original) check_separate_data(layout, *original);
    const auto is_address_used = [](const ProcessEntry& process) { return bool(try_bind(process.address)); };
    if (original || std::ranges::any_of(layout.processes, is_address_used)) separate_copy(layout);
  }
  layout.home_directory = layout.directory;
}

}  // namespace tercet
