#include "deployment/provisioning.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/units.h"
#include "deployment/credentials.h"
#include "metadata/supervisor/member_directory.h"

namespace tercet {
namespace {

constexpr uint64_t kMinWorkerBytes = 32 * kMiB;
constexpr uint64_t kMinCoordinatorBytes = 32 * kMiB;
constexpr uint64_t kDefaultLocalWorkerBytes = 256 * kMiB;
constexpr uint32_t kMaxThreadCount = 1024;
constexpr uint32_t kMaxLocalWorkerCount = 2000;
constexpr uint32_t kMinLocalPort = 10000;  // Below the ephemeral range.
constexpr uint32_t kLocalPortCount = 6000;

bool can_bind(uint32_t host, uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(host)}};
  const bool is_free = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_free;
}

// Gives `process` a random address of 127.0.0.0/8 for itself, with random ports. Two processes, also of clusters that
// are stopped or start concurrently, then collide with a probability near 1e-11, and packet filters can tell them
// apart.
void assign_loopback_addresses(ProcessEntry& process) {
  const uint32_t port_count = process.role == kMetadataRole ? 3 : 2;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint64_t bits = generate_random_bits();
    const std::array<uint32_t, 3> octets = {uint32_t(1 + bits % 254), uint32_t((bits >> 16) % 256),
                                            uint32_t(1 + (bits >> 24) % 254)};
    const uint32_t host = uint32_t{IN_LOOPBACKNET} << 24 | octets[0] << 16 | octets[1] << 8 | octets[2];
    const uint32_t first_port = kMinLocalPort + (bits >> 40) % kLocalPortCount;
    if (!std::ranges::all_of(std::views::iota(first_port, first_port + port_count), std::bind_front(can_bind, host)))
      continue;
    const std::array addresses = {&process.address, &process.http_address, &process.peer_address};
    for (uint32_t index = 0; index < port_count; ++index) {
      *addresses[index] = std::format("127.{}.{}.{}:{}", octets[0], octets[1], octets[2], first_port + index);
    }
    return;
  }
  throw_error(ErrorCode::kIo, "cannot bind to any address of 127.0.0.0/8: is the loopback interface up?");
}

ClusterLayout create_local_layout(const Path& directory, const ProvisioningOptions& options) {
  ClusterLayout layout = create_empty_layout(directory);
  layout.is_local = true;
  layout.is_tls = options.is_tls.value_or(false);
  for (const std::string_view role : {kMetadataRole, kCoordinatorRole}) {
    for (uint32_t index = 0; index < options.coordinator_count.value_or(1); ++index) {
      ProcessEntry& process = layout.add_process(role, "");
      assign_loopback_addresses(process);
      if (role == kMetadataRole) MemberDirectory(layout.get_data_directory(process)).prepare_first_bootstrap();
    }
  }
  return layout;
}

}  // namespace

File lock_cluster_directory(const Path& directory) {
  File lock(directory, O_RDONLY | O_DIRECTORY);
  while (flock(lock.get_descriptor(), LOCK_EX) != 0 && errno == EINTR) {
  }
  return lock;
}

void check_provisioning_options(const ProvisioningOptions& options) {
  const uint32_t coordinator_count = options.coordinator_count.value_or(1);
  check_input(coordinator_count == 1 || coordinator_count == 3, "--coordinators={} is not 1 or 3", coordinator_count);
  const uint32_t worker_count = options.worker_count.value_or(1);
  check_input(worker_count >= 1 && worker_count <= kMaxLocalWorkerCount, "--workers={} is not between 1 and {}",
              worker_count, kMaxLocalWorkerCount);
  const uint32_t thread_count = options.thread_count.value_or(1);
  check_input(thread_count >= 1 && thread_count <= kMaxThreadCount, "--threads={} is not between 1 and {}",
              thread_count, kMaxThreadCount);
  for (const auto& [name, size, min_size] :
       {std::tuple("--memory", options.memory_bytes, kMinWorkerBytes),
        std::tuple("--coordinator-memory", options.coordinator_memory_bytes, kMinCoordinatorBytes)}) {
    check_input(size.value_or(min_size) >= min_size, "{}={} is below the minimum of {}", name,
                format_byte_size(size.value_or(0)), format_byte_size(min_size));
  }
}

ClusterLayout create_empty_layout(const Path& directory) {
  for (const char* name : {"credentials", "config", "data", "hosts", "run"}) {
    check_input(!std::filesystem::exists(directory / name) || std::filesystem::is_empty(directory / name),
                "{} contains {}/ but no cluster.json: choose another directory", directory.string(), name);
  }
  return {.directory = std::filesystem::canonical(directory)};
}

void check_fixed_options(const ClusterLayout& layout, const ProvisioningOptions& options) {
  const size_t coordinator_count = layout.count_role(kCoordinatorRole);
  check_input(options.coordinator_count.value_or(coordinator_count) == coordinator_count,
              "the cluster has --coordinators={}, which cannot change", coordinator_count);
  check_input(options.is_tls.value_or(layout.is_tls) == layout.is_tls, "the cluster uses {}, which cannot change",
              layout.is_tls ? "TLS" : "plaintext");
}

void apply_process_options(ClusterLayout& layout, const ProvisioningOptions& options, uint64_t default_worker_bytes) {
  for (ProcessEntry& process : layout.processes) {
    if (process.role == kCoordinatorRole) {
      process.memory_bytes = options.coordinator_memory_bytes.value_or(process.memory_bytes);
    } else if (process.role == kExporterRole) {
      process.data_directory = options.export_root.value_or(process.data_directory);
    } else if (process.role == kWorkerRole) {
      // A new worker takes the cap of the one before it.
      if (process.memory_bytes != 0) default_worker_bytes = process.memory_bytes;
      process.memory_bytes = options.memory_bytes.value_or(default_worker_bytes);
    }
  }
}

void add_missing_exporters(ClusterLayout& layout, const std::function<void(ProcessEntry&)>& assign_addresses) {
  std::set machines(std::from_range, layout.list_role(kWorkerRole) | std::views::transform(&ProcessEntry::machine));
  std::string export_root = "export";
  for (const ProcessEntry& exporter : layout.list_role(kExporterRole)) {
    machines.erase(exporter.machine);
    export_root = exporter.data_directory;
  }
  for (const std::string& machine : machines) {
    ProcessEntry& exporter = layout.add_process(kExporterRole, machine);
    exporter.data_directory = export_root;
    exporter.thread_count = layout.is_local ? 1 : 0;
    assign_addresses(exporter);
  }
}

ClusterLayout provision_local_cluster(const Path& directory, const ProvisioningOptions& options) {
  ClusterLayout layout = ClusterLayout::has_layout(directory) ? ClusterLayout::read_layout(directory)
                                                              : create_local_layout(directory, options);
  check_fixed_options(layout, options);
  const size_t previous_count = layout.count_role(kWorkerRole);
  const size_t worker_count = options.worker_count.value_or(previous_count);
  check_input(worker_count >= previous_count,
              "the cluster has {} workers, which hold data: use `tercet cluster decommission` to reach --workers={}",
              previous_count, worker_count);
  for (size_t count = previous_count; count < worker_count; ++count) {
    assign_loopback_addresses(layout.add_process(kWorkerRole, ""));
  }
  if (options.export_root || layout.count_role(kExporterRole) > 0) {
    add_missing_exporters(layout, assign_loopback_addresses);
  }
  apply_process_options(layout, options, kDefaultLocalWorkerBytes);
  if (options.thread_count || options.memory_bytes || worker_count != previous_count) {
    for (ProcessEntry& process : layout.processes) {
      if (process.role != kWorkerRole) continue;
      process.thread_count =
          limit_task_thread_count(process.memory_bytes, options.thread_count.value_or(get_cpu_count() / worker_count));
    }
  }
  std::vector<std::string> control_hosts;
  for (const ProcessEntry& process : layout.processes) {
    if (process.role == kMetadataRole || process.role == kCoordinatorRole)
      control_hosts.push_back(get_address_host(process.address));
  }
  create_missing_credentials(layout.get_credentials_directory(), control_hosts);
  layout.write_layout();
  return layout;
}

}  // namespace tercet
