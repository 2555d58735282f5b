// The configuration file of one server process: `tercet-server CONFIG.json`.
#pragma once

#include <string>

#include "base/file.h"

namespace tercet {

// What a process or client presents to, and requires from, its peers.
struct Credentials {
  std::string token;  // The cluster's shared secret.
  // PEM files for mutual TLS. Empty paths select plaintext.
  std::string authority_path;
  std::string certificate_path;
  std::string key_path;
};

// The files of a credentials directory.
inline constexpr std::string_view kTokenFileName = "token";
inline constexpr std::string_view kAuthorityFileName = "authority.pem";
inline constexpr std::string_view kCertificateFileName = "certificate.pem";
inline constexpr std::string_view kKeyFileName = "key.pem";
inline constexpr std::string_view kAuthorityKeyFileName = "authority-key.pem";

// Throws kInvalidInput unless `path` exists and only its owner can access it.
void check_private_file(const Path& path);

// The listeners of one etcd member and of its supervisor.
struct MetadataMember {
  std::string id;
  std::string supervisor_address;
  std::string client_address;
  std::string peer_address;
};

struct WorkerEndpoint {
  std::string machine;
  std::string address;
  std::string rack;  // Empty if the cluster declares no racks.
  std::string id;    // Such as "worker-3". Empty in a configuration that version 0.1.0 wrote.
};

// What the operator declared about one machine, in bytes per second. A rate that is not declared is 0.
struct DeclaredRates {
  uint64_t link_bytes_per_second = 0;  // In each direction.
  uint64_t disk_bytes_per_second = 0;  // Sequential.
};

struct ProcessConfig {
  std::string cluster_id;  // 16 hexadecimal digits, drawn when the cluster is created.
  std::string id;          // Such as "worker-3".
  std::string role;        // "worker", "coordinator", "metadata" or "exporter".
  uint32_t index = 0;      // Unique within the role; a worker's WorkerId.
  std::string machine;     // The failure domain. In a local cluster each worker has its own.
  std::string rack;        // The failure domain above the machine. Empty if the cluster declares no racks.
  std::string address;     // host:port of the RPC listener.
  std::string http_address;
  Path data_directory;
  uint64_t memory_bytes = 0;  // The cap; 0 for none.
  uint32_t thread_count = 1;
  DeclaredRates rates;
  std::vector<std::string> coordinator_addresses;       // RPC listeners.
  std::vector<std::string> coordinator_http_addresses;  // API listeners.
  std::vector<MetadataMember> metadata_members;         // In index order.
  uint32_t control_move_count = 0;                      // Orders the versions of `metadata_members`.
  std::vector<WorkerEndpoint> workers;                  // Set for the roles "metadata" and "coordinator".
  std::vector<WorkerEndpoint> exporters;                // Set for the role "coordinator" only.
  std::vector<uint32_t> removed_workers;                // Their indexes. Set for the role "coordinator" only.
  Credentials credentials;
  Credentials metadata_credentials;    // For etcd, which always requires mutual TLS and takes no token.
  std::vector<Path> disk_directories;  // Of a worker. If it is empty, `data_directory` is the only disk.
  Path path;                           // The file that this configuration was read from.
};

// Relative paths in the file start at its directory. Throws kInvalidInput.
ProcessConfig read_process_config(const Path& path);

// Returns the ID of a cluster that was created by version 0.1.0, which stored none. Every process derives the same one.
std::string derive_cluster_id(std::string_view first_coordinator_address);

// Throws kInvalidInput if other users can access the token or the private key.
Credentials read_credentials(const Path& directory, bool is_tls);

// Returns the host of "host:port", without the brackets of an IPv6 address.
std::string get_address_host(std::string_view address);

// Returns the most task threads, up to `core_count`, that a cap of `memory_bytes` supports.
uint32_t limit_task_thread_count(uint64_t memory_bytes, size_t core_count);

}  // namespace tercet
