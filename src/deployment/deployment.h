// A cluster on several hosts. Its directory holds the layout, the certificate authority and a client's credentials,
// and under hosts/HOST/ a cluster directory to copy to each host.
#pragma once

#include "deployment/provisioning.h"

namespace tercet {

inline constexpr uint16_t kDefaultBasePort = 7400;

struct HostEntry {
  std::string name;  // A host name or an IP address.
  std::optional<uint32_t> worker_count;
  std::string rack;
  std::vector<std::string> disks;  // Absolute paths.
};

struct DeploymentOptions {
  ProvisioningOptions provisioning;
  std::optional<uint16_t> base_port;
  // The host whose coordinator and etcd member move, and the host that takes them.
  std::optional<std::pair<std::string, std::string>> control_move;
};

// Parses lines of the form "HOST [workers=N] [rack=NAME] [disks=PATH,...]"; "#" starts a comment. Throws kInvalidInput
// naming the line.
std::vector<HostEntry> parse_host_list(std::string_view text);

// Creates the deployment in `directory`, or adds hosts and workers to the one there. The first hosts of a new
// deployment, or the first of each rack, also run a coordinator and an etcd member.
ClusterLayout provision_deployment(const Path& directory, std::span<const HostEntry> hosts,
                                   const DeploymentOptions& options);

// Writes `layout`, and for a deployment each host's directory.
void write_all_layouts(const ClusterLayout& layout);

}  // namespace tercet
