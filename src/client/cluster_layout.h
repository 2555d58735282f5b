// A cluster directory:
//   cluster.json       the layout
//   credentials/       the token, and a certificate for mutual TLS
//   config/ID.json     one process's configuration, derived from the layout
//   data/ID/  logs/ID.log  run/ID.pid
#pragma once

#include <ranges>
#include <set>

#include "base/config.h"
#include "base/object_url.h"

namespace tercet {

inline constexpr std::string_view kWorkerRole = "worker";
inline constexpr std::string_view kCoordinatorRole = "coordinator";
inline constexpr std::string_view kMetadataRole = "metadata";
inline constexpr std::string_view kExporterRole = "exporter";

struct ProcessEntry {
  std::string id;
  std::string role;
  uint32_t index = 0;
  std::string machine;
  std::string rack;          // Empty if the cluster declares no racks.
  std::string address;       // The RPC listener.
  std::string http_address;  // A coordinator's API, a worker's metrics or etcd's client listener.
  std::string peer_address;  // etcd's peer listener.
  uint64_t memory_bytes = 0;
  uint32_t thread_count = 1;                 // 0 for an equal share of the host's cores.
  std::string data_directory;                // Absolute, or relative to the cluster directory.
  std::vector<std::string> disks;            // Likewise. A worker without any uses `data_directory`.
  std::vector<std::string> export_prefixes;  // An exporter's roots in buckets, besides `data_directory`.
};

struct ClusterLayout {
  static bool has_layout(const Path& directory);
  // Throws kInvalidInput if `directory` is not a cluster directory.
  static ClusterLayout read_layout(const Path& directory);
  // Writes cluster.json, and the configuration of each managed process. Deletes that of every other process.
  void write_layout() const;

  auto list_role(std::string_view role) const {
    return processes | std::views::filter([role](const ProcessEntry& process) { return process.role == role; });
  }
  size_t count_role(std::string_view role) const { return std::ranges::distance(list_role(role)); }
  // Throws kInvalidInput for an unknown `id`.
  const ProcessEntry& get_process(std::string_view id) const;
  // Appends a process with the next index of `role`, without addresses.
  ProcessEntry& add_process(std::string_view role, const std::string& machine);
  // Returns the indexes of the decommissioned workers.
  std::set<uint32_t> list_removed_workers() const;
  // Returns the ID and role of each process that has a file ID.EXTENSION in `parent`, but is no longer managed.
  std::vector<ProcessEntry> list_obsolete_processes(const Path& parent, std::string_view extension) const;
  // Whether `process` runs from this directory.
  bool is_managed(const ProcessEntry& process) const { return is_local || process.machine == host; }

  // Whether this is a local cluster after `cluster down`, or a copy of one that has not been started. Another cluster
  // may then be listening on its addresses.
  bool is_stopped() const;
  bool has_live_process() const;
  // Returns the URL of each coordinator.
  std::vector<std::string> list_urls() const;

  Path get_credentials_directory() const { return directory / "credentials"; }
  // In a local TLS cluster, each worker has a certificate for its own address.
  Path get_credentials_directory(const ProcessEntry& process) const;
  Path get_run_directory() const { return directory / "run"; }
  Path get_config_path(const ProcessEntry& process) const { return directory / "config" / (process.id + ".json"); }
  Path get_log_path(const ProcessEntry& process) const { return directory / "logs" / (process.id + ".log"); }
  Path get_data_directory(const ProcessEntry& process) const {
    return resolve_location(directory, process.data_directory);
  }

  Path directory;  // Absolute.
  std::string cluster_id;
  std::string home_directory;     // Where a local cluster was last started. It differs from `directory` in a copy.
  std::string home_directory_id;  // From read_directory_id. Empty in a layout of version 1.
  std::vector<std::string> previous_home_directories;  // A backup that is restored at one of these paths takes the ID.
  std::string source_cluster_id;  // While a copy is being separated: the ID that its data directories may still have.
  bool is_local = false;          // Made by `cluster up`: every process runs on this machine.
  std::string host;               // In a host's directory made by `cluster init`: that host.
  bool is_tls = false;
  DeclaredRates rates;
  uint32_t requested_thread_count = 0;  // The last `--threads`, or 0 for the default.
  uint32_t next_worker_index = 0;       // The index of a decommissioned worker is not used again.
  uint32_t control_move_count = 0;      // The number of `cluster init --move-control` commands.
  std::vector<ProcessEntry> processes;
};

// Creates `path` and its parents; a new `path` is accessible to its owner only.
void create_private_directory(const Path& path);

}  // namespace tercet
