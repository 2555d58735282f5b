#include "cli/interrupt_guard.h"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "cli/batch_runner.h"
#include "cli/terminal.h"

namespace tercet {
namespace {

constexpr unsigned kCancelTimeoutSeconds = 5;
constexpr Duration kRetryInterval = 100ms;

sem_t wakeup;
std::atomic<bool> is_interrupted = false;

// The process ends after the timeout or a second SIGINT, even if no leader answers.
void handle_interrupt(int) {
  is_interrupted = true;
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGALRM, [](int) { std::raise(SIGINT); });
  ::alarm(kCancelTimeoutSeconds);
  ::sem_post(&wakeup);
}

void cancel_batch(const CommandContext& context, const std::string& batch_id) {
  while (true) {
    try {
      ClusterClient(context.get_cluster_location()).call_api("POST", get_batch_target(batch_id) + "/cancel");
      return;
    } catch (const std::exception& exception) {
      // The submission may still be in progress.
      if (convert_exception(exception).get_code() != ErrorCode::kNotFound)
        return print_warning(format_text("cannot cancel batch {}: {}", batch_id, exception.what()));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace

InterruptGuard::InterruptGuard(const CommandContext& context, const std::string& batch_id) {
  struct sigaction action{};
  ::sigaction(SIGINT, nullptr, &action);
  if (action.sa_handler == SIG_IGN) return;  // As in a shell's background job.
  ::sem_init(&wakeup, 0, 0);
  thread_ = std::thread([&context, batch_id] {
    TEMP_FAILURE_RETRY(::sem_wait(&wakeup));
    if (!is_interrupted) return;
    cancel_batch(context, batch_id);
    std::raise(SIGINT);
  });
  std::signal(SIGINT, handle_interrupt);
}

InterruptGuard::~InterruptGuard() {
  if (!thread_.joinable()) return;
  std::signal(SIGINT, SIG_DFL);
  ::sem_post(&wakeup);
  thread_.join();
}

}  // namespace tercet
