#include "deployment/provisioning.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/units.h"
#include "client/cluster_home.h"
#include "deployment/credentials.h"
#include "deployment/relocation.h"
#include "metadata/supervisor/member_directory.h"

namespace tercet {
namespace {

constexpr uint64_t kMinWorkerBytes = 32 * kMiB;
constexpr uint64_t kMinWorkerBytesPerDisk = 4 * kMiB;  // The stacks of its threads take an eighth of that.
constexpr uint64_t kMinCoordinatorBytes = 32 * kMiB;
constexpr uint64_t kMinBytesPerSecond = 512 * kKiB;
constexpr uint64_t kDefaultLocalWorkerBytes = 256 * kMiB;
constexpr uint32_t kMaxThreadCount = 1024;
constexpr uint32_t kMaxLocalWorkerCount = 2000;

ClusterLayout create_local_layout(const Path& directory, const ProvisioningOptions& options) {
  ClusterLayout layout = create_empty_layout(directory);
  layout.is_local = true;
  layout.home_directory = layout.directory;
  layout.home_directory_id = read_directory_id(layout.directory);
  layout.is_tls = options.is_tls.value_or(false);
  for (const std::string_view role : {kMetadataRole, kCoordinatorRole}) {
    for (uint32_t index = 0; index < options.coordinator_count.value_or(options.rack_count ? 3 : 1); ++index) {
      ProcessEntry& process = layout.add_process(role, "");
      assign_loopback_addresses(process);
      if (role == kMetadataRole) MemberDirectory(layout.get_data_directory(process)).prepare_first_bootstrap();
    }
  }
  return layout;
}

// A new `rack_count` divides the workers into consecutive racks. Otherwise each new worker joins the smallest rack.
void assign_local_racks(ClusterLayout& layout, std::optional<uint32_t> rack_count) {
  std::map<std::string, size_t> rack_sizes = count_by_rack(layout, kWorkerRole);
  const bool is_divided_again = rack_count && *rack_count != rack_sizes.size();
  if (!is_divided_again && rack_sizes.empty()) return;
  const size_t worker_count = layout.count_role(kWorkerRole);
  check_input(rack_count.value_or(0) <= worker_count, "--racks={} exceeds the {} workers", rack_count.value_or(0),
              worker_count);
  const auto format_rack = [](size_t index) { return format_text("rack-{}", index); };
  std::map<std::string, std::string> racks_by_machine;
  for (ProcessEntry& process : layout.processes) {
    if (process.role == kWorkerRole) {
      if (is_divided_again) process.rack = format_rack(racks_by_machine.size() * *rack_count / worker_count);
      if (process.rack.empty()) {
        process.rack = std::ranges::min_element(rack_sizes, {}, [](const auto& entry) { return entry.second; })->first;
        ++rack_sizes[process.rack];
      }
      racks_by_machine[process.machine] = process.rack;
    } else {  // An exporter is listed after its worker.
      process.rack = process.role == kExporterRole ? racks_by_machine[process.machine] : format_rack(process.index);
    }
  }
}

// A new worker gets as many disks as the others.
void assign_local_disks(ClusterLayout& layout, std::optional<uint32_t> requested_count) {
  size_t previous_count = 0;
  for (const ProcessEntry& worker : layout.list_role(kWorkerRole))
    previous_count = std::max(previous_count, worker.disks.size());
  const size_t count = requested_count.value_or(previous_count);
  check_input(count >= previous_count, "--disks={} is below the {} disks of each worker, which hold data", count,
              previous_count);
  for (ProcessEntry& process : layout.processes) {
    while (process.role == kWorkerRole && process.disks.size() < count)
      process.disks.push_back(format_text("{}/disk-{}", process.data_directory, process.disks.size()));
  }
}

void set_worker_threads(ClusterLayout& layout, size_t thread_count) {
  for (ProcessEntry& process : layout.processes) {
    if (process.role == kWorkerRole) process.thread_count = limit_task_thread_count(process.memory_bytes, thread_count);
  }
}

void set_export_roots(ProcessEntry& exporter, std::vector<std::string> roots) {
  const auto prefixes = std::ranges::stable_partition(roots, std::not_fn(is_object_url));
  check_input(roots.size() - prefixes.size() <= 1, "--export-root takes only one directory; name their common parent");
  exporter.data_directory = roots[0];
  exporter.export_prefixes.assign(roots.begin() + 1, roots.end());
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
  const uint32_t rack_count = options.rack_count.value_or(kMinRackCount);
  check_input(rack_count >= kMinRackCount, "--racks={} is below the minimum of {}", rack_count, kMinRackCount);
  check_input(!options.rack_count || rack_count <= options.worker_count.value_or(rack_count),
              "--racks={} exceeds --workers={}", rack_count, worker_count);
  const uint32_t disk_count = options.disk_count.value_or(1);
  check_input(disk_count >= 1 && disk_count <= kMaxDiskCount, "--disks={} is not between 1 and {}", disk_count,
              kMaxDiskCount);
  const uint32_t thread_count = options.thread_count.value_or(1);
  check_input(thread_count >= 1 && thread_count <= kMaxThreadCount, "--threads={} is not between 1 and {}",
              thread_count, kMaxThreadCount);
  for (const auto& [name, size, min_size] :
       {std::tuple("--memory", options.memory_bytes, kMinWorkerBytes),
        std::tuple("--coordinator-memory", options.coordinator_memory_bytes, kMinCoordinatorBytes),
        std::tuple("--link-rate", options.link_bytes_per_second, kMinBytesPerSecond),
        std::tuple("--disk-rate", options.disk_bytes_per_second, kMinBytesPerSecond)}) {
    check_input(size.value_or(min_size) >= min_size, "{}={} is below the minimum of {}", name,
                format_byte_size(size.value_or(0)), format_byte_size(min_size));
  }
}

ClusterLayout create_empty_layout(const Path& directory) {
  for (const char* name : {"credentials", "config", "data", "hosts", "run"}) {
    check_input(!std::filesystem::exists(directory / name) || std::filesystem::is_empty(directory / name),
                "{} contains {}/ but no cluster.json: choose another directory", directory.string(), name);
  }
  return {.directory = std::filesystem::canonical(directory), .cluster_id = generate_random_id()};
}

void check_fixed_options(const ClusterLayout& layout, const ProvisioningOptions& options) {
  const size_t coordinator_count = layout.count_role(kCoordinatorRole);
  check_input(options.coordinator_count.value_or(coordinator_count) == coordinator_count,
              "the cluster has --coordinators={}, which cannot change", coordinator_count);
  check_input(options.is_tls.value_or(layout.is_tls) == layout.is_tls, "the cluster uses {}, which cannot change",
              layout.is_tls ? "TLS" : "plaintext");
}

std::map<std::string, size_t> count_by_rack(const ClusterLayout& layout, std::string_view role) {
  std::map<std::string, size_t> counts;
  for (const ProcessEntry& process : layout.list_role(role)) {
    if (!process.rack.empty()) ++counts[process.rack];
  }
  return counts;
}

void check_worker_racks(const ClusterLayout& layout) {
  const size_t rack_count = count_by_rack(layout, kWorkerRole).size();
  check_input(rack_count == 0 || rack_count >= kMinRackCount, "the workers would be in {} racks, but the minimum is {}",
              rack_count, kMinRackCount);
}

void apply_process_options(ClusterLayout& layout, const ProvisioningOptions& options, uint64_t default_worker_bytes) {
  layout.rates = {.link_bytes_per_second = options.link_bytes_per_second.value_or(layout.rates.link_bytes_per_second),
                  .disk_bytes_per_second = options.disk_bytes_per_second.value_or(layout.rates.disk_bytes_per_second)};
  for (ProcessEntry& process : layout.processes) {
    if (process.role == kCoordinatorRole) {
      process.memory_bytes = options.coordinator_memory_bytes.value_or(process.memory_bytes);
    } else if (process.role == kExporterRole) {
      if (!options.export_roots.empty()) set_export_roots(process, options.export_roots);
    } else if (process.role == kWorkerRole) {
      // A new worker takes the cap of the one before it.
      if (process.memory_bytes != 0) default_worker_bytes = process.memory_bytes;
      process.memory_bytes = options.memory_bytes.value_or(default_worker_bytes);
      const uint64_t min_bytes = process.disks.size() * kMinWorkerBytesPerDisk;
      check_input(process.memory_bytes >= min_bytes, "the {} disks of {} need a --memory of at least {}",
                  process.disks.size(), process.id, format_byte_size(min_bytes));
    }
  }
  layout.requested_thread_count = options.thread_count.value_or(layout.requested_thread_count);
  if (layout.requested_thread_count != 0) set_worker_threads(layout, layout.requested_thread_count);
}

void add_missing_exporters(ClusterLayout& layout, const std::function<void(ProcessEntry&)>& assign_addresses) {
  std::set machines(std::from_range, layout.list_role(kWorkerRole) | std::views::transform(&ProcessEntry::machine));
  ProcessEntry last_exporter{.data_directory = "export"};
  for (const ProcessEntry& exporter : layout.list_role(kExporterRole)) {
    machines.erase(exporter.machine);
    last_exporter = exporter;
  }
  for (const std::string& machine : machines) {
    ProcessEntry& exporter = layout.add_process(kExporterRole, machine);
    exporter.data_directory = last_exporter.data_directory;
    exporter.export_prefixes = last_exporter.export_prefixes;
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
  if (!options.export_roots.empty() || layout.count_role(kExporterRole) > 0) {
    add_missing_exporters(layout, assign_loopback_addresses);
  }
  assign_local_racks(layout, options.rack_count);
  assign_local_disks(layout, options.disk_count);
  apply_process_options(layout, options, kDefaultLocalWorkerBytes);
  if (layout.requested_thread_count == 0 && (options.memory_bytes || worker_count != previous_count)) {
    set_worker_threads(layout, get_cpu_count() / worker_count);
  }
  // After every check, because it changes the data directories.
  if (!is_at_home(layout)) adopt_directory(layout, options.is_moved);
  std::vector<std::string> control_hosts;
  for (const ProcessEntry& process : layout.processes) {
    if (process.role == kMetadataRole || process.role == kCoordinatorRole)
      control_hosts.push_back(get_address_host(process.address));
  }
  create_missing_credentials(layout.get_credentials_directory(), control_hosts);
  for (const ProcessEntry& worker : layout.list_role(kWorkerRole)) {
    if (!layout.is_tls) break;
    update_host_credentials(layout.get_credentials_directory(), layout.get_credentials_directory(worker),
                            get_address_host(worker.address));
  }
  layout.write_layout();
  return layout;
}

}  // namespace tercet
