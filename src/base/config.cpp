#include "base/config.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/json.h"
#include "base/object_url.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr int kConfigVersion = 1;

ProcessConfig parse_process_config(const Json& document, const Path& directory) {
  const auto resolve_path = [&](const char* field) {
    const Path path = document.at(field).get<std::string>();
    return is_object_url(path) ? path : (directory / path).lexically_normal();
  };
  const Json rates = document.value("rates", Json::object());
  ProcessConfig config{
      .cluster_id = document.value(
          "cluster_id", derive_cluster_id(document.at("coordinators").at(0).at("address").get<std::string>())),
      .id = document.at("id"),
      .role = document.at("role"),
      .index = document.at("index"),
      .machine = document.at("machine"),
      .rack = document.value("rack", ""),
      .address = document.at("address"),
      .http_address = document.value("http_address", ""),
      .data_directory = resolve_path("data_directory"),
      .memory_bytes = document.value("memory_bytes", uint64_t{0}),
      .thread_count = document.value("thread_count", 1U),
      .rates = {.link_bytes_per_second = rates.value("link_bytes_per_second", uint64_t{0}),
                .disk_bytes_per_second = rates.value("disk_bytes_per_second", uint64_t{0})},
      .removed_workers = document.value("removed_workers", std::vector<uint32_t>()),
      .credentials = read_credentials(resolve_path("credentials_directory"), document.at("tls")),
      .metadata_credentials = read_credentials(resolve_path("credentials_directory"), true),
  };
  config.metadata_credentials.token.clear();
  if (config.thread_count == 0) {  // An equal share of this host's cores.
    const size_t host_worker_count = std::max(document.value("host_worker_count", 1U), 1U);
    config.thread_count = limit_task_thread_count(config.memory_bytes, get_cpu_count() / host_worker_count);
  }
  for (const Json& entry : document.at("coordinators")) {
    config.coordinator_addresses.push_back(entry.at("address"));
    config.coordinator_http_addresses.push_back(entry.at("http_address"));
  }
  for (const std::string& path : document.value("disks", std::vector<std::string>()))
    config.disk_directories.push_back((directory / path).lexically_normal());
  config.control_move_count = document.value("control_move_count", 0U);
  for (const Json& entry : document.value("metadata_members", Json::array())) {
    config.metadata_members.push_back(
        {entry.at("id"), entry.at("address"), entry.at("http_address"), entry.at("peer_address")});
  }
  for (const auto& [field, endpoints] : {std::pair{"workers", &config.workers}, {"exporters", &config.exporters}}) {
    for (const Json& entry : document.value(field, Json::array())) {
      endpoints->push_back({.machine = entry.at("machine"),
                            .address = entry.at("address"),
                            .rack = entry.value("rack", ""),
                            .id = entry.value("id", "")});
    }
  }
  return config;
}

// Returns the base of the file's relative paths. They lead to its cluster directory, even if `config` there is a link.
Path resolve_config_directory(const Path& path) {
  const Path directory = std::filesystem::absolute(path).parent_path();
  if (std::filesystem::is_symlink(directory) && std::filesystem::exists(directory.parent_path() / "cluster.json"))
    return std::filesystem::canonical(directory.parent_path()) / directory.filename();
  return std::filesystem::canonical(path).parent_path();
}

}  // namespace

ProcessConfig read_process_config(const Path& path) {
  const Json document = parse_json(read_file(path), path.string());
  try {
    const int version = document.at("version");
    check_input(version == kConfigVersion, "{} has version={}, but this program reads version={}", path.string(),
                version, kConfigVersion);
    ProcessConfig config = parse_process_config(document, resolve_config_directory(path));
    config.path = std::filesystem::absolute(path);
    return config;
  } catch (const Json::exception& exception) {
    throw_error(ErrorCode::kInvalidInput, "{} is not a process configuration: {}", path.string(), exception.what());
  }
}

std::string derive_cluster_id(std::string_view first_coordinator_address) {
  return format_text("{:08x}", hash_bytes(view_bytes(first_coordinator_address)) >> 32);
}

void check_private_file(const Path& path) {
  using std::filesystem::perms;
  check_input(std::filesystem::exists(path), "credential file {} does not exist", path.string());
  check_input((std::filesystem::status(path).permissions() & (perms::others_all | perms::group_all)) == perms::none,
              "credential file {} is accessible to other users: run chmod 600 on it", path.string());
}

Credentials read_credentials(const Path& directory, bool is_tls) {
  const Path token_path = directory / kTokenFileName;
  check_private_file(token_path);
  Credentials credentials{.token = read_file(token_path)};
  credentials.token.erase(credentials.token.find_last_not_of(" \r\n") + 1);
  check_input(!credentials.token.empty(), "{} is empty", token_path.string());
  for (const std::string_view name : {kKeyFileName, kAuthorityKeyFileName}) {
    if (std::filesystem::exists(directory / name)) check_private_file(directory / name);
  }
  if (is_tls) {
    credentials.authority_path = directory / kAuthorityFileName;
    credentials.certificate_path = directory / kCertificateFileName;
    credentials.key_path = directory / kKeyFileName;
    check_private_file(credentials.key_path);
  }
  return credentials;
}

std::string get_address_host(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return std::string(host.starts_with('[') ? host.substr(1, host.size() - 2) : host);
}

uint32_t limit_task_thread_count(uint64_t memory_bytes, size_t core_count) {
  constexpr uint64_t kProcessOverheadBytes = 16 * kMiB;
  constexpr uint64_t kThreadBytes = 8 * kMiB;
  const uint64_t supported_count =
      (std::max(memory_bytes, kProcessOverheadBytes) - kProcessOverheadBytes) / kThreadBytes;
  return std::max<uint64_t>(memory_bytes == 0 ? core_count : std::min(core_count, supported_count), 1);
}

}  // namespace tercet
