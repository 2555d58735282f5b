#include "server/successor.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/live_process.h"
#include "base/number.h"

namespace tercet {
namespace {

constexpr const char* kPredecessorVariable = "TERCET_PREDECESSOR_PID";
constexpr Duration kExitTimeout = 1s;

// The successor's standard input is `input_descriptor`.
int spawn_successor(const Path& program, char** arguments, int input_descriptor) {
  std::string variable = format_text("{}={}", kPredecessorVariable, getpid());
  std::vector<char*> environment = {variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input_descriptor, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  int pid = 0;
  const int error_number = posix_spawn(&pid, program.c_str(), &actions, nullptr, arguments, environment.data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) throw std::system_error(error_number, std::generic_category(), "posix_spawn");
  return pid;
}

// Only a process that `tercet cluster` has started has such a file.
void transfer_pid_file(const ProcessConfig& config, int successor_pid) {
  const Path path = config.path.parent_path().parent_path() / "run" / (config.id + ".pid");
  if (const auto process = read_pid_file(path); process && process->pid == getpid())
    write_file_durably(path, view_bytes(format_pid_file(read_live_process(successor_pid).value())));
}

// Other threads still use the numbers, so each gets a descriptor on which every operation fails, instead of becoming
// free for another file.
void release_descriptors(int last_descriptor) {
  const File unusable("/", O_PATH);
  for (const Path& path : std::vector<Path>(std::filesystem::directory_iterator("/proc/self/fd"), {})) {
    const int descriptor = try_parse_number<int>(path.filename().string()).value_or(0);
    if (descriptor > STDERR_FILENO && descriptor != last_descriptor) dup2(unusable.get_descriptor(), descriptor);
  }
  dup2(unusable.get_descriptor(), last_descriptor);
}

}  // namespace

void hand_over_to_successor(const ProcessConfig& config, const Path& program, char** arguments) {
  // A thread that loses its descriptor must not end the process before the others are released.
  std::set_terminate([] {
    while (true) pause();
  });
  int pid = 0;
  try {
    std::array<int, 2> pipe_descriptors{};
    if (pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
    pid = spawn_successor(program, arguments, pipe_descriptors[0]);
    transfer_pid_file(config, pid);
    spdlog::warn("worker_replaced successor_pid={}", pid);
    spdlog::set_level(spdlog::level::critical);
    release_descriptors(pipe_descriptors[1]);
  } catch (const std::exception& exception) {
    spdlog::critical("restart_failed error={:?}", std::string_view(exception.what()));
    if (pid != 0) kill(pid, SIGKILL);
  }
  _exit(EXIT_FAILURE);
}

void wait_for_predecessor() {
  const char* text = std::getenv(kPredecessorVariable);
  if (text == nullptr) return;
  const auto descriptor = static_cast<int>(syscall(SYS_pidfd_open, try_parse_number<int>(text).value_or(0), 0));
  unsetenv(kPredecessorVariable);
  for (char byte = 0; read(STDIN_FILENO, &byte, 1) < 0 && errno == EINTR;) continue;
  // process_mrelease needs Linux 5.15, and fails with EINVAL until the exit has begun.
  constexpr long kProcessMreleaseCall = 448;
  const Clock::time_point deadline = Clock::now() + kExitTimeout;
  while (syscall(kProcessMreleaseCall, descriptor, 0) != 0 && errno == EINVAL && Clock::now() < deadline)
    std::this_thread::sleep_for(1ms);
  close(descriptor);
}

}  // namespace tercet
