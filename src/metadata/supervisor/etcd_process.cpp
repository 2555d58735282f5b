#include "metadata/supervisor/etcd_process.h"

#include <arpa/inet.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <ranges>
#include <thread>

#include "base/error.h"
#include "base/failpoint.h"

namespace tercet {
namespace {

std::atomic<int> stopped_pid = 0;  // The child that this process killed last.

void handle_child_exit(int /*signal_number*/, siginfo_t* child, void* /*context*/) {
  if (child->si_code == CLD_EXITED || child->si_pid == stopped_pid) return;
  waitpid(child->si_pid, nullptr, 0);
  constexpr std::string_view kMessage = "level=warning event=etcd_killed\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(EXIT_FAILURE);
}

std::vector<std::string> list_arguments(const ProcessConfig& config, const EtcdStartOptions& options) {
  const MetadataMember& member = config.metadata_members.at(config.index);
  const Credentials& credentials = config.metadata_credentials;
  std::string initial_cluster;
  for (const auto& [index, url] : std::views::enumerate(options.peer_urls)) {
    const auto peer = std::ranges::find(config.metadata_members, url, get_peer_url);
    const std::string name = peer == config.metadata_members.end() ? format_text("moved-{}", index) : peer->id;
    initial_cluster += format_text("{}{}={}", initial_cluster.empty() ? "" : ",", name, url);
  }
  // A single member has no rival, but waits for one election timeout when it starts.
  const int heartbeat_milliseconds = config.metadata_members.size() == 1 ? 20 : 70;
  const int election_milliseconds = config.metadata_members.size() == 1 ? 100 : 700;
  std::vector<std::string> arguments = {
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / "etcd",
      "--name=" + member.id,
      "--data-dir=" + options.directory.string(),
      "--listen-client-urls=https://" + get_listen_address(member.client_address),
      "--advertise-client-urls=https://" + member.client_address,
      "--listen-peer-urls=https://" + get_listen_address(member.peer_address),
      "--initial-advertise-peer-urls=" + get_peer_url(member),
      "--initial-cluster=" + initial_cluster,
      format_text("--initial-cluster-state={}", options.is_new_cluster ? "new" : "existing"),
      format_text("--initial-cluster-token=tercet-{}", options.generation),
      format_text("--heartbeat-interval={}", heartbeat_milliseconds),
      format_text("--election-timeout={}", election_milliseconds),
      format_text("--force-new-cluster={}", options.is_sole_member_forced),
      // No quota: only defragmentation ends an exceeded one, and that can corrupt a running etcd before 3.4.38.
      // Compaction frees pages for reuse, so the file stays at its largest size.
      "--quota-backend-bytes=-1",
      // etcd keeps in memory the raft entries since its last snapshot, and a fixed 5,000 before it.
      format_text("--snapshot-count={}", has_small_limits() ? 20 : 500),
      "--max-txn-ops=4096",
      "--pre-vote=true",
      // The supervisor proves a quorum with a write; etcd's own check would delay each rejoin by 5 seconds.
      "--strict-reconfig-check=false",
      // The authority's signature authenticates a peer; its source address may differ from its certificate's.
      "--experimental-peer-skip-client-san-verification=true",
      "--logger=zap",
      "--log-outputs=stderr",
      "--log-level=error",
  };
  for (const std::string_view prefix : {"--", "--peer-"}) {
    arguments.push_back(format_text("{}client-cert-auth=true", prefix));
    arguments.push_back(format_text("{}trusted-ca-file={}", prefix, credentials.authority_path));
    arguments.push_back(format_text("{}cert-file={}", prefix, credentials.certificate_path));
    arguments.push_back(format_text("{}key-file={}", prefix, credentials.key_path));
  }
  return arguments;
}

// Returns the null-terminated array that execve takes.
std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

}  // namespace

EtcdProcess::EtcdProcess(const ProcessConfig& config, const EtcdStartOptions& options) {
  std::vector<std::string> arguments = list_arguments(config, options);
  check_input(access(arguments[0].c_str(), X_OK) == 0, "the program {} is missing", arguments[0]);
  const std::vector<char*> pointers = list_pointers(arguments);
  // The environment is replaced, because ETCD_* variables would act as flags.
  // The heap may grow to 1.5 times its live size, and freed pages leave the resident set at once.
  std::vector<std::string> variables = {"GOMAXPROCS=4", "GOGC=50", "GODEBUG=madvdontneed=1"};
  const std::vector<char*> environment = list_pointers(variables);
  const int parent_pid = getpid();
  pid_ = fork();
  if (pid_ < 0) throw_error(ErrorCode::kResourceExhausted, "cannot fork etcd: errno={}", errno);
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  closefrom(STDERR_FILENO + 1);
  if (getppid() == parent_pid) execve(pointers[0], pointers.data(), environment.data());
  _exit(EXIT_FAILURE);
}

EtcdProcess::~EtcdProcess() {
  if (exit_status_) return;
  stopped_pid = pid_;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void EtcdProcess::exit_when_killed() {
  struct sigaction action{};
  action.sa_sigaction = handle_child_exit;
  action.sa_flags = SA_SIGINFO | SA_NOCLDSTOP | SA_RESTART;
  sigaction(SIGCHLD, &action, nullptr);
}

std::optional<int> EtcdProcess::poll_exit() {
  if (int status = 0; !exit_status_ && waitpid(pid_, &status, WNOHANG) == pid_) exit_status_ = status;
  return exit_status_;
}

void EtcdProcess::suspend_process(Duration duration) const {
  siginfo_t child{};
  if (waitid(P_PID, pid_, &child, WSTOPPED | WNOHANG | WNOWAIT) != 0 || child.si_pid != 0) return;
  kill(pid_, SIGSTOP);
  std::this_thread::sleep_for(duration);
  kill(pid_, SIGCONT);
}

bool has_small_limits() { return evaluate_failpoint("metadata.small_limits"); }

std::string get_listen_address(const std::string& address) {
  const std::string host = get_address_host(address);
  in_addr ipv4_address{};
  const bool is_literal =
      host == "localhost" || host.contains(':') || inet_pton(AF_INET, host.c_str(), &ipv4_address) == 1;
  return is_literal ? address : "0.0.0.0" + address.substr(host.size());
}

std::string get_peer_url(const MetadataMember& member) { return "https://" + member.peer_address; }

}  // namespace tercet
