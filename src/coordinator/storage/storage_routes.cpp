#include "coordinator/storage/storage_routes.h"

#include <boost/pfr/core_name.hpp>
#include <ranges>

#include "base/number.h"
#include "coordinator/storage/recorder_set.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxSettingValue = 1'000'000'000;
constexpr uint64_t kMaxRate = 1'000'000'000'000;

Json format_settings(const StorageSettings& settings) {
  Json document;
  boost::pfr::for_each_field_with_name(settings,
                                       [&](std::string_view name, uint64_t value) { document[name] = value; });
  return document;
}

WorkerId parse_worker_index(const HttpRequest& request) {
  const std::string& text = request.parameters.at("index");
  const auto id = try_parse_number<WorkerId>(text);
  check_input(id.has_value(), "worker index \"{}\" is not a number", text);
  return *id;
}

// A rollback of etcd makes decommissioned workers members again.
void forget_removed_workers(Membership& membership, const Json& indexes) {
  check_input(indexes.is_array() && std::ranges::all_of(indexes, &Json::is_number_unsigned),
              "\"removed_workers\" must be an array of worker indexes");
  for (const WorkerInfo& info : membership.list_workers()) {
    if (info.state == WorkerState::kDown && std::ranges::contains(indexes, Json(info.description.id))) {
      membership.remove_worker(info.description.id);
    }
  }
}

}  // namespace

Json StorageRoutes::update_settings(const Json& changes) {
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
  boost::pfr::for_each_field_with_name(
      settings, [&](std::string_view name, uint64_t& value) { value = changes.value(name, value); });
  if (!changes.empty()) catalog_.append_change(settings);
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
                       {"free_disk_bytes", worker.info.load.free_disk_bytes},
                       {"total_disk_bytes", worker.info.load.total_disk_bytes},
                       {"commit_record_bytes", worker.commit_log.size}});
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

// Counts the segments that would lack a copy without this worker.
size_t StorageRoutes::count_dependent_segments(WorkerId id) {
  placement_.refresh_workers();
  const StorageWorker& worker = replicas_.get_worker(id);
  const auto is_other_keeper = [&](const StorageWorker& other) { return other.id != id && other.is_keeping_copies(); };
  size_t segment_count = 0;
  for (const auto& [group_id, group] : replicas_.get_groups()) {
    // What a worker holds is unknown until it has reported to this leader.
    const bool may_hold_group = !worker.was_reconciled || worker.groups.contains(group_id);
    if (may_hold_group && !replicas_.is_replicated(group, is_other_keeper)) segment_count += group.member_count;
  }
  return segment_count;
}

bool StorageRoutes::wait_until_recorder_replaced(Lock& lock, WorkerId id) {
  if (std::ranges::contains(catalog_.get_catalog().recorders.ids, id)) return false;
  const uint64_t change_index = catalog_.get_catalog().recorder_change_index;
  // Dead workers cannot witness the change, and only their removal may leave the others a majority.
  return catalog_.wait_until_recorded(lock, change_index) ||
         (catalog_.get_recorded_position().index >= change_index &&
          replicas_.is_down_for(replicas_.get_worker(id), kRecorderTimeout));
}

Json StorageRoutes::drain_worker(WorkerId id) {
  Lock lock = catalog_.lock_for_serving();
  placement_.refresh_workers();
  std::set<uint32_t> remaining_domains;
  for (const auto& [other_id, other] : replicas_.get_workers()) {
    if (other_id != id && other.is_member && !other.info.is_draining) remaining_domains.insert(other.domain);
  }
  const std::optional<WorkerInfo> info = membership_.find_worker(id);
  if (!info) throw_error(ErrorCode::kNotFound, "worker {} is not a member", id);
  if (remaining_domains.size() < kAcknowledgedCopyCount) {
    throw_error(ErrorCode::kConflict, "without worker {}, fewer than {} {} would remain", id, kAcknowledgedCopyCount,
                info->description.rack.empty() ? "machines" : "racks");
  }
  lock.unlock();
  if (!info->is_draining) membership_.set_draining(id, true);
  lock.lock();
  if (count_dependent_segments(id) > 0) {
    lock.unlock();
    std::this_thread::sleep_for(kRequestWaitTime / 3);
    lock.lock();
  }
  const bool is_recorder_replaced = wait_until_recorder_replaced(lock, id);
  const size_t segment_count = count_dependent_segments(id);
  return {{"is_finished", segment_count == 0 && is_recorder_replaced}, {"remaining_segment_count", segment_count}};
}

Json StorageRoutes::remove_worker(WorkerId id) {
  if (const Lock lock = catalog_.lock_for_serving(); membership_.find_worker(id)) {
    const size_t segment_count = count_dependent_segments(id);
    const StorageWorker& worker = replicas_.get_worker(id);
    if (!replicas_.is_down_for(worker, 0s) && (segment_count > 0 || !worker.info.is_draining)) {
      throw_error(ErrorCode::kConflict, "worker {} is running and has not been drained", id);
    }
  }
  membership_.remove_worker(id);
  return Json::object();
}

StorageRoutes::StorageRoutes(HttpServer& server, CatalogService& catalog, ReplicaMap& replicas,
                             PlacementService& placement, Membership& membership, CatalogRecovery& recovery)
    : catalog_(catalog), replicas_(replicas), placement_(placement), membership_(membership) {
  server.add_json_route("GET", "/v1/storage", [&](const HttpRequest&, const Json&) { return describe_storage(); });
  server.add_json_route("PUT", "/v1/storage/settings",
                        [&](const HttpRequest&, const Json& body) { return update_settings(body); });
  server.add_json_route("POST", "/v1/recover", [&](const HttpRequest&, const Json& body) {
    check_input(body.is_object() && body.value("worker_count", Json(0U)).is_number_unsigned(),
                "the body must be an object with an unsigned \"worker_count\"");
    forget_removed_workers(membership_, body.value("removed_workers", Json::array()));
    return recovery.recover_catalog(body.value("worker_count", size_t{0}), body.value("force", Json()) == true);
  });
  server.add_json_route("POST", "/v1/workers/{index}/drain", [&](const HttpRequest& request, const Json&) {
    return drain_worker(parse_worker_index(request));
  });
  server.add_json_route("DELETE", "/v1/workers/{index}/drain", [&](const HttpRequest& request, const Json&) {
    membership_.set_draining(parse_worker_index(request), false);
    return Json::object();
  });
  server.add_json_route("DELETE", "/v1/workers/{index}", [&](const HttpRequest& request, const Json&) {
    return remove_worker(parse_worker_index(request));
  });
}

}  // namespace tercet
