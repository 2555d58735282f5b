#pragma once

#include <optional>

#include "base/config.h"

namespace tercet {

struct EtcdStartOptions {
  Path directory;
  uint64_t generation = 0;
  bool is_new_cluster = false;
  std::vector<std::string> peer_urls;  // The configuration that an empty member expects to join.
  bool is_sole_member_forced = false;  // Removes the other members from the stored configuration.
};

// A child process that runs the etcd program beside this executable. It is killed when this object is destroyed, or
// when the thread that created it exits.
class EtcdProcess {
 public:
  EtcdProcess(const ProcessConfig& config, const EtcdStartOptions& options);
  EtcdProcess(const EtcdProcess&) = delete;
  ~EtcdProcess();

  // From now on, this process exits as soon as another process kills its etcd.
  static void exit_when_killed();
  // Returns the status of waitpid(2) if the process has exited.
  std::optional<int> poll_exit();
  // Suspends the process and the caller for `duration`. Does nothing if another process has suspended it.
  void suspend_process(Duration duration) const;

 private:
  int pid_ = 0;
  std::optional<int> exit_status_;
};

// For tests: frequent snapshots, and a short wait for a missing member.
bool has_small_limits();
std::string get_peer_url(const MetadataMember& member);

// etcd binds only to IP addresses, so a member that is known by a host name listens on every interface.
std::string get_listen_address(const std::string& address);

}  // namespace tercet
