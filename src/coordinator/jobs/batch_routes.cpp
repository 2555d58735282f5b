#include <ranges>

#include "base/number.h"
#include "coordinator/jobs/batch_service.h"
#include "coordinator/jobs/profiles.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

uint64_t get_number_parameter(const HttpRequest& request, const std::string& name, uint64_t default_value) {
  if (!request.parameters.contains(name)) return default_value;
  const std::string_view text = request.parameters.at(name);
  const auto value = try_parse_number<uint64_t>(text);
  check_input(value.has_value(), "parameter {}=\"{}\" is not a non-negative integer", name, text);
  return *value;
}

Json wait_and_describe(BatchRun& batch, const HttpRequest& request) {
  batch.wait_for_jobs(get_number_parameter(request, "ended_count", UINT32_MAX),
                      Duration(std::min<uint64_t>(get_number_parameter(request, "wait_ms", 0), INT32_MAX)));
  return batch.describe_batch(get_number_parameter(request, "details", 1) != 0);
}

Json submit_batch(BatchService& batches, const HttpRequest& request, const Json& body) {
  check_input(body.is_object(), "the body must be an object with \"manifest\" or \"rerun_of\"");
  FieldReader reader(body);
  const bool is_streaming = reader.read_boolean("is_streaming", false);
  Json manifest;
  std::optional<uint64_t> sequence;
  if (reader.has_field("rerun_of")) {
    const auto original = batches.get_batch(reader.read_string("rerun_of"));
    manifest = original->build_rerun_manifest();
    if (!manifest["jobs"].empty()) sequence = original->get_record().sequence;
  } else {
    manifest = reader.read_field("manifest", std::identity());
  }
  reader.reject_unread_fields();
  return wait_and_describe(*batches.submit_batch(request.parameters.at("batch_id"), manifest, is_streaming, sequence),
                           request);
}

Json list_batches(BatchService& batches, const HttpRequest& request) {
  Json documents = Json::array();
  for (const BatchSummary& summary : batches.list_batches()) {
    if (documents.size() >= get_number_parameter(request, "limit", 100)) break;
    const int64_t end_unix_ms = summary.end_unix_ms != 0 ? summary.end_unix_ms : get_unix_milliseconds();
    documents.push_back({{"batch_id", summary.id},
                         {"sequence", summary.sequence},
                         {"is_finished", summary.end_unix_ms != 0},
                         {"holds_snapshot", can_rerun(summary)},
                         {"submit_unix_ms", summary.submit_unix_ms},
                         {"elapsed_seconds", (end_unix_ms - summary.submit_unix_ms) / 1e3},
                         {"state_counts", summary.state_counts}});
  }
  return {{"batches", documents}};
}

Json plan_manifest(const LeaderServices& services, const Json& body) {
  check_input(body.contains("manifest"), "field \"manifest\" is required");
  const Manifest manifest = parse_manifest(body["manifest"]);
  const auto sequence = services.storage.hold_sequence();
  FieldReader reader(body);
  const auto read_rate = [&](const std::string& name) -> std::optional<double> {
    if (!reader.has_field(name)) return std::nullopt;
    const double rate = reader.read_number(name);
    check_input(rate >= 1, "field \"{}\": {} is below 1", name, rate);
    return rate;
  };
  ClusterProfile cluster = measure_cluster_profile(services.membership, services.has_tls, false);
  set_machine_rates(cluster, {read_rate("network_bytes_per_second"), read_rate("disk_bytes_per_second")});
  return describe_plan(manifest, measure_dataset_profiles(services.storage, manifest, *sequence), cluster);
}

}  // namespace

void add_batch_routes(HttpServer& server, BatchService& batches) {
  const LeaderServices& services = batches.get_services();
  using Request = const HttpRequest&;
  const auto add_batch_route = [&](std::string_view method, std::string_view suffix, auto handle) {
    server.add_json_route(method, std::format("/v1/batches/{{batch_id}}{}", suffix),
                          [&batches, handle](Request request, const Json& body) -> Json {
                            return handle(*batches.get_batch(request.parameters.at("batch_id")), request, body);
                          });
  };
  const auto add_job_route = [&](std::string_view method, std::string_view suffix, auto handle) {
    server.add_json_route(method, std::format("/v1/jobs/{{job_id}}{}", suffix),
                          [&batches, handle](Request request, const Json& body) -> Json {
                            const auto [batch_id, index] = parse_job_id(request.parameters.at("job_id"));
                            return handle(*batches.get_batch(batch_id), index, body);
                          });
  };

  server.add_json_route("POST", "/v1/plan",
                        [services](Request, const Json& body) { return plan_manifest(services, body); });
  server.add_json_route("GET", "/v1/batches",
                        [&](Request request, const Json&) { return list_batches(batches, request); });
  server.add_json_route("PUT", "/v1/batches/{batch_id}",
                        [&](Request request, const Json& body) { return submit_batch(batches, request, body); });
  server.add_json_route("DELETE", "/v1/batches/{batch_id}", [&](Request request, const Json&) {
    batches.delete_batch(request.parameters.at("batch_id"));
    return Json::object();
  });
  add_batch_route("GET", "",
                  [](BatchRun& batch, Request request, const Json&) { return wait_and_describe(batch, request); });
  add_batch_route("POST", "/cancel", [](BatchRun& batch, Request, const Json&) {
    batch.cancel_jobs(std::nullopt);
    return batch.describe_batch(true);
  });
  add_batch_route("POST", "/parts",
                  [](BatchRun& batch, Request, const Json& body) { return batch.exchange_parts(body); });

  add_job_route("GET", "", [](BatchRun& batch, JobIndex index, const Json&) { return batch.describe_job(index); });
  add_job_route("GET", "/parts",
                [](BatchRun& batch, JobIndex index, const Json&) { return batch.describe_output(index); });
  add_job_route("POST", "/cancel", [](BatchRun& batch, JobIndex index, const Json&) {
    batch.cancel_jobs(index);
    return batch.describe_job(index);
  });
  add_job_route("POST", "/publish", [](BatchRun& batch, JobIndex index, const Json& body) {
    batch.publish_job(index, body.is_object() ? FieldReader(body).read_string("error", "") : "");
    return batch.describe_job(index);
  });
  add_job_route("DELETE", "/output", [services](BatchRun& batch, JobIndex index, const Json&) {
    const Json job = batch.describe_job(index);
    if (job["state"] == "running")
      throw_error(ErrorCode::kConflict, "job {} is running; cancel it first", job["job_id"].get<std::string>());
    services.storage.delete_output(job["job_id"]);
    return Json::object();
  });
}

}  // namespace tercet
