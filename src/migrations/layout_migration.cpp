#include "migrations/layout_migration.h"

#include <ranges>

#include "base/config.h"
#include "base/parallel.h"

namespace tercet {
namespace {

std::vector<Json> list_processes(const Json& document, const char* role) {
  return {std::from_range, document.at("processes") |
                               std::views::filter([&](const Json& process) { return process.at("role") == role; })};
}

// Version 1 did not record `--threads`, so a count other than the default is taken for it.
uint32_t infer_requested_thread_count(const Json& document) {
  const std::vector<Json> workers = list_processes(document, "worker");
  if (workers.empty()) return 0;
  const uint32_t thread_count = workers[0].at("thread_count");
  const uint32_t local_default =
      limit_task_thread_count(workers[0].at("memory_bytes"), get_cpu_count() / workers.size());
  return document.at("is_local") == true && thread_count == local_default ? 0 : thread_count;
}

}  // namespace

Json migrate_layout(Json document) {
  for (const char* name : {"home_directory", "home_directory_id", "source_cluster_id"}) document.emplace(name, "");
  document.emplace("previous_home_directories", Json::array());
  for (const char* name : {"requested_thread_count", "control_move_count"}) document.emplace(name, 0);
  const DeclaredRates rates;
  document.emplace("rates", Json{{"link_bytes_per_second", rates.link_bytes_per_second},
                                 {"disk_bytes_per_second", rates.disk_bytes_per_second}});
  for (Json& process : document.at("processes")) {
    process.emplace("rack", "");
    for (const char* name : {"disks", "export_prefixes"}) process.emplace(name, Json::array());
  }
  const std::vector<Json> coordinators = list_processes(document, "coordinator");
  document.emplace("cluster_id",
                   derive_cluster_id(coordinators.empty() ? "" : coordinators[0].at("address").get<std::string>()));
  if (document.at("version") == 1) document["requested_thread_count"] = infer_requested_thread_count(document);
  return document;
}

}  // namespace tercet
