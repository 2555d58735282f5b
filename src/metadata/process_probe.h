// Requests that ask a worker, coordinator or metadata process about itself.
#pragma once

#include "rpc/server.h"

namespace tercet {

struct ProbeProcessRequest {
  static constexpr std::string_view kMethod = "process.probe";
  struct Response {
    uint64_t instance_id = 0;  // Random for each run of the program. 0 unless `process_id` answers.
  };
  std::string process_id;
};

// Asks a coordinator, leading or not, which instance of `process_id` it reaches at `address`.
struct ProbeAddressRequest {
  static constexpr std::string_view kMethod = "process.probe_address";
  using Response = ProbeProcessRequest::Response;
  std::string address;
  std::string process_id;
};

struct FindForeignDirectoryRequest {
  static constexpr std::string_view kMethod = "process.find_foreign_directory";
  struct Response {
    std::string path;
  };
};

// `config` must outlive `server`.
void add_process_probes(RpcServer& server, const ProcessConfig& config);

// Ends this process with kConflict, at once or on a background thread, if its host name leads to another process with
// its ID: a new machine has then replaced this one, and the two would displace each other forever.
void monitor_own_address(const ProcessConfig& config);

}  // namespace tercet
