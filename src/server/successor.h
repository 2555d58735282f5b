// Replaces a worker whose threads wait for a stalled disk. Such a thread cannot be killed, so execv would wait for it,
// and after an exit it would keep the process's sockets, locks and memory.
#pragma once

#include "base/config.h"

namespace tercet {

// Starts `program` as a new process, releases every descriptor, and exits.
[[noreturn]] void hand_over_to_successor(const ProcessConfig& config, const Path& program, char** arguments);
// In that new process, waits for the release and frees the predecessor's memory. Has no effect in any other.
void wait_for_predecessor();

}  // namespace tercet
