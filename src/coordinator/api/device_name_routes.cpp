#include "coordinator/api/device_name_routes.h"

#include <boost/algorithm/string/replace.hpp>

#include "catalog/dataset_upload.h"
#include "catalog/device_listing.h"
#include "coordinator/api/job_rows.h"
#include "coordinator/storage_service.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

constexpr int kJobPriority = 1000;  // The maximum, since an ingest waits for the job.
constexpr Duration kJobWaitTime = 1s;

// Another column's values would let the role ingest read any dataset.
void check_column_access(const Caller& caller, const ListDevicesRequest& request) {
  if (caller.is_administrator() || request.column == "src_device" || request.column == "dst_device") return;
  deny_request(caller.token_name, "dataset.read", request.dataset,
               "it can compare device names only with the columns src_device and dst_device; --device-names exact "
               "stores names without comparing them");
}

void check_name_column(StorageService& storage, const ListDevicesRequest& request) {
  const auto sequence = storage.hold_sequence();
  const auto snapshot = storage.pin_snapshot(request.dataset, *sequence);
  if (!snapshot) throw_error(ErrorCode::kNotFound, "dataset \"{}\" does not exist", request.dataset);
  const std::optional<size_t> index = snapshot->schema.find_column(request.column);
  check_input(index && snapshot->schema.columns[*index].type.kind == TypeKind::kString,
              "dataset \"{}\" has no string column \"{}\"", request.dataset, request.column);
}

Json make_listing_job(const ListDevicesRequest& request) {
  Json job = {{"name", "devices"},
              {"kind", "totals"},
              {"dataset", request.dataset},
              {"group_by", Json::array({request.column})},
              {"priority", kJobPriority}};
  if (request.last_name)
    job["where"] = format_text("\"{}\" > '{}'", request.column, boost::replace_all_copy(*request.last_name, "'", "''"));
  return job;
}

ListDevicesRequest::Response list_devices(BatchService& batches, const ListDevicesRequest& request) try {
  const std::string id = format_text("device-names-{:016x}", request.request_id);
  const Json manifest = {{"jobs", Json::array({make_listing_job(request)})}};
  const auto batch = batches.submit_batch({.id = id, .request_id = id, .manifest = manifest}).batch;
  batch->wait_for_jobs(0, kJobWaitTime);
  if (batch->get_summary().end_unix_ms == 0) return {};
  auto lock = batch->get_table().lock_jobs();
  const JobEntry& entry = batch->get_table().get_job(0);
  if (entry.report.at("state") != "succeeded") {
    throw_error(
        ErrorCode::kConflict,
        "cannot list the devices of dataset \"{}\": {}; --device-names exact stores names without comparing them",
        request.dataset, format_json(entry.report.value("error", Json())));
  }
  lock.unlock();
  const Json result = read_job_rows(batches.get_services().storage, *batch, 0);
  ListDevicesRequest::Response response{.is_finished = true, .is_truncated = result.at("is_truncated")};
  for (const Json& row : result.at("rows")) response.names.insert(row.at(request.column).get<std::string>());
  batches.delete_batch(id, batch->get_summary().submit_unix_ms);
  return response;
} catch (const Error& error) {
  if (error.get_code() != ErrorCode::kNotFound) throw;
  return {};  // An earlier copy of the request has deleted the batch.
}

}  // namespace

void add_device_name_routes(HttpServer& server, BatchService& batches) {
  server.add_json_route("POST", ListDevicesRequest::kRoute,
                        [&batches](const HttpRequest& http_request, const Json& body) {
                          const auto request = decode_rpc_message<ListDevicesRequest>(unwrap_message(body));
                          check_column_access(http_request.caller, request);
                          check_name_column(batches.get_services().storage, request);
                          return wrap_message(encode_rpc_message(list_devices(batches, request)));
                        });
}

}  // namespace tercet
