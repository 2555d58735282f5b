#pragma once

#include <string>
#include <thread>

namespace tercet {

struct CommandContext;

// While it exists, SIGINT cancels a batch before it ends the process. A process has at most one.
class InterruptGuard {
 public:
  InterruptGuard(const CommandContext& context, const std::string& batch_id);
  // Does not return after a SIGINT.
  ~InterruptGuard();

 private:
  std::thread thread_;
};

}  // namespace tercet
