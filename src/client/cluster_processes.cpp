#include "client/cluster_processes.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <system_error>
#include <thread>

#include "base/error.h"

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

void spawn_process(const ClusterLayout& layout, const ProcessEntry& process, int16_t detach_flag) {
  const Path program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  std::vector<std::string> arguments = {program_directory / "tercet-server", layout.get_config_path(process)};
  if (process.role == kExporterRole) arguments = {program_directory / "tercet", "exporter", arguments[1]};
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  create_private_directory(layout.get_log_path(process).parent_path());
  create_private_directory(layout.get_run_directory());
  const File log(layout.get_log_path(process), O_WRONLY | O_CREAT | O_APPEND);
  File pid_file = File::create_file(get_pid_path(layout, process));

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, log.get_descriptor(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get_descriptor(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, layout.directory.c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t all_signals;
  sigfillset(&all_signals);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes, static_cast<int16_t>(detach_flag | POSIX_SPAWN_SETSIGDEF));
  int pid = 0;
  const int error_number = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    throw_error(ErrorCode::kIo, "cannot start {} for {}: {}", arguments[0], process.id,
                std::generic_category().message(error_number));
  }
  const auto live_process = read_live_process(pid);
  if (!live_process) return;
  try {
    pid_file.write_at(0, view_bytes(format_pid_file(*live_process)));
  } catch (const Error&) {
    kill_and_wait({*live_process});  // Without its record, nothing could stop the process later.
    throw;
  }
}

// Reports no error: the caller starts those that are not running again, one by one.
void spawn_in_shared_session(const ClusterLayout& layout, std::span<const ProcessEntry> processes) {
  const pid_t pid = fork();
  if (pid > 0) waitpid(pid, nullptr, 0);
  if (pid != 0) return;
  try {
    setsid();
    for (const ProcessEntry& process : processes) spawn_process(layout, process, POSIX_SPAWN_SETPGROUP);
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
    process.role == kWorkerRole ? workers.push_back(process) : spawn_process(layout, process, POSIX_SPAWN_SETSID);
  }
  // Linux's autogroups divide the CPUs equally among sessions. With a session per worker, the coordinator and the
  // client would each get 0.1% of them among 1,000 workers.
  if (workers.size() > 1) spawn_in_shared_session(layout, workers);
  for (const ProcessEntry& worker : workers) {
    if (!find_live_process(layout, worker)) spawn_process(layout, worker, POSIX_SPAWN_SETSID);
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
