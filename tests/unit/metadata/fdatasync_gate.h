#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <mutex>
#include <thread>

namespace tercet {

// Suspends the fdatasync calls of child processes through seccomp. Go programs make system calls directly, so a
// preloaded library cannot intercept them.
class FdatasyncGate {
 public:
  // The gate covers the processes that `start_children` starts. It is not called if the kernel lacks support.
  explicit FdatasyncGate(const std::function<void()>& start_children) {
    thread_ = std::jthread([&](const std::stop_token& stop_token) {
      const int listener = install_filter();
      if (listener >= 0) start_children();
      support_promise_.set_value(listener >= 0);
      if (listener < 0) return;
      while (!stop_token.stop_requested()) resume_next_call(listener);
      close(listener);
    });
    is_supported_ = support_future_.get();
  }

  bool is_supported() const { return is_supported_; }
  // No call starts while the returned lock is held.
  std::unique_lock<std::mutex> block_calls() { return std::unique_lock(mutex_); }

 private:
  // Applies to this thread and its future children.
  static int install_filter() {
    std::array<sock_filter, 4> instructions = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 0, 1),
                                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
                                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{instructions.size(), instructions.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
  }

  void resume_next_call(int listener) {
    pollfd event{.fd = listener, .events = POLLIN};
    seccomp_notif call{};
    poll(&event, 1, 10);
    if ((event.revents & POLLIN) == 0 || ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;
    const std::scoped_lock lock(mutex_);
    seccomp_notif_resp response{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }

  std::promise<bool> support_promise_;
  std::future<bool> support_future_ = support_promise_.get_future();
  bool is_supported_ = false;
  std::mutex mutex_;
  std::jthread thread_;
};

}  // namespace tercet
