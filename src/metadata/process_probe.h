// Requests that ask a process about itself.
#pragma once

#include "rpc/server.h"

namespace tercet {

struct ProbeProcessRequest {
  static constexpr std::string_view kMethod = "process.probe";
  struct Response {
    uint64_t instance_id = 0;     // Random for each run of the program. 0 unless `process_id` answers.
    bool has_ip_address = false;  // `ip_address` belongs to an interface of the machine, so it is not translated.
  };
  std::string process_id;
  std::string ip_address = {};
};

// Asks a coordinator, leading or not, which instance of `process_id` it reaches at `address`.
struct ProbeAddressRequest {
  static constexpr std::string_view kMethod = "process.probe_address";
  struct Response {
    uint64_t instance_id = 0;
    std::string ip_address;  // To which the coordinator resolves the host name.
    // Those of the machines that had the name before the one at `ip_address`. Empty unless that one has answered.
    std::vector<std::string> replaced_ip_addresses;
    // Set, instead of the others, while another probe runs: the IP address at which the host last answered, if any.
    std::string stored_ip_address;
  };
  std::string address;
  std::string process_id;
};

struct PingExporterRequest {
  static constexpr std::string_view kMethod = "export.ping";
  struct Response {
    bool has_directory_request = false;  // An ExportDirectoryRequest is in progress.
    uint64_t file_system_id = 0;         // Of the export root.
  };
};

struct FindForeignDirectoryRequest {
  static constexpr std::string_view kMethod = "process.find_foreign_directory";
  struct Response {
    std::string path;
  };
};

struct ReadVersionRequest {
  static constexpr std::string_view kMethod = "process.read_version";
  struct Response {
    std::string release;
  };
};

class RpcClient;

// Lets try_read_release ask this process. add_process_probes includes it.
void add_version_probe(RpcServer& server);
// Returns the ProgramVersion::release of the process at `address`, or nothing if it does not answer.
std::optional<std::string> try_read_release(RpcClient& client, const std::string& address, Duration timeout);

// `config` must outlive `server`.
void add_process_probes(RpcServer& server, const ProcessConfig& config);

// Ends this process with kConflict, at once or on a background thread, if its host name leads to another process with
// its ID: a new machine has then replaced this one, and the two would displace each other forever.
void monitor_own_address(const ProcessConfig& config);

}  // namespace tercet
