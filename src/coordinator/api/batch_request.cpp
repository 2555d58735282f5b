#include "coordinator/api/batch_request.h"

namespace tercet {
namespace {

// Returns the jobs that the field `only` or `all` selects, or else those for a repair (`is_repair`) or a rerun.
// A job that succeeded without a confirmed publication qualifies for both.
std::vector<JobIndex> select_jobs(BatchRun& original, FieldReader& reader, bool is_repair) {
  JobTable& table = original.get_table();
  const std::string& id = table.get_submission().id;
  check_input(original.get_summary().end_unix_ms != 0, "batch \"{}\" is still running", id);
  const bool has_names = reader.has_field("only");
  const bool has_all_jobs = reader.read_boolean("all", false);
  std::set<std::string> names;
  if (has_names) names.insert_range(reader.read_strings("only"));
  const std::set<JobIndex> late_publications = original.get_export_session().list_late_publications();
  const auto is_selected_by_default = [&](const JobEntry& job) {
    if (!job.lifecycle.has_succeeded()) return !is_repair;
    return is_repair ||
           (job.report.contains(kUnconfirmedPublicationField) && !late_publications.contains(job.spec.index));
  };
  std::vector<JobIndex> indexes;
  for (const auto lock = table.lock_jobs(); const JobEntry& job : table.list_jobs()) {
    const bool owns_name = table.get_manifest().job_indexes.at(job.spec.name) == job.spec.index;
    if (has_names ? owns_name && names.erase(job.spec.name) > 0 : has_all_jobs || is_selected_by_default(job))
      indexes.push_back(job.spec.index);
  }
  if (!names.empty()) throw_error(ErrorCode::kInvalidInput, "batch \"{}\" has no job named {:?}", id, *names.begin());
  return indexes;
}

void read_rerun(BatchRun& original, FieldReader& reader, BatchRequest& request) {
  const JobTable& table = original.get_table();
  request.manifest =
      select_manifest_jobs(table.get_manifest_document(), table.get_manifest(), select_jobs(original, reader, false));
  request.now_unix_ms = table.get_submission().get_now_unix_ms();
  if (reader.read_boolean("current_data", false) || request.manifest["jobs"].empty()) return;
  request.sequence = table.get_submission().sequence;
  request.default_seed = table.get_submission().default_seed;
}

void read_repair(BatchRun& original, MetadataStore& store, FieldReader& reader, BatchRequest& request) {
  const JobTable& table = original.get_table();
  auto lock = table.lock_jobs();
  BatchSubmission submission = table.get_submission();
  lock.unlock();
  check_input(submission.is_streaming, "batch \"{}\" stores its output; use `tercet export`", submission.id);
  check_input(!submission.repair, "batch \"{}\" is itself a repair; repair the original batch", submission.id);
  check_input(!submission.planning_inputs.empty(),
              "batch \"{}\" ran under version 0.1.0, whose exports have no export_id; use {}", submission.id,
              format_rerun_command(submission, " --only NAME"));
  submission.repair = {.batch_id = submission.id, .submit_unix_ms = submission.get_export_submit_unix_ms()};
  const std::vector<JobIndex> indexes = select_jobs(original, reader, true);
  for (JobRecord& record : BatchStore(store).read_jobs(submission.id)) {
    if (!std::ranges::contains(indexes, record.index)) continue;
    const bool has_export = record.output && original.get_table().get_job(record.index).lifecycle.has_succeeded();
    check_input(has_export || !reader.has_field("only"), "job {} has no export",
                get_job_id(submission.id, record.index));
    if (has_export) submission.repair->jobs.emplace(record.index, std::move(record));
  }
  request.is_streaming = true;
  request.sequence = submission.sequence;
  request.default_seed = submission.default_seed;
  request.now_unix_ms = submission.get_now_unix_ms();
  const auto is_incremental = [&](JobIndex index) {
    const JobSpec& job = table.get_manifest().jobs[index];
    return job.kind == "sort" ? table.get_planning_inputs().value().sort_reuses.contains(index) : job.is_incremental;
  };
  if (find_first_replayable_revision(submission) == 0 &&
      std::ranges::none_of(std::views::keys(submission.repair->jobs), is_incremental)) {
    request.manifest = table.get_manifest_document();
    request.repaired_submission = std::move(submission);
  } else {
    request.repaired_submit_unix_ms = submission.get_export_submit_unix_ms();
    // Only the version that planned the jobs can derive their part boundaries, so all their parts are computed.
    // The same holds for a plan that depended on kept work. An incremental sort then keeps its intact files.
    request.manifest = select_manifest_jobs(table.get_manifest_document(), table.get_manifest(),
                                            std::ranges::to<std::vector>(std::views::keys(submission.repair->jobs)));
  }
}

}  // namespace

BatchRequest parse_batch_request(BatchService& batches, const std::string& batch_id, const Json& body) {
  check_input(body.is_object(), "the body must be an object with \"manifest\", \"rerun_of\" or \"repair_of\"");
  check_input(!batch_id.starts_with(kNetSortBatchPrefix), "batch IDs that start with \"{}\" are reserved",
              kNetSortBatchPrefix);
  check_input((batch_id != "." && batch_id != "..") || batches.has_batch(batch_id),
              "batch ID \"{}\" is not allowed, since a browser removes it from a URL", batch_id);
  FieldReader reader(body);
  BatchRequest request{.id = batch_id,
                       .request_id = reader.read_string("request_id", ""),
                       .is_streaming = reader.read_boolean("is_streaming", false),
                       .export_file_system_id = reader.read_unsigned("export_file_system_id", 0)};
  if (reader.has_field("rerun_of")) {
    read_rerun(*batches.get_batch(reader.read_string("rerun_of")), reader, request);
  } else if (reader.has_field("repair_of")) {
    read_repair(*batches.get_batch(reader.read_string("repair_of")), batches.get_services().store, reader, request);
  } else {
    request.manifest = reader.read_field("manifest", std::identity());
  }
  if (reader.has_field("previous_exports")) {
    check_input(request.is_streaming, "field \"previous_exports\" requires \"is_streaming\": true");
    request.previous_exports = reader.read_field("previous_exports", parse_export_message<PreviousExports>);
  }
  reader.reject_unread_fields();
  return request;
}

}  // namespace tercet
