#include "coordinator/api/batch_routes.h"

#include <boost/algorithm/string/predicate.hpp>
#include <semaphore>

#include "base/failpoint.h"
#include "base/memory_cap.h"
#include "base/number.h"
#include "coordinator/access/batch_access.h"
#include "coordinator/api/batch_documents.h"
#include "coordinator/api/batch_lookup.h"
#include "coordinator/api/batch_request.h"
#include "coordinator/api/job_rows.h"
#include "coordinator/api/query.h"
#include "coordinator/jobs/batch_memory.h"
#include "coordinator/jobs/profiles.h"
#include "coordinator/jobs/stored_outputs.h"
#include "coordinator/storage_service.h"
#include "planning/manifest_resolution.h"
#include "rpc/access_control.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxWaitMilliseconds = 30'000;
// A listed batch takes about 2 KiB as a JSON tree and as text, so a page takes a tenth of the usable memory.
constexpr uint64_t kUsableBytesPerListedBatch = 22 * kKiB;
// Each check reads the batch's part placements from etcd.
constexpr int kMaxCheckedExportCount = 4;

// A request that waits for a change. It occupies a handler thread, so a quarter of those serve only short waits.
class LongPoll {
 public:
  explicit LongPoll(const HttpRequest& request)
      : has_large_body_(request.body.size() > kMaxSmallBodyBytes && get_usable_memory_bytes()) {}
  LongPoll(const LongPoll&) = delete;
  ~LongPoll() {
    if (has_permit_) get_permits().release();
  }

  bool has_permit() const { return has_permit_; }
  Duration limit_wait(uint64_t milliseconds) const {
    // Limits the rate at which clients repeat their requests. Fewer threads must serve the same queue.
    const uint64_t short_wait_milliseconds = std::clamp<uint64_t>(get_max_handler_count() / 10, 10, 50);
    if (has_large_body_) milliseconds = std::min(milliseconds, kLargeBodyWaitMilliseconds);
    return Duration(std::min(milliseconds, has_permit_ ? kMaxWaitMilliseconds : short_wait_milliseconds));
  }

 private:
  static std::counting_semaphore<>& get_permits() {
    static std::counting_semaphore<> permits(static_cast<ptrdiff_t>(get_max_handler_count() / 4 * 3));
    return permits;
  }

  // A waiting request keeps its share of the server's memory for bodies, which is small under a memory cap.
  static constexpr size_t kMaxSmallBodyBytes = 4 * kKiB;
  static constexpr uint64_t kLargeBodyWaitMilliseconds = 500;

  const bool has_large_body_;
  const bool has_permit_ = get_permits().try_acquire();
};

uint64_t get_number_parameter(const HttpRequest& request, const std::string& name, uint64_t default_value) {
  if (!request.parameters.contains(name)) return default_value;
  const std::string_view text = request.parameters.at(name);
  const auto value = try_parse_number<uint64_t>(text);
  check_input(value.has_value(), "parameter {}=\"{}\" is not a non-negative integer", name, text);
  return *value;
}

// That client would exit with status 0 for a committed job, and cannot read the parts of a finalized cluster.
void check_client_release(const HttpRequest& request, bool is_streaming) {
  if (!is_streaming || !request.is_from_release_0_4_0 || get_cluster_feature_version() < kCommittedStateVersion) return;
  throw_error(ErrorCode::kConflict,
              "the cluster has feature_version={}, so a batch with --output needs a client of release 0.4.1 or later; "
              "upgrade this client",
              get_cluster_feature_version());
}

std::string wait_and_describe(BatchService& batches, BatchRun& batch, const HttpRequest& request,
                              bool is_replayed = false) {
  const LongPoll long_poll(request);
  batch.wait_for_jobs(get_number_parameter(request, "ended_count", UINT32_MAX),
                      long_poll.limit_wait(get_number_parameter(request, "wait_ms", 0)));
  const bool has_details = get_number_parameter(request, "details", 1) != 0;
  const bool had_ended = batches.ensure_archive(batch);  // Before the document takes its memory.
  std::string document = describe_batch(batch, has_details, is_replayed);
  if (!had_ended) batches.ensure_archive(batch);
  if (has_details) batch.wait_for_stored_retries();
  return document;
}

std::string submit_batch(BatchService& batches, const HttpRequest& request, const Json& body) {
  if (body.contains("manifest") && !batches.has_batch(request.parameters.at("batch_id")))
    check_manifest_memory(body["manifest"]);
  std::optional<std::string> repaired_batch_owner;
  if (body.contains("repair_of") && body["repair_of"].is_string()) {
    const auto repaired_batch = batches.get_batch(body["repair_of"]);
    check_batch_owner(request, *repaired_batch);
    repaired_batch_owner = get_batch_owner(*repaired_batch);
  }
  BatchRequest batch_request = parse_batch_request(batches, request.parameters.at("batch_id"), body);
  check_client_release(request, batch_request.is_streaming);
  batch_request.owner = request.caller.token_name;
  batch_request.repaired_batch_owner = std::move(repaired_batch_owner);
  check_input(!batch_request.id.starts_with(kQueryBatchPrefix) || batch_request.id != batch_request.request_id,
              "a batch ID that starts with \"{}\" must differ from request_id", kQueryBatchPrefix);
  const auto [batch, is_replayed] = batches.submit_batch(std::move(batch_request));
  return wait_and_describe(batches, *batch, request, is_replayed);
}

std::optional<int64_t> get_submit_time(const HttpRequest& request) {
  if (!request.parameters.contains("submit_unix_ms")) return std::nullopt;
  return static_cast<int64_t>(get_number_parameter(request, "submit_unix_ms", 0));
}

void delete_batch(BatchService& batches, const HttpRequest& request) {
  const std::string& id = request.parameters.at("batch_id");
  std::optional<int64_t> submit_unix_ms = get_submit_time(request);
  if (!request.caller.is_administrator()) {
    if (!batches.has_batch(id)) return;
    const auto batch = batches.get_batch(id);
    check_batch_owner(request, *batch);
    // Another token may reuse the ID meanwhile.
    submit_unix_ms = submit_unix_ms.value_or(batch->get_table().get_submission().submit_unix_ms);
  }
  batches.delete_batch(id, submit_unix_ms);
  log_audit_event(request.caller.token_name, request.action, id);
}

// Cursors descend in the order of the listing.
std::string format_cursor(const BatchSummary& summary) {
  return format_text("{:020}.{}", summary.submit_unix_ms, summary.id);
}

// Exact if every job succeeded, and otherwise a lower bound: a summary does not tell which jobs did.
size_t count_missing_outputs(StorageService& storage, const BatchSummary& summary) {
  if (summary.end_unix_ms == 0 || summary.output_jobs.empty()) return 0;
  size_t explained_count = list_batch_outputs(storage, summary.id).size();
  for (const auto& [state, count] : summary.state_counts) explained_count += state == "succeeded" ? 0 : count;
  return summary.output_jobs.size() - std::min(explained_count, summary.output_jobs.size());
}

Json list_batches(BatchService& batches, PublicationCache& publications, const HttpRequest& request) {
  batches.check_restored();
  const bool is_named_only = get_number_parameter(request, "named_only", 0) != 0;
  const uint64_t limit = std::min(get_number_parameter(request, "limit", 100),
                                  get_usable_memory_bytes().value_or(UINT64_MAX) / kUsableBytesPerListedBatch);
  const std::string cursor = request.parameters.contains("cursor") ? request.parameters.at("cursor") : "";
  check_input(cursor.empty() || try_parse_number<uint64_t>(cursor.substr(0, cursor.find('.'))).has_value(),
              "parameter cursor={:?} is not the next_cursor of a listing", cursor);
  Json page = Json::object();
  std::string last_cursor = cursor;
  Json documents = Json::array();
  const bool checks_exports = get_number_parameter(request, "check_exports", 0) != 0;
  int remaining_check_count = checks_exports ? kMaxCheckedExportCount : 0;
  for (const BatchSummary& summary : batches.list_batches()) {
    if (!cursor.empty() && format_cursor(summary) >= cursor) continue;
    if (request.parameters.contains("batch_id") && request.parameters.at("batch_id") != summary.id) continue;
    if (request.parameters.contains("search") && !boost::icontains(summary.id, request.parameters.at("search")))
      continue;
    if (summary.has_generated_id && is_named_only) continue;
    if (documents.size() == limit) {
      page["next_cursor"] = last_cursor;
      break;
    }
    last_cursor = format_cursor(summary);
    documents.push_back(describe_batch_summary(summary, batches.get_services().storage.get_retention_time()));
    if (checks_exports)
      documents.back()["missing_output_count"] = count_missing_outputs(batches.get_services().storage, summary);
    // A batch that may need a repair holds its snapshot.
    if (summary.end_unix_ms != 0 && documents.back()["holds_snapshot"] == true && remaining_check_count-- > 0)
      documents.back().update(count_export_problems(batches, publications, summary));
  }
  for (Json& document : documents) {
    if (document["is_finished"] == true) continue;
    try {
      document["stalled_job_count"] = count_stalled_jobs(batches.get_batch(document["batch_id"])->get_table());
    } catch (const Error&) {
      continue;  // The batch has ended since the listing, and was deleted or cannot be loaded.
    }
  }
  page["batches"] = std::move(documents);
  return page;
}

Json plan_manifest(const LeaderServices& services, const HttpRequest& request, const Json& body) {
  check_input(body.contains("manifest"), "field \"manifest\" is required");
  check_manifest_memory(body["manifest"]);
  const Manifest manifest = parse_manifest(body["manifest"]);
  const uint32_t worker_count = services.membership.list_workers().size();
  Reservation memory = reserve_batch_memory(estimate_manifest_memory(manifest, request.body.size(), worker_count));
  evaluate_failpoint("plan.before_planning");
  while (evaluate_failpoint("plan.keep_planning")) continue;
  const auto sequence = services.storage.hold_sequence();
  FieldReader reader(body);
  const auto read_rate = [&](const std::string& name) -> std::optional<double> {
    if (!reader.has_field(name)) return std::nullopt;
    const double rate = reader.read_number(name);
    check_input(rate >= 1, "field \"{}\": {} is below 1", name, rate);
    return rate;
  };
  const MachineRates rates{.network_bytes_per_second = read_rate("network_bytes_per_second"),
                           .disk_bytes_per_second = read_rate("disk_bytes_per_second"),
                           .disk_operations_per_second = read_rate("disk_operations_per_second")};
  DatasetSnapshots snapshots;
  for (const JobSpec& job : manifest.jobs) {
    if (snapshots.contains(job.dataset)) continue;
    if (auto snapshot = services.storage.pin_snapshot(job.dataset, *sequence)) snapshots[job.dataset] = snapshot;
  }
  const DatasetProfiles datasets = measure_dataset_profiles(snapshots);
  memory = {};
  memory = reserve_batch_memory(estimate_manifest_memory(manifest, request.body.size(), worker_count, datasets));
  ClusterProfile cluster = measure_cluster_profile(services, {}, rates);
  cluster.holds_exports = reader.read_boolean("export_to_worker_disks", false);
  cluster.rack_bytes_per_second = read_rate("rack_bytes_per_second").value_or(0);
  if (reader.has_field("rack_size") || cluster.rack_bytes_per_second > 0) {
    const uint64_t rack_size = reader.read_unsigned("rack_size");
    check_input(rack_size >= 1 && rack_size <= 100'000, "field \"rack_size\": {} is not from 1 to 100000", rack_size);
    cluster.rack_machine_count = rack_size;
  }
  return describe_plan(
      resolve_manifest(manifest, datasets, get_unix_milliseconds(), services.storage.list_tables(*sequence)), datasets,
      cluster);
}

}  // namespace

void add_batch_routes(HttpServer& server, BatchService& batches) {
  const LeaderServices& services = batches.get_services();
  const SigningKey& key = server.get_access().get_key();
  using Request = const HttpRequest&;
  const auto add_batch_route = [&](std::string_view method, std::string_view suffix, auto handle) {
    server.add_json_text_route(method, format_text("/v1/batches/{{batch_id}}{}", suffix),
                               [&batches, method, handle](Request request, const Json& body) {
                                 const auto batch =
                                     find_batch(batches, request.parameters.at("batch_id"), get_submit_time(request));
                                 check_client_release(request, batch->get_table().get_submission().is_streaming);
                                 if (method != "GET") check_batch_owner(request, *batch);
                                 return handle(*batch, request, body);
                               });
  };
  const auto add_job_route = [&](std::string_view method, std::string_view suffix, auto handle) {
    server.add_json_text_route(
        method, format_text("/v1/jobs/{{job_id}}{}", suffix), [&batches, method, handle](Request request, const Json&) {
          const auto [batch, index] = find_job(batches, request.parameters.at("job_id"), get_submit_time(request));
          check_client_release(request, batch->get_table().get_submission().is_streaming);
          if (method == "GET") return handle(*batch, index, request);
          check_batch_owner(request, *batch);
          std::string response = handle(*batch, index, request);
          log_audit_event(request.caller.token_name, request.action, request.parameters.at("job_id"));
          return response;
        });
  };

  server.add_json_route("POST", "/v1/plan", [services](Request request, const Json& body) {
    return plan_manifest(services, request, body);
  });
  server.add_json_text_route("POST", "/v1/query", [&](Request request, const Json& body) {
    const LongPoll long_poll(request);
    if (!long_poll.has_permit())
      throw Error(ErrorCode::kUnavailable, "too many requests are waiting for jobs; repeat this query later");
    check_job_memory(body);
    return run_query(batches, body, request);
  });
  server.add_json_route("GET", "/v1/batches",
                        [&, publications = std::make_shared<PublicationCache>()](Request request, const Json&) {
                          return list_batches(batches, *publications, request);
                        });
  server.add_json_text_route("PUT", "/v1/batches/{batch_id}",
                             [&](Request request, const Json& body) { return submit_batch(batches, request, body); });
  server.add_json_route("DELETE", "/v1/batches/{batch_id}", [&](Request request, const Json&) {
    delete_batch(batches, request);
    return Json::object();
  });
  add_batch_route("GET", "", [&batches](BatchRun& batch, Request request, const Json&) {
    return wait_and_describe(batches, batch, request);
  });
  add_batch_route("POST", "/cancel", [](BatchRun& batch, Request request, const Json&) {
    batch.cancel_jobs(std::nullopt);
    log_audit_event(request.caller.token_name, request.action, request.parameters.at("batch_id"));
    return describe_batch(batch, true);
  });
  add_batch_route("POST", "/parts", [&key](BatchRun& batch, Request http_request, const Json& body) {
    auto request = parse_export_message<PartExchangeRequest>(body);
    const LongPoll long_poll(http_request);
    request.wait_ms = long_poll.limit_wait(request.wait_ms).count();
    PartExchangeResponse response = batch.get_export_session().exchange_parts(request);
    for (PartListing& listing : response.jobs)
      grant_part_access(key, http_request.caller, get_batch_owner(batch), listing);
    return format_json(format_export_message(response));
  });
  add_batch_route("GET", "/results", [services](BatchRun& batch, Request request, const Json&) {
    return get_number_parameter(request, "compact", 0) != 0 ? list_job_results(batch)
                                                            : list_result_rows(services.storage, batch);
  });

  add_job_route("GET", "", [](BatchRun& batch, JobIndex index, Request) {
    std::string report = describe_job(batch, index);
    batch.wait_for_stored_retries();
    return report;
  });
  add_job_route("GET", "/parts", [&key](BatchRun& batch, JobIndex index, Request request) {
    PartListing listing = batch.get_export_session().list_stored_parts(index);
    grant_part_access(key, request.caller, request.caller.token_name, listing);
    return format_json(format_export_message(listing));
  });
  add_job_route("GET", "/rows", [services](BatchRun& batch, JobIndex index, Request) {
    return format_json(read_job_rows(services.storage, batch, index));
  });
  add_job_route("POST", "/cancel", [](BatchRun& batch, JobIndex index, Request) {
    batch.cancel_jobs(index);
    return describe_job(batch, index);
  });
  // An exporter sends BATCH_ID.INDEX, which no job's name may make ambiguous.
  server.add_json_text_route("POST", "/v1/jobs/{job_id}/publish", [&](Request request, const Json& body) {
    const auto [batch_id, index] = parse_job_id(request.parameters.at("job_id"));
    const auto batch = find_batch(batches, batch_id, get_submit_time(request));
    check_batch_owner(request, *batch);
    batch->get_export_session().publish_job(index, parse_export_message<PublishRequest>(body));
    return describe_job(*batch, index);
  });
  add_job_route("DELETE", "/output", [services](BatchRun& batch, JobIndex index, Request) {
    const Json job = Json::parse(describe_job(batch, index));
    if (job["state"] == kRunningStateName)
      throw_error(ErrorCode::kConflict, "job {} is running; cancel it first", job["job_id"].get<std::string>());
    services.storage.delete_output(get_output_id(batch.get_table().get_submission(), index));
    return format_json(Json::object());
  });
}

}  // namespace tercet
