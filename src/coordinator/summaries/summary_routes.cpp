#include "coordinator/summaries/summary_routes.h"

#include "coordinator/storage_service.h"
#include "coordinator/summaries/summary_index.h"
#include "record/timestamp.h"
#include "record/value.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

struct JobSummaries {
  uint64_t summary_count = 0;
  uint64_t size = 0;
  uint64_t stored_size = 0;
  DayRange days{INT64_MAX, INT64_MIN};
  int64_t use_time = 0;
};

std::string format_day(DayIndex day) {
  std::array<char, 32> text{};
  char* const end = write_iso_time(decode_i64(get_time_bounds({day, day}).minimum), text.data());
  return {text.data(), std::find(text.data(), end, 'T')};
}

Json describe_summaries(std::span<const SummaryIndex::SetPointer> sets, int64_t retention_time) {
  std::map<std::array<std::string_view, 3>, JobSummaries> jobs;
  JobSummaries total;
  for (const auto& set : sets) {
    for (const SummaryEntry& entry : set->entries) {
      for (JobSummaries* job : {&jobs[{set->dataset, entry.job_name, entry.kind}], &total}) {
        ++job->summary_count;
        job->size += entry.size;
        job->stored_size += entry.size * set->holders.size();
        job->days = {std::min(job->days.first, set->extent.front().days.first),
                     std::max(job->days.last, set->extent.back().days.last)};
        job->use_time = std::max(job->use_time, entry.use_time);
      }
    }
  }
  Json documents = Json::array();
  for (const auto& [names, job] : jobs) {
    documents.push_back({{"dataset", names[0]},
                         {"job", names[1]},
                         {"kind", names[2]},
                         {"first_day", format_day(job.days.first)},
                         {"last_day", format_day(job.days.last)},
                         {"summary_count", job.summary_count},
                         {"size_bytes", job.size},
                         {"stored_bytes", job.stored_size},
                         {"unused_seconds", std::max<int64_t>(retention_time - job.use_time, 0) / 1000}});
  }
  return {{"summary_count", total.summary_count},
          {"size_bytes", total.size},
          {"stored_bytes", total.stored_size},
          {"summaries", std::move(documents)}};
}

}  // namespace

void add_summary_routes(HttpServer& server, const LeaderServices& services) {
  server.add_json_route("GET", "/v1/summaries", [services](const HttpRequest&, const Json&) {
    services.storage.wait_until_serving();
    services.summaries.expire_summaries();
    return describe_summaries(services.summaries.list_sets(), services.storage.get_retention_time());
  });
  const auto clear_summaries = [services](const HttpRequest& request, const Json& body) {
    check_input(body.is_null() && request.parameters.size() == request.parameters.count("name"),
                "this request takes no body or query; DELETE /v1/summaries/NAME deletes the summaries of one dataset");
    services.storage.wait_until_serving();
    std::optional<std::string> dataset;
    if (request.parameters.contains("name")) dataset = request.parameters.at("name");
    if (dataset && services.storage.get_removal_history(*dataset).dataset_id == 0)
      throw_error(ErrorCode::kNotFound, "dataset \"{}\" does not exist", *dataset);
    const Json deleted = describe_summaries(
        services.summaries.clear_sets([&](const SummarySet& set) { return !dataset || set.dataset == dataset; }), 0);
    log_audit_event(request.caller.token_name, request.action, dataset.value_or("*"));
    return Json{{"deleted_summary_count", deleted["summary_count"]}, {"deleted_bytes", deleted["stored_bytes"]}};
  };
  server.add_json_route("DELETE", "/v1/summaries", clear_summaries);
  server.add_json_route("DELETE", "/v1/summaries/{name}", clear_summaries);
}

}  // namespace tercet
