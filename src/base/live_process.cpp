#include "base/live_process.h"

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/file_system_id.h"
#include "base/format.h"

namespace tercet {
namespace {

// Returns "" if the file is missing, or vanishes with its process.
std::string read_first_line(const Path& path) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return line;
}

}  // namespace

std::optional<LiveProcess> read_live_process(int pid) {
  const std::string line = read_first_line(format_text("/proc/{}/stat", pid));
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  constexpr size_t kState = 0, kParentPid = 1, kFlags = 6, kThreadCount = 17, kStartTicks = 19, kPendingSignals = 28;
  constexpr uint64_t kExitingFlag = 4;
  if (fields.size() <= kPendingSignals) return {};
  if ((fields[kState] == "Z" || fields[kState] == "X") && std::stoi(fields[kThreadCount]) <= 1) return {};
  return LiveProcess{pid, std::stoi(fields[kParentPid]), std::stoull(fields[kStartTicks]), fields[kState] == "T",
                     (std::stoull(fields[kFlags]) & kExitingFlag) != 0 ||
                         (std::stoull(fields[kPendingSignals]) >> (SIGKILL - 1) & 1) != 0};
}

std::string format_pid_file(const LiveProcess& process) {
  return format_text("{} {} {}\n", process.pid, process.start_ticks, get_boot_id());
}

std::optional<LiveProcess> read_pid_file(const Path& path) {
  std::istringstream record(read_first_line(path));
  int pid = 0;
  uint64_t start_ticks = 0;
  std::string boot_id;
  record >> pid >> start_ticks >> boot_id;
  const auto process = pid > 0 && boot_id == get_boot_id() ? read_live_process(pid) : std::nullopt;
  return process && process->start_ticks == start_ticks ? process : std::nullopt;
}

}  // namespace tercet
