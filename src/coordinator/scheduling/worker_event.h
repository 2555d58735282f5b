#pragma once

#include "protocol/worker_protocol.h"

namespace tercet {

struct SessionStarted {
  WorkerDescription description;
  uint64_t session_id = 0;
  std::vector<AttemptStatus> attempts;
};

struct ProgressReported {
  WorkerId worker = 0;
  uint64_t served_bytes = 0;
  std::vector<TaskProgress> tasks;
  double running_share = 1;
  bool is_disk_full = false;
  uint64_t cpu_pool_id = 0;
};

// Also has the interim traffic of running attempts.
struct AttemptsEnded {
  WorkerId worker = 0;
  std::vector<AttemptStatus> attempts;
};

// What the scheduler learns from a worker. Only a LinkProbeResult can precede a worker's first SessionStarted.
using WorkerEvent = std::variant<SessionStarted, ProgressReported, AttemptsEnded, LinkProbeResult>;

struct AddressedCommand {
  WorkerId worker = 0;
  uint64_t session_id = 0;  // The command is void in any other session.
  WorkerCommand command;
};

}  // namespace tercet
