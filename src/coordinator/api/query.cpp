#include "coordinator/api/query.h"

#include <boost/scope/scope_exit.hpp>

#include "base/hash.h"
#include "base/json_text.h"
#include "coordinator/api/job_rows.h"

namespace tercet {
namespace {

bool can_preview(const Json& job) {
  FieldReader reader(job);
  const JobKind& kind = get_job_kind(reader.read_string("kind"));
  return std::ranges::contains(kind.fields, kPreviewField, &JobField::name) && kind.has_parts(job) &&
         !reader.has_field(kPreviewField) && !reader.has_field("partition_by") && !reader.has_field("limit_per");
}

// Returns the report, and the result as JSON text.
std::pair<Json, std::string> run_job(BatchService& batches, const Json& job, const HttpRequest& request) {
  const std::string id = std::string(kQueryBatchPrefix) + generate_random_id();
  const auto batch = batches
                         .submit_batch({.id = id,
                                        .request_id = id,
                                        .owner = request.caller.token_name,
                                        .manifest = {{"jobs", Json::array({job})}}})
                         .batch;
  const boost::scope::scope_exit discard_query([&] { batches.discard_query(id); });
  JobTable& table = batch->get_table();
  JobEntry& entry = table.get_job(0);
  const std::stop_callback cancel_job(request.stop_token, [&] {
    const auto lock = table.lock_jobs();
    entry.lifecycle.end_with_error(OutcomeKind::kAborted, "its client closed the connection");
    table.get_signal()->notify_change();
  });
  table.wait_until([&] { return entry.lifecycle.has_ended(); });

  auto lock = table.lock_jobs();
  Json report = entry.report;
  std::string result_text = entry.result_text;
  lock.unlock();
  report["submit_unix_ms"] = table.get_submission().submit_unix_ms;
  if (entry.spec.has_parts && !result_text.empty()) {
    Json result = read_job_rows(batches.get_services().storage, *batch, 0);
    result.update(Json::parse(result_text));
    result_text = format_json(result);
  } else if (result_text.starts_with(R"({"rows":)")) {
    result_text.insert(1, R"("is_truncated":false,)");
  }
  return {std::move(report), std::move(result_text)};
}

}  // namespace

std::string run_query(BatchService& batches, Json job, const HttpRequest& request) {
  check_input(job.is_object(), "the body must be one job");
  if (!FieldReader(job).has_field("name")) job["name"] = "query";
  const bool is_preview = can_preview(job);
  if (is_preview) job[kPreviewField] = true;
  auto [report, result_text] = run_job(batches, job, request);
  // A preview holds its rows in memory, whereas the whole job can spill them.
  if (is_preview && report["state"] == get_outcome_name(OutcomeKind::kRefused)) {
    job.erase(kPreviewField);
    std::tie(report, result_text) = run_job(batches, job, request);
  }
  std::string text;
  append_json_object(text, report, "result", result_text);
  return text;
}

}  // namespace tercet
