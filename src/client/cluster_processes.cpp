#include "client/cluster_processes.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <fstream>
#include <system_error>
#include <thread>
#include <tuple>

#include "base/error.h"
#include "base/hard_links.h"

namespace tercet {
namespace {

constexpr Duration kExitTimeout = 60s;

Path get_pid_path(const ClusterLayout& layout, const ProcessEntry& process) {
  return layout.get_run_directory() / (process.id + ".pid");
}

bool is_alive(const LiveProcess& process) {
  const auto current = read_live_process(process.pid);
  return current && current->start_ticks == process.start_ticks;
}

void kill_and_wait(std::vector<LiveProcess> processes) {
  for (const LiveProcess& process : processes) {
    if (is_alive(process) && kill(process.pid, SIGKILL) != 0 && errno == EPERM) {
      throw_error(ErrorCode::kIo, "cannot stop pid={}: it belongs to another user", process.pid);
    }
  }
  const auto deadline = Clock::now() + kExitTimeout;
  for (; !processes.empty(); processes.pop_back()) {
    while (is_alive(processes.back())) {
      if (Clock::now() >= deadline) throw_error(ErrorCode::kIo, "pid={} does not exit", processes.back().pid);
      std::this_thread::sleep_for(2ms);
    }
  }
}

void check_system_call(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
}

// Runs in a forked child. It records its PID before it becomes a server, and holds its parent's lock of the cluster
// directory until then, so that the next command finds the server even if the parent is killed. Writes the code and the
// message of a failure to `error_descriptor`.
[[noreturn]] void execute_server(const ClusterLayout& layout, const ProcessEntry& process, bool is_session_leader,
                                 char* const* arguments, int error_descriptor) {
  constexpr int kErrorDescriptor = STDERR_FILENO + 1;
  try {
    check_system_call(is_session_leader ? setsid() : setpgid(0, 0), "detaching from the terminal");
    for (int signal_number = 1; signal_number < NSIG; ++signal_number) std::signal(signal_number, SIG_DFL);
    const File log(layout.get_log_path(process), O_WRONLY | O_CREAT | O_APPEND);
    const File input("/dev/null", O_RDONLY);
    File pid_file = File::create_file(get_pid_path(layout, process));
    check_system_call(chdir(layout.directory.c_str()), "chdir");
    pid_file.write_at(0, view_bytes(format_pid_file(read_live_process(getpid()).value())));
    check_system_call(dup2(input.get_descriptor(), STDIN_FILENO), "dup2");
    for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO})
      check_system_call(dup2(log.get_descriptor(), descriptor), "dup2");
    if (error_descriptor != kErrorDescriptor)
      check_system_call(dup3(error_descriptor, kErrorDescriptor, O_CLOEXEC), "dup3");
    error_descriptor = kErrorDescriptor;
    closefrom(kErrorDescriptor + 1);
    execv(arguments[0], arguments);
    throw_error(ErrorCode::kIo, "{}", std::generic_category().message(errno));
  } catch (const std::exception& exception) {
    const bool is_system_error = dynamic_cast<const std::system_error*>(&exception) != nullptr;
    const ErrorCode code = is_system_error ? ErrorCode::kIo : convert_exception(exception).get_code();
    const std::string report = static_cast<char>(code) + std::string(exception.what());
    std::ignore = write(error_descriptor, report.data(), report.size());
  }
  _exit(EXIT_FAILURE);
}

void spawn_process(const ClusterLayout& layout, const ProcessEntry& process, bool is_session_leader) {
  const Path program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  std::vector<std::string> arguments = {program_directory / "tercet-server", layout.get_config_path(process)};
  if (process.role == kExporterRole) arguments = {program_directory / "tercet", "exporter", arguments[1]};
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  create_private_directory(layout.get_log_path(process).parent_path());
  create_private_directory(layout.get_run_directory());
  break_hard_links(layout.get_log_path(process));
  break_hard_links(get_pid_path(layout, process));

  std::array<int, 2> error_pipe{};
  check_system_call(pipe2(error_pipe.data(), O_CLOEXEC), "pipe2");
  const pid_t pid = fork();
  if (pid == 0) execute_server(layout, process, is_session_leader, pointers.data(), error_pipe[1]);
  const int fork_error = errno;
  close(error_pipe[1]);
  std::array<char, PIPE_BUF> report{};
  const ssize_t report_size = TEMP_FAILURE_RETRY(read(error_pipe[0], report.data(), report.size() - 1));
  close(error_pipe[0]);
  if (pid > 0 && report_size <= 0) return;
  if (pid > 0) waitpid(pid, nullptr, 0);
  throw_error(pid > 0 ? static_cast<ErrorCode>(report[0]) : ErrorCode::kIo, "cannot start {} for {}: {}", arguments[0],
              process.id, pid > 0 ? std::string(&report[1]) : std::generic_category().message(fork_error));
}

// Reports no error: the caller starts those that are not running again, one by one.
void spawn_in_shared_session(const ClusterLayout& layout, std::span<const ProcessEntry> processes) {
  const pid_t pid = fork();
  if (pid > 0) waitpid(pid, nullptr, 0);
  if (pid != 0) return;
  try {
    setsid();
    for (const ProcessEntry& process : processes) spawn_process(layout, process, /*is_session_leader=*/false);
  } catch (const std::exception&) {
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace

bool has_pid_file(const ClusterLayout& layout, const ProcessEntry& process) {
  return std::filesystem::exists(get_pid_path(layout, process));
}

std::optional<LiveProcess> find_live_process(const ClusterLayout& layout, const ProcessEntry& process) {
  const auto live_process = read_pid_file(get_pid_path(layout, process));
  if (!live_process) return {};
  std::error_code error;  // Set for a process that is exiting or belongs to another user.
  const Path working_directory = std::filesystem::read_symlink(format_text("/proc/{}/cwd", live_process->pid), error);
  const bool is_from_other_directory = !error && working_directory != layout.directory &&
                                       !std::filesystem::equivalent(working_directory, layout.directory, error);
  return is_from_other_directory ? std::nullopt : live_process;
}

std::optional<LiveProcess> find_child_process(const LiveProcess& parent) {
  if (std::ifstream children(format_text("/proc/{0}/task/{0}/children", parent.pid)); children) {
    int pid = 0;
    return children >> pid ? read_live_process(pid) : std::nullopt;
  }
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {  // The kernel lacks CONFIG_PROC_CHILDREN.
    const auto process = read_live_process(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (process && process->parent_pid == parent.pid) return process;
  }
  return {};
}

void spawn_processes(const ClusterLayout& layout, std::span<const ProcessEntry> processes) {
  std::vector<ProcessEntry> workers;
  for (const ProcessEntry& process : processes) {
    process.role == kWorkerRole ? workers.push_back(process)
                                : spawn_process(layout, process, /*is_session_leader=*/true);
  }
  // Linux's autogroups divide the CPUs equally among sessions. With a session per worker, the coordinator and the
  // client would each get 0.1% of them among 1,000 workers.
  if (workers.size() > 1) spawn_in_shared_session(layout, workers);
  for (const ProcessEntry& worker : workers) {
    if (!find_live_process(layout, worker)) spawn_process(layout, worker, /*is_session_leader=*/true);
  }
}

void stop_processes(const ClusterLayout& layout, std::span<const ProcessEntry> processes) {
  std::vector<LiveProcess> targets;
  for (const ProcessEntry& process : processes) {
    const auto live_process = find_live_process(layout, process);
    if (!live_process) continue;
    targets.push_back(*live_process);
    if (process.role != kMetadataRole) continue;
    kill(live_process->pid, SIGSTOP);  // So that it starts no other child.
    if (const auto child = find_child_process(*live_process)) targets.push_back(*child);
  }
  kill_and_wait(std::move(targets));
  for (const ProcessEntry& process : processes) std::filesystem::remove(get_pid_path(layout, process));
}

}  // namespace tercet
