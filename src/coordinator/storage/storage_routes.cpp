#include "coordinator/storage/storage_routes.h"

#include <boost/pfr/core_name.hpp>
#include <ranges>

#include "base/number.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxSettingValue = 1'000'000'000;
constexpr uint64_t kMaxRate = 1'000'000'000'000;

// Calls `visit(name, value)` with each setting.
void visit_settings(auto& settings, const auto& visit) {
  boost::pfr::for_each_field_with_name(settings, [&]<class Field>(std::string_view name, Field& value) {
    if constexpr (kMarkerVersion<std::remove_const_t<Field>> == 0) visit(name, value);
  });
}

Json format_settings(const StorageSettings& settings) {
  Json document;
  visit_settings(settings, [&](std::string_view name, uint64_t value) { document[name] = value; });
  return document;
}

Json describe_disks(const StorageWorker& worker) {
  Json disks = Json::array();
  for (const DiskStatus& disk : worker.disks) {
    disks.push_back({{"path", disk.path},
                     {"state", disk.get_state_name()},
                     {"error", disk.error.empty() ? Json() : Json(disk.error)},
                     {"was_emptied", disk.was_emptied},
                     {"free_disk_bytes", disk.free_bytes},
                     {"total_disk_bytes", disk.total_bytes}});
  }
  return disks;
}

WorkerId parse_worker_index(const HttpRequest& request) {
  const std::string& text = request.parameters.at("index");
  const auto id = try_parse_number<WorkerId>(text);
  check_input(id.has_value(), "worker index \"{}\" is not a number", text);
  return *id;
}

// A rollback of etcd makes decommissioned workers members again.
void forget_removed_workers(Membership& membership, const Json& indexes) {
  const auto is_index = [](const Json& index) {
    return index.is_number_unsigned() && std::in_range<WorkerId>(index.get<uint64_t>());
  };
  check_input(indexes.is_array() && std::ranges::all_of(indexes, is_index),
              "\"removed_workers\" must be an array of worker indexes");
  for (const Json& index : indexes) membership.mark_unconfigured(index);
  membership.forget_unconfigured_workers();
}

bool has_flag(const Json& body, const char* name) { return body.is_object() && body.value(name, Json()) == true; }

LossLimit read_loss_limit(const Json& body) {
  const Json limit = body.is_object() ? body.value("max_lost_segment_count", Json()) : Json();
  check_input(limit.is_null() || limit.is_number_unsigned(), "max_lost_segment_count must be a non-negative integer");
  return limit.is_null() ? LossLimit() : limit.get<uint64_t>();
}

}  // namespace

Json StorageRoutes::update_settings(const HttpRequest& request, const Json& changes) {
  check_input(changes.is_object(), "the body must be an object of settings");
  Lock lock = catalog_.lock_for_serving();
  StorageSettings settings = catalog_.get_catalog().settings;
  const Json old_settings = format_settings(settings);
  for (const auto& [name, value] : changes.items()) {
    check_input(old_settings.contains(name), "unknown setting \"{}\"; the settings are {}", name,
                format_json(old_settings));
    const bool is_rate = name.ends_with("_per_second");
    const uint64_t minimum = is_rate ? 0 : 1;
    const uint64_t maximum = is_rate ? kMaxRate : kMaxSettingValue;
    check_input(value.is_number_unsigned() && value >= minimum && value <= maximum,
                "{}={} must be an integer from {} to {}", name, format_json(value), minimum, maximum);
  }
  visit_settings(settings, [&](std::string_view name, uint64_t& value) { value = changes.value(name, value); });
  if (!changes.empty()) {
    if (catalog_.get_catalog().position.sequence == 0) catalog_.append_change(StartSequence{});
    catalog_.append_change(settings);
    for (const auto& [name, value] : changes.items()) log_audit_event(request.caller.token_name, request.action, name);
    // Settings can also be changed while only one failure domain is up, so a timeout is no error.
    catalog_.wait_until_recorded(lock, catalog_.get_catalog().position.index);
  }
  catalog_.wait_until_durable(lock);
  return format_settings(settings);
}

Json StorageRoutes::describe_storage() {
  const Lock lock = catalog_.acquire_lock();
  placement_.refresh_workers();
  Json workers = Json::array();
  for (const auto& [id, worker] : replicas_.get_workers()) {
    if (!worker.is_member) continue;
    workers.push_back({{"id", worker.info.description.name},
                       {"index", id},
                       {"is_up", worker.is_up},
                       {"is_draining", worker.info.is_draining},
                       {"segment_count", worker.segment_count},
                       {"stored_bytes", worker.stored_bytes},
                       {"quarantine_bytes", worker.quarantine_bytes},
                       {"free_disk_bytes", worker.info.load.free_disk_bytes},
                       {"total_disk_bytes", worker.info.load.total_disk_bytes},
                       {"commit_record_bytes", worker.commit_log.size},
                       {"disks", describe_disks(worker)}});
  }
  const DatasetCatalog& catalog = catalog_.get_catalog();
  uint64_t output_bytes = 0;
  for (const PlacedFile& part : catalog.outputs | std::views::values | std::views::join) output_bytes += part.info.size;
  return {{"state", catalog_.get_divergence() ? "diverged" : "serving"},
          {"message", catalog_.get_divergence() ? Json(*catalog_.get_divergence()) : Json()},
          {"sequence", catalog_.get_log().get_durable_position().sequence},
          {"catalog_bytes", catalog_.get_log().get_size()},
          {"group_count", replicas_.get_groups().size()},
          {"copyset_count", catalog.copyset_table.copysets.size()},
          {"output_bytes", output_bytes},
          {"open_upload_count", catalog.open_uploads.size()},
          {"settings", format_settings(catalog.settings)},
          {"workers", std::move(workers)}};
}

StorageRoutes::StorageRoutes(HttpServer& server, CatalogService& catalog, ReplicaMap& replicas,
                             PlacementService& placement, Membership& membership, WorkerRegistry& registry,
                             CatalogRecovery& recovery, const DatasetOperations& operations)
    : catalog_(catalog), replicas_(replicas), placement_(placement) {
  server.add_json_route("GET", "/v1/storage", [&](const HttpRequest&, const Json&) { return describe_storage(); });
  server.add_json_route("PUT", "/v1/storage/settings",
                        [&](const HttpRequest& request, const Json& body) { return update_settings(request, body); });
  server.add_json_route("POST", "/v1/recover", [&](const HttpRequest& request, const Json& body) {
    check_input(body.is_object() && body.value("worker_count", Json(0U)).is_number_unsigned(),
                "the body must be an object with an unsigned \"worker_count\"");
    forget_removed_workers(membership, body.value("removed_workers", Json::array()));
    Json report = recovery.recover_catalog(body.value("worker_count", size_t{0}), has_flag(body, "force"));
    if (report["is_finished"] == true) log_audit_event(request.caller.token_name, request.action, "catalog");
    return report;
  });
  server.add_json_route("POST", "/v1/workers/{index}/drain", [&](const HttpRequest& request, const Json& body) {
    const WorkerId worker = parse_worker_index(request);
    const DrainProgress progress = registry.drain_worker(worker, read_loss_limit(body), request.caller.token_name);
    const bool is_needed_by_jobs = operations.get_gateway().has_irreplaceable_attempts(worker);
    return Json{{"is_finished", progress.is_finished && !is_needed_by_jobs},
                {"remaining_segment_count", progress.remaining_segment_count},
                {"unavailable_segment_count", progress.unavailable_segment_count},
                {"are_archives_pending", progress.are_archives_pending},
                {"may_hold_last_archive", progress.may_hold_last_archive},
                {"is_needed_by_jobs", is_needed_by_jobs}};
  });
  server.add_json_route("DELETE", "/v1/workers/{index}/drain", [&](const HttpRequest& request, const Json&) {
    membership.set_draining(parse_worker_index(request), false);
    log_audit_event(request.caller.token_name, request.action, "worker-" + request.parameters.at("index"));
    return Json::object();
  });
  server.add_json_route("DELETE", "/v1/workers/{index}", [&](const HttpRequest& request, const Json& body) {
    registry.remove_worker(parse_worker_index(request), has_flag(body, "is_configured"), read_loss_limit(body),
                           request.caller.token_name);
    return Json::object();
  });
}

}  // namespace tercet
