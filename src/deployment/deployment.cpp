#include "deployment/deployment.h"

#include <algorithm>
#include <regex>
#include <set>

#include "base/error.h"
#include "base/parallel.h"
#include "deployment/credentials.h"

namespace tercet {
namespace {

// Ports relative to the base port. Each process takes consecutive ones.
constexpr uint32_t kCoordinatorPortOffset = 0;
constexpr uint32_t kMetadataPortOffset = 2;
constexpr uint32_t kExporterPortOffset = 5;
constexpr uint32_t kWorkerPortOffset = 10;
constexpr size_t kMaxHostLineSize = 512;
constexpr size_t kWriterThreadCount = 16;

uint32_t get_port(const std::string& address) { return std::stoul(address.substr(address.rfind(':') + 1)); }

void assign_addresses(ProcessEntry& process, uint32_t port) {
  const std::string host = process.machine.contains(':') ? '[' + process.machine + ']' : process.machine;
  const std::array addresses = {&process.http_address, &process.address, &process.peer_address};
  for (size_t index = 0; index < (process.role == kMetadataRole ? 3 : 2); ++index) {
    check_input(port + index <= UINT16_MAX, "{} needs port {}: lower --base-port", process.id, port + index);
    *addresses[index] = format_text("{}:{}", host, port + index);
  }
}

Path get_host_directory(const ClusterLayout& layout, const std::string& host) {
  return layout.directory / "hosts" / host;
}

// Versions up to 0.2.0 put a bootstrap marker into hosts/HOST/data/, where each copy overwrites the host's links.
void remove_bootstrap_markers(const ClusterLayout& layout) {
  for (const ProcessEntry& process : layout.list_role(kMetadataRole)) {
    const Path directory = get_host_directory(layout, process.machine) / process.data_directory;
    if (!std::filesystem::remove(directory / "bootstrap")) continue;
    for (const Path& path : {directory, directory.parent_path()}) {
      if (std::filesystem::is_empty(path)) std::filesystem::remove(path);
    }
  }
}

ClusterLayout make_host_layout(ClusterLayout layout, const std::string& host) {
  layout.directory = get_host_directory(layout, host);
  layout.host = host;
  return layout;
}

void add_control_processes(ClusterLayout& layout, std::span<const HostEntry> hosts, const DeploymentOptions& options) {
  const size_t count = options.provisioning.coordinator_count.value_or(hosts.size() >= 3 ? 3 : 1);
  check_input(hosts.size() >= count, "--coordinators={} needs as many hosts, but the list has {}", count, hosts.size());
  const uint32_t base_port = options.base_port.value_or(kDefaultBasePort);
  std::vector<HostEntry> control_hosts;
  for (const HostEntry& host : hosts) {
    const bool is_rack_used = !host.rack.empty() && std::ranges::contains(control_hosts, host.rack, &HostEntry::rack);
    if (control_hosts.size() < count && !is_rack_used) control_hosts.push_back(host);
  }
  for (const auto& [role, offset] :
       {std::pair(kMetadataRole, kMetadataPortOffset), {kCoordinatorRole, kCoordinatorPortOffset}}) {
    for (const HostEntry& host : control_hosts) {
      assign_addresses(layout.add_process(role, host.name), base_port + offset);
    }
  }
}

// The etcd member starts empty on `new_host`, and its supervisor replaces the previous one in etcd's configuration.
void move_control_processes(ClusterLayout& layout, const std::string& old_host, const std::string& new_host) {
  const auto is_control_host = [&](const std::string& host) {
    return std::ranges::contains(layout.list_role(kCoordinatorRole), host, &ProcessEntry::machine);
  };
  check_input(layout.count_role(kCoordinatorRole) > 1, "--move-control needs a cluster with 3 coordinators");
  check_input(is_control_host(old_host), "{} runs no coordinator", old_host);
  check_input(!is_control_host(new_host), "{} runs a coordinator already", new_host);
  ++layout.control_move_count;
  for (ProcessEntry& process : layout.processes) {
    if (process.machine != old_host || (process.role != kCoordinatorRole && process.role != kMetadataRole)) continue;
    process.machine = new_host;
    assign_addresses(process, get_port(process.http_address));
  }
}

void assign_racks(ClusterLayout& layout, std::span<const HostEntry> hosts, const DeploymentOptions& options) {
  for (ProcessEntry& process : layout.processes) {
    const std::string& rack = std::ranges::find(hosts, process.machine, &HostEntry::name)->rack;
    check_input(!rack.empty() || process.rack.empty(), "the host list lacks rack={} for {}", process.rack,
                process.machine);
    process.rack = rack;
  }
  check_worker_racks(layout);
  for (const auto& [rack, count] : count_by_rack(layout, kCoordinatorRole)) {
    // Three control hosts in one rack need two moves, so only the target's rack is checked during one.
    if (options.control_move &&
        rack != std::ranges::find(hosts, options.control_move->second, &HostEntry::name)->rack) {
      continue;
    }
    check_input(count == 1,
                "{} coordinators and etcd members are in rack={}: move them to different racks, one at a time, with "
                "--move-control OLD_HOST NEW_HOST",
                count, rack);
  }
}

void add_host_workers(ClusterLayout& layout, const HostEntry& host, bool is_new_host,
                      const DeploymentOptions& options) {
  const uint32_t base_port = get_port(layout.list_role(kCoordinatorRole).front().http_address);
  uint32_t next_port = base_port + kWorkerPortOffset;
  uint32_t previous_count = 0;
  for (const ProcessEntry& process : layout.processes) {
    if (process.machine != host.name) continue;
    previous_count += process.role == kWorkerRole ? 1 : 0;
    next_port = std::max(next_port, get_port(process.address) + 1);
  }
  const uint32_t count =
      host.worker_count.value_or(options.provisioning.worker_count.value_or(is_new_host ? 1 : previous_count));
  check_input(count >= previous_count,
              "{} has {} workers, which hold data: use `tercet cluster decommission` to reach {}", host.name,
              previous_count, count);
  for (uint32_t index = previous_count; index < count; ++index, next_port += 2) {
    ProcessEntry& worker = layout.add_process(kWorkerRole, host.name);
    assign_addresses(worker, next_port);
    worker.thread_count = 0;
  }
}

// A disk stays with its worker, and a new one goes to the worker that has the fewest. Returns whether one was removed.
bool assign_host_disks(ClusterLayout& layout, const HostEntry& host) {
  std::vector<ProcessEntry*> workers;
  std::vector<std::string> new_disks = host.disks;
  size_t removed_count = 0;
  for (ProcessEntry& process : layout.processes) {
    if (process.role != kWorkerRole || process.machine != host.name) continue;
    workers.push_back(&process);
    removed_count +=
        std::erase_if(process.disks, [&](const std::string& disk) { return std::erase(new_disks, disk) == 0; });
  }
  check_input(!host.disks.empty() || removed_count == 0, "the host list lacks disks= for {}, whose disks hold data",
              host.name);
  if (host.disks.empty()) return false;
  const auto count_disks = [](const ProcessEntry* worker) { return worker->disks.size(); };
  if (workers.empty()) return false;
  for (const std::string& disk : new_disks) std::ranges::min(workers, {}, count_disks)->disks.push_back(disk);
  for (const ProcessEntry* worker : workers)
    check_input(!worker->disks.empty(), "disks= of {} leaves no disk for {}", host.name, worker->id);
  return removed_count > 0;
}

void assign_disks(ClusterLayout& layout, std::span<const HostEntry> hosts) {
  std::string reduced_host;
  for (const HostEntry& host : hosts) {
    if (!assign_host_disks(layout, host)) continue;
    check_input(
        reduced_host.empty(),
        "the host list removes disks of both {} and {}: remove those of one host, and run `tercet cluster wait` "
        "before the next",
        reduced_host, host.name);
    reduced_host = host.name;
  }
}

// Removes the field "disks=PATH,..." from `line`, and returns its paths.
std::vector<std::string> take_disk_field(std::string& line, size_t line_number) {
  constexpr std::string_view kPrefix = "disks=";
  constexpr std::string_view kWhitespace = " \t\r";
  const size_t begin = line.find(kPrefix);
  if (begin == std::string::npos || begin == line.find_first_not_of(kWhitespace) ||
      !kWhitespace.contains(line[begin - 1]))
    return {};
  const std::string field = line.substr(begin, line.find_first_of(kWhitespace, begin) - begin);
  line.erase(begin, field.size());
  std::vector<std::string> disks;
  for (const auto part : std::views::split(std::string_view(field).substr(kPrefix.size()), ',')) {
    const std::string_view text(part);
    // The systemd units name these paths without escapes.
    const auto is_allowed = [](unsigned char character) {
      return std::isalnum(character) != 0 || std::string_view("/._-+:@").contains(static_cast<char>(character));
    };
    const std::string disk = (Path(text) / "").lexically_normal().parent_path();
    check_input(
        text.starts_with('/') && disk != "/" && std::ranges::all_of(text, is_allowed),
        "line {} of the host list: the disk {:?} is not an absolute path below /, of letters, digits and ._-+:@",
        line_number, text.substr(0, 80));
    for (const std::string& other : disks) {
      check_input(!(disk + '/').starts_with(other + '/') && !other.starts_with(disk + '/'),
                  "line {} of the host list: the disks {} and {} overlap", line_number, other, disk);
    }
    disks.push_back(disk);
    check_input(disks.size() <= kMaxDiskCount, "line {} of the host list has more than {} disks", line_number,
                kMaxDiskCount);
  }
  check_input(!disks.empty(), "line {} of the host list: disks= lists no path", line_number);
  return disks;
}

}  // namespace

std::vector<HostEntry> parse_host_list(std::string_view text) {
  const std::string rack_pattern = R"((?:\s+rack=([\w./-]+))?)";
  const std::regex line_pattern(R"(\s*(?:([\w:][\w.:-]*))" + rack_pattern + R"((?:\s+workers=(\d{1,4}))?)" +
                                rack_pattern + R"()?\s*)");
  constexpr size_t kName = 1, kEarlyRack = 2, kWorkerCount = 3, kLateRack = 4;
  std::vector<HostEntry> hosts;
  std::set<std::string> names;
  for (const auto [index, part] : std::views::split(text, '\n') | std::views::enumerate) {
    std::string line(part.begin(), std::ranges::find(part, '#'));
    std::vector<std::string> disks = take_disk_field(line, index + 1);
    std::smatch match;
    // One colon would be a port, not an IPv6 address.
    check_input(line.size() <= kMaxHostLineSize && std::regex_match(line, match, line_pattern) &&
                    std::ranges::count(line, ':') != 1 && !(match[kEarlyRack].matched && match[kLateRack].matched),
                "line {} of the host list is not \"HOST [workers=N] [rack=NAME] [disks=PATH,...]\": {:?}", index + 1,
                line.substr(0, 80));
    if (!match[kName].matched) continue;
    HostEntry& host =
        hosts.emplace_back(HostEntry{.name = match[kName], .rack = match.str(kEarlyRack) + match.str(kLateRack)});
    host.disks = std::move(disks);
    if (match[kWorkerCount].matched) host.worker_count = std::stoul(match[kWorkerCount]);
    check_input(names.insert(host.name).second, "line {} of the host list repeats {}", index + 1, host.name);
    check_input(host.rack.empty() == hosts.front().rack.empty(),
                "line {} of the host list: either every host has rack=NAME, or none", index + 1);
  }
  check_input(!hosts.empty(), "the host list is empty");
  return hosts;
}

ClusterLayout provision_deployment(const Path& directory, std::span<const HostEntry> hosts,
                                   const DeploymentOptions& options) {
  const bool is_new = !ClusterLayout::has_layout(directory);
  ClusterLayout layout = is_new ? create_empty_layout(directory) : ClusterLayout::read_layout(directory);
  check_input(!layout.is_local && layout.host.empty(), "{} was not created by `tercet cluster init`",
              directory.string());
  if (is_new) {
    check_input(options.provisioning.memory_bytes.has_value(), "--memory is required to create a deployment");
    layout.is_tls = options.provisioning.is_tls.value_or(true);
    add_control_processes(layout, hosts, options);
  }
  check_fixed_options(layout, options.provisioning);
  const std::set known_hosts(std::from_range, layout.processes | std::views::transform(&ProcessEntry::machine));
  if (options.control_move) move_control_processes(layout, options.control_move->first, options.control_move->second);
  const uint32_t base_port = get_port(layout.list_role(kCoordinatorRole).front().http_address);
  check_input(options.base_port.value_or(base_port) == base_port, "the cluster has --base-port={}, which cannot change",
              base_port);
  for (const ProcessEntry& process : layout.processes) {
    check_input(std::ranges::contains(hosts, process.machine, &HostEntry::name),
                "the host list lacks {}, which runs {}", process.machine, process.id);
  }
  for (const HostEntry& host : hosts)
    add_host_workers(layout, host, is_new || !known_hosts.contains(host.name), options);
  add_missing_exporters(layout,
                        [&](ProcessEntry& exporter) { assign_addresses(exporter, base_port + kExporterPortOffset); });
  check_input(layout.count_role(kWorkerRole) > 0, "the host list gives no host a worker");
  assign_racks(layout, hosts, options);
  assign_disks(layout, hosts);
  apply_process_options(layout, options.provisioning, 0);
  create_missing_credentials(layout.get_credentials_directory(), {});
  write_all_layouts(layout);
  return layout;
}

void write_all_layouts(const ClusterLayout& layout) {
  remove_bootstrap_markers(layout);
  std::set<std::string> hosts;
  if (!layout.is_local) hosts.insert_range(layout.processes | std::views::transform(&ProcessEntry::machine));
  // A host without a process left gets the layout too, so that a copy stops its processes, but no new credentials.
  if (const Path parent = layout.directory / "hosts"; !layout.is_local && std::filesystem::exists(parent)) {
    for (const auto& entry : std::filesystem::directory_iterator(parent)) {
      if (!hosts.contains(entry.path().filename()) && ClusterLayout::has_layout(entry.path())) {
        make_host_layout(layout, entry.path().filename()).write_layout();
      }
    }
  }
  run_in_parallel(std::min(hosts.size(), kWriterThreadCount), [&](size_t thread_index) {
    for (const std::string& host : hosts | std::views::drop(thread_index) | std::views::stride(kWriterThreadCount)) {
      const ClusterLayout host_layout = make_host_layout(layout, host);
      create_private_directory(host_layout.directory);
      update_host_credentials(layout.get_credentials_directory(), host_layout.get_credentials_directory(), host);
      host_layout.write_layout();
    }
  });
  layout.write_layout();
}

}  // namespace tercet
