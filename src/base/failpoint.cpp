#include "base/failpoint.h"

#ifdef TERCET_FAILPOINTS
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/types.h"

namespace tercet {
namespace {

bool execute_action(const std::string& path, std::string_view name) {
  if (access(path.c_str(), F_OK) != 0) return false;
  std::ifstream file(path);
  std::string action;
  if (!(file >> action)) return false;
  if (action == "once" && (unlink(path.c_str()) != 0 || !(file >> action))) return false;
  if (action != "sleep") spdlog::warn("failpoint name={} action={}", name, action);
  if (action == "crash") raise(SIGKILL);
  if (action == "pause") raise(SIGSTOP);
  if (action == "error") throw_error(ErrorCode::kIo, "failpoint {}: input/output error", name);
  if (action == "disk_full") throw_error(ErrorCode::kResourceExhausted, "failpoint {}: no space left on device", name);
  if (action == "bad_alloc") throw std::bad_alloc();
  if (int milliseconds = 0; action == "sleep" && file >> milliseconds)
    std::this_thread::sleep_for(Duration(milliseconds));
  return action == "enable";
}

}  // namespace

bool evaluate_failpoint(std::string_view name) {
  static const char* const directory = std::getenv("TERCET_FAILPOINT_DIRECTORY");
  if (directory == nullptr) [[likely]] {
    return false;
  }
  return execute_action(format_text("{}/{}@{}", directory, name, getpid()), name) ||
         execute_action(format_text("{}/{}", directory, name), name);
}

}  // namespace tercet
#endif
