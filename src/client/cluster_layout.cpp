#include "client/cluster_layout.h"

#include <algorithm>

#include "base/directory.h"
#include "base/error.h"
#include "base/json.h"
#include "base/number.h"
#include "client/cluster_home.h"
#include "client/cluster_processes.h"
#include "migrations/layout_migration.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessEntry, id, role, index, machine, rack, address, http_address, peer_address,
                                   memory_bytes, thread_count, data_directory, disks, export_prefixes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeclaredRates, link_bytes_per_second, disk_bytes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, cluster_id, home_directory, home_directory_id,
                                   previous_home_directories, source_cluster_id, requested_thread_count, is_local, host,
                                   is_tls, rates, next_worker_index, control_move_count, processes)

namespace {

// Raise it with every new field: a program that rewrites the layout drops the fields that it does not know.
constexpr int kLayoutVersion = 3;
constexpr int kConfigVersion = 1;
constexpr const char* kLayoutName = "cluster.json";

Json list_endpoints(const ClusterLayout& layout, std::string_view role, std::initializer_list<const char*> fields) {
  Json endpoints = Json::array();
  for (const ProcessEntry& process : layout.list_role(role)) {
    const Json entry = process;
    Json& endpoint = endpoints.emplace_back();
    for (const char* field : fields) endpoint[field] = entry[field];
  }
  return endpoints;
}

Json make_process_config(const ClusterLayout& layout, const ProcessEntry& process, const Json& coordinators) {
  Json config = {{"version", kConfigVersion}};
  config.update(process);
  config["data_directory"] = resolve_location("..", process.data_directory).string();
  for (Json& disk : config["disks"]) disk = (Path("..") / disk.get<std::string>()).string();
  config["credentials_directory"] =
      (".." / layout.get_credentials_directory(process).lexically_relative(layout.directory)).string();
  config["cluster_id"] = layout.cluster_id;
  config["rates"] = layout.rates;
  config["tls"] = layout.is_tls;
  config["coordinators"] = coordinators;
  if (process.role == kWorkerRole && process.thread_count == 0) {
    config["host_worker_count"] =
        std::ranges::count(layout.list_role(kWorkerRole), process.machine, &ProcessEntry::machine);
  }
  if (process.role == kCoordinatorRole || process.role == kMetadataRole) {
    config["metadata_members"] =
        list_endpoints(layout, kMetadataRole, {"id", "address", "http_address", "peer_address"});
    config["control_move_count"] = layout.control_move_count;
    config["workers"] = list_endpoints(layout, kWorkerRole, {"id", "machine", "rack", "address"});
  }
  if (process.role == kCoordinatorRole) {
    config["exporters"] = list_endpoints(layout, kExporterRole, {"machine", "address"});
    config["removed_workers"] = layout.list_removed_workers();
  }
  return config;
}

// A new configuration needs no fsync, because `cluster up` derives it again.
void write_if_changed(const Path& path, const Json& document, bool is_durable) {
  const std::string text = format_json(document, 1) + '\n';
  const bool is_present = std::filesystem::exists(path);
  if (is_present && read_file(path) == text) return;
  if (is_durable || is_present) return write_file_durably(path, view_bytes(text));
  File::create_file(path).write_at(0, view_bytes(text));
}

}  // namespace

bool ClusterLayout::has_layout(const Path& directory) { return std::filesystem::exists(directory / kLayoutName); }

ClusterLayout ClusterLayout::read_layout(const Path& directory) {
  check_input(has_layout(directory), "{} is not a cluster directory: create one with `tercet cluster up`",
              directory.string());
  const Path path = directory / kLayoutName;
  try {
    const Json document = Json::parse(read_file(path));
    const int version = document.at("version");
    check_input(version >= 1 && version <= kLayoutVersion, "{} has version={}, but this program reads version={}",
                path.string(), version, kLayoutVersion);
    ClusterLayout layout = migrate_layout(document);
    layout.directory = std::filesystem::canonical(directory);
    check_input(layout.count_role(kCoordinatorRole) > 0, "{} lists no coordinator", path.string());
    return layout;
  } catch (const Json::exception& exception) {
    throw_error(ErrorCode::kInvalidInput, "{} is not a cluster layout: {}", path.string(), exception.what());
  }
}

void ClusterLayout::write_layout() const {
  const Json coordinators = list_endpoints(*this, kCoordinatorRole, {"address", "http_address"});
  for (const ProcessEntry& process : processes) {
    if (!is_managed(process)) continue;
    create_private_directory(get_config_path(process).parent_path());
    write_if_changed(get_config_path(process), make_process_config(*this, process, coordinators), false);
  }
  Json document = {{"version", kLayoutVersion}};
  document.update(*this);
  write_if_changed(directory / kLayoutName, document, true);
  for (const ProcessEntry& process : list_obsolete_processes(directory / "config", ".json")) {
    std::filesystem::remove(get_config_path(process));
  }
}

std::set<uint32_t> ClusterLayout::list_removed_workers() const {
  std::set<uint32_t> indexes(std::from_range, std::views::iota(0U, next_worker_index));
  for (const ProcessEntry& worker : list_role(kWorkerRole)) indexes.erase(worker.index);
  return indexes;
}

std::vector<ProcessEntry> ClusterLayout::list_obsolete_processes(const Path& parent, std::string_view extension) const {
  std::vector<ProcessEntry> obsolete;
  if (!std::filesystem::exists(parent)) return obsolete;
  for (const auto& entry : std::filesystem::directory_iterator(parent)) {
    const std::string id = entry.path().stem();
    const std::string role = id.substr(0, id.find('-'));
    const bool is_process_file =
        entry.path().extension() == extension && try_parse_number<uint32_t>(id.substr(id.find('-') + 1)) &&
        std::ranges::contains(std::array{kWorkerRole, kCoordinatorRole, kMetadataRole, kExporterRole}, role);
    const auto process = std::ranges::find(processes, id, &ProcessEntry::id);
    if (is_process_file && (process == processes.end() || !is_managed(*process))) obsolete.push_back({id, role});
  }
  return obsolete;
}

bool ClusterLayout::is_stopped() const {
  if (!is_local) return false;
  return !std::filesystem::exists(get_run_directory()) || (!is_at_home(*this) && !has_live_process());
}

bool ClusterLayout::has_live_process() const {
  return std::ranges::any_of(processes,
                             [&](const auto& process) { return find_live_process(*this, process).has_value(); });
}

std::vector<std::string> ClusterLayout::list_urls() const {
  std::vector<std::string> urls;
  for (const ProcessEntry& process : list_role(kCoordinatorRole)) {
    urls.push_back(format_text("{}://{}", is_tls ? "https" : "http", process.http_address));
  }
  return urls;
}

Path ClusterLayout::get_credentials_directory(const ProcessEntry& process) const {
  const bool has_own_certificate = is_local && is_tls && process.role == kWorkerRole;
  return has_own_certificate ? get_credentials_directory() / process.id : get_credentials_directory();
}

const ProcessEntry& ClusterLayout::get_process(std::string_view id) const {
  const auto process = std::ranges::find(processes, id, &ProcessEntry::id);
  check_input(process != processes.end(), "the cluster has no process {:?}: `tercet cluster status` lists them", id);
  return *process;
}

ProcessEntry& ClusterLayout::add_process(std::string_view role, const std::string& machine) {
  uint32_t index = 0;
  for (const ProcessEntry& process : list_role(role)) index = process.index + 1;
  if (role == kWorkerRole) index = next_worker_index++;
  const std::string id = format_text("{}-{}", role, index);
  return processes.emplace_back(ProcessEntry{.id = id,
                                             .role = std::string(role),
                                             .index = index,
                                             .machine = machine.empty() ? id : machine,
                                             .data_directory = "data/" + id});
}

void create_private_directory(const Path& path) {
  if (create_directories_durably(path)) std::filesystem::permissions(path, std::filesystem::perms::owner_all);
}

}  // namespace tercet
