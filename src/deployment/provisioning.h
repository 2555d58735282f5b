// Creates and extends cluster directories.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/cluster_layout.h"

namespace tercet {

// With fewer, the loss of one rack would leave too few for an acknowledgement.
inline constexpr size_t kMinRackCount = 3;
inline constexpr size_t kMaxDiskCount = 64;  // Per worker of a local cluster, and per host.

// An option that is not set keeps its value in an existing cluster, and has a default in a new one.
struct ProvisioningOptions {
  std::optional<uint32_t> worker_count;  // In all for a local cluster; per host otherwise.
  std::optional<uint32_t> coordinator_count;
  std::optional<uint64_t> memory_bytes;
  std::optional<uint64_t> coordinator_memory_bytes;
  std::optional<uint32_t> thread_count;
  std::optional<uint32_t> rack_count;  // For a local cluster.
  std::optional<uint32_t> disk_count;  // Of each worker of a local cluster.
  std::optional<uint64_t> link_bytes_per_second;
  std::optional<uint64_t> disk_bytes_per_second;
  std::optional<bool> is_tls;
  std::vector<std::string> export_roots;  // Absolute paths or URLs. Unless empty, they replace the exporters'.
  bool is_moved = false;                  // The user confirms that the directory's original no longer exists.

  bool operator==(const ProvisioningOptions&) const = default;
};

// Serializes the commands that change a cluster directory, until the returned file is closed.
File lock_cluster_directory(const Path& directory);

// Creates a cluster on loopback addresses in `directory`, or applies `options` to the one there.
ClusterLayout provision_local_cluster(const Path& directory, const ProvisioningOptions& options);

// The steps that `cluster up` and `cluster init` share.
void check_provisioning_options(const ProvisioningOptions& options);
// Returns a layout without processes, if `directory` holds no file that a cluster would overwrite.
ClusterLayout create_empty_layout(const Path& directory);
// Throws kInvalidInput if `options` change what is fixed when a cluster is created.
void check_fixed_options(const ClusterLayout& layout, const ProvisioningOptions& options);
// Gives each machine that has a worker an exporter.
void add_missing_exporters(ClusterLayout& layout, const std::function<void(ProcessEntry&)>& assign_addresses);
// Throws kInvalidInput if the cluster has racks, but its workers are in too few.
void check_worker_racks(const ClusterLayout& layout);
// Returns the racks of the processes of `role`, each with the number of them.
std::map<std::string, size_t> count_by_rack(const ClusterLayout& layout, std::string_view role);
// Sets the memory caps, the rates and the export root.
void apply_process_options(ClusterLayout& layout, const ProvisioningOptions& options, uint64_t default_worker_bytes);

}  // namespace tercet
