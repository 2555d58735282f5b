// tercet-server CONFIG.json: one worker, coordinator or metadata process.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <print>

#include "base/error.h"
#include "base/logging.h"
#include "base/memory.h"
#include "base/program_version.h"
#include "base/standard_descriptors.h"
#include "coordinator/coordinator.h"
#include "coordinator/jobs/memory_failure.h"
#include "metadata/data_directory.h"
#include "metadata/process_probe.h"
#include "metadata/supervisor/control_move.h"
#include "metadata/supervisor/supervisor.h"
#include "metadata/upgrade_check.h"
#include "record/vector_target.h"
#include "rpc/socket.h"
#include "server/successor.h"
#include "worker/worker.h"

namespace tercet {
namespace {

constexpr int kUsageExitStatus = 2;

std::function<void()> restart_coordinator;  // Set before any batch runs.

// Replaces this process by a new run of `program`, with the same pid and no open socket or lock.
[[noreturn]] void restart_process(const Path& program, char** arguments) {
  // Linux refuses to create a thread during execv. The exception in another thread must not abort the process first.
  std::set_terminate([] {
    while (true) pause();
  });
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0) {  // The flag needs Linux 5.11.
    for (int descriptor = STDERR_FILENO + 1; descriptor < getdtablesize(); ++descriptor) {
      fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    }
  }
  execv(program.c_str(), arguments);
  spdlog::critical("restart_failed program={:?} errno={}", program.string(), errno);
  _exit(EXIT_FAILURE);
}

// By default glibc keeps up to 40 MiB of ended threads' stacks, which count toward the cap and cannot serve the heap.
// It reads this setting only at the start of a program.
void disable_stack_cache(char** arguments) {
  constexpr const char* kVariableName = "GLIBC_TUNABLES";
  constexpr std::string_view kSettingName = "glibc.pthread.stack_cache_size";
  const char* value = std::getenv(kVariableName);
  const std::string prefix = value != nullptr ? format_text("{}:", value) : "";
  // glibc removes the setting from the environment of a program with file capabilities.
  if (prefix.contains(kSettingName) || getauxval(AT_SECURE) != 0) return;
  if (setenv(kVariableName, format_text("{}{}=0", prefix, kSettingName).c_str(), 1) != 0) throw std::bad_alloc();
  execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), arguments);  // On failure, the cache remains.
}

// No handler unwinds the stack first: a destructor could wait for a thread forever, while another renews the lease.
[[noreturn]] void exit_on_exception() {
  if (restart_coordinator && try_record_memory_failure()) {
    spdlog::error("leader_restarted error=\"out of memory\"");
    restart_coordinator();
  }
  try {
    if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::exception& exception) {
    const Error error = convert_exception(exception);
    spdlog::critical("failed error={:?}", std::string_view(error.what()));
    const bool is_main_thread = gettid() == getpid();
    _exit(is_main_thread && error.get_code() == ErrorCode::kInvalidInput ? kUsageExitStatus : EXIT_FAILURE);
  }
  std::abort();
}

[[noreturn]] void run_server(char** arguments) {
  const ProcessConfig config = read_process_config(arguments[1]);
  configure_logging(config.id);
  if (config.role == "coordinator" && config.memory_bytes > 0) disable_stack_cache(arguments);
  wait_for_predecessor();
  load_memory_failure();
  umask(S_IRWXG | S_IRWXO);
  File lock;
  if (config.disk_directories.empty()) {  // Otherwise the worker locks and claims each disk, and needs none of them.
    lock = lock_data_directory(config.data_directory);
    claim_data_directory(config.data_directory, config.cluster_id, config.role == "metadata");
  }
  if (config.memory_bytes > 0) limit_process_memory(config.memory_bytes);
  if (const std::string host = get_address_host(config.address); host.starts_with("127.")) set_source_host(host);
  spdlog::info("started version={} pid={} address={} vector_target={}", kProgramVersion.release, getpid(),
               config.address, limit_vector_target());
  check_upgrade_order(config);
  monitor_own_address(config);
  monitor_control_move(config);
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  if (config.role == "worker") run_worker(config, [&] { hand_over_to_successor(config, program, arguments); });
  if (config.role == "coordinator") {
    restart_coordinator = [program, arguments] {
      try_record_memory_failure();  // An allocation that fails during a write to etcd ends the leadership.
      restart_process(program, arguments);
    };
    run_coordinator(config, restart_coordinator);
  }
  check_input(config.role == "metadata", "role={:?} is not worker, coordinator or metadata", config.role);
  run_metadata_supervisor(config);
}

}  // namespace
}  // namespace tercet

int main(int argument_count, char** arguments) {
  using namespace tercet;
  reserve_standard_descriptors();
  if (argument_count != 2 || arguments[1][0] == '-') {
    std::println(stderr, "tercet-server {}\nUsage: tercet-server CONFIG.json", kProgramVersion.release);
    return kUsageExitStatus;
  }
  std::signal(SIGPIPE, SIG_IGN);
  configure_logging("server");
  std::set_terminate(exit_on_exception);
  run_server(arguments);
}
